package kafkaapi

import (
	"context"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/replay"
)

const (
	maxFetchWait = 30 * time.Second
	// barrierInterval is how long a backlog is fetched without another majority round trip.
	barrierInterval = time.Second
	// scanDelayPerOrigin spaces the passes of a live consumer over the origins, so that they take a small part of a core.
	scanDelayPerOrigin = 2 * time.Microsecond
	// mirrorPollInterval separates the reads of committed events that this node is still copying.
	mirrorPollInterval = 10 * time.Millisecond
	// errorDelay precedes a response with errors and no records, because clients repeat a refused fetch without a backoff.
	errorDelay = 100 * time.Millisecond
)

// fetchRecords answers once any partition has records or an error, whatever request.MinBytes above 0.
// It reads only the partitions whose offset differs from their end. One waiter serves all the others.
func (c *connection) fetchRecords(ctx context.Context, request *kmsg.FetchRequest) (kmsg.Response, error) {
	response := request.ResponseKind().(*kmsg.FetchResponse)
	isIncremental, errorCode := c.applyRequest(request)
	if errorCode != 0 {
		response.ErrorCode = errorCode
		return response, nil
	}
	response.SessionID = c.fetcher.sessionID
	waiting, cancel := context.WithTimeout(ctx, min(time.Duration(request.MaxWaitMillis)*time.Millisecond, maxFetchWait))
	defer cancel()
	list, err := c.listOriginsForFetch(ctx)
	for err == nil {
		reads, hasError := c.selectReads(list, nil)
		set := c.fetcher.takeReadAhead(request.MaxBytes)
		if set == nil {
			if set, err = c.readNow(ctx, reads, request.MaxBytes); err != nil {
				break
			}
		}
		c.refuseUnwrittenOffsets(ctx, list, set.reads)
		isReady, isBehind := c.recordReads(set.reads)
		if (isReady || hasError) && !c.fetcher.hasBacklog && !set.hasBatches() {
			_ = notify.Sleep(waiting, errorDelay)
		}
		if isReady || hasError || request.MinBytes <= 0 || waiting.Err() != nil {
			set.memory.MarkUnsent()
			c.releases = append(c.releases, set.releaseBatches)
			response.Topics = c.describeEntries(list, set.reads, isIncremental)
			if c.fetcher.hasBacklog {
				c.startReadAhead(ctx, list, set.reads, request.MaxBytes)
			}
			return response, nil
		}
		set.releaseBatches()
		list, err = c.waitForOrigins(waiting, list, isBehind)
	}
	return nil, err
}

func (c *connection) listOriginsForFetch(ctx context.Context) (originList, error) {
	f := &c.fetcher
	if f.hasBacklog && time.Since(f.confirmedAt) < barrierInterval {
		return c.requestOrigins(ctx, replay.OriginsRequest{Stale: true})
	}
	f.delayScan(ctx, len(f.entries))
	f.confirmedAt = time.Now()
	return c.listOrigins(ctx)
}

// delayScan ignores the end of ctx, which the next call reports.
func (f *fetcher) delayScan(ctx context.Context, originCount int) {
	if delay := time.Until(f.scannedAt.Add(time.Duration(originCount) * scanDelayPerOrigin)); delay > time.Millisecond {
		_ = notify.Sleep(ctx, delay)
	}
}

// waitForOrigins returns the next list, or previous once waiting has ended.
func (c *connection) waitForOrigins(waiting context.Context, previous originList, isBehind bool) (originList, error) {
	request := replay.OriginsRequest{Stale: true, Previous: previous.OriginList}
	c.fetcher.delayScan(waiting, len(previous.Origins))
	if isBehind {
		request.Previous = nil
		_ = notify.Sleep(waiting, mirrorPollInterval)
	}
	list, err := c.requestOrigins(waiting, request)
	if err != nil && waiting.Err() != nil {
		return previous, nil
	}
	return list, err
}

// resolvePartition returns either the partition of e or an error code.
func (e *fetchEntry) resolvePartition(list originList) (partition, int16) {
	switch {
	case e.topicCode != 0:
		return partition{}, e.topicCode
	case e.offset < 0:
		return partition{}, kerr.OffsetOutOfRange.Code
	}
	return e.topic.findPartition(list, e.number)
}

// selectReads returns the entries that may have events, starting at firstIndex. The parameter offsets replaces those of entries, by index.
func (c *connection) selectReads(list originList, offsets map[int]int64) (reads []partitionRead, hasError bool) {
	f := &c.fetcher
	f.scannedAt = time.Now()
	for count := range f.entries {
		index := (f.firstIndex + count) % len(f.entries)
		entry := &f.entries[index]
		found, errorCode := entry.resolvePartition(list)
		hasError = hasError || errorCode != 0
		if errorCode != 0 || !found.isSelected {
			continue
		}
		request := *entry
		if offset, isReplaced := offsets[index]; isReplaced {
			request.offset = offset
		}
		if end := found.findEndOffset(); found.origin.IsEndUnknown || end != request.offset && end != request.exhaustedEnd {
			reads = append(reads, partitionRead{partition: found, request: request, entryIndex: index, nextOffset: request.offset})
		}
	}
	return reads, hasError
}

// refuseUnwrittenOffsets sets an error for each read beyond the end of its origin, where its consumer would silently skip the next events.
func (c *connection) refuseUnwrittenOffsets(ctx context.Context, list originList, reads []partitionRead) {
	isConfirmed := false
	for index := range reads {
		read := &reads[index]
		cursor, err := read.decodeOffset(read.request.offset)
		if err != nil || !read.isStarted || read.errorCode != 0 || !list.isUnwritten(read.request.number, cursor) {
			continue
		}
		if !isConfirmed {
			// The offset may be from a node that was ahead of list.
			if list, err = c.listOrigins(ctx); err != nil {
				return
			}
			isConfirmed = true
		}
		if list.isUnwritten(read.request.number, cursor) {
			read.errorCode = c.convertReadError(read.partition, api.Errorf(api.CodeFailedPrecondition,
				"offset %d is beyond the end offset %d; seek to an offset of this realm, or to a time", read.request.offset, read.findEndOffset()))
		}
	}
}

// recordReads reports whether there is something to answer, and whether this node lacks committed events of a partition.
func (c *connection) recordReads(reads []partitionRead) (isReady, isBehind bool) {
	f := &c.fetcher
	f.hasBacklog = false
	byteCount, recordCount := 0, 0
	for index := range reads {
		read := &reads[index]
		if !read.isStarted {
			f.hasBacklog = true
			break
		}
		f.recordSkip(read)
		f.firstIndex = read.entryIndex + 1
		f.hasBacklog = f.hasBacklog || read.isCut
		byteCount += len(read.batches)
		recordCount += read.recordCount
		switch {
		case len(read.batches) > 0 || read.errorCode != 0:
			isReady = true
		case read.isBehind:
			isBehind = true
		default:
			f.entries[read.entryIndex].exhaustedEnd = read.findEndOffset()
		}
	}
	if recordCount > 0 {
		f.recordBytes = byteCount / recordCount
	}
	return isReady || f.hasBacklog, isBehind
}

// describeEntries returns all entries, or with isIncremental those that have changed.
func (c *connection) describeEntries(list originList, reads []partitionRead, isIncremental bool) (topics []kmsg.FetchResponseTopic) {
	entries := c.fetcher.entries
	readsByEntry := make([]*partitionRead, len(entries))
	for index := range reads {
		readsByEntry[reads[index].entryIndex] = &reads[index]
	}
	topicIndexes := map[string]int{}
	for index := range entries {
		entry := &entries[index]
		result := entry.describeResult(list, readsByEntry[index])
		if isIncremental && result.ErrorCode == 0 && len(result.RecordBatches) == 0 && result.HighWatermark == entry.reportedEnd {
			continue
		}
		entry.reportedEnd = result.HighWatermark
		topicIndex, isListed := topicIndexes[entry.topicName]
		if !isListed {
			topicIndex = len(topics)
			topicIndexes[entry.topicName] = topicIndex
			topics = append(topics, kmsg.FetchResponseTopic{Topic: entry.topicName})
		}
		topics[topicIndex].Partitions = append(topics[topicIndex].Partitions, result)
	}
	return topics
}

// describeResult takes a nil read for an idle partition.
func (e *fetchEntry) describeResult(list originList, read *partitionRead) kmsg.FetchResponseTopicPartition {
	found, errorCode := e.resolvePartition(list)
	result := kmsg.FetchResponseTopicPartition{Partition: e.number, ErrorCode: errorCode, HighWatermark: unknownOffset, PreferredReadReplica: -1, RecordBatches: []byte{}}
	if read != nil {
		result.ErrorCode = read.errorCode
	}
	switch {
	case result.ErrorCode != 0:
		result.LogStartOffset = unknownOffset
	case read != nil && len(read.batches) > 0:
		result.RecordBatches = read.batches
		result.HighWatermark = max(found.findEndOffset(), read.nextOffset)
	case e.offset != e.requestedOffset && e.offset >= found.findEndOffset():
		// Only omitted events follow. kafka-go takes a response without records for a truncated one, unless it is at the high watermark.
		result.HighWatermark = e.requestedOffset
	case found.isSelected && e.offset <= found.encodeOffset(found.origin.End):
		// A consumer that has passed saves of consumers is at the end too.
		result.HighWatermark = max(found.findEndOffset(), e.offset)
	default:
		result.HighWatermark = found.findEndOffset()
	}
	if result.ErrorCode == 0 && found.isSelected && found.origin.IsEndUnknown {
		// A consumer must not take its offset for the end.
		result.HighWatermark = max(result.HighWatermark, e.offset) + 1
	}
	result.LastStableOffset = result.HighWatermark
	return result
}
