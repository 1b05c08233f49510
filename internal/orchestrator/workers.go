package orchestrator

import (
	"context"
	"iter"
	"maps"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func describeWorker(q *query, realm, name string) (worker api.Worker, _ string, err error) {
	err = q.withState(realm, func(state *model.State) {
		stored := state.Workers[name]
		if stored == nil {
			return
		}
		worker = api.Worker{Name: name, Realm: realm, State: stored.State, Slots: stored.Slots, Labels: stored.Labels, RegisteredAt: stored.RegisteredAt}
		if realm == q.config.Realm {
			worker.LiveRunCount = new(state.CountLiveRuns(name))
		}
		if stored.Draining && stored.State == api.WorkerReady {
			worker.State = api.WorkerDraining
			if worker.LiveRunCount != nil && *worker.LiveRunCount == 0 {
				worker.State = api.WorkerDrained
			}
		}
	})
	if err == nil && worker.Name == "" {
		err = api.Errorf(api.CodeNotFound, "realm %q has no worker %.200q; see `realmlog worker list`", realm, name)
	}
	return worker, "", err
}

// ListWorkers implements api.Builds.
func (o *Orchestrator) ListWorkers(ctx context.Context, request api.BuildListRequest) (list api.WorkerList, err error) {
	q := o.newQuery(ctx)
	list.Workers, list.Next, err = listing[api.Worker]{
		kind: model.KindWorker, describe: describeWorker,
		states:     formatStates(api.WorkerReady, api.WorkerDraining, api.WorkerDrained, api.WorkerLost, api.WorkerStopped),
		scan:       q.scanNames(func(state *model.State) iter.Seq[string] { return maps.Keys(state.Workers) }),
		readFields: func(worker api.Worker) listFields { return listFields{state: string(worker.State)} },
	}.readPage(q, request)
	return list, err
}

// DrainWorker implements api.Builds.
func (o *Orchestrator) DrainWorker(ctx context.Context, request api.DrainWorkerRequest) (api.Worker, error) {
	q := o.newQuery(ctx)
	name, err := o.resolveLocalReference(model.KindWorker, request.Name)
	if err == nil {
		_, _, err = describeWorker(q, o.config.Realm, name)
	}
	if err != nil {
		return api.Worker{}, err
	}
	eventType := model.TypeWorkerDrained
	if request.Resume {
		eventType = model.TypeWorkerResumed
	}
	if err := q.appendWorkerEvent(name, eventType); err != nil {
		return api.Worker{}, err
	}
	return readBack(q, describeWorker, name)
}

// appendWorkerEvent appends conditionally, so that an attempt with an unknown outcome cannot commit after a later request.
func (q *query) appendWorkerEvent(name, eventType string) error {
	stream := model.KindWorker.Stream(q.config.Realm, name)
	for {
		last, _, err := q.reader.ReadEvent(stream, api.StreamEnd)
		if err != nil {
			return err
		}
		batch := model.NewBatch(q.config.Realm, model.GenerateNonce())
		batch.Add(stream, last.Version, eventType, model.Empty{})
		if err := q.appendBatch(batch); api.CodeOf(err) != api.CodeWrongExpectedVersion {
			return err
		}
	}
}
