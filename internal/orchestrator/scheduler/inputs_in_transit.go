package scheduler

import (
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/jobspec"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// A run waits for the chunks of a responsive owner's instance, but for one transfer of each input, and for an
// optional input only until optional_after. The instance then counts as undelivered, so the run reads the one that is held.

// maxAwaitedInstances bounds the instances of one input in schedulerCore.awaitedOutputs.
const maxAwaitedInstances = 16

// awaitedOutput says that a run has waited for the chunks of Input until the State was at position. Its inputs then had currentUntil in their coverage.
type awaitedOutput struct {
	model.Input
	position, currentUntil api.Position
}

// transit names an instance whose chunks the realm lacks, and a local partition that needs it.
type transit struct {
	consumer string
	instance api.Instance
}

type transitResult struct {
	input     model.Input
	isOverdue bool
}

// isOverdueTransit reports whether the realm lacks the chunks of input, and consumer no longer waits for them.
func (d *deliveryTracker) isOverdueTransit(consumer string, input model.Input) bool {
	core, key := d.core, transit{consumer, input.Instance}
	isLacking := core.environment.LacksOutput != nil && core.environment.LacksOutput(input)
	isOverdue := isLacking && (core.hasAwaitedOutput(consumer, input.Partition) || core.isOverdueOptionalInput(consumer, input.Partition)) && core.demandOutput(input)
	if previous, isKnown := d.transits[key]; isKnown && previous.isOverdue != isOverdue {
		d.outdatedConsumers[consumer] = true
	} else if isLacking {
		d.transits[key] = transitResult{input, isOverdue}
	} else {
		delete(d.transits, key)
	}
	return isOverdue
}

// recordAwaitedOutput also keeps the fetch of the first awaited instance of that input running, which a later record would end.
func (s *schedulerCore) recordAwaitedOutput(consumer string, input model.Input, covered coverage) {
	if s.awaitedOutputs[consumer] == nil {
		s.awaitedOutputs[consumer] = make(map[string][]awaitedOutput)
	}
	awaited := s.awaitedOutputs[consumer][input.Partition]
	if len(awaited) == 0 || awaited[len(awaited)-1].RunID != input.RunID {
		awaited = append(awaited, awaitedOutput{})
	}
	awaited[len(awaited)-1] = awaitedOutput{input, s.state.Position, covered.currentUntil}
	awaited = slices.DeleteFunc(awaited, func(earlier awaitedOutput) bool { return s.precedesWants(consumer, earlier) })
	if len(awaited) > maxAwaitedInstances {
		awaited = slices.Delete(awaited, 1, 2)
	}
	s.awaitedOutputs[consumer][input.Partition] = awaited
	s.demandOutput(awaited[0].Input)
}

// hasAwaitedOutput reports whether the realm holds an instance of input for which the next run of consumer has waited.
func (s *schedulerCore) hasAwaitedOutput(consumer, input string) bool {
	return slices.ContainsFunc(s.awaitedOutputs[consumer][input], func(awaited awaitedOutput) bool {
		return !s.precedesWants(consumer, awaited) && !s.environment.LacksOutput(awaited.Input)
	})
}

// limitToAwaitedOutputs returns covered, which is that of the latest instances, for a run of consumer that reads an awaited
// predecessor among inputs. A want that follows what this reflects waits for another transfer.
func (s *wantScheduler) limitToAwaitedOutputs(consumer string, inputs []model.Input, covered coverage) (coverage, error) {
	for _, input := range inputs {
		awaited := s.awaitedOutputs[consumer][input.Partition]
		index := slices.IndexFunc(awaited, func(candidate awaitedOutput) bool { return candidate.RunID == input.RunID })
		if index < 0 || s.isUnresponsive(partition.Realm(input.Partition)) {
			continue
		}
		if latest, err := s.lineage.ReadLatestInstance(input.Partition); err != nil {
			return covered, err
		} else if latest.RunID != input.RunID {
			covered.currentUntil = min(covered.currentUntil, awaited[index].currentUntil)
		}
	}
	return covered, nil
}

// precedesWants reports whether every want of consumer that has waited for awaited has ended.
func (s *schedulerCore) precedesWants(consumer string, awaited awaitedOutput) bool {
	target := s.state.Targets[consumer]
	return !hasWants(target) || awaited.position < target.Wants[0].Position
}

// isOverdueOptionalInput reports whether consumer has wants whose optional_after has passed, and does not require input.
func (s *schedulerCore) isOverdueOptionalInput(consumer, input string) bool {
	target := s.state.Targets[consumer]
	if !hasWants(target) || slices.Contains(target.DiscoveredInputs, input) {
		return false
	}
	job, values := s.state.ActiveJobs().FindJob(consumer)
	// The want that repeats a run with a held input shows that the partition has waited already.
	hasWaited := slices.ContainsFunc(target.Wants, func(want *model.Want) bool { return want.PrecedingRunID != "" })
	if job == nil || len(job.Info.OptionalInputs) == 0 || !hasWaited && !s.hasPassed(computeOptionalDeadline(target, job)) {
		return false
	}
	scope := jobspec.InputScope{Job: job.Spec, Realm: s.state.Realm, Values: values, MatchRealms: func(pattern string) ([]string, error) {
		owner := partition.Realm(input)
		return slices.DeleteFunc([]string{owner}, func(string) bool { return !api.MatchRealm([]string{pattern}, owner) }), nil
	}}
	return !slices.ContainsFunc(job.Info.Inputs, func(template string) bool {
		required, _ := scope.ExpandInputs([]string{template}) // A pattern that does not match the owner is an error.
		return slices.Contains(required, input)
	})
}
