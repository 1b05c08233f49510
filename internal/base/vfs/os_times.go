//go:build linux

package vfs

import (
	"io/fs"
	"time"

	"golang.org/x/sys/unix"
)

// Times implements FS.
func (*OS) Times(path string) (Times, error) {
	status, err := statFile(path, unix.STATX_MTIME|unix.STATX_CTIME)
	return Times{ModifiedSeconds: status.Mtime.Sec, ChangedAfterWrite: status.Mtime != status.Ctime}, err
}

// SetModified implements FS.
func (*OS) SetModified(path string, seconds int64) error {
	times := []unix.Timespec{{Nsec: unix.UTIME_OMIT}, unix.NsecToTimespec(seconds * int64(time.Second))}
	if err := retryInterrupted(func() error { return unix.UtimesNanoAt(unix.AT_FDCWD, path, times, 0) }); err != nil {
		return &fs.PathError{Op: "utimensat", Path: path, Err: convertError(err)}
	}
	return nil
}

// SyncTimes implements FS. Like SyncDir, it is an fsync.
func (o *OS) SyncTimes(path string) error { return o.SyncDir(path) }
