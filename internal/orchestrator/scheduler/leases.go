package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

const (
	// clockTicksPerLease bounds how late a lease expires: by two of these ticks.
	clockTicksPerLease = 15
	// maxStartTimeout may be shorter than the lease, because a worker launches
	// nothing before RunStarted commits.
	maxStartTimeout = 10 * time.Second
)

// leaseScheduler drives the lease clock that is described at model.Run, and ends the runs and workers that miss it.
type leaseScheduler struct {
	*schedulerCore
	renewals *renewalTracker
	// clockStart is the monotonic time from which the next tick counts.
	clockStart time.Duration
	// clockDelay doubles up to the clock interval, so that even a scheduler that
	// is soon replaced records most of the time for which it was active.
	clockDelay time.Duration
	needsScan  bool
	// overdue has the runs for which isOverdue held at the last scan, oldest first.
	overdue             []*model.Run
	unresponsiveWorkers map[string]bool
	// probeTimes has the monotonic time of each quarantined worker's next probe.
	probeTimes map[string]time.Duration
}

func (s *leaseScheduler) planLeases() {
	s.advanceLeaseClock()
	s.updateOverdueRuns()
	s.unresponsiveWorkers = make(map[string]bool)
	lostWorkers := make(map[string]bool)
	for _, run := range s.overdue {
		isOrphaned := s.isOrphaned(run)
		if !isOrphaned {
			s.unresponsiveWorkers[run.Worker] = true
		}
		key := model.Key{Kind: model.KindRun, Name: run.ID}
		if run.HeartbeatAge < s.computeHeartbeatTimeout(run) || len(s.decisions) >= maxRoundDecisions {
			continue
		}
		s.attemptStep(key, func() error {
			batch, err := s.revokeRun(key, run, run.Version, describeExpiry(run))
			if !isOrphaned && !lostWorkers[run.Worker] {
				lostWorkers[run.Worker] = true
				batch.AddWorkerEvent(run.Worker, model.TypeWorkerLost, model.WorkerProcess{Nonce: run.WorkerNonce})
			}
			return err
		})
	}
}

func (s *leaseScheduler) advanceLeaseClock() {
	if len(s.state.Runs)+len(s.state.RevokedRuns) == 0 {
		s.clockStart = s.environment.Monotonic
		return
	}
	elapsed := s.environment.Monotonic - s.clockStart
	delay := max(s.clockDelay, s.PollInterval()/2)
	if elapsed < delay || s.isDelayed(clockKey) {
		return
	}
	s.clockDelay = min(2*delay, s.computeClockInterval())
	// A longer gap means that this process was paused or that the store refused appends.
	advanced := model.LeaseClockAdvanced{Elapsed: api.Duration(min(elapsed, delay+s.PollInterval()).Truncate(time.Millisecond))}
	s.addDecision(clockKey).Add(model.ClockStream(s.state.Realm), api.AnyVersion, model.TypeLeaseClockAdvanced, advanced)
}

func (s *leaseScheduler) updateOverdueRuns() {
	if !s.needsScan {
		s.overdue = slices.DeleteFunc(s.overdue, func(run *model.Run) bool { return !s.isOverdue(run) })
		return
	}
	s.needsScan, s.overdue = false, nil
	for _, run := range s.state.Runs {
		if s.isOverdue(run) {
			s.overdue = append(s.overdue, run)
		}
	}
	slices.SortFunc(s.overdue, func(first, second *model.Run) int { return cmp.Compare(first.Position, second.Position) })
}

// isOverdue reports whether run is live and halfway to its expiry.
func (s *leaseScheduler) isOverdue(run *model.Run) bool {
	return s.state.Runs[run.ID] == run && run.HeartbeatAge >= s.computeHeartbeatTimeout(run)/2
}

// isOrphaned reports whether the worker process that run was given to has stopped, been lost or been replaced.
func (s *leaseScheduler) isOrphaned(run *model.Run) bool {
	worker := s.state.Workers[run.Worker]
	return worker.Nonce != run.WorkerNonce || worker.State != api.WorkerReady
}

func (s *leaseScheduler) computeHeartbeatTimeout(run *model.Run) time.Duration {
	switch {
	case run.Version > 0:
		return time.Duration(run.LeaseTimeout)
	case s.isOrphaned(run):
		return 0
	}
	return min(time.Duration(run.LeaseTimeout), maxStartTimeout)
}

func describeExpiry(run *model.Run) model.RunOutcome {
	if run.Version == 0 {
		return model.NewRunFailure(model.ReasonNotStarted, "worker %s did not start the run", run.Worker)
	}
	return model.NewRunFailure(model.ReasonLeaseExpired, "worker %s sent no heartbeat for %s", run.Worker, run.LeaseTimeout)
}
