package wal

import (
	"errors"
	"io/fs"
	"path/filepath"
	"syscall"
)

// The progress file is empty. Its modification time is the sequence of the last synced record, so
// copying old content over the log cannot set it back. A tool that also restores timestamps can,
// but it leaves vfs.Times.ChangedAfterWrite on the files with records.
//
// The time is synced only with the first record of each file. After a power loss it is a lower bound.
const (
	progressName = "progress"
	// Sequences are stored modulo progressPeriod, as seconds from progressStart. These are
	// the years 1982 to 1999, which neither a correct clock nor a reset one shows.
	progressStart  = 400_000_000
	progressPeriod = 1 << 29
)

func (l *Log) progressPath() string { return filepath.Join(l.directory, progressName) }

// recordProgress ignores a full disk, because an old value is harmless.
func (l *Log) recordProgress(sequence Sequence) error {
	err := l.fs.SetModified(l.progressPath(), encodeProgress(sequence))
	// Only the owner of a file may set its time.
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		err = l.createProgress(sequence)
	}
	if errors.Is(err, syscall.ENOSPC) {
		return nil
	}
	return err
}

// readProgress returns a sequence modulo progressPeriod. It is invalid if the file is missing or was written to.
func (l *Log) readProgress() (stored Sequence, isValid bool, err error) {
	times, err := l.fs.Times(l.progressPath())
	if errors.Is(err, fs.ErrNotExist) {
		return 0, false, nil
	}
	stored = Sequence(times.ModifiedSeconds - progressStart)
	return stored, err == nil && stored < progressPeriod, err
}

// countLostRecords returns by how many records a valid progress file is ahead of the log.
func (l *Log) countLostRecords() (count Sequence, isValid bool, err error) {
	stored, isValid, err := l.readProgress()
	if !isValid {
		return 0, false, err
	}
	count = (stored - l.lastSequence) % progressPeriod
	if count > progressPeriod/2 {
		return 0, true, nil
	}
	return count, true, nil
}

// removeProgress makes every Open report a Loss until the next record is durable.
func (l *Log) removeProgress() error {
	if err := l.fs.Remove(l.progressPath()); err != nil {
		return err
	}
	return l.fs.SyncDir(l.directory)
}

func (l *Log) createProgress(sequence Sequence) error {
	path := l.progressPath() + freeSuffix
	file, err := l.fs.Create(path)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Close(), l.fs.SetModified(path, encodeProgress(sequence)), l.fs.SyncTimes(path)); err != nil {
		return err
	}
	if err := l.fs.Rename(path, l.progressPath()); err != nil {
		return err
	}
	return l.fs.SyncDir(l.directory)
}

func encodeProgress(sequence Sequence) int64 { return progressStart + int64(sequence%progressPeriod) }
