package orchestrator

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/jobspec"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

const canceledByRequest = "canceled by request"

// inputReadTimeout bounds the time for which the answer to CreateWant waits for the inputs in other realms.
const inputReadTimeout = 2 * time.Second

// CreateWant implements api.Builds.
func (o *Orchestrator) CreateWant(ctx context.Context, request api.CreateWantRequest) (api.Want, error) {
	id, err := resolveID(request.ID)
	if request.TTL < 0 {
		err = api.Errorf(api.CodeInvalidArgument, "ttl %s is negative", request.TTL)
	}
	q := o.newQuery(ctx)
	err = cmp.Or(err, jobspec.ValidatePriority(request.Priority))
	if err == nil && hasRealmPattern(request.Partition) {
		return wantOperations.createItem(q, id, model.OperationParameters{Kind: model.KindWant, Partition: request.Partition, Priority: request.Priority, TTL: request.TTL})
	}
	err = cmp.Or(err, partition.Validate(request.Partition))
	if err == nil {
		err = q.admitRequest(model.KindWant, id, request.Partition)
	}
	if err == nil {
		err = q.createItem(model.KindWant, id, func(batch *model.Batch) {
			batch.CreateWant(id, model.WantCreated{Partition: request.Partition, Source: model.SourceUser, Priority: request.Priority, TTL: request.TTL})
		})
	}
	if err != nil {
		return api.Want{}, err
	}
	if partition.Realm(request.Partition) == o.config.Realm {
		q.limitMirrorReads(inputReadTimeout)
	}
	return readBack(q, describeWant, id)
}

func describeWant(q *query, realm, id string) (api.Want, string, error) {
	first, last, err := q.readEnds(model.KindWant, realm, id)
	if err != nil {
		return api.Want{}, "", err
	}
	created, err := model.DecodeWant(first)
	if err != nil {
		return api.Want{}, "", describeMalformed(first, err)
	}
	expiresAt, err := q.readExpiry(realm, created)
	if err != nil {
		return api.Want{}, "", err
	}
	want := api.Want{
		ID: id, Realm: realm, Partition: created.Partition, State: api.WantPending, Source: created.Source,
		Priority: created.Priority, CreatedAt: created.CreatedAt, ExpiresAt: expiresAt,
	}
	switch {
	case last.Seal:
		outcome, _ := model.DecodeWantOutcome(last)
		want.State, want.RunID, want.Message, want.EndedAt = outcome.State, outcome.RunID, outcome.Message, last.Time
		want.Stale, want.Unconfirmed = outcome.Stale, outcome.Unconfirmed
		return want, "", nil
	case partition.Realm(want.Partition) != realm:
		want.CancelRequested = last.Type == model.TypeWantCancelRequested
		err = q.addOwnerProgress(&want)
		if err == nil && want.State.IsTerminal() && q.isOutcomeEarly() {
			return want, "", nil
		}
	default:
		err = q.addProgress(&want, created.Position)
	}
	return want, first.Stream, err
}

// addOwnerProgress copies the state of the want that the partition's realm has imported.
func (q *query) addOwnerProgress(want *api.Want) error {
	var imported api.Want
	early := q.readAheadFor(partition.Realm(want.Partition))
	location, err := early.reader.LocateRequest(model.Request{Kind: model.KindWant, Origin: want.Realm, ID: want.ID, Partitions: want.Partition, Time: want.CreatedAt})
	isDelivered := location.IsDelivered && location.Conflict == ""
	if err == nil && isDelivered {
		imported, _, err = describeWant(early, partition.Realm(want.Partition), location.ID)
	}
	if err == nil && location.Conflict == "" {
		q.ownerStream = location.Stream
	}
	if model.IsLost(err) {
		return nil // The jobs and workers of the owner are unknown, but its answer will end the want.
	}
	if isAbsent(err) || err == nil && !isDelivered {
		want.PendingDelivery = true
		return nil
	}
	want.State, want.RunID, want.Message, want.EndedAt = imported.State, imported.RunID, imported.Message, imported.EndedAt
	want.Stale, want.Unconfirmed = imported.Stale, imported.Unconfirmed
	if err == nil {
		err = q.holdBackResult(want)
	}
	want.PendingDelivery = want.CancelRequested && !want.State.IsTerminal()
	return err
}

// addProgress derives the state of an open want, which was created at position, from its partition.
func (q *query) addProgress(want *api.Want, position api.Position) error {
	diagnosis, err := q.diagnosePartition(want.Partition, q.readCachedHead, false)
	switch head := diagnosis.Head; {
	case head.State == api.PartitionBuilding || (head.State == api.PartitionBuilt || head.EndsWants && !diagnosis.awaitsRun) && head.Position > position:
		// The want's outcome is recorded after the end of its last run.
		want.State, want.RunID = api.WantRunning, head.RunID
	case len(diagnosis.Missing) > 0:
		want.State = api.WantWaiting
	}
	if q.hasMirrorTimeout {
		return nil // The inputs decide only between api.WantPending and api.WantWaiting.
	}
	return err
}

// GetWant implements api.Builds.
func (o *Orchestrator) GetWant(ctx context.Context, request api.GetRequest) (api.Want, error) {
	q := o.newQuery(ctx)
	if isOperation, err := wantOperations.isOperation(q, request.ID); err != nil {
		return api.Want{}, err
	} else if isOperation {
		return wantOperations.getItem(q, request)
	}
	return getItem(q, describeWant, request)
}

// CancelWant implements api.Builds.
func (o *Orchestrator) CancelWant(ctx context.Context, request api.CancelRequest) (api.Want, error) {
	id, err := o.resolveCancel(model.KindWant, request)
	if err != nil {
		return api.Want{}, err
	}
	q := o.newQuery(ctx)
	if isOperation, err := wantOperations.isOperation(q, id); err != nil {
		return api.Want{}, err
	} else if isOperation {
		return wantOperations.cancelItem(q, id, request.Reason)
	}
	want, _, err := describeWant(q, o.config.Realm, id)
	if err != nil || want.State.IsTerminal() || want.CancelRequested {
		return want, err
	}
	if err := q.cancelItem(func(batch *model.Batch) {
		batch.CancelWant(id, want.Partition, model.WantOutcome{Message: cmp.Or(request.Reason, canceledByRequest)})
	}); err != nil {
		return api.Want{}, err
	}
	return readBack(q, describeWant, id)
}

// ListWants implements api.Builds.
func (o *Orchestrator) ListWants(ctx context.Context, request api.BuildListRequest) (list api.WantList, err error) {
	q := o.newQuery(ctx)
	endType := model.WantEndTypes[api.WantState(request.State)]
	scan := q.scanByEventType(model.KindWant, cmp.Or(endType, model.TypeWantCreated))
	if request.State != "" && endType == "" {
		scan = q.scanOpenItems(model.KindWant, model.TypeWantCreated, func(state *model.State) []model.Header {
			var headers []model.Header
			for _, want := range state.Wants {
				if strings.HasPrefix(want.Partition, request.PartitionPrefix) {
					headers = append(headers, want.Header)
				}
			}
			return headers
		})
	}
	list.Wants, list.Next, err = listing[api.Want]{
		kind: model.KindWant, hasPartition: true, describe: describeWant,
		states:  formatStates(api.StateActive, api.WantPending, api.WantWaiting, api.WantRunning, api.WantSatisfied, api.WantFailed, api.WantCanceled, api.WantExpired),
		sources: []string{model.SourceUser, model.SourceSchedule, model.SourceBackfill, model.SourceInput, model.SourceTaint, model.SourceStale, model.SourceRemote, model.SourceResume, model.SourceOptional, model.SourceConfirmation},
		scan:    scan,
		readFields: func(want api.Want) listFields {
			return listFields{state: string(want.State), isActive: !want.State.IsTerminal(), source: want.Source, partition: want.Partition}
		},
		readFirstFields: func(first api.Event) listFields {
			created, _ := model.Decode[model.WantCreated](first)
			return listFields{source: created.Source, partition: created.Partition}
		},
	}.readPage(q, request)
	return list, err
}
