package storage

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/storage/eventlog"
	"github.com/kolvana/realmlog/internal/storage/index"
)

// RangeRequest selects the events from First to Last, inclusive, that match Filter.
type RangeRequest struct {
	// First is at most Last in either direction. Positions outside the log are ignored.
	First, Last api.Position
	// Backward starts at Last.
	Backward bool
	Filter   api.Filter
	// MaxEvents defaults to api.DefaultPageEvents.
	MaxEvents int
	// MaxBytes ends the page with the event at which the sum of Data and Metadata
	// reaches it. It defaults to api.MaxPageBytes.
	MaxBytes int
}

// RangePage is one page of a range. It may be short or empty although Done is false.
type RangePage struct {
	Events []api.Event
	// Next is the first position that was not examined: the First of the next
	// request, or its Last with Backward.
	Next api.Position
	// Done is true if the whole range was examined.
	Done bool
}

// A stream prefix is resolved in one of two ways. Posting lists cost a constant
// per matching stream, and headers a constant per event in the range. A search
// starts with the lists. If the prefix has more than narrowStreamCount streams,
// it reads headers instead, for as long as one event in index.MaxScanRatio matches.
const (
	narrowStreamCount = 2048
	// minBatchCount is the least count of candidates requested from the index,
	// and so the size of the sample that decides between the two.
	minBatchCount = 1024
	// maxSearchSteps and maxTestedCount bound the index queries and the header tests of one call.
	maxSearchSteps = 256
	maxTestedCount = 1 << 18
)

// ReadRange returns one page of a range.
func (l *Log) ReadRange(request RangeRequest) (RangePage, error) {
	query := index.Query{
		First: max(1, request.First), Last: l.resolveLimit(request.Last), Backward: request.Backward,
		StreamPrefix: request.Filter.StreamPrefix, Types: slices.Compact(slices.Sorted(slices.Values(request.Filter.Types))),
		MaxPositions: max(1, cmp.Or(request.MaxEvents, api.DefaultPageEvents)),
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
	positions, err := l.findMatches(&query)
	if err == nil {
		page.Events, err = l.loadEvents(positions[:min(len(positions), query.MaxPositions)], cmp.Or(request.MaxBytes, api.MaxPageBytes))
	}
	switch {
	case err != nil:
		return RangePage{}, err
	case len(page.Events) < len(positions):
		page.Next, page.Done = positions[len(page.Events)], false
	case query.First <= query.Last:
		page.Next, page.Done = query.Start(), false
	}
	return page, nil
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

// seekTimeWithin is SeekTime clamped to first and last+1. It tests those ends
// first, so that later pages and polls do not search the whole log.
func (l *Log) seekTimeWithin(first, last api.Position, target time.Time) (api.Position, error) {
	endsBefore, err := l.filterPositions([]api.Position{first, last}, eventlog.Headers, func(block *eventlog.Block, row int) bool {
		return block.Event(row).Time.Before(target)
	})
	switch {
	case err == nil && len(endsBefore) == 0:
		return first, nil
	case err == nil && len(endsBefore) == 2:
		return last + 1, nil
	}
	position, err := l.SeekTime(target)
	return min(max(position, first), last+1), err
}

// findMatches returns the positions that match in the part of query's range by
// which it advances query. They may be more or fewer than query.MaxPositions.
func (l *Log) findMatches(query *index.Query) ([]api.Position, error) {
	if query.StreamPrefix == "" && len(query.Types) == 0 {
		all := query.SelectAll()
		query.Advance(all.CoveredCount)
		return all.Positions, nil
	}
	isMatch := func(block *eventlog.Block, row int) bool {
		return strings.HasPrefix(block.Stream(row), query.StreamPrefix) && (len(query.Types) == 0 || slices.Contains(query.Types, block.Type(row)))
	}
	var matches []api.Position
	testedCount, maxStreams, isScanFinal := 0, narrowStreamCount, false
	for range maxSearchSteps {
		step := *query
		step.MaxPositions, step.MaxStreams = max(minBatchCount, query.MaxPositions-len(matches)), maxStreams
		candidates, err := l.index.FindCandidates(step)
		if err == nil && !candidates.Exact {
			testedCount += min(candidates.CoveredCount, len(candidates.Positions)*taskPositions/2)
			candidates.Positions, err = l.filterPositions(candidates.Positions, eventlog.Headers, isMatch)
		}
		if err != nil {
			return nil, err
		}
		matches = append(matches, candidates.Positions...)
		query.Advance(candidates.CoveredCount)
		if query.First > query.Last || len(matches) >= query.MaxPositions || testedCount >= maxTestedCount {
			break
		}
		if candidates.IgnoresPrefix {
			// If the index declines even without a limit, it is not asked again.
			isScanFinal, maxStreams = isScanFinal || maxStreams == math.MaxInt, 0
			if !isScanFinal && len(candidates.Positions)*index.MaxScanRatio < min(candidates.CoveredCount, step.MaxPositions) {
				maxStreams = math.MaxInt
			}
		}
	}
	return matches, nil
}
