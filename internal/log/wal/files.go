package wal

import (
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/kolvana/realmlog/internal/base/vfs"
)

const (
	fileSuffix = ".wal"
	// freeSuffix marks a file that is not part of the log.
	freeSuffix = ".free"
	// maxFreeFiles exceeds what one checkpoint releases, so that a busy log fills no further files.
	maxFreeFiles   = 16
	fillChunkBytes = 128 << 10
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
	next, err := l.createFile(current.number+1, l.chooseNextFileBytes(), nil)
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

// replaceEmptyFile replaces the current file, which must have no record, by one that is large enough, and writes record.
func (l *Log) replaceEmptyFile(record Record) error {
	previous := l.current
	l.markCurrentFull()
	l.directoryMutex.Lock()
	defer l.directoryMutex.Unlock()
	file, err := l.createFile(previous.number, max((1+latestVersion.countSectors(record.countBytes()))*sectorBytes, previous.size), &record)
	l.mayBeUnlinked = err != nil
	if err != nil {
		return err
	}
	l.mutex.Lock()
	l.current, l.usedBytes = file, 0
	l.mutex.Unlock()
	_, err = file.WriteAt(l.buffer[:sectorBytes], sectorBytes)
	return errors.Join(err, previous.Close())
}

// markCurrentFull makes isNextFileUrgent return true.
func (l *Log) markCurrentFull() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.usedBytes = l.current.size
}

// createFile gives a file its name only once all its sectors are durable. If first is not nil, it is
// left in l.buffer, and written except for its first sector. So a record larger than a file is written only once.
func (l *Log) createFile(number uint64, size int64, first *Record) (_ *openFile, err error) {
	path, open := l.formatPath(number, freeSuffix), l.fs.Create
	if len(l.freePaths) > 0 {
		path, open, l.freePaths = l.freePaths[0], l.fs.Open, l.freePaths[1:]
	}
	file := &openFile{number: number, size: size / sectorBytes * sectorBytes, path: l.formatPath(number, fileSuffix), version: l.selectVersion()}
	file.File, err = open(path)
	if err != nil {
		return nil, err
	}
	err = l.initializeFile(file, first)
	if err == nil {
		err = l.linkFile(file, path)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close(), l.fs.Remove(path))
	}
	return file, nil
}

func (l *Log) initializeFile(file *openFile, first *Record) error {
	recycledBytes, err := file.Size()
	if err != nil {
		return err
	}
	// A recycled file may be longer than requested, and Open uses its whole length.
	file.size = max(file.size, recycledBytes)
	rand.Read(file.salt[:])
	content := make([]byte, file.version.unitBytes())
	copy(content, encodeFileHeader(file.version, file.salt, file.number, file.size))
	sectors := file.version.encodeSectors(appendRecord(content, file.salt.trailerFraming(), 0, nil), 0)
	file.advance(file.version.unitBytes(), sectors, 0)
	if first != nil {
		l.encodeRecord(file, *first)
		sectors = append(sectors, l.buffer[sectorBytes:]...)
	}
	if _, err := file.WriteAt(sectors, 0); err != nil {
		return err
	}
	return file.fillAndSync(max(recycledBytes, int64(len(sectors))), l.isNextFileUrgent)
}

// fillAndSync writes empty sectors from fileOffset on. It syncs each chunk until isUrgent returns
// true, because a sync of the whole file would delay those of the records by many milliseconds.
func (f *openFile) fillAndSync(fileOffset int64, isUrgent func() bool) error {
	for chunk := make([]byte, min(fillChunkBytes, max(0, f.size-fileOffset))); fileOffset < f.size; fileOffset += fillChunkBytes {
		clear(chunk)
		sectorCount := min(fillChunkBytes, f.size-fileOffset) / sectorBytes
		if _, err := f.WriteAt(f.version.encodeSectors(chunk[:sectorCount*f.version.unitBytes()], fileOffset/sectorBytes), fileOffset); err != nil {
			return err
		}
		if fileOffset+fillChunkBytes >= f.size || isUrgent() {
			continue
		}
		if err := f.Sync(); err != nil {
			return err
		}
	}
	return f.Sync()
}

// linkFile durably renames file from path to its name in the log.
func (l *Log) linkFile(file *openFile, path string) (err error) {
	file.stamp, err = l.fs.Stamp(path)
	if err != nil {
		return err
	}
	if err := l.fs.Rename(path, file.path); err != nil {
		return err
	}
	if err := l.resetTimes(file); err != nil {
		return err
	}
	return l.fs.SyncDir(l.directory)
}

// touch sets the modification time and the change time to the present, as every ftruncate does.
func (f *openFile) touch() error { return f.Truncate(f.size) }

// resetTimes durably clears vfs.Times.ChangedAfterWrite. The sync of a record leaves out
// timestamps, so after a power loss the rename of file would otherwise look like Loss.IsTouched.
func (l *Log) resetTimes(file *openFile) error {
	if err := file.touch(); err != nil {
		return err
	}
	return l.fs.SyncTimes(file.path)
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
	isRecycled := completed[0].version == latestVersion && !completed[0].hasInvalidSector && completed[0].number > l.damagedNumber.Load() &&
		completed[0].size == min(currentBytes, l.options.MaxFileBytes) && len(l.freePaths) < maxFreeFiles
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
