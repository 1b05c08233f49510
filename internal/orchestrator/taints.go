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
	created := model.TaintCreated{Partition: request.Partition, Reason: request.Reason, NoRebuild: request.NoRebuild}
	roots, rangeErr := created.ParseRoots()
	id, err := resolveID(request.ID)
	q, owner := o.newQuery(ctx), partition.Realm(request.Partition)
	if err = cmp.Or(err, rangeErr, model.ValidateReason(request.Reason)); err == nil {
		err = q.admitRequest(model.KindTaint, id, roots.At(0))
	}
	if err != nil {
		return api.Taint{}, err
	}
	if request.DryRun {
		preview := api.Taint{ID: request.ID, Realm: o.config.Realm, Partition: request.Partition, Reason: request.Reason, State: api.TaintPreview}
		preview.Partitions, err = q.previewCascade(owner, roots)
		preview.Partitions, preview.PartitionsTruncated = truncateList(preview.Partitions, api.MaxListedTaintPartitions)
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

// previewCascade returns the built partitions among roots and those of realm and of the local realm that were built from them.
func (q *query) previewCascade(realm string, roots partition.Range) (names []string, err error) {
	var frontier []api.Instance
	for index := range roots.Len() {
		head, err := q.reader.ReadPartition(roots.At(index))
		if err != nil {
			return nil, err
		}
		if head.IsInstance(head.RunID) {
			frontier = append(frontier, api.Instance{Partition: roots.At(index), RunID: head.RunID})
		}
	}
	names = []string{}
	visited := make(map[api.Instance]bool)
	for ; err == nil && len(frontier) > 0 && len(names) <= api.MaxListedTaintPartitions; frontier = frontier[1:] {
		if instance := frontier[0]; !visited[instance] {
			visited[instance], names = true, append(names, instance.Partition)
			frontier, err = q.appendConsumers(frontier, realm, instance.RunID, len(frontier)+api.MaxListedTaintPartitions)
		}
	}
	return names, err
}

// readOwnerEnd returns the last event that the realm of partitions, which need not be mirrored, has for a taint or
// backfill. The error has api.CodeEventIDConflict if that realm knows id for other partitions.
func (q *query) readOwnerEnd(kind model.Kind, realm, id, partitions string) (last api.Event, found bool, err error) {
	if last, found, err = q.reader.ReadEvent(kind.LocateAtOwner(realm, id, partitions), api.StreamEnd); isAbsent(err) {
		err = nil
	}
	if !found {
		return last, false, err
	}
	conflict, err := q.reader.FindIDConflict(kind, realm, id, partitions)
	if conflict != "" {
		return api.Event{}, false, api.Errorf(api.CodeEventIDConflict, "%s", conflict)
	}
	return last, true, err
}

// describeListedTaint shows a taint whose ID conflicts at its owner as not delivered, so that it does not fail the list.
func describeListedTaint(q *query, realm, id string) (api.Taint, string, error) {
	taint, openStream, err := describeTaint(q, realm, id)
	if api.CodeOf(err) == api.CodeEventIDConflict {
		err = nil
	}
	return taint, openStream, err
}

func describeTaint(q *query, realm, id string) (taint api.Taint, openStream string, err error) {
	first, _, err := q.readEnds(model.KindTaint, realm, id)
	if err != nil {
		return taint, "", err
	}
	_, created, err := model.DecodeFirst[model.TaintCreated](first, model.TypeTaintCreated)
	if _, rangeErr := created.ParseRoots(); err != nil || rangeErr != nil {
		return taint, "", describeMalformed(first, cmp.Or(err, rangeErr))
	}
	openStream = model.KindTaint.LocateAtOwner(realm, id, created.Partition)
	last, isDelivered, err := q.readOwnerEnd(model.KindTaint, realm, id, created.Partition)
	taint = api.Taint{
		ID: id, Realm: realm, Partition: created.Partition, Reason: created.Reason,
		State: api.TaintPending, PendingDelivery: !isDelivered, Partitions: []string{}, CreatedAt: first.Time,
	}
	if last.Seal {
		taint.State, openStream = api.TaintApplied, ""
	}
	return taint, openStream, err
}

func (q *query) getTaint(request api.GetRequest) (api.Taint, error) {
	taint, err := getItem(q, describeTaint, request)
	if err != nil || taint.PendingDelivery {
		return taint, err
	}
	ownerStream := model.KindTaint.LocateAtOwner(taint.Realm, taint.ID, taint.Partition)
	if owner, _ := api.SplitStream(ownerStream); request.Wait && owner != q.config.Realm {
		if err := q.awaitLocalCascade(owner); err != nil {
			return taint, err
		}
	}
	err = q.reader.VisitEvents(ownerStream, 1, func(event api.Event) (bool, error) {
		if step, err := model.Decode[model.TaintAdvanced](event); err == nil && event.Type == model.TypeTaintAdvanced {
			for _, instance := range step.Instances {
				taint.Partitions = append(taint.Partitions, instance.Partition)
			}
		}
		return len(taint.Partitions) <= api.MaxListedTaintPartitions, nil
	})
	taint.Partitions, taint.PartitionsTruncated = truncateList(taint.Partitions, api.MaxListedTaintPartitions)
	return taint, err
}

// awaitLocalCascade blocks until the local realm has tainted what it built from the instances that the mirror of origin shows as tainted.
func (q *query) awaitLocalCascade(origin string) error {
	last, found, err := q.reader.ReadEvent(model.InvalidationStream(origin), api.StreamEnd)
	if !found {
		return err
	}
	var openIDs []string
	if err := q.fold.awaitState(q.ctx, func(state *model.State) bool {
		openIDs = slices.Collect(maps.Keys(state.Taints))
		imported, found := state.Imports[last.Stream]
		// After a restore of origin, the cursor can name a lost event that has a higher version.
		return found && imported.Version >= last.Version && !imported.Time.Before(last.Time)
	}); err != nil {
		return err
	}
	return q.fold.awaitState(q.ctx, func(state *model.State) bool {
		return !slices.ContainsFunc(openIDs, func(id string) bool { return state.Taints[id] != nil })
	})
}

// GetTaint implements api.Builds.
func (o *Orchestrator) GetTaint(ctx context.Context, request api.GetRequest) (api.Taint, error) {
	return o.newQuery(ctx).getTaint(request)
}

// ListTaints implements api.Builds.
func (o *Orchestrator) ListTaints(ctx context.Context, request api.BuildListRequest) (list api.TaintList, err error) {
	q := o.newQuery(ctx)
	list.Taints, list.Next, err = listing[api.Taint]{
		kind: model.KindTaint, hasPartition: true, describe: describeListedTaint,
		states: formatStates(api.TaintPending, api.TaintApplied),
		scan:   q.scanByCreation(model.KindTaint, model.TypeTaintCreated, nil),
		readFields: func(taint api.Taint) listFields {
			return listFields{state: string(taint.State), partition: taint.Partition}
		},
	}.readPage(q, request)
	return list, err
}
