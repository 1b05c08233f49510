package eventlog

import (
	"errors"
	"log/slog"
	"syscall"

	"github.com/kolvana/realmlog/internal/base/vfs"
)

// salvageAndReplace returns the content of path. It replaces a file that has
// unreadable pages by a copy with zeroes for them, which is ordinary damage. A
// write in place would fail, because Linux reads a page before it changes a part of it.
// The caller must have exclusive use of the file.
func salvageAndReplace(filesystem vfs.FS, path string) ([]byte, error) {
	data, err := vfs.SalvageFile(filesystem, path)
	if errors.Is(err, vfs.ErrUnreadable) {
		slog.Error("replacing a file of an event log by a copy of its readable part", "error", err)
		err = vfs.WriteFileAtomic(filesystem, path, data)
	}
	return data, err
}

// replaceIfUnreadable calls salvageAndReplace if a read of byteCount bytes at offset of segment returns EIO.
func (l *Log) replaceIfUnreadable(segment Range, offset int64, byteCount int) error {
	path := l.formatSegmentPath(segment.First)
	err := l.useExistingFile(path, func(file vfs.File) error {
		_, err := file.ReadAt(make([]byte, byteCount), offset)
		return err
	})
	if !errors.Is(err, syscall.EIO) {
		return nil
	}
	// Only the old inode can report a failed writeback, whose data the copy might lack.
	if err := l.syncSegment(segment); err != nil {
		return err
	}
	l.stampMutex.Lock()
	defer l.stampMutex.Unlock()
	l.stamped = nil
	_, err = salvageAndReplace(l.fs, path)
	return err
}
