package orchestrator

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

const (
	// progressReadTimeout bounds the time for which one answer reads mirrors. The next one continues with the remaining realms.
	progressReadTimeout   = 2 * time.Second
	operationPollInterval = 500 * time.Millisecond
	maxCachedOperations   = 32
	// An answer also reads up to maxRecheckedRequests open requests without a change, each in turn: lost events can return without one.
	maxRecheckedRequests = 16
)

// requestProgress is the state of the request of an operation for one realm.
type requestProgress struct {
	api.OperationRequest
	hasEnded bool
	// isCanceling is true from a cancel until the request has ended.
	isCanceling bool
	// source is what the state was derived from. It is the zero value if the state must be read again.
	source progressSource
	// readCount is progressCache.readCount at the last attempt to read the state.
	readCount uint64
}

// progressSource changes with everything that can change the state of a request.
type progressSource struct {
	isSet  bool
	mirror event.MirrorVersion
	// priorityPosition advances with the results that overtake a backlog.
	priorityPosition api.Position
	// ownVersion is the last version of the request's local stream.
	ownVersion api.Version
	// isCancelRequested is true if that version is a cancel.
	isCancelRequested bool
	// isOutgoing is true for a taint that the local realm has not seen applied.
	isOutgoing bool
}

// progressCache has the last requests of recently viewed operations, so that an answer reads only the mirrors that have changed.
type progressCache struct {
	mutex sync.Mutex
	// requests has immutable values.
	requests  *simplelru.LRU[model.Header, []requestProgress]
	readCount uint64
}

func (c *progressCache) load(key model.Header) (requests []requestProgress, readCount uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.requests == nil {
		c.requests, _ = simplelru.NewLRU[model.Header, []requestProgress](maxCachedOperations, nil) // Only a size below 1 is an error.
	}
	requests, _ = c.requests.Get(key)
	c.readCount++
	return slices.Clone(requests), c.readCount
}

func (c *progressCache) store(key model.Header, requests []requestProgress) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.requests.Add(key, requests)
}

// operationView is an operation with the state of each of its requests.
type operationView struct {
	model.Header
	model.OperationCreated
	realm    string
	requests []requestProgress
	progress api.OperationProgress
	state    api.OperationState
	hasEnded bool
	endedAt  time.Time
	// isCanceling is that of any request.
	isCanceling bool
}

// viewOperation returns the local operation that reference names. With waits, it blocks until every request has ended.
func (q *query) viewOperation(reference string, waits bool) (*operationView, error) {
	realm, id := q.splitReference(reference)
	created, header, err := q.readOperation(realm, id)
	if err == nil {
		_, err = q.resolveLocalReference(model.KindOperation, reference)
	}
	for err == nil {
		view := &operationView{Header: header, OperationCreated: created, realm: realm}
		if err = q.newQuery(q.ctx).readRequests(view); err != nil {
			break
		}
		if view.summarize(); view.hasEnded || !waits {
			return view, nil
		}
		if notify.Sleep(q.ctx, operationPollInterval) != nil {
			err = api.AsError(q.ctx.Err(), api.CodeUnavailable)
		}
	}
	return nil, err
}

// readRequests sets view.requests. A realm that it cannot read in time keeps its last state.
func (q *query) readRequests(view *operationView) error {
	topology, err := q.readTopology()
	if err != nil {
		return err
	}
	var readCount uint64
	if view.requests, readCount = q.progress.load(view.Header); view.requests == nil {
		view.requests = newRequests(view)
	}
	sources, err := q.readProgressSources(view, topology)
	if err != nil {
		return err
	}
	var changed, unchanged []int
	for index, source := range sources {
		// A read would index the backlog ahead of more urgent work.
		isIndexing := topology.Statuses[view.Realms[index]].UnindexedEvents > 0 && view.Kind != model.KindWant
		switch request := &view.requests[index]; {
		case request.ID == "" || isIndexing:
		case request.source != source || !source.isSet:
			changed = append(changed, index)
		case !request.hasEnded:
			unchanged = append(unchanged, index)
		}
	}
	compareReads := func(first, second int) int {
		return cmp.Compare(view.requests[first].readCount, view.requests[second].readCount)
	}
	slices.SortStableFunc(changed, compareReads)
	slices.SortStableFunc(unchanged, compareReads)
	changed = append(changed, unchanged[:min(len(unchanged), maxRecheckedRequests)]...)
	ctx, cancel := context.WithTimeout(q.ctx, progressReadTimeout)
	defer cancel()
	err = q.visitRealms(ctx, len(changed), func(q *query, changedIndex int) error {
		index := changed[changedIndex]
		request := &view.requests[index]
		request.readCount = readCount
		q.allowStaleReads(request.Realm)
		next := requestProgress{OperationRequest: api.OperationRequest{Realm: request.Realm, ID: request.ID}, source: sources[index], readCount: readCount}
		switch err := q.readRequest(view.Kind, &next, topology.Statuses[request.Realm]); {
		case err == nil:
			*request = next
		case !api.IsTransient(err) && q.ctx.Err() == nil:
			request.State, request.Message, request.source = api.OperationUnknown, describeLostState(err), progressSource{}
			request.hasEnded = model.IsDeleted(err)
		}
		return nil
	})
	for index, source := range sources {
		view.requests[index].isCanceling = source.isCancelRequested && !view.requests[index].hasEnded
	}
	q.progress.store(view.Header, view.requests)
	if ctx.Err() != nil && q.ctx.Err() == nil {
		return nil
	}
	return err
}

func newRequests(view *operationView) []requestProgress {
	requests := make([]requestProgress, len(view.Realms))
	for index, realm := range view.Realms {
		requests[index].OperationRequest = api.OperationRequest{
			Realm: realm, ID: model.FormatRequestID(view.ID, index), State: api.OperationUnknown, Message: "the mirror of the realm has not been read yet",
		}
		if refusal := view.Refusals[realm]; refusal != "" {
			requests[index].OperationRequest = api.OperationRequest{Realm: realm, State: api.OperationFailed, Message: refusal, EndedAt: view.CreatedAt}
			requests[index].hasEnded = true
		}
	}
	return requests
}

// readProgressSources reads no mirror.
func (q *query) readProgressSources(view *operationView, topology model.Topology) ([]progressSource, error) {
	sources := make([]progressSource, len(view.Realms))
	if q.config.ReadView != nil {
		mirrors := q.config.ReadView().DescribeMirrors()
		for index, realm := range view.Realms {
			sources[index] = progressSource{isSet: true, mirror: mirrors[realm].MirrorVersion}
		}
	}
	if err := q.withState(view.realm, func(state *model.State) {
		for index, request := range view.requests {
			sources[index].isOutgoing = view.Kind == model.KindTaint && state.OutgoingTaints[request.ID] != nil
		}
	}); err != nil {
		return nil, err
	}
	for index, request := range view.requests {
		source := &sources[index]
		if request.hasEnded && request.source.isSet && request.source.mirror.HistoryNumber == source.mirror.HistoryNumber {
			// Only a restore of the realm can undo the end of a request.
			*source = request.source
		} else if request.ID != "" {
			last, _, err := q.reader.ReadEvent(view.Kind.Stream(view.realm, request.ID), api.StreamEnd)
			if model.IgnoreDeleted(err) != nil {
				return nil, err
			}
			source.ownVersion, source.priorityPosition = last.Version, topology.Statuses[request.Realm].PriorityPosition
			source.isCancelRequested = isCancelRequest(last)
		}
	}
	return sources, nil
}

// readRequest sets the state of request, which has only its Realm, ID and source.
func (q *query) readRequest(kind model.Kind, request *requestProgress, mirror api.MirrorStatus) error {
	switch kind {
	case model.KindBackfill:
		backfill, _, err := describeBackfill(q, q.config.Realm, request.ID)
		request.State, request.Message, request.EndedAt = api.OperationState(backfill.State), backfill.Message, backfill.EndedAt
		request.TotalCount, request.SatisfiedCount = backfill.TotalCount, backfill.SatisfiedCount
		request.FailedCount, request.ActiveCount = backfill.FailedCount, backfill.ActiveCount
		request.hasEnded = backfill.State.IsTerminal()
		return err
	case model.KindTaint:
		taint, _, err := describeTaint(q, q.config.Realm, request.ID)
		switch {
		case taint.State == api.TaintFailed:
			request.State, request.Message, request.hasEnded = api.OperationFailed, taint.Message, true
		case taint.State == api.TaintApplied && !request.source.isOutgoing:
			request.State, request.hasEnded = api.OperationSucceeded, true
		case taint.PendingDelivery:
			request.State = api.OperationPending
		default:
			request.State = api.OperationRunning
		}
		return err
	default:
		return q.readWantRequest(request, mirror)
	}
}

var operationStatesOfWants = map[api.WantState]api.OperationState{
	api.WantSatisfied: api.OperationSucceeded, api.WantFailed: api.OperationFailed, api.WantExpired: api.OperationFailed, api.WantCanceled: api.OperationCanceled,
}

// readWantRequest does not diagnose a want that is open in its owner, which would read its inputs.
func (q *query) readWantRequest(request *requestProgress, mirror api.MirrorStatus) error {
	first, last, err := q.readEnds(model.KindWant, q.config.Realm, request.ID)
	if err != nil {
		return err
	}
	if !last.Seal {
		if mirror.UnindexedEvents > 0 {
			request.State, request.Message, request.source = api.OperationUnknown, "the backlog of the realm is being indexed", progressSource{}
			return nil
		}
		created, _ := model.Decode[model.WantCreated](first) // The operation has appended it.
		_, ownerLast, isDelivered, err := q.readAheadFor(request.Realm).readOwnerEnd(model.Request{
			Kind: model.KindWant, Origin: q.config.Realm, ID: request.ID, Partitions: created.Partition, Time: first.Time,
		})
		if request.State = api.OperationPending; isDelivered {
			request.State = api.OperationRunning
		}
		if mirror.CountBacklog() > 0 {
			// An early result changes no part of the source.
			request.source = progressSource{}
		}
		if err != nil || !ownerLast.Seal {
			return err
		}
	}
	want, _, err := describeWant(q, q.config.Realm, request.ID)
	request.Message, request.EndedAt, request.Stale, request.Unconfirmed = want.Message, want.EndedAt, want.Stale, want.Unconfirmed
	request.State, request.hasEnded = cmp.Or(operationStatesOfWants[want.State], api.OperationRunning), want.State.IsTerminal()
	if want.State == api.WantExpired {
		request.Message = cmp.Or(want.Message, "the want has expired")
	}
	return err
}

// summarize derives the remaining fields from requests.
func (v *operationView) summarize() {
	counts := make(map[api.OperationState]int)
	v.hasEnded = true
	for _, request := range v.requests {
		counts[request.State]++
		v.hasEnded, v.isCanceling = v.hasEnded && request.hasEnded, v.isCanceling || request.isCanceling
		if request.EndedAt.After(v.endedAt) {
			v.endedAt = request.EndedAt
		}
	}
	v.progress = api.OperationProgress{
		RealmCount: len(v.requests), PendingCount: counts[api.OperationPending], RunningCount: counts[api.OperationRunning],
		SucceededCount: counts[api.OperationSucceeded], FailedCount: counts[api.OperationFailed],
		CanceledCount: counts[api.OperationCanceled], UnknownCount: counts[api.OperationUnknown],
	}
	if !v.hasEnded {
		if v.state, v.endedAt = api.OperationRunning, (time.Time{}); v.progress.PendingCount == len(v.requests) {
			v.state = api.OperationPending
		}
		return
	}
	v.state = api.OperationSucceeded
	for _, state := range []api.OperationState{api.OperationUnknown, api.OperationCanceled, api.OperationFailed} {
		if counts[state] > 0 {
			v.state = state
		}
	}
}

// isPendingDelivery reports whether a realm has yet to receive its request, or to confirm a cancel.
func (v *operationView) isPendingDelivery() bool { return v.progress.PendingCount > 0 || v.isCanceling }

// describeFailures returns the count of the requests that have failed and the message of the first, or "".
func (v *operationView) describeFailures() string {
	index := slices.IndexFunc(v.requests, func(request requestProgress) bool { return request.State == api.OperationFailed })
	if index < 0 {
		return ""
	}
	first := v.requests[index]
	return model.FormatMessage("%d of %d realms have failed; %s: %s", v.progress.FailedCount, len(v.requests), first.Realm,
		cmp.Or(first.Message, model.FormatMessage("%d of %d partitions have failed", first.FailedCount, first.TotalCount)))
}

// GetOperation implements api.Builds.
func (o *Orchestrator) GetOperation(ctx context.Context, request api.GetOperationRequest) (api.Operation, error) {
	states := formatStates(api.OperationPending, api.OperationRunning, api.OperationSucceeded, api.OperationFailed, api.OperationCanceled, api.OperationUnknown)
	if err := (listing[api.OperationRequest]{kind: model.KindOperation, states: states}).validateRequest(
		api.BuildListRequest{State: string(request.State), Limit: request.Limit},
	); err != nil {
		return api.Operation{}, err
	}
	view, err := o.newQuery(ctx).viewOperation(request.ID, false)
	if err != nil {
		return api.Operation{}, err
	}
	operation := api.Operation{
		ID: view.ID, Realm: view.realm, Kind: string(view.Kind), Partition: view.Partition, CreatedAt: view.CreatedAt,
		State: view.state, Progress: &view.progress, EndedAt: view.endedAt,
	}
	for _, progress := range view.requests {
		if progress.Realm <= request.After || request.State != "" && progress.State != request.State {
			continue
		}
		if count := len(operation.Requests); count == cmp.Or(request.Limit, api.DefaultBuildListLimit) {
			operation.Next = operation.Requests[count-1].Realm
			break
		}
		if progress.isCanceling {
			progress.Message = pendingCancelMessage
		}
		operation.Requests = append(operation.Requests, progress.OperationRequest)
	}
	return operation, nil
}
