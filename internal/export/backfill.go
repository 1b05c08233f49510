package export

import (
	"cmp"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/format"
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
	// Until, unless 0, limits the round to the positions before a gap, whose rounds follow.
	Until api.Position `json:"until,omitempty"`
	// Gap, unless nil, lists what the slots carry.
	Gap *gapRound `json:"gap,omitempty"`
	// SendsAllEvents, in a first selection, means that the earlier positions have only the covered streams.
	SendsAllEvents bool `json:"sends_all_events,omitempty"`
}

// listResent returns the positions of the events that the slots of s carry, and whether none is left over.
func (s *selection) listResent() (positions []api.Position, isComplete bool, err error) {
	return s.listMissing(eventlog.Range{First: s.Backfill.After + 1, Last: cmp.Or(s.Backfill.Until, s.position)}, s.Backfill.SlotCount)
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

// planNextRound returns the round that follows that of s, without FirstSlot, or nil if none is needed.
func (s *selection) planNextRound(own Snapshot) (*backfill, error) {
	next := &backfill{Covered: s.Backfill.Covered, CoveredGrantsEnd: s.Backfill.CoveredGrantsEnd, After: s.Backfill.After}
	if round := s.Backfill.Gap; round != nil && round.HasMore {
		// If a refill has changed the gap, the backfill continues from After, and the receiver ignores the versions that it has.
		if gap := (eventlog.Range{First: round.First, Last: round.Last}); slices.Contains(own.Gaps, gap) {
			return next, s.planGapRound(own, next, gap, round.Runs[len(round.Runs)-1])
		}
	} else if isComplete, err := s.skipSentPositions(next); isComplete || err != nil {
		return nil, err
	}
	gap, loss, err := s.findLossyGap(own, next.After)
	if err != nil {
		return nil, err
	}
	if loss != nil {
		if own.Format < format.V4 || own.AcceptsTombstones == nil || !own.AcceptsTombstones(s.subscriber.realm()) {
			return nil, loss
		}
		return next, s.planRoundAtGap(own, next, gap)
	}
	missing, _, err := s.listMissing(eventlog.Range{First: next.After + 1, Last: own.End}, maxSlotCount)
	// The spare slots are for the events that are appended before the round commits. During
	// the previous round, those were at most its slots and the events that are still missing.
	next.SlotCount = min(2*len(missing)+s.Backfill.SlotCount, maxSlotCount)
	return next, err
}

// skipSentPositions advances next.After past the round of s, and reports whether that has completed the backfill.
func (s *selection) skipSentPositions(next *backfill) (isComplete bool, _ error) {
	if s.Backfill.Gap != nil {
		next.After = s.Backfill.Gap.Last
		return false, nil
	}
	resent, isComplete, err := s.listResent()
	switch {
	case event.IsLost(err):
		return false, nil
	case isComplete && s.Backfill.Until > 0:
		next.After = s.Backfill.Until
		return false, err
	case len(resent) > 0:
		next.After = resent[len(resent)-1]
	}
	return isComplete, err
}

// planRoundAtGap gives next the missing events before gap, or else the first versions in it.
func (s *selection) planRoundAtGap(own Snapshot, next *backfill, gap eventlog.Range) error {
	missing, _, err := s.listMissing(eventlog.Range{First: next.After + 1, Last: gap.First - 1}, maxSlotCount)
	if err != nil || len(missing) > 0 {
		next.Until, next.SlotCount = gap.First-1, len(missing)
		return err
	}
	return s.planGapRound(own, next, gap, versionRun{})
}
