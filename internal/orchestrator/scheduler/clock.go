package scheduler

import (
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// maxClockJitter exceeds the changes of the realm clock that a new sample of a peer or a new leader causes.
const maxClockJitter = time.Second

var timeKey = model.Key{Kind: model.KindScheduler, Name: "time"}

// tickScheduler follows the realm clock, and fires the schedules.
type tickScheduler struct {
	*schedulerCore
	clock *clockSample
	// forwardedPosition is that of the last taint for which forwardTaint has nothing left to send.
	forwardedPosition api.Position
}

// clockSample is the last round in which the State had every step of the realm clock. It outlives an epoch.
type clockSample struct {
	realmTime time.Time
	monotonic time.Duration
	// position and stepPosition are those of the State and of its Timeline.
	position, stepPosition api.Position
	isUnconfirmed          bool
}

// planClock keeps the model.Timeline current. It reports whether the
// deadlines and ticks in the State cannot be compared with the realm clock yet.
func (s *tickScheduler) planClock() (isOutdated bool) {
	if !s.hasEpoch {
		return false
	}
	now, timeline := s.environment.RealmTime, &s.state.Timeline
	step := s.findClockStep()
	shortensDeadlines := step.Observed && step.Size() > maxClockJitter && len(s.state.Wants) > 0
	if step.Size().Abs() > api.ClockTolerance || shortensDeadlines {
		step.ReadPosition = s.state.Position
		s.recordTime(model.TypeClockStepped, step)
		return true
	}
	if timeline.LatestStart.Sub(now) > api.ClockTolerance {
		// The round continues, because wants can arrive during each such append. Until then their deadlines are only too late.
		s.recordTime(model.TypeClockRead, model.ClockRead{Time: now, ReadPosition: s.state.Position})
	}
	// The timers of the partitions are readings of the realm clock, so a step back would delay each poll by its size.
	if s.clock.isUnconfirmed && !s.topology.Clock.Unconfirmed || s.clock.stepPosition < timeline.StepBackPosition {
		s.markAllDirty()
	}
	*s.clock = clockSample{now, s.environment.Monotonic, s.state.Position, timeline.StepPosition, s.topology.Clock.Unconfirmed}
	return false
}

func (s *tickScheduler) recordTime(eventType string, data any) {
	if !s.isDelayed(timeKey) {
		s.addDecision(timeKey).Add(model.TimeStream(s.state.Realm), api.AnyVersion, eventType, data)
	}
}

// findClockStep returns the change of the realm clock that the Timeline lacks.
func (s *tickScheduler) findClockStep() model.ClockStepped {
	now, timeline, sample := s.environment.RealmTime, &s.state.Timeline, s.clock
	switch {
	case !sample.realmTime.IsZero() && sample.stepPosition == timeline.StepPosition:
		expected := sample.realmTime.Add(s.environment.Monotonic - sample.monotonic)
		return model.ClockStepped{From: expected, To: now, Observed: true, LastPosition: sample.position}
	case timeline.LastReading.Sub(now) > api.ClockTolerance:
		return model.ClockStepped{From: timeline.LastReading, To: now, LastPosition: s.state.Position}
	}
	// The realm clock has been continuous since clockStart.
	clockStart := s.topology.Clock.Time.Add(-time.Duration(s.topology.Clock.Age))
	if clockStart.Sub(now) > api.ClockTolerance {
		clockStart = now // topology.Clock was read before a step back.
	}
	isRecorded := clockStart.Sub(timeline.StepTime) <= api.ClockTolerance && timeline.StepTime.Sub(now) <= api.ClockTolerance
	if size := time.Duration(s.topology.Clock.Step); size > 0 && !isRecorded {
		// No scheduler has seen this step, but the nodes have.
		return model.ClockStepped{From: now.Add(-size), To: now, Observed: true, LastPosition: s.state.Position}
	}
	return model.ClockStepped{From: timeline.FindReadingBefore(clockStart), To: clockStart, LastPosition: s.state.Position}
}
