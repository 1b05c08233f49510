package vfs

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func openWriterOrSkip(t *testing.T) *AsyncWriter {
	writer, err := OpenAsyncWriter(t.TempDir())
	if err != nil {
		t.Skipf("io_uring is unavailable: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, writer.Close()) })
	return writer
}

// openAsyncWriter returns a function that starts a write and waits for its outcome.
func openAsyncWriter(t *testing.T) func(File, []byte, int64) error {
	writer := openWriterOrSkip(t)
	return func(file File, data []byte, offset int64) error {
		outcome := make(chan error, 1)
		writer.StartWrite(file, data, offset, func(err error) { outcome <- err })
		return <-outcome
	}
}

func createOSFile(t *testing.T, fs *OS) (file File, path string) {
	path = filepath.Join(t.TempDir(), "file")
	file, err := fs.Create(path)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	return file, path
}

func TestAsyncWritesReachTheirOffsets(t *testing.T) {
	writeAndSync, fs := openAsyncWriter(t), &OS{}
	file, path := createOSFile(t, fs)
	var expected []byte
	for index, size := range []int{1, 400, 4096, 1 << 20, 7, 70_000, 3, 512, 9} {
		data := bytes.Repeat([]byte{byte(index + 1)}, size)
		require.NoError(t, writeAndSync(file, data, int64(len(expected))))
		expected = append(expected, data...)
	}
	content, err := ReadFile(fs, path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, content))
}

func TestShortAsyncWriteIsNotReportedAsDurable(t *testing.T) {
	writeAndSync := openAsyncWriter(t)
	// A file that cannot grow accepts the pages before its end and refuses the others.
	const size = 2 << 20
	descriptor, err := unix.MemfdCreate("fixed-size", unix.MFD_ALLOW_SEALING)
	require.NoError(t, err)
	file := &osFile{File: os.NewFile(uintptr(descriptor), "fixed-size"), fs: &OS{}}
	defer file.Close()
	require.NoError(t, file.Truncate(size))
	_, err = unix.FcntlInt(file.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_GROW)
	require.NoError(t, err)

	for range 5 {
		require.ErrorIs(t, writeAndSync(file, make([]byte, 100), size-50), ErrIncompleteWrite)
		require.NoError(t, writeAndSync(file, make([]byte, 100), 0))
	}
}

func TestOtherErrorsOfAsyncWritesArePermanent(t *testing.T) {
	writeAndSync, fs := openAsyncWriter(t), &OS{}
	_, path := createOSFile(t, fs)
	readOnly, err := os.Open(path)
	require.NoError(t, err)
	defer readOnly.Close()
	err = writeAndSync(&osFile{File: readOnly, fs: fs}, []byte{1}, 0)
	require.ErrorIs(t, err, syscall.EBADF)
	require.NotErrorIs(t, err, ErrIncompleteWrite)
}

func TestAsyncWriteWithoutSpaceIsRetryable(t *testing.T) {
	device, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	require.NoError(t, err)
	defer device.Close()
	require.ErrorIs(t, openAsyncWriter(t)(&osFile{File: device, fs: &OS{}}, []byte{1}, 0), ErrIncompleteWrite)
}

func TestSyncDelayAppliesToAsyncWrites(t *testing.T) {
	const delay = 30 * time.Millisecond
	writeAndSync, fs := openAsyncWriter(t), &OS{}
	file, _ := createOSFile(t, fs)
	fs.SetSyncDelay(delay)
	start := time.Now()
	require.NoError(t, writeAndSync(file, []byte{1}, 0))
	require.GreaterOrEqual(t, time.Since(start), delay)
}

func TestAsyncWriterRefusesAFilesystemThatMayIgnoreTheSyncFlag(t *testing.T) {
	_, err := OpenAsyncWriter("/proc/self")
	require.ErrorIs(t, err, errors.ErrUnsupported)
	require.ErrorContains(t, err, "RWF_DSYNC")
}

func TestAsyncWriteThatACompletionStartsIsAccepted(t *testing.T) {
	writer := openWriterOrSkip(t)
	descriptor, err := unix.MemfdCreate("file", 0)
	require.NoError(t, err)
	file := &osFile{File: os.NewFile(uintptr(descriptor), "file"), fs: &OS{}}
	defer file.Close()
	// The second write can start while the thread of the first is still in io_uring_enter.
	outcome := make(chan error, 1)
	for range 20_000 {
		writer.StartWrite(file, []byte{1}, 0, func(firstErr error) {
			writer.StartWrite(file, []byte{2}, 1, func(secondErr error) { outcome <- errors.Join(firstErr, secondErr) })
		})
		require.NoError(t, <-outcome)
	}
}
