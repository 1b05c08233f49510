package orchestrator

import (
	"context"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func describeWorker(q *query, realm, name string) (worker api.Worker, _ string, err error) {
	isPending, refusal, err := q.readLastCommand(realm, model.KindWorker, name)
	if err != nil {
		return worker, "", err
	}
	err = q.withState(realm, func(state *model.State) {
		stored := state.Workers[name]
		if stored == nil {
			return
		}
		worker = api.Worker{
			Name: name, Realm: realm, Slots: stored.Slots, Labels: stored.Labels, RegisteredAt: stored.RegisteredAt,
			QuarantineReason: stored.PublishedQuarantine, PendingDelivery: isPending, Refusal: refusal,
		}
		if realm == q.config.Realm {
			worker.LiveRunCount, worker.QuarantineReason = new(state.CountLiveRuns(name)), stored.DescribeQuarantine()
		}
		worker.State = classifyWorker(stored, worker.QuarantineReason != "")
		if worker.State == api.WorkerDraining && worker.LiveRunCount != nil && *worker.LiveRunCount == 0 {
			worker.State = api.WorkerDrained
		}
	})
	if err == nil && worker.State == api.WorkerDraining && realm != q.config.Realm {
		worker.State, err = q.classifyRemoteDrain(realm, name)
	}
	if err == nil && worker.PendingDelivery {
		var sent model.CommandSent
		sent, _, err = model.ReadLatest[model.CommandSent](q.reader, model.CommandStream(q.config.Realm, realm, model.KindWorker, name), model.TypeCommandSent)
		worker.PendingAction = strings.TrimSuffix(string(sent.Action), "_worker")
	}
	if err == nil && worker.Name == "" {
		err = api.Errorf(api.CodeNotFound, "realm %q has no worker %.200q; see `realmlog worker list`", realm, name)
	}
	return worker, "", err
}

// classifyRemoteDrain returns the state of a worker of another realm that takes no new runs. It is draining unless the mirror shows that it has none.
func (q *query) classifyRemoteDrain(realm, name string) (api.WorkerState, error) {
	isFiltered, err := q.isFiltered(realm)
	var runs []liveRun
	if err == nil && !isFiltered {
		runs, err = q.listLiveRuns(realm)
	}
	if model.IsUnreadable(err) {
		return api.WorkerDraining, nil
	} else if isFiltered || slices.ContainsFunc(runs, func(run liveRun) bool { return run.worker == name }) {
		return api.WorkerDraining, err
	}
	return api.WorkerDrained, err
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
	realm, name := o.splitReference(request.Name)
	_, _, err := describeWorker(q, realm, name)
	if err != nil {
		return api.Worker{}, err
	}
	eventType, action := model.TypeWorkerDrained, model.ActionDrainWorker
	if request.Resume {
		eventType, action = model.TypeWorkerResumed, model.ActionResumeWorker
	}
	if stream := model.KindWorker.Stream(realm, name); realm == o.config.Realm {
		err = q.appendAfterLast(stream, func(batch *model.Batch, last api.Event) { batch.Add(stream, last.Version, eventType, model.Empty{}) })
	} else {
		err = q.sendCommand(realm, model.KindWorker, model.Command{Action: action, Name: name})
	}
	if err != nil {
		return api.Worker{}, err
	}
	delete(q.remoteStates, realm)
	worker, _, err := describeWorker(q, realm, name)
	return worker, describeReadBackError(name, err)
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
	batch := model.NewBatch(o.config.Realm, api.NewID())
	batch.Add(model.KindPresence.Stream(o.config.Realm, request.Name), api.AnyVersion, model.TypeWorkerRenewed, model.Empty{})
	return renewal, q.appendBatch(batch)
}
