package model

import (
	"maps"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
)

// Event types of TimeStream, which exist from format version 2. TypeEarlyTicksRetracted has no data.
const (
	TypeClockStepped        = "ClockStepped"
	TypeClockRead           = "ClockRead"
	TypeEarlyTicksRetracted = "EarlyTicksRetracted"
)

const (
	// MinUnobservedStep is the smallest step that is attributed to a restart. Drift accumulates less within maxUnobservedStepAge.
	MinUnobservedStep = time.Minute
	// maxUnobservedStepAge is the time after which an apparent outage counts as a real one.
	maxUnobservedStepAge = 7 * 24 * time.Hour
	// maxStepCount bounds Timeline.Steps.
	maxStepCount = 16
)

// TimeStream returns the stream that records the steps of the realm clock.
func TimeStream(realm string) string { return KindScheduler.Stream(realm, "time") }

// ClockStepped records that the realm clock went from From to To.
type ClockStepped struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
	// Observed is true if a monotonic clock showed that no time passed. Otherwise any part of the step may be an outage.
	Observed bool `json:"observed,omitempty"`
	// LastPosition is that of the last event known to precede the step.
	LastPosition api.Position `json:"last_position"`
	// ReadPosition is as in ClockRead, for To.
	ReadPosition api.Position `json:"read_position,omitempty"`
}

// Size is negative for a step back.
func (c ClockStepped) Size() time.Duration { return c.To.Sub(c.From) }

// ClockRead gives the time of the preceding events while commit times are ahead of the realm clock.
type ClockRead struct {
	Time time.Time `json:"time"`
	// ReadPosition is that of the last event known to precede the reading. It is 0 in format version 2, where all events count as earlier.
	ReadPosition api.Position `json:"read_position,omitempty"`
}

// ClockStep is a step that no later one has reverted.
type ClockStep struct {
	ClockStepped
	// LastTicks has the ticks that had fired before the step.
	LastTicks map[string]time.Time `json:",omitempty"`
}

// EarlyTicks is the ticks later than After that fired between two positions, while the realm clock was ahead.
type EarlyTicks struct {
	After                      time.Time
	StartPosition, EndPosition api.Position
}

// Timeline relates the realm clock, which can step back, to commit times, which cannot.
//
// Deadlines and State.LastTicks are readings of the realm clock. An observed step
// moves the deadlines with it, so a TTL or a backoff is a monotonic duration. A step
// back moves LastTicks back, so the ticks fire again. If it reverts a step forward,
// the ticks in between are known to have fired early, and their partitions are tainted.
// Any other step back may itself be the error, so it taints nothing until a tick fires again.
type Timeline struct {
	// LastReading is the latest known reading. LastCommitTime is ahead of it after a step back.
	LastReading, LastCommitTime time.Time
	// GapStart and GapEnd are the last two consecutive readings that are at least MinUnobservedStep apart.
	GapStart, GapEnd time.Time
	// LatestStart is the latest time from which a deadline or a schedule counts.
	LatestStart time.Time
	// Steps are in log order.
	Steps []ClockStep
	// StepPosition is the position of the last ClockStepped, and StepBackPosition that of the last one with a negative size.
	StepPosition, StepBackPosition api.Position
	// EarlyTicks is set until their partitions have been tainted.
	EarlyTicks *EarlyTicks
	// StepTime is the To of the last ClockStepped.
	StepTime time.Time `json:",omitzero"`
	// ErrorStart is the StartPosition of the last EarlyTicks, and ErrorPeak a time that none of them exceeds.
	ErrorStart api.Position `json:",omitempty"`
	ErrorPeak  time.Time    `json:",omitzero"`
}

// observeCommitTime takes a commit time that has increased as a reading of the realm clock.
func (t *Timeline) observeCommitTime(commitTime time.Time, lastPosition api.Position) {
	if t.LastCommitTime.IsZero() {
		// The clock may have been ahead by any amount from the start.
		t.Steps = []ClockStep{{ClockStepped: ClockStepped{To: commitTime, LastPosition: lastPosition}}}
	}
	if commitTime.After(t.LastCommitTime) {
		t.LastCommitTime = commitTime
		t.observeReading(commitTime)
	}
}

func (t *Timeline) observeReading(reading time.Time) {
	if !t.LastReading.IsZero() && reading.Sub(t.LastReading) >= MinUnobservedStep {
		t.GapStart, t.GapEnd = t.LastReading, reading
	}
	t.LastReading = selectLater(t.LastReading, reading)
}

// FindReadingBefore returns the last known reading before instant, or instant if that is less than MinUnobservedStep earlier.
func (t *Timeline) FindReadingBefore(instant time.Time) time.Time {
	previous := t.LastReading
	if instant.Sub(t.GapEnd) <= api.ClockTolerance {
		previous = t.GapStart
	}
	if previous.IsZero() || instant.Sub(previous) < MinUnobservedStep {
		return instant
	}
	return previous
}

func (s *State) applyTimeEvent(event api.Event) error {
	switch event.Type {
	case TypeEarlyTicksRetracted:
		s.Timeline.EarlyTicks = nil
		return nil
	case TypeClockRead:
		return applyData(event, event.Type, func(read ClockRead) { s.limitStarts(read.Time, read.ReadPosition) })
	}
	return applyData(event, TypeClockStepped, func(step ClockStepped) { s.applyClockStep(step, event.Position) })
}

func (s *State) applyClockStep(step ClockStepped, position api.Position) {
	t := &s.Timeline
	t.StepPosition, t.LastReading, t.GapStart, t.GapEnd = position, step.To, time.Time{}, time.Time{}
	t.StepTime = step.To
	t.expireSteps(step.From)
	if step.Size() < 0 {
		s.applyStepBack(step, position)
	} else {
		s.applyStepForward(step)
	}
	t.Steps = t.Steps[max(0, len(t.Steps)-maxStepCount):]
	s.limitStarts(step.To, step.ReadPosition)
}

// expireSteps removes the unobserved steps forward that are older than maxUnobservedStepAge at the reading now.
func (t *Timeline) expireSteps(now time.Time) {
	for index, step := range slices.Backward(t.Steps) {
		if step.Observed || step.Size() < 0 {
			now = now.Add(-step.Size())
		} else if now.Sub(step.To) > maxUnobservedStepAge {
			t.Steps = slices.Delete(t.Steps, index, index+1)
		}
	}
}

func (s *State) pushStep(step ClockStepped) {
	if step.Size().Abs() > api.ClockTolerance {
		s.Timeline.Steps = append(s.Timeline.Steps, ClockStep{step, maps.Clone(s.LastTicks)})
	}
}

func (s *State) applyStepForward(step ClockStepped) {
	t := &s.Timeline
	if step.Observed {
		// A commit time near To is that of an event that follows the step, or the highest one before a step back.
		// It does not give the event's age, so the deadline counts from To at the earliest.
		midpoint := step.From.Add(step.Size() / 2)
		s.moveDeadlines(func(_ api.Position, start time.Time) time.Time {
			if start.After(midpoint) {
				return selectLater(start, step.To)
			}
			return start.Add(step.Size())
		})
	}
	last := len(t.Steps) - 1
	if step.Observed && last >= 0 && t.Steps[last].Size() < 0 && step.Size()+t.Steps[last].Size() >= -api.ClockTolerance {
		// This step reverts the last step back, so LastTicks returns to its values before that step.
		reverted := t.Steps[last]
		for key, tick := range s.LastTicks {
			s.LastTicks[key] = selectLater(tick, reverted.LastTicks[key])
		}
		t.Steps, step.From = t.Steps[:last], step.From.Add(-reverted.Size())
	}
	s.pushStep(step)
}

func (s *State) applyStepBack(step ClockStepped, position api.Position) {
	t := &s.Timeline
	t.StepBackPosition = position
	var lastUnmovedPosition api.Position
	remainder := step
	if index, excess := t.findRevertedStep(step); index >= 0 {
		if !t.Steps[index].Observed {
			lastUnmovedPosition = t.Steps[index].LastPosition
		}
		revertedSize := min(excess, t.Steps[index].Size())
		s.revertSteps(index, revertedSize, position)
		t.includeEarlierErrors(step.From)
		remainder.From = step.To.Add(excess - revertedSize)
	}
	s.pushStep(remainder)
	s.moveDeadlines(func(position api.Position, start time.Time) time.Time {
		if position <= lastUnmovedPosition || position > step.LastPosition {
			return start
		}
		return start.Add(step.Size())
	})
}

// findRevertedStep returns the index of the earliest step that the step back reverts, or -1,
// and the part of the step back that the later steps do not account for.
func (t *Timeline) findRevertedStep(back ClockStepped) (index int, excess time.Duration) {
	excess = -back.Size()
	for index, step := range slices.Backward(t.Steps) {
		if step.Observed && (step.Size()-excess).Abs() <= api.ClockTolerance {
			return index, step.Size()
		}
	}
	index = -1
	remaining := excess
	for candidate, step := range slices.Backward(t.Steps) {
		switch isLargeEnough := step.Size() >= remaining-api.ClockTolerance; {
		case step.Size() < 0:
			return index, excess
		case isLargeEnough && !back.Observed && !step.From.IsZero():
			// The size of an unobserved step back is reduced by the unknown downtime, so the whole step forward counts as reverted.
			return candidate, step.Size()
		case isLargeEnough && remaining >= MinUnobservedStep:
			return candidate, remaining
		case step.Observed:
			index, excess = candidate, remaining
			remaining -= step.Size()
		}
	}
	return index, excess
}

// revertSteps removes the steps after index, and excess from the one at index.
func (s *State) revertSteps(index int, excess time.Duration, position api.Position) {
	t := &s.Timeline
	reverted := t.Steps[index]
	reverted.To = reverted.To.Add(-excess)
	t.Steps = t.Steps[:index]
	if reverted.Size() > api.ClockTolerance {
		t.Steps = append(t.Steps, reverted)
	}
	early := &EarlyTicks{After: reverted.To, StartPosition: reverted.LastPosition, EndPosition: position}
	if open := t.EarlyTicks; open != nil {
		early.After, early.StartPosition = selectEarlier(early.After, open.After), min(early.StartPosition, open.StartPosition)
	}
	t.EarlyTicks = early
	s.limitLastTicks(early.After)
	// The bound on catch-up may have skipped ticks that were due.
	for key, tick := range reverted.LastTicks {
		if current, found := s.LastTicks[key]; found {
			s.LastTicks[key] = selectEarlier(current, tick)
		}
	}
}

// includeEarlierErrors extends EarlyTicks, which ends at the reading peak, to the earlier errors whose ticks were not all due at its start.
// While the clock was ahead again, their repair may have taken such a tick for due, and its rebuild has the position of the first firing.
func (t *Timeline) includeEarlierErrors(peak time.Time) {
	if t.ErrorPeak.After(t.EarlyTicks.After) {
		t.EarlyTicks.StartPosition = min(t.EarlyTicks.StartPosition, t.ErrorStart)
	}
	t.ErrorStart = t.EarlyTicks.StartPosition
	t.ErrorPeak = selectLater(t.ErrorPeak, selectLater(peak, t.LastCommitTime))
}

// limitStarts makes the deadlines and schedules that count from a commit time later than now count from now.
// A deadline that follows a readPosition other than 0 can have started later, and awaits the next reading.
func (s *State) limitStarts(now time.Time, readPosition api.Position) {
	s.Timeline.LatestStart = now
	s.Timeline.observeReading(now)
	s.limitLastTicks(now)
	s.moveDeadlines(func(position api.Position, start time.Time) time.Time {
		if readPosition == 0 || position <= readPosition {
			return selectEarlier(start, now)
		}
		s.Timeline.LatestStart = selectLater(s.Timeline.LatestStart, start)
		return start
	})
}

func (s *State) limitLastTicks(limit time.Time) {
	for key, tick := range s.LastTicks {
		s.LastTicks[key] = selectEarlier(tick, limit)
	}
}

// moveDeadlines replaces the time from which each TTL, optional_after and retry delay counts. The position is that of the event which started it.
func (s *State) moveDeadlines(move func(position api.Position, start time.Time) time.Time) {
	var changed []Key
	update := func(deadline *time.Time, position api.Position, duration time.Duration, keys ...Key) {
		if moved := limitTime(move(position, deadline.Add(-duration)).Add(duration)); !deadline.IsZero() && !moved.Equal(*deadline) {
			*deadline, changed = moved, append(changed, keys...)
		}
	}
	for _, want := range s.Wants {
		update(&want.OptionalStart, want.Position, 0, Key{KindPartition, want.Partition})
		if want.TTL > 0 {
			update(&want.ExpiresAt, want.Position, time.Duration(want.TTL), Key{KindPartition, want.Partition}, Key{KindWant, want.ID})
		}
	}
	for name, target := range s.Targets {
		update(&target.RetryAt, target.RetryPosition, target.RetryDelay, Key{KindPartition, name})
	}
	slices.SortFunc(changed, Key.Compare)
	for _, key := range changed {
		s.notifyObserver(key.Kind, key.Name)
	}
}

func selectEarlier(first, second time.Time) time.Time {
	return slices.MinFunc([]time.Time{first, second}, time.Time.Compare)
}

func selectLater(first, second time.Time) time.Time {
	return slices.MaxFunc([]time.Time{first, second}, time.Time.Compare)
}
