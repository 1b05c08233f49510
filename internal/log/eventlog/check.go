package eventlog

import (
	"errors"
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
}

// CheckFiles returns vfs.ErrReplaced if another program has deleted or replaced the oldest or the
// active segment file since the previous call. Scrub finds the loss of any other segment.
func (l *Log) CheckFiles() error {
	l.stampMutex.Lock()
	defer l.stampMutex.Unlock()
	for _, segment := range l.stamped {
		err := vfs.CheckStamp(l.fs, l.formatSegmentPath(segment.first), segment.stamp)
		// The log publishes a new state before it removes a file, so the state is loaded last.
		if current := l.state.Load(); err != nil && segment.generation == current.generation && !current.isAbsent(segment.first) {
			return err
		}
	}
	l.stamped = nil
	current := l.state.Load()
	oldestIndex := slices.IndexFunc(current.segmentStarts, func(first api.Position) bool { return !current.isAbsent(first) })
	for _, first := range []api.Position{current.segmentStarts[oldestIndex], current.activeStart()} {
		stamp, err := l.fs.Stamp(l.formatSegmentPath(first))
		if err == nil {
			l.stamped = append(l.stamped, stampedSegment{generation: current.generation, first: first, stamp: stamp})
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
