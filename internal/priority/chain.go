package priority

import (
	"iter"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
)

// Chain is the batches of a Mark that end above some position, oldest first.
type Chain struct {
	history  api.HistoryID
	prefixes Prefixes
	batches  []*Batch
}

// StartsAtOrBefore reports whether the chain has every priority event above position.
func (c Chain) StartsAtOrBefore(position api.Position) bool {
	return len(c.batches) > 0 && c.batches[0].After <= position
}

// HasEvent reports whether the first batch has the event of point, with its checksum unless that is 0.
func (c Chain) HasEvent(point history.Point) bool {
	return slices.ContainsFunc(c.batches[0].readEvents(c.history), func(stored api.Event) bool {
		return stored.Position == point.Position && (point.Checksum == 0 || history.ComputeChecksum(&stored) == point.Checksum)
	})
}

// FindSpan returns the versions of stream in the chain, or false if it has none or they are not consecutive.
func (c Chain) FindSpan(stream string) (total Span, isFound bool) {
	for _, batch := range c.batches {
		span, hasStream := batch.streams[stream]
		switch {
		case !hasStream:
		case !isFound:
			total = span
			isFound = true
		case span.First != total.Last+1:
			return Span{}, false
		default:
			total = Span{First: total.First, Last: span.Last, IsSealed: span.IsSealed}
		}
	}
	return total, isFound
}

// ReadStream iterates over the events of stream from version first to last, or in the reverse order.
func (c Chain) ReadStream(stream string, first, last api.Version, isBackward bool) iter.Seq[api.Event] {
	return func(yield func(api.Event) bool) {
		for _, batch := range iterateInOrder(c.batches, isBackward) {
			span, hasStream := batch.streams[stream]
			if !hasStream || span.Last < first || span.First > last {
				continue
			}
			for _, stored := range iterateInOrder(batch.readEvents(c.history), isBackward) {
				if stored.Stream == stream && first <= stored.Version && stored.Version <= min(last, span.Last) && !yield(detachEvent(stored)) {
					return
				}
			}
		}
	}
}

func iterateInOrder[Item any](items []Item, isBackward bool) iter.Seq2[int, Item] {
	if isBackward {
		return slices.Backward(items)
	}
	return slices.All(items)
}

// ReadEvents iterates over the events above position after that prefixes select and that match filter, a result of api.Filter.ResolveFor.
func (c Chain) ReadEvents(after api.Position, prefixes Prefixes, filter *api.Filter) iter.Seq[api.Event] {
	return func(yield func(api.Event) bool) {
		for _, batch := range c.batches {
			if !batch.mayMatch(prefixes, filter) {
				continue
			}
			for _, stored := range batch.readEvents(c.history) {
				if stored.Position > after && prefixes.Selects(stored.Stream) && filter.Matches(&stored) && !yield(detachEvent(stored)) {
					return
				}
			}
		}
	}
}

// mayMatch spares a waiting reader the decoding of batches that it skips at each attempt.
func (b *Batch) mayMatch(prefixes Prefixes, filter *api.Filter) bool {
	hasType := len(filter.Types) == 0 || slices.ContainsFunc(filter.Types, func(eventType string) bool { return b.types[eventType] })
	if !hasType || b.lastTime.Before(filter.Since) || !filter.Until.IsZero() && !b.firstTime.Before(filter.Until) {
		return false
	}
	for stream := range b.streams {
		if strings.HasPrefix(stream, filter.StreamPrefix) && prefixes.Selects(stream) {
			return true
		}
	}
	return false
}

// detachEvent copies stored, so that a page of few events does not retain their decompressed batches.
func detachEvent(stored api.Event) api.Event {
	stored.ID = strings.Clone(stored.ID)
	stored.Type = strings.Clone(stored.Type)
	stored.Stream = strings.Clone(stored.Stream)
	stored.Data = slices.Clone(stored.Data)
	stored.Metadata = slices.Clone(stored.Metadata)
	return stored
}
