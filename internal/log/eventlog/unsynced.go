package eventlog

import (
	"errors"
	"sync"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
)

// maxUnsyncedSegments bounds the open files of a log that is written without a Sync.
const maxUnsyncedSegments = 32

// retainedFile keeps a file open from a write until its fsync. The zero value has no file.
//
// Linux records a failed writeback in the inode, and may evict an inode that no
// process has open. An fsync on a later descriptor would then report success.
type retainedFile struct{ file vfs.File }

// replaceFile takes ownership of file and closes the previous descriptor. Its path
// may have a new inode by now. An error is that of a writeback, as on NFS.
func (r *retainedFile) replaceFile(file vfs.File) (err error) {
	if r.file != nil {
		err = r.file.Close()
	}
	r.file = file
	return err
}

// releaseFile closes a file that is synced, or whose log is closed.
func (r *retainedFile) releaseFile() { _ = r.replaceFile(nil) }

// unsyncedSegments retains each segment from an append until its fsync.
type unsyncedSegments struct {
	// mutex is also held from an fsync by the writer until its failure is recorded, so that Sync cannot miss it.
	mutex sync.Mutex
	// segments is in order of position.
	segments []unsyncedSegment
}

type unsyncedSegment struct {
	Range
	retainedFile
}

// retainSegment takes ownership of file, a descriptor of segment. A failure is permanent.
func (l *Log) retainSegment(segment Range, file vfs.File) error {
	u := &l.unsynced
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if last := len(u.segments) - 1; last >= 0 && u.segments[last].First == segment.First {
		u.segments[last].Range = segment
		return l.recordFailure(u.segments[last].replaceFile(file))
	}
	u.segments = append(u.segments, unsyncedSegment{segment, retainedFile{file}})
	if len(u.segments) <= maxUnsyncedSegments {
		return nil
	}
	oldest := u.segments[0].file
	u.segments = u.segments[1:]
	return l.recordFailure(errors.Join(oldest.Sync(), oldest.Close()))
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
		u.segments[0].releaseFile()
	}
}
