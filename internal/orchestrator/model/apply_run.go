package model

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/jobspec"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// The delay doubles between the runs of a partition whose inputs are readable only through an uplink that is down.
const (
	minDeletedInputsDelay = 5 * time.Second
	maxDeletedInputsDelay = 15 * time.Minute
)

// DecodeRunOutcome returns the outcome of the event that seals a run. For a
// malformed one it returns a failure together with the error.
func DecodeRunOutcome(event api.Event) (RunOutcome, error) {
	outcome, err := Decode[RunOutcome](event)
	state, isTerminal := RunEndTypes.FindState(event.Type)
	outcome.State = state
	if !isTerminal {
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
		if run.holdsLease() && (err != nil || !outcome.ImpliesExit()) {
			s.addRevokedRun(run)
		}
		return err
	}
	run.Version, run.HeartbeatAge, run.Renewed = event.Version, 0, true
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
	if revoked := s.FindRevokedRun(scheduled.Partition); revoked != nil {
		// A scheduler of format version 1 does not wait for it.
		s.releaseRevokedRun(revoked)
	}
	run := &Run{Header: header, RunScheduled: scheduled, WorkerNonce: worker.Nonce, Renewed: true}
	s.Runs[run.ID] = run
	delete(s.Resumptions, run.Partition)
	s.HasRemoteInputs = s.HasRemoteInputs || slices.ContainsFunc(run.Inputs, func(input Input) bool { return partition.Realm(input.Partition) != s.Realm })
	s.indexRun(run)
	target := s.Targets[run.Partition]
	target.DiscoveredInputs = run.DiscoveredInputs
	target.HasInheritedInputs = target.HasInheritedInputs || run.Replaces != nil && run.Attempt == 1 && target.LastRunEnd == 0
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
		s.loads[key] = s.loads[key].Add(count, run.Background)
		if s.loads[key].Total == 0 {
			delete(s.loads, key)
		}
	}
}

func (s *State) endRun(run *Run, outcome RunOutcome, endedAt time.Time) {
	delete(s.Runs, run.ID)
	s.EndsSinceListing++
	s.addLoad(run, -1)
	target := s.Targets[run.Partition]
	target.Run, target.LastRunEnd = nil, s.Position
	if job, _ := s.activeJobs.FindJob(run.Partition); job != nil && job.HasDefinition(run.Job) {
		if target.HasInheritedInputs && len(run.Inputs)+len(run.OmittedInputs)+len(outcome.Missing) > api.MaxDiscoveredInputs {
			// The job reports again those that it still needs.
			target.DiscoveredInputs, target.HasInheritedInputs = nil, false
		}
		target.DiscoveredInputs = mergeNames(target.DiscoveredInputs, outcome.Missing)
	}
	if outcome.State == api.RunCanceled && run.Replaces != nil {
		s.requeueRebuild(run.Partition)
	}
	switch {
	case outcome.State == api.RunSucceeded:
		// The scheduler decides the wants, because that needs the Evaluator.
		s.recordSuccess(target, run)
		s.recordReplacement(run)
		target.HasInheritedInputs = true
	case outcome.Reason == ReasonRequested:
		s.decideTarget(run.Partition, WantOutcome{State: api.WantCanceled, RunID: run.ID, Message: outcome.Message})
	case outcome.Reason == ReasonInputsDeleted:
		s.delayRetry(target, endedAt, min(max(2*target.RetryDelay, minDeletedInputsDelay), maxDeletedInputsDelay))
	case outcome.ConsumesAttempt() && !s.recordLostOutputs(target, run, outcome):
		s.retryOrFail(target, run, outcome, endedAt)
	}
	s.releaseTarget(run.Partition)
}

func (s *State) retryOrFail(target *Target, run *Run, outcome RunOutcome, endedAt time.Time) {
	usesAttempt := s.recordFailure(target, run, outcome)
	failureCount := target.FailedAttempts
	if !usesAttempt {
		failureCount = target.Failures[run.Worker].RunCount
	}
	delay, retries := jobspec.ComputeRetryDelay(&run.Job.Job, failureCount)
	if retries || !usesAttempt {
		s.delayRetry(target, endedAt, delay)
		return
	}
	message := FormatMessage("attempt %d, the last, failed in run %s: %s", run.Attempt, run.ID, outcome.Message)
	failure := WantOutcome{State: api.WantFailed, RunID: run.ID, Message: message}
	// A want for which the failed trace is too old gets attempts of its own.
	mayBeStale := len(run.Job.Sources)+len(run.OmittedInputs) > 0 || len(run.Inputs) > 0 && (len(s.Stale)+len(s.SourcePositions) > 0 || s.HasRemoteInputs)
	if job, _ := s.activeJobs.FindJob(run.Partition); job != nil && !job.MatchesVersion(run.Job.CodeVersion) {
		mayBeStale = true
	}
	if index := slices.IndexFunc(target.Wants, func(want *Want) bool {
		isLater := want.NeedsCurrentInstance() && want.Position > cmp.Or(run.SourcePosition, run.Position)
		return mayBeStale && isLater || want.Source == SourceStale && want.Position > run.Position
	}); index >= 0 {
		laterWants := slices.Clone(target.Wants[index:])
		target.Wants = target.Wants[:index]
		s.decideTarget(run.Partition, failure)
		s.ensureTarget(run.Partition).Wants = laterWants
		return
	}
	if run.Job.MaxAttempts == 1 && s.hasUntriedWorker(target, &run.Job, run.Worker) {
		target.DeferredFailure = &DeferredFailure{Outcome: failure, Worker: run.Worker, Job: run.Job}
		return
	}
	s.decideTarget(run.Partition, failure)
}

func (s *State) delayRetry(target *Target, endedAt time.Time, delay time.Duration) {
	target.RetryAt, target.RetryDelay, target.RetryPosition = endedAt.Add(delay), delay, s.Position
	s.Timeline.LatestStart = endedAt
}

func (s *State) advanceLeaseClock(advanced LeaseClockAdvanced) {
	for _, run := range s.Runs {
		run.advanceHeartbeatAge(advanced)
	}
	// The order of the releases decides that of the scheduler's decisions, which must be deterministic.
	for _, run := range SortByCreation(s.RevokedRuns) {
		run.advanceHeartbeatAge(advanced)
		if !run.holdsLease() {
			s.releaseRevokedRun(run)
		}
	}
	s.notifyObserver(KindScheduler, "")
}

func (r *Run) advanceHeartbeatAge(advanced LeaseClockAdvanced) {
	if !r.Renewed {
		r.HeartbeatAge += max(time.Duration(advanced.Elapsed), 0)
	}
	r.Renewed = false
}
