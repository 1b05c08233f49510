package replay

import (
	"bytes"
	"cmp"
	"fmt"
	"sync/atomic"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
)

const (
	// initialPositionBytes is assumed until the first group has arrived.
	initialPositionBytes = 64
	// minPositionBytes is assumed for a selective filter, and bounds a node's work for one batch.
	minPositionBytes = 2
	// maxOpenGroupBytes bounds the sum of the sizes by which the logs of one plan are fetched beyond their current runs.
	maxOpenGroupBytes = 32 << 20
	// usualBlockEvents is the length of a block of small events. Only speed depends on it.
	usualBlockEvents = 512
)

// logState is what a replay keeps about one log from plan to plan.
type logState struct {
	filter        api.Filter
	reusesBuffers bool
	// sample describes a recent group, and is nil before the first.
	sample atomic.Pointer[groupSample]
	// eventBytes is the decoded size of a recent event. Before the first, lastEventBytes stands for it.
	eventBytes     atomic.Int64
	lastEventBytes *atomic.Int64
	// lastFetch belongs to the fetcher.
	lastFetch *fetch
	// pointIndex is where the token last had the point of the log. It belongs to the goroutine that encodes tokens.
	pointIndex int
}

// groupSample predicts the size of a group. It is immutable.
type groupSample struct {
	positionBytes float64
	// blockPositions is the mean length of the stored blocks, or 0 if the group had none.
	blockPositions api.Position
	// blockPhase is the last position of a recent block modulo usualBlockEvents.
	blockPhase api.Position
}

// plannedLog is one log of one plan.
type plannedLog struct {
	Log
	*logState
	// holder is that of the point of the log in the token of the plan.
	holder      api.HistoryID
	targetBytes int64
	// last and requested are the last positions of the plan and of the fetches so far. They belong to the fetcher.
	last, requested api.Position
	// current is the group that has the next position, or nil. It belongs to the sequencer.
	current *fetch
	// remainders have, in order, the requested positions that short groups lacked. They belong to the sequencer.
	remainders []*fetch
}

// fetch is one range in a call of FetchGroup. Until it starts, batch is nil.
type fetch struct {
	log           *plannedLog
	first, last   api.Position
	nodes         []string
	expectedBytes int64
	batch         *batch
	// extended, unless it is nil, is an earlier fetch whose last block has the whole range.
	extended *fetch
	// retry replaces a fetch that its batch has left unanswered. It belongs to the sequencer.
	retry *fetch

	// The results are valid once the batch is done. groupEnd is 0 without an answer, and can exceed last.
	groupEnd api.Position
	// endHistory is the history of the event at groupEnd, or 0 if the node has not sent it.
	endHistory api.HistoryID
	units      []*unit
}

// findCoveredEnd returns the last requested position that the group has.
func (f *fetch) findCoveredEnd() api.Position { return min(f.groupEnd, f.last) }

// newFetch returns a fetch from position first, which the reader needs up to runEnd at once, and up to limit later.
func (b *batcher) newFetch(log *plannedLog, first, runEnd, limit api.Position) *fetch {
	own := log.sample.Load()
	sample := cmp.Or(own, b.lastSample.Load())
	countPositions := func(byteCount int64) api.Position {
		// Blocks come whole, so a shorter fetch would only get the same bytes more often.
		return max(api.Position(float64(byteCount)/sample.positionBytes), sample.blockPositions, 1)
	}
	last := first - 1 + max(countPositions(log.targetBytes), min(runEnd+1-first, countPositions(targetBatchBytes)))
	if own != nil && last+1-first >= usualBlockEvents {
		// A block that two concurrent fetches share is sent and decoded twice.
		last += (own.blockPhase + usualBlockEvents - last%usualBlockEvents) % usualBlockEvents
	}
	holders, holdersEnd := log.FindHolders(first)
	last = min(last, limit, holdersEnd)
	expectedBytes := float64(last+1-first+sample.blockPositions/2) * sample.positionBytes
	return &fetch{log: log, first: first, last: last, nodes: holders, expectedBytes: int64(expectedBytes)}
}

// extendLastFetch returns a fetch from position first that needs no call, or nil if the last fetch of l lacks that position.
// It waits only for a fetch of an earlier plan, so that those of one plan are concurrent.
func (l *plannedLog) extendLastFetch(first api.Position) *fetch {
	previous := l.lastFetch
	if previous == nil || previous.batch == nil || previous.log == l && !previous.batch.isDone() {
		return nil
	}
	<-previous.batch.done
	if first <= previous.last || first > previous.groupEnd {
		return nil
	}
	// One history and position name the same event, and so the same earlier ones, in the plan and in the group.
	last := min(previous.groupEnd, l.last)
	if previous.endHistory != l.Lineage.FindHistory(last) {
		return nil
	}
	return &fetch{log: l, first: first, last: last, batch: completedBatch, extended: previous, groupEnd: previous.groupEnd, endHistory: previous.endHistory}
}

func (f *fetch) newRequest() FetchRequest {
	return FetchRequest{Log: f.log.Name, First: f.first, Last: f.last, History: f.log.Lineage.FindHistory(f.last), Filter: f.log.filter}
}

// takeGroup sets the results of f. With isShared, the memory of group.Data also has other groups.
func (f *fetch) takeGroup(group Group, isShared bool) (err error) {
	if group.Last < f.first {
		return fmt.Errorf("%w: the group from position %d of %q ends at %d", bincodec.ErrMalformed, f.first, f.log.Name, group.Last)
	}
	if isShared {
		// The block of a log with few events stays open for long, and must not retain the others.
		group.Data = bytes.Clone(group.Data)
	}
	if f.units, err = splitGroup(group); err == nil {
		f.groupEnd, f.endHistory = group.Last, group.History
	}
	return err
}

// computeSample describes the group of f, which has byteCount bytes.
func (f *fetch) computeSample(byteCount int) *groupSample {
	sample, first := &groupSample{}, f.first
	if previous := f.log.sample.Load(); previous != nil {
		sample.blockPhase = previous.blockPhase
	}
	var blockCount api.Position
	for _, next := range f.units {
		if !next.isSealed {
			continue
		}
		first, blockCount, sample.blockPositions = min(first, next.first), blockCount+1, sample.blockPositions+api.Position(next.count)
		if next.count == usualBlockEvents {
			sample.blockPhase = (next.first - 1) % usualBlockEvents
		}
	}
	sample.blockPositions /= max(blockCount, 1)
	sample.positionBytes = max(float64(byteCount)/float64(f.groupEnd+1-first), minPositionBytes)
	return sample
}
