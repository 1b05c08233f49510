package indexedlog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/index"
)

// RangeRequest selects the events from First to Last, inclusive, that match Filter.
type RangeRequest struct {
	// First is at most Last in either direction. Positions outside the log are ignored.
	First, Last api.Position
	// Backward starts at Last.
	Backward bool
	Filter   api.Filter
	// Prefixes, unless it is empty, restricts Filter to the streams with one of them. Each extends
	// Filter.StreamPrefix, which is not empty, and none starts with another.
	Prefixes []string
	// MaxEvents defaults to api.DefaultPageEvents.
	MaxEvents int
	// MaxBytes ends the page with the event at which the sum of Data and Metadata
	// reaches it. It defaults to api.MaxPageBytes.
	MaxBytes int
	// Concurrency bounds the goroutines that decode the events. It defaults to the read concurrency of the log.
	Concurrency int
	// LoadTimeout, unless it is 0, ends the page before the next event that needs a remote block. The page has at least one match.
	// It starts after the search for matches, which the next page would otherwise repeat for few events.
	LoadTimeout time.Duration
}

// RangePage is one page of a range. It may be short or empty although Done is false.
type RangePage struct {
	Events []api.Event
	// Next is the first position that was not examined: the First of the next
	// request, or its Last with Backward.
	Next api.Position
	// Done is true if the whole range was examined.
	Done bool
	// IsTimedOut is true if LoadTimeout has ended the page.
	IsTimedOut bool
}

// ReadRange returns one page of a range.
func (l *Log) ReadRange(request RangeRequest) (RangePage, error) {
	hasRemainder := l.skipDeleted(&request)
	page, err := l.readRangePage(request)
	page.Done = page.Done && !hasRemainder
	return page, err
}

func (l *Log) readRangePage(request RangeRequest) (RangePage, error) {
	query := index.Query{
		First: max(1, request.First), Last: min(request.Last, l.ReadableEnd()), Backward: request.Backward,
		StreamPrefix: request.Filter.StreamPrefix, Types: slices.Compact(slices.Sorted(slices.Values(request.Filter.Types))),
		MaxPositions: max(1, cmp.Or(request.MaxEvents, api.DefaultPageEvents)),
	}
	if query.StreamPrefix != "" || len(query.Types) > 0 {
		query.Last = l.resolveLimit(query.Last)
	}
	page := RangePage{Next: max(query.First, query.Last+1), Done: true}
	if request.Backward {
		page.Next = min(query.First-1, query.Last)
	}
	if err := l.narrowToTimes(&query, request.Filter); err != nil {
		return RangePage{}, err
	}
	if query.First > query.Last {
		return page, nil
	}
	isRemote := !l.IsLocal(eventlog.Range{First: query.Start(), Last: query.Start()})
	if meanBytes := int(l.payloadBytesPerEvent.Load()); isRemote && meanBytes > 0 {
		// The blocks beyond the end of the page would be fetched in vain.
		query.MaxPositions = min(query.MaxPositions, 1+cmp.Or(request.MaxBytes, api.MaxPageBytes)/meanBytes)
	}
	positions, err := l.findMatchesWithin(&query, request.Prefixes)
	if err == nil {
		page.Events, page.IsTimedOut, err = l.loadMatches(positions[:min(len(positions), query.MaxPositions)], &request)
	}
	switch {
	case err != nil:
		return RangePage{}, err
	case len(page.Events) < len(positions):
		page.Next, page.Done = positions[len(page.Events)], false
	case query.First <= query.Last:
		page.Next, page.Done = query.Start(), false
	}
	if len(page.Events) > 0 && isRemote {
		l.payloadBytesPerEvent.Store(int64(countPayloadBytes(page.Events) / len(page.Events)))
	} else if len(page.Events) > 0 && !request.Backward && query.StreamPrefix == "" && len(query.Types) == 0 {
		l.startReadAhead(page.Events, l.ReadableEnd(), len(page.Events) < len(positions))
	}
	return page, nil
}

// loadMatches returns the leading events at positions, within the limits of request.
func (l *Log) loadMatches(positions []api.Position, request *RangeRequest) (_ []api.Event, isTimedOut bool, _ error) {
	var deadline <-chan struct{}
	if request.LoadTimeout != 0 && len(positions) > 1 {
		ctx, cancel := context.WithTimeout(context.Background(), request.LoadTimeout)
		defer cancel()
		deadline = ctx.Done()
	}
	events, err := l.loadEventsUntil(deadline, positions, cmp.Or(request.MaxBytes, api.MaxPageBytes), cmp.Or(request.Concurrency, l.readConcurrency))
	if errors.Is(err, errDeadlineReached) {
		return events, true, nil
	}
	return events, false, err
}

func (l *Log) narrowToTimes(query *index.Query, filter api.Filter) error {
	if !filter.Since.IsZero() && query.First <= query.Last {
		first, err := l.seekTimeWithin(query.First, query.Last, filter.Since)
		if err != nil {
			return err
		}
		query.First = first
	}
	if !filter.Until.IsZero() && query.First <= query.Last {
		end, err := l.seekTimeWithin(query.First, query.Last, filter.Until)
		if err != nil {
			return err
		}
		query.Last = end - 1
	}
	return nil
}

// ReleasedPrefix is a Locator that reads a prefix of its log from an archive.
type ReleasedPrefix interface {
	// FindReleasedEnd returns the last position that no node must have.
	FindReleasedEnd() api.Position
}

// seekTimeWithin is SeekTime clamped to first and last+1. It tests those ends
// first, so that later pages and polls do not search the whole log.
func (l *Log) seekTimeWithin(first, last api.Position, target time.Time) (api.Position, error) {
	isBefore := func(block *eventlog.Block, row int) bool { return block.Event(row).Time.Before(target) }
	// The archive may be unreachable, so the first event that the nodes must have is tested before any earlier one.
	if prefix, canRelease := l.Locator().(ReleasedPrefix); canRelease {
		absentEnd, isAbsent := l.FindExtentEnd(first)
		isAbsent = isAbsent || first > l.End()
		for _, end := range []api.Position{absentEnd, prefix.FindReleasedEnd()} {
			if isAbsent && first <= end && end < last {
				if earlier, err := l.filterPositions([]api.Position{end + 1}, eventlog.Headers, isBefore); err == nil && len(earlier) > 0 {
					first = end + 1
				}
			}
		}
	}
	endsBefore, err := l.filterPositions([]api.Position{first, last}, eventlog.Headers, isBefore)
	switch {
	case err == nil && len(endsBefore) == 0:
		return first, nil
	case err == nil && len(endsBefore) == 2:
		return last + 1, nil
	}
	position, err := l.SeekTimeWithin(eventlog.Range{First: first, Last: last}, target)
	return min(max(position, first), last+1), err
}
