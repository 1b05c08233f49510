package vfs

import (
	"bytes"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestImplementationsAgree(t *testing.T) {
	for name, disk := range map[string]FS{"os": new(OS), "memory": NewMemory()} {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "a", "b")
			path := filepath.Join(directory, "state")
			require.NoError(t, disk.MkdirAll(directory))
			_, err := disk.Open(path)
			require.ErrorIs(t, err, fs.ErrNotExist)

			require.NoError(t, WriteFileAtomic(disk, path, []byte("first content")))
			firstStamp, err := disk.Stamp(path)
			require.NoError(t, err)
			require.NoError(t, WriteFileAtomic(disk, path, []byte("second")))
			secondStamp, err := disk.Stamp(path)
			require.NoError(t, err)
			require.NotEqual(t, firstStamp, secondStamp)
			content, err := ReadFile(disk, path)
			require.NoError(t, err)
			require.Equal(t, "second", string(content))
			names, err := disk.List(directory)
			require.NoError(t, err)
			require.Equal(t, []string{"state"}, names)

			lock, err := disk.Lock(path)
			require.NoError(t, err)
			_, err = disk.Lock(path)
			require.Error(t, err)
			require.NoError(t, lock.Close())

			require.NoError(t, disk.Remove(directory))
			require.NoError(t, disk.Remove(directory))
			_, err = disk.List(directory)
			require.ErrorIs(t, err, fs.ErrNotExist)
		})
	}
}

func TestCrashProducesEverySubsetOfUnsyncedSectors(t *testing.T) {
	disk := NewMemory()
	require.NoError(t, WriteFileAtomic(disk, "file", bytes.Repeat([]byte("o"), 2*sectorBytes)))
	file, err := disk.Open("file")
	require.NoError(t, err)
	_, err = file.WriteAt(bytes.Repeat([]byte("n"), 2*sectorBytes), 0)
	require.NoError(t, err)
	collectOutcomes := func() map[string]bool {
		outcomes, random := map[string]bool{}, rand.New(rand.NewPCG(1, 2))
		for range 100 {
			content, err := ReadFile(disk.Clone().Crash(random), "file")
			require.NoError(t, err)
			outcomes[string(content[sectorBytes-1:sectorBytes+1])] = true
		}
		return outcomes
	}
	require.Equal(t, map[string]bool{"oo": true, "on": true, "no": true, "nn": true}, collectOutcomes())
	require.NoError(t, file.Sync())
	require.Equal(t, map[string]bool{"nn": true}, collectOutcomes())
}

func TestCrashLosesFileWithoutDirectorySync(t *testing.T) {
	disk := NewMemory()
	file, err := disk.Create("file")
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	_, err = disk.Crash(nil).Open("file")
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.NoError(t, disk.SyncDir("."))
	_, err = disk.Crash(nil).Open("file")
	require.NoError(t, err)
}

func TestExistingDirectoryNeedsNoReadableParent(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.Mkdir("data", 0o700))
	require.NoError(t, os.Chmod(".", 0o111))
	defer func() { require.NoError(t, os.Chmod(".", 0o700)) }()
	// Root bypasses permissions unless its thread has another filesystem user ID. For other users, Setfsuid does nothing.
	const nobodyUserID = 65534
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	require.NoError(t, unix.Setfsuid(nobodyUserID))
	err := new(OS).MkdirAll("data")
	require.NoError(t, unix.Setfsuid(os.Geteuid()))
	require.NoError(t, err)
}
