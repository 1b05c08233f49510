package scheduler

import (
	"maps"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// renewalTracker has monotonic times.
type renewalTracker struct {
	// ages has, by worker, the time since its last renewal at lastCheck.
	ages      map[string]time.Duration
	lastCheck time.Duration
}

// expireRegistrations marks the workers as lost that have not renewed their registration for a lease timeout.
// A pause of this process counts as two polls at most. A worker that is still running registers again.
func (s *leaseScheduler) expireRegistrations() {
	if s.topology.FormatVersion < format.V2 {
		return
	}
	elapsed := min(s.environment.Monotonic-s.renewals.lastCheck, 2*s.PollInterval())
	s.renewals.lastCheck = s.environment.Monotonic
	ages := make(map[string]time.Duration, len(s.renewals.ages))
	for _, name := range slices.Sorted(maps.Keys(s.state.Workers)) {
		worker, key := s.state.Workers[name], model.Key{Kind: model.KindWorker, Name: name}
		if !worker.Renews || worker.State != api.WorkerReady || s.state.CountLiveRuns(name) > 0 {
			continue
		}
		ages[name] = s.renewals.ages[name] + elapsed
		if ages[name] > s.config.LeaseTimeout && !s.isDelayed(key) {
			s.addDecision(key).AddWorkerEvent(name, model.TypeWorkerLost, worker.WorkerProcess)
		}
	}
	s.renewals.ages = ages
}
