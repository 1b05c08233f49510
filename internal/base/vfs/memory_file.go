package vfs

import (
	"errors"
	"io"
	"io/fs"
	"syscall"
)

type memoryFile struct {
	fs     *Memory
	path   string
	inode  *inode
	closed bool
}

func (f *memoryFile) runOperation(operation Operation, body func() error) error {
	return f.fs.runOperation(operation, f.path, func() error {
		if f.closed {
			return fs.ErrClosed
		}
		return body()
	})
}

func (f *memoryFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = f.runOperation(OperationRead, func() error {
		if f.inode.hasBadOffset(offset, len(buffer)) {
			return syscall.EIO
		}
		count = copy(buffer, f.inode.data[min(int(offset), len(f.inode.data)):])
		return nil
	})
	if err == nil && count < len(buffer) {
		err = io.EOF
	}
	return count, err
}

func (f *memoryFile) resize(size int) error {
	if growth := int64(size - len(f.inode.data)); growth > 0 && growth > f.fs.countFreeBytes() {
		return syscall.ENOSPC
	}
	f.inode.resize(size)
	return nil
}

func (f *memoryFile) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.runOperation(OperationWrite, func() error {
		if f.inode.hasBadOffset(offset, len(data)) {
			return syscall.EIO
		}
		end := int(offset) + len(data)
		if err := f.resize(max(end, len(f.inode.data))); err != nil {
			return err
		}
		f.inode.markDirty(int(offset), end)
		count = copy(f.inode.data[offset:], data)
		return nil
	})
	return count, err
}

func (f *memoryFile) Truncate(size int64) error {
	return f.runOperation(OperationTruncate, func() error { return f.resize(int(size)) })
}

// Sync fails as on Linux: the unsynced data stays readable, but no later Sync makes it durable unless it is written again.
func (f *memoryFile) Sync() error {
	err := f.runOperation(OperationSync, func() error {
		f.inode.syncData()
		return nil
	})
	if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENOSPC) {
		f.fs.mutex.Lock()
		defer f.fs.mutex.Unlock()
		f.inode.dirtyStart, f.inode.dirtyEnd = 0, 0
	}
	return err
}

func (f *memoryFile) Size() (size int64, err error) {
	err = f.runOperation("", func() error {
		size = int64(len(f.inode.data))
		return nil
	})
	return size, err
}

func (f *memoryFile) Close() error {
	return f.runOperation("", func() error {
		f.closed = true
		return nil
	})
}
