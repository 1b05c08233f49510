package indexedlog

import (
	"cmp"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/checkpoint"
	"github.com/kolvana/realmlog/internal/log/index"
)

// maxConcurrentLookups bounds the queries for single streams that one ReadLatest has in progress. Most wait for the network.
const maxConcurrentLookups = 16

// LatestRequest selects the last events of streams, in the byte order of their names.
type LatestRequest struct {
	// Prefix, After, MaxEvents and Limit are the parameters of ListStreams.
	Prefix, After string
	MaxEvents     int
	Limit         api.Position
	// MaxBytes is the size of payloads at which the page ends.
	MaxBytes int
	// ListsRemotePositions is true if every peer answers index.Index.ListLastEvents.
	ListsRemotePositions bool
}

// ReadLatest returns a page, which is empty only with End.
func (l *Log) ReadLatest(request LatestRequest) (api.LatestPage, error) {
	request.Limit = l.resolveLimit(request.Limit)
	return readWithCheckpoint(l, func(deleted *checkpoint.Checkpoint) (api.LatestPage, error) {
		located, err := l.listLastEvents(deleted, &request)
		if err != nil {
			return api.LatestPage{}, err
		}
		streamCount := len(located)
		located = located[:min(streamCount, request.MaxEvents)]
		if err := l.locateRemainingEvents(deleted, located, request.Limit); err != nil {
			return api.LatestPage{}, err
		}
		events, err := l.loadLastEvents(located, &request)
		return api.LatestPage{Events: events, End: len(events) == streamCount}, err
	})
}

// listLastEvents returns one stream more than request.MaxEvents if there is one. Their positions may be 0.
func (l *Log) listLastEvents(deleted *checkpoint.Checkpoint, request *LatestRequest) ([]index.LastEvent, error) {
	if deleted.Floor.Position == 0 && request.ListsRemotePositions {
		return l.index.ListLastEvents(request.Prefix, request.After, request.MaxEvents+1, request.Limit)
	}
	streams, err := l.ListStreams(request.Prefix, request.After, request.MaxEvents+1, request.Limit)
	located := make([]index.LastEvent, len(streams))
	for streamIndex, info := range streams {
		located[streamIndex].Stream = info.Stream
	}
	return located, err
}

// locateRemainingEvents sets the positions in located that are 0, except those of deleted events.
func (l *Log) locateRemainingEvents(deleted *checkpoint.Checkpoint, located []index.LastEvent, limit api.Position) error {
	var missing []*index.LastEvent
	for streamIndex := range located {
		if located[streamIndex].Position == 0 {
			missing = append(missing, &located[streamIndex])
		}
	}
	return visitConcurrently(missing, func(last *index.LastEvent) error {
		head, headErr := l.findHead(deleted, last.Stream, limit)
		summary, err := deleted.FindSummary(last.Stream)
		if err = cmp.Or(headErr, err); err != nil || head.Version <= summary.Version {
			return err
		}
		positions, err := l.index.ReadPositions(last.Stream, head.Version, 1, limit)
		if err == nil {
			last.Position = positions[0]
		}
		return err
	})
}

// visitConcurrently calls visit for each item, until one call fails.
func visitConcurrently[T any](items []T, visit func(T) error) error {
	var visits errgroup.Group
	for part := range slices.Chunk(items, 1+len(items)/maxConcurrentLookups) {
		visits.Go(func() error {
			for _, item := range part {
				if err := visit(item); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return visits.Wait()
}

// loadLastEvents returns the events of a prefix of located, which is not empty unless located is.
func (l *Log) loadLastEvents(located []index.LastEvent, request *LatestRequest) ([]api.Event, error) {
	events, err := l.loadLocatedEvents(located, request.MaxBytes)
	if err != nil {
		return nil, err
	}
	byteCount := countPayloadBytes(events)
	for eventIndex := range events {
		stream := located[eventIndex].Stream
		if located[eventIndex].Position == 0 {
			if eventIndex > 0 && byteCount >= request.MaxBytes {
				return events[:eventIndex], nil
			}
			// The checkpoint may have kept the event. Otherwise the read goes through the uplink.
			page, err := l.ReadStream(api.ReadStreamRequest{Stream: stream, Backward: true, Limit: 1}, request.Limit)
			if err != nil {
				return nil, err
			}
			copy(events[eventIndex:], page.Events)
			byteCount += countPayloadBytes(page.Events)
		}
		if events[eventIndex].Stream != stream {
			return nil, fmt.Errorf("position %d has stream %q, expected the last event of stream %q", events[eventIndex].Position, events[eventIndex].Stream, stream)
		}
	}
	return events, nil
}

// loadLocatedEvents returns an event for each item of a prefix of located, the zero one for position 0. It decodes each block
// once, in the order of the log. That is not the order of the page, so it starts again with a shorter prefix if maxBytes is reached.
func (l *Log) loadLocatedEvents(located []index.LastEvent, maxBytes int) ([]api.Event, error) {
	type pageSlot struct {
		position  api.Position
		pageIndex int
	}
	slots := make([]pageSlot, 0, len(located))
	for pageIndex, last := range located {
		if last.Position > 0 {
			slots = append(slots, pageSlot{last.Position, pageIndex})
		}
	}
	slices.SortFunc(slots, func(a, b pageSlot) int { return cmp.Compare(a.position, b.position) })
	positions := make([]api.Position, len(slots))
	for slotIndex, slot := range slots {
		positions[slotIndex] = slot.position
	}
	// Scattered events cost a block each, so the page gets about twice the goroutines of a replay.
	loaded, err := l.loadEvents(positions, max(1, maxBytes), 2*l.readConcurrency-1)
	if err != nil {
		return nil, err
	}
	if len(loaded) < len(positions) {
		return l.loadLocatedEvents(located[:max(1, min(len(loaded)*7/8, len(located)*3/4))], maxBytes)
	}
	events := make([]api.Event, len(located))
	for slotIndex, slot := range slots {
		events[slot.pageIndex] = loaded[slotIndex]
	}
	return events, nil
}
