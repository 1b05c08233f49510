package machine

import (
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
)

// evaluateSkippingAppend removes the stored events from the parts with SkipDuplicates, and evaluates the remainder
// as an ordinary append. Which events remain decides what is written, so every node compares them, not only the proposer.
func (b *batch) evaluateSkippingAppend(result *outcome) error {
	if err := b.readStreamStates(); err != nil {
		return err
	}
	if expiredIndex, err := b.findExpiredPart(); expiredIndex >= 0 {
		result.refusal = newExpiredError(b.appends[expiredIndex].Stream)
		return err
	}
	sent := b.appends
	// skipped is parallel to sent, and each non-nil item to the events of its part.
	var skipped [][]*api.Event
	for index := range sent {
		stored, err := b.findSkippedEvents(&sent[index], &b.streams[index], result)
		if err != nil || result.refusal != nil {
			return err
		}
		if stored == nil {
			continue
		}
		if skipped == nil {
			skipped = make([][]*api.Event, len(sent))
			b.appends = slices.Clone(sent)
		}
		skipped[index] = stored
		removeSkippedEvents(&b.appends[index], &b.streams[index], stored)
	}
	if err := b.evaluateRemainder(result, findLastPosition(skipped)); err != nil {
		return err
	}
	for index := range result.results {
		if !sent[index].SkipDuplicates || len(sent[index].Events) == 0 {
			continue
		}
		var stored []*api.Event
		if skipped != nil {
			stored = skipped[index]
		}
		describeEvents(&result.results[index], len(sent[index].Events), stored)
	}
	return nil
}

// findSkippedEvents returns nil if part skips no event. It sets result.refusal for an event that cannot be skipped.
func (b *batch) findSkippedEvents(part *api.StreamAppend, current *streamState, result *outcome) (skipped []*api.Event, _ error) {
	if !part.SkipDuplicates || current.Version == api.NoStream {
		return nil, nil
	}
	for index := range part.Events {
		if current.lookups[index].IsIDAbsent && !current.isInBatch {
			continue
		}
		sent := &part.Events[index]
		stored, err := b.findEvent(part.Stream, sent.ID, &current.lookups[index])
		if err != nil {
			return nil, err
		}
		if stored == nil {
			continue
		}
		if reason := describeDifference(stored, sent, stored.Version); reason != "" {
			result.refusal = newStreamError(api.CodeEventIDConflict, part.Stream, "event id %q %s", sent.ID, reason)
			return nil, nil
		}
		if skipped == nil {
			skipped = make([]*api.Event, len(part.Events))
		}
		skipped[index] = stored
	}
	return skipped, nil
}

func removeSkippedEvents(part *api.StreamAppend, current *streamState, skipped []*api.Event) {
	var events []api.NewEvent
	var lookups []indexedlog.Lookup
	for index := range skipped {
		if skipped[index] == nil {
			events = append(events, part.Events[index])
			lookups = append(lookups, current.lookups[index])
		}
	}
	part.Events = events
	current.lookups = lookups
}

func findLastPosition(skipped [][]*api.Event) (last api.Position) {
	for _, stored := range slices.Concat(skipped...) {
		if stored != nil {
			last = max(last, stored.Position)
		}
	}
	return last
}

// evaluateRemainder treats an append whose events were all skipped as a retry, so its conditions do not apply,
// and its results have the versions as of originalEnd, the position of the last skipped event.
func (b *batch) evaluateRemainder(result *outcome, originalEnd api.Position) error {
	if slices.ContainsFunc(b.appends, func(part api.StreamAppend) bool { return len(part.Events) > 0 }) {
		return b.checkAndAddAppend(result)
	}
	for index := range b.appends {
		version, err := b.findVersionAt(b.appends[index].Stream, originalEnd)
		if err != nil {
			return err
		}
		result.results = append(result.results, api.AppendResult{Stream: b.appends[index].Stream, FirstVersion: version, LastVersion: version, Duplicate: true})
	}
	return nil
}

// describeEvents extends the result for the remainder of a part to all of its eventCount events.
func describeEvents(result *api.AppendResult, eventCount int, skipped []*api.Event) {
	result.Events = make([]api.EventResult, eventCount)
	nextVersion := result.FirstVersion
	hasNewEvents := skipped == nil || slices.Contains(skipped, nil)
	if !hasNewEvents {
		result.Duplicate = true
		result.FirstVersion = skipped[0].Version
		result.LastVersion = api.NoStream
	}
	for index := range result.Events {
		if skipped == nil || skipped[index] == nil {
			result.Events[index].Version = nextVersion
			nextVersion++
			continue
		}
		stored := skipped[index]
		result.Events[index] = api.EventResult{Version: stored.Version, Duplicate: true}
		result.FirstVersion = min(result.FirstVersion, stored.Version)
		if stored.Version > result.LastVersion {
			result.LastVersion = stored.Version
			result.Position = stored.Position
		}
	}
}
