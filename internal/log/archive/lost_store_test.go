package archive

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/objectstore"
	"github.com/kolvana/realmlog/internal/objectstore/objectstoretest"
)

// mountPoint is a store whose content a test can replace.
type mountPoint struct{ objectstore.Store }

func (f *fixture) newMountedWriter() (*Writer, *mountPoint) {
	mount, config := &mountPoint{f.store}, f.newWriter().config
	config.Reader = NewReader(f.t.Context(), ReaderConfig{Store: mount, Resources: config.Reader.resources, CacheBytes: 1 << 20})
	return NewWriter(config), mount
}

func TestCleanupKeepsTheObjectsOfANewArchive(t *testing.T) {
	t.Parallel()
	for name, replacesWriter := range map[string]bool{"same writer": false, "later writer": true} {
		for _, lostPointCount := range []api.Position{1, 10} {
			t.Run(name, func(t *testing.T) {
				f := newSensorFixture(t, 1100)
				lostWriter, mount := f.newMountedWriter()
				for index := range lostPointCount {
					f.archiveAndClean(lostWriter, 1000+index)
				}
				f.store = new(objectstoretest.Memory)
				mount.Store = f.store
				require.Error(t, f.tryArchive(lostWriter, 1100))
				writer := lostWriter
				if replacesWriter {
					writer = f.newWriter()
				}
				require.NoError(t, errors.Join(f.tryArchive(writer, 1100), lostWriter.Clean(t.Context())))
				f.requireRestorable(1100)
				f.archiveAndClean(writer, 1100)
				f.requireNoGarbage(1100)
			})
		}
	}
}

func TestIdleWriterReplacesALostOrDamagedManifest(t *testing.T) {
	t.Parallel()
	for _, isDeleted := range []bool{false, true} {
		f := newSensorFixture(t, 1100)
		writer := f.newWriter()
		f.inherited = f.archiveAndClean(writer, 1100).Catalog
		key := f.listKeys(manifestsDirectory)[0]
		require.NoError(t, f.store.Replace(t.Context(), key, []byte("damaged")))
		if isDeleted {
			require.NoError(t, f.store.Delete(t.Context(), key))
		}
		require.NoError(t, writer.Clean(t.Context()))
		if isDeleted {
			require.ErrorIs(t, f.tryArchive(writer, 1100), ErrMissing)
		}
		require.NoError(t, f.tryArchive(writer, 1100))
		f.requireRestorable(1100)
	}
}

func TestNoManifestRefersToObjectsThatWereWrittenToAnEmptyMountPoint(t *testing.T) {
	t.Parallel()
	f := newSensorFixture(t, 1100)
	for firstIndex, requestCount := 0, 1; firstIndex < requestCount; firstIndex++ {
		for lastIndex := firstIndex; lastIndex < requestCount; lastIndex++ {
			f.store = new(objectstoretest.Memory)
			writer, mount := f.newMountedWriter()
			f.archiveAndClean(writer, 10)
			// The requests after firstIndex, up to the one after lastIndex, go to unmounted.
			unmounted, requestIndex := new(objectstoretest.Memory), 0
			intercept := func(_, _ string, run func() error) error {
				mount.Store = f.store
				if firstIndex <= requestIndex && requestIndex <= lastIndex {
					mount.Store = unmounted
				}
				requestIndex++
				return run()
			}
			f.store.Intercept, unmounted.Intercept = intercept, intercept
			err := f.tryArchive(writer, 600)
			f.store.Intercept, mount.Store, requestCount = nil, f.store, max(requestCount, requestIndex, 10)
			if err == nil {
				f.requireRestorable(600)
			}
			f.requireRestorable(f.loadPoint().End().Position)
			f.archiveAndClean(writer, 1100)
			f.requireRestorable(1100)
		}
	}
}

func TestNewArchiveWithLargerSegmentsReachesTheEndOfTheLostCatalog(t *testing.T) {
	t.Parallel()
	f := newSensorFixture(t, 1100)
	f.archiveAndRecord(f.newWriter(), 1100)
	require.NotZero(t, f.inherited.End.Position)
	f.store, f.segmentBytes = new(objectstoretest.Memory), 16<<20
	lostEnd := f.inherited.End
	require.Equal(t, lostEnd, f.repairAndRecord(1100).Catalog.End)
	f.archiveAndClean(f.newWriter(), 1100)
	f.requireNoGarbage(1100)
}

func TestVerifyReportsAFlippedBitInEachByteOfAPiece(t *testing.T) {
	t.Parallel()
	f := newSensorFixture(t, 3)
	archived := f.archiveAndClean(f.newWriter(), 3)
	key := archived.pieces[0].Key
	content, err := f.store.Read(t.Context(), key)
	require.NoError(t, err)
	for offset := range content {
		damaged := bytes.Clone(content)
		damaged[offset] ^= 1 << 7
		require.NoError(t, f.store.Replace(t.Context(), key, damaged))
		require.ErrorContains(t, f.newReader(0, false).Verify(t.Context(), []Log{archived}, 1, skipPacing), key, "offset %d of %d", offset, len(content))
	}
}
