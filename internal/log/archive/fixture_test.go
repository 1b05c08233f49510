package archive

import (
	"cmp"
	"context"
	"errors"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/objectstore/objectstoretest"
)

const testHistory api.HistoryID = 0x100

var errInjected = errors.New("injected failure")

type fixture struct {
	// keptEnds has the last positions for which Source.IsKeptPrefix is true.
	keptEnds map[api.HistoryID]api.Position

	t            testing.TB
	store        *objectstoretest.Memory
	log          *indexedlog.Log
	events       []api.Event
	history      api.HistoryID
	inherited    Catalog
	segmentBytes int64
	record       Record
	// source, unless nil, replaces log as Source.Events. It lacks the events up to deleted.
	source  *eventlog.Log
	deleted event.Mark
	gaps    []Gap
	// copyAfter, unless negative, is the position after which another realm supplies the events.
	copyAfter int
	// logName is the Source.Name of tryArchive.
	logName string
}

func newFixture(t testing.TB, events []api.Event) *fixture {
	log, err := indexedlog.Open(vfs.NewMemory(), "/log", indexedlog.Options{})
	require.NoError(t, err)
	require.NoError(t, log.Append(events))
	return &fixture{t: t, store: new(objectstoretest.Memory), log: log, events: events, history: testHistory, segmentBytes: 1, logName: "site.0", copyAfter: -1}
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

func (f *fixture) buildSnapshot(end api.Position) Snapshot {
	mark, err := f.log.MarkAt(end)
	require.NoError(f.t, err)
	source := Source{
		Name: f.logName, Events: cmp.Or(f.source, f.log.EventLog()), End: mark, IsIndexed: true,
		Inherited: f.inherited, Deleted: f.deleted, Gaps: f.gaps, HasNoOtherSource: f.logName == "hq", ReadCopy: f.readCopy,
		IsKeptPrefix: func(earlier api.HistoryID, _ *eventlog.Log, last api.Position) (bool, error) {
			return last <= f.keptEnds[earlier], nil
		},
	}
	return Snapshot{Sources: []Source{source}, Record: f.record, EncodeState: func([]Log) []byte { return nil }, IsStateChanged: func([]byte) bool { return false }}
}

func (f *fixture) readCopy(_ context.Context, _ event.Mark, positions eventlog.Range, maxBytes int) ([]byte, error) {
	if f.copyAfter < 0 || positions.First <= api.Position(f.copyAfter) {
		return nil, errInjected
	}
	blocks, _, err := f.log.Export(nil, positions, maxBytes)
	return blocks, err
}

func (f *fixture) tryArchive(writer *Writer, end api.Position) error {
	_, err := writer.Archive(f.t.Context(), f.buildSnapshot(end))
	return err
}

// archiveAndRecord uploads the events up to end, and records the result as a realm does.
func (f *fixture) archiveAndRecord(writer *Writer, end api.Position) Log {
	require.NoError(f.t, f.tryArchive(writer, end))
	archived := f.loadPoint()
	f.inherited = archived.Catalog
	f.gaps = writer.ListGaps(f.logName)
	f.record = Record{Identity: writer.Identity(), History: f.history}
	return archived
}

// deleteLocalEvents deletes the events up to the block boundary at or before position floor.
func (f *fixture) deleteLocalEvents(floor api.Position) {
	var err error
	f.deleted, err = f.log.EventLog().FindBlockBoundary(floor)
	require.NoError(f.t, err)
	f.source, err = openMemoryLog(f.deleted)
	require.NoError(f.t, errors.Join(err, f.source.Append(f.events[f.deleted.Position:])))
}

// repairAndRecord accepts the store, declares what is lost, and uploads the events up to end.
func (f *fixture) repairAndRecord(end api.Position) Log {
	writer := f.newWriter()
	_, err := writer.Repair(f.t.Context(), f.buildSnapshot(end), RepairOptions{AcceptsStore: true, DeclaresLoss: true})
	require.NoError(f.t, err)
	return f.archiveAndRecord(writer, end)
}

func (f *fixture) deleteSegmentAndPage(key string) {
	require.NoError(f.t, errors.Join(f.store.Delete(f.t.Context(), key), f.store.Delete(f.t.Context(), key+pageSuffix)))
}

// copyObjects returns a store with the objects whose keys contain substring.
func (f *fixture) copyObjects(substring string) *objectstoretest.Memory {
	copied := new(objectstoretest.Memory)
	f.copyObjectsTo(copied, substring)
	return copied
}

func (f *fixture) copyObjectsTo(target *objectstoretest.Memory, substring string) {
	for object, err := range f.store.List(f.t.Context(), "", "") {
		require.NoError(f.t, err)
		if strings.Contains(object.Key, substring) {
			content, err := f.store.Read(f.t.Context(), object.Key)
			require.NoError(f.t, errors.Join(err, target.Replace(f.t.Context(), object.Key, content)))
		}
	}
}

func (f *fixture) archiveAndClean(writer *Writer, end api.Position) Log {
	require.NoError(f.t, errors.Join(f.tryArchive(writer, end), writer.Clean(f.t.Context()), writer.Clean(f.t.Context())))
	return f.loadPoint()
}

func (f *fixture) loadPoint() Log {
	point, err := f.newReader(0, false).LoadPoint(f.t.Context(), "hq", f.history)
	require.NoError(f.t, err)
	return FindLog(point.Logs, f.logName)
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
