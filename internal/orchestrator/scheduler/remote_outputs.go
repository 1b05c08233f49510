package scheduler

import (
	"slices"

	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// awaitsOutputs reports whether the chunks of one of inputs are still in another realm. A run would hold a slot and use its timeout meanwhile.
// After a fetch has failed, it asks the owner once for the oldest want of target. The owner then checks the output, and rebuilds it if it is lost.
func (s *wantScheduler) awaitsOutputs(v *vertex, target *model.Target, inputs []model.Input, covered coverage) (isWaiting bool, _ error) {
	if s.environment.AwaitsOutput == nil {
		return false, nil
	}
	var unrequested []string
	for _, input := range inputs {
		answer, request := s.state.FindConfirmation(input.Partition)
		if s.environment.AwaitsOutput(input) {
			isWaiting = true
			s.recordAwaitedOutput(v.name, input, covered)
		} else if s.environment.LacksOutput(input) && answer.Position < target.Wants[0].Position {
			isUnreachable, err := s.isUnreachable(partition.Realm(input.Partition))
			if err != nil {
				return false, err
			}
			isWaiting = isWaiting || !isUnreachable
			if !isUnreachable && request == nil {
				unrequested = append(unrequested, input.Partition)
			}
		}
	}
	s.requestAnswers(v, unrequested)
	if isWaiting {
		s.timers.putUnlessLater(v.name, s.environment.RealmTime.Add(inputPollInterval))
	}
	return isWaiting, nil
}

// demandOutput has the chunks of input fetched, and reports whether the realm lacks them.
func (s *schedulerCore) demandOutput(input model.Input) (isLacking bool) {
	return s.environment.AwaitsOutput != nil && (s.environment.AwaitsOutput(input) || s.environment.LacksOutput(input))
}

// listUnfetchedInputs returns the optional inputs whose chunks the realm lacks. They count as not built, as in model.Evaluator.
func (s *wantScheduler) listUnfetchedInputs(resolution *model.Resolution) (names []string) {
	for _, input := range resolution.Inputs {
		if _, isRequired := slices.BinarySearch(resolution.Required, input.Partition); !isRequired && s.demandOutput(input) {
			names = append(names, input.Partition)
		}
	}
	return names
}
