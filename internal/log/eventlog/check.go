package eventlog

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
)

// stampedSegment is a segment file as CheckFiles last saw it.
type stampedSegment struct {
	generation uint64
	first      api.Position
	stamp      vfs.Stamp
	// minBytes is the size below which only Truncate shortens the file, and wasShortened means that it was seen below that.
	minBytes     int64
	wasShortened bool
}

// recordSize ignores a failure to read the size, which the next read or write reports.
func (s *stampedSegment) recordSize(file vfs.File) {
	if size, err := file.Size(); err == nil && size < s.minBytes {
		s.wasShortened = true
	}
}

// CheckFiles returns vfs.ErrReplaced if another program has deleted, replaced or shortened the oldest
// or the active segment file since the previous call. Scrub finds the loss of any other segment.
func (l *Log) CheckFiles() error {
	l.stampMutex.Lock()
	defer l.stampMutex.Unlock()
	for _, segment := range l.stamped {
		err := l.checkSegmentFile(segment)
		// The log publishes a new state before it removes or shortens a file, so the state is loaded last.
		if current := l.state.Load(); err != nil && segment.generation == current.generation && !current.isAbsent(segment.first) {
			return err
		}
	}
	l.stamped = nil
	current := l.state.Load()
	oldestIndex := slices.IndexFunc(current.segmentStarts, func(first api.Position) bool { return !current.isAbsent(first) })
	for _, first := range []api.Position{current.segmentStarts[oldestIndex], current.activeStart()} {
		if segment, err := l.stampSegment(current, first); err == nil {
			l.stamped = append(l.stamped, segment)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (l *Log) stampSegment(current *state, first api.Position) (stampedSegment, error) {
	path := l.formatSegmentPath(first)
	stamp, stampErr := l.fs.Stamp(path)
	segment := stampedSegment{generation: current.generation, first: first, stamp: stamp}
	err := l.useExistingFile(path, func(file vfs.File) (err error) {
		segment.minBytes, err = file.Size()
		return err
	})
	if first == current.activeStart() {
		// A failed write is removed again.
		segment.minBytes = min(segment.minBytes, current.activeBytes)
	}
	return segment, cmp.Or(stampErr, err)
}

func (l *Log) checkSegmentFile(segment stampedSegment) error {
	path := l.formatSegmentPath(segment.first)
	if err := vfs.CheckStamp(l.fs, path, segment.stamp); err != nil {
		return err
	}
	err := l.useExistingFile(path, func(file vfs.File) error {
		segment.recordSize(file)
		return nil
	})
	if segment.wasShortened {
		return fmt.Errorf("check %s: %w", path, vfs.ErrReplaced)
	}
	return err
}

// recordSizeBeforeWrite keeps a write to file, the segment that starts at first, from hiding a truncation from CheckFiles.
func (l *Log) recordSizeBeforeWrite(first api.Position, file vfs.File) {
	l.stampMutex.Lock()
	defer l.stampMutex.Unlock()
	for index := range l.stamped {
		if l.stamped[index].first == first {
			l.stamped[index].recordSize(file)
		}
	}
}
