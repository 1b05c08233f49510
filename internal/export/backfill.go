package export

import (
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// maxSlotCount bounds the positions that one round reserves. It admits the largest append.
const maxSlotCount = api.MaxAppendEvents

// backfill is one round of sending the earlier events of the streams that are selected but not covered.
//
// The round's slots are events of ORIGIN/$reserved in the same append as its selection. They carry
// the first such events after position After and before the selection. If all of them fit, the
// receiver accepts the later events in their own positions, and the backfill is complete.
type backfill struct {
	// Covered, the sealed grants and the grants up to CoveredGrantsEnd need no backfill.
	Covered          scope        `json:"covered"`
	CoveredGrantsEnd api.Position `json:"covered_grants_end"`
	After            api.Position `json:"after,omitempty"`
	// FirstSlot is a version of ORIGIN/$reserved.
	FirstSlot api.Version `json:"first_slot,omitempty"`
	SlotCount int         `json:"slot_count,omitempty"`
}

// listResent returns the positions of the events that the slots of s carry, and whether none is left over.
func (s *selection) listResent() (positions []api.Position, isComplete bool, err error) {
	return s.listMissing(eventlog.Range{First: s.Backfill.After + 1, Last: s.position}, s.Backfill.SlotCount)
}

// listMissing returns at most maxCount of the first positions in bounds that need a backfill. It splits no append.
func (s *selection) listMissing(bounds eventlog.Range, maxCount int) (positions []api.Position, isComplete bool, err error) {
	candidates, err := s.listUncovered(s.Backfill, bounds.Last)
	if err != nil {
		return nil, false, err
	}
	addPositions := func(more []api.Position) {
		positions = append(positions, more...)
		slices.Sort(positions)
		positions = slices.Compact(positions)
		if len(positions) > maxCount {
			positions, bounds.Last = positions[:maxCount+1], positions[maxCount]
		}
	}
	for _, prefix := range candidates.Prefixes {
		more, err := s.findMissingOfPrefix(prefix, bounds, maxCount+1)
		if err != nil {
			return nil, false, err
		}
		addPositions(more)
	}
	for _, stream := range candidates.Streams {
		more, err := s.findMissingOfStream(stream, bounds, maxCount+1)
		if err != nil {
			return nil, false, err
		}
		addPositions(more)
	}
	if len(positions) <= maxCount {
		return positions, true, nil
	}
	if maxCount == 0 {
		return nil, false, nil // The boundary may be in a gap.
	}
	boundary, err := s.log.events.BoundaryAt(positions[maxCount] - 1)
	count, _ := slices.BinarySearch(positions, boundary.Position+1)
	return positions[:count], false, err
}

func (s *selection) needsBackfill(stream string) (bool, error) {
	if isCovered, err := s.covers(stream); isCovered || err != nil {
		return false, err
	}
	return s.selects(stream)
}

// listUncovered returns a superset of the selected streams up to position limit that round does not cover.
func (s *selection) listUncovered(round *backfill, limit api.Position) (scope, error) {
	_, uncovered := s.split(&round.Covered)
	uncovered = uncovered.unite(s.log.findOutputScope(&uncovered))
	if err := s.log.expandPrefix(&uncovered, s.log.realm+realmRecordsName, limit); err != nil {
		return scope{}, err
	}
	grants := eventlog.Range{First: round.CoveredGrantsEnd + 1, Last: s.position}
	err := s.log.visitPrefix(s.log.formatGrantPrefix(s.subscriber), grants, func(stored api.Event) error {
		var granted grant
		if err := decodeRecord(stored, &granted); err != nil || stored.Seal {
			return err
		}
		outputs, err := s.log.listOutputStreams(granted.Stream, stored.Position, limit)
		uncovered.Streams = append(append(uncovered.Streams, granted.Stream), outputs...)
		return err
	})
	return uncovered, err
}

// expandPrefix replaces prefix, which has few streams, by those up to position limit. Unlike a search, that needs no archive.
func (l *Log) expandPrefix(streams *scope, prefix string, limit api.Position) error {
	index := slices.Index(streams.Prefixes, prefix)
	if index < 0 {
		return nil
	}
	listed, err := l.events.ListStreams(prefix, "", api.MaxPageEvents, limit)
	streams.Prefixes = slices.Delete(streams.Prefixes, index, index+1)
	for _, info := range listed {
		streams.Streams = append(streams.Streams, info.Stream)
	}
	return err
}

// planNextRound returns the round that follows that of s in a log that ends at end, without FirstSlot, or nil if none is needed.
func (s *selection) planNextRound(end api.Position) (*backfill, error) {
	resent, isComplete, err := s.listResent()
	if isComplete || err != nil {
		return nil, err
	}
	next := *s.Backfill
	if len(resent) > 0 {
		next.After = resent[len(resent)-1]
	}
	missing, _, err := s.listMissing(eventlog.Range{First: next.After + 1, Last: end}, maxSlotCount)
	// The spare slots are for the events that are appended before the round commits. During
	// the previous round, those were at most its slots and the events that are still missing.
	next.SlotCount = min(2*len(missing)+s.Backfill.SlotCount, maxSlotCount)
	return &next, err
}
