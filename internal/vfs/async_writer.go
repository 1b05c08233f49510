package vfs

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ErrIncompleteWrite means that an AsyncWriter has not written all data. The caller
// repeats the whole write with WriteAt, which reports the cause if there is one, and Sync.
//
// The cause may be a failed sync, after which Linux marks the pages clean. That loses
// nothing if the file has no other unsynced data, because the repetition makes them dirty again.
var ErrIncompleteWrite = errors.New("the asynchronous write is incomplete")

// AsyncWriter runs one durable write at a time on a kernel thread, through io_uring.
//
// A blocking sync needs a goroutine of its own, and keeps the Go runtime's monitor
// thread polling for as long as it lasts. Here any goroutine starts the write
// without waiting, and no thread of the runtime wakes until it is durable.
type AsyncWriter struct {
	ring     *ring
	receiver sync.WaitGroup
	current  atomic.Pointer[asyncWrite]
}

type asyncWrite struct {
	file *osFile
	// data is referenced here for as long as the kernel reads it.
	data []byte
	done func(error)
}

// OpenAsyncWriter returns a writer for the files of directory. It fails if their filesystem
// may ignore RWF_DSYNC, or if the kernel lacks io_uring or does not permit it, as in most containers.
func OpenAsyncWriter(directory string) (*AsyncWriter, error) {
	if err := checkSyncFlagSupport(directory); err != nil {
		return nil, err
	}
	opened, err := openRing()
	if err != nil {
		return nil, err
	}
	w := &AsyncWriter{ring: opened}
	w.receiver.Go(func() { opened.receiveResults(w.finishWrite) })
	return w, nil
}

// checkSyncFlagSupport accepts only filesystems that are known to implement RWF_DSYNC. Linux
// leaves that flag to each filesystem: 9p can ignore it without an error, and FUSE can leave it to its server.
func checkSyncFlagSupport(directory string) error {
	status, err := statFilesystem(directory)
	if err != nil {
		return err
	}
	switch status.Type {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC:
		return nil
	}
	return fmt.Errorf("%w: the filesystem of %s has type %#x, which may ignore RWF_DSYNC", errors.ErrUnsupported, directory, status.Type)
}

// StartWrite writes data to file at offset and syncs that range, without blocking. It
// passes the outcome to done, perhaps before it returns: nil, ErrIncompleteWrite or a
// permanent failure. Until then, file must stay open, data must not change, and no other write may start.
func (w *AsyncWriter) StartWrite(file File, data []byte, offset int64, done func(error)) {
	target, isOSFile := file.(*osFile)
	if !isOSFile {
		done(ErrIncompleteWrite)
		return
	}
	// A linked fdatasync in place of RWF_DSYNC would wake the submitting thread once more.
	entry := submission{
		opcode: opcodeWrite, flags: flagAsync, operationFlags: unix.RWF_DSYNC, descriptor: int32(target.Fd()),
		offset: uint64(offset), address: uint64(uintptr(unsafe.Pointer(unsafe.SliceData(data)))), length: uint32(len(data)),
	}
	w.current.Store(&asyncWrite{file: target, data: data, done: done})
	if !w.ring.submit(entry) {
		done(ErrIncompleteWrite)
	}
}

// finishWrite receives the count of durable bytes, or a negated error number.
func (w *AsyncWriter) finishWrite(result int) {
	switch write, errno := w.current.Swap(nil), syscall.Errno(-result); {
	case result == len(write.data):
		write.file.fs.waitSyncDelay()
		write.done(nil)
	case result >= 0, errno == syscall.ENOSPC, errno == syscall.EDQUOT,
		errno == syscall.ECANCELED, errno == syscall.EINTR, errno == syscall.EAGAIN, errno == syscall.EOPNOTSUPP:
		write.done(ErrIncompleteWrite)
	default:
		write.done(&fs.PathError{Op: "write and sync", Path: write.file.Name(), Err: errno})
	}
}

// Close releases the writer. No write may be in progress.
func (w *AsyncWriter) Close() error {
	err := w.ring.file.Close()
	w.receiver.Wait()
	return errors.Join(err, w.ring.unmapQueues())
}
