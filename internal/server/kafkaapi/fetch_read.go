package kafkaapi

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bufferpool"
	"github.com/kolvana/realmlog/internal/budget"
)

const (
	// maxConcurrentReads is the count of partitions that one request reads at once.
	maxConcurrentReads = 4
	// maxResponseBytes bounds the records of a response, and minResponseBytes replaces it while memory is scarce.
	maxResponseBytes = 16 << 20
	minResponseBytes = 1 << 20
	// maxReadDuration is the time after which a fetch starts no further page.
	maxReadDuration = 250 * time.Millisecond
	// initialRecordBytes is assumed until a connection has read records.
	initialRecordBytes = 1 << 10
)

// partitionRead is the work of one fetch for one partition.
type partitionRead struct {
	partition
	request    fetchEntry
	entryIndex int
	// maxBytes is the part of the response that the read has got.
	maxBytes int
	// nextOffset is the offset of the fetch, and then the one that follows batches.
	nextOffset int64
	// hiddenSkip is set if batches lacks the marker for the omitted events that follow its records.
	hiddenSkip offsetSkip

	isStarted bool
	// isCut is true if a limit has ended the read, and isBehind if this node lacks committed events.
	isCut, isBehind bool
	errorCode       int16
	buffer          *[]byte
	batches         []byte
	recordCount     int
}

// estimateBytes returns the expected length of the batches, with room for longer records.
func (r *partitionRead) estimateBytes(recordBytes int) int {
	eventCount := r.findEndOffset() - r.nextOffset
	if eventCount <= 0 || eventCount > maxResponseBytes {
		eventCount = maxResponseBytes
	}
	return int(min(2*eventCount*int64(recordBytes)+initialRecordBytes, int64(max(1, r.request.maxBytes)), maxResponseBytes))
}

func (r *partitionRead) releaseBuffer() {
	if r.buffer != nil {
		*r.buffer = r.batches
		bufferpool.Put(r.buffer)
	}
	r.buffer = nil
	r.batches = nil
}

// readSet is the reads of one response. It starts them in order, each with its part of the response.
type readSet struct {
	reads []partitionRead
	// memory is reserved for the whole response at once: fetches that each held a part could wait for each other.
	memory      *budget.Reservation
	recordBytes int
	deadline    time.Time

	mutex                   sync.Mutex
	startedCount, freeBytes int
}

// newReadSet returns a set without memory. Its batches will have maxBytes, except that the first record of each read may exceed its part.
func (c *connection) newReadSet(reads []partitionRead, maxBytes int32) *readSet {
	set := &readSet{reads: reads, memory: c.client.NewReservation(budget.Replay), recordBytes: cmp.Or(c.fetcher.recordBytes, initialRecordBytes)}
	for index := range reads {
		set.freeBytes = min(set.freeBytes+reads[index].estimateBytes(set.recordBytes), int(max(1, maxBytes)), maxResponseBytes)
	}
	return set
}

func (s *readSet) hasBatches() bool {
	return slices.ContainsFunc(s.reads, func(read partitionRead) bool { return len(read.batches) > 0 })
}

func (s *readSet) releaseBatches() {
	for index := range s.reads {
		s.reads[index].releaseBuffer()
	}
	s.memory.Release()
}

// takeRead returns nil if no further read may start. The parameter finished is the caller's previous read, or nil.
func (s *readSet) takeRead(finished *partitionRead) *partitionRead {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if finished != nil {
		s.freeBytes += finished.maxBytes - len(finished.batches)
	}
	if s.startedCount == len(s.reads) || s.freeBytes <= 0 || finished != nil && time.Now().After(s.deadline) {
		return nil
	}
	read := &s.reads[s.startedCount]
	s.startedCount++
	read.isStarted = true
	read.maxBytes = min(read.estimateBytes(s.recordBytes), s.freeBytes)
	s.freeBytes -= read.maxBytes
	return read
}

// readNow waits for memory, and runs reads.
func (c *connection) readNow(ctx context.Context, reads []partitionRead, maxBytes int32) (*readSet, error) {
	if len(reads) == 0 {
		return new(readSet), nil
	}
	set := c.newReadSet(reads, maxBytes)
	if set.memory.TryReserve(set.freeBytes) != nil {
		set.freeBytes = min(set.freeBytes, minResponseBytes)
		if err := set.memory.Reserve(ctx, set.freeBytes); err != nil {
			return nil, err
		}
	}
	c.runReads(ctx, set)
	return set, nil
}

// runReads runs a prefix of the reads of set. It uses no state of the connection that a request changes.
func (c *connection) runReads(ctx context.Context, set *readSet) {
	set.deadline = time.Now().Add(maxReadDuration)
	readAll := func() {
		for read := set.takeRead(nil); read != nil; read = set.takeRead(read) {
			c.readPartition(ctx, read, set)
		}
	}
	var readers sync.WaitGroup
	for range min(len(set.reads), maxConcurrentReads) - 1 {
		readers.Go(readAll)
	}
	readAll()
	readers.Wait()
	byteCount := 0
	for index := range set.reads {
		byteCount += cap(set.reads[index].batches)
	}
	set.memory.SetSize(byteCount)
}

// readPartition reports an error only if no record precedes it. The next fetch then starts at its cause.
func (c *connection) readPartition(ctx context.Context, read *partitionRead, set *readSet) {
	ctx, endCall := c.startCall(ctx)
	defer endCall()
	budget.MarkSubscription(ctx)
	var writer batchWriter
	err := c.appendPages(ctx, read, set, &writer)
	writer.finishBatch(0)
	read.batches = writer.data
	if err != nil && len(read.batches) == 0 {
		read.errorCode = c.convertReadError(read.partition, err)
	}
}

func (c *connection) appendPages(ctx context.Context, read *partitionRead, set *readSet, writer *batchWriter) (err error) {
	request := api.ReadEventsRequest{Filter: read.topic.filter}
	if request.After, err = read.decodeOffset(read.nextOffset); err != nil {
		return err
	}
	start := request.After
	for {
		request.Limit = min(1+(read.maxBytes-len(writer.data))/set.recordBytes, api.MaxPageEvents)
		page, err := c.readPage(ctx, read.partition, request)
		if err != nil && request.After == start {
			return err
		}
		if err != nil {
			break
		}
		if read.isCut = !read.appendEvents(writer, page.Events); read.isCut {
			return nil
		}
		request.After = page.Cursor
		if page.End {
			read.isBehind = page.Cursor < read.origin.End || read.origin.IsEndUnknown
			break
		}
		// Without a marker, a response before the end needs a record.
		canAnswer := len(writer.data) > 0 || c.hidesControlRecords.Load()
		if read.isCut = len(writer.data) > read.maxBytes/8*7 || canAnswer && time.Now().After(set.deadline); read.isCut {
			break
		}
	}
	// A cursor beyond the end is not verified yet, so no marker may confirm it.
	if examinedEnd := read.encodeOffset(min(request.After, read.end)); examinedEnd > read.nextOffset {
		if c.hidesControlRecords.Load() {
			writer.appendMarker(examinedEnd - 1)
		} else {
			read.hiddenSkip = offsetSkip{from: read.nextOffset, to: examinedEnd}
		}
		read.nextOffset = examinedEnd
	}
	return nil
}

// appendEvents reports whether all events fit.
func (r *partitionRead) appendEvents(writer *batchWriter, events []api.Event) bool {
	if len(events) > 0 && r.buffer == nil {
		r.buffer = bufferpool.Get(r.maxBytes)
		writer.data = (*r.buffer)[:0]
	}
	for index := range events {
		event := &events[index]
		if isProgressEvent(event) {
			continue
		}
		nextOffset := r.encodeOffset(event.Cursor)
		if !writer.appendEvent(event, nextOffset-1, r.maxBytes) {
			return false
		}
		r.nextOffset = nextOffset
		r.recordCount++
	}
	return true
}
