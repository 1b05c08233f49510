//go:build linux

package vfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// OS is the operating system's filesystem. The zero value is ready to use.
type OS struct {
	syncDelay atomic.Int64
	reclaimer reclaimer
	writeback serialWriteback
}

// SetSyncDelay adds delay to every later Sync and SyncDir, for fault injection.
// It also applies to calls that are waiting.
func (o *OS) SetSyncDelay(delay time.Duration) { o.syncDelay.Store(int64(delay)) }

func (o *OS) waitSyncDelay() {
	if o.syncDelay.Load() == 0 {
		return
	}
	for start := time.Now(); ; {
		remaining := time.Duration(o.syncDelay.Load()) - time.Since(start)
		if remaining <= 0 {
			return
		}
		time.Sleep(min(remaining, 50*time.Millisecond))
	}
}

func (o *OS) openFile(path string, flags int, writeback *serialWriteback) (File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|flags, 0o600)
	if err != nil {
		return nil, convertError(err)
	}
	return &osFile{File: file, fs: o, writeback: writeback}, nil
}

// Create implements FS.
func (o *OS) Create(path string) (File, error) { return o.openFile(path, os.O_CREATE|os.O_TRUNC, nil) }

// Open implements FS.
func (o *OS) Open(path string) (File, error) { return o.openFile(path, 0, nil) }

// Remove implements FS. The space of a large file becomes free gradually afterwards.
func (o *OS) Remove(path string) error { return convertError(o.reclaimer.removePath(path)) }

// Rename implements FS.
func (*OS) Rename(oldPath, newPath string) error {
	return convertError(os.Rename(oldPath, newPath))
}

// MkdirAll implements FS. It syncs the parent of an existing directory too,
// because the process that created it may have been killed before its own sync.
func (o *OS) MkdirAll(path string) error {
	parent := filepath.Dir(filepath.Clean(path))
	err := os.Mkdir(path, 0o700)
	if errors.Is(err, fs.ErrNotExist) && parent != path {
		if err = o.MkdirAll(parent); err == nil {
			err = os.Mkdir(path, 0o700)
		}
	}
	existed := errors.Is(err, fs.ErrExist)
	if err != nil && !existed {
		return convertError(err)
	}
	err = o.SyncDir(parent)
	if existed && (errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.EINVAL)) {
		// An operator created path, below a directory that is unreadable or has no fsync, as on squashfs.
		return nil
	}
	return err
}

// List implements FS.
func (*OS) List(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, convertError(err)
}

// SyncDir implements FS.
func (o *OS) SyncDir(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	o.waitSyncDelay()
	return errors.Join(convertError(file.Sync()), file.Close())
}

// Lock implements FS.
func (*OS) Lock(path string) (io.Closer, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, convertError(err)
	}
	if err := retryInterrupted(func() error { return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) }); err != nil {
		return nil, errors.Join(fmt.Errorf("%s is locked by another process: %w", path, err), file.Close())
	}
	return file, nil
}

// Stamp implements FS.
func (*OS) Stamp(path string) (Stamp, error) {
	status, err := statFile(path, unix.STATX_INO|unix.STATX_BTIME)
	if err != nil {
		return Stamp{}, err
	}
	stamp := Stamp{Inode: status.Ino}
	if status.Mask&unix.STATX_BTIME != 0 {
		stamp.BirthNanos = time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano()
	}
	return stamp, nil
}

func statFile(path string, mask int) (status unix.Statx_t, err error) {
	if err := retryInterrupted(func() error { return unix.Statx(unix.AT_FDCWD, path, 0, mask, &status) }); err != nil {
		return unix.Statx_t{}, &fs.PathError{Op: "statx", Path: path, Err: convertError(err)}
	}
	return status, nil
}

// FreeBytes implements FS.
func (*OS) FreeBytes(directory string) (uint64, error) {
	var status unix.Statfs_t
	if err := retryInterrupted(func() error { return unix.Statfs(directory, &status) }); err != nil {
		return 0, &fs.PathError{Op: "statfs", Path: directory, Err: err}
	}
	return status.Bavail * uint64(status.Bsize), nil
}

type osFile struct {
	*os.File
	fs *OS
	// writeback is nil unless the file is from SerializeWriteback.
	writeback *serialWriteback
}

func (f *osFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	return count, convertError(err)
}

// writebackBytes is the unit in which a growing file is written to the disk.
const writebackBytes = 256 << 10

// WriteAt starts the writeback of each unit that it completes. Left to the next
// Sync, megabytes would reach the disk at once and delay the WAL's fsyncs.
func (f *osFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.File.WriteAt(data, offset)
	start, end := offset/writebackBytes*writebackBytes, (offset+int64(count))/writebackBytes*writebackBytes
	if err != nil || start == end {
		return count, convertError(err)
	}
	raw, err := f.SyscallConn()
	if err != nil {
		return count, err
	}
	startWriteback := func() error {
		// This call does not wait, so Sync still reports a failed writeback.
		return raw.Control(func(descriptor uintptr) {
			_ = unix.SyncFileRange(int(descriptor), start, end-start, unix.SYNC_FILE_RANGE_WRITE)
		})
	}
	if f.writeback == nil {
		return count, startWriteback()
	}
	return count, f.writeback.startUnit(writebackUnit{path: f.Name(), start: start, end: end, writtenAt: time.Now()}, startWriteback)
}

func (f *osFile) Sync() error {
	f.fs.waitSyncDelay()
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	// Control holds a reference, so a concurrent Close cannot recycle the descriptor.
	var syncErr error
	err = raw.Control(func(descriptor uintptr) {
		syncErr = retryInterrupted(func() error { return unix.Fdatasync(int(descriptor)) })
	})
	if err != nil {
		return err
	}
	if syncErr != nil {
		return &fs.PathError{Op: "fdatasync", Path: f.Name(), Err: convertError(syncErr)}
	}
	if f.writeback != nil {
		return f.writeback.findFailure(f.Name())
	}
	return nil
}

func (f *osFile) Truncate(size int64) error { return convertError(f.File.Truncate(size)) }

func (f *osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, convertError(err)
	}
	return info.Size(), nil
}

// DropCache implements FS.
func (o *OS) DropCache(path string) {
	// The read that follows reports any problem with the file.
	if file, err := os.Open(path); err == nil {
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
		_ = file.Close()
	}
}
