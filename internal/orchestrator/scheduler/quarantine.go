package scheduler

import (
	"maps"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// probeInterval is the time between the runs that test whether a quarantined worker has recovered.
const probeInterval = 5 * time.Minute

// publishQuarantines records each change of a quarantine in the worker's stream. The quarantine itself follows
// from the runs, which other realms do not fold.
func (s *schedulerCore) publishQuarantines() {
	if s.topology.FormatVersion < format.V2 {
		return
	}
	var changed []string
	for name, worker := range s.state.Workers {
		if worker.State == api.WorkerReady && worker.DescribeQuarantine() != worker.PublishedQuarantine {
			changed = append(changed, name)
		}
	}
	slices.Sort(changed)
	for _, name := range changed {
		key := model.Key{Kind: model.KindWorker, Name: name}
		if !s.isDelayed(key) {
			s.addDecision(key).AddWorkerEvent(name, model.TypeQuarantineChanged, model.QuarantineChanged{Reason: s.state.Workers[name].DescribeQuarantine()})
		}
	}
}

// listDueProbes returns the quarantined workers that have had no run for probeInterval.
func (s *leaseScheduler) listDueProbes() map[string]bool {
	due, probeTimes := make(map[string]bool), make(map[string]time.Duration)
	for name, worker := range s.state.Workers {
		if !worker.IsQuarantined() {
			continue
		}
		probeTime, found := s.probeTimes[name]
		if !found {
			probeTime = s.environment.Monotonic + probeInterval
		}
		probeTimes[name] = probeTime
		due[name] = s.environment.Monotonic >= probeTime
	}
	s.probeTimes = probeTimes
	return due
}

// endDeferredFailures fails the wants whose deferred failure no run in capacity or in the queues can refund.
func (s *wantScheduler) endDeferredFailures(capacity *model.Capacity) {
	for _, name := range slices.Sorted(maps.Keys(s.deferredFailures)) {
		key, target := newPartitionKey(name), s.state.Targets[name]
		switch {
		case target == nil || target.DeferredFailure == nil:
			delete(s.deferredFailures, name)
		case s.decided[key] || s.isDelayed(key):
		case !s.state.AwaitsEvidence(target, capacity, s.ready.containsJob(target.DeferredFailure.Job.Name)):
			s.endWants(name, target.DeferredFailure.Outcome)
		}
	}
}
