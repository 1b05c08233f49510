// Package index maps the streams, event types and event IDs of an event log to
// positions. Everything in it is derived from the log and rebuilt when lost.
package index

import (
	"fmt"
	"io/fs"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
)

// MaxNameBytes bounds the names in an Entry. It exceeds the limits of package
// api, so a longer name that is cut to this length equals no valid name.
const MaxNameBytes = max(api.MaxStreamBytes, api.MaxEventTypeBytes) + 1

// Entry is the part of an event that is indexed. The index copies what it keeps.
type Entry struct {
	// Stream and Type have at most MaxNameBytes.
	Stream, Type string
	// Head is that of Stream after the event. The versions of a stream are consecutive.
	Head Head
	// IDHash is from Options.IDKey. It is ignored without Options.IndexIDs.
	IDHash uint64
}

// Source is the log that an Index describes. It reports damage as bincodec.ErrCorrupt.
type Source interface {
	End() api.Position
	MarkAt(position api.Position) (event.Mark, error)
	// FindBlockEnd returns the last position of the block that holds position.
	FindBlockEnd(position api.Position) (api.Position, error)
	// VisitEntries calls visit once, with the entries of one or more consecutive
	// events from first on. They are valid only during the call.
	VisitEntries(first api.Position, visit func([]Entry)) error
}

// Options configures an Index.
type Options struct {
	Resources *Resources
	// IndexIDs prepares the index for evaluating appends: it indexes event IDs
	// and keeps filters and a cache of stream heads in memory.
	IndexIDs bool
	// IDKey is the result of LoadIDKey if IndexIDs is set. A run with another key is rebuilt.
	IDKey IDKey
	// Remote may be nil for a log that stores all of its events.
	Remote Remote
}

// Index is a list of spans that cover the positions of the log without overlap.
// New events go to a memtable at the end. A full memtable is frozen and flushed
// to a run, and adjacent runs are merged.
//
// There is no manifest and no write-ahead log. A run is valid if the log has its
// chain hash at its last position, and whatever no valid run covers is a gap.
// A crash, a truncation and a damaged file therefore all have one remedy: the
// extent becomes a gap, and Maintain or the first query that needs the gap
// rebuilds it from the log.
//
// Queries run on a snapshot of the list without holding mutex. One that fails
// because a merge has deleted its run starts again.
//
// Append, CatchUp, CatchUpTo and Truncate must not run concurrently with each
// other. All other methods are safe for concurrent use.
type Index struct {
	fs        vfs.FS
	directory string
	source    Source
	remote    Remote
	resources *Resources
	indexIDs  bool
	idKey     IDKey

	// end is the last position that spans covers. It changes under mutex.
	end          atomic.Uint64
	stable       atomic.Uint64
	lastSequence atomic.Uint64
	closed       atomic.Bool
	// activeBytes is the size of the memtable that takes events, and frozenCount
	// is the count of the other memtables. They change under mutex.
	activeBytes, frozenCount atomic.Int64

	// Each kind of maintenance has its own mutex, so that a flush never waits for
	// a merge. The lock order is the order of the fields.
	scrubMutex, mergeMutex, rebuildMutex, flushMutex sync.Mutex
	// scrubCursor is guarded by scrubMutex.
	scrubCursor scrubCursor
	// frozenCountAtFailure, guarded by flushMutex, keeps the writer from repeating
	// a failed flush before it has filled another memtable.
	frozenCountAtFailure int64

	// mutex is never held during I/O.
	mutex sync.Mutex
	// spans is copied on write.
	spans       []span
	frozenBytes int64
	heads       headCache
	// referenceCount is the highest streamReference that heads may have.
	referenceCount streamReference
	// revision rises whenever a head may change.
	revision uint64
}

// End returns the last position that the index covers.
func (x *Index) End() api.Position { return api.Position(x.end.Load()) }

// CountUnindexed returns the count of events that the log has after End, and 0 after Close.
func (x *Index) CountUnindexed() uint64 {
	if logEnd, end := x.source.End(), x.End(); logEnd > end && !x.closed.Load() {
		if absentEnd, isAbsent := x.findExtentEnd(end + 1); isAbsent {
			end = min(absentEnd, logEnd)
		}
		return uint64(logEnd - end)
	}
	return 0
}

func (x *Index) checkOpen() error {
	if x.closed.Load() {
		return fmt.Errorf("index %s: %w", x.directory, fs.ErrClosed)
	}
	return nil
}

// Append indexes the events after End, which must already be in the log.
func (x *Index) Append(entries []Entry) {
	for len(entries) > 0 {
		entries = entries[x.appendBatch(entries):]
	}
	x.resources.enforceBudget()
	// The events are indexed either way, and Maintain reports a failing flush.
	_ = x.applyBackpressure()
}

// maxBatchEntries bounds how long the writer holds mutex.
const maxBatchEntries = 256

// appendBatch indexes a prefix of entries and returns its length.
func (x *Index) appendBatch(entries []Entry) int {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.closed.Load() {
		return len(entries)
	}
	active := x.findActiveMemtable()
	if active == nil {
		active = newMemtable(x.End() + 1)
		x.spans = append(slices.Clip(x.spans), active)
	}
	entries = entries[:min(len(entries), maxBatchEntries, x.resources.options.MemtableEvents-active.countEvents())]
	// An empty cache has no head to update. It stays empty until the first lookup, which spares a rebuild this work.
	if x.heads.usedBytes > 0 {
		active.addWithHeads(entries, &x.heads, x.assignReferences(active))
		x.referenceCount = active.firstReference - 1 + streamReference(len(active.states))
	} else {
		active.add(entries, x.indexIDs)
	}
	x.revision++
	x.end.Add(uint64(len(entries)))
	x.setActiveBytes(active.countBytes())
	if x.resources.isFull(active) {
		active.frozen = true
		x.setSpans(x.spans)
	}
	return len(entries)
}

// assignReferences returns the first streamReference of active, which is above those
// of all other memtables in the head cache. It requires mutex.
func (x *Index) assignReferences(active *memtable) streamReference {
	if active.firstReference == 0 {
		if x.referenceCount >= math.MaxUint32-maxRunEvents {
			x.heads.clear()
			x.referenceCount = 0
		}
		active.firstReference = x.referenceCount + 1
	}
	return active.firstReference
}

// CatchUp indexes the events that the log has after End. Events that cannot be
// read become a gap, so the error surfaces in the queries that need them.
func (x *Index) CatchUp() { x.CatchUpTo(x.source.End()) }

// CatchUpTo is CatchUp that stops after the block that has position last.
func (x *Index) CatchUpTo(last api.Position) {
	for end := x.source.End(); x.End() < min(last, end) && !x.closed.Load(); {
		if absentEnd, isAbsent := x.findExtentEnd(x.End() + 1); isAbsent {
			x.mutex.Lock()
			x.invalidateHeads()
			x.setSpans(append(slices.Clip(x.spans), x.newRemoteSpan(x.End()+1, absentEnd)))
			x.mutex.Unlock()
		} else if err := x.source.VisitEntries(x.End()+1, x.Append); err != nil {
			x.mutex.Lock()
			x.invalidateHeads()
			x.setSpans(appendGap(slices.Clip(x.spans), end))
			x.mutex.Unlock()
			return
		}
	}
}

// Truncate forgets the events after the given position. Call it before truncating the log.
func (x *Index) Truncate(after api.Position) {
	if after >= x.End() {
		return
	}
	x.mutex.Lock()
	keptCount := x.findSpan(after + 1)
	removed := x.spans[keptCount:]
	x.invalidateHeads()
	x.setSpans(appendGap(slices.Clone(x.spans[:keptCount]), after))
	x.mutex.Unlock()
	visitRuns(removed, (*run).remove)
}

// SetStable declares that the log is not expected to be truncated below
// position. Runs above it are merged late, so that a truncation rebuilds little.
func (x *Index) SetStable(position api.Position) {
	previous := api.Position(x.stable.Swap(uint64(position)))
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if spanIndex := x.findSpan(previous + 1); spanIndex < len(x.spans) {
		if r, isRun := x.spans[spanIndex].(*run); isRun && r.last <= position {
			x.resources.requestMaintenance(x)
		}
	}
}

// Close aborts maintenance and releases memory and files. It does not flush:
// the next Open reads the events of the memtables from the log.
func (x *Index) Close() {
	x.closed.Store(true)
	x.resources.unregister(x)
	for _, mutex := range []*sync.Mutex{&x.scrubMutex, &x.mergeMutex, &x.rebuildMutex, &x.flushMutex, &x.mutex} {
		mutex.Lock()
		defer mutex.Unlock()
	}
	visitRuns(x.spans, (*run).release)
	x.invalidateHeads()
	x.setSpans(nil)
}
