package objectstore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDirectoryListingSkipsLostAndFound(t *testing.T) {
	root := t.TempDir()
	store, err := Open("file://" + root)
	require.NoError(t, err)
	require.NoError(t, store.Create(t.Context(), "site/object", nil))
	recovered := filepath.Join(root, "lost+found")
	require.NoError(t, os.Mkdir(recovered, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(recovered, "#12"), nil, 0o600))
	require.NoError(t, os.Chmod(recovered, 0))
	t.Cleanup(func() { require.NoError(t, os.Chmod(recovered, 0o700)) })

	var keys []string
	for object, err := range store.List(t.Context(), "", "") {
		require.NoError(t, err)
		keys = append(keys, object.Key)
	}
	require.Equal(t, []string{"site/object"}, keys)
}
