package scheduler

import (
	"slices"

	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// awaitsOutputs reports whether the chunks of one of inputs are still in another realm. A run would hold a slot and use its timeout meanwhile.
func (s *wantScheduler) awaitsOutputs(name string, inputs []model.Input) (isWaiting bool) {
	for _, input := range inputs {
		if s.environment.AwaitsOutput != nil && s.environment.AwaitsOutput(input) {
			isWaiting = true
		}
	}
	if isWaiting {
		s.timers.putUnlessLater(name, s.environment.RealmTime.Add(inputPollInterval))
	}
	return isWaiting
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
