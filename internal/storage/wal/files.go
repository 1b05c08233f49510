package wal

import (
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/kolvana/realmlog/internal/vfs"
)

const (
	fileSuffix = ".wal"
	// freeSuffix marks a file that is not part of the log.
	freeSuffix = ".free"
	// maxFreeFiles exceeds what one checkpoint releases, so that a busy log zeroes no further files.
	maxFreeFiles   = 16
	zeroChunkBytes = 128 << 10
	// growthFileCount is about the count of files that hold the records between two checkpoints.
	growthFileCount = 4
)

func (l *Log) formatPath(number uint64, suffix string) string {
	return filepath.Join(l.directory, fmt.Sprintf("%016x%s", number, suffix))
}

// NeedsPrepare reports whether Write will soon need a file that Prepare has not created yet.
func (l *Log) NeedsPrepare() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.next == nil && l.usedBytes > l.current.size/2
}

// isNextFileUrgent reports whether Write waits for the next file or soon will.
func (l *Log) isNextFileUrgent() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.current == nil || l.usedBytes > l.current.size*3/4
}

func (l *Log) openFiles() (current, next *openFile) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.current, l.next
}

// Prepare creates the next file unless it exists, which keeps that work out of
// Write. It may run concurrently with Write and Release, and be repeated after a failure.
func (l *Log) Prepare() error {
	if _, next := l.openFiles(); next != nil {
		return nil
	}
	l.directoryMutex.Lock()
	defer l.directoryMutex.Unlock()
	current, next := l.openFiles()
	if next != nil {
		return nil
	}
	next, err := l.createFile(current.number+1, l.chooseNextFileBytes(), 0)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.next = next
	return err
}

// chooseNextFileBytes doubles the file size while the unreleased files exceed growthFileCount of the current size.
func (l *Log) chooseNextFileBytes() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	size, unreleasedBytes := l.current.size, l.current.size
	for _, file := range l.completed {
		unreleasedBytes += file.size
	}
	if unreleasedBytes > growthFileCount*size {
		size *= 2
	}
	return min(size, l.options.MaxFileBytes)
}

// replaceEmptyFile replaces the current file, which must have no record, by one for a record that ends at recordEnd.
func (l *Log) replaceEmptyFile(recordEnd int64) error {
	previous := l.current
	l.markCurrentFull()
	l.directoryMutex.Lock()
	defer l.directoryMutex.Unlock()
	file, err := l.createFile(previous.number, max(recordEnd, previous.size), recordEnd)
	if l.mayBeUnlinked = err != nil; err != nil {
		return err
	}
	l.mutex.Lock()
	l.current, l.usedBytes = file, 0
	l.mutex.Unlock()
	return previous.Close()
}

// markCurrentFull makes isNextFileUrgent return true.
func (l *Log) markCurrentFull() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.usedBytes = l.current.size
}

// createFile gives a file its name only once its header and size are durable.
// It writes no zeroes below recordEnd, which the caller overwrites next.
func (l *Log) createFile(number uint64, size, recordEnd int64) (_ *openFile, err error) {
	path, open := l.formatPath(number, freeSuffix), l.fs.Create
	if len(l.freePaths) > 0 {
		path, open, l.freePaths = l.freePaths[0], l.fs.Open, l.freePaths[1:]
	}
	file := &openFile{number: number, size: size}
	if file.File, err = open(path); err != nil {
		return nil, err
	}
	if err = file.initialize(recordEnd, l.isNextFileUrgent); err == nil {
		err = l.fs.Rename(path, l.formatPath(number, fileSuffix))
	}
	if err == nil {
		err = l.fs.SyncDir(l.directory)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close(), l.fs.Remove(path))
	}
	return file, nil
}

// initialize syncs each chunk of zeroes until isUrgent returns true. A sync of
// the whole file would delay those of the records by many milliseconds.
func (f *openFile) initialize(recordEnd int64, isUrgent func() bool) error {
	offset, err := f.Size()
	if err == nil && offset < recordEnd {
		offset, err = recordEnd, f.Truncate(recordEnd)
	}
	if err != nil {
		return err
	}
	// A recycled file may be longer than requested, and Open uses its whole length.
	f.size = max(f.size, offset)
	for zeroes := make([]byte, min(zeroChunkBytes, f.size)); offset < f.size; offset += zeroChunkBytes {
		if _, err := f.WriteAt(zeroes[:min(zeroChunkBytes, f.size-offset)], offset); err != nil {
			return err
		}
		if offset+zeroChunkBytes >= f.size || isUrgent() {
			continue
		}
		if err := f.Sync(); err != nil {
			return err
		}
	}
	rand.Read(f.salt[:])
	if _, err := f.WriteAt(encodeFileHeader(f.salt, f.number, f.size), 0); err != nil {
		return err
	}
	return f.Sync()
}

// Release drops the whole files that hold only records below before. It may run
// concurrently with Write and Prepare, and be repeated only after syscall.ENOSPC.
func (l *Log) Release(before Sequence) error {
	for {
		if released, err := l.releaseOldestFile(before); !released || err != nil {
			return err
		}
	}
}

// releaseOldestFile syncs the directory after each file, so that a crash leaves no gap.
// Only then may the file be recycled, or a crash could leave a new header under the old name.
func (l *Log) releaseOldestFile(before Sequence) (released bool, err error) {
	l.directoryMutex.Lock()
	defer l.directoryMutex.Unlock()
	l.mutex.Lock()
	completed, lastSequence, currentBytes := l.completed, l.lastSequence, l.current.size
	l.mutex.Unlock()
	// The last record is kept, because Open derives the next sequence from it.
	if len(completed) == 0 || completed[0].end > min(before, lastSequence) {
		return false, nil
	}
	path, freePath := l.formatPath(completed[0].number, fileSuffix), l.formatPath(completed[0].number, freeSuffix)
	isRecycled := completed[0].size == min(currentBytes, l.options.MaxFileBytes) && len(l.freePaths) < maxFreeFiles
	if isRecycled {
		err = l.fs.Rename(path, freePath)
	} else {
		err = l.fs.Remove(path)
	}
	if err == nil {
		err = vfs.MarkPermanent(l.fs.SyncDir(l.directory))
	}
	if err != nil {
		return false, err
	}
	if isRecycled {
		l.freePaths = append(l.freePaths, freePath)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.completed = l.completed[1:]
	return true, nil
}
