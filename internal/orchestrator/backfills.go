package orchestrator

import (
	"cmp"
	"context"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

const pendingCancelMessage = "the realm has not confirmed the cancel"

// CreateBackfill implements api.Builds.
func (o *Orchestrator) CreateBackfill(ctx context.Context, request api.CreateBackfillRequest) (api.Backfill, error) {
	q := o.newQuery(ctx)
	if hasRealmPattern(request.Partition) {
		return q.createBackfillOperation(request)
	}
	partitions, zoneErr := q.resolveRange(model.KindBackfill, request.Partition)
	created := model.BackfillCreated{Partition: partitions, Priority: request.Priority, MaxActive: request.MaxActive}
	names, rangeErr := created.ParsePartitions()
	id, err := resolveID(request.ID)
	err = cmp.Or(err, zoneErr, rangeErr, created.ValidateOptions())
	if err == nil {
		err = q.admitRequest(model.KindBackfill, id, listFirstNames(names, maxRemoteLineageCost)...)
	}
	if err != nil {
		return api.Backfill{}, err
	}
	if request.DryRun {
		return q.previewBackfill(newBackfill(o.config.Realm, request.ID, created, names), names)
	}
	if err := q.createItem(model.KindBackfill, id, func(batch *model.Batch) { batch.CreateBackfill(id, created) }); err != nil {
		return api.Backfill{}, err
	}
	return readBack(q, describeBackfill, id)
}

func newBackfill(realm, id string, created model.BackfillCreated, names partition.Range) api.Backfill {
	return api.Backfill{
		ID: id, Realm: realm, Partition: created.Partition, State: api.BackfillRunning,
		FirstPartition: names.At(0), LastPartition: names.At(names.Len() - 1), TotalCount: names.Len(),
	}
}

func (q *query) previewBackfill(preview api.Backfill, names partition.Range) (api.Backfill, error) {
	preview.State = api.BackfillPreview
	for index := range min(names.Len(), api.MaxTaintPartitions) {
		head, err := q.reader.ReadPartition(names.At(index))
		if err != nil {
			return api.Backfill{}, err
		}
		if head.State == api.PartitionBuilt {
			preview.SatisfiedCount++
		}
	}
	return preview, nil
}

func describeBackfill(q *query, realm, id string) (backfill api.Backfill, openStream string, err error) {
	first, last, err := q.readEnds(model.KindBackfill, realm, id)
	if err != nil {
		return backfill, "", err
	}
	_, created, err := model.DecodeFirst[model.BackfillCreated](first, model.TypeBackfillCreated)
	names, rangeErr := created.ParsePartitions()
	err = cmp.Or(err, rangeErr)
	if err != nil {
		return backfill, "", describeMalformed(first, err)
	}
	backfill = newBackfill(realm, id, created, names)
	backfill.CreatedAt = first.Time
	openStream, err = q.addBackfillProgress(&backfill)
	if last.Seal && !backfill.State.IsTerminal() {
		progress, _ := model.Decode[model.BackfillProgress](last) // An admin can seal the stream with any event.
		backfill.State, backfill.EndedAt, backfill.Message = api.BackfillFailed, last.Time, progress.Message
	}
	if backfill.State.IsTerminal() {
		return backfill, "", err
	}
	backfill.PendingDelivery = backfill.State == api.BackfillPending || last.Type == model.TypeBackfillCancelRequested
	if last.Type == model.TypeBackfillCancelRequested {
		backfill.Message = cmp.Or(backfill.Message, pendingCancelMessage)
	}
	return backfill, openStream, err
}

func (q *query) addBackfillProgress(backfill *api.Backfill) (ownerStream string, err error) {
	ownerStream, last, isDelivered, err := q.readOwnerEnd(model.Request{
		Kind: model.KindBackfill, Origin: backfill.Realm, ID: backfill.ID, Partitions: backfill.Partition, Time: backfill.CreatedAt,
	})
	if api.CodeOf(err) == api.CodeEventIDConflict {
		backfill.State, backfill.EndedAt, backfill.Message = api.BackfillFailed, backfill.CreatedAt, api.AsError(err, api.CodeInternal).Message
		return ownerStream, nil
	}
	if model.IsLost(err) {
		backfill.State, backfill.Message = api.BackfillUnknown, describeLostState(err)
		return ownerStream, nil
	}
	// The first event has no counts, and decodes to zeros.
	progress, _ := model.Decode[model.BackfillProgress](last)
	backfill.SatisfiedCount, backfill.FailedCount, backfill.Message = progress.SatisfiedCount, progress.FailedCount, progress.Message
	switch state, _ := model.BackfillEndTypes.FindState(last.Type); {
	case !isDelivered:
		backfill.State = api.BackfillPending
	case last.Seal:
		backfill.State, backfill.EndedAt = cmp.Or(state, api.BackfillFailed), last.Time
	default:
		backfill.ActiveCount = progress.CountActive()
	}
	return ownerStream, err
}

// GetBackfill implements api.Builds.
func (o *Orchestrator) GetBackfill(ctx context.Context, request api.GetRequest) (api.Backfill, error) {
	q := o.newQuery(ctx)
	if isOperation, err := backfillOperations.isOperation(q, request.ID); err != nil {
		return api.Backfill{}, err
	} else if isOperation {
		return backfillOperations.getItem(q, request)
	}
	return getItem(q, describeBackfill, request)
}

// CancelBackfill implements api.Builds.
func (o *Orchestrator) CancelBackfill(ctx context.Context, request api.CancelRequest) (api.Backfill, error) {
	id, err := o.resolveCancel(model.KindBackfill, request)
	if err != nil {
		return api.Backfill{}, err
	}
	q := o.newQuery(ctx)
	if isOperation, err := backfillOperations.isOperation(q, id); err != nil {
		return api.Backfill{}, err
	} else if isOperation {
		return backfillOperations.cancelItem(q, id, request.Reason)
	}
	backfill, _, err := describeBackfill(q, o.config.Realm, id)
	if err == nil && backfill.State == api.BackfillFailed {
		err = q.cancelItem(func(batch *model.Batch) { batch.CancelRepetitions(id, backfill.Partition) })
	}
	if err != nil || backfill.State.IsTerminal() {
		return backfill, err
	}
	var progress model.BackfillProgress
	if err := q.withState(o.config.Realm, func(state *model.State) {
		if open := state.Backfills[id]; open != nil {
			progress = open.Progress
		}
	}); err != nil {
		return api.Backfill{}, err
	}
	if err := q.cancelItem(func(batch *model.Batch) { batch.CancelBackfill(id, backfill.Partition, progress) }); err != nil {
		return api.Backfill{}, err
	}
	return readBack(q, describeBackfill, id)
}

// ListBackfills implements api.Builds.
func (o *Orchestrator) ListBackfills(ctx context.Context, request api.BuildListRequest) (list api.BackfillList, err error) {
	q := o.newQuery(ctx)
	list.Backfills, list.Next, err = listing[api.Backfill]{
		kind: model.KindBackfill, hasPartition: true, describe: describeBackfill,
		states: formatStates(api.StateActive, api.BackfillPending, api.BackfillRunning, api.BackfillUnknown,
			api.BackfillSucceeded, api.BackfillFailed, api.BackfillCanceled),
		scan: q.scanByEventType(model.KindBackfill, model.TypeBackfillCreated),
		readFields: func(backfill api.Backfill) listFields {
			return listFields{state: string(backfill.State), isActive: !backfill.State.IsTerminal(), partition: backfill.Partition}
		},
	}.readPage(q, request)
	return list, err
}
