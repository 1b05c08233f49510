//go:build linux

package vfs

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSyncDelayAppliesToSync(t *testing.T) {
	const delay = 30 * time.Millisecond
	system := new(OS)
	file, _ := createOSFile(t, system)
	system.SetSyncDelay(delay)
	start := time.Now()
	require.NoError(t, file.Sync())
	require.GreaterOrEqual(t, time.Since(start), delay)
}

func createOSFile(t *testing.T, fs *OS) (file File, path string) {
	path = filepath.Join(t.TempDir(), "file")
	file, err := fs.Create(path)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	return file, path
}
