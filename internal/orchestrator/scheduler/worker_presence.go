package scheduler

import (
	"maps"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// expireRegistrations marks the workers as lost that have not renewed their registration for a lease timeout.
// A pause of this process counts as two polls at most. A worker that is still running registers again.
func (s *Scheduler) expireRegistrations() {
	if s.topology.FormatVersion < format.V2 {
		return
	}
	elapsed := min(s.environment.Monotonic-s.lastRenewalCheck, 2*s.PollInterval())
	s.lastRenewalCheck = s.environment.Monotonic
	ages := make(map[string]time.Duration, len(s.renewalAges))
	for _, name := range slices.Sorted(maps.Keys(s.state.Workers)) {
		worker, key := s.state.Workers[name], model.Key{Kind: model.KindWorker, Name: name}
		if !worker.Renews || worker.State != api.WorkerReady || s.state.CountLiveRuns(name) > 0 {
			continue
		}
		ages[name] = s.renewalAges[name] + elapsed
		if ages[name] > s.config.LeaseTimeout && !s.isDelayed(key) {
			s.addDecision(key).AddWorkerEvent(name, model.TypeWorkerLost, worker.WorkerProcess)
		}
	}
	s.renewalAges = ages
}
