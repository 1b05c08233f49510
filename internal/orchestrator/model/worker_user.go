package model

import "github.com/kolvana/realmlog/api"

// ReadBoundUser returns the user of the last registration in a worker's stream, and the stream's version.
// The user is empty if that process has stopped or is lost, or if the worker has been drained since.
func (r Reader) ReadBoundUser(stream string) (user string, version api.Version, err error) {
	_, registration, last, err := findLatest[WorkerRegistered](r, stream, api.StreamEnd, func(eventType string) bool { return eventType == TypeWorkerRegistered })
	if err != nil || registration.Type == "" {
		return "", last.Version, err
	}
	realm, _ := api.SplitStream(stream)
	_, name := SplitStream(stream)
	state := NewState(realm)
	err = r.VisitEvents(stream, registration.Version, func(event api.Event) (bool, error) {
		_ = state.applyWorkerEvent(name, event) // The realm's own State reports a malformed event.
		version = event.Version
		return true, nil
	})
	if worker := state.Workers[name]; worker != nil && worker.State == api.WorkerReady && !worker.Draining {
		user = worker.User
	}
	return user, version, err
}
