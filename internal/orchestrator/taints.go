package orchestrator

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// CreateTaint implements api.Builds.
func (o *Orchestrator) CreateTaint(ctx context.Context, request api.CreateTaintRequest) (api.Taint, error) {
	q, owner := o.newQuery(ctx), partition.Realm(request.Partition)
	if hasRealmPattern(request.Partition) {
		return q.createTaintOperation(request)
	}
	partitions, zoneErr := q.resolveRange(model.KindTaint, request.Partition)
	created := model.TaintCreated{Partition: partitions, Reason: request.Reason, NoRebuild: request.NoRebuild}
	roots, rangeErr := created.ParseRoots()
	id, err := resolveID(request.ID)
	err = cmp.Or(err, zoneErr, rangeErr, model.ValidateReason(request.Reason))
	if err == nil {
		err = q.admitRequest(model.KindTaint, id, roots.At(0))
	}
	if err != nil {
		return api.Taint{}, err
	}
	if request.DryRun {
		preview := api.Taint{ID: request.ID, Realm: o.config.Realm, Partition: request.Partition, Reason: request.Reason, State: api.TaintPreview}
		preview.Partitions, preview.CanceledRuns, err = q.previewCascade(owner, roots, !request.NoRebuild)
		if err == nil && owner != o.config.Realm {
			err = q.addLocalCanceledRuns(&preview)
		}
		truncateTaintLists(&preview)
		return preview, err
	}
	if err := q.createItem(model.KindTaint, id, func(batch *model.Batch) { batch.CreateTaint(id, created) }); err != nil {
		return api.Taint{}, err
	}
	taint, err := q.getTaint(api.GetRequest{ID: id, Wait: owner == o.config.Realm})
	if api.CodeOf(err) == api.CodeEventIDConflict {
		return api.Taint{}, err
	}
	return taint, describeReadBackError(id, err)
}

// previewCascade returns the partitions of realm and of the local realm that a taint of roots would affect, and the runs of realm that it would cancel.
func (q *query) previewCascade(realm string, roots partition.Range, rebuilds bool) (names []string, runs []api.Instance, err error) {
	var frontier []string
	names = []string{}
	isListed, isFollowed := make(map[string]bool), make(map[string]bool)
	visit := func(instance api.Instance, _ api.Version) (bool, error) {
		head, err := q.reader.ReadPartition(instance.Partition)
		if err != nil || isListed[instance.Partition] {
			return true, err
		}
		if isRoot := instance.RunID == ""; isRoot && head.State == api.PartitionBuilding && len(runs) <= api.MaxListedTaintPartitions {
			runs = append(runs, api.Instance{Partition: instance.Partition, RunID: head.RunID})
		}
		record, err := q.reader.FindTaintedRecord(instance, head, rebuilds)
		if record == nil && err == nil && instance.RunID != "" && !isFollowed[instance.RunID] {
			if isFollowed[instance.RunID], _, err = q.reader.IsReplacedSeparately(instance, head, frontier[0]); isFollowed[instance.RunID] {
				frontier = append(frontier, instance.RunID)
			}
		}
		if record == nil {
			return true, err
		}
		isListed[instance.Partition] = true
		names, frontier = append(names, instance.Partition), append(frontier, record.RunID)
		// The consumers of the instances that it has replaced may not have been rebuilt yet.
		trace, err := q.reader.ReadTrace(instance.Partition, *record)
		for replaced := trace.Replaces; err == nil && replaced != nil; {
			frontier = append(frontier, replaced.RunID)
			var start model.PartitionHead
			if start, err = q.reader.ReadPartitionAt(replaced.Partition, replaced.Version-1); start.State != api.PartitionBuilding {
				break
			}
			replaced = start.Replaces
		}
		return len(names) <= api.MaxListedTaintPartitions, err
	}
	for index := 0; err == nil && index < roots.Len(); index++ {
		_, err = visit(api.Instance{Partition: roots.At(index)}, 0)
	}
	for ; err == nil && len(frontier) > 0 && len(names) <= api.MaxListedTaintPartitions; frontier = frontier[1:] {
		err = q.visitConsumers(realm, frontier[0], visit)
	}
	if err == nil {
		runs, err = q.previewCanceledRuns(realm, names, runs)
	}
	return names, runs, err
}

func newTaintRequest(taint api.Taint) model.Request {
	return model.Request{Kind: model.KindTaint, Origin: taint.Realm, ID: taint.ID, Partitions: taint.Partition, Time: taint.CreatedAt}
}

// describeListedTaint shows a taint whose ID conflicts at its owner as not delivered, and one whose events there are lost without a state, so that neither fails the list.
func describeListedTaint(q *query, realm, id string) (api.Taint, string, error) {
	taint, openStream, err := describeTaint(q, realm, id)
	if api.CodeOf(err) == api.CodeEventIDConflict {
		err = nil
	} else if model.IsLost(err) && taint.ID != "" {
		taint.State, taint.PendingDelivery, taint.Message, err = "", false, describeLostState(err), nil
	}
	return taint, openStream, err
}

func describeTaint(q *query, realm, id string) (taint api.Taint, openStream string, err error) {
	first, ownLast, err := q.readEnds(model.KindTaint, realm, id)
	if err != nil {
		return taint, "", err
	}
	_, created, err := model.DecodeFirst[model.TaintCreated](first, model.TypeTaintCreated)
	if _, rangeErr := created.ParseRoots(); err != nil || rangeErr != nil {
		return taint, "", describeMalformed(first, cmp.Or(err, rangeErr))
	}
	taint = api.Taint{
		ID: id, Realm: realm, Partition: created.Partition, Reason: created.Reason,
		State: api.TaintPending, Partitions: []string{}, CreatedAt: first.Time,
	}
	openStream, last, isDelivered, err := q.readOwnerEnd(newTaintRequest(taint))
	taint.PendingDelivery = !isDelivered
	isAbandoned := ownLast.Seal && !last.Seal
	if isAbandoned {
		last, err = ownLast, model.IgnoreLost(err)
	}
	if last.Seal {
		taint.State, openStream = api.TaintApplied, ""
	}
	if isAbandoned || last.Seal && last.Type != model.TypeTaintApplied {
		refused, _ := model.Decode[model.TaintRefused](last) // An admin can seal the stream with any event.
		taint.State, taint.Message = api.TaintFailed, cmp.Or(refused.Message, model.FormatMessage("an event of type %q has sealed stream %q", last.Type, last.Stream))
	}
	return taint, openStream, err
}

func (q *query) getTaint(request api.GetRequest) (api.Taint, error) {
	taint, err := getItem(q, describeTaint, request)
	if err != nil || taint.PendingDelivery {
		return taint, err
	}
	ownerStream, _, _, err := q.readOwnerEnd(newTaintRequest(taint))
	if err != nil {
		return taint, err
	}
	if owner, _ := api.SplitStream(ownerStream); request.Wait && owner != q.config.Realm {
		if err := q.awaitLocalCascade(owner, taint); err != nil {
			return taint, err
		}
	}
	var positions model.PositionRange
	err = q.reader.VisitEvents(ownerStream, 0, func(event api.Event) (bool, error) {
		positions = model.PositionRange{First: cmp.Or(positions.First, event.Position), Last: event.Position}
		if step, err := model.Decode[model.TaintAdvanced](event); err == nil && event.Type == model.TypeTaintAdvanced {
			for _, instance := range step.Instances {
				// The earlier instances of a partition follow its last one. A replaced instance of a partition that stays valid has no name.
				if count := len(taint.Partitions); instance.Partition != "" && (count == 0 || taint.Partitions[count-1] != instance.Partition) {
					taint.Partitions = append(taint.Partitions, instance.Partition)
				}
			}
		}
		return len(taint.Partitions) <= api.MaxListedTaintPartitions, nil
	})
	if err == nil && positions.First < positions.Last {
		taint.CanceledRuns, err = q.listCanceledRuns(ownerStream, positions)
	}
	truncateTaintLists(&taint)
	return taint, err
}

// awaitLocalCascade blocks until the local realm has tainted what it built from the instances that the mirror of origin shows as tainted.
func (q *query) awaitLocalCascade(origin string, taint api.Taint) error {
	last, found, err := q.reader.ReadEvent(model.InvalidationStream(origin), api.StreamEnd)
	if !found {
		return err
	}
	var openIDs []string
	if err := q.fold.awaitState(q.ctx, func(state *model.State) bool {
		openIDs = slices.Collect(maps.Keys(state.Taints))
		if taint.Realm == q.config.Realm {
			return state.OutgoingTaints[taint.ID] == nil
		}
		imported, found := state.Imports[last.Stream]
		// After a restore of origin, the cursor can name a lost event that has a higher version.
		return found && imported.Version >= last.Version && !imported.Time.Before(last.Time)
	}); err != nil {
		return err
	}
	return q.awaitTaints(openIDs)
}

// awaitTaints blocks until the local realm has applied its taints with openIDs.
func (q *query) awaitTaints(openIDs []string) error {
	return q.fold.awaitState(q.ctx, func(state *model.State) bool {
		return !slices.ContainsFunc(openIDs, func(id string) bool { return state.Taints[id] != nil })
	})
}

// GetTaint implements api.Builds.
func (o *Orchestrator) GetTaint(ctx context.Context, request api.GetRequest) (api.Taint, error) {
	q := o.newQuery(ctx)
	if isOperation, err := taintOperations.isOperation(q, request.ID); err != nil {
		return api.Taint{}, err
	} else if isOperation {
		return taintOperations.getItem(q, request)
	}
	return q.getTaint(request)
}

// ListTaints implements api.Builds.
func (o *Orchestrator) ListTaints(ctx context.Context, request api.BuildListRequest) (list api.TaintList, err error) {
	q := o.newQuery(ctx)
	list.Taints, list.Next, err = listing[api.Taint]{
		kind: model.KindTaint, hasPartition: true, describe: describeListedTaint,
		states: formatStates(api.TaintPending, api.TaintApplied, api.TaintFailed),
		scan:   q.scanByEventType(model.KindTaint, model.TypeTaintCreated),
		readFields: func(taint api.Taint) listFields {
			return listFields{state: string(taint.State), partition: taint.Partition}
		},
	}.readPage(q, request)
	return list, err
}
