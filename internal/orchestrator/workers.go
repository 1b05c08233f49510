package orchestrator

import (
	"context"
	"iter"
	"maps"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func describeWorker(q *query, realm, name string) (worker api.Worker, _ string, err error) {
	err = q.withState(realm, func(state *model.State) {
		stored := state.Workers[name]
		if stored == nil {
			return
		}
		worker = api.Worker{
			Name: name, Realm: realm, Slots: stored.Slots, Labels: stored.Labels, RegisteredAt: stored.RegisteredAt,
			QuarantineReason: stored.PublishedQuarantine,
		}
		if realm == q.config.Realm {
			worker.LiveRunCount, worker.QuarantineReason = new(state.CountLiveRuns(name)), stored.DescribeQuarantine()
		}
		worker.State = classifyWorker(stored, worker.QuarantineReason != "")
		if worker.State == api.WorkerDraining && worker.LiveRunCount != nil && *worker.LiveRunCount == 0 {
			worker.State = api.WorkerDrained
		}
	})
	if err == nil && worker.Name == "" {
		err = api.Errorf(api.CodeNotFound, "realm %q has no worker %.200q; see `realmlog worker list`", realm, name)
	}
	return worker, "", err
}

// classifyWorker reports a drained worker as draining.
func classifyWorker(worker *model.Worker, isQuarantined bool) api.WorkerState {
	switch {
	case worker.State != api.WorkerReady:
		return worker.State
	case worker.Draining:
		return api.WorkerDraining
	case isQuarantined:
		return api.WorkerQuarantined
	}
	return api.WorkerReady
}

// ListWorkers implements api.Builds.
func (o *Orchestrator) ListWorkers(ctx context.Context, request api.BuildListRequest) (list api.WorkerList, err error) {
	q := o.newQuery(ctx)
	list.Workers, list.Next, err = listing[api.Worker]{
		kind: model.KindWorker, describe: describeWorker,
		states:     formatStates(api.WorkerReady, api.WorkerDraining, api.WorkerDrained, api.WorkerQuarantined, api.WorkerLost, api.WorkerStopped),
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

// renewalsPerLease lets two renewals of a worker fail.
const renewalsPerLease = 4

// RenewWorker implements api.Builds. Clients prefer the leader, which appends nothing. Another node tells it through the log.
func (o *Orchestrator) RenewWorker(ctx context.Context, request api.RenewWorkerRequest) (api.WorkerRenewal, error) {
	renewal := api.WorkerRenewal{Interval: api.Duration(o.newSchedulerConfig().LeaseTimeout / renewalsPerLease)}
	isRegistered := false
	err := o.fold.withState(ctx, func(state *model.State) {
		isRegistered = state.Workers[request.Name] != nil
		state.RecordRenewal(request.Name)
	})
	if isLeader, _ := o.config.Leadership(); isLeader || !isRegistered {
		return renewal, err
	}
	q := o.newQuery(ctx)
	versions, err := q.readFormatVersions()
	if versions[o.config.Realm] < int(format.V2) {
		return renewal, err
	}
	batch := model.NewBatch(o.config.Realm, api.NewID())
	batch.Add(model.KindPresence.Stream(o.config.Realm, request.Name), api.AnyVersion, model.TypeWorkerRenewed, model.Empty{})
	return renewal, q.appendBatch(batch)
}
