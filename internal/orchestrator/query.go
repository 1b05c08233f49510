package orchestrator

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
	"github.com/kolvana/realmlog/internal/orchestrator/scheduler"
)

// inputsPerRead is the count of inputs that cost as much to expand or decode as one read of a stream.
const inputsPerRead = 10

const (
	ownSealPollInterval    = 10 * time.Second
	lostStreamPollInterval = time.Second
)

// query serves one request. Its reads of a realm are linearizable until one has passed the
// read barrier, so the stale reads that follow on the same node are at least as current.
type query struct {
	*Orchestrator
	ctx    context.Context
	reader model.Reader
	// mirrorReader caches the result of selectInputReader for other realms.
	mirrorReader model.Reader
	// confirmedRealms have had a read that passed the read barrier.
	confirmedRealms map[string]bool
	remoteStates    map[string]*model.State
	// scannedEvent is the first or the sealing event of a stream, which a list has read already.
	scannedEvent *api.Event
	// heads caches the partitions that diagnosePartition has read.
	heads map[string]model.PartitionHead
	// sourceTail is nil before evaluateWithSources.
	sourceTail *scheduler.SourceTail
	// facts and evaluators cache loadEvaluator.
	facts      *model.Facts
	evaluators map[string]*model.Evaluator
	// publishedJobs caches findPublishedJob by origin.
	publishedJobs map[string]model.JobSet
	// factsPosition is the position up to which facts, or the next ones if it is nil, reflect the local log.
	factsPosition api.Position
	// hasMirrorTimeout is true once a read has exceeded the timeout of limitMirrorReads.
	hasMirrorTimeout bool
	// outputCheckDeadline is zero until checkInheritedOutput has started a check.
	outputCheckDeadline time.Time
	// earlyQuery caches readAheadFor, whose result has readsEarlyResults.
	earlyQuery        *query
	readsEarlyResults bool
	// ownerStream is where another realm records the open want that was described last, or empty.
	ownerStream string
	// cost counts the reads of streams so far, and other work of about that size.
	cost int
}

func (o *Orchestrator) newQuery(ctx context.Context) *query {
	q := &query{Orchestrator: o, ctx: ctx, confirmedRealms: make(map[string]bool), remoteStates: make(map[string]*model.State), heads: make(map[string]model.PartitionHead)}
	q.evaluators, q.publishedJobs = make(map[string]*model.Evaluator), make(map[string]model.JobSet)
	q.reader = func(request api.ReadStreamRequest) (api.StreamPage, error) {
		page, err := o.config.Store.ReadStream(ctx, q.prepareRead(request))
		q.completeRead(request, err)
		return page, err
	}
	return q
}

// prepareRead counts request, and sets its Stale field if its realm is confirmed.
func (q *query) prepareRead(request api.ReadStreamRequest) api.ReadStreamRequest {
	q.cost++
	realm, _ := api.SplitStream(request.Stream)
	request.Stale = q.confirmedRealms[realm]
	return request
}

// completeRead confirms the realm of request if err shows that the read has passed the read barrier.
// After any other error the next read repeats the barrier, also if the caller ignores that error.
func (q *query) completeRead(request api.ReadStreamRequest, err error) {
	if err == nil || isAbsent(err) || model.IsNotExported(err) || model.IsDeleted(err) || model.IsLost(err) {
		realm, _ := api.SplitStream(request.Stream)
		q.confirmedRealms[realm] = true
	}
}

// limitMirrorReads makes the reads of other realms fail once timeout has elapsed. A read of
// an archive that does not answer ignores its context, so it continues in the background.
func (q *query) limitMirrorReads(timeout time.Duration) {
	unlimitedReader, deadline := q.reader, time.Now().Add(timeout)
	q.reader = func(request api.ReadStreamRequest) (api.StreamPage, error) {
		if partition.Realm(request.Stream) == q.config.Realm {
			return unlimitedReader(request)
		}
		if remaining := time.Until(deadline); remaining > 0 {
			var page api.StreamPage
			done, prepared := make(chan error, 1), q.prepareRead(request)
			go func() {
				var err error
				defer func() { done <- err }()
				defer model.RecoverPanic(&err)
				page, err = q.config.Store.ReadStream(q.ctx, prepared)
			}()
			select {
			case err := <-done:
				q.completeRead(request, err)
				return page, err
			case <-time.After(remaining):
			}
		}
		q.hasMirrorTimeout = true
		return api.StreamPage{}, api.Errorf(api.CodeUnavailable, "the read of stream %q has exceeded the timeout of %s", request.Stream, timeout)
	}
}

// readCachedHead is a model.HeadReader that reads each partition once. The head has no Inputs.
func (q *query) readCachedHead(name string) (model.PartitionHead, error) {
	if head, found := q.heads[name]; found {
		return head, nil
	}
	reader, err := q.selectInputReader(partition.Realm(name))
	if err != nil {
		return model.PartitionHead{}, err
	}
	head, err := reader.ReadPartition(name)
	if err == nil {
		head.Inputs = nil
		q.heads[name] = head
	}
	return head, err
}

// selectInputReader returns a reader that shows the partitions of realm as the local scheduler sees them.
func (q *query) selectInputReader(realm string) (model.Reader, error) {
	if realm == q.config.Realm {
		return q.reader, nil
	}
	if q.mirrorReader == nil {
		var imports map[string]model.ImportCursor
		err := q.withState(q.config.Realm, func(state *model.State) { imports = maps.Clone(state.Imports) })
		topology, topologyErr := q.readStaleTopology(q.ctx)
		if err := cmp.Or(err, topologyErr); err != nil {
			return nil, err
		}
		q.mirrorReader = q.reader.SkipOutdatedPartitions(imports, topology)
	}
	return q.mirrorReader, nil
}

// confirmRealm makes a linearizable read of realm, unless it is confirmed.
func (q *query) confirmRealm(realm string) (err error) {
	if !q.confirmedRealms[realm] {
		_, err = q.isFiltered(realm)
	}
	return err
}

// isFiltered reports whether realm exports only some of its build streams to the local realm.
func (q *query) isFiltered(realm string) (bool, error) {
	_, err := q.reader.Exists(model.EpochStream(realm))
	if model.IsNotExported(err) {
		return true, nil
	}
	return false, err
}

// readTopology confirms the local realm first, because a node that is behind or has an empty disk reports too few mirrors.
func (q *query) readTopology() (model.Topology, error) {
	if err := q.confirmRealm(q.config.Realm); err != nil {
		return model.Topology{}, err
	}
	return q.readStaleTopology(q.ctx)
}

// withState calls use with the state of realm. For another realm it has only
// jobs and workers, folded on demand from the mirror.
func (q *query) withState(realm string, use func(*model.State)) error {
	if err := q.confirmRealm(realm); err != nil {
		return err
	}
	if realm == q.config.Realm {
		return q.fold.withState(q.ctx, use)
	}
	if q.remoteStates[realm] == nil {
		state := model.NewState(realm)
		for _, kind := range []model.Kind{model.KindJob, model.KindWorker} {
			if err := q.foldStreams(state, kind); err != nil {
				return err
			}
		}
		q.remoteStates[realm] = state
	}
	use(q.remoteStates[realm])
	return nil
}

func (q *query) foldStreams(state *model.State, kind model.Kind) error {
	for entry, err := range q.scanStreams(kind, state.Realm, "", "") {
		if err == nil {
			err = q.reader.VisitEvents(kind.Stream(state.Realm, entry.name), 0, func(event api.Event) (bool, error) {
				// The owner reports its own malformed events.
				_ = state.Apply(event)
				return true, nil
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// splitReference returns the parts of ID or REALM/ID.
func (o *Orchestrator) splitReference(reference string) (realm, id string) {
	if realm, id, isQualified := strings.Cut(reference, "/"); isQualified {
		return realm, id
	}
	return o.config.Realm, reference
}

// readEnds returns the first and the last event of a want, run, taint or backfill.
func (q *query) readEnds(kind model.Kind, realm, id string) (first, last api.Event, err error) {
	stream := kind.Stream(realm, id)
	if scanned := q.scannedEvent; scanned != nil && scanned.Stream == stream && scanned.Seal {
		first, _, err = q.reader.ReadEvent(stream, 0)
		return first, *scanned, err
	}
	last, found, err := q.reader.ReadEvent(stream, api.StreamEnd)
	if err == nil && !found {
		err = api.Errorf(api.CodeNotFound, "realm %q has no %s %.200q", realm, kind, id)
	}
	if err != nil || last.Version == 0 {
		return last, last, err
	}
	if scanned := q.scannedEvent; scanned != nil && scanned.Stream == stream {
		return *scanned, last, nil
	}
	first, _, err = q.reader.ReadEvent(stream, 0)
	return first, last, err
}

// describeMalformed converts the error of decoding a first event. The fold skips such a stream, so the code is api.CodeNotFound.
func describeMalformed(first api.Event, err error) error {
	return api.Errorf(api.CodeNotFound, "stream %q starts with a malformed event: %v", first.Stream, err)
}

// isAbsent reports whether err says that a stream is not in this realm's log or mirrors.
func isAbsent(err error) bool {
	return api.CodeOf(err) == api.CodeNotFound || api.CodeOf(err) == api.CodeUnknownRealm
}

// describer reads a want, run, taint or backfill. Unless it has ended,
// openStream is the stream whose seal ends it.
type describer[T any] func(q *query, realm, id string) (item T, openStream string, err error)

func getItem[T any](q *query, describe describer[T], request api.GetRequest) (T, error) {
	realm, id := q.splitReference(request.ID)
	item, openStream, err := describe(q, realm, id)
	if err != nil || !request.Wait || openStream == "" {
		return item, err
	}
	for {
		isSealed, err := q.awaitSeal(openStream, realm)
		if err != nil {
			return item, err
		}
		// The sealed stream can be that of a lost request with the same ID.
		item, nextStream, err := describe(q.newQuery(q.ctx), realm, id)
		if err != nil || nextStream == "" || isSealed && nextStream == openStream {
			return item, err
		}
		openStream = nextStream
	}
}

// awaitSeal blocks until stream is sealed. A transient error is returned, so that the client continues on another node.
// It also returns after ownSealPollInterval if stream is not in requester, which can end a request that it has not delivered.
func (q *query) awaitSeal(stream, requester string) (isSealed bool, err error) {
	ctx := q.ctx
	if owner, _ := api.SplitStream(stream); owner != requester {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, ownSealPollInterval)
		defer cancel()
	}
	if q.ownerStream != "" {
		var cancel context.CancelFunc
		ctx, cancel = q.withEarlySeal(ctx, q.ownerStream)
		defer cancel()
		q.ownerStream = ""
	}
	next := api.ReadStreamRequest{Stream: stream, Limit: 1, Wait: true}
	for page := (api.StreamPage{}); !page.Sealed; next.From, next.History = new(page.LastVersion+1), page.History {
		page, err = q.config.Store.ReadStream(ctx, next)
		if err != nil && ctx.Err() != nil && q.ctx.Err() == nil {
			return false, nil
		} else if model.IsLost(err) {
			// The store does not wait for a stream that may start in the lost prefix of a mirror.
			if err := notify.Sleep(q.ctx, lostStreamPollInterval); err != nil {
				return false, api.AsError(err, api.CodeUnavailable)
			}
			return false, nil
		} else if err != nil {
			return false, err
		}
	}
	return true, nil
}

// resolveID validates the ID of a new want, taint or backfill, or generates one.
func resolveID(id string) (string, error) {
	if id == "" {
		return api.NewID(), nil
	}
	if strings.Contains(id, "/") || strings.HasPrefix(id, model.GeneratedIDPrefix) || id == "." || id == ".." {
		return "", api.Errorf(api.CodeInvalidArgument, `id %.100q must not contain "/", start with %q, or be "." or ".."`, id, model.GeneratedIDPrefix)
	}
	return id, api.ValidateText("id", id, api.MaxBuildIDBytes)
}

// createItem appends the first event of a want, taint or backfill. The event
// IDs derive from id, so the store recognizes a repeated request.
func (q *query) createItem(kind model.Kind, id string, build func(*model.Batch)) error {
	batch := model.NewBatch(q.config.Realm, string(kind)+":"+id)
	build(batch)
	batch.Require(model.KindOperation.Stream(q.config.Realm, id), api.NoStream)
	err := q.appendBatch(batch)
	if api.CodeOf(err) == api.CodeEventIDExpired {
		// Retention keeps the first event of an item that has not ended.
		first, _, readErr := q.reader.ReadEvent(kind.Stream(q.config.Realm, id), 0)
		if readErr != nil {
			return err
		}
		if bytes.Equal(first.Data, batch.Appends()[0].Events[0].Data) {
			return nil
		}
	}
	if api.CodeOf(err) == api.CodeEventIDConflict || model.IsConflict(err) {
		return describeIDConflict(kind, id)
	}
	return err
}

func describeIDConflict(kind model.Kind, id string) error {
	return api.Errorf(api.CodeEventIDConflict, "%s %q exists with other parameters; use another id", kind, id)
}

// appendAfterLast appends a batch that is conditional on the last version of stream, so
// that an attempt with an unknown outcome cannot commit after a later request.
func (q *query) appendAfterLast(stream string, build func(batch *model.Batch, last api.Event)) error {
	for {
		last, _, err := q.reader.ReadEvent(stream, api.StreamEnd)
		if err != nil {
			return err
		}
		batch := model.NewBatch(q.config.Realm, model.GenerateNonce())
		build(batch, last)
		if err := q.appendBatch(batch); api.CodeOf(err) != api.CodeWrongExpectedVersion {
			return err
		}
	}
}

// cancelItem appends a cancel, and ignores that the item has ended meanwhile.
func (q *query) cancelItem(build func(*model.Batch)) error {
	batch := model.NewBatch(q.config.Realm, model.GenerateNonce())
	build(batch)
	if err := q.appendBatch(batch); !model.HasEnded(err) {
		return err
	}
	return nil
}

// appendBatch confirms the local realm, because this node has applied the append.
func (q *query) appendBatch(batch *model.Batch) error {
	_, err := model.AppendPastSeals(q.ctx, q.config.Store, batch.Appends())
	q.confirmedRealms[q.config.Realm] = err == nil
	return err
}

// readBack returns an item that has just been written. A failure to read it must not look like a refusal of the write.
func readBack[T any](q *query, describe describer[T], id string) (T, error) {
	item, _, err := describe(q, q.config.Realm, id)
	return item, describeReadBackError(id, err)
}

func describeReadBackError(id string, err error) error {
	if err != nil {
		return api.Errorf(api.CodeOutcomeUnknown, "the request for %q is stored, but its state could not be read: %v", id, err)
	}
	return nil
}

// resolveLocalReference returns the ID in the reference of an item to change, which only its own realm can do.
func (o *Orchestrator) resolveLocalReference(kind model.Kind, reference string) (id string, err error) {
	realm, id := o.splitReference(reference)
	if realm != o.config.Realm {
		err = api.Errorf(api.CodeFailedPrecondition, "%s %.200q belongs to realm %.100q; send the request to a node of that realm", kind, id, realm)
	}
	return id, err
}

// resolveCancel validates request and returns the ID that it names.
func (o *Orchestrator) resolveCancel(kind model.Kind, request api.CancelRequest) (id string, err error) {
	id, err = o.resolveLocalReference(kind, request.ID)
	return id, cmp.Or(err, model.ValidateReason(request.Reason))
}
