package wal

import (
	"errors"
	"syscall"

	"github.com/kolvana/realmlog/internal/base/vfs"
)

// Scrub reads the records from the disk, and reports whether the log still has a damaged file. Such a file takes
// no further record and is not recycled, so a Release of its records repairs the log. The sector with the end of
// the last record is left to Loss. Scrub may run concurrently with every method except Close.
func (l *Log) Scrub() (isDamaged bool, _ error) {
	l.mutex.Lock()
	files := append(l.completed[:len(l.completed):len(l.completed)],
		completedFile{number: l.current.number, version: l.current.version, size: min(l.current.size, l.usedBytes/sectorContentBytes*sectorBytes)})
	l.mutex.Unlock()
	for _, file := range files {
		if file.version == legacyVersion || file.number <= l.damagedNumber.Load() {
			continue
		}
		path := l.formatPath(file.number, fileSuffix)
		l.fs.DropCache(path)
		content, err := vfs.ReadFile(l.fs, path)
		if file.number < l.findOldestNumber() {
			continue // It was released during the read, and may have been recycled.
		}
		if err != nil && !errors.Is(err, syscall.EIO) {
			return false, err
		}
		if _, damageEnd := decodeSectors(content[:min(int64(len(content)), file.size)]); err != nil || damageEnd > 0 || int64(len(content)) < file.size {
			l.damagedNumber.Store(file.number)
		}
	}
	return l.damagedNumber.Load() >= l.findOldestNumber(), nil
}

// findOldestNumber waits for a Release in progress, which renames a file before it updates completed.
func (l *Log) findOldestNumber() uint64 {
	l.directoryMutex.Lock()
	defer l.directoryMutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.completed) > 0 {
		return l.completed[0].number
	}
	return l.current.number
}
