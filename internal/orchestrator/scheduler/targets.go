package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// maxRecordedWantIDs keeps RunScheduled within the size of an event.
const maxRecordedWantIDs = 500

// candidate is a partition that needs only a slot.
type candidate struct {
	model.Resolution
	rank          *model.Rank
	outputWorkers map[string]string
	// discoveredInputs are those with which the Resolution was made.
	discoveredInputs []string
	// isOutdated is true if only acceptsOutdatedLineage permits the run.
	isOutdated bool
}

// evaluatePartition makes the decisions that a partition needs before it can run. It returns nil unless there are none.
func (s *Scheduler) evaluatePartition(name string) (ready *candidate) {
	key, v, target := newPartitionKey(name), s.ensureVertex(name), s.state.Targets[name]
	s.budget -= evaluationCost
	s.ready.remove(name)
	if s.decided[key] {
		return nil
	}
	s.timers.remove(name)
	delete(s.unresolved, name)
	decisionCount, succeeded := s.attemptStep(key, func() (err error) {
		ready, err = s.examineVertex(v, target)
		return err
	})
	if !succeeded && v.resolved != target {
		s.unresolved[name] = true
	}
	if target == nil && len(v.waiters) == 0 {
		s.setMissing(v, nil)
		s.markRecursiveInput(v, false)
		delete(s.vertices, name)
	}
	if decisionCount > 0 || !succeeded {
		return nil
	}
	return ready
}

func (s *Scheduler) examineVertex(v *vertex, target *model.Target) (*candidate, error) {
	key, isNeeded := newPartitionKey(v.name), s.updateDemand(v, target)
	if len(v.waiters) > 0 {
		if err := s.resolveInput(v); err != nil {
			return nil, err
		}
	}
	if len(v.waiters) == 0 && len(s.state.InputWants(v.name)) > 0 {
		s.unneeded.push(key)
	}
	if !isNeeded && target != nil && len(target.Wants) == 0 && target.Run != nil {
		_, err := s.revokeRun(key, target.Run, api.StreamExists,
			model.RunOutcome{State: api.RunCanceled, Reason: model.ReasonNoWants, Message: "every want for the partition has ended"})
		return nil, err
	}
	if !isNeeded || !hasWants(target) {
		return nil, nil
	}
	if overdue := s.checkDeadlines(v.name, target); len(overdue) > 0 {
		s.unresolved[v.name] = true
		return nil, s.expireWants(v.name, overdue)
	}
	if target.Run != nil {
		return nil, s.cancelUnpublishableRun(target.Run)
	}
	if target.DeferredFailure != nil {
		s.deferredFailures[v.name] = true
		return nil, nil
	}
	if s.delayForBacklog(v.name, target) {
		return nil, nil
	}
	if len(v.missing) == 0 || v.resolved != target || v.discoveredCount != len(target.DiscoveredInputs) {
		return s.resolveTarget(v, target)
	}
	if v.cycle != nil {
		s.failCycle(v.name, v.cycle)
	}
	return nil, nil
}

// cancelUnpublishableRun ends a run whose partition stream an application has sealed. The store refuses every result of its worker.
func (s *Scheduler) cancelUnpublishableRun(run *model.Run) error {
	head, err := s.environment.Reader.ReadPartition(run.Partition)
	if head.IsSealed {
		_, err = s.revokeRun(newPartitionKey(run.Partition), run, api.StreamExists,
			model.RunOutcome{State: api.RunCanceled, Reason: model.ReasonStreamSealed, Message: head.Message})
	}
	return err
}

// checkDeadlines returns the wants whose ttl has passed, and sets the partition's timer to its next deadline.
func (s *Scheduler) checkDeadlines(name string, target *model.Target) (overdue []*model.Want) {
	var deadlines []time.Time
	if target.RetryAt.After(s.environment.RealmTime) {
		deadlines = append(deadlines, target.RetryAt)
	}
	for _, want := range target.Wants {
		// The requester's message counts even if the local clock has stepped back behind the deadline.
		if want.ExpiresAt.After(s.environment.RealmTime) && !want.HasPassedDeadline {
			deadlines = append(deadlines, want.ExpiresAt)
		} else if !want.ExpiresAt.IsZero() && !s.topology.Clock.Unconfirmed {
			overdue = append(overdue, want)
		}
	}
	if len(deadlines) > 0 {
		s.timers.put(name, slices.MinFunc(deadlines, time.Time.Compare))
	}
	return overdue
}

// expireWants satisfies instead a want that is examined late, but whose partition was built in time.
func (s *Scheduler) expireWants(name string, overdue []*model.Want) error {
	head, err := s.environment.Reader.ReadPartition(name)
	var usableEnd api.Position
	if err == nil && head.State == api.PartitionBuilt {
		isBlocked, isComplete, err := s.checkLineage(name, model.Resolution{Head: head})
		if err != nil || !isComplete {
			return err
		}
		if !isBlocked {
			usableEnd, err = s.findCurrentEnd(name, model.Resolution{Head: head})
		}
		if err != nil {
			return err
		}
	}
	for _, want := range overdue {
		outcome := model.WantOutcome{State: api.WantExpired, Message: "the partition was not built within the want's ttl"}
		// After a step back of the clock, a commit time that is still ahead says nothing about the deadline.
		isCommitTimeAhead := head.Time.Sub(s.environment.RealmTime) > api.ClockTolerance
		isInTime := usableEnd > 0 && (!head.Time.After(want.ExpiresAt) || isCommitTimeAhead && head.Position < want.Position)
		if isInTime && want.Position >= usableEnd && usableEnd > s.searchedPosition && s.isSearchActive() {
			continue // The search for late events decides between the two outcomes.
		}
		if isInTime && want.Position < usableEnd {
			outcome = model.WantOutcome{State: api.WantSatisfied, RunID: head.RunID}
		}
		// A success that precedes the deadline can commit after the read of head.
		batch := s.addDecision(newPartitionKey(name))
		batch.Require(model.PartitionStream(name), head.Version)
		batch.EndWant(want.ID, outcome)
	}
	return err
}

func (s *Scheduler) resolveTarget(v *vertex, target *model.Target) (*candidate, error) {
	v.resolved, v.cycle = nil, nil
	discoveredInputs, needsCurrentInputs, err := s.listDiscoveredInputs(v.name, target)
	if err != nil {
		return nil, err
	}
	resolution, err := s.state.ActiveJobs().Resolve(s.readHead, v.name, discoveredInputs, s.state.DefinedJobs(), s.matchRealms)
	s.budget -= len(resolution.Inputs) + len(resolution.Missing)
	if err != nil || resolution.Head.Position > s.state.Position {
		// A record that the State does not include marks the partition dirty when it is applied.
		s.unresolved[v.name] = true
		return nil, err
	}
	if resolution.Failure != "" {
		s.failWants(v.name, "%s", resolution.Failure)
		return nil, nil
	}
	requested, err := s.omitOptionalInputs(v.name, target, &resolution)
	if err != nil {
		return nil, err
	}
	err = s.awaitInputs(v, target, requested)
	if len(resolution.MissingOptional) > 0 {
		v.resolved = nil // It is resolved at each evaluation, because it can run while optional inputs are missing.
	}
	if err != nil || len(resolution.Missing) > 0 {
		return nil, err
	}
	isBlocked, isComplete, err := s.checkLineage(v.name, resolution)
	isOutdated := false
	if isBlocked && isComplete && !needsCurrentInputs {
		isOutdated, err = s.acceptsOutdatedLineage(v.name, resolution)
	}
	if err != nil {
		return nil, err
	} else if isBlocked && !isOutdated {
		return nil, s.failWantsWithRetiredInput(v.name, resolution.Inputs)
	}
	currentEnd := s.state.Position + 1
	if !isOutdated {
		currentEnd, err = s.findCurrentEnd(v.name, resolution)
	}
	switch {
	case err != nil || target.Wants[0].Position >= currentEnd:
		return nil, err
	case resolution.Head.State == api.PartitionBuilt && isOutdated:
		s.satisfyWantsFromOutdatedLineage(v.name, resolution.Head.RunID)
	case resolution.Head.State == api.PartitionBuilt:
		s.endWantsBefore(v.name, currentEnd, model.WantOutcome{State: api.WantSatisfied, RunID: resolution.Head.RunID})
	case s.taintLostInputs(v.name, target, resolution.Inputs):
	case !target.RetryAt.After(s.environment.RealmTime) && s.state.FindRevokedRun(v.name) == nil:
		outputWorkers, err := s.environment.Reader.ReadOutputWorkers(s.state.Realm, resolution.Inputs)
		return &candidate{resolution, v.demand.rank, outputWorkers, discoveredInputs, isOutdated}, err
	}
	return nil, nil
}

func (s *Scheduler) matchRealms(pattern string) ([]string, error) {
	return s.topology.MatchRealms(s.state.Realm, pattern)
}

func (s *Scheduler) endWants(name string, outcome model.WantOutcome) {
	s.endWantsBefore(name, s.state.Position+1, outcome)
}

// endWantsBefore ends the wants of a partition that were created before position.
func (s *Scheduler) endWantsBefore(name string, position api.Position, outcome model.WantOutcome) {
	wants := s.state.Targets[name].Wants
	for _, want := range wants[:min(len(wants), maxRoundDecisions)] {
		if want.Position < position {
			s.endWant(s.addJobDecision(newPartitionKey(name)), want, outcome)
		}
	}
}

func (s *Scheduler) failWants(name, format string, arguments ...any) {
	s.endWants(name, model.WantOutcome{State: api.WantFailed, Message: model.FormatMessage(format, arguments...)})
}

// planRuns assigns the free slots, and then ends the deferred failures that no run can refund.
func (s *Scheduler) planRuns() {
	if len(s.ready.heaps)+len(s.deferredFailures) == 0 {
		return
	}
	capacity := s.state.NewCapacity()
	s.assignRuns(capacity)
	s.endDeferredFailures(capacity)
}

func (s *Scheduler) assignRuns(capacity *model.Capacity) {
	capacity.Excluded = s.leases.unresponsiveWorkers
	capacity.ProbeDue = s.listDueProbes()
	fullClasses := make(map[runClass]bool)
	s.budget = roundBudget
	for s.budget > 0 {
		name, class, found := s.ready.findBest(fullClasses)
		if !found {
			return
		}
		// The target is gone if its last want has ended and its key is still dirty.
		target := cmp.Or(s.state.Targets[name], &model.Target{})
		// Inputs are resolved again, because one may have been tainted while the partition was queued.
		if worker, _ := capacity.SelectWorker(class.job, class.background, target.Failures); worker == nil {
			fullClasses[class] = true
		} else if ready := s.evaluatePartition(name); ready != nil {
			s.budget -= runInputCost * len(ready.Inputs)
			s.scheduleRun(name, ready, worker, capacity)
		}
	}
	s.hasBacklog = true
}

func (s *Scheduler) scheduleRun(name string, ready *candidate, worker *model.Worker, capacity *model.Capacity) {
	target := s.state.Targets[name]
	run := &model.RunScheduled{
		Partition: name, Worker: worker.Name, WorkerUser: worker.User, Attempt: target.FailedAttempts + 1,
		Job: ready.Job.Info, Parameters: ready.Parameters, Inputs: ready.Inputs, DiscoveredInputs: ready.discoveredInputs,
		CheckedPosition: s.state.Position, Background: ready.rank.Background, WantIDsTruncated: len(target.Wants) > maxRecordedWantIDs,
		OutputWorkers: ready.outputWorkers, OmittedInputs: ready.Omitted, Warning: model.DescribeMixedVersions(ready.Inputs),
		HeartbeatInterval: api.Duration(s.config.HeartbeatInterval), LeaseTimeout: api.Duration(s.config.LeaseTimeout),
	}
	if ready.isOutdated {
		run.HasOutdatedInputs, run.CheckedPosition = true, 0 // The check for a client's want must continue through the inputs of this run.
	}
	for _, want := range target.Wants[:min(len(target.Wants), maxRecordedWantIDs)] {
		run.WantIDs = append(run.WantIDs, want.ID)
	}
	if len(run.Inputs) > 0 && len(model.Encode(run)) > api.MaxEventBytes {
		s.failWants(name, "the description of %d inputs exceeds %d bytes", len(run.Inputs), api.MaxEventBytes)
		return
	}
	batch := s.addJobDecision(newPartitionKey(name))
	batch.ScheduleRun(model.NewRunID(s.state.Realm, s.generateID()), run, ready.Head.Version)
	// This condition fails if the first want is canceled before the run is scheduled.
	batch.Require(model.KindWant.Stream(s.state.Realm, target.Wants[0].ID), target.Wants[0].Version)
	batch.Require(model.KindWorker.Stream(s.state.Realm, worker.Name), worker.Version)
	batch.Require(s.state.NameCancelStream(), s.state.CancelVersion)
	s.requestOmittedInputs(batch, run)
	s.resumeFailedWant(batch, name)
	if len(run.Inputs) > 0 {
		s.queueAncestorReport(name)
	}
	capacity.Reserve(run)
	s.leases.probeTimes[worker.Name] = s.environment.Monotonic + probeInterval
}
