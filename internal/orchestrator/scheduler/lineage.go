package scheduler

import (
	"errors"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

const (
	// maxRoundLineageReads bounds the instances that the lineage checks of one round read.
	maxRoundLineageReads = 1000
	// maxLineageResults bounds the results that are kept while no check is in progress.
	maxLineageResults = 50_000
)

// taintBarrier delays the partitions that a taint can reach.
type taintBarrier struct {
	// check is nil after a change of the taints.
	check *model.LineageCheck
	// relaxedCheck has AcceptsReplaced, and is replaced together with check.
	relaxedCheck *model.LineageCheck
	// blocked are examined again after such a change, and unfinished in the next round.
	blocked, unfinished keyQueue
}

func (s *Scheduler) resumeLineageChecks(isPollDue bool) {
	barrier := &s.barrier
	if isPollDue && barrier.check != nil && (barrier.check.IsTimeDependent() || barrier.relaxedCheck.IsTimeDependent()) && barrier.unfinished.Len() == 0 {
		barrier.check = nil
	}
	for barrier.check == nil && barrier.blocked.Len() > 0 {
		s.markDirty(barrier.blocked.pop())
	}
	if barrier.check == nil || barrier.unfinished.Len() == 0 && max(barrier.check.CountResults(), barrier.relaxedCheck.CountResults()) > maxLineageResults {
		barrier.check = s.state.NewLineageCheck()
		barrier.check.AwaitsReplacement = s.awaitsReplacement
		barrier.relaxedCheck = s.state.NewLineageCheck()
		barrier.relaxedCheck.AwaitsReplacement = s.awaitsReplacement
		// A closed realm rebuilds nothing, so what is built from its outdated instances would stay so.
		barrier.relaxedCheck.AcceptsReplaced = func(owner string) bool { return !s.topology.IsClosed(owner) }
	}
	barrier.check.Budget, barrier.relaxedCheck.Budget = maxRoundLineageReads, maxRoundLineageReads
	for barrier.unfinished.Len() > 0 {
		s.markDirty(barrier.unfinished.pop())
	}
}

// checkLineage reports whether a taint can reach a partition that is built or has all inputs. If that
// is so, or if the check is not complete, the partition is examined again later.
func (s *Scheduler) checkLineage(name string, resolution model.Resolution) (isBlocked, isComplete bool, err error) {
	return s.runLineageCheck(s.barrier.check, name, resolution)
}

// acceptsOutdatedLineage reports whether a partition that checkLineage has blocked can serve its wants without model.Want.NeedsCurrentInstance.
// That is so if its ancestors are merely replaced, as after a late event. It is rebuilt once the other realm has applied that.
func (s *Scheduler) acceptsOutdatedLineage(name string, resolution model.Resolution) (bool, error) {
	target := s.state.Targets[name]
	if target.AwaitsCurrentInputs || !slices.ContainsFunc(target.Wants, func(want *model.Want) bool { return !want.NeedsCurrentInstance() }) {
		return false, nil
	}
	isBlocked, _, err := s.runLineageCheck(s.barrier.relaxedCheck, name, resolution)
	return !isBlocked && err == nil, err
}

// satisfyWantsFromOutdatedLineage satisfies the wants for which acceptsOutdatedLineage holds.
func (s *Scheduler) satisfyWantsFromOutdatedLineage(name, runID string) {
	endedCount := 0
	for _, want := range s.state.Targets[name].Wants {
		if !want.NeedsCurrentInstance() && endedCount < maxRoundDecisions {
			s.endWant(s.addJobDecision(newPartitionKey(name)), want, model.WantOutcome{State: api.WantSatisfied, RunID: runID})
			endedCount++
		}
	}
}

func (s *Scheduler) runLineageCheck(check *model.LineageCheck, name string, resolution model.Resolution) (isBlocked, isComplete bool, err error) {
	blocker, err := check.CheckResolution(s.readPastInvalidations, name, resolution)
	if errors.Is(err, model.ErrBudgetExhausted) {
		s.barrier.unfinished.push(newPartitionKey(name))
		return true, false, nil
	}
	if blocker != "" {
		s.barrier.blocked.push(newPartitionKey(name))
	}
	return blocker != "", true, err
}
