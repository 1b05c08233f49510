package scheduler

import (
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// findCurrentEnd returns the position before which the wants of a partition, which is built or has all inputs, can use resolution.
//
// A want for which model.Want.NeedsCurrentInstance holds must reflect each source event that precedes it. It waits until the
// search for late events has passed it, and then for the rebuild of each stale instance in its lineage whose run is older than
// the want. That rebuild starts without its delay. Its run follows the want, so each partition delays a want at most once.
func (s *Scheduler) findCurrentEnd(name string, resolution model.Resolution) (api.Position, error) {
	target := s.state.Targets[name]
	wants, end := target.Wants, s.state.Position+1
	if !s.state.NeedsStaleCheck(target) {
		return end, nil
	}
	var lineage []string
	if resolution.Head.State == api.PartitionBuilt {
		lineage = []string{name}
	}
	for _, input := range resolution.Inputs {
		lineage = append(lineage, input.Partition)
	}
	// delayWantsAfter reports whether a want that needs a current instance follows position.
	delayWantsAfter := func(position api.Position) bool {
		index := slices.IndexFunc(wants, func(want *model.Want) bool { return want.Position > position && want.NeedsCurrentInstance() })
		if index >= 0 {
			end = min(end, wants[index].Position)
			s.staleWaiters.push(newPartitionKey(name))
		}
		return index >= 0
	}
	if len(lineage) > 0 && s.isSearchActive() && delayWantsAfter(s.searchedPosition) && !s.isSearchDue {
		s.isSearchDue, s.hasBacklog = true, true
	}
	if err := s.visitUnsearchedJobs(lineage, func(position api.Position) { delayWantsAfter(position) }); err != nil {
		return end, err
	}
	err := s.visitStaleInstances(lineage, func(stale string, runPosition api.Position) {
		// A site that is cut off from the deleted sources of an instance continues to use it, but only for the wants that precede such a check.
		timer := s.ensureRebuildTimer(stale)
		if delayWantsAfter(max(runPosition, timer.failedCheckPosition)) {
			timer.isAwaited, timer.nextSourceCheck, s.hasDueRebuilds = true, 0, true
		}
	})
	return end, err
}

func (s *Scheduler) isSearchActive() bool {
	return len(s.state.SourcePositions) > 0 && !s.isSearchSuspended()
}

// isSearchSuspended is true while State.Stale is full. Only the wants that depend on a job with sources then wait for the search.
func (s *Scheduler) isSearchSuspended() bool { return len(s.state.Stale) >= model.MaxStalePartitions }

// visitStaleInstances is visitLineage for the stale instances that can be rebuilt.
func (s *Scheduler) visitStaleInstances(names []string, visit func(name string, runPosition api.Position)) error {
	if len(s.state.Stale) == 0 {
		return nil
	}
	return s.visitLineage(names, func(name string, head model.PartitionHead) error {
		if stale := s.state.Stale[name]; stale == nil || !head.IsInstance(stale.RunID) {
			return nil
		}
		if job, _ := s.state.ActiveJobs().FindJob(name); job == nil {
			return nil
		}
		runPosition, err := s.readRunPosition(head)
		if err == nil {
			visit(name, runPosition)
		}
		return err
	})
}

// visitLineage searches names and their recorded inputs, also in mirrors, breadth first. After maxRoundLineageReads it visits only the stale ones that it has found.
func (s *Scheduler) visitLineage(names []string, visit func(name string, head model.PartitionHead) error) error {
	isVisited, runIDs := make(map[string]bool), make(map[string]string)
	for ; len(names) > 0; names = names[1:] {
		name, stale := names[0], s.state.Stale[names[0]]
		isWithinLimit := len(isVisited) < maxRoundLineageReads
		if isVisited[name] || stale == nil && !isWithinLimit {
			continue
		}
		isVisited[name] = true
		head, err := s.environment.Reader.ReadPartition(name)
		if model.IsNotExported(err) && runIDs[name] != "" {
			head.Inputs, err = s.environment.Reader.ReadHiddenAncestors(s.state.Realm, runIDs[name])
		}
		if err != nil && !model.IsUnreadable(err) {
			return err
		}
		s.budget -= readCost + len(head.Inputs)
		for index := 0; isWithinLimit && index < len(head.Inputs); index++ {
			input := head.Inputs[index]
			names, runIDs[input.Partition] = append(names, input.Partition), input.RunID
		}
		if err := visit(name, head); err != nil {
			return err
		}
	}
	return nil
}

func (s *Scheduler) releaseStaleWaiters() {
	for s.staleWaiters.Len() > 0 {
		s.markDirty(s.staleWaiters.pop())
	}
}
