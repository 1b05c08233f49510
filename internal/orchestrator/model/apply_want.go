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
	if outcome.State = state; !isTerminal {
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
			s.Wants[id] = created
			s.indexWant(created)
		}
		return err
	case event.Seal:
		outcome, err := DecodeWantOutcome(event)
		s.endWant(want, outcome)
		return err
	case event.Type == TypeWantCancelRequested && partition.Realm(want.Partition) != s.Realm:
		return applyData(event, event.Type, func(outcome WantOutcome) {
			want.CancelRequested = true
			s.reportToParent(want, outcome)
		})
	}
	return errUnexpected
}

// indexWant adds want to its target and its parent. Wants are indexed in creation order.
func (s *State) indexWant(want *Want) {
	isReported := want.CancelRequested || want.Outcome != nil && want.Outcome.State == api.WantSatisfied
	if parent := want.Parent(); parent != "" && !isReported {
		if s.inputWants[parent] == nil {
			s.inputWants[parent] = make(map[string]*Want)
		}
		s.inputWants[parent][want.Partition] = want
	}
	if want.Outcome == nil && partition.Realm(want.Partition) == s.Realm {
		target := s.ensureTarget(want.Partition)
		target.Wants = append(target.Wants, want)
		target.DiscoveredInputs = mergeNames(target.DiscoveredInputs, want.DiscoveredInputs)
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
	// The parent must compete in the same round for the slot that its last input has freed.
	if outcome.State == api.WantSatisfied {
		s.reportToParent(want, outcome)
	}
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
	s.detachWant(want)
	s.reportToParent(want, outcome)
	if backfill := s.Backfills[want.BackfillID]; backfill != nil {
		if outcome.State == api.WantSatisfied {
			backfill.Progress.SatisfiedCount++
		} else {
			backfill.Progress.FailedCount++
		}
	}
}

// reportToParent fails the wants of the partition that needs an input that will
// not be built. After a success the parent is examined only once no input is
// outstanding, so that a partition with many inputs does not read them again for each.
func (s *State) reportToParent(want *Want, outcome WantOutcome) {
	parent := want.Parent()
	if s.inputWants[parent][want.Partition] != want {
		return
	}
	if delete(s.inputWants[parent], want.Partition); len(s.inputWants[parent]) == 0 {
		delete(s.inputWants, parent)
		s.notifyObserver(KindPartition, parent)
	}
	if target := s.Targets[parent]; target == nil || target.Run != nil || outcome.Superseded || outcome.State == api.WantSatisfied {
		return
	}
	if outcome.FailedInput == "" {
		outcome.FailedInput = want.Partition
		outcome.Message = FormatMessage("input %s %s: %s", want.Partition, outcome.State, outcome.Message)
	}
	outcome.State = api.WantFailed
	s.decideTarget(parent, outcome)
}
