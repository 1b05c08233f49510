package objectstore

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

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

// A read of a named pipe without a writer blocks like one of a stalled network filesystem.
func TestCallsOfAStalledDirectoryEndAtTheirDeadline(t *testing.T) {
	root := t.TempDir()
	store, err := Open("file://" + root)
	require.NoError(t, err)
	pipePath := filepath.Join(root, "stalled")
	require.NoError(t, syscall.Mkfifo(pipePath, 0o600))
	calls := store.(*directory).calls
	for range maxBlockingCalls + 1 {
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		require.ErrorIs(t, store.ReadRange(ctx, "stalled", make([]byte, 1), 0), context.DeadlineExceeded)
		cancel()
	}
	require.NotEmpty(t, calls)

	pipe, err := os.OpenFile(pipePath, os.O_RDWR, 0)
	require.NoError(t, err)
	defer pipe.Close()
	require.NoError(t, store.Create(t.Context(), "object", nil))
	require.Eventually(t, func() bool { return len(calls) == 0 }, time.Minute, time.Millisecond)
}

func TestDirectoryRefusesRequestsWhileItsFilesystemIsUnmounted(t *testing.T) {
	for name, test := range map[string]struct {
		fstabOptions, configured string
		wasMounted, isRefused    bool
		unitOptions              string
	}{
		"ordinary directory":  {},
		"in fstab":            {fstabOptions: "hard,nofail", isRefused: true},
		"bind mount in fstab": {fstabOptions: "bind"},
		"mount unit":          {unitOptions: "hard", isRefused: true},
		"bind mount unit":     {unitOptions: "bind"},
		"mounted before":      {wasMounted: true, isRefused: true},
		"configured":          {configured: "volume", isRefused: true},
		"configured as root":  {fstabOptions: "defaults", wasMounted: true, configured: "/"},
	} {
		t.Run(name, func(t *testing.T) {
			root, err := filepath.EvalSymlinks(t.TempDir())
			require.NoError(t, err)
			volume, isMounted := filepath.Join(root, "volume"), test.wasMounted
			require.NoError(t, os.MkdirAll(filepath.Join(volume, "archive"), 0o700))
			originalPath, originalDirectory, originalRead := fstabPath, mountUnitDirectory, readDevice
			t.Cleanup(func() { fstabPath, mountUnitDirectory, readDevice = originalPath, originalDirectory, originalRead })
			fstabPath, mountUnitDirectory = filepath.Join(root, "fstab"), root
			if test.unitOptions != "" {
				unit := "[Mount]\nWhat=server:/export\n#Where=/\nWhere = " + volume + "\nOptions=" + test.unitOptions + "\n"
				require.NoError(t, os.WriteFile(filepath.Join(root, "volume.mount"), []byte(unit), 0o600))
			}
			readDevice = func(path string) (uint64, error) {
				if isMounted && strings.HasPrefix(filepath.Clean(path), volume) {
					return 2, nil
				}
				return 1, nil
			}
			if test.fstabOptions != "" {
				require.NoError(t, os.WriteFile(fstabPath, []byte("# comment\nserver:/export "+volume+" nfs "+test.fstabOptions+" 0 0\n"), 0o600))
			}
			store, err := Open("file://" + volume + "/archive")
			require.NoError(t, err)
			if test.configured != "" {
				require.NoError(t, SetMountPoint(store, strings.Replace(test.configured, "volume", volume, 1)))
			}
			if test.wasMounted {
				require.NoError(t, store.Create(t.Context(), "first", nil))
			}

			isMounted = false
			if err := store.Create(t.Context(), "second", nil); !test.isRefused {
				require.NoError(t, err)
				return
			}
			_, err = store.Read(t.Context(), "second")
			require.ErrorContains(t, err, "mount its filesystem")
			require.NotErrorIs(t, err, fs.ErrNotExist)
			require.NoFileExists(t, filepath.Join(volume, "archive", "second"))
			isMounted = true
			require.NoError(t, store.Create(t.Context(), "second", nil))
		})
	}
}
