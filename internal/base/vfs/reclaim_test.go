package vfs

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var largeContent = bytes.Repeat([]byte{7}, 2*reclaimStepBytes+1)

func createLargeFile(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "large")
	require.NoError(t, os.WriteFile(path, largeContent, 0o600))
	return path
}

func waitUntilReclaimed(t *testing.T, disk *OS) {
	require.Eventually(t, func() bool { return disk.reclaimer.pendingCount.Load() == 0 }, time.Minute, time.Millisecond)
}

func TestUnlinkedFileShrinksInSteps(t *testing.T) {
	file, err := os.OpenFile(createLargeFile(t), os.O_RDWR, 0)
	require.NoError(t, err)
	require.NoError(t, os.Remove(file.Name()))
	synctest.Test(t, func(t *testing.T) {
		new(reclaimer).reclaimFile(file)
		for _, expectedSize := range []int{len(largeContent), 2 * reclaimStepBytes, reclaimStepBytes} {
			synctest.Wait()
			info, err := file.Stat()
			require.NoError(t, err)
			require.EqualValues(t, expectedSize, info.Size())
			time.Sleep(reclaimStepInterval)
		}
		synctest.Wait()
		require.ErrorIs(t, file.Close(), os.ErrClosed)
	})
}

func TestRemoveKeepsContentForOpenDescriptor(t *testing.T) {
	disk, path := new(OS), createLargeFile(t)
	reader, err := os.Open(path)
	require.NoError(t, err)
	defer reader.Close()
	require.NoError(t, disk.Remove(path))
	require.NoFileExists(t, path)
	waitUntilReclaimed(t, disk)
	content, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.True(t, bytes.Equal(largeContent, content))
}

func TestRemoveOfLinkKeepsContent(t *testing.T) {
	for name, createLink := range map[string]func(target, link string) error{"hard": os.Link, "symbolic": os.Symlink} {
		t.Run(name, func(t *testing.T) {
			disk, path := new(OS), createLargeFile(t)
			require.NoError(t, createLink(path, path+".link"))
			require.NoError(t, disk.Remove(path+".link"))
			waitUntilReclaimed(t, disk)
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.True(t, bytes.Equal(largeContent, content))
		})
	}
}

func TestRemoveBoundsPendingFiles(t *testing.T) {
	disk := new(OS)
	disk.reclaimer.truncateMutex.Lock()
	for range maxPendingFiles + 2 {
		path := createLargeFile(t)
		require.NoError(t, disk.Remove(path))
		require.NoFileExists(t, path)
	}
	require.EqualValues(t, maxPendingFiles, disk.reclaimer.pendingCount.Load())
	disk.reclaimer.truncateMutex.Unlock()
	waitUntilReclaimed(t, disk)
}
