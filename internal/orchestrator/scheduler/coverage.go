package scheduler

import (
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// A want evaluates at its own position: only the staleness that can precede it makes it wait. A run that it causes
// follows that position, so each partition in its lineage delays it at most once, however many events arrive later.

// requirement is what a want demands of its partition's instance, and of each input of the run that builds it.
type requirement struct {
	// position and createdAt are those of the want.
	position  api.Position
	createdAt time.Time
	// needsCurrent is model.Want.NeedsCurrentInstance.
	needsCurrent bool
	// confirmedPosition is that of the oldest want with model.Want.NeedsConfirmation, or 0.
	confirmedPosition api.Position
}

// selectRequirement returns that of the oldest want which needs a current instance, or else of the oldest one.
func selectRequirement(wants []*model.Want) requirement {
	index := slices.IndexFunc(wants, (*model.Want).NeedsCurrentInstance)
	selected := wants[max(index, 0)]
	required := requirement{position: selected.Position, createdAt: selected.CreatedAt, needsCurrent: index >= 0}
	if index := slices.IndexFunc(wants, (*model.Want).NeedsConfirmation); index >= 0 {
		required.confirmedPosition = wants[index].Position
	}
	return required
}

// coverage says which requirements a set of valid instances meets.
type coverage struct {
	// currentUntil is the last position for a requirement with needsCurrent, and usableUntil for any other.
	currentUntil, usableUntil api.Position
	// isStale is true if an instance lacks something that precedes currentUntil, because nothing better is available.
	isStale bool
}

func (c coverage) meets(required requirement) bool {
	if required.needsCurrent {
		return required.position <= c.currentUntil
	}
	return required.position <= c.usableUntil
}

func (c coverage) intersect(other coverage) coverage {
	return coverage{min(c.currentUntil, other.currentUntil), min(c.usableUntil, other.usableUntil), c.isStale || other.isStale}
}

// coverVerdict returns the coverage of a fresh trace with the lineage of verdict. It ends where the polled facts do.
func (s *wantScheduler) coverVerdict(verdict *model.Verdict) coverage {
	result := coverage{currentUntil: s.state.Position, usableUntil: s.state.Position, isStale: verdict.HasUnmirroredInput}
	for _, key := range verdict.SourceJobs {
		result.currentUntil = min(result.currentUntil, s.searcher.findJobPosition(key))
	}
	if len(verdict.HiddenRealms) > 0 {
		result.currentUntil = min(result.currentUntil, s.searcher.findSearchedPosition())
	}
	if verdict.HasRealmPattern {
		result.currentUntil = min(result.currentUntil, s.topologyPosition)
	}
	return result
}

// coverInstance returns the coverage of the valid instance of the partition name, and whether a later one could have more.
//
// That is so if the instance is stale. It is also so if a late event of this realm can have reached its
// hidden lineage. Only the owner can tell, which it does by its answer to a want that follows the event's mark.
func (s *wantScheduler) coverInstance(name string, status *model.Status, required requirement) (_ coverage, mayBeStale bool, err error) {
	fresh, isStale := s.coverVerdict(&status.Verdict), status.Staleness >= model.StaleLate
	if !isStale && (len(status.HiddenRealms) == 0 || s.state.LastStalePosition == 0 || !fresh.meets(required)) {
		return fresh, false, nil
	}
	// The trace of another realm's instance has positions of another log.
	var start model.PartitionHead
	if partition.Realm(name) == s.state.Realm {
		start, err = s.lineage.ReadStart(name, status.Instance)
	}
	result := coverage{currentUntil: start.SourcePosition, usableUntil: s.state.Position, isStale: start.HasStaleInputs || fresh.isStale}
	if status.Staleness >= model.StaleDue {
		result.usableUntil = start.Position
	}
	if answer := s.state.FindInputAnswer(name); !isStale && partition.Realm(name) != s.state.Realm {
		result.currentUntil = answer.SearchedPosition
		result.isStale = answer.IsStale
	}
	if !isStale && !result.isStale && result.currentUntil >= s.state.LastStalePosition {
		return fresh, false, err
	}
	return result, true, err
}

// coverInput is coverInstance for an input of a partition with required. It reports whether that must wait for another instance.
func (s *wantScheduler) coverInput(name string, status *model.Status, required requirement) (_ coverage, isOutdated bool, _ error) {
	result, mayBeStale, err := s.coverInstance(name, status, required)
	if err != nil || !mayBeStale || result.meets(required) {
		return result, false, err
	}
	owner, answer := partition.Realm(name), s.state.FindInputAnswer(name)
	result.usableUntil = max(result.usableUntil, answer.Position)
	if answer.CurrentPosition > result.currentUntil && (owner == s.state.Realm || status.Staleness >= model.StaleLate) {
		result.currentUntil = answer.CurrentPosition
		// Another realm may have answered before it had the late event of this one. After a restore, a later instance can have older inputs.
		result.isStale = answer.IsStale || owner != s.state.Realm || answer.RunID != status.Instance.RunID
	}
	if result.meets(required) {
		return result, false, nil
	}
	isUnreachable, err := s.isUnreachable(owner)
	return s.coverAnything(), !isUnreachable, err
}

// coverAnything returns the coverage of a stale instance that no want can have replaced now.
func (s *wantScheduler) coverAnything() coverage {
	return coverage{currentUntil: s.state.Position, usableUntil: s.state.Position, isStale: true}
}

// isUnreachable reports whether owner is another realm that would not answer a request now.
func (s *wantScheduler) isUnreachable(owner string) (bool, error) {
	if owner == s.state.Realm {
		return false, nil
	}
	if s.isUnresponsive(owner) {
		return true, nil
	}
	_, err := s.topology.CheckDelivery(s.environment.Reader, s.state.Realm, owner)
	if api.CodeOf(err) == api.CodeFailedPrecondition || model.IsUnreadable(err) {
		return true, nil
	}
	return false, err
}

// coverInputs returns the coverage of the instances that the partition of v reads, and the inputs to wait for instead.
// It does not wait for one that is not among requiredNames once that has failed, or after the job's optional_after.
func (s *wantScheduler) coverInputs(v *vertex, target *model.Target, inputs []api.Instance, requiredNames []string) (result coverage, outdated []string, _ error) {
	result = coverage{currentUntil: s.state.Position, usableUntil: s.state.Position}
	for _, input := range inputs {
		status, err := s.lineage.EvaluatePartition(input.Partition)
		if model.IsUnreadable(err) {
			// An input that is not exported is hidden lineage, and no answer of its owner says that it is current.
			result.isStale = result.isStale || model.IsNotExported(err)
			continue
		}
		covered, isOutdated := s.coverAnything(), false
		if err == nil && status.IsUsable() {
			covered, isOutdated, err = s.coverInput(input.Partition, &status, v.required)
		} else if err == nil {
			var isUnreachable bool
			isUnreachable, err = s.isUnreachable(partition.Realm(input.Partition))
			isOutdated = !isUnreachable
		}
		if err != nil {
			return result, nil, err
		}
		if isOutdated && s.awaitsOutdatedInput(v, target, input.Partition, requiredNames) {
			outdated = append(outdated, input.Partition)
		}
		result = result.intersect(covered)
	}
	if len(outdated) > 0 {
		// No event says that an owner is cut off.
		s.timers.putUnlessLater(v.name, s.environment.RealmTime.Add(inputPollInterval))
	}
	slices.Sort(outdated)
	return result, outdated, nil
}

func (s *wantScheduler) awaitsOutdatedInput(v *vertex, target *model.Target, input string, requiredNames []string) bool {
	if _, isRequired := slices.BinarySearch(requiredNames, input); isRequired || v.job == nil {
		return true
	}
	_, hasFailed := s.state.FindInputFailure(target, input)
	return !hasFailed && (len(v.job.Info.OptionalInputs) == 0 || !s.hasPassed(computeOptionalDeadline(target, v.job)))
}

// awaitsPolledFacts reports whether a partition with the lineage of verdict must wait, because required follows
// the search for late events or an unconfirmed taint. The next pass of the search, or the next poll, examines it again.
func (s *wantScheduler) awaitsPolledFacts(name string, verdict *model.Verdict, covered coverage, required requirement) bool {
	realm, taintPosition := s.lineage.FindUnconfirmedTaint(*verdict)
	awaitsConfirmation := required.needsCurrent && realm != "" && taintPosition < required.position && !s.isUnresponsive(realm)
	if s.topology.FormatVersion >= format.V3 && s.hasConfirmationTimedOut(required.createdAt) {
		awaitsConfirmation = false
	}
	if covered.meets(required) && !awaitsConfirmation {
		return false
	}
	s.staleWaiters.push(newPartitionKey(name))
	if s.searcher.awaitsSearch(verdict, required.position) {
		s.searcher.requestPass()
	}
	return true
}

// describeSuccess returns the outcome of want, whose requirement the instance in status meets with covered.
func (s *wantScheduler) describeSuccess(want *model.Want, status *model.Status, covered coverage, confirmed confirmationResult) model.WantOutcome {
	_, _, isImported := model.SplitImportedID(want.ID)
	outcome := model.WantOutcome{State: api.WantSatisfied, RunID: status.Instance.RunID, IsEvaluated: isImported}
	isStale, isIncomplete := status.Staleness >= model.StaleLate, covered.isStale && want.NeedsCurrentInstance()
	outcome.Stale = status.Staleness&model.StaleVersion != 0 || isStale && (isIncomplete || !want.NeedsCurrentInstance())
	realm, _ := s.lineage.FindUnconfirmedTaint(status.Verdict)
	outcome.Unconfirmed = realm != "" || status.HasUnmirroredInput || !isStale && isIncomplete && len(status.HiddenRealms) > 0
	outcome.Stale = outcome.Stale || confirmed.isStale || status.HasWithdrawnInput
	outcome.Unconfirmed = outcome.Unconfirmed || confirmed.isUnconfirmed || status.HasLaggingSource || status.HasUnmirroredOmission
	switch {
	case outcome.Stale && isImported:
		// The reason can name a stream or a partition that the requester may not know.
		outcome.Message = "the instance is stale"
	case outcome.Stale && status.Reason != "":
		outcome.Message = model.FormatMessage("the instance is stale: %s", status.Reason)
	case confirmed.isStale:
		outcome.Message = "the instance is stale: another realm says so of an instance in its lineage"
	case outcome.Stale:
		outcome.Message = "the instance is stale: it lacks an optional input that was built, and whose rebuild has failed"
	case status.HasLaggingSource:
		outcome.Message = "a realm among the sources in its lineage is cut off or catching up, so the instance may lack its events"
	case status.HasUnmirroredOmission:
		outcome.Message = "its lineage omits an optional input that may be built, because the mirror of that input is incomplete"
	case outcome.Unconfirmed:
		outcome.Message = "another realm has not confirmed that no taint or late event reaches its part of the lineage"
	}
	return outcome
}
