package export

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/checkpoint"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// Up to selection.UntimedEnd a copy depends only on the selected events. So a subscriber without a copy can pass a gap
// of the origin's archive if the origin's checkpoint has kept each selected event in it, as it keeps jobs and exports.
// A backfill passes a gap on the same condition, and has the same rows as with the archive.
// Otherwise the backfill has the rounds of gap_rounds.go.

// streamPredicate reports whether the subscriber needs the events of stream.
type streamPredicate func(stream string) (bool, error)

// findGap returns the positions of the gap that has caused err.
func findGap(err error) (_ eventlog.Range, isGap bool) {
	refusal, isRefusal := errors.AsType[*api.Error](err)
	if !isRefusal || refusal.Gap == nil {
		return eventlog.Range{}, false
	}
	return eventlog.Range{First: refusal.Gap.First, Last: refusal.Gap.Last}, true
}

// findLeadingMatches is indexedlog.Log.FindLeadingMatches, but finds the selected events of a gap in the checkpoint.
func (s *selection) findLeadingMatches(prefix string, bounds eventlog.Range) (_ []api.Position, searchedEnd api.Position, _ error) {
	positions, searchedEnd, err := s.log.events.FindLeadingMatches(prefix, bounds)
	gap, isGap := findGap(err)
	switch {
	case !isGap:
		return positions, searchedEnd, err
	case bounds.First < gap.First:
		return s.findLeadingMatches(prefix, eventlog.Range{First: bounds.First, Last: gap.First - 1})
	}
	positions, err = s.loadKeptPrefix(prefix, gap, s.selects)
	return positions, min(gap.Last, bounds.Last), err
}

// positionSearch finds the events of one prefix or stream that need a backfill.
type positionSearch struct {
	// findStored searches the index and the blocks, and loadKept the checkpoint.
	findStored func(bounds eventlog.Range) ([]api.Position, error)
	loadKept   func(gap eventlog.Range) ([]api.Position, error)
}

// findPositions returns the results of findStored outside of gaps, and of loadKept inside of them.
func (p positionSearch) findPositions(bounds eventlog.Range) ([]api.Position, error) {
	if bounds.First > bounds.Last {
		return nil, nil
	}
	positions, err := p.findStored(bounds)
	gap, isGap := findGap(err)
	if !isGap || gap.Last < bounds.First || gap.First > bounds.Last {
		return positions, err
	}
	kept, err := p.loadKept(gap)
	if err != nil {
		return nil, err
	}
	kept = slices.DeleteFunc(kept, func(position api.Position) bool { return position < bounds.First || position > bounds.Last })
	before, beforeErr := p.findPositions(eventlog.Range{First: bounds.First, Last: gap.First - 1})
	after, afterErr := p.findPositions(eventlog.Range{First: gap.Last + 1, Last: bounds.Last})
	return slices.Concat(before, kept, after), cmp.Or(beforeErr, afterErr)
}

// findMissingOfPrefix returns at least the first maxCount positions in bounds that have prefix and need a backfill.
func (s *selection) findMissingOfPrefix(prefix string, bounds eventlog.Range, maxCount int) ([]api.Position, error) {
	return positionSearch{
		findStored: func(part eventlog.Range) ([]api.Position, error) {
			return s.log.events.FindPrefixPositions(prefix, part, maxCount, s.needsBackfill)
		},
		loadKept: func(gap eventlog.Range) ([]api.Position, error) {
			return s.loadKeptPrefix(prefix, gap, s.needsBackfill)
		},
	}.findPositions(bounds)
}

// findMissingOfStream is findMissingOfPrefix for one stream.
func (s *selection) findMissingOfStream(stream string, bounds eventlog.Range, maxCount int) ([]api.Position, error) {
	if isNeeded, err := s.needsBackfill(stream); !isNeeded || err != nil {
		return nil, err
	}
	return positionSearch{
		findStored: func(part eventlog.Range) ([]api.Position, error) {
			return s.log.findStreamPositions(stream, part, maxCount)
		},
		loadKept: func(gap eventlog.Range) ([]api.Position, error) {
			return s.loadKeptEvents(stream, gap, s.needsBackfill)
		},
	}.findPositions(bounds)
}

// findStreamPositions is indexedlog.Log.FindStreamPositions that also works if the event of stream before bounds is in a gap.
func (l *Log) findStreamPositions(stream string, bounds eventlog.Range, maxCount int) ([]api.Position, error) {
	positions, err := l.events.FindStreamPositions(stream, bounds, maxCount)
	if gap, isGap := findGap(err); !isGap || gap.Last >= bounds.First {
		return positions, err
	}
	return l.events.FindPrefixPositions(stream, bounds, maxCount, func(found string) (bool, error) { return found == stream, nil })
}

// findCheckpointOfGap returns the checkpoint if it names every stream with events in gap. That of a relay's mirror need not.
func (l *Log) findCheckpointOfGap(gap eventlog.Range) (*checkpoint.Checkpoint, error) {
	deleted := l.events.Checkpoint()
	if deleted.Floor.Position < gap.Last {
		return nil, api.Errorf(api.CodeEventsLost, "the archive has lost positions %v of realm %q, and this realm does not know their streams", gap, l.realm)
	}
	return deleted, nil
}

// readSource reads the event that a row carries. The search of a backfill can succeed without having loaded
// the kept events of a gap, because a file of the index can outlast the blocks.
func (s *selection) readSource(position api.Position) (api.Event, error) {
	stored, err := s.log.readEvent(position, eventlog.AllColumns)
	gap, isGap := findGap(err)
	if !isGap || s.Backfill == nil {
		return stored, err
	}
	candidates, err := s.listUncovered(s.Backfill, s.position)
	if err != nil {
		return api.Event{}, err
	}
	for _, prefix := range slices.Concat(candidates.Prefixes, candidates.Streams) {
		if _, err := s.loadKeptPrefix(prefix, gap, s.needsBackfill); err != nil {
			return api.Event{}, err
		}
	}
	return s.log.readEvent(position, eventlog.AllColumns)
}

// loadKeptPrefix is loadKeptEvents for each stream with prefix. The result is sorted.
func (s *selection) loadKeptPrefix(prefix string, gap eventlog.Range, isNeeded streamPredicate) (positions []api.Position, _ error) {
	deleted, err := s.log.findCheckpointOfGap(gap)
	if err != nil {
		return nil, err
	}
	streams, err := deleted.ListStreams(prefix, "", math.MaxInt)
	for index := 0; err == nil && index < len(streams); index++ {
		var kept []api.Position
		kept, err = s.loadKeptEvents(streams[index], gap, isNeeded)
		positions = append(positions, kept...)
	}
	slices.Sort(positions)
	return positions, err
}

// loadKeptEvents adds the events of stream in gap to Log.keptEvents if it satisfies isNeeded, and returns their positions.
func (s *selection) loadKeptEvents(stream string, gap eventlog.Range, isNeeded streamPredicate) (positions []api.Position, _ error) {
	if isSelected, err := isNeeded(stream); !isSelected || err != nil {
		return nil, err
	}
	deleted, err := s.log.findCheckpointOfGap(gap)
	if err != nil {
		return nil, err
	}
	summary, err := deleted.FindSummary(stream)
	if summary.LastPosition() < gap.First {
		return nil, err
	}
	for version := api.Version(0); err == nil && version <= summary.Version; version++ {
		var kept api.Event
		var isKept bool
		kept, isKept, err = deleted.FindEvent(stream, version)
		switch {
		case err != nil || isKept && kept.Position > gap.Last:
			return positions, err
		case !isKept:
			return positions, s.checkContinuesAfterGap(stream, version, gap)
		case kept.Position >= gap.First:
			s.log.keptEvents.Store(kept.Position, kept)
			positions = append(positions, kept.Position)
		}
	}
	return positions, err
}

// checkContinuesAfterGap returns an error unless the given version of stream is its first event after gap.
func (s *selection) checkContinuesAfterGap(stream string, version api.Version, gap eventlog.Range) error {
	positions, err := s.log.events.FindStreamPositions(stream, eventlog.Range{First: gap.Last + 1, Last: s.position}, 1)
	if err == nil && len(positions) > 0 {
		var first api.Event
		if first, err = s.log.readEvent(positions[0], eventlog.Headers); err == nil && first.Version == version {
			return nil
		}
	}
	if _, isGap := findGap(err); err != nil && !isGap {
		return err
	}
	return api.Errorf(api.CodeEventsLost, "stream %q may have events in positions %v, which the archive has lost; "+
		"refill that gap, or see the remedies for realm %q in docs/archive.md", stream, gap, s.subscriber.realm())
}

// scanLostPosition adds one position of gap, up to selection.UntimedEnd. A placeholder there ends an append.
func (e *encoder) scanLostPosition(position api.Position, gap eventlog.Range) error {
	if err := e.openCandidateSearch(); err != nil {
		return err
	}
	// A file of the index can outlast the blocks, so the search may not have met the gap.
	for index := 0; e.loadedGap != gap && index < len(e.candidates.cursors); index++ {
		if _, err := e.current.loadKeptPrefix(e.candidates.cursors[index].prefix, gap, e.current.selects); err != nil {
			return err
		}
	}
	e.loadedGap = gap
	if kept, isKept := e.current.log.keptEvents.Load(position); isKept {
		return e.addPosition(new(kept.(api.Event)))
	}
	e.hasAppendEnded = true
	return e.addHidden(&api.Event{Position: position, EndsAppend: true}, 1)
}
