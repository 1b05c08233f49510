package scheduler

import (
	"cmp"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

const (
	// maxReservingConsumers bounds the consumers whose inputs one round reads, and maxVisitedConsumers those that it selects them from.
	maxReservingConsumers = 8
	maxVisitedConsumers   = 10_000
)

// reserveInputsOfWaitingConsumers delays the rebuild of each stale ancestor that was built since a consumer has waited, while a run works
// toward another input of that consumer. Otherwise continuous arrivals would keep a consumer of many inputs from ever having all of them.
// The delay ends with those runs, so a consumer that cannot progress reserves nothing.
func (s *Scheduler) reserveInputsOfWaitingConsumers() error {
	for _, name := range s.listProgressingConsumers() {
		target := s.state.Targets[name]
		resolution, err := s.state.ActiveJobs().Resolve(s.readHead, name, s.state.ListDiscoveredInputs(target), s.state.DefinedJobs(), s.matchRealms)
		if err != nil {
			continue // The evaluation of the consumer reports it.
		}
		var inputs []string
		for _, input := range resolution.Inputs {
			inputs = append(inputs, input.Partition)
		}
		if err := s.visitStaleInstances(inputs, func(stale string, runPosition api.Position) {
			if runPosition > s.findFirstWantPosition(name) {
				s.ensureRebuildTimer(stale).reservedUntil = s.environment.Monotonic + consumerGracePeriod
			}
		}); err != nil {
			return err
		}
	}
	return nil
}

// findFirstWantPosition returns the position of the oldest want of a partition, which must have one.
func (s *Scheduler) findFirstWantPosition(name string) api.Position {
	return s.state.Targets[name].Wants[0].Position
}

// listProgressingConsumers returns the partitions with the oldest wants among those that wait for a live run, directly or indirectly.
func (s *Scheduler) listProgressingConsumers() (names []string) {
	var queue []*vertex
	for _, run := range model.SortByCreation(s.state.Runs) {
		if v := s.vertices[run.Partition]; v != nil {
			queue = append(queue, v)
		}
	}
	isVisited := make(map[*vertex]bool)
	for ; len(queue) > 0 && len(isVisited) < maxVisitedConsumers; queue = queue[1:] {
		previousCount := len(queue)
		for waiter := range queue[0].waiters {
			if !isVisited[waiter] && hasWants(s.state.Targets[waiter.name]) {
				isVisited[waiter] = true
				names, queue = append(names, waiter.name), append(queue, waiter)
			}
		}
		slices.SortFunc(queue[previousCount:], func(first, second *vertex) int { return cmp.Compare(first.name, second.name) })
	}
	slices.SortFunc(names, func(first, second string) int {
		return cmp.Compare(s.findFirstWantPosition(first), s.findFirstWantPosition(second))
	})
	return names[:min(len(names), maxReservingConsumers)]
}
