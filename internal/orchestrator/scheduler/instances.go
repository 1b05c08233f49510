package scheduler

import (
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// instanceUse is what a want can do with the valid instance of its partition.
type instanceUse int

const (
	useNow instanceUse = iota
	// useAfterPoll waits for the search for late events, for a confirmation, or for the check of the output.
	useAfterPoll
	// useAfterInputs waits for the stale inputs, whose replacement would make the instance directly stale.
	useAfterInputs
	useAfterRun
)

// classifyUse returns the use for want of the valid instance in status, and the coverage with which useNow holds.
func (s *wantScheduler) classifyUse(want *model.Want, status *model.Status) (instanceUse, coverage, error) {
	if isStored, err := s.verifyOutput(want, status.Instance); !isStored {
		return useAfterPoll, coverage{}, err
	}
	required := selectRequirement([]*model.Want{want})
	covered, mayBeStale, err := s.coverInstance(want.Partition, status, required)
	isObligation := want.IsRepetition()
	if isObligation && status.HasUnmirroredInput && !slices.ContainsFunc(status.HiddenRealms, s.topology.IsClosed) {
		// After a restore, the mirror may have yet to get the replacement that has caused the want.
		s.staleWaiters.push(newPartitionKey(want.Partition))
		return useAfterPoll, covered, err
	}
	// An explicit rebuild does not wait for further late events.
	// A want that stays open for an undelivered input is none while the rebuild_delay of a late event runs.
	isDelayed := status.HasUndeliveredInput && status.DirectStaleness < model.StaleDue && s.state.Stale[want.Partition] != nil
	isRebuild := isObligation && status.DirectStaleness >= model.StaleLate && !isDelayed
	if isRebuild && err == nil {
		var start model.PartitionHead
		start, err = s.lineage.ReadStart(want.Partition, status.Instance)
		covered.usableUntil = min(covered.usableUntil, start.Position)
	}
	switch {
	case err != nil:
		return useAfterPoll, covered, err
	case covered.meets(required) || !mayBeStale:
	case !isRebuild && status.DirectStaleness < model.StaleDue && (!required.needsCurrent || status.DirectStaleness < model.StaleLate):
		// Later wants wait behind one with useAfterInputs, and must not wait for the undelivered input.
		if isAwaited, err := s.awaitsUndeliveredInput(want, status); isAwaited || err != nil {
			return useAfterPoll, covered, err
		}
		return useAfterInputs, covered, nil
	case s.canRebuildFor(want):
		return useAfterRun, covered, nil
	default:
		covered = s.coverAnything()
	}
	if s.awaitsPolledFacts(want.Partition, &status.Verdict, covered, required) {
		return useAfterPoll, covered, nil
	}
	if isAwaited, err := s.awaitsUndeliveredInput(want, status); isAwaited || err != nil {
		return useAfterPoll, covered, err
	}
	return useNow, covered, nil
}

// canRebuildFor is false without a job, and if the sources were unreadable after want. A rebuild then waits for them instead.
func (s *wantScheduler) canRebuildFor(want *model.Want) bool {
	job, _ := s.state.ActiveJobs().FindJob(want.Partition)
	return job != nil && (want.IsRebuild() || want.Position > s.sourceProbes.getFailedPosition(want.Partition))
}

// useInstance satisfies the wants of target for which the valid instance in status suffices. If there is none,
// it returns those that need a run, or else waits for what can make the instance sufficient or directly stale.
func (s *wantScheduler) useInstance(v *vertex, target *model.Target, status *model.Status) (unserved []*model.Want, _ error) {
	satisfiedCount, needsRun, awaitsConfirmation := 0, false, false
	for _, want := range target.Wants {
		use, covered, err := s.classifyUse(want, status)
		switch {
		case err != nil || satisfiedCount == maxRoundDecisions:
			return nil, err
		case use == useNow && awaitsConfirmation && want.NeedsConfirmation():
			// An answer that is too early for an older want is so for this one.
		case use == useNow:
			isSatisfied, err := s.satisfyWant(v, want, status, covered)
			if err != nil {
				return nil, err
			}
			awaitsConfirmation = awaitsConfirmation || !isSatisfied
			if isSatisfied {
				satisfiedCount++
			}
		case use != useAfterPoll:
			unserved = append(unserved, want)
			needsRun = needsRun || use == useAfterRun
		}
	}
	switch {
	case satisfiedCount > 0:
		return nil, nil
	case needsRun:
		return unserved, nil
	case len(unserved) == 0:
		s.setMissing(v, nil)
		return nil, nil
	}
	if isDropped, err := s.hasDroppedFailedInput(v, target, status); isDropped && s.canRebuildFor(unserved[0]) || err != nil {
		return unserved, err
	}
	return nil, s.awaitStaleInputs(v, target, status, unserved)
}

// hasDroppedFailedInput reports whether the rebuild of an input of the instance in status has failed, and a run would
// not read that input. The job can have dropped it without a change of its version.
func (s *wantScheduler) hasDroppedFailedInput(v *vertex, target *model.Target, status *model.Status) (bool, error) {
	var failed []string
	for _, input := range status.Instance.Inputs {
		if _, hasFailed := s.state.FindInputFailure(target, input.Partition); hasFailed {
			failed = append(failed, input.Partition)
		}
	}
	if len(failed) == 0 {
		return false, nil
	}
	resolution, err := s.resolveRun(v.name, status, status.Instance.DiscoveredInputs)
	isDeclared := make(map[string]bool)
	for _, name := range resolution.Missing {
		isDeclared[name] = true
	}
	for _, input := range resolution.Inputs {
		isDeclared[input.Partition] = true
	}
	return err == nil && resolution.Failure == "" && slices.ContainsFunc(failed, func(name string) bool { return !isDeclared[name] }), err
}

// awaitStaleInputs requests the inputs that make the instance in status stale. If no later instance of one can be had, it satisfies wants.
func (s *wantScheduler) awaitStaleInputs(v *vertex, target *model.Target, status *model.Status, wants []*model.Want) error {
	v.required = selectRequirement(wants)
	var resolution model.Resolution
	hasFailedInput := slices.ContainsFunc(status.Instance.Inputs, func(input api.Instance) bool {
		_, hasFailed := s.state.FindInputFailure(target, input.Partition)
		return hasFailed
	})
	if v.job != nil && (len(v.job.Info.OptionalInputs) > 0 || hasFailedInput) {
		var err error
		if resolution, err = s.resolveRun(v.name, status, status.Instance.DiscoveredInputs); err != nil {
			return err
		}
	}
	covered, outdated, err := s.coverInputs(v, target, status.Instance.Inputs, resolution.Required)
	if err == nil {
		err = s.awaitInputs(v, target, outdated)
	}
	v.resolved = nil
	covered = covered.intersect(s.coverVerdict(&status.Verdict))
	if err != nil || len(outdated) > 0 || s.awaitsPolledFacts(v.name, &status.Verdict, covered, v.required) {
		return err
	}
	oldest := wants[slices.IndexFunc(wants, func(want *model.Want) bool { return want.Position == v.required.position })]
	_, err = s.satisfyWant(v, oldest, status, covered)
	return err
}

// mayReplaceInstance reports whether a run can replace the stale instance of the partition of v now.
func (s *wantScheduler) mayReplaceInstance(v *vertex, target *model.Target, status *model.Status, resolution *model.Resolution) bool {
	// A node of format version 2 would take the consumers of the replaced instance for current.
	isReady := s.topology.FormatVersion >= format.V3
	if isReady && len(resolution.Job.Spec.Sources) > 0 && s.environment.CheckSources != nil {
		var filters []api.Filter
		for _, source := range resolution.Job.Spec.Sources {
			filters = append(filters, source.NewFilter(s.state.Realm, resolution.Parameters))
		}
		isAwaited := slices.ContainsFunc(target.Wants, func(want *model.Want) bool { return !want.IsRebuild() && s.canRebuildFor(want) })
		var failure error
		isReady, failure = s.sourceProbes.poll(&s.environment, v.name, slices.DeleteFunc(filters, isUnmatchable), s.state.Position, isAwaited)
		if failure != nil {
			s.addDecision(newPartitionKey(v.name)).Add(model.StaleStream(v.name), api.AnyVersion, model.TypePartitionStale, model.PartitionStale{
				RunID: status.Instance.RunID, Reason: model.FormatMessage("its rebuild waits until its sources are readable: %v", failure),
			})
		}
	}
	if !isReady {
		s.staleWaiters.push(newPartitionKey(v.name))
	}
	return isReady
}

// awaitsTaint reports whether the partition name can neither be used nor be built before a taint has been applied to it.
func (s *wantScheduler) awaitsTaint(name string, status *model.Status) bool {
	isInvalid := status.HasInstance() && status.IsInvalid
	if !isInvalid && s.lineage.DescribeOpenTaint(name) == "" {
		return false
	}
	s.lineage.blocked.push(newPartitionKey(name))
	// A run that omits the tainted input need not wait for its owner.
	mayOmitInput := isInvalid && status.PendingRealm != "" && status.PendingRealm != s.state.Realm &&
		slices.ContainsFunc(s.state.ActiveJobs(), func(job *model.Job) bool { return len(job.Info.OptionalInputs) > 0 })
	if mayOmitInput {
		s.timers.putUnlessLater(name, s.environment.RealmTime.Add(inputPollInterval))
	}
	if isInvalid && (status.PendingRealm == "" || s.topology.IsClosed(status.PendingRealm) || mayOmitInput && s.isUnresponsive(status.PendingRealm)) {
		// No realm will announce it, or only one that is cut off. A closed realm also causes no rebuild of the other consumers.
		s.taintInvalidInstance(name, status.NeedsRebuild || slices.ContainsFunc(status.UninformedRealms, s.topology.IsClosed))
	}
	return true
}

var invalidInstanceKey = model.Key{Kind: model.KindScheduler, Name: "invalid instances"}

func (s *wantScheduler) taintInvalidInstance(name string, rebuilds bool) {
	s.staleWaiters.push(newPartitionKey(name))
	if !s.isDelayed(invalidInstanceKey) && s.countOpen(model.KindTaint) < model.MaxOpenTaints/4 {
		s.addDecision(invalidInstanceKey).CreateTaint(model.GeneratedIDPrefix+"invalid:"+s.generateID(), model.TaintCreated{
			Partition: name, Reason: "it was built from an invalid instance", NoRebuild: !rebuilds,
		})
	}
}
