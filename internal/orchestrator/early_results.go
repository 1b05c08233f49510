package orchestrator

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// While a client awaits a partition of a realm whose mirror lags, the store also receives that realm's build streams ahead of the
// mirror, up to its next taint or late event. Only the answers about that realm's wants and partitions read them. The scheduler
// never does, so no recorded decision rests on an event that the mirror lacks.

// awaitedRealmsLifetime bounds the rate at which AwaitsResults examines the open wants.
const awaitedRealmsLifetime = 250 * time.Millisecond

// awaitedRealms caches the other realms for whose partitions a client has an open want.
type awaitedRealms struct {
	mutex  sync.Mutex
	realms map[string]bool
	readAt time.Time
}

// AwaitsResults reports whether a client of this realm has an open want for a partition of owner.
func (o *Orchestrator) AwaitsResults(ctx context.Context, owner string) bool {
	o.awaited.mutex.Lock()
	defer o.awaited.mutex.Unlock()
	if time.Since(o.awaited.readAt) < awaitedRealmsLifetime {
		return o.awaited.realms[owner]
	}
	// After an error the previous result applies until the next attempt.
	_ = o.fold.withState(ctx, func(state *model.State) {
		o.awaited.realms = map[string]bool{}
		for _, want := range state.Wants {
			if want.Source == model.SourceUser {
				o.awaited.realms[partition.Realm(want.Partition)] = true
			}
		}
	})
	o.awaited.readAt = time.Now()
	return o.awaited.realms[owner]
}

// readAheadFor returns the query that answers for the wants and partitions of owner.
func (q *query) readAheadFor(owner string) *query {
	if owner == q.config.Realm || q.readsEarlyResults {
		return q
	}
	if q.earlyQuery == nil {
		early := q.newQuery(q.ctx)
		early.readsEarlyResults = true
		early.confirmedRealms = q.confirmedRealms
		early.reader = func(request api.ReadStreamRequest) (api.StreamPage, error) {
			request.ReadsEarlyResults = true
			return q.reader(request)
		}
		q.earlyQuery = early
	}
	return q.earlyQuery
}

// withEarlySeal returns a context that also ends once the stream ownerStream has been sealed ahead of its mirror.
func (q *query) withEarlySeal(ctx context.Context, ownerStream string) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	// The read must not share the memory budget of the request, which the caller's own read uses.
	readContext, cancelRead := context.WithCancel(context.Background())
	context.AfterFunc(ctx, cancelRead)
	go func() {
		request := api.ReadStreamRequest{Stream: ownerStream, Wait: true, ReadsEarlyResults: true}
		// After any error, the seal of the local stream still ends the wait.
		for page, err := range api.ReadStreamPages(readContext, q.config.Store, request) {
			if err == nil && page.Sealed && len(page.Events) > 0 && page.Mirror != nil && page.Events[len(page.Events)-1].Position > page.Mirror.Position {
				cancel()
			}
		}
	}()
	return ctx, cancel
}

// isOutcomeEarly reports whether the mirror lacks the seal of ownerStream. The import of that outcome then waits for the backlog, and a client need not.
func (q *query) isOutcomeEarly() bool {
	last, _, err := q.reader.ReadEvent(q.ownerStream, api.StreamEnd)
	return err == nil && !last.Seal
}

// holdBackResult keeps want running while the mirror lacks the large output with which its owner has satisfied it.
// A client can then read the output of every satisfied want.
func (q *query) holdBackResult(want *api.Want) error {
	owner := partition.Realm(want.Partition)
	if want.State != api.WantSatisfied {
		return nil
	}
	head, err := q.readAheadFor(owner).reader.ReadPartition(want.Partition)
	if err == nil && head.Output != nil && head.Output.URI == "" && head.Output.SizeBytes > api.MaxEarlyOutputBytes {
		var mirrored model.PartitionHead
		if mirrored, err = q.reader.ReadPartition(want.Partition); err == nil && mirrored.Position < head.Position {
			want.State = api.WantRunning
			want.EndedAt = time.Time{}
			want.Message = fmt.Sprintf("realm %s has built it, and its output of %d bytes is in a backlog", owner, head.Output.SizeBytes)
		}
	}
	if model.IsUnreadable(err) {
		return nil
	}
	return err
}

// explainMissingOutput replaces err, the failure to read the output of head, if that output is still in a backlog.
func (q *query) explainMissingOutput(name string, head model.PartitionHead, err error) error {
	if err == nil || !q.readsEarlyResults {
		return err
	}
	topology, topologyErr := q.readStaleTopology(q.ctx)
	if mirror := topology.Statuses[partition.Realm(name)]; topologyErr == nil && mirror.Position < head.Position {
		mirror.SourcePosition = head.Position
		return api.Errorf(api.CodeNotFound, "partition %q is built, but its output of %d bytes is in a backlog of %s", name, head.Output.SizeBytes, formatBacklog(mirror))
	}
	return err
}
