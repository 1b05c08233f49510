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

// leaseTracker drives the lease clock that is described at model.Run.
type leaseTracker struct {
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

func (s *Scheduler) computeClockInterval() time.Duration {
	return s.config.LeaseTimeout / clockTicksPerLease
}

func (s *Scheduler) planLeases() {
	s.advanceLeaseClock()
	s.updateOverdueRuns()
	s.leases.unresponsiveWorkers = make(map[string]bool)
	lostWorkers := make(map[string]bool)
	for _, run := range s.leases.overdue {
		isOrphaned := s.isOrphaned(run)
		if !isOrphaned {
			s.leases.unresponsiveWorkers[run.Worker] = true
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

// revokeRun adds the decision that ends run, if its stream has the expected version.
func (s *Scheduler) revokeRun(key model.Key, run *model.Run, expected api.Version, outcome model.RunOutcome) (*model.Batch, error) {
	batch := s.addDecision(key)
	batch.RevokeRun(run.ID, &run.RunScheduled, expected, outcome)
	return batch, batch.OmitSealedStreams(s.environment.Reader, &run.RunScheduled)
}

func (s *Scheduler) advanceLeaseClock() {
	if len(s.state.Runs)+len(s.state.RevokedRuns) == 0 {
		s.leases.clockStart = s.environment.Monotonic
		return
	}
	elapsed := s.environment.Monotonic - s.leases.clockStart
	delay := max(s.leases.clockDelay, s.PollInterval()/2)
	if elapsed < delay || s.isDelayed(clockKey) {
		return
	}
	s.leases.clockDelay = min(2*delay, s.computeClockInterval())
	// A longer gap means that this process was paused or that the store refused appends.
	advanced := model.LeaseClockAdvanced{Elapsed: api.Duration(min(elapsed, delay+s.PollInterval()).Truncate(time.Millisecond))}
	s.addDecision(clockKey).Add(model.ClockStream(s.state.Realm), api.AnyVersion, model.TypeLeaseClockAdvanced, advanced)
}

func (s *Scheduler) updateOverdueRuns() {
	if !s.leases.needsScan {
		s.leases.overdue = slices.DeleteFunc(s.leases.overdue, func(run *model.Run) bool { return !s.isOverdue(run) })
		return
	}
	s.leases.needsScan, s.leases.overdue = false, nil
	for _, run := range s.state.Runs {
		if s.isOverdue(run) {
			s.leases.overdue = append(s.leases.overdue, run)
		}
	}
	slices.SortFunc(s.leases.overdue, func(first, second *model.Run) int { return cmp.Compare(first.Position, second.Position) })
}

// isOverdue reports whether run is live and halfway to its expiry.
func (s *Scheduler) isOverdue(run *model.Run) bool {
	return s.state.Runs[run.ID] == run && run.HeartbeatAge >= s.computeHeartbeatTimeout(run)/2
}

// isOrphaned reports whether the worker process that run was given to has stopped, been lost or been replaced.
func (s *Scheduler) isOrphaned(run *model.Run) bool {
	worker := s.state.Workers[run.Worker]
	return worker.Nonce != run.WorkerNonce || worker.State != api.WorkerReady
}

func (s *Scheduler) computeHeartbeatTimeout(run *model.Run) time.Duration {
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
