package indexedlog

import (
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

const (
	// usualBlockEvents is the length of a block of small events. Only speed depends on it.
	usualBlockEvents = 512
	// taskPositions is the length of the aligned ranges into which a read is split.
	taskPositions = 2 * usualBlockEvents
)

// runTasks splits positions into tasks and calls process with the index range
// of each, on at most concurrency goroutines, roughly in order, until it returns false.
func (l *Log) runTasks(positions []api.Position, concurrency int, process func(start, end int) bool) {
	l.prefetchIfDense(positions)
	starts := []int{0}
	for end := 1; end <= len(positions); end++ {
		if end == len(positions) || (positions[end]-1)/taskPositions != (positions[end-1]-1)/taskPositions {
			starts = append(starts, end)
		}
	}
	var startedCount atomic.Int64
	work := func() {
		for task := int(startedCount.Add(1)); task < len(starts) && process(starts[task-1], starts[task]); {
			task = int(startedCount.Add(1))
		}
	}
	var workers sync.WaitGroup
	// The first and the last task are partial, so together they need one goroutine.
	// One core stays free for appends.
	for range min(concurrency, runtime.GOMAXPROCS(0)-1, len(starts)-2) - 1 {
		workers.Go(work)
	}
	work()
	workers.Wait()
}

// prefetchIfDense fetches the remote blocks of positions together if most blocks between them are needed.
func (l *Log) prefetchIfDense(positions []api.Position) {
	if len(positions) < 2 {
		return
	}
	first, last := positions[0], positions[len(positions)-1]
	if measureDistance(first, last) <= api.Position(len(positions))*usualBlockEvents {
		// The read of each block reports its error.
		_ = l.Prefetch(eventlog.Range{First: min(first, last), Last: max(first, last)})
	}
}

// countInBlock returns the count of leading positions that block holds.
func countInBlock(block *eventlog.Block, positions []api.Position) int {
	count := 0
	for count < len(positions) && block.First() <= positions[count] && positions[count] <= block.Last() {
		count++
	}
	return count
}

// filterPositions removes, in place, the positions whose events do not satisfy isMatch.
func (l *Log) filterPositions(positions []api.Position, columns eventlog.Columns, isMatch func(block *eventlog.Block, row int) bool) ([]api.Position, error) {
	var failure atomic.Pointer[error]
	l.runTasks(positions, l.readConcurrency, func(start, end int) bool {
		for start < end {
			err := l.VisitBlock(positions[start], columns, func(block *eventlog.Block) {
				for range countInBlock(block, positions[start:end]) {
					if !isMatch(block, int(positions[start]-block.First())) {
						positions[start] = 0
					}
					start++
				}
			})
			if err != nil {
				failure.Store(new(err))
				return false
			}
		}
		return true
	})
	if err := failure.Load(); err != nil {
		return nil, *err
	}
	return slices.DeleteFunc(positions, func(position api.Position) bool { return position == 0 }), nil
}

func countPayloadBytes(events []api.Event) (byteCount int) {
	for eventIndex := range events {
		byteCount += len(events[eventIndex].Data) + len(events[eventIndex].Metadata)
	}
	return byteCount
}

// loadEvents returns the events at positions, up to the one at which their payloads reach maxBytes.
func (l *Log) loadEvents(positions []api.Position, maxBytes, concurrency int) ([]api.Event, error) {
	return l.loadEventsUntil(nil, positions, maxBytes, concurrency)
}

// errDeadlineReached accompanies the leading events of a load that has omitted the others.
var errDeadlineReached = errors.New("the deadline for remote blocks has passed")

// loadEventsUntil is loadEvents that requests no further remote block once deadline, which may be nil, is closed and it has the first event.
func (l *Log) loadEventsUntil(deadline <-chan struct{}, positions []api.Position, maxBytes, concurrency int) ([]api.Event, error) {
	if len(positions) == 0 {
		return nil, nil
	}
	isOverdue := func(eventIndex int) bool {
		select {
		case <-deadline:
			return eventIndex > 0 && !l.IsLocal(eventlog.Range{First: positions[eventIndex], Last: positions[eventIndex]})
		default:
			return false
		}
	}
	events := make([]api.Event, len(positions))
	var loadedBytes atomic.Int64
	l.runTasks(positions, concurrency, func(start, end int) bool {
		for start < end && loadedBytes.Load() < int64(maxBytes) && !isOverdue(start) {
			count, err := l.loadFromBlock(positions[start:end], events[start:end])
			if err != nil {
				return false
			}
			loadedBytes.Add(int64(countPayloadBytes(events[start : start+count])))
			start += count
		}
		return start == end
	})
	// This pass loads what the tasks left out, so that neither the page nor an error depends on their timing.
	byteCount := 0
	for eventIndex := range events {
		if events[eventIndex].Position == 0 {
			if isOverdue(eventIndex) {
				clear(events[eventIndex:])
				return events[:eventIndex], errDeadlineReached
			}
			if _, err := l.loadFromBlock(positions[eventIndex:], events[eventIndex:]); err != nil {
				return nil, err
			}
		}
		byteCount += countPayloadBytes(events[eventIndex : eventIndex+1])
		if byteCount >= maxBytes {
			clear(events[eventIndex+1:])
			return events[:eventIndex+1], nil
		}
	}
	return events, nil
}

// minDenseCount events among twice as many positions make a read dense.
const minDenseCount = 32

// loadFromBlock fills events for the leading positions that are in one block,
// and returns their count. A dense read goes through the cache, because the next
// page and other replays need the same blocks. A sparse read decodes only its
// own events, so that its page does not keep a whole block in memory for each.
func (l *Log) loadFromBlock(positions []api.Position, events []api.Event) (int, error) {
	if len(positions) < minDenseCount || measureDistance(positions[0], positions[minDenseCount-1]) >= 2*minDenseCount {
		return l.loadSparse(positions, events)
	}
	block, err := l.ReadBlock(positions[0], eventlog.AllColumns)
	if err != nil {
		return 0, err
	}
	count := countInBlock(block, positions)
	for eventIndex, position := range positions[:count] {
		events[eventIndex] = block.Event(int(position - block.First()))
	}
	return count, nil
}

func measureDistance(a, b api.Position) api.Position { return max(a, b) - min(a, b) }

// loadSparse is eventlog.Log.ReadSparse for positions in either direction.
func (l *Log) loadSparse(positions []api.Position, events []api.Event) (int, error) {
	if len(positions) == 1 || positions[0] < positions[1] {
		return l.ReadSparse(positions, events)
	}
	count := 1
	if positions[0]-positions[1] < taskPositions {
		err := l.VisitBlock(positions[0], eventlog.Headers, func(block *eventlog.Block) { count = countInBlock(block, positions) })
		if err != nil {
			return 0, err
		}
	}
	ascending := slices.Clone(positions[:count])
	slices.Reverse(ascending)
	// One call suffices unless the log was truncated and rewritten meanwhile.
	for start := 0; start < count; {
		loadedCount, err := l.ReadSparse(ascending[start:], events[start:])
		if err != nil {
			clear(events[:start])
			return 0, err
		}
		start += loadedCount
	}
	slices.Reverse(events[:count])
	return count, nil
}
