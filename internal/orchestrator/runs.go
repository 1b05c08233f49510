package orchestrator

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// logPollInterval is how often a waiting GetRunLogs reads the log and the run.
const logPollInterval = 200 * time.Millisecond

// QualifyRunID returns REALM/ID for a run ID, which names its realm.
func QualifyRunID(reference string) string {
	if strings.Contains(reference, "/") || !strings.Contains(reference, ".") {
		return reference
	}
	return model.RunRealm(reference) + "/" + reference
}

func (q *query) readRun(realm, id string) (scheduled model.RunScheduled, first, last api.Event, err error) {
	first, last, err = q.readEnds(model.KindRun, realm, id)
	if err != nil {
		return scheduled, first, last, err
	}
	_, scheduled, err = model.DecodeFirst[model.RunScheduled](first, model.TypeRunScheduled)
	if err != nil {
		err = describeMalformed(first, err)
	}
	q.cost += len(scheduled.Inputs) / inputsPerRead
	return scheduled, first, last, err
}

func describeRun(q *query, realm, id string) (run api.Run, openStream string, err error) {
	isPending, refusal, err := q.readLastCommand(realm, model.KindRun, id)
	if err != nil {
		return run, "", err
	}
	scheduled, first, last, err := q.readRun(realm, id)
	if err != nil {
		return run, "", err
	}
	run = api.Run{
		ID: id, Realm: realm, Partition: scheduled.Partition, State: api.RunScheduled, WantIDs: scheduled.WantIDs, WantIDsTruncated: scheduled.WantIDsTruncated,
		Job: scheduled.Job.Name, JobRealm: scheduled.Job.Realm, JobVersion: scheduled.Job.Version, Command: scheduled.Job.Command,
		Worker: scheduled.Worker, Attempt: scheduled.Attempt, Inputs: scheduled.ListInputInstances(), ScheduledAt: first.Time,
		CodeVersion: scheduled.Job.CodeVersion, Sources: scheduled.Job.Sources,
	}
	lastLiveVersion := last.Version
	if last.Seal {
		lastLiveVersion--
	}
	for _, version := range []api.Version{1, lastLiveVersion} {
		switch event, _, err := q.reader.ReadEvent(first.Stream, version); {
		case err != nil:
			return run, "", err
		case event.Type == model.TypeRunStarted:
			run.State, run.StartedAt = api.RunRunning, event.Time
		case event.Type == model.TypeRunHeartbeat:
			run.LastHeartbeatAt = event.Time
		}
	}
	if !last.Seal {
		run.PendingDelivery, run.Refusal = isPending, refusal
		return run, first.Stream, nil
	}
	outcome, _ := model.DecodeRunOutcome(last)
	run.State, run.Reason, run.Message, run.Output, run.EndedAt = outcome.State, outcome.Reason, outcome.Message, outcome.Output, last.Time
	return run, "", nil
}

// GetRun implements api.Builds.
func (o *Orchestrator) GetRun(ctx context.Context, request api.GetRequest) (api.Run, error) {
	request.ID = QualifyRunID(request.ID)
	return getItem(o.newQuery(ctx), describeRun, request)
}

// GetRunLogs implements api.Builds.
func (o *Orchestrator) GetRunLogs(ctx context.Context, request api.RunLogsRequest) (api.RunLogs, error) {
	realm, id := o.splitReference(QualifyRunID(request.ID))
	for {
		logs, err := o.newQuery(ctx).readLogs(realm, id, request.From)
		if err != nil || !request.Wait || logs.End || logs.Next > request.From {
			return logs, err
		}
		if err := notify.Sleep(ctx, logPollInterval); err != nil {
			return logs, api.AsError(err, api.CodeUnavailable)
		}
	}
}

func (q *query) readLogs(realm, id string, from api.Version) (api.RunLogs, error) {
	isComplete, err := q.isLogComplete(realm, id)
	if err != nil {
		return api.RunLogs{}, err
	}
	logs := api.RunLogs{Data: []byte{}, Next: from, End: isComplete}
	err = q.reader.VisitEvents(model.KindLog.Stream(realm, id), from, func(event api.Event) (bool, error) {
		if len(logs.Data) > api.MaxRunLogBytes {
			logs.End = false
			return false, nil
		}
		logs.Data, logs.Next = append(logs.Data, event.Data...), event.Version+1
		return true, nil
	})
	return logs, err
}

// isLogComplete reports whether the run has ended and its worker has no more output to append. The worker
// of a revoked run appends its remainder after the seal, and then an empty chunk, unless its lease elapses first.
func (q *query) isLogComplete(realm, id string) (bool, error) {
	first, last, err := q.readEnds(model.KindRun, realm, id)
	if err != nil || !last.Seal {
		return false, err
	}
	outcome, _ := model.DecodeRunOutcome(last)
	if hasStarted := last.Version > 1; !hasStarted || outcome.ImpliesExit() {
		return true, nil
	}
	scheduled, _ := model.Decode[model.RunScheduled](first) // A malformed run has no lease.
	if q.config.Now().Sub(last.Time).Abs() >= time.Duration(scheduled.LeaseTimeout) {
		return true, nil
	}
	page, err := q.reader(api.ReadStreamRequest{Stream: model.KindLog.Stream(realm, id), Backward: true, Limit: 1})
	if api.CodeOf(err) == api.CodeNotFound {
		return false, nil
	}
	return len(page.Events) > 0 && len(page.Events[0].Data) == 0, err
}

// CancelRun implements api.Builds.
func (o *Orchestrator) CancelRun(ctx context.Context, request api.CancelRequest) (api.Run, error) {
	request.ID = QualifyRunID(request.ID)
	if err := model.ValidateReason(request.Reason); err != nil {
		return api.Run{}, err
	}
	q := o.newQuery(ctx)
	realm, id := o.splitReference(request.ID)
	if realm != o.config.Realm {
		return q.cancelRemoteRun(realm, id, request.Reason)
	}
	scheduled, _, _, err := q.readRun(o.config.Realm, id)
	if err == nil {
		err = q.cancelItem(func(batch *model.Batch) {
			batch.RevokeRun(id, &scheduled, api.StreamExists,
				model.RunOutcome{State: api.RunCanceled, Reason: model.ReasonRequested, Message: cmp.Or(request.Reason, canceledByRequest)})
		})
	}
	if err != nil {
		return api.Run{}, err
	}
	return readBack(q, describeRun, id)
}

func (q *query) cancelRemoteRun(realm, id, reason string) (api.Run, error) {
	run, _, err := describeRun(q, realm, id)
	if err != nil || run.State.IsTerminal() {
		return run, err
	}
	if err := q.sendCommand(realm, model.KindRun, model.Command{Action: model.ActionCancelRun, Name: id, Reason: cmp.Or(reason, canceledByRequest)}); err != nil {
		return api.Run{}, err
	}
	run, _, err = describeRun(q, realm, id)
	return run, describeReadBackError(id, err)
}

// ListRuns implements api.Builds.
func (o *Orchestrator) ListRuns(ctx context.Context, request api.BuildListRequest) (list api.RunList, err error) {
	q := o.newQuery(ctx)
	endType := model.RunEndTypes[api.RunState(request.State)]
	scan := q.scanByEventType(model.KindRun, cmp.Or(endType, model.TypeRunScheduled))
	if request.State != "" && endType == "" {
		scan = q.scanOpenItems(model.KindRun, model.TypeRunScheduled, func(state *model.State) []model.Header { return listHeaders(state.Runs) })
	}
	list.Runs, list.Next, err = listing[api.Run]{
		kind: model.KindRun, hasJob: true, hasPartition: true, describe: describeRun,
		states: formatStates(api.StateActive, api.RunScheduled, api.RunRunning, api.RunSucceeded, api.RunFailed, api.RunCanceled),
		scan:   scan,
		readFields: func(run api.Run) listFields {
			return listFields{state: string(run.State), isActive: !run.State.IsTerminal(), job: run.Job, partition: run.Partition}
		},
		readFirstFields: func(first api.Event) listFields {
			scheduled, _ := model.Decode[model.RunScheduled](first)
			q.cost += len(scheduled.Inputs) / inputsPerRead
			return listFields{job: scheduled.Job.Name, partition: scheduled.Partition}
		},
	}.readPage(q, request)
	return list, err
}
