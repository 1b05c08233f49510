package vfs

import (
	"bytes"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSyncOnAnotherDescriptorReportsAConcurrentWritebackFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		system, directory := new(OS), t.TempDir()
		serial, failedPath, otherPath := SerializeWriteback(system), filepath.Join(directory, "failed"), filepath.Join(directory, "other")
		outcome, syncResult := make(chan error), make(chan error)
		go system.writeback.recordOutcome(failedPath, func() error { return <-outcome })
		synctest.Wait()
		go func() { syncResult <- writeSyncedFile(serial, failedPath, []byte("data")) }()
		synctest.Wait()
		require.NoError(t, writeSyncedFile(serial, otherPath, []byte("data")))
		outcome <- syscall.EIO
		require.ErrorIs(t, <-syncResult, syscall.EIO)
	})
}

func TestSerialWritebackKeepsContentAndToleratesAnUnsupportedCall(t *testing.T) {
	system, path, expected := new(OS), filepath.Join(t.TempDir(), "file"), bytes.Repeat([]byte("abc"), writebackBytes)
	system.writeback.recordOutcome(path, func() error { return syscall.ENOSYS })
	require.NoError(t, writeSyncedFile(SerializeWriteback(system), path, expected))
	actual, err := ReadFile(system, path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestOnlyTheOlderPartOfABurstLeavesThePageCache(t *testing.T) {
	var writeback serialWriteback
	now := time.Now()
	addHalf := func(path string, delay time.Duration) []writebackUnit {
		now = now.Add(delay)
		return writeback.addUnit(writebackUnit{path: path, end: maxCachedBytes / 2, writtenAt: now})
	}
	require.Empty(t, addHalf("live", 0))
	require.Empty(t, addHalf("first", burstTime))
	require.Empty(t, addHalf("second", time.Second))
	evicted := addHalf("third", time.Second)
	require.Len(t, evicted, 1)
	require.Equal(t, "first", evicted[0].path)
}
