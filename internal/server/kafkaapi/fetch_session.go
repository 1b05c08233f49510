package kafkaapi

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/kolvana/realmlog/internal/budget"
)

const (
	// initialEpoch asks for a new session, and finalEpoch for none.
	initialEpoch = 0
	finalEpoch   = -1
	// sessionEntryBytes is the memory of a fetchEntry and of its index, without the name of its topic.
	sessionEntryBytes = 192
	// unknownOffset differs from every high watermark.
	unknownOffset = -1
)

type entryKey struct {
	topicName string
	number    int32
}

// fetchEntry is one partition that a connection fetches.
type fetchEntry struct {
	entryKey
	// topic is nil if topicCode is an error.
	topic     *topicView
	topicCode int16
	// offset is where the next read starts. Only omitted events are between requestedOffset and it.
	offset, requestedOffset int64
	maxBytes                int32
	// reportedEnd is the high watermark of the last response that had the partition.
	reportedEnd int64
	// exhaustedEnd is a high watermark at which a read at offset has found nothing.
	exhaustedEnd int64
}

// offsetSkip says that the events from offset from to just before offset to are omitted.
type offsetSkip struct{ from, to int64 }

// fetcher has the fetch state of a connection. It keeps one session (KIP-227), in which requests and responses omit idle partitions.
type fetcher struct {
	entries []fetchEntry
	// sessionID is 0 if entries are those of one request. Otherwise indexes has the index of each.
	sessionID, nextEpoch int32
	indexes              map[entryKey]int
	reservation          *budget.Reservation
	// skips has the last skip of each partition that the client has got no marker for. It outlasts sessions.
	skips map[entryKey]offsetSkip
	// firstIndex is the entry that the next fetch reads first, so that the limit of a response starves no partition.
	firstIndex int
	// recordBytes is the mean length of recent records, or 0.
	recordBytes int
	// hasBacklog is true if the last response was cut before the high watermarks.
	hasBacklog bool
	// ahead is nil unless the response to the next fetch is being prepared.
	ahead *readAhead
	// confirmedAt is the time of the last read barrier, and scannedAt that of the last pass over entries.
	confirmedAt, scannedAt time.Time
}

func (f *fetcher) closeSession() {
	f.reservation.Release()
	f.reservation = nil
	f.sessionID = 0
	f.entries = nil
	f.indexes = nil
}

// applyRequest updates the entries, or returns the error code of the response.
func (c *connection) applyRequest(request *kmsg.FetchRequest) (isIncremental bool, errorCode int16) {
	f := &c.fetcher
	isIncremental = request.Version >= 7 && request.SessionEpoch != initialEpoch && request.SessionEpoch != finalEpoch
	switch {
	case !isIncremental:
		f.closeSession()
		if request.Version >= 7 && request.SessionEpoch == initialEpoch {
			f.openSession(c.client)
		}
	case f.sessionID == 0 || request.SessionID != f.sessionID:
		return true, kerr.FetchSessionIDNotFound.Code
	case request.SessionEpoch != f.nextEpoch:
		return true, kerr.InvalidFetchSessionEpoch.Code
	default:
		f.nextEpoch = f.nextEpoch%math.MaxInt32 + 1
		f.removeEntries(request.ForgottenTopics)
	}
	addedBytes := 0
	for _, topic := range request.Topics {
		view, topicCode := c.findTopic(topic.Topic)
		previousCount := len(f.entries)
		f.entries = slices.Grow(f.entries, len(topic.Partitions))
		for _, requested := range topic.Partitions {
			f.setEntry(fetchEntry{
				entryKey: entryKey{topic.Topic, requested.Partition}, topic: view, topicCode: topicCode,
				offset: requested.FetchOffset, requestedOffset: requested.FetchOffset, maxBytes: requested.PartitionMaxBytes, reportedEnd: unknownOffset, exhaustedEnd: unknownOffset,
			})
		}
		addedBytes += (len(f.entries) - previousCount) * (sessionEntryBytes + len(topic.Topic))
	}
	if addedBytes > 0 && f.reservation.TryReserve(addedBytes) != nil {
		entries := f.entries
		f.closeSession()
		if isIncremental {
			return true, kerr.FetchSessionIDNotFound.Code
		}
		f.entries = entries
	}
	return isIncremental, 0
}

func (f *fetcher) openSession(client *budget.Client) {
	f.sessionID = 1 + rand.Int32N(math.MaxInt32)
	f.nextEpoch = 1
	f.indexes = map[entryKey]int{}
	f.reservation = client.NewReservation(budget.Call)
}

// recordSkip spares the next fetches of a client without markers the events that read has omitted.
func (f *fetcher) recordSkip(read *partitionRead) {
	entry, skip := &f.entries[read.entryIndex], read.hiddenSkip
	if read.errorCode != 0 {
		// A fork can have removed the skipped events, while the client's own offset is valid.
		delete(f.skips, entry.entryKey)
		entry.offset = entry.requestedOffset
		return
	}
	if skip.to == 0 {
		return
	}
	if read.recordCount == 0 {
		skip.from, entry.offset = entry.requestedOffset, skip.to
	}
	if f.skips == nil {
		f.skips = map[entryKey]offsetSkip{}
	}
	f.skips[entry.entryKey] = skip
}

func (f *fetcher) setEntry(entry fetchEntry) {
	if skip, exists := f.skips[entry.entryKey]; exists && skip.from == entry.offset {
		entry.offset = skip.to
	}
	if index, exists := f.indexes[entry.entryKey]; exists {
		entry.reportedEnd = f.entries[index].reportedEnd
		f.entries[index] = entry
		return
	}
	if f.indexes != nil {
		f.indexes[entry.entryKey] = len(f.entries)
	}
	f.entries = append(f.entries, entry)
}

func (f *fetcher) removeEntries(topics []kmsg.FetchRequestForgottenTopic) {
	for _, topic := range topics {
		for _, number := range topic.Partitions {
			key := entryKey{topic.Topic, number}
			index, exists := f.indexes[key]
			if !exists {
				continue
			}
			last := f.entries[len(f.entries)-1]
			f.entries[index] = last
			f.entries = f.entries[:len(f.entries)-1]
			f.indexes[last.entryKey] = index
			delete(f.indexes, key)
			f.reservation.Shrink(sessionEntryBytes + len(topic.Topic))
		}
	}
}
