package model

import (
	"fmt"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/jobspec"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// DecodeRunOutcome returns the outcome of the event that seals a run. For a
// malformed one it returns a failure together with the error.
func DecodeRunOutcome(event api.Event) (RunOutcome, error) {
	outcome, err := Decode[RunOutcome](event)
	state, isTerminal := RunEndTypes.FindState(event.Type)
	if outcome.State = state; !isTerminal {
		err = errUnexpected
	}
	if err != nil {
		outcome = RunOutcome{State: api.RunFailed, Reason: ReasonInvalidResult, Message: "a malformed event sealed the run's stream"}
	}
	return outcome, err
}

func (s *State) applyRunEvent(id string, event api.Event) error {
	run := s.Runs[id]
	switch {
	case run == nil:
		return s.createRun(event)
	case event.Seal:
		outcome, err := DecodeRunOutcome(event)
		s.endRun(run, outcome, event.Time)
		return err
	}
	run.Version, run.Silence, run.Renewed = event.Version, 0, true
	if event.Type == TypeRunHeartbeat {
		return nil
	}
	return applyData(event, TypeRunStarted, func(process WorkerProcess) { run.WorkerNonce = process.Nonce })
}

func (s *State) createRun(event api.Event) error {
	header, scheduled, err := DecodeFirst[RunScheduled](event, TypeRunScheduled)
	if err != nil {
		return err
	}
	if target := s.Targets[scheduled.Partition]; target != nil && target.Run != nil {
		return fmt.Errorf("partition %q already has the live run %q", scheduled.Partition, target.Run.ID)
	}
	if partition.Validate(scheduled.Partition) != nil || partition.Realm(scheduled.Partition) != s.Realm {
		return fmt.Errorf("%q is not a partition of realm %q", scheduled.Partition, s.Realm)
	}
	worker := s.Workers[scheduled.Worker]
	if worker == nil {
		return fmt.Errorf("worker %q has not registered", scheduled.Worker)
	}
	run := &Run{Header: header, RunScheduled: scheduled, WorkerNonce: worker.Nonce, Renewed: true}
	s.Runs[run.ID] = run
	s.indexRun(run)
	if worker.State != api.WorkerReady {
		s.notifyObserver(KindWorker, worker.Name)
	}
	return nil
}

func (s *State) indexRun(run *Run) {
	s.ensureTarget(run.Partition).Run = run
	s.addLoad(run, 1)
}

func (s *State) addLoad(run *Run, count int) {
	for _, key := range run.ListLoadKeys() {
		if s.loads[key] = s.loads[key].Add(count, run.Background); s.loads[key].Total == 0 {
			delete(s.loads, key)
		}
	}
}

func (s *State) endRun(run *Run, outcome RunOutcome, endedAt time.Time) {
	delete(s.Runs, run.ID)
	s.addLoad(run, -1)
	target := s.Targets[run.Partition]
	target.Run = nil
	target.DiscoveredInputs = mergeNames(target.DiscoveredInputs, outcome.Missing)
	switch delay, retries := jobspec.ComputeRetryDelay(&run.Job.Job, run.Attempt); {
	case outcome.State == api.RunSucceeded && len(s.Taints) > 0:
		// An open taint may reach the new instance, so the scheduler decides the wants after it, from the partition's state.
		target.FailedAttempts, target.FailedWorker = 0, ""
	case outcome.State == api.RunSucceeded:
		s.decideTarget(run.Partition, WantOutcome{State: api.WantSatisfied, RunID: run.ID})
	case outcome.Reason == ReasonRequested:
		s.decideTarget(run.Partition, WantOutcome{State: api.WantCanceled, RunID: run.ID, Message: outcome.Message})
	case outcome.ConsumesAttempt() && retries:
		target.FailedAttempts, target.FailedWorker, target.RetryAt = run.Attempt, run.Worker, endedAt.Add(delay)
	case outcome.ConsumesAttempt():
		message := FormatMessage("attempt %d, the last, failed in run %s: %s", run.Attempt, run.ID, outcome.Message)
		s.decideTarget(run.Partition, WantOutcome{State: api.WantFailed, RunID: run.ID, Message: message})
	}
	s.releaseTarget(run.Partition)
}

func (s *State) advanceLeaseClock(advanced LeaseClockAdvanced) {
	for _, run := range s.Runs {
		if !run.Renewed {
			run.Silence += max(time.Duration(advanced.Elapsed), 0)
		}
		run.Renewed = false
	}
	s.notifyObserver(KindScheduler, "")
}
