package archive

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/bincodec"
)

// newDamagedFixture has a damaged manifest with 600 events, and an intact one with 10.
func newDamagedFixture(t *testing.T, eventCount int) *fixture {
	t.Parallel()
	f := newSensorFixture(t, eventCount)
	writer := f.newWriter()
	require.NoError(t, f.tryArchive(writer, 10))
	f.archiveAndRecord(writer, 600)
	require.NoError(t, f.store.Replace(t.Context(), slices.Max(f.listKeys(manifestsDirectory)), []byte("damaged")))
	return f
}

func TestNewWriterReplacesADamagedManifestAfterAFailureOfEachRequest(t *testing.T) {
	const end = 1100
	f := newDamagedFixture(t, end)
	original, usedKeys := f.store, f.listKeys(segmentsDirectory)
	for requestIndex, hasFailed := 0, true; hasFailed; requestIndex++ {
		f.store = original
		f.store = f.copyObjects("")
		writer, requestCount, hasFailedCommit := f.newWriter(), 0, false
		f.store.Intercept = func(operation, key string, run func() error) error {
			if requestCount++; requestCount != requestIndex+1 {
				return run()
			}
			hasFailedCommit = operation == "create" && strings.Contains(key, manifestsDirectory)
			return errInjected
		}
		err := f.tryArchive(writer, end)
		hasFailed, f.store.Intercept = requestCount > requestIndex, nil
		require.True(t, hasFailed || err == nil, "request %d: %v", requestIndex, err)
		require.NoError(t, errors.Join(writer.Clean(t.Context()), writer.Clean(t.Context())))
		// A restore finds the damage or the new point, and never the earlier one.
		if _, err := f.newReader(0, false).LoadPoint(t.Context(), "hq", testHistory); !errors.Is(err, bincodec.ErrCorrupt) {
			f.requireRestorable(end)
		}
		f.archiveAndClean(writer, end)
		require.Subset(t, f.listKeys(segmentsDirectory), usedKeys)
		f.requireRestorable(end)
		// A commit with an unknown outcome may yet take effect, so its segments stay.
		if !hasFailedCommit {
			f.requireNoGarbage(end)
		}
	}
}

func TestSuccessorOfTheOnlyManifestHasTheWholeBacklog(t *testing.T) {
	const end = 4400
	f := newDamagedFixture(t, end)
	keys := f.listKeys(manifestsDirectory)
	for _, key := range keys[:len(keys)-1] {
		require.NoError(t, f.store.Delete(t.Context(), key))
	}
	require.NoError(t, f.tryArchive(f.newWriter(), end))
	require.Len(t, f.listKeys(manifestsDirectory), 2)
	f.requireRestorable(end)
}

func TestDamagedManifestIsNotReplacedByARealmThatLacksArchivedEvents(t *testing.T) {
	f := newDamagedFixture(t, 600)
	f.inherited = Catalog{}
	require.ErrorContains(t, f.tryArchive(f.newWriter(), 9), "the archive has log site.0 up to 10")
}
