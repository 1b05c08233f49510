package model

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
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

// maxInputAnswers bounds the answers that the State keeps. If one is evicted, the input is requested again.
const maxInputAnswers = 32_768

// InputAnswer describes the satisfied wants for an input. Its owner had nothing more recent to offer then,
// so the earlier wants of its consumers use the input although it may be stale.
type InputAnswer struct {
	// Position is that of the last such want, and CurrentPosition that of the last one with NeedsCurrentInstance.
	Position, CurrentPosition api.Position
	RunID                     string
	// SearchedPosition and IsStale are those of the want at CurrentPosition and of its outcome.
	SearchedPosition api.Position
	IsStale          bool
}

// FindInputAnswer returns the zero value if the State has no answer for input.
func (s *State) FindInputAnswer(input string) InputAnswer { return s.inputAnswers[input] }

func (s *State) recordInputAnswer(want *Want, outcome WantOutcome) {
	answer := s.inputAnswers[want.Partition]
	answer.Position = max(answer.Position, want.Position)
	answer.RunID = outcome.RunID
	// Another realm treats every imported want as one with NeedsCurrentInstance.
	if isRemote := partition.Realm(want.Partition) != s.Realm; (want.NeedsCurrent || isRemote) && want.Position > answer.CurrentPosition {
		answer.CurrentPosition = want.Position
		answer.SearchedPosition = want.SearchedPosition
		answer.IsStale = outcome.Stale || outcome.Unconfirmed || isRemote && !outcome.IsEvaluated
	}
	s.inputAnswers[want.Partition] = answer
	if len(s.inputAnswers) > maxInputAnswers {
		evictOlderHalf(s.inputAnswers, func(answer InputAnswer) api.Position { return answer.Position })
	}
}

func evictOlderHalf[T any](items map[string]T, readPosition func(T) api.Position) {
	names := slices.SortedFunc(maps.Keys(items), func(first, second string) int {
		return cmp.Or(cmp.Compare(readPosition(items[first]), readPosition(items[second])), cmp.Compare(first, second))
	})
	for _, name := range names[:len(names)/2] {
		delete(items, name)
	}
}

// Resumption is the obligation to repeat a want that has failed without a run of its own, once the cause is gone.
// Only that repetition and a run end it: another want can end without a run.
type Resumption struct {
	ResumptionCause
	// Inputs has one name, or none for a rebuild that the jobs or the mirrored realms have failed.
	// Format version 2 stored other partitions too, with several inputs and a RunID.
	Inputs   []string
	RunID    string
	Position api.Position
	// Tick is that of the failed want.
	Tick *TickTrace `json:",omitempty"`
	// EndsCycle is true for a rebuild whose input closes a cycle, which a change of the jobs can remove too.
	EndsCycle bool `json:",omitempty"`
}

// InputWants returns the undecided wants that the scheduler has created for a missing input. There is
// one, unless a scheduler of format version 1 has created one per parent. The caller must not modify the result.
func (s *State) InputWants(input string) []*Want { return s.inputWants[input] }

// FindInputFailure returns the failure of input if target was waiting for inputs, with its oldest want, when it occurred.
func (s *State) FindInputFailure(target *Target, input string) (failure InputFailure, found bool) {
	failure, found = s.InputFailures[input]
	return failure, found && target != nil && len(target.Wants) > 0 && max(target.Wants[0].Position, target.LastRunEnd) < failure.Position
}

// ListDiscoveredInputs returns the inputs of target that its job does not declare, and those in inherited. Until its first run has ended, and while its oldest
// want is that of a taint since the last run, the job may no longer need them. One that has failed is then omitted, for the job to report it again.
func (s *State) ListDiscoveredInputs(target *Target, inherited ...string) []string {
	return slices.DeleteFunc(mergeNames(target.DiscoveredInputs, inherited), func(input string) bool {
		_, hasFailed := s.FindInputFailure(target, input)
		return hasFailed && (target.LastRunEnd == 0 || target.FindNewRebuildWant() == target.Wants[0])
	})
}

// FindNewRebuildWant returns the first want that has requested a rebuild of the partition since its last run ended, or nil.
func (t *Target) FindNewRebuildWant() *Want {
	for _, want := range t.Wants {
		if want.IsRebuild() && want.Position > t.LastRunEnd {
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
	if outcome.Superseded {
		return
	}
	if outcome.State == api.WantSatisfied {
		s.recordInputAnswer(want, outcome)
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
