package vfs

import (
	"bytes"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func newFileOfThreePages(t *testing.T) (*Memory, []byte) {
	fs, content := NewMemory(), bytes.Repeat([]byte{1}, 3*pageBytes-1)
	require.NoError(t, WriteFileAtomic(fs, "/file", content))
	return fs, content
}

func TestSalvageZeroesOnlyTheUnreadablePage(t *testing.T) {
	fs, expected := newFileOfThreePages(t)
	require.NoError(t, fs.MarkUnreadable("/file", pageBytes+700))
	clear(expected[pageBytes : 2*pageBytes])
	data, err := SalvageFile(fs.Crash(nil).Clone(), "/file")
	require.ErrorIs(t, err, ErrUnreadable)
	require.Equal(t, expected, data)
}

func TestSalvageRepeatsATransientReadError(t *testing.T) {
	fs, expected := newFileOfThreePages(t)
	failureCount := 0
	fs.SetHook(func(operation Operation, _ string) error {
		if operation == OperationRead && failureCount <= len(readRetryDelays) {
			failureCount++
			return syscall.EIO
		}
		return nil
	})
	data, err := SalvageFile(fs, "/file")
	require.NoError(t, err)
	require.Equal(t, expected, data)
}

func TestSalvageDoesNotReportLostDataWhileTheWholeDiskFails(t *testing.T) {
	fs, _ := newFileOfThreePages(t)
	fs.SetHook(func(operation Operation, _ string) error {
		if operation == OperationRead || operation == OperationSync {
			return syscall.EIO
		}
		return nil
	})
	_, err := SalvageFile(fs, "/file")
	require.ErrorIs(t, err, syscall.EIO)
	require.NotErrorIs(t, err, ErrUnreadable)
}
