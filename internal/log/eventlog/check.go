package eventlog

import (
	"errors"
	"fmt"
	"io"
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
	hadBlocks  bool
}

// CheckFiles returns vfs.ErrReplaced if another program has deleted, replaced or emptied the oldest
// or the active segment file since the previous call. Scrub finds the loss of any other segment.
func (l *Log) CheckFiles() error {
	l.stampMutex.Lock()
	defer l.stampMutex.Unlock()
	for _, segment := range l.stamped {
		path := l.formatSegmentPath(segment.first)
		err := vfs.CheckStamp(l.fs, path, segment.stamp)
		if err == nil && segment.hadBlocks && l.hasEmptyStart(path) {
			err = fmt.Errorf("check %s: %w", path, vfs.ErrReplaced)
		}
		// The log publishes a new state before it removes or shortens a file, so the state is loaded last.
		if current := l.state.Load(); err != nil && segment.generation == current.generation && !current.isAbsent(segment.first) {
			return err
		}
	}
	l.stamped = nil
	current := l.state.Load()
	oldestIndex := slices.IndexFunc(current.segmentStarts, func(first api.Position) bool { return !current.isAbsent(first) })
	for _, first := range []api.Position{current.segmentStarts[oldestIndex], current.activeStart()} {
		path := l.formatSegmentPath(first)
		stamp, err := l.fs.Stamp(path)
		if err == nil {
			_, isDamaged := l.damage.findOverlap(current.findSegment(first))
			hadBlocks := first <= current.sealedEnd() && !isDamaged && !l.hasEmptyStart(path)
			l.stamped = append(l.stamped, stampedSegment{generation: current.generation, first: first, stamp: stamp, hadBlocks: hadBlocks})
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// hasEmptyStart reports whether path is empty or starts with a hole, which a write after a truncation leaves.
// A failed read is damage, which reads and Scrub repair.
func (l *Log) hasEmptyStart(path string) bool {
	var start [64]byte
	err := l.useExistingFile(path, func(file vfs.File) error {
		_, err := file.ReadAt(start[:], 0)
		return err
	})
	return (err == nil || errors.Is(err, io.EOF)) && start == [len(start)]byte{}
}
