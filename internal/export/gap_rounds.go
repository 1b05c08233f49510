package export

import (
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/checkpoint"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// maxGapRuns bounds the size of a selection with a gapRound.
const maxGapRuns = 500

// gapRound is a round of a backfill whose slots carry the versions that the selected streams have in a gap of the
// origin's archive: the events that its checkpoint has kept, and an event.Tombstone for each other.
// So the receiver's versions stay contiguous, and it accepts the later events.
//
// The round lists those versions, because the copy must not change when the gap is refilled or another one appears.
type gapRound struct {
	First api.Position `json:"first"`
	Last  api.Position `json:"last"`
	// Runs are ordered by stream and version. Their counts add up to backfill.SlotCount.
	Runs []versionRun `json:"runs,omitempty"`
	// HasMore is true if the next round continues after Runs.
	HasMore bool `json:"has_more,omitempty"`
}

// versionRun has Count versions of Stream from First on.
type versionRun struct {
	Stream string      `json:"stream"`
	First  api.Version `json:"first"`
	Count  int         `json:"count"`
	IsKept bool        `json:"is_kept,omitempty"`
	// Seals is true if the last version has sealed the stream.
	Seals bool `json:"seals,omitempty"`
}

func (r versionRun) findNextVersion() api.Version { return r.First + api.Version(r.Count) }

// dependsOnGap reports whether a node must have format.V4 to send the round. It accepts nil.
func (b *backfill) dependsOnGap() bool {
	return b != nil && (b.Gap != nil || b.Until > 0 || b.SendsAllEvents)
}

// findLossyGap returns the first of gaps that ends after position after and may have an event which needs a backfill and is not kept.
// The error loss then names its stream.
func (s *selection) findLossyGap(own Snapshot, after api.Position) (gap eventlog.Range, loss, _ error) {
	gaps := slices.DeleteFunc(slices.Clone(own.Gaps), func(gap eventlog.Range) bool { return gap.Last <= after })
	if len(gaps) == 0 {
		return gap, nil, nil
	}
	candidates, err := s.listUncovered(s.Backfill, own.End)
	for index := 0; err == nil && index < len(gaps); index++ {
		gap = gaps[index]
		for _, prefix := range slices.Concat(candidates.Prefixes, candidates.Streams) {
			if _, err = s.loadKeptPrefix(prefix, gap, s.needsBackfill); err != nil {
				break
			}
		}
	}
	if event.IsLost(err) {
		return gap, err, nil
	}
	return eventlog.Range{}, nil, err
}

// planFirstBackfill returns the first round for a subscriber without a copy, or nil if each selected event can be sent at its own position.
// A subscriber of the whole log waits for a refill instead, because a filtered copy can neither be relayed nor restore its origin.
func (p *plan) planFirstBackfill(name subscriber, streams scope) (*backfill, error) {
	round := &backfill{Covered: p.own.newSystemScope(name), SendsAllEvents: true}
	first := &selection{scope: streams, Backfill: round, log: p.own.Log, subscriber: name, position: p.own.End}
	if p.own.Format < format.V4 || first.selectsAll() {
		return nil, nil
	}
	if _, loss, err := first.findLossyGap(p.own, 0); loss == nil {
		return nil, err
	}
	return round, nil
}

// restrictToEarlierPositions returns the selection that applies before s, which is a first one.
func (s *selection) restrictToEarlierPositions() *selection {
	if s.Backfill == nil || !s.Backfill.SendsAllEvents {
		return s
	}
	earlier := *s
	earlier.scope, earlier.Backfill = s.Backfill.Covered, nil
	return &earlier
}

// planGapRound sets the Gap and SlotCount of next to the versions in gap that follow the run previous.
func (s *selection) planGapRound(own Snapshot, next *backfill, gap eventlog.Range, previous versionRun) error {
	deleted, err := s.log.findCheckpointOfGap(gap)
	if err != nil {
		return err
	}
	streams, err := s.listDeletedStreams(deleted, own.End)
	start, _ := slices.BinarySearch(streams, previous.Stream)
	next.Gap, next.SlotCount = &gapRound{First: gap.First, Last: gap.Last}, 0
	for index := start; err == nil && index < len(streams) && !next.Gap.HasMore; index++ {
		var versions versionRun
		if versions, err = own.findGapVersions(deleted, streams[index], gap); versions.Stream == previous.Stream {
			first := max(versions.First, previous.findNextVersion())
			versions.First, versions.Count = first, int(versions.findNextVersion()-first)
		}
		if err == nil {
			err = next.addGapVersions(deleted, versions)
		}
	}
	return err
}

// listDeletedStreams returns, sorted, the streams of deleted that need a backfill.
func (s *selection) listDeletedStreams(deleted *checkpoint.Checkpoint, limit api.Position) (needed []string, _ error) {
	candidates, err := s.listUncovered(s.Backfill, limit)
	if err != nil {
		return nil, err
	}
	for _, prefix := range slices.Concat(candidates.Prefixes, candidates.Streams) {
		streams, err := deleted.ListStreams(prefix, "", math.MaxInt)
		for index := 0; err == nil && index < len(streams); index++ {
			var isNeeded bool
			if isNeeded, err = s.needsBackfill(streams[index]); isNeeded {
				needed = append(needed, streams[index])
			}
		}
		if err != nil {
			return nil, err
		}
	}
	slices.Sort(needed)
	return slices.Compact(needed), nil
}

// findGapVersions returns the versions of stream between its last event before gap and its first one after it, among those that are in no gap.
func (s Snapshot) findGapVersions(deleted *checkpoint.Checkpoint, stream string, gap eventlog.Range) (versions versionRun, _ error) {
	summary, err := deleted.FindSummary(stream)
	if err != nil || summary.LastPosition() < gap.First {
		return versions, err
	}
	versions.Stream = stream
	if gap.First > 1 {
		// If that event is in an earlier gap, the receiver ignores the versions that it has.
		if head, err := s.events.Head(stream, gap.First-1); err == nil {
			versions.First = head.Version + 1
		} else if !event.IsLost(err) {
			return versions, err
		}
	}
	next, isFound, err := s.findIntactVersion(stream, eventlog.Range{First: gap.Last + 1, Last: summary.LastPosition()})
	if !isFound {
		next, versions.Seals = summary.Version+1, summary.Sealed
	}
	versions.Count = int(next - versions.First)
	return versions, err
}

// findIntactVersion returns the first version of stream in bounds that is in no gap.
func (s Snapshot) findIntactVersion(stream string, bounds eventlog.Range) (_ api.Version, isFound bool, _ error) {
	for _, gap := range append(slices.Clip(s.Gaps), eventlog.Range{First: bounds.Last + 1, Last: bounds.Last}) {
		if intact := (eventlog.Range{First: bounds.First, Last: min(bounds.Last, gap.First-1)}); intact.First <= intact.Last {
			positions, err := s.findStreamPositions(stream, intact, 1)
			if err != nil {
				return 0, false, err
			} else if len(positions) > 0 {
				first, err := s.readEvent(positions[0], eventlog.Headers)
				return first.Version, true, err
			}
		}
		bounds.First = max(bounds.First, gap.Last+1)
	}
	return 0, false, nil
}

// addGapVersions adds versions to b.Gap, and sets its HasMore if they do not all fit.
func (b *backfill) addGapVersions(deleted *checkpoint.Checkpoint, versions versionRun) error {
	round := b.Gap
	for version := versions.First; version < versions.findNextVersion(); version++ {
		if b.SlotCount == maxSlotCount || len(round.Runs) == maxGapRuns {
			round.HasMore = true
			return nil
		}
		_, isKept, err := deleted.FindEvent(versions.Stream, version)
		if err != nil {
			return err
		}
		if version == versions.First || round.Runs[len(round.Runs)-1].IsKept != isKept {
			round.Runs = append(round.Runs, versionRun{Stream: versions.Stream, First: version, IsKept: isKept})
		}
		run := &round.Runs[len(round.Runs)-1]
		run.Count, run.Seals = run.Count+1, versions.Seals && version+1 == versions.findNextVersion()
		b.SlotCount++
	}
	return nil
}

// readGapSlot returns the kept event or the tombstone that slot, which is one of those of a gapRound, carries.
func (s *selection) readGapSlot(slot *api.Event) (api.Event, error) {
	runs, offset, runIndex := s.Backfill.Gap.Runs, int(slot.Version-s.Backfill.FirstSlot), 0
	for ; offset >= runs[runIndex].Count; runIndex++ {
		offset -= runs[runIndex].Count
	}
	run, version := runs[runIndex], runs[runIndex].First+api.Version(offset)
	tombstone := event.Tombstone{First: slot.Position, Last: slot.Position, NextVersion: version + 1}
	if run.IsKept {
		kept, _, err := s.log.newReader(s.position).ReadEvent(run.Stream, version)
		if err == nil && kept.Version != version {
			err = fmt.Errorf("stream %q has version %d, expected %d", run.Stream, kept.Version, version)
		}
		// A later checkpoint may have omitted the event.
		if !event.IsLost(err) {
			return kept, err
		}
	} else {
		tombstone.First -= api.Position(offset + countLostVersions(slices.Backward(runs[:runIndex])))
		tombstone.Last += api.Position(countLostVersions(slices.All(runs[runIndex:])) - offset - 1)
		tombstone.NextVersion = run.findNextVersion()
	}
	// A scheduler skips an event of an unknown type, and must get the later requests and invalidations.
	requests := s.log.newRequestScope(s.subscriber.realm())
	row := api.Event{NewEvent: tombstone.NewEvent(version, !requests.hasStream(run.Stream)), Stream: run.Stream, Version: version}
	row.Position, row.Time, row.EndsAppend = s.Backfill.Gap.First, slot.Time, true
	row.Seal = run.Seals && offset+1 == run.Count
	return row, nil
}

// countLostVersions returns the count of versions in runs before the first kept one.
func countLostVersions(runs iter.Seq2[int, versionRun]) (count int) {
	for _, run := range runs {
		if run.IsKept {
			break
		}
		count += run.Count
	}
	return count
}
