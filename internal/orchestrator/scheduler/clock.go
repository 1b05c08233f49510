package scheduler

import (
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

var timeKey = model.Key{Kind: model.KindScheduler, Name: "time"}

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
func (s *Scheduler) planClock() (isOutdated bool) {
	if !s.hasEpoch || s.topology.FormatVersion < format.V2 {
		return false
	}
	now, timeline := s.environment.RealmTime, &s.state.Timeline
	if step := s.findClockStep(); step.Size().Abs() > api.ClockTolerance {
		s.recordTime(model.TypeClockStepped, step)
		return true
	}
	if timeline.LatestStart.Sub(now) > api.ClockTolerance {
		s.recordTime(model.TypeClockRead, model.ClockRead{Time: now})
		return true
	}
	if s.clock.isUnconfirmed && !s.topology.Clock.Unconfirmed {
		s.markAllDirty()
	}
	s.clock = clockSample{now, s.environment.Monotonic, s.state.Position, timeline.StepPosition, s.topology.Clock.Unconfirmed}
	return false
}

func (s *Scheduler) recordTime(eventType string, data any) {
	if !s.isDelayed(timeKey) {
		s.addDecision(timeKey).Add(model.TimeStream(s.state.Realm), api.AnyVersion, eventType, data)
	}
}

// findClockStep returns the change of the realm clock that the Timeline lacks.
func (s *Scheduler) findClockStep() model.ClockStepped {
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
	return model.ClockStepped{From: timeline.FindReadingBefore(clockStart), To: clockStart, LastPosition: s.state.Position}
}
