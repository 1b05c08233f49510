package archive

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/objectstore"
)

func TestCleanupDeletesTheFilesOfInterruptedUploads(t *testing.T) {
	t.Parallel()
	f, root := newSensorFixture(t, 1100), t.TempDir()
	store, err := objectstore.Open("file://" + root)
	require.NoError(t, err)
	config := f.newWriter().config
	config.Reader = NewReader(t.Context(), ReaderConfig{Store: store, Resources: config.Reader.resources})
	crashed := NewWriter(config)
	require.NoError(t, f.tryArchive(crashed, 1100))

	var abandoned, running []string
	segmentDirectory := filepath.Dir(crashed.committed.logs[0].Catalog.lastKey)
	for _, directory := range []string{crashed.directory + manifestsDirectory, crashed.directory + temporaryDirectory, segmentDirectory} {
		abandoned, running = append(abandoned, filepath.Join(root, directory, ".upload-1")), append(running, filepath.Join(root, directory, ".upload-2"))
	}
	for index, path := range abandoned {
		require.NoError(t, os.WriteFile(running[index], nil, 0o600))
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-2*time.Hour)))
	}
	writer := NewWriter(config)
	require.NoError(t, f.tryArchive(writer, 1100))
	require.NoError(t, writer.Clean(t.Context()))
	for index, path := range abandoned {
		require.NoFileExists(t, path)
		require.FileExists(t, running[index])
	}
	require.NoError(t, config.Reader.Verify(t.Context(), writer.committed.logs, 100, skipPacing))
}
