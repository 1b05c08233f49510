package model

import (
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// DecodeWant returns the want that event creates.
func DecodeWant(event api.Event) (*Want, error) {
	header, created, err := DecodeFirst[WantCreated](event, TypeWantCreated)
	if err != nil {
		return nil, err
	}
	if created.TTL > 0 {
		created.ExpiresAt = event.Time.Add(time.Duration(created.TTL))
	}
	return &Want{Header: header, WantCreated: created}, partition.Validate(created.Partition)
}

// DecodeWantOutcome returns the outcome of the event that seals a want. For a
// malformed one it returns a failure together with the error.
func DecodeWantOutcome(event api.Event) (WantOutcome, error) {
	outcome, err := Decode[WantOutcome](event)
	state, isTerminal := WantEndTypes.FindState(event.Type)
	outcome.State = state
	if !isTerminal {
		err = errUnexpected
	}
	if err != nil {
		outcome = WantOutcome{State: api.WantFailed, Message: "a malformed event sealed the want's stream"}
	}
	return outcome, err
}

func (s *State) applyWantEvent(id string, event api.Event) error {
	want := s.Wants[id]
	if want != nil {
		want.Version = event.Version
	}
	switch {
	case want == nil:
		created, err := DecodeWant(event)
		if err == nil {
			s.applyDeferredFailure(created.Partition)
			s.Wants[id], created.Requester = created, s.findRequester(created)
			s.indexWant(created)
			if s.hasOptionalInputs(created.Partition) {
				created.OptionalStart, s.Timeline.LatestStart = event.Time, event.Time
			}
			if target := s.Targets[created.Partition]; target != nil {
				target.DiscoveredInputs = mergeNames(target.DiscoveredInputs, created.DiscoveredInputs)
				target.HasInheritedInputs = target.HasInheritedInputs || len(created.DiscoveredInputs) > 0
			}
		}
		if err == nil && created.Source == SourceResume {
			delete(s.Resumptions, created.Partition)
		}
		if err == nil && created.Source == SourceInput {
			delete(s.InputFailures, created.Partition)
		}
		if err == nil && created.TTL > 0 {
			s.Timeline.LatestStart = event.Time
			s.notifyObserver(KindWant, id)
		}
		return err
	case event.Seal:
		outcome, err := DecodeWantOutcome(event)
		s.endWant(want, outcome)
		return err
	case event.Type == TypeWantDeadlinePassed:
		return applyData(event, event.Type, func(passed WantDeadlinePassed) {
			want.HasPassedDeadline, want.ExpiresAt = true, selectEarlier(passed.Deadline, event.Time)
			s.notifyObserver(KindPartition, want.Partition)
		})
	case event.Type == TypeWantCancelRequested && partition.Realm(want.Partition) != s.Realm:
		return applyData(event, event.Type, func(outcome WantOutcome) {
			want.CancelRequested = true
			s.endInputWant(want, outcome)
		})
	}
	return errUnexpected
}

// hasOptionalInputs reports whether the job of a local partition has optional inputs.
func (s *State) hasOptionalInputs(name string) bool {
	hasAny := func(job *Job) bool { return job != nil && len(job.Info.OptionalInputs) > 0 }
	if partition.Realm(name) != s.Realm || !slices.ContainsFunc(s.activeJobs, hasAny) {
		return false
	}
	job, _ := s.activeJobs.FindJob(name)
	return hasAny(job)
}

// indexWant adds want to its target and to InputWants. Wants are indexed in creation order.
func (s *State) indexWant(want *Want) {
	s.addRequesterCount(KindWant, want.Requester, 1)
	if want.Source == SourceInput && want.Outcome == nil && !want.CancelRequested {
		s.inputWants[want.Partition] = append(s.inputWants[want.Partition], want)
	}
	if want.Source == SourceConfirmation {
		s.confirmationWants[want.Partition] = want
	}
	if want.Outcome == nil && partition.Realm(want.Partition) == s.Realm {
		target := s.ensureTarget(want.Partition)
		target.Wants = append(target.Wants, want)
	}
}

func (s *State) detachWant(want *Want) {
	if target := s.Targets[want.Partition]; target != nil && want.Outcome == nil {
		target.Wants = slices.DeleteFunc(target.Wants, func(other *Want) bool { return other == want })
		s.releaseTarget(want.Partition)
	}
}

func (s *State) decideWant(want *Want, outcome WantOutcome) {
	want.Outcome = &outcome
	s.notifyObserver(KindWant, want.ID)
	s.endInputWant(want, outcome)
}

// decideTarget gives outcome to every want of a partition.
func (s *State) decideTarget(name string, outcome WantOutcome) {
	target := s.Targets[name]
	for _, want := range target.Wants {
		s.decideWant(want, outcome)
	}
	target.Wants = nil
	s.releaseTarget(name)
}

func (s *State) endWant(want *Want, outcome WantOutcome) {
	delete(s.Wants, want.ID)
	s.addRequesterCount(KindWant, want.Requester, -1)
	if want.TTL > 0 {
		s.notifyObserver(KindWant, want.ID)
	}
	s.EndsSinceListing++
	s.detachWant(want)
	s.endInputWant(want, outcome)
	s.recordConfirmation(want, outcome)
	s.recordObligation(want, outcome)
	if len(s.Wants) == 0 {
		clear(s.InputFailures)
	}
	if backfill := s.Backfills[want.BackfillID]; backfill != nil {
		if outcome.State == api.WantSatisfied {
			backfill.Progress.SatisfiedCount++
		} else {
			backfill.Progress.FailedCount++
		}
	}
}

// recordObligation notes when the partition of want, which has ended with outcome, is to be requested again.
func (s *State) recordObligation(want *Want, outcome WantOutcome) {
	isRebuild := want.Source == SourceStale || want.Source == SourceResume
	switch {
	case !want.ExpiresAt.IsZero() || partition.Realm(want.Partition) != s.Realm:
	case isRebuild && outcome.FailureKind == FailureUnresolvedInputs && partition.Realm(outcome.FailedInput) == s.Realm:
		// Nothing else would request that input again.
		s.addResumption(want, outcome, &Resumption{Position: s.Position, Tick: want.Tick})
	case outcome.AwaitedInput != "" && outcome.AwaitedInput != want.Partition:
		endsCycle := want.IsRepetition() && outcome.FailureKind == FailureCycle && outcome.FailedInput == ""
		s.addResumption(want, outcome, &Resumption{Inputs: []string{outcome.AwaitedInput}, Position: s.Position, Tick: want.Tick, EndsCycle: endsCycle})
	case (isRebuild || want.Source == SourceTaint) && outcome.State == api.WantFailed && outcome.RunID == "":
		s.addResumption(want, outcome, &Resumption{Position: s.Position, Tick: want.Tick})
	case isRebuild && outcome.State == api.WantCanceled && !outcome.Superseded && want.ConsumerBackfillID == "":
		s.requeueRebuild(want.Partition)
	}
}
