package eventlog

import (
	"errors"
	"sync"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/vfs"
)

// maxUnsyncedSegments bounds the open files of a log that is written without a Sync.
const maxUnsyncedSegments = 32

// unsyncedSegments keeps each segment open from its write until its fsync.
//
// Linux records a failed writeback in the inode, and may evict an inode that no
// process has open. An fsync on a later descriptor would then report success.
type unsyncedSegments struct {
	// mutex is also held from an fsync by the writer until its failure is recorded, so that Sync cannot miss it.
	mutex sync.Mutex
	// segments is in order of position.
	segments []unsyncedSegment
}

type unsyncedSegment struct {
	Range
	file vfs.File
}

// retainSegment must be called before the descriptor that wrote segment is closed.
func (l *Log) retainSegment(segment Range) error {
	u := &l.unsynced
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if last := len(u.segments) - 1; last >= 0 && u.segments[last].First == segment.First {
		u.segments[last].Range = segment
		return nil
	}
	if len(u.segments) == maxUnsyncedSegments {
		oldest := u.segments[0].file
		u.segments = u.segments[1:]
		if err := l.recordFailure(errors.Join(oldest.Sync(), oldest.Close())); err != nil {
			return err
		}
	}
	file, err := l.fs.Open(l.formatSegmentPath(segment.First))
	if err == nil {
		u.segments = append(u.segments, unsyncedSegment{segment, file})
	}
	return err
}

// undoWrite durably removes what a failed write at offset has added to a segment.
// Open would otherwise accept a whole block among those bytes, in place of the synced tail.
func (l *Log) undoWrite(segment vfs.File, offset int64) error {
	l.unsynced.mutex.Lock()
	defer l.unsynced.mutex.Unlock()
	return l.recordFailure(shortenFile(segment, offset))
}

// releaseUpTo closes the segments that have no write above position.
func (u *unsyncedSegments) releaseUpTo(position api.Position) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for ; len(u.segments) > 0 && u.segments[0].Last <= position; u.segments = u.segments[1:] {
		_ = u.segments[0].file.Close() // Nothing was written through this descriptor.
	}
}
