package orchestrator

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// An operation is only a record of ordinary requests, one per realm, which one append creates. No scheduler
// reads it, so a realm that is cut off or has an earlier release serves its request like any other.

// realmReadConcurrency bounds the realms that one request reads at a time. Another node may store a mirror.
const realmReadConcurrency = 16

func hasRealmPattern(partitions string) bool {
	_, isPattern := api.SplitRealmPattern(partitions)
	return isPattern
}

// operationPlan is an operation that has not been stored.
type operationPlan struct {
	model.OperationCreated
	// partitions and ranges have those of each of Realms.
	partitions []string
	ranges     []partition.Range
}

// visitRealms calls visit concurrently for each index below count, until one fails. No two concurrent calls share a query.
func (q *query) visitRealms(ctx context.Context, count int, visit func(q *query, index int) error) error {
	// Concurrent reads must not share the memory budget of the request.
	detached, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	group, detached := errgroup.WithContext(detached)
	var nextIndex atomic.Int64
	for range min(count, realmReadConcurrency) {
		group.Go(func() (err error) {
			defer model.RecoverPanic(&err)
			realmQuery := q.newQuery(detached)
			realmQuery.confirmedRealms[q.config.Realm] = q.confirmedRealms[q.config.Realm]
			for index := int(nextIndex.Add(1)) - 1; index < count && err == nil; index = int(nextIndex.Add(1)) - 1 {
				if err = detached.Err(); err == nil {
					err = visit(realmQuery, index)
				}
				clear(realmQuery.evaluators)
				clear(realmQuery.remoteStates)
				clear(realmQuery.heads)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return api.AsError(err, api.CodeUnavailable)
	}
	return nil
}

// allowStaleReads omits the linearizable first read of the mirror of realm, which costs a round trip to the leader for each realm.
func (q *query) allowStaleReads(realm string) { q.confirmedRealms[realm] = true }

// selectRealms returns the mirrored realms that selector names and that are not retired, in name order.
func selectRealms(topology model.Topology, local, selector string) (realms []string, _ error) {
	if !strings.Contains(selector, "{") {
		if err := api.ValidateRealmPatterns([]string{selector}); err != nil {
			return nil, api.AsError(err, api.CodeInvalidArgument)
		}
		matches, err := topology.MatchRealms(local, selector)
		return slices.DeleteFunc(matches, func(realm string) bool { return realm == local }), err
	}
	names, err := partition.ParseRange(selector+"/path", api.MaxOperationRealms)
	if err != nil {
		return nil, api.Errorf(api.CodeInvalidArgument, "realm range %.255q must name up to %d valid realms, as site-{01..40} does", selector, api.MaxOperationRealms)
	}
	for name := range names.All() {
		realm := partition.Realm(name)
		mirror, isMirrored := topology.Statuses[realm]
		if !isMirrored {
			return nil, api.Errorf(api.CodeUnknownRealm, "realm %q does not mirror realm %q", local, realm)
		}
		if !mirror.Retired {
			realms = append(realms, realm)
		}
	}
	slices.Sort(realms)
	return slices.Compact(realms), nil
}

// parseRequestRange validates the partitions of a request of kind for one realm.
func parseRequestRange(kind model.Kind, partitions string) (partition.Range, error) {
	switch kind {
	case model.KindBackfill:
		return model.BackfillCreated{Partition: partitions}.ParsePartitions()
	case model.KindTaint:
		return model.TaintCreated{Partition: partitions}.ParseRoots()
	default:
		if err := partition.Validate(partitions); err != nil {
			return partition.Range{}, err
		}
		return partition.ParseRealmRange(partitions, 1)
	}
}

// planOperation resolves the realms of parameters, and the partitions of each.
func (q *query) planOperation(parameters model.OperationParameters) (*operationPlan, error) {
	status, err := q.readConfirmedStatus()
	if err == nil {
		err = requireFormatV3("a request for a realm pattern", status, func(string) bool { return false })
	}
	if err != nil {
		return nil, err
	}
	topology := model.NewTopology(status)
	selector, path := api.SplitStream(parameters.Partition)
	realms, err := selectRealms(topology, q.config.Realm, selector)
	switch {
	case err != nil:
		return nil, err
	case len(realms) == 0:
		return nil, api.Errorf(api.CodeUnknownRealm, "%.255q matches no realm that realm %q mirrors and has not retired", selector, q.config.Realm)
	case len(realms) > api.MaxOperationRealms:
		return nil, api.Errorf(api.CodeInvalidArgument, "%.255q matches %d realms; the limit is %d", selector, len(realms), api.MaxOperationRealms)
	case len(realms)*2*(len(model.Encode(parameters))+api.MaxStreamBytes) > api.MaxAppendBytes:
		return nil, api.Errorf(api.CodeInvalidArgument, "the requests for %d realms exceed the %d bytes of an append; shorten the reason or the range", len(realms), api.MaxAppendBytes)
	}
	plan := &operationPlan{
		OperationCreated: model.OperationCreated{OperationParameters: parameters, Realms: realms, Refusals: map[string]string{}},
		partitions:       make([]string, len(realms)), ranges: make([]partition.Range, len(realms)),
	}
	refusals := make([]error, len(realms))
	err = q.visitRealms(q.ctx, len(realms), func(q *query, index int) (err error) {
		q.allowStaleReads(realms[index])
		plan.partitions[index] = realms[index] + "/" + path
		if parameters.Kind != model.KindWant {
			if plan.partitions[index], err = q.resolveRange(parameters.Kind, plan.partitions[index]); err != nil {
				return err
			}
		}
		if plan.ranges[index], err = parseRequestRange(parameters.Kind, plan.partitions[index]); err != nil {
			return err
		}
		if _, err = topology.CheckDelivery(q.reader, q.config.Realm, realms[index]); api.CodeOf(err) == api.CodeFailedPrecondition {
			refusals[index], err = err, nil
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	for index, names := range plan.ranges {
		plan.PartitionCount += min(names.Len(), math.MaxInt-plan.PartitionCount)
		plan.FirstPartition, plan.LastPartition = cmp.Or(plan.FirstPartition, names.At(0)), names.At(names.Len()-1)
		if refusals[index] != nil {
			plan.Refusals[realms[index]] = "it does not mirror this realm"
		}
	}
	return plan, nil
}

// admitOperation is admitRequest for every request of plan.
func (q *query) admitOperation(plan *operationPlan) error {
	var refusal error
	var hasTaints bool
	if err := q.withState(q.config.Realm, func(state *model.State) {
		hasTaints = state.LastTaintPosition > 0
		if plan.Kind == model.KindWant {
			refusal = model.CheckOpenCount(state.Realm, plan.Kind, state.CountOpenFor(plan.Kind, state.Realm)+len(plan.Realms)-1)
		}
		if plan.Kind == model.KindTaint {
			counts := state.CountOutgoingTaints()
			for _, owner := range plan.Realms {
				refusal = cmp.Or(refusal, model.CheckOpenCount(owner, plan.Kind, counts[owner]))
			}
		}
	}); err != nil || refusal != nil || plan.Kind == model.KindTaint || !hasTaints {
		return cmp.Or(err, refusal)
	}
	if err := q.awaitClientTaints(); err != nil {
		return err
	}
	for deadline := time.Now().Add(clientTaintTimeout); ; {
		invalid := make([]error, len(plan.Realms))
		err := q.visitRealms(q.ctx, len(plan.Realms), func(q *query, index int) error {
			name, reason, err := q.findInvalidLineage(listFirstNames(plan.ranges[index], maxRemoteLineageCost/len(plan.Realms)))
			if reason != "" {
				invalid[index] = describeInvalidLineage(name, reason)
			}
			return err
		})
		if err != nil || cmp.Or(invalid...) == nil || time.Now().After(deadline) || notify.Sleep(q.ctx, operationPollInterval) != nil {
			return cmp.Or(err, cmp.Or(invalid...))
		}
	}
}

// createOperation stores the operation id with its requests, unless it exists with the same parameters.
func (q *query) createOperation(id string, parameters model.OperationParameters) error {
	if err := api.ValidateText("id", id, api.MaxOperationIDBytes); err != nil {
		return err
	}
	// A repeated request can match other realms than the first, so the parameters are compared instead of the events.
	isRepeated := func() (bool, error) {
		stored, _, err := q.newQuery(q.ctx).readOperation(q.config.Realm, id)
		if isAbsent(err) {
			return false, nil
		} else if err == nil && stored.OperationParameters != parameters {
			err = describeIDConflict(parameters.Kind, id)
		}
		return err == nil, err
	}
	if exists, err := isRepeated(); exists || err != nil {
		return err
	}
	plan, err := q.planOperation(parameters)
	if err == nil {
		err = q.admitOperation(plan)
	}
	if err != nil {
		return err
	}
	batch := model.NewBatch(q.config.Realm, model.GenerateNonce())
	batch.Add(model.KindOperation.Stream(q.config.Realm, id), api.NoStream, model.TypeOperationCreated, plan.OperationCreated)
	batch.Require(parameters.Kind.Stream(q.config.Realm, id), api.NoStream)
	for index, realm := range plan.Realms {
		if plan.Refusals[realm] == "" {
			batch.CreateRequest(model.FormatRequestID(id, index), plan.partitions[index], parameters)
		}
	}
	if err := q.appendBatch(batch); !model.IsConflict(err) {
		return err
	}
	if exists, err := isRepeated(); exists || err != nil {
		return err
	}
	return describeIDConflict(parameters.Kind, id)
}

func (q *query) readOperation(realm, id string) (model.OperationCreated, model.Header, error) {
	first, _, err := q.readEnds(model.KindOperation, realm, id)
	if err != nil {
		return model.OperationCreated{}, model.Header{}, err
	}
	header, created, err := model.DecodeFirst[model.OperationCreated](first, model.TypeOperationCreated)
	if err != nil {
		err = describeMalformed(first, err)
	}
	return created, header, err
}

func isCancelRequest(event api.Event) bool {
	return event.Type == model.TypeWantCancelRequested || event.Type == model.TypeBackfillCancelRequested
}

// cancelOperation cancels each want or backfill of view that has not ended.
func (q *query) cancelOperation(view *operationView, reason string) error {
	_, path := api.SplitStream(view.Partition)
	if err := q.cancelRepetitions(view, path); err != nil {
		return err
	}
	for {
		batch := model.NewBatch(q.config.Realm, model.GenerateNonce())
		for index, realm := range view.Realms {
			if view.requests[index].hasEnded {
				continue
			}
			id := model.FormatRequestID(view.ID, index)
			last, found, err := q.reader.ReadEvent(view.Kind.Stream(q.config.Realm, id), api.StreamEnd)
			switch {
			case model.IgnoreDeleted(err) != nil:
				return err
			case !found || last.Seal || isCancelRequest(last):
			case view.Kind == model.KindWant:
				batch.CancelWant(id, realm+"/"+path, model.WantOutcome{Message: cmp.Or(reason, canceledByRequest)})
			default:
				batch.CancelBackfill(id, realm+"/"+path, model.BackfillProgress{})
			}
			if batch.IsFull() {
				break
			}
		}
		if len(batch.Appends()) == 0 {
			return nil
		}
		// A request that has ended meanwhile refuses the whole append. The next pass omits it.
		if err := q.appendBatch(batch); err != nil && !model.HasEnded(err) {
			return err
		}
		q.confirmedRealms[q.config.Realm] = false
	}
}

// cancelRepetitions concerns the realms in which a backfill of view, whose range has path, has ended with failed wants.
func (q *query) cancelRepetitions(view *operationView, path string) error {
	for index := 0; view.Kind == model.KindBackfill && index < len(view.Realms); {
		batch := model.NewBatch(q.config.Realm, model.GenerateNonce())
		for ; index < len(view.Realms) && !batch.IsFull(); index++ {
			if request := view.requests[index]; request.hasEnded && request.FailedCount > 0 {
				batch.CancelRepetitions(model.FormatRequestID(view.ID, index), view.Realms[index]+"/"+path)
			}
		}
		if len(batch.Appends()) == 0 {
			break
		} else if err := q.appendBatch(batch); err != nil {
			return err
		}
	}
	return nil
}

// previewOperation calls preview for the first realms of plan, which together have at most maxPartitionCount partitions, and returns their count.
func (q *query) previewOperation(plan *operationPlan, maxPartitionCount int, preview func(q *query, index int) error) (realmCount int, _ error) {
	realmCount = min(len(plan.Realms), max(1, maxPartitionCount/plan.ranges[0].Len()))
	return realmCount, q.visitRealms(q.ctx, realmCount, func(q *query, index int) error {
		q.allowStaleReads(plan.Realms[index])
		return preview(q, index)
	})
}

// ListOperations implements api.Builds.
func (o *Orchestrator) ListOperations(ctx context.Context, request api.BuildListRequest) (list api.OperationList, err error) {
	q := o.newQuery(ctx)
	if request.Realm != "" && request.Realm != api.AllRealms && request.Realm != o.config.Realm {
		return list, api.Errorf(api.CodeInvalidArgument, "realm %q lists only its own operations, not those of realm %.100q", o.config.Realm, request.Realm)
	}
	request.Realm = ""
	list.Operations, list.Next, err = listing[api.Operation]{
		kind: model.KindOperation, hasPartition: true,
		describe: func(q *query, realm, id string) (api.Operation, string, error) {
			created, header, err := q.readOperation(realm, id)
			return api.Operation{ID: id, Realm: realm, Kind: string(created.Kind), Partition: created.Partition, CreatedAt: header.CreatedAt}, "", err
		},
		scan:       q.scanByEventType(model.KindOperation, model.TypeOperationCreated),
		readFields: func(operation api.Operation) listFields { return listFields{partition: operation.Partition} },
	}.readPage(q, request)
	return list, err
}
