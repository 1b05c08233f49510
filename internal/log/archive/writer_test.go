package archive

import (
	"errors"
	"io/fs"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
	"github.com/kolvana/realmlog/internal/objectstore/objectstoretest"
)

func TestArchiveConvergesAfterAFailureOfEachRequest(t *testing.T) {
	t.Parallel()
	for name, failure := range map[string]struct{ takesEffect, endsWriter bool }{
		"refused": {}, "answer lost": {takesEffect: true}, "crash before": {endsWriter: true}, "crash after": {takesEffect: true, endsWriter: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newSensorFixture(t, 3300)
			for requestIndex, hasFailed := 0, true; hasFailed; requestIndex++ {
				f.store = new(objectstoretest.Memory)
				writer := f.newWriter()
				f.archiveAndClean(writer, 600)
				wasReached := f.interceptOnce(requestIndex, func(run func() error) error {
					if failure.takesEffect {
						_ = run()
					}
					return errInjected
				})
				err := f.tryArchive(writer, 3300)
				hasFailed = wasReached()
				require.Equal(t, hasFailed, errors.Is(err, errInjected), "request %d: %v", requestIndex, err)

				require.NoError(t, errors.Join(writer.Clean(t.Context()), writer.Clean(t.Context())))
				end := f.loadPoint().End().Position
				require.Contains(t, []api.Position{600, 3300}, end)
				f.requireRestorable(end)
				if failure.endsWriter {
					writer = f.newWriter()
				}
				f.archiveAndClean(writer, 3300)
				f.requireNoGarbage(3300)
			}
		})
	}
}

func TestWriterThatIsReplacedAtEachRequestChangesNothing(t *testing.T) {
	t.Parallel()
	f := newSensorFixture(t, 2200)
	for requestIndex := 0; ; requestIndex++ {
		f.store = new(objectstoretest.Memory)
		replaced, successor := f.newWriter(), f.newWriter()
		f.archiveAndClean(replaced, 600)
		wasReached := f.interceptOnce(requestIndex, func(run func() error) error {
			f.archiveAndClean(successor, 2100)
			f.archiveAndClean(successor, 2200)
			return run()
		})
		err := f.tryArchive(replaced, 1600)
		if !wasReached() {
			require.Greater(t, requestIndex, 10)
			return
		}
		require.Error(t, err)
		require.ErrorContains(t, f.tryArchive(replaced, 1600), "the archive has log site.0 up to 2200")
		require.NoError(t, errors.Join(replaced.Clean(t.Context()), replaced.Clean(t.Context())))
		f.archiveAndClean(successor, 2200)
		f.requireNoGarbage(2200)
	}
}

func TestNothingIsCommittedToAStoreThatIgnoresConditions(t *testing.T) {
	t.Parallel()
	f := newSensorFixture(t, 1100)
	f.store.Intercept = func(_, _ string, run func() error) error {
		if err := run(); !errors.Is(err, fs.ErrExist) {
			return err
		}
		return nil
	}
	writer := f.newWriter()
	require.ErrorContains(t, f.tryArchive(writer, 1100), "If-None-Match")
	require.Empty(t, f.listKeys(manifestsDirectory))

	f.store.Intercept = nil
	f.archiveAndClean(writer, 1100)
	f.requireNoGarbage(1100)
}

func TestObjectThatTheStoreDamagesIsNotCommitted(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{".events", pageSuffix, ".streams", manifestsDirectory} {
		f := newSensorFixture(t, 1100)
		writer := f.newWriter()
		f.archiveAndClean(writer, 10)
		f.store.Intercept = func(operation, key string, run func() error) error {
			if operation == "create" && strings.Contains(key, kind) {
				return f.store.Replace(t.Context(), key, []byte("damaged"))
			}
			return run()
		}
		require.ErrorIs(t, f.tryArchive(writer, 1100), bincodec.ErrCorrupt)
		f.store.Intercept = nil
		f.requireRestorable(10)
		f.archiveAndClean(writer, 1100)
		f.requireNoGarbage(1100)
	}
}

func TestQuietLogKeepsFewObjectsAndAnIdleOneCostsNoRequest(t *testing.T) {
	t.Parallel()
	const minutesPerDay, eventsPerMinute = 1440, 5
	f := newSensorFixture(t, minutesPerDay*eventsPerMinute)
	f.segmentBytes = 16 << 20
	writer := f.newWriter()
	for end := api.Position(eventsPerMinute); end <= f.log.End(); end += eventsPerMinute {
		require.Equal(t, end, f.archiveAndClean(writer, end).End().Position)
		require.LessOrEqual(t, len(f.listKeys("")), 6)
	}
	f.requireNoGarbage(f.log.End())
	f.interceptOnce(0, func(func() error) error { return errInjected })
	require.NoError(t, f.tryArchive(writer, f.log.End()))
}

func TestHistoriesInOneStoreKeepEachOthersObjects(t *testing.T) {
	t.Parallel()
	parent := newSensorFixture(t, 4000)
	parentWriter := parent.newWriter()
	child := newSensorFixture(t, 2000)
	child.events = append(child.events, eventlogtest.GenerateSensorEvents(1, 4000)[2000:]...)
	child.events[2000].ID = "diverged"
	require.NoError(t, child.log.Append(child.events[2000:]))
	child.store, child.inherited = parent.store, parent.archiveAndClean(parentWriter, 2000).Catalog
	child.history = 2 * testHistory
	childWriter := child.newWriter()
	child.archiveAndClean(childWriter, 2001)
	require.Empty(t, child.listKeys(segmentsDirectory))

	parent.archiveAndClean(parentWriter, 4000)
	child.requireRestorable(2001)
	child.archiveAndClean(childWriter, 4000)
	child.requireRestorable(4000)
	parent.requireNoGarbage(4000)

	// All disks of the parent are rolled back, so it continues its history with other events.
	child.history = testHistory
	require.ErrorContains(t, child.tryArchive(child.newWriter(), 4000), "but the realm has")
	parent.requireNoGarbage(4000)
}

func TestLossOfManifestsDeletesNoSegmentThatTheRealmUses(t *testing.T) {
	t.Parallel()
	for keptCount := range 4 {
		f := newSensorFixture(t, 4000)
		require.NoError(t, errors.Join(f.tryArchive(f.newWriter(), 1100), f.tryArchive(f.newWriter(), 2100)))
		f.inherited = f.loadPoint().Catalog
		used := f.listKeys(segmentsDirectory)
		for _, key := range f.listKeys(manifestsDirectory)[keptCount:] {
			require.NoError(t, f.store.Delete(t.Context(), key))
		}
		for _, end := range []api.Position{2100, 2200, 4000} {
			f.archiveAndClean(f.newWriter(), end)
			require.Subset(t, f.listKeys(segmentsDirectory), used)
			f.requireRestorable(end)
		}
	}
}
