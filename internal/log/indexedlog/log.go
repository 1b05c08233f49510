// Package indexedlog combines an event log with its indexes.
package indexedlog

import (
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/checkpoint"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/index"
)

// IndexDirectory is the subdirectory of a log that holds its indexes. It can be deleted at any time.
const IndexDirectory = "index"

// Options configures a Log.
type Options struct {
	// Resources may be nil; the log then has its own, with the defaults.
	Resources *Resources
	// IndexIDs enables FindEvent and keeps stream heads in memory.
	IndexIDs bool
	// TruncateAfter, if not nil, makes Open remove the events above that position.
	TruncateAfter *api.Position

	// Locator, unless nil, finds the segments that the log does not store.
	Locator Locator
	// Journal is as in eventlog.Options.
	Journal eventlog.Journal
	// SplitSerial is nil if checkpoints omit no stream.
	SplitSerial SplitSerialFunc

	// hashID replaces index.IDKey.HashID, to force collisions in tests.
	hashID func(stream, canonicalID string) uint64
}

// Head describes the last event of a stream.
type Head = index.Head

// Log is an event log whose Append, AppendBlock and Truncate also update its
// indexes. Lookups and reads are safe for concurrent use. One that meets a
// damaged index file rebuilds it first. An error that wraps bincodec.ErrCorrupt
// means that a block of the event log awaits repair.
//
// The index may end before the log, but never after it: an event is appended to
// the log first, and removed from the index first.
type Log struct {
	*eventlog.Log
	index           *index.Index
	source          *indexSource
	remote          remoteSegments
	checkpoint      atomic.Pointer[checkpoint.Checkpoint]
	splitSerial     SplitSerialFunc
	readConcurrency int
	readAheadSlots  *semaphore.Weighted

	// payloadBytesPerEvent is the mean of the last page of remote events.
	payloadBytesPerEvent atomic.Int64
	// writeMutex serializes the writes to the index, and orders them with truncations of the event log.
	writeMutex sync.Mutex
}

// Open opens or creates the log in directory. It starts no goroutine.
func Open(fs vfs.FS, directory string, options Options) (*Log, error) {
	if options.Resources == nil {
		options.Resources = NewResources(ResourceOptions{})
	}
	indexDirectory := filepath.Join(directory, IndexDirectory)
	indexOptions := index.Options{Resources: options.Resources.indexes, IndexIDs: options.IndexIDs}
	if options.IndexIDs {
		var err error
		if indexOptions.IDKey, err = index.LoadIDKey(fs, indexDirectory, indexOptions.Resources); err != nil {
			return nil, err
		}
	}
	events, err := eventlog.Open(fs, directory, eventlog.Options{
		Cache: options.Resources.blocks, SegmentBytes: options.Resources.segmentBytes, EncodeInBackground: options.Resources.encodeInBackground,
		SegmentLimit: options.Resources.SegmentLimit(),
		Remote:       NewRemote(options.Locator), Journal: options.Journal,
	})
	if err != nil {
		return nil, err
	}
	l := &Log{Log: events, source: newIndexSource(events, options, indexOptions.IDKey), readAheadSlots: options.Resources.readAheadSlots,
		readConcurrency: options.Resources.readConcurrency, splitSerial: options.SplitSerial}
	l.SetCheckpoint(checkpoint.Open(events, checkpoint.Root{}, options.Resources.checkpointPages))
	l.remote = remoteSegments{Locator: options.Locator, events: events}
	if options.TruncateAfter != nil {
		err = events.Truncate(*options.TruncateAfter)
	}
	if err == nil {
		indexOptions.Remote = l.remote
		l.index, err = index.Open(fs, indexDirectory, l.source, indexOptions)
	}
	if err != nil {
		return nil, errors.Join(err, events.Close())
	}
	return l, nil
}

// EventLog returns the event log, for reading, syncing and repair.
func (l *Log) EventLog() *eventlog.Log { return l.Log }

// entryBatchCount bounds the size of a pooled buffer of entries.
const entryBatchCount = 512

// Append is eventlog.Log.Append. The versions of each stream must be consecutive.
func (l *Log) Append(events []api.Event) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.index.CatchUp()
	if err := l.Log.Append(events); err != nil {
		return err
	}
	for batch := range slices.Chunk(events, entryBatchCount) {
		useEntryBuffer(func(entries []index.Entry) []index.Entry {
			for eventIndex := range batch {
				event := &batch[eventIndex]
				entries = l.source.appendEntry(entries, event.Stream, event.Type, event.ID, Head{Version: event.Version, Sealed: event.Seal})
			}
			l.index.Append(entries)
			return entries
		})
	}
	return nil
}

// AppendBlock is eventlog.Log.AppendBlock.
func (l *Log) AppendBlock(raw []byte, verifyChain bool) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	defer l.index.CatchUp()
	return l.Log.AppendBlock(raw, verifyChain)
}

// AppendUnindexed is AppendBlock that leaves the indexing to IndexNextBlock, or
// to the first query, Append or AppendBlock that needs it. Reads by position and
// by time need no index.
func (l *Log) AppendUnindexed(raw []byte, verifyChain bool) error {
	return l.Log.AppendBlock(raw, verifyChain)
}

// IndexEnd returns the last position that has been indexed.
func (l *Log) IndexEnd() api.Position { return l.index.End() }

// CountUnindexed is index.Index.CountUnindexed.
func (l *Log) CountUnindexed() uint64 { return l.index.CountUnindexed() }

// IndexNextBlock indexes the first block that has unindexed events, and returns their count.
func (l *Log) IndexNextBlock() (eventCount int) {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	previousEnd := l.index.End()
	l.index.CatchUpTo(previousEnd + 1)
	return int(min(max(l.index.End(), previousEnd)-previousEnd, usualBlockEvents)) // Close empties the index.
}

// Truncate is eventlog.Log.Truncate.
func (l *Log) Truncate(after api.Position) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	defer l.index.CatchUpTo(l.index.End()) // The events remain if the truncation fails.
	l.index.Truncate(after)
	return l.Log.Truncate(after)
}

// resolveLimit returns the lesser of limit and ReadableEnd, once the index has all
// local events up to it. An event is visible in the event log first.
func (l *Log) resolveLimit(limit api.Position) api.Position {
	for {
		end := l.End()
		if limit > end {
			limit = min(limit, max(end, l.remote.End()))
		}
		if min(limit, end) <= l.index.End() {
			return limit
		}
		if l.IndexNextBlock() == 0 {
			return min(limit, l.ReadableEnd())
		}
	}
}

// SetStable declares that the log is not expected to be truncated below
// position. Such a truncation is still correct, but may rebuild much of the index.
func (l *Log) SetStable(position api.Position) { l.index.SetStable(position) }

// Maintain is index.Index.Maintain. Every error is retryable.
func (l *Log) Maintain() (worked bool, err error) { return l.index.Maintain() }

// ScrubIndexes is index.Index.Scrub.
func (l *Log) ScrubIndexes(maxBytes int) (done bool, err error) { return l.index.Scrub(maxBytes) }

// Close releases the indexes and closes the event log. It does not sync.
func (l *Log) Close() error {
	l.index.Close()
	return l.Log.Close()
}
