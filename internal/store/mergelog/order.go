package mergelog

import (
	"sort"

	"github.com/kolvana/realmlog/api"
)

// Span is a Run with its location. An ordinal numbers the merged events of one source, from 1.
type Span struct {
	// First and Last are ordinals.
	First, Last uint64
	firstCursor api.Cursor
}

// Contains reports whether the event with the given ordinal is in the span.
func (s Span) Contains(ordinal uint64) bool { return s.First <= ordinal && ordinal <= s.Last }

// CursorOf returns the cursor of an event in the span.
func (s Span) CursorOf(ordinal uint64) api.Cursor { return s.firstCursor + api.Cursor(ordinal-s.First) }

// Order is the merged order at one moment. It is not safe for concurrent use.
type Order struct {
	reader *Reader
	tip    Tip
	// implicit holds the own events after the last record. It may be empty.
	implicit  Span
	lastFrame *frame
}

// NewOrder returns the order of the records up to tip, followed by the own events up to ownCount.
func (r *Reader) NewOrder(tip Tip, ownCount uint64) *Order {
	implicit := Span{First: tip.counts.Of(OwnSource) + 1, Last: ownCount, firstCursor: api.Cursor(tip.counts.sum() + 1)}
	return &Order{reader: r, tip: tip, implicit: implicit}
}

// End returns the cursor of the last event.
func (o *Order) End() api.Cursor { return o.implicit.CursorOf(o.implicit.Last+1) - 1 }

// CountsAt returns how many events of each source are at or before cursor, which must not exceed End.
func (o *Order) CountsAt(cursor api.Cursor) (Counts, error) {
	if cursor+1 >= o.implicit.firstCursor {
		return o.tip.counts.clone().add(Run{Source: OwnSource, Count: uint64(cursor + 1 - o.implicit.firstCursor)}), nil
	}
	found, err := o.findFrame(target{source: allSources, ordinal: uint64(cursor) + 1})
	if err != nil {
		return nil, err
	}
	counts := found.start.clone()
	for source, spans := range found.spans {
		if index := sort.Search(len(spans), func(index int) bool { return spans[index].firstCursor > cursor }); index > 0 {
			span := spans[index-1]
			last := min(span.Last, span.First+uint64(cursor-span.firstCursor))
			counts = counts.add(Run{Source: Source(source), Count: last - found.start.Of(Source(source))})
		}
	}
	return counts, nil
}

// FindSpan returns the span of the event of source with the given ordinal, which must be in the order.
func (o *Order) FindSpan(source Source, ordinal uint64) (Span, error) {
	if source == OwnSource && o.implicit.Contains(ordinal) {
		return o.implicit, nil
	}
	found, err := o.findFrame(target{source: source, ordinal: ordinal})
	if err != nil {
		return Span{}, err
	}
	spans := found.spans[source]
	return spans[sort.Search(len(spans), func(index int) bool { return spans[index].Last >= ordinal })], nil
}

// VisitSpans calls visit with each span that ends after cursor, in the merged order, until it returns false.
func (o *Order) VisitSpans(cursor api.Cursor, visit func(Source, Span) bool) error {
	for cursor+1 < o.implicit.firstCursor {
		found, err := o.findFrame(target{source: allSources, ordinal: uint64(cursor) + 1})
		if err != nil {
			return err
		}
		visitedCounts := make([]int, len(found.spans))
		for _, source := range found.sources {
			span := found.spans[source][visitedCounts[source]]
			visitedCounts[source]++
			// A cached frame can have records beyond the tip.
			if span.firstCursor >= o.implicit.firstCursor {
				break
			}
			if span.CursorOf(span.Last) > cursor && !visit(Source(source), span) {
				return nil
			}
		}
		cursor = min(found.endCursor, o.implicit.firstCursor-1)
	}
	if cursor < o.End() {
		visit(OwnSource, o.implicit)
	}
	return nil
}

func (o *Order) findFrame(t target) (found *frame, err error) {
	if !o.lastFrame.contains(t) {
		o.lastFrame, err = o.reader.findFrame(t, o.tip.End)
	}
	return o.lastFrame, err
}
