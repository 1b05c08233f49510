package vfs

import (
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// ErrNotSynced means that an AsyncWriter has not attempted the sync. The caller
// repeats the write with WriteAt, which reports the cause if there is one, and Sync.
var ErrNotSynced = errors.New("the asynchronous write did not reach its sync")

// AsyncWriter runs one write and its fdatasync at a time on a kernel thread, through io_uring.
//
// A blocking sync needs a goroutine of its own, and keeps the Go runtime's monitor
// thread polling for as long as it lasts. Here any goroutine starts the write
// without waiting, and no thread of the runtime wakes until it is durable.
type AsyncWriter struct {
	ring     *ring
	receiver sync.WaitGroup
	current  atomic.Pointer[asyncWrite]
	// isDisabled is true once the kernel has refused a submission, as it may without memory.
	isDisabled atomic.Bool
}

type asyncWrite struct {
	file *osFile
	// data is referenced here for as long as the kernel reads it.
	data []byte
	done func(error)
}

// OpenAsyncWriter fails if the kernel lacks io_uring or does not permit it, as in most containers.
func OpenAsyncWriter() (*AsyncWriter, error) {
	opened, err := openRing()
	if err != nil {
		return nil, err
	}
	w := &AsyncWriter{ring: opened}
	w.receiver.Go(func() { opened.receiveCompletions(w.finishWrite) })
	return w, nil
}

// StartWrite writes data to file at offset and syncs it, without blocking. It
// passes the outcome to done, perhaps before it returns: nil, ErrNotSynced or the
// error of the sync. Until then, file must stay open, data must not change, and no other write may start.
func (w *AsyncWriter) StartWrite(file File, data []byte, offset int64, done func(error)) {
	target, isOSFile := file.(*osFile)
	if !isOSFile || w.isDisabled.Load() {
		done(ErrNotSynced)
		return
	}
	descriptor := int32(target.Fd())
	w.current.Store(&asyncWrite{file: target, data: data, done: done})
	// These flags give the pair one completion: that of a failed or short write, or else that of the sync.
	acceptedCount := w.ring.submit([ringCapacity]submission{{
		opcode: opcodeWrite, userData: opcodeWrite, flags: flagAsync | flagLink | flagSkipSuccess, descriptor: descriptor,
		offset: uint64(offset), address: uint64(uintptr(unsafe.Pointer(unsafe.SliceData(data)))), length: uint32(len(data)),
	}, {
		opcode: opcodeSync, userData: opcodeSync, flags: flagAsync, descriptor: descriptor, operationFlags: syncDataOnly,
	}})
	switch acceptedCount {
	case 0:
		w.isDisabled.Store(true)
		done(ErrNotSynced)
	case 1:
		// The write runs without its sync and may never report its end, so data can never be reused.
		w.isDisabled.Store(true)
		w.finishWrite(completion{userData: opcodeSync, result: -int32(syscall.ENOMEM)})
	}
}

func (w *AsyncWriter) finishWrite(outcome completion) {
	switch write, errno := w.current.Swap(nil), syscall.Errno(-outcome.result); {
	case write == nil:
	case outcome.userData == opcodeWrite || errno == syscall.ECANCELED:
		write.done(ErrNotSynced)
	case errno != 0:
		write.done(&fs.PathError{Op: "fdatasync", Path: write.file.Name(), Err: errno})
	default:
		write.file.fs.waitSyncDelay()
		write.done(nil)
	}
}

// Close releases the writer. No write may be in progress.
func (w *AsyncWriter) Close() error {
	err := w.ring.file.Close()
	w.receiver.Wait()
	return errors.Join(err, w.ring.unmapQueues())
}
