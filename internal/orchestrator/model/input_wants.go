package model

import (
	"slices"

	"github.com/kolvana/realmlog/api"
)

// maxInputFailures bounds State.InputFailures. If one is evicted before the scheduler has acted on it, the input is requested again.
const maxInputFailures = 8192

// InputFailure says that the last want for an input has failed, expired or been canceled. The State keeps it because
// only the scheduler knows the waiting partitions, and the next scheduler must fail their wants after a failover.
type InputFailure struct {
	// Outcome is that of the earlier wants that need the input.
	Outcome  WantOutcome
	Position api.Position
}

// InputWants returns the undecided wants that the scheduler has created for a missing input. There is
// one, unless a scheduler of format version 1 has created one per parent. The caller must not modify the result.
func (s *State) InputWants(input string) []*Want { return s.inputWants[input] }

// FindInputFailure returns the failure of input if target was waiting for inputs, with its oldest want, when it occurred.
func (s *State) FindInputFailure(target *Target, input string) (failure InputFailure, found bool) {
	failure, found = s.InputFailures[input]
	return failure, found && target != nil && len(target.Wants) > 0 && max(target.Wants[0].Position, target.LastRunEnd) < failure.Position
}

// ListDiscoveredInputs returns the inputs of target that its job does not declare. Until its first run has ended, and while its oldest
// want is that of a taint since the last run, the job may no longer need them. One that has failed is then omitted, for the job to report it again.
func (s *State) ListDiscoveredInputs(target *Target) []string {
	return slices.DeleteFunc(slices.Clone(target.DiscoveredInputs), func(input string) bool {
		_, hasFailed := s.FindInputFailure(target, input)
		return hasFailed && (target.LastRunEnd == 0 || target.FindNewRebuildWant() == target.Wants[0])
	})
}

// FindNewRebuildWant returns the first want with which a taint has requested the partition since its last run ended, or nil.
func (t *Target) FindNewRebuildWant() *Want {
	for _, want := range t.Wants {
		if want.Source == SourceTaint && want.Position > t.LastRunEnd {
			return want
		}
	}
	return nil
}

// endInputWant records the outcome of want if it is among InputWants.
func (s *State) endInputWant(want *Want, outcome WantOutcome) {
	wants := s.inputWants[want.Partition]
	index := slices.Index(wants, want)
	if index < 0 {
		return
	}
	s.inputWants[want.Partition] = slices.Delete(wants, index, index+1)
	if len(wants) == 1 {
		delete(s.inputWants, want.Partition)
	}
	s.notifyObserver(KindPartition, want.Partition)
	if outcome.Superseded || outcome.State == api.WantSatisfied {
		return
	}
	if outcome.FailedInput == "" {
		outcome.FailedInput = want.Partition
		outcome.Message = FormatMessage("input %s %s: %s", want.Partition, outcome.State, outcome.Message)
	}
	outcome.State = api.WantFailed
	s.InputFailures[want.Partition] = InputFailure{Outcome: outcome, Position: s.Position}
	if len(s.InputFailures) > maxInputFailures {
		evictOlderHalf(s.InputFailures, func(failure InputFailure) api.Position { return failure.Position })
	}
}
