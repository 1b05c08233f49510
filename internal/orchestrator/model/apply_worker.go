package model

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/kolvana/realmlog/api"
)

func (s *State) applyWorkerEvent(name string, event api.Event) error {
	worker := s.Workers[name]
	if worker == nil {
		worker = &Worker{Name: name}
	}
	worker.Version = event.Version
	s.notifyObserver(KindWorker, name)
	setProcessState := func(state api.WorkerState) error {
		return applyData(event, event.Type, func(process WorkerProcess) {
			if process == worker.WorkerProcess {
				worker.State, worker.InactiveSince = state, event.Position
				s.evictInactiveWorkers()
			}
		})
	}
	if event.Seal {
		// The worker process exits, and cannot append WorkerStopped.
		worker.State, worker.InactiveSince = api.WorkerStopped, event.Position
		return nil
	}
	switch event.Type {
	case TypeWorkerRegistered:
		if s.Workers[name] == nil && len(s.Workers) >= MaxWorkers {
			return fmt.Errorf("realm %q has reached the limit of %d workers", s.Realm, MaxWorkers)
		}
		return applyData(event, event.Type, func(registered WorkerRegistered) {
			worker.applyRegistration(registered, event)
			s.Workers[name] = worker
			s.transferRuns(worker)
			s.RecordRenewal(name)
		})
	case TypeWorkerLost:
		return setProcessState(api.WorkerLost)
	case TypeWorkerStopped:
		return setProcessState(api.WorkerStopped)
	case TypeWorkerDrained:
		worker.Draining = true
		return nil
	case TypeWorkerResumed:
		worker.Draining, worker.Streaks = false, nil
		return nil
	case TypeQuarantineChanged:
		return applyData(event, event.Type, func(changed QuarantineChanged) { worker.PublishedQuarantine = changed.Reason })
	}
	return errUnexpected
}

// applyRegistration ends the quarantine of a worker that registers with a new nonce.
// A worker that is not quarantined keeps its Streaks, so that one that crashes in every run still reaches quarantineThreshold.
func (w *Worker) applyRegistration(registered WorkerRegistered, event api.Event) {
	if registered.Nonce != w.Nonce && w.IsQuarantined() {
		w.Streaks = nil
	}
	var metadata RegistrationMetadata
	// A node without authentication adds no metadata.
	_ = json.Unmarshal(event.Metadata, &metadata)
	w.WorkerRegistered, w.RegisteredAt, w.State, w.User = registered, event.Time, api.WorkerReady, metadata.User
}

// transferRuns moves the runs that the worker's process has started under an earlier name, so that they occupy its own slots.
func (s *State) transferRuns(worker *Worker) {
	for _, run := range s.Runs {
		if run.Worker != worker.Name && run.Version > 0 && run.WorkerNonce == worker.Nonce && run.WorkerUser == worker.User {
			s.addLoad(run, -1)
			run.Worker = worker.Name
			s.addLoad(run, 1)
		}
	}
}

// evictInactiveWorkers enforces MaxInactiveWorkers by removing those that became inactive first.
func (s *State) evictInactiveWorkers() {
	if len(s.Workers) <= MaxInactiveWorkers {
		return
	}
	inactive := slices.DeleteFunc(slices.Collect(maps.Values(s.Workers)), func(worker *Worker) bool {
		return worker.State == api.WorkerReady || worker.Draining || s.CountLiveRuns(worker.Name) > 0
	})
	slices.SortFunc(inactive, func(first, second *Worker) int { return cmp.Compare(first.InactiveSince, second.InactiveSince) })
	for _, worker := range inactive[:max(len(inactive)-MaxInactiveWorkers, 0)] {
		delete(s.Workers, worker.Name)
	}
}

// RecordRenewal tells the observer that a worker is running. It does not change the State.
func (s *State) RecordRenewal(worker string) { s.notifyObserver(KindPresence, worker) }
