package orchestrator

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// The methods for wants, backfills and taints also accept the ID of an operation, and return its sum.

// operationItem converts the operations of one kind to an api.Want, api.Backfill or api.Taint.
type operationItem[Item any] struct {
	kind    model.Kind
	convert func(*operationView) (Item, error)
}

var (
	wantOperations     = operationItem[api.Want]{model.KindWant, convertToWant}
	backfillOperations = operationItem[api.Backfill]{model.KindBackfill, convertToBackfill}
	taintOperations    = operationItem[api.Taint]{model.KindTaint, convertToTaint}
)

// isOperation reports whether reference names a local operation of this kind.
func (i operationItem[Item]) isOperation(q *query, reference string) (bool, error) {
	realm, id := q.splitReference(reference)
	if realm != q.config.Realm {
		return false, nil
	}
	created, _, err := q.readOperation(realm, id)
	if api.IsTransient(err) && !model.IsDeleted(err) && !model.IsLost(err) {
		return false, err
	}
	// After any other error, the caller reads the stream of a plain request, and reports its own.
	return err == nil && created.Kind == i.kind, nil
}

func (i operationItem[Item]) createItem(q *query, id string, parameters model.OperationParameters) (item Item, err error) {
	if err := q.createOperation(id, parameters); err != nil {
		return item, err
	}
	item, err = i.getItem(q, api.GetRequest{ID: id})
	return item, describeReadBackError(id, err)
}

func (i operationItem[Item]) getItem(q *query, request api.GetRequest) (item Item, _ error) {
	view, err := q.viewOperation(request.ID, request.Wait)
	if err == nil && request.Wait && i.kind == model.KindTaint {
		var openIDs []string
		if err = q.withState(view.realm, func(state *model.State) { openIDs = slices.Collect(maps.Keys(state.Taints)) }); err == nil {
			err = q.awaitTaints(openIDs)
		}
	}
	if err != nil {
		return item, err
	}
	return i.convert(view)
}

func (i operationItem[Item]) cancelItem(q *query, id, reason string) (item Item, _ error) {
	view, err := q.viewOperation(id, false)
	if err == nil {
		err = q.cancelOperation(view, reason)
	}
	if err != nil {
		return item, err
	}
	item, err = i.getItem(q, api.GetRequest{ID: id})
	return item, describeReadBackError(id, err)
}

func describeDeletedOutcomes(view *operationView) error {
	return api.Errorf(api.CodeFailedPrecondition, "%s %q has ended, but retention has deleted the outcomes of %d realms; see `realmlog operation show %[2]s`",
		view.Kind, view.ID, view.progress.UnknownCount)
}

func convertToWant(view *operationView) (api.Want, error) {
	want := api.Want{
		ID: view.ID, Realm: view.realm, Partition: view.Partition, Source: model.SourceUser, Priority: view.Priority,
		PendingDelivery: view.isPendingDelivery(), Message: view.describeFailures(), CreatedAt: view.CreatedAt, EndedAt: view.endedAt,
		CancelRequested: view.isCanceling, Progress: &view.progress,
	}
	if view.TTL > 0 {
		want.ExpiresAt = view.CreatedAt.Add(time.Duration(view.TTL))
	}
	for _, request := range view.requests {
		want.Stale, want.Unconfirmed = want.Stale || request.Stale, want.Unconfirmed || request.Unconfirmed
	}
	switch want.State = api.WantState(view.state); view.state {
	case api.OperationSucceeded:
		want.State = api.WantSatisfied
	case api.OperationUnknown:
		return api.Want{}, describeDeletedOutcomes(view)
	default:
	}
	return want, nil
}

func convertToBackfill(view *operationView) (api.Backfill, error) {
	if view.state == api.OperationUnknown {
		return api.Backfill{}, describeDeletedOutcomes(view)
	}
	backfill := api.Backfill{
		ID: view.ID, Realm: view.realm, Partition: view.Partition, State: api.BackfillState(view.state),
		PendingDelivery: view.isPendingDelivery(), Message: view.describeFailures(), CreatedAt: view.CreatedAt, EndedAt: view.endedAt,
		Progress: &view.progress, TotalCount: view.PartitionCount, FirstPartition: view.FirstPartition, LastPartition: view.LastPartition,
	}
	for _, request := range view.requests {
		backfill.SatisfiedCount += request.SatisfiedCount
		backfill.FailedCount += request.FailedCount
		backfill.ActiveCount += request.ActiveCount
	}
	return backfill, nil
}

func convertToTaint(view *operationView) (api.Taint, error) {
	taint := api.Taint{
		ID: view.ID, Realm: view.realm, Partition: view.Partition, Reason: view.Reason, State: api.TaintPending, Partitions: []string{},
		PendingDelivery: view.isPendingDelivery(), Message: view.describeFailures(), CreatedAt: view.CreatedAt, Progress: &view.progress,
	}
	switch view.state {
	case api.OperationSucceeded:
		taint.State = api.TaintApplied
	case api.OperationFailed:
		taint.State = api.TaintFailed
	case api.OperationUnknown:
		return api.Taint{}, describeDeletedOutcomes(view)
	default:
	}
	return taint, nil
}

func (q *query) createBackfillOperation(request api.CreateBackfillRequest) (api.Backfill, error) {
	parameters := model.OperationParameters{Kind: model.KindBackfill, Partition: request.Partition, Priority: request.Priority, MaxActive: request.MaxActive}
	id, err := resolveID(request.ID)
	if err := cmp.Or(err, model.BackfillCreated{Priority: request.Priority, MaxActive: request.MaxActive}.ValidateOptions()); err != nil {
		return api.Backfill{}, err
	}
	if !request.DryRun {
		return backfillOperations.createItem(q, id, parameters)
	}
	plan, err := q.planOperation(parameters)
	if err != nil {
		return api.Backfill{}, err
	}
	previews := make([]api.Backfill, len(plan.Realms))
	_, err = q.previewOperation(plan, api.MaxTaintPartitions, func(q *query, index int) (err error) {
		previews[index], err = q.previewBackfill(api.Backfill{}, plan.ranges[index])
		return err
	})
	preview := api.Backfill{
		ID: request.ID, Realm: q.config.Realm, Partition: request.Partition, State: api.BackfillPreview,
		FirstPartition: plan.FirstPartition, LastPartition: plan.LastPartition, TotalCount: plan.PartitionCount,
		Progress: &api.OperationProgress{RealmCount: len(plan.Realms)},
	}
	for _, part := range previews {
		preview.SatisfiedCount += part.SatisfiedCount
	}
	return preview, err
}

func (q *query) createTaintOperation(request api.CreateTaintRequest) (api.Taint, error) {
	parameters := model.OperationParameters{Kind: model.KindTaint, Partition: request.Partition, Reason: request.Reason, NoRebuild: request.NoRebuild}
	id, err := resolveID(request.ID)
	if err := cmp.Or(err, model.ValidateReason(request.Reason)); err != nil {
		return api.Taint{}, err
	}
	if !request.DryRun {
		return taintOperations.createItem(q, id, parameters)
	}
	plan, err := q.planOperation(parameters)
	if err != nil {
		return api.Taint{}, err
	}
	cascades, canceledRuns := make([][]string, len(plan.Realms)), make([][]api.Instance, len(plan.Realms))
	var listedCount atomic.Int64
	previewedCount, err := q.previewOperation(plan, api.MaxListedTaintPartitions, func(q *query, index int) (err error) {
		if listedCount.Load() <= api.MaxListedTaintPartitions {
			cascades[index], canceledRuns[index], err = q.previewCascade(plan.Realms[index], plan.ranges[index], !request.NoRebuild)
			listedCount.Add(int64(len(cascades[index])))
		}
		return err
	})
	preview := api.Taint{
		ID: request.ID, Realm: q.config.Realm, Partition: request.Partition, Reason: request.Reason, State: api.TaintPreview,
		Progress: &api.OperationProgress{RealmCount: len(plan.Realms)},
	}
	names := append([]string{}, slices.Concat(cascades...)...)
	slices.Sort(names)
	preview.Partitions, preview.CanceledRuns = slices.Compact(names), slices.Concat(canceledRuns...)
	preview.PartitionsTruncated = previewedCount < len(plan.Realms) || listedCount.Load() > api.MaxListedTaintPartitions
	if err == nil && !slices.Contains(plan.Realms, q.config.Realm) {
		err = q.addLocalCanceledRuns(&preview)
	}
	truncateTaintLists(&preview)
	return preview, err
}

// explainOperation names the want of each realm that has failed or has not ended. ExplainWant has the details of each.
func (q *query) explainOperation(request api.GetRequest) (explanation api.WantExplanation, _ error) {
	view, err := q.viewOperation(request.ID, request.Wait)
	if err != nil {
		return explanation, err
	}
	kinds := map[api.OperationState]api.BlockerKind{
		api.OperationPending: api.BlockerDelivery, api.OperationUnknown: api.BlockerDelivery, api.OperationRunning: api.BlockerRunning, api.OperationFailed: api.BlockerFailure,
	}
	_, path := api.SplitStream(view.Partition)
	blockers := []api.Blocker{}
	for _, child := range view.requests {
		if kind, blocks := kinds[child.State]; blocks {
			message := cmp.Or(child.Message, model.FormatMessage("see `realmlog want why %s`", child.ID))
			blockers = append(blockers, api.Blocker{Kind: kind, Partition: child.Realm + "/" + path, Message: message})
		}
	}
	explanation.Blockers, explanation.BlockersTruncated = truncateList(blockers, maxBlockerCount)
	explanation.Want, err = convertToWant(view)
	return explanation, err
}
