package kafkaapi

import (
	"context"
	"time"
)

// readAheadLifetime is how long the records of a readAhead wait for their fetch.
const readAheadLifetime = time.Second

// readAhead is the next response to a consumer with a backlog. A client sends its next fetch only after it has
// decoded the previous response, so without it the node and the client would take turns to be idle.
type readAhead struct {
	*readSet
	maxBytes int32
	// finished is closed once the reads have ended and expiry is set. Whoever stops expiry owns the readSet.
	finished chan struct{}
	expiry   *time.Timer
}

// startReadAhead reads what follows answered, unless memory is scarce.
func (c *connection) startReadAhead(ctx context.Context, list originList, answered []partitionRead, maxBytes int32) {
	nextOffsets := make(map[int]int64, len(answered))
	for index := range answered {
		nextOffsets[answered[index].entryIndex] = answered[index].nextOffset
	}
	reads, _ := c.selectReads(list, nextOffsets)
	set := c.newReadSet(reads, maxBytes)
	if set.memory.TryReserve(set.freeBytes) != nil {
		return
	}
	ahead := &readAhead{readSet: set, maxBytes: maxBytes, finished: make(chan struct{})}
	c.fetcher.ahead = ahead
	go func() {
		c.runReads(ctx, set)
		ahead.expiry = time.AfterFunc(readAheadLifetime, set.releaseBatches)
		close(ahead.finished)
	}()
}

// takeReadAhead returns the reads that start where the current entries do, or nil if none of them has records.
func (f *fetcher) takeReadAhead(maxBytes int32) *readSet {
	ahead := f.ahead
	if ahead == nil {
		return nil
	}
	f.ahead = nil
	<-ahead.finished
	if !ahead.expiry.Stop() {
		return nil
	}
	indexes := f.indexes
	if indexes == nil {
		indexes = make(map[entryKey]int, len(f.entries))
		for index := range f.entries {
			indexes[f.entries[index].entryKey] = index
		}
	}
	matches := ahead.reads[:0]
	for _, read := range ahead.reads {
		index, exists := indexes[read.request.entryKey]
		if !exists || f.entries[index].offset != read.request.offset || f.entries[index].maxBytes != read.request.maxBytes {
			read.releaseBuffer()
			continue
		}
		read.entryIndex = index
		matches = append(matches, read)
	}
	ahead.reads = matches
	if !ahead.hasBatches() || maxBytes != ahead.maxBytes {
		ahead.releaseBatches()
		return nil
	}
	return ahead.readSet
}
