package archive

import (
	"context"
	"iter"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/objectstore"
)

// countingStore counts the keys that its listings yield.
type countingStore struct {
	objectstore.Store
	keyCount int
}

func (s *countingStore) List(ctx context.Context, prefix, after string) iter.Seq2[objectstore.Object, error] {
	return func(yield func(objectstore.Object, error) bool) {
		for object, err := range s.Store.List(ctx, prefix, after) {
			if s.keyCount++; !yield(object, err) {
				return
			}
		}
	}
}

func TestReplicaThatKeepsEveryManifestCostsFewListings(t *testing.T) {
	t.Parallel()
	for _, manifestCount := range []uint64{listingPageKeys - 1, listingPageKeys, listingPageKeys + 1, 2 * listingPageKeys, 50_001} {
		f := newSensorFixture(t, 30)
		writer := f.newWriter()
		f.archiveAndRecord(writer, 10)
		for latest := writer.committed; latest.sequence < manifestCount; {
			latest.sequence++
			require.NoError(t, f.store.Create(t.Context(), writer.formatManifestKey(latest.sequence), latest.encode()))
		}
		writer, mount := f.newMountedWriter()
		counting := &countingStore{Store: mount.Store}
		mount.Store = counting
		require.NoError(t, f.tryArchive(writer, 20))
		require.Equal(t, manifestCount+2, writer.committed.sequence)
		require.Less(t, counting.keyCount, 12*listingPageKeys)

		counting.keyCount = 0
		require.NoError(t, f.tryArchive(writer, 30))
		require.LessOrEqual(t, counting.keyCount, 3)
		f.requireRestorable(30)
	}
}
