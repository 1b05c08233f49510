package scheduler

import (
	"time"

	"github.com/kolvana/realmlog/internal/orchestrator/model"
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
)

// wantScheduler decides the wants, requests their inputs, and assigns their runs.
type wantScheduler struct {
	*schedulerCore
	lineage  *lineageTracker
	searcher *staleSearcher
	leases   *leaseScheduler
	backlogs *backlogTracker
	arrivals *arrivalWatcher

	// The dirty keys move to pending or decidedWants at the start of a round.
	pending      keyedHeap[demand]
	decidedWants keyedHeap[*model.Rank]
	timers       keyedHeap[time.Time]
	ready        readyQueues
	outputScan   outputScan
	// hasJobChange is true if every partition must be evaluated again.
	hasJobChange bool
	vertices     map[string]*vertex
	// recursiveInputCount counts the vertices with isRecursiveInput.
	recursiveInputCount int
	// unneeded has inputs that no partition waits for. unresolved has partitions whose missing inputs could not be determined yet.
	unneeded   keyQueue
	unresolved map[string]bool
	// failureHistories caches the results of readFailureHistory for one round, by input.
	failureHistories map[string]failureHistory
	// deferredFailures has the partitions whose target has a model.DeferredFailure.
	deferredFailures map[string]bool
	sourceProbes     sourceProbes
	// confirmationResults is keyed by run ID.
	confirmationResults map[string]confirmationResult
}

func newWantScheduler(
	core *schedulerCore, lineage *lineageTracker, searcher *staleSearcher, leases *leaseScheduler, backlogs *backlogTracker, arrivals *arrivalWatcher,
) *wantScheduler {
	return &wantScheduler{
		schedulerCore: core, lineage: lineage, searcher: searcher, leases: leases, backlogs: backlogs, arrivals: arrivals,
		pending:          keyedHeap[demand]{compare: compareDemands},
		decidedWants:     keyedHeap[*model.Rank]{compare: (*model.Rank).CompareRoots},
		timers:           keyedHeap[time.Time]{compare: time.Time.Compare},
		vertices:         make(map[string]*vertex),
		unresolved:       make(map[string]bool),
		failureHistories: make(map[string]failureHistory),
		deferredFailures: make(map[string]bool),
		sourceProbes:     sourceProbes{},

		confirmationResults: make(map[string]confirmationResult),
	}
}

func newPartitionKey(name string) model.Key { return model.Key{Kind: model.KindPartition, Name: name} }

// evaluateChanges ends decided wants and evaluates pending partitions, each best first, within the budget of a round.
func (s *wantScheduler) evaluateChanges() {
	s.enqueueChanges()
	for count := 0; s.decidedWants.Len() > 0 && count < maxRoundDecisions; count++ {
		key := model.Key{Kind: model.KindWant, Name: s.decidedWants.popName()}
		if want := s.state.Wants[key.Name]; want != nil && !s.isDelayed(key) {
			s.endWant(s.addDecision(key), want, *want.Outcome)
		}
	}
	s.budget = roundBudget
	s.lineage.Budget = maxRoundLineageReads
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

func (s *wantScheduler) hasPendingPartitions() bool {
	return s.pending.Len() > 0 || s.unneeded.Len() > 0 && len(s.unresolved) == 0
}

// enqueueChanges moves the dirty keys and the due timers into the queues that are ordered by rank.
func (s *wantScheduler) enqueueChanges() {
	clear(s.failureHistories)
	if len(s.state.Targets) == 0 && len(s.confirmationResults) > 0 {
		s.confirmationResults = make(map[string]confirmationResult)
	}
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
		}
	}
}

func hasWants(target *model.Target) bool { return target != nil && len(target.Wants) > 0 }

// enqueue makes v pending. A partition with a decision in this round is marked dirty when that completes.
func (s *wantScheduler) enqueue(v *vertex) {
	if !s.decided[newPartitionKey(v.name)] {
		s.pending.put(v.name, v.computeDemand(s.state.Targets[v.name]))
	}
}

// ensureVertex returns the vertex of a partition. Its evaluation deletes it unless it has a want or an edge.
func (s *wantScheduler) ensureVertex(name string) *vertex {
	if s.vertices[name] == nil {
		job, _ := s.state.ActiveJobs().FindJob(name)
		s.vertices[name] = &vertex{name: name, job: job}
	}
	return s.vertices[name]
}
