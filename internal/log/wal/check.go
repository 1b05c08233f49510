package wal

import (
	"errors"
	"fmt"

	"github.com/kolvana/realmlog/internal/base/vfs"
)

// checkCurrentFile fails if a restart would not find the record just written: if its file is no
// longer in the directory, or the sector before the written ones is not as this Log left it.
func (l *Log) checkCurrentFile() error {
	if err := vfs.CheckStamp(l.fs, l.current.path, l.current.stamp); err != nil {
		return err
	}
	_, err := l.current.ReadAt(l.checksumBuffer[:], l.computeFileOffset()-int64(len(l.checksumBuffer)))
	if err == nil && l.checksumBuffer != l.current.precedingChecksum {
		err = vfs.ErrReplaced
	}
	if err != nil {
		return fmt.Errorf("check %s: %w", l.current.path, err)
	}
	return nil
}

// CheckFiles fails if a file of the log was deleted or replaced. If isTouched, the next Open reports a
// Loss unless another record is written first. It may run concurrently with every method except Close.
func (l *Log) CheckFiles() (isTouched bool, err error) {
	l.directoryMutex.Lock()
	defer l.directoryMutex.Unlock()
	l.mutex.Lock()
	completed, current := l.completed, l.current
	l.mutex.Unlock()
	for _, file := range completed {
		if err := vfs.CheckStamp(l.fs, l.formatPath(file.number, fileSuffix), file.stamp); err != nil {
			return false, err
		}
	}
	if err := vfs.CheckStamp(l.fs, current.path, current.stamp); err != nil {
		return false, err
	}
	times, err := l.fs.Times(current.path)
	_, hasProgress, progressErr := l.readProgress()
	return times.ChangedAfterWrite || !hasProgress, errors.Join(err, progressErr)
}
