package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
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
	trace            model.Trace
	replacedInputs   []api.Instance
	// hasStaleFailure is true if the last run has failed its wants, and its sources or inputs have changed since.
	hasStaleFailure bool
	// hasSubstituteInput is the result of wantScheduler.hasSubstituteInput.
	hasSubstituteInput bool
}

// evaluatePartition makes the decisions that a partition needs before it can run. It returns nil unless there are none.
func (s *wantScheduler) evaluatePartition(name string) (ready *candidate) {
	key, v, target := newPartitionKey(name), s.ensureVertex(name), s.state.Targets[name]
	s.budget -= evaluationCost
	s.ready.remove(name)
	if s.decided[key] {
		return nil
	}
	s.timers.remove(name)
	delete(s.unresolved, name)
	readBudget, isExhausted := s.lineage.Budget, false
	decisionCount, succeeded := s.attemptStep(key, func() (err error) {
		ready, err = s.examineVertex(v, target)
		if isExhausted = s.lineage.isExhausted(err); isExhausted {
			s.lineage.unfinished.push(key)
			ready = nil
			return nil
		}
		return err
	})
	s.budget -= readCost * (readBudget - s.lineage.Budget)
	if (!succeeded || isExhausted) && v.resolved != target {
		s.unresolved[name] = true
	}
	if !hasWants(target) || target.Run != nil {
		delete(s.awaitedOutputs, name)
	}
	if mayLackInputs(v.job) && !hasWants(target) && partition.Realm(name) == s.state.Realm {
		s.arrivals.candidates.push(key)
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

func (s *wantScheduler) examineVertex(v *vertex, target *model.Target) (*candidate, error) {
	key, isNeeded := newPartitionKey(v.name), s.updateDemand(v, target)
	if len(v.waiters) > 0 {
		if err := s.resolveInput(v); err != nil {
			return nil, err
		}
	}
	if len(v.waiters) == 0 && len(s.state.InputWants(v.name)) > 0 {
		s.unneeded.push(key)
	}
	if v.inherited.rank == nil && hasUnwantedRun(target) {
		batch, err := s.revokeRun(key, target.Run, api.StreamExists,
			model.RunOutcome{State: api.RunCanceled, Reason: model.ReasonNoWants, Message: "every want for the partition has ended"})
		cancelInputWants(batch, target.Wants, "the run that it was to repeat is canceled")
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
		return nil, s.cancelUselessRun(target)
	}
	if target.DeferredFailure != nil {
		s.deferredFailures[v.name] = true
		return nil, nil
	}
	if s.backlogs.delayWants(s.state, &s.topology, v.name) {
		return nil, nil
	}
	if len(v.missing) == 0 || v.resolved != target || v.discoveredCount != len(target.DiscoveredInputs) {
		return s.resolveTarget(v, target)
	}
	if v.cycle != nil {
		// The input is built after all if another realm's part of the cycle is optional.
		s.failUntilBuilt(v.name, v.cycleInput, model.InputFailure{Outcome: describeCycle(v.cycle), Position: s.state.Position + 1})
	}
	return nil, nil
}

// hasUnwantedRun reports whether target, which may be nil, has a run, and no want but for the repetition of that run.
func hasUnwantedRun(target *model.Target) bool {
	return target != nil && target.Run != nil && !slices.ContainsFunc(target.Wants, func(want *model.Want) bool { return want.PrecedingRunID != target.Run.ID })
}

// cancelRepetitionOfAttempt reports whether it has canceled the want that was to repeat the run of head, because that has left no result.
// The next attempt has such a want of its own.
func (s *wantScheduler) cancelRepetitionOfAttempt(target *model.Target, head model.PartitionHead) bool {
	hasResult := head.State == api.PartitionBuilt || head.State == api.PartitionTainted || head.IsFinalFailure()
	index := slices.IndexFunc(target.Wants, func(want *model.Want) bool { return want.PrecedingRunID != "" && want.PrecedingRunID == head.RunID })
	if hasResult || index < 0 {
		return false
	}
	cancelInputWants(s.addDecision(newPartitionKey(target.Wants[index].Partition)), target.Wants[index:index+1], "the run that it was to repeat has no result")
	return true
}

// cancelUselessRun ends a run with an invalid input, or one whose partition stream an application has sealed.
func (s *wantScheduler) cancelUselessRun(target *model.Target) error {
	run := target.Run
	outcome := model.NewTaintedOutcome("the lineage of an input")
	switch {
	case target.IsSealed:
		message := model.FormatMessage("stream %q is sealed", model.PartitionStream(run.Partition))
		outcome = model.RunOutcome{State: api.RunCanceled, Reason: model.ReasonStreamSealed, Message: message}
	case run.CheckedPosition >= s.state.LastTaintPosition || s.lineage.HasLocalTaints():
		return nil
	default:
		s.lineage.refreshMirrors(0)
		if verdict, err := s.lineage.EvaluateInputs(run.Partition, run.ListInputInstances()); err != nil || !verdict.IsInvalid {
			return err
		}
	}
	_, err := s.revokeRun(newPartitionKey(run.Partition), run, api.StreamExists, outcome)
	return err
}

// checkDeadlines returns the wants whose ttl has passed, and sets the partition's timer to its next deadline.
func (s *wantScheduler) checkDeadlines(name string, target *model.Target) (overdue []*model.Want) {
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
func (s *wantScheduler) expireWants(name string, overdue []*model.Want) error {
	s.lineage.refreshMirrors(overdue[len(overdue)-1].Position)
	status, err := s.lineage.EvaluatePartition(name)
	if err != nil {
		return err
	}
	built := status.Instance
	for _, want := range overdue {
		outcome := model.WantOutcome{State: api.WantExpired, Message: "the partition was not built within the want's ttl"}
		// After a step back of the clock, a commit time that is still ahead says nothing about the deadline.
		isCommitTimeAhead := built.Time.Sub(s.environment.RealmTime) > api.ClockTolerance
		if status.HasInstance() && (!built.Time.After(want.ExpiresAt) || isCommitTimeAhead && built.Position < want.Position) {
			outcome, err = s.decideOverdueWant(want, &status)
		}
		if err != nil {
			return err
		}
		if outcome.State != "" {
			// A success that precedes the deadline can commit after the read of the head.
			batch := s.addDecision(newPartitionKey(name))
			batch.Require(model.PartitionStream(name), status.Head.Version)
			s.endWant(batch, want, outcome)
		}
	}
	return nil
}

// decideOverdueWant returns the outcome of a want whose partition was built in time, or none while the check of its output
// or the search for late events has yet to decide it.
func (s *wantScheduler) decideOverdueWant(want *model.Want, status *model.Status) (model.WantOutcome, error) {
	expired := model.WantOutcome{State: api.WantExpired, Message: "the partition was built within the want's ttl, but is invalid"}
	if status.IsInvalid {
		return expired, nil
	}
	if isStored, err := s.verifyOutput(want, status.Instance); !isStored {
		return model.WantOutcome{}, err
	}
	use, covered, err := s.classifyUse(want, status)
	switch {
	case use == useNow:
		return s.describeOverdueSuccess(want, status, covered)
	case use == useAfterPoll && s.searcher.awaitsSearch(&status.Verdict, want.Position):
		return model.WantOutcome{}, err
	}
	expired.Message = "the partition was built within the want's ttl, but is not known to be current"
	return expired, err
}

// resolveTarget decides the wants of a partition from the result of the model.Evaluator, or finds what its run needs.
func (s *wantScheduler) resolveTarget(v *vertex, target *model.Target) (*candidate, error) {
	v.resolved, v.cycle = nil, nil
	var refreshPosition api.Position
	for _, want := range target.Wants {
		position := want.Position
		if backfill := s.state.Backfills[want.BackfillID]; backfill != nil {
			position = backfill.Position
		}
		refreshPosition = max(refreshPosition, position)
	}
	s.lineage.refreshMirrors(refreshPosition)
	status, err := s.lineage.EvaluatePartition(v.name)
	if err != nil || status.Head.Position > s.state.Position {
		// A record that the State does not include marks the partition dirty when it is applied.
		s.unresolved[v.name] = true
		return nil, err
	}
	if s.cancelRepetitionOfAttempt(target, status.Head) || s.awaitsTaint(v.name, &status) {
		return nil, nil
	}
	if isEarly, err := s.awaitsTick(v.name, target); isEarly || err != nil {
		s.setMissing(v, nil)
		return nil, err
	}
	wants := target.Wants
	if status.HasInstance() {
		if wants, err = s.useInstance(v, target, &status); len(wants) == 0 || err != nil {
			return nil, err
		}
	}
	v.required = selectRequirement(wants)
	return s.prepareRun(v, target, &status)
}

// prepareRun returns nil unless the partition of v needs only a slot.
func (s *wantScheduler) prepareRun(v *vertex, target *model.Target, status *model.Status) (*candidate, error) {
	var inherited []string
	var err error
	if target.LastRunEnd == 0 {
		inherited, err = inheritDiscoveredInputs(s.environment.Reader, s.state, v.name, &status.Instance.PartitionRecord)
	}
	ready := &candidate{rank: v.demand.rank, discoveredInputs: s.state.ListDiscoveredInputs(target, inherited...)}
	ready.hasStaleFailure = status.Head.IsFinalFailure() && status.DirectStaleness >= model.StaleLate
	if err == nil {
		ready.Resolution, err = s.resolveRun(v.name, status, ready.discoveredInputs)
	}
	if err != nil {
		return nil, err
	}
	if s.lineage.deliveries.outdatedConsumers[v.name] {
		// The parameter status follows from an earlier result for an input in transit. The next poll replaces the facts.
		s.lineage.blocked.push(newPartitionKey(v.name))
		return nil, nil
	}
	if ready.Failure != "" && ready.Job != nil && ready.Job.Spec.HasRealmPattern() && s.topologyPosition < target.Wants[len(target.Wants)-1].Position {
		// A realm may have stopped being retired between the last poll and the want.
		s.staleWaiters.push(newPartitionKey(v.name))
		return nil, nil
	}
	if ready.Failure != "" {
		s.endWants(v.name, model.WantOutcome{State: api.WantFailed, Message: ready.Failure, FailureKind: ready.FailureKind})
		return nil, nil
	}
	covered, hasInputs, err := s.collectInputs(v, target, status, &ready.Resolution)
	if err != nil || !hasInputs || s.taintLostInputs(v.name, target, ready.Inputs) {
		return nil, err
	}
	if target.RetryAt.After(s.environment.RealmTime) || s.state.FindRevokedRun(v.name) != nil {
		return nil, nil
	}
	if status.HasInstance() && !s.mayReplaceInstance(v, target, status, &ready.Resolution) {
		return nil, nil
	}
	if isWaiting, err := s.awaitsOutputs(v, target, ready.Inputs, covered); isWaiting || err != nil {
		return nil, err
	}
	if ready.hasSubstituteInput, err = s.hasSubstituteInput(ready.Inputs); err != nil {
		return nil, err
	}
	if ready.hasSubstituteInput && isRepeatedFailure(target, status) {
		s.lineage.blocked.push(newPartitionKey(v.name))
		return nil, nil
	}
	if covered, err = s.limitToAwaitedOutputs(v.name, ready.Inputs, covered); err != nil {
		return nil, err
	}
	ready.trace = model.Trace{SourcePosition: max(covered.currentUntil, 1), HasStaleInputs: covered.isStale}
	if built := status.Instance; built.RunID != "" {
		ready.trace.Replaces = &model.InstanceRecord{Instance: api.Instance{Partition: v.name, RunID: built.RunID}, Version: built.Version}
		ready.replacedInputs = built.Inputs
	}
	if ready.trace.Tick, err = s.findTick(target.Wants[0], s.lineage.ReadHead); err == nil {
		ready.outputWorkers, err = s.environment.Reader.ReadOutputWorkers(s.state.Realm, ready.Inputs)
	}
	return ready, err
}

// isRepeatedFailure reports whether only rebuilds need the partition with status, and its last failure has the trace that a run would have.
func isRepeatedFailure(target *model.Target, status *model.Status) bool {
	hasOtherWant := slices.ContainsFunc(target.Wants, func(want *model.Want) bool { return want.Source != model.SourceStale })
	return !hasOtherWant && status.Head.IsFinalFailure() && status.DirectStaleness < model.StaleLate
}

func (s *wantScheduler) resolveRun(name string, status *model.Status, discoveredInputs []string) (model.Resolution, error) {
	findJob := s.lineage.NewJobFinder(s.state.Realm, s.state.DefinedJobs())
	readHead := func(input string) (model.PartitionHead, error) { return s.readInputInstance(name, input) }
	resolution, err := s.state.ActiveJobs().ResolveRun(readHead, name, status.Head, discoveredInputs, findJob, s.matchRealms)
	s.budget -= len(resolution.Inputs) + len(resolution.Missing)
	return resolution, err
}

// collectInputs requests the inputs that the partition of v lacks, or has only outdated instances of. It reports whether it waits for none.
func (s *wantScheduler) collectInputs(v *vertex, target *model.Target, status *model.Status, resolution *model.Resolution) (_ coverage, hasInputs bool, _ error) {
	requested, err := s.omitOptionalInputs(v, target, status, resolution)
	if err != nil {
		return coverage{}, false, err
	}
	instances := model.ListInstances(resolution.Inputs)
	verdict, err := s.lineage.EvaluateInputs(v.name, instances)
	covered, outdated := s.coverVerdict(&verdict), []string(nil)
	if err == nil && (verdict.Staleness >= model.StaleLate || len(verdict.HiddenRealms) > 0) {
		covered, outdated, err = s.coverInputs(v, target, instances, resolution.Required)
	}
	if err == nil {
		err = s.awaitInputs(v, target, slices.Sorted(slices.Values(slices.Concat(requested, outdated))))
	}
	if len(resolution.MissingOptional)+len(outdated) > 0 || status.HasInstance() {
		v.resolved = nil // It is resolved at each evaluation, because it can proceed while inputs are missing.
	}
	if err != nil || len(resolution.Missing)+len(outdated) > 0 {
		return covered, false, err
	}
	covered = covered.intersect(s.coverVerdict(&model.Verdict{HasRealmPattern: resolution.Job.Spec.HasRealmPattern()}))
	// What is in transit precedes the wants, although it can arrive during the run.
	covered.isStale = covered.isStale || verdict.HasUndeliveredAncestor || verdict.HasLaggingSource || s.lineage.HasLaggingSource(resolution.Job, resolution.Parameters)
	if s.awaitsPolledFacts(v.name, &verdict, covered, v.required) {
		return covered, false, nil
	}
	if !verdict.NeedsConfirmation || v.required.confirmedPosition == 0 {
		return covered, true, nil
	}
	// The run would otherwise read an input that its owner replaces when it is asked.
	confirmed, err := s.confirmInstances(v, instances, v.required.confirmedPosition)
	if confirmed.isPending() {
		v.resolved = nil
	}
	return covered, !confirmed.isPending(), err
}

func (s *wantScheduler) endWants(name string, outcome model.WantOutcome) {
	s.endWantsBefore(name, s.state.Position+1, outcome)
}

// endWantsBefore ends the wants of a partition that were created before position.
func (s *wantScheduler) endWantsBefore(name string, position api.Position, outcome model.WantOutcome) {
	wants := s.state.Targets[name].Wants
	for _, want := range wants[:min(len(wants), maxRoundDecisions)] {
		if want.Position < position {
			s.endWant(s.addJobDecision(newPartitionKey(name)), want, outcome)
		}
	}
}

func (s *wantScheduler) failWants(name, format string, arguments ...any) {
	s.endWants(name, model.WantOutcome{State: api.WantFailed, Message: model.FormatMessage(format, arguments...)})
}

// planRuns assigns the free slots, and then ends the deferred failures that no run can refund.
func (s *wantScheduler) planRuns() {
	if len(s.ready.heaps)+len(s.deferredFailures) == 0 {
		return
	}
	capacity := s.state.NewCapacity()
	s.assignRuns(capacity)
	s.endDeferredFailures(capacity)
}

func (s *wantScheduler) assignRuns(capacity *model.Capacity) {
	capacity.Excluded = s.leases.unresponsiveWorkers
	capacity.ProbeDue = s.leases.listDueProbes()
	fullClasses := make(map[runClass]bool)
	s.budget = roundBudget
	s.lineage.Budget = maxRoundLineageReads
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

func (s *wantScheduler) scheduleRun(name string, ready *candidate, worker *model.Worker, capacity *model.Capacity) {
	target := s.state.Targets[name]
	run := &model.RunScheduled{
		Partition: name, Worker: worker.Name, WorkerUser: worker.User, Attempt: target.FailedAttempts + 1,
		Job: ready.Job.Info, Parameters: ready.Parameters, Inputs: ready.Inputs, DiscoveredInputs: ready.discoveredInputs,
		CheckedPosition: s.state.Position, Background: ready.rank.Background, WantIDsTruncated: len(target.Wants) > maxRecordedWantIDs,
		Trace: ready.trace, OutputWorkers: ready.outputWorkers, OmittedInputs: ready.Omitted, Warning: model.DescribeMixedVersions(ready.Inputs),
		HeartbeatInterval: api.Duration(s.config.HeartbeatInterval), LeaseTimeout: api.Duration(s.config.LeaseTimeout),
	}
	if len(s.topology.MayHaveFormatV2) > 0 {
		run.ReplacedInputs = ready.replacedInputs
	}
	for index, input := range run.Inputs {
		if s.topology.FormatVersion >= format.V3 && partition.Realm(input.Partition) == s.state.Realm {
			run.Inputs[index].Version = api.AnyVersion
		}
	}
	for _, want := range target.Wants[:min(len(target.Wants), maxRecordedWantIDs)] {
		run.WantIDs = append(run.WantIDs, want.ID)
	}
	key := newPartitionKey(name)
	inputWants := s.listOmittedInputWants(run, ready)
	if len(inputWants) > maxRunAppendWants {
		// The run follows in the next round, with the remaining wants.
		s.requestOmittedInputs(s.addDecision(key), inputWants[:maxRunAppendWants])
		return
	}
	decision := s.newDecision(key)
	batch := decision.Batch
	runID := model.NewRunID(s.state.Realm, s.generateID())
	batch.ScheduleRun(runID, run, ready.Head.Version)
	if batch.HasOversizedEvent() {
		s.failWants(name, "the description of %d inputs exceeds %d bytes; use shorter names, or aggregate them in two levels", len(run.Inputs), api.MaxEventBytes)
		return
	}
	s.decided[key] = s.addUnlessEmpty(decision)
	batch.Require(model.CatalogStream(s.state.Realm), s.state.CatalogVersion)
	// This condition fails if the first want is canceled before the run is scheduled.
	batch.Require(model.KindWant.Stream(s.state.Realm, target.Wants[0].ID), target.Wants[0].Version)
	batch.Require(model.KindWorker.Stream(s.state.Realm, worker.Name), worker.Version)
	batch.Require(s.state.NameCancelStream(), s.state.CancelVersion)
	s.requestOmittedInputs(batch, inputWants)
	if ready.hasSubstituteInput {
		// The replacement of that input precedes the run, so no later event would request the rebuild.
		createRebuildWant(batch, s.generateID(), model.WantCreated{Partition: name, Source: model.SourceStale, PrecedingRunID: runID})
	}
	s.resumeFailedWant(batch, name, ready.hasStaleFailure, run.Tick)
	if len(run.Inputs) > 0 {
		s.ancestors.queuePartition(name)
	}
	capacity.Reserve(run)
	s.leases.probeTimes[worker.Name] = s.environment.Monotonic + probeInterval
}
