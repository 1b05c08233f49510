package scheduler

import (
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// The work of a round is counted in units of about a microsecond, so that an urgent want waits only for a short round.
const (
	// roundBudget applies to the evaluations of a round, and again to its assignments.
	roundBudget    = 8192
	evaluationCost = 16
	readCost       = 8
	// runInputCost is that of encoding, storing and folding one input of a run.
	runInputCost = 4
	edgesPerUnit = 8

	// maxCachedHeads holds the inputs of several runs with the most inputs.
	maxCachedHeads = 16_384
)

func newPartitionKey(name string) model.Key { return model.Key{Kind: model.KindPartition, Name: name} }

// evaluateChanges ends decided wants and evaluates pending partitions, each best first, within the budget of a round.
func (s *Scheduler) evaluateChanges() {
	s.enqueueChanges()
	for count := 0; s.decidedWants.Len() > 0 && count < maxRoundDecisions; count++ {
		key := model.Key{Kind: model.KindWant, Name: s.decidedWants.popName()}
		if want := s.state.Wants[key.Name]; want != nil && !s.isDelayed(key) {
			s.attemptStep(key, func() error {
				outcome, err := s.awaitOmittedInputs(want.Partition, *want.Outcome)
				s.endWant(s.addDecision(key), want, outcome)
				return err
			})
		}
	}
	s.budget = roundBudget
	for s.budget > 0 && s.hasPendingPartitions() {
		if s.pending.Len() == 0 {
			s.cancelUnneededInput(s.unneeded.pop().Name)
			continue
		}
		name := s.pending.popName()
		if ready := s.evaluatePartition(name); ready != nil {
			s.ready.add(name, ready.Job, ready.rank, s.state.Targets[name].Failures)
		}
	}
}

func (s *Scheduler) hasPendingPartitions() bool {
	return s.pending.Len() > 0 || s.unneeded.Len() > 0 && len(s.unresolved) == 0
}

// enqueueChanges moves the dirty keys and the due timers into the queues that are ordered by rank.
func (s *Scheduler) enqueueChanges() {
	clear(s.remoteHeads)
	clear(s.failureHistories)
	if s.hasJobChange {
		s.hasJobChange, s.ready = false, readyQueues{}
		for _, v := range s.vertices {
			v.resolved = nil
			v.job, _ = s.state.ActiveJobs().FindJob(v.name)
		}
		s.markAllDirty()
	}
	for s.timers.Len() > 0 && !s.timers.entries[0].priority.After(s.environment.RealmTime) {
		s.dirty.push(newPartitionKey(s.timers.popName()))
	}
	for s.dirty.Len() > 0 {
		key := s.dirty.pop()
		if key.Kind == model.KindPartition {
			v := s.ensureVertex(key.Name)
			if !hasWants(s.state.Targets[key.Name]) {
				s.setMissing(v, nil)
			}
			s.enqueue(v)
		} else if want := s.state.Wants[key.Name]; want != nil && want.Outcome != nil {
			s.decidedWants.put(want.ID, want.ComputeRank(0))
		} else if want != nil && want.NeedsDeadlineMessage(s.state.Realm) {
			s.remoteDeadlines.put(want.ID, want.ExpiresAt)
		} else {
			s.remoteDeadlines.remove(key.Name)
		}
	}
}

func hasWants(target *model.Target) bool { return target != nil && len(target.Wants) > 0 }

// enqueue makes v pending. A partition with a decision in this round is marked dirty when that completes.
func (s *Scheduler) enqueue(v *vertex) {
	if !s.decided[newPartitionKey(v.name)] {
		s.pending.put(v.name, v.computeDemand(s.state.Targets[v.name]))
	}
}

// ensureVertex returns the vertex of a partition. Its evaluation deletes it unless it has a want or an edge.
func (s *Scheduler) ensureVertex(name string) *vertex {
	if s.vertices[name] == nil {
		job, _ := s.state.ActiveJobs().FindJob(name)
		s.vertices[name] = &vertex{name: name, job: job}
	}
	return s.vertices[name]
}

// readHead returns the head of a partition without its lists of inputs. A local one
// is cached until the State has a later record, and another realm's for one round.
func (s *Scheduler) readHead(name string) (model.PartitionHead, error) {
	if head, found := s.localHeads.Get(name); found {
		return head, nil
	}
	if head, found := s.remoteHeads[name]; found {
		return head, nil
	}
	head, err := model.Reader(s.readPastInvalidations).ReadPartition(name)
	s.budget -= readCost + len(head.Inputs)
	head.Inputs, head.DiscoveredInputs = nil, nil
	switch {
	case err != nil:
	case partition.Realm(name) == s.state.Realm:
		s.localHeads.Add(name, head)
	default:
		s.remoteHeads[name] = head
	}
	return head, err
}
