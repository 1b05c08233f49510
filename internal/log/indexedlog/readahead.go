package indexedlog

import (
	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

const (
	// A page of minReadAheadEvents, or one that was cut by its size, suggests a long replay.
	minReadAheadEvents = 4096
	// maxReadAheadBytes keeps the pages ahead of a replay well within the block cache.
	maxReadAheadBytes = 4 << 20
	// maxReadAheadCount bounds the pages that a node decodes ahead at one time, and so the work that can be wasted.
	maxReadAheadCount = 2
)

// startReadAhead decodes, in the background and into the cache, the blocks of the
// second page after events, which are consecutive. The very next page would be
// requested before its blocks are ready, so they would be decoded twice.
func (l *Log) startReadAhead(events []api.Event, last api.Position, wasCut bool) {
	count := len(events)
	first := events[count-1].Position + 1 + api.Position(count)
	estimatedBytes := count * countPayloadBytes(events[count-1:])
	if l.readConcurrency == 1 || count < minReadAheadEvents && !wasCut || first > last || estimatedBytes > maxReadAheadBytes || !l.readAheadSlots.TryAcquire(1) {
		return
	}
	go func() {
		defer l.readAheadSlots.Release(1)
		positions := make([]api.Position, min(count, int(last-first+1)))
		for index := range positions {
			positions[index] = first + api.Position(index)
		}
		l.runTasks(positions, l.readConcurrency, func(start, end int) bool {
			for start < end {
				block, err := l.ReadBlock(positions[start], eventlog.AllColumns)
				if err != nil {
					// The read that needs this block reports the error.
					return false
				}
				start += countInBlock(block, positions[start:end])
			}
			return true
		})
	}()
}
