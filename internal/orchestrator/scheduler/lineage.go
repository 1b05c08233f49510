package scheduler

import (
	"errors"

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
	// blocked are examined again after such a change, and unfinished in the next round.
	blocked, unfinished keyQueue
}

func (s *Scheduler) resumeLineageChecks(isPollDue bool) {
	barrier := &s.barrier
	if isPollDue && barrier.check != nil && barrier.check.IsTimeDependent() && barrier.unfinished.Len() == 0 {
		barrier.check = nil
	}
	for barrier.check == nil && barrier.blocked.Len() > 0 {
		s.markDirty(barrier.blocked.pop())
	}
	if barrier.check == nil || barrier.unfinished.Len() == 0 && barrier.check.CountResults() > maxLineageResults {
		barrier.check = s.state.NewLineageCheck()
		barrier.check.AwaitsReplacement = s.awaitsReplacement
	}
	barrier.check.Budget = maxRoundLineageReads
	for barrier.unfinished.Len() > 0 {
		s.markDirty(barrier.unfinished.pop())
	}
}

// checkLineage reports whether a taint can reach a partition that is built or has all inputs. If that
// is so, or if the check is not complete, the partition is examined again later.
func (s *Scheduler) checkLineage(name string, resolution model.Resolution) (isBlocked, isComplete bool, err error) {
	blocker, err := s.barrier.check.CheckResolution(s.readPastInvalidations, name, resolution)
	if errors.Is(err, model.ErrBudgetExhausted) {
		s.barrier.unfinished.push(newPartitionKey(name))
		return true, false, nil
	}
	if blocker != "" {
		s.barrier.blocked.push(newPartitionKey(name))
	}
	return blocker != "", true, err
}
