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
