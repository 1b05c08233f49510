package orchestrator

import (
	"context"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// localReadTimeout ends a local read that waits for the repair of a damaged block.
const localReadTimeout = 250 * time.Millisecond

// StoreView says which reads a node's store answers from its own disk. No method waits for a peer or the archive.
type StoreView interface {
	// DescribeMirrors is keyed by realm.
	DescribeMirrors() map[string]event.MirrorProgress
	// FindOwnFloor returns the last position of the own log that retention has deleted.
	FindOwnFloor() api.Position
	// LocateOwnRead also returns the last version of the stream if the read is not local.
	LocateOwnRead(request api.ReadStreamRequest) (isLocal bool, lastVersion api.Version)
}

// roundReader has the reads of one round of the scheduler. It passes those that are not local to the prefetcher.
type roundReader struct {
	ctx   context.Context
	store api.Store
	realm string
	// view is nil if every read is local.
	view       StoreView
	prefetcher *prefetcher
}

// streamReadKey is the readKey of an api.ReadStreamRequest. With ownVersion, a new event of an own stream makes it another read.
type streamReadKey struct {
	request          api.ReadStreamRequest
	from, ownVersion api.Version
}

func (r *roundReader) readStream(request api.ReadStreamRequest) (api.StreamPage, error) {
	key := streamReadKey{request: request, from: request.ResolveFrom()}
	key.request.From = nil
	realm := partition.Realm(request.Stream)
	isLocal, source, latest := true, "", event.MirrorProgress{}
	switch kind, _ := model.SplitStream(request.Stream); {
	case r.view == nil:
	case !request.Stale:
		isLocal = false
	case realm != r.realm:
		source, latest = realm, r.prefetcher.GetLatestMirror(realm)
		isLocal = latest.IsLocal || latest.Position == 0
	case kind != model.KindPartition && kind != model.KindConsumer: // Retention keeps those, which most reads are of.
		isLocal, key.ownVersion = r.view.LocateOwnRead(request)
	}
	if isLocal {
		return readLocally(r.ctx, r.store.ReadStream, request)
	}
	result, err := r.prefetcher.readInBackground(source, latest, key, func(ctx context.Context, limit api.Position) (any, error) {
		if source == "" {
			return r.store.ReadStream(ctx, request)
		}
		return readStreamUpTo(ctx, r.store, request, limit)
	})
	page, _ := result.(api.StreamPage)
	page.Events = slices.Clone(page.Events)
	return page, err
}

// readEvents can return the page of an earlier round. Its cursor says how far it has read.
func (r *roundReader) readEvents(request api.ReadEventsRequest) (api.EventPage, error) {
	if r.view == nil || r.isReplayLocal(&request) {
		return readLocally(r.ctx, r.store.ReadEvents, request)
	}
	result, err := r.prefetcher.readInBackground("", event.MirrorProgress{}, string(model.Encode(request)), func(ctx context.Context, _ api.Position) (any, error) {
		return r.store.ReadEvents(ctx, request)
	})
	page, _ := result.(api.EventPage)
	page.Events = slices.Clone(page.Events)
	// A reader takes the end of the own log for the current one. The next page is above the floor, and so is local.
	page.End = page.End && (request.Realm != r.realm || request.Backward)
	return page, err
}

func (r *roundReader) isReplayLocal(request *api.ReadEventsRequest) bool {
	floor := api.Cursor(r.view.FindOwnFloor())
	switch {
	case request.Realm == r.realm && request.Backward:
		// Such a page ends at the floor.
		return floor == 0 || request.After == 0 || request.After > floor+1
	case request.Realm == r.realm:
		return request.After >= floor
	case request.Realm != "":
		return r.prefetcher.GetLatestMirror(request.Realm).IsLocal
	case request.Backward && partition.Realm(request.Filter.StreamPrefix) == r.realm:
		// This finds the own event that precedes a cursor, and reads no mirror.
		return true
	}
	for _, mirror := range r.prefetcher.listMirrors() {
		if !mirror.IsLocal {
			return false
		}
	}
	return floor == 0
}

func readLocally[Request, Page any](ctx context.Context, read func(context.Context, Request) (Page, error), request Request) (Page, error) {
	ctx, cancel := context.WithTimeout(ctx, localReadTimeout)
	defer cancel()
	return read(ctx, request)
}

// readStreamUpTo returns what store.ReadStream returned when the stream's log ended at the position limit.
func readStreamUpTo(ctx context.Context, store api.Store, request api.ReadStreamRequest, limit api.Position) (api.StreamPage, error) {
	head, err := readHeadUpTo(ctx, store, request.Stream, limit)
	if err != nil {
		return api.StreamPage{}, err
	}
	if request.Backward && request.ResolveFrom() >= head.LastVersion {
		if request.Limit == 1 {
			return head, nil
		}
		request.From = new(head.LastVersion)
	}
	page, err := store.ReadStream(ctx, request)
	if page.LastVersion > head.LastVersion {
		page.Events = slices.DeleteFunc(page.Events, func(stored api.Event) bool { return stored.Version > head.LastVersion })
		page.LastVersion, page.Sealed = head.LastVersion, false
	}
	return page, err
}

// readHeadUpTo returns a page with only the last event of stream up to the position limit.
func readHeadUpTo(ctx context.Context, store api.Store, stream string, limit api.Position) (api.StreamPage, error) {
	request := api.ReadStreamRequest{Stream: stream, Backward: true, Limit: 1, Stale: true, History: api.CurrentHistory}
	for {
		page, err := store.ReadStream(ctx, request)
		if err != nil {
			return page, err
		}
		if index := slices.IndexFunc(page.Events, func(stored api.Event) bool { return stored.Position <= limit }); index >= 0 {
			page.Events = page.Events[index : index+1]
			page.LastVersion, page.Sealed = page.Events[0].Version, page.Events[0].Seal
			return page, nil
		}
		if len(page.Events) == 0 || page.Events[len(page.Events)-1].Version == 0 {
			return api.StreamPage{}, api.Errorf(api.CodeNotFound, "stream %q has no event up to position %d", stream, limit)
		}
		request.From = new(page.Events[len(page.Events)-1].Version - 1)
		request.Limit = min(4*request.Limit, api.MaxPageEvents)
	}
}
