package archive

import (
	"errors"
	"io/fs"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/objectstore/objectstoretest"
)

// archiveAndRecord uploads the events up to end, and records the result as a realm does.
func (f *fixture) archiveAndRecord(writer *Writer, end api.Position) Log {
	require.NoError(f.t, f.tryArchive(writer, end))
	archived := f.loadPoint()
	f.inherited, f.recorded, f.archivedHistory = archived.Catalog, archived.End(), f.history
	return archived
}

func (f *fixture) deleteSegmentAndPage(key string) {
	require.NoError(f.t, errors.Join(f.store.Delete(f.t.Context(), key), f.store.Delete(f.t.Context(), key+pageSuffix)))
}

func TestNothingIsArchivedToAnEarlierCopyWithEverySegment(t *testing.T) {
	t.Parallel()
	for name, history := range map[string]api.HistoryID{"same history": testHistory, "restored history": 2 * testHistory} {
		t.Run(name, func(t *testing.T) {
			f := newSensorFixture(t, 2200)
			writer, mount := f.newMountedWriter()
			f.archiveAndRecord(writer, 10)
			mounted, unmounted := f.store, f.copyObjects("")
			f.archiveAndRecord(writer, 20)

			f.store, mount.Store, f.history = unmounted, unmounted, history
			if history == testHistory {
				// The running writer leaves a later piece in the mount point before it notices.
				require.Error(t, f.tryArchive(writer, 30))
				require.ErrorIs(t, f.tryArchive(writer, 30), ErrMissing)
			}
			require.ErrorIs(t, f.tryArchive(f.newWriter(), 2200), ErrMissing)

			f.store = mounted
			f.archiveAndClean(f.newWriter(), 2200)
			f.requireRestorable(2200)

			f.store = unmounted
			require.NoError(t, f.store.Create(t.Context(), newArchiveKey, nil))
			f.archiveAndClean(f.newWriter(), 2200)
			f.requireRestorable(2200)
		})
	}
}

func TestStoreThatHasOnlyLostManifestsIsNoEarlierCopy(t *testing.T) {
	t.Parallel()
	for keptCount := range 3 {
		f := newSensorFixture(t, 1200)
		writer := f.newWriter()
		f.archiveAndRecord(writer, 1100)
		f.archiveAndRecord(writer, 1110)
		for _, key := range f.listKeys(manifestsDirectory)[keptCount:] {
			require.NoError(t, f.store.Delete(t.Context(), key))
		}
		f.archiveAndClean(f.newWriter(), 1200)
		f.requireRestorable(1200)
	}
}

func TestMissingPiecesAreUploadedAgain(t *testing.T) {
	t.Parallel()
	for _, replacesWriter := range []bool{false, true} {
		for _, end := range []api.Position{1100, 1101} {
			f := newSensorFixture(t, 1101)
			writer := f.newWriter()
			require.NoError(t, f.store.Delete(t.Context(), f.archiveAndRecord(writer, 1100).pieces[0].Key))
			if replacesWriter {
				writer = f.newWriter()
			} else {
				require.NoError(t, writer.Clean(t.Context()))
			}
			f.archiveAndClean(writer, end)
			f.requireNoGarbage(end)
		}
	}
}

func TestReplicaWithoutTheLastSegmentIsRefusedUntilItIsANewArchive(t *testing.T) {
	t.Parallel()
	f := newSensorFixture(t, 2201)
	writer := f.newWriter()
	earlier := f.archiveAndRecord(writer, 1100).Catalog
	f.deleteSegmentAndPage(f.archiveAndRecord(writer, 2200).Catalog.lastKey)
	require.ErrorIs(t, f.tryArchive(f.newWriter(), 2201), ErrMissing)

	// The nodes have deleted the earlier segments, so the catalog must keep those of the replica.
	f.startNewArchive(f.store, earlier.End.Position, 2201)
	archived, reader := f.loadPoint(), f.newReader(0, false)
	require.NoError(t, reader.CheckNothingLost(archived.Catalog, archived.Catalog.End.Position))
	f.requireRestorable(2201)
}

func TestSegmentIsNotVerifiedThroughACachedPageThatTheStoreLacks(t *testing.T) {
	t.Parallel()
	f := newSensorFixture(t, 3300)
	catalog, reader := f.archiveAndRecord(f.newWriter(), 3300).Catalog, f.newReader(1<<20, false)
	_, err := reader.FindSegment(catalog, 1)
	require.NoError(t, err)
	f.deleteSegmentAndPage(catalog.lastKey)
	_, err = reader.VerifyPosition(t.Context(), catalog, 1, f.log.EventLog(), true)
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestVerificationReplacesASegmentThatIsMissingWithItsPage(t *testing.T) {
	t.Parallel()
	f := newSensorFixture(t, 3300)
	catalog := f.archiveAndRecord(f.newWriter(), 3300).Catalog
	complete, keys := f.store, f.listKeys(segmentsDirectory)
	f.store = new(objectstoretest.Memory)
	for object, err := range complete.List(t.Context(), "", "") {
		require.NoError(t, err)
		if !slices.Contains(keys, object.Key) || object.Key == catalog.lastKey || object.Key == catalog.lastKey+pageSuffix {
			content, err := complete.Read(t.Context(), object.Key)
			require.NoError(t, errors.Join(err, f.store.Create(t.Context(), object.Key, content)))
		}
	}
	require.Less(t, len(f.listKeys(segmentsDirectory)), len(keys)-2)
	for end := api.Position(0); end < catalog.End.Position; {
		segment, err := f.newReader(0, false).VerifyPosition(t.Context(), catalog, end+1, f.log.EventLog(), true)
		require.NoError(t, err)
		end = segment.End.Position
	}
	require.Equal(t, keys, f.listKeys(segmentsDirectory))
	for _, key := range keys {
		expected, expectedErr := complete.Read(t.Context(), key)
		stored, err := f.store.Read(t.Context(), key)
		require.NoError(t, errors.Join(expectedErr, err))
		require.Equal(t, expected, stored, key)
	}
}

func TestNewArchiveKeepsTheDeletedSegmentsOfACopyThatNoManifestLeadsTo(t *testing.T) {
	t.Parallel()
	f := newSensorFixture(t, 2201)
	writer := f.newWriter()
	deleted := f.archiveAndRecord(writer, 1100).Catalog.End
	lastKey := f.archiveAndRecord(writer, 2200).Catalog.lastKey
	require.NoError(t, errors.Join(writer.Clean(t.Context()), writer.Clean(t.Context())))
	require.Len(t, f.listKeys(manifestsDirectory), 1)
	f.deleteSegmentAndPage(lastKey)

	f.startNewArchive(f.store, deleted.Position, 2201)
	f.requireRestorable(2201)
	f.archiveAndClean(f.newWriter(), 2201)
	f.requireRestorable(2201)
}
