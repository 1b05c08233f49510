package model

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kolvana/realmlog/api"
)

func (s *State) applyWorkerEvent(name string, event api.Event) error {
	worker := s.Workers[name]
	if worker == nil {
		worker = &Worker{Name: name}
	}
	s.notifyObserver(KindWorker, name)
	setProcessState := func(state api.WorkerState) error {
		return applyData(event, event.Type, func(process WorkerProcess) {
			if process == worker.WorkerProcess {
				worker.State, worker.InactiveSince = state, event.Position
				s.evictInactiveWorkers()
			}
		})
	}
	switch event.Type {
	case TypeWorkerRegistered:
		return applyData(event, event.Type, func(registered WorkerRegistered) {
			worker.WorkerRegistered, worker.RegisteredAt, worker.State = registered, event.Time, api.WorkerReady
			s.Workers[name] = worker
		})
	case TypeWorkerLost:
		return setProcessState(api.WorkerLost)
	case TypeWorkerStopped:
		return setProcessState(api.WorkerStopped)
	case TypeWorkerDrained, TypeWorkerResumed:
		worker.Draining = event.Type == TypeWorkerDrained
		return nil
	}
	return errUnexpected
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
