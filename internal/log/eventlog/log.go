// Package eventlog stores the events of one realm permanently, in segment files
// of compressed, checksummed blocks. docs/internals/formats.md describes the files.
package eventlog

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
)

var (
	// ErrOutOfRange reports a position that the log does not have or cannot append next.
	ErrOutOfRange = errors.New("position is out of range")
	// ErrChainMismatch reports an intact block of another history.
	ErrChainMismatch = errors.New("chain hash mismatch")
)

// Log is a sequence of sealed blocks followed by an unsealed tail.
//
// Block boundaries depend on the events alone, so all replicas have the same
// blocks, though perhaps compressed differently. The chain hash at a position
// is the SHA-256 of the hash before its block and the block's rows up to it.
//
// A full block is pending, and read from memory, until it has been encoded and
// written to the last, active segment. Only then does it count as sealed. That
// happens within the append, or with Options.EncodeInBackground soon after. The tail
// is in memory until Sync, which syncs the segments and only then writes the
// tail file: the mark of the last sealed block, and the tail's rows. That mark
// tells Open what an unreadable block means. At or below it, the block was
// durable and is now damaged: the log keeps its length and reports a range to
// repair. Above it, the block is a torn write, and the log ends before it.
//
// With a Journal, events are also durable without a Sync. Open then continues the files with its records.
//
// A log may be sparse. Reads of absent ranges, and of positions beyond End, use its Remote.
//
// Append, AppendBlock, SkipTo and Truncate are for one writer at a time. All other
// methods run concurrently with it. Only files with unsynced writes stay open between calls.
type Log struct {
	fs                  vfs.FS
	directory           string
	cache               *Cache
	segmentBytes        int64
	segmentLimit        *atomic.Int64
	encodesInBackground bool
	// remote may be nil.
	remote Remote
	// journal may be nil.
	journal Journal
	fetched fetchedRanges

	state            atomic.Pointer[state]
	failure          atomic.Pointer[error]
	isDirectoryDirty atomic.Bool
	changed          notify.Broadcaster
	damage           rangeSet
	unsynced         unsyncedSegments

	// The mutexes are in lock order.

	// syncMutex serializes fsyncs and guards the next three fields.
	syncMutex sync.Mutex
	synced    syncState
	// rewrittenTail is the tail file from Open until its first fsync.
	rewrittenTail retainedFile
	// repaired is the only segment that may have unsynced repaired blocks.
	repaired unsyncedSegment
	// encodeMutex serializes storePending.
	encodeMutex sync.Mutex
	// writeMutex guards the next three fields, segment writes and the replacement of state.
	writeMutex sync.Mutex
	// hasher belongs to the tail, or is nil. A failed transaction drops it, because it may have consumed discarded rows.
	hasher              *tailHasher
	ungroupedBlockCount int
	encoderTimer        *time.Timer
	// layoutMutex is held shared while reading segments, and exclusively while
	// a truncation or a repair changes existing blocks.
	layoutMutex sync.RWMutex
	// stampMutex guards stamped, and is held while the log replaces a segment file.
	stampMutex sync.Mutex
	stamped    []stampedSegment
}

// state is an immutable snapshot of a log. Successive states share append-only slices.
type state struct {
	generation uint64
	// segmentStarts has the first position of each segment and is never empty.
	segmentStarts []api.Position
	// absent has the sorted, non-adjacent ranges that are stored elsewhere, and markers is parallel to it.
	markers     []marker
	absent      []Range
	activeIndex segmentIndex
	activeBytes int64
	// pending has the full blocks between the segments and tail.
	pending []*Block
	tail    Block
	end     event.Mark
	// earlierEnds has the ends before the last appends, newest first. Peers and watermarks
	// mostly name those positions, and computing such a mark hashes the whole tail.
	earlierEnds [6]event.Mark
}

// findKnownMark returns the mark of a position in memory, if that needs no hashing.
func (s *state) findKnownMark(position api.Position) (_ event.Mark, found bool) {
	if position == s.end.Position {
		return s.end, true
	}
	if position < s.tail.previous.Position {
		return event.Mark{}, false
	}
	for _, mark := range s.earlierEnds {
		if mark.Position == position {
			return mark, true
		}
	}
	return s.tail.previous, position == s.tail.previous.Position
}

// computeMarkAt returns the mark of position, which block has or directly follows.
func (s *state) computeMarkAt(block *Block, position api.Position) event.Mark {
	if mark, found := s.findKnownMark(position); found {
		return mark
	}
	if position == block.previous.Position {
		return block.previous
	}
	return block.slicePrefix(position).computeMark()
}

func (s *state) activeStart() api.Position { return s.segmentStarts[len(s.segmentStarts)-1] }

func (s *state) sealedEnd() api.Position { return s.findMemoryBlock(0).previous.Position }

// countSegments returns the count of segments that start at or before position.
func (s *state) countSegments(position api.Position) int {
	count, _ := slices.BinarySearch(s.segmentStarts, position+1)
	return count
}

// findSegment returns the range of the segment that holds position.
func (s *state) findSegment(position api.Position) Range {
	count := s.countSegments(position)
	if count == len(s.segmentStarts) {
		return Range{s.activeStart(), s.sealedEnd()}
	}
	return Range{s.segmentStarts[count-1], s.segmentStarts[count] - 1}
}

// End returns the position of the last event, or 0.
func (l *Log) End() api.Position { return l.state.Load().end.Position }

// Contains reports whether mark is known to be in the history of the log.
func (l *Log) Contains(mark event.Mark) bool {
	stored, err := l.MarkAt(mark.Position)
	return err == nil && stored == mark
}

// SealedEnd returns the last position of the last sealed block, or 0.
func (l *Log) SealedEnd() api.Position { return l.state.Load().sealedEnd() }

// Changed returns a channel that is closed at the next append, truncation or repair.
func (l *Log) Changed() <-chan struct{} { return l.changed.Changed() }

// Close waits for running writes and refuses later ones. It does not sync.
func (l *Log) Close() error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	_ = l.recordFailure(fs.ErrClosed)
	l.unsynced.releaseUpTo(math.MaxInt64)
	l.rewrittenTail.releaseFile()
	l.repaired.releaseFile()
	return nil
}

func (l *Log) publishState(next *state) {
	l.state.Store(next)
	l.changed.Broadcast()
}

// recordFailure makes a non-nil err the result of all later writes and syncs.
func (l *Log) recordFailure(err error) error {
	if err == nil {
		return nil
	}
	failure := fmt.Errorf("event log %s is not writable: %w", l.directory, vfs.MarkPermanent(err))
	l.failure.CompareAndSwap(nil, &failure)
	return failure
}

// CheckWritable returns the error that has made the log permanently unwritable, or nil.
func (l *Log) CheckWritable() error {
	if failure := l.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func checkChain(actual, expected event.Mark) error {
	if actual.Position != expected.Position {
		return fmt.Errorf("%w: block follows position %d, expected %d", ErrOutOfRange, actual.Position, expected.Position)
	}
	if actual != expected {
		return fmt.Errorf("%w: block has %v, log has %v", ErrChainMismatch, actual, expected)
	}
	return nil
}
