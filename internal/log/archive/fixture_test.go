package archive

import (
	"context"
	"errors"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/objectstore/objectstoretest"
)

const testHistory api.HistoryID = 0x100

var errInjected = errors.New("injected failure")

type fixture struct {
	t            testing.TB
	store        *objectstoretest.Memory
	log          *indexedlog.Log
	events       []api.Event
	history      api.HistoryID
	inherited    Catalog
	segmentBytes int64
	// archivedHistory is Snapshot.ArchivedHistory.
	archivedHistory api.HistoryID
	// recorded is Source.Recorded.
	recorded event.Mark
	// logName is the Source.Name of tryArchive.
	logName string
}

func newFixture(t testing.TB, events []api.Event) *fixture {
	log, err := indexedlog.Open(vfs.NewMemory(), "/log", indexedlog.Options{})
	require.NoError(t, err)
	require.NoError(t, log.Append(events))
	return &fixture{t: t, store: new(objectstoretest.Memory), log: log, events: events, history: testHistory, segmentBytes: 1, logName: "site.0"}
}

func newSensorFixture(t testing.TB, eventCount int) *fixture {
	return newFixture(t, eventlogtest.GenerateSensorEvents(1, eventCount))
}

func (f *fixture) newReader(cacheBytes int64, readsAhead bool) *Reader {
	return NewReader(f.t.Context(), ReaderConfig{Store: f.store, Resources: indexedlog.NewResources(indexedlog.ResourceOptions{}), CacheBytes: cacheBytes, ReadsAhead: readsAhead})
}

func skipPacing(context.Context, int) error { return nil }

func (f *fixture) newWriter() *Writer {
	return NewWriter(WriterConfig{
		Reader: f.newReader(1<<20, false), Realm: "hq", History: f.history, SegmentBytes: f.segmentBytes, Concurrency: 1,
		RunStep: func(_ context.Context, step func() error) error { return step() }, Pace: skipPacing,
	})
}

func (f *fixture) tryArchive(writer *Writer, end api.Position) error {
	mark, err := f.log.MarkAt(end)
	require.NoError(f.t, err)
	_, err = writer.Archive(f.t.Context(), Snapshot{
		Sources:         []Source{{Name: f.logName, Events: f.log.EventLog(), End: mark, IsIndexed: true, Inherited: f.inherited, Recorded: f.recorded}},
		ArchivedHistory: f.archivedHistory,
		EncodeState:     func([]Log) []byte { return nil }, IsStateChanged: func([]byte) bool { return false },
	})
	return err
}

func (f *fixture) archiveAndClean(writer *Writer, end api.Position) Log {
	require.NoError(f.t, errors.Join(f.tryArchive(writer, end), writer.Clean(f.t.Context()), writer.Clean(f.t.Context())))
	return f.loadPoint()
}

func (f *fixture) loadPoint() Log {
	point, err := f.newReader(0, false).LoadPoint(f.t.Context(), "hq", f.history)
	require.NoError(f.t, err)
	return FindLog(point.Logs, "site.0")
}

// requireRestorable checks that the latest point has exactly the events up to end, and returns the count of its objects.
func (f *fixture) requireRestorable(end api.Position) (objectCount int) {
	archived, reader := f.loadPoint(), f.newReader(1<<20, false)
	require.NoError(f.t, reader.Verify(f.t.Context(), []Log{archived}, math.MaxInt, func(context.Context, int) error {
		objectCount++
		return nil
	}))
	loaded, err := reader.LoadLog(archived)
	require.NoError(f.t, err)
	eventlogtest.RequireEvents(f.t, loaded.EventLog(), f.events[:end])
	return objectCount
}

func (f *fixture) listKeys(substring string) (keys []string) {
	for object, err := range f.store.List(f.t.Context(), formatDirectory("hq", f.history), "") {
		require.NoError(f.t, err)
		if strings.Contains(object.Key, substring) {
			keys = append(keys, object.Key)
		}
	}
	return keys
}

// requireNoGarbage is requireRestorable, and checks that the store has nothing else but one manifest and a page for each segment.
func (f *fixture) requireNoGarbage(end api.Position) {
	require.Len(f.t, f.listKeys(segmentsDirectory), 2*len(f.listKeys(pageSuffix)))
	require.Len(f.t, f.listKeys(""), f.requireRestorable(end)+len(f.listKeys(pageSuffix))+1)
}

// interceptOnce handles only the request with requestIndex. The result reports whether there was one.
func (f *fixture) interceptOnce(requestIndex int, handle func(run func() error) error) (wasReached func() bool) {
	f.store.Intercept = func(_, _ string, run func() error) error {
		requestIndex--
		if requestIndex == -1 {
			return handle(run)
		}
		return run()
	}
	return func() bool {
		f.store.Intercept = nil
		return requestIndex < 0
	}
}
