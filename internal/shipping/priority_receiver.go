package shipping

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/priority"
	"github.com/kolvana/realmlog/internal/priority/prioritypb"
	"github.com/kolvana/realmlog/internal/shipping/link"
	"github.com/kolvana/realmlog/internal/transport/mux"
)

const (
	// A mirror lags if it needs more than maxMirrorDelay for an end that its origin has advertised.
	// On a new link, a backlog of minInitialBacklog events suffices.
	maxMirrorDelay    = time.Second
	minInitialBacklog = 2048
	// The pause after a failed transfer doubles from minPriorityRetryDelay. It grows
	// further if the transfer was overtaken, because each attempt then only costs bandwidth.
	minPriorityRetryDelay  = 50 * time.Millisecond
	maxPriorityRetryDelay  = time.Second
	maxOvertakenRetryDelay = 30 * time.Second
	// awaitedResultsPollInterval separates the calls of Config.AwaitsResults for one lagging mirror.
	awaitedResultsPollInterval = 500 * time.Millisecond
)

var (
	errCaughtUp     = errors.New("the mirror no longer lags")
	errNoContinuity = errors.New("the link is not known to continue the mirror")
	errCacheFull    = errors.New("the node has reached its limit of priority events of this origin")
)

// priorityReceiver fetches the priority events of the realm that has dialed one link, while its mirror lags.
type priorityReceiver struct {
	*Shipper
	link *link.Link
	// advertised signals a new advertisement.
	advertised chan struct{}
}

// priorityTransfer receives one chain.
type priorityTransfer struct {
	*priorityReceiver
	key        string
	prefixes   priority.Prefixes
	retryDelay time.Duration
}

// startPriorityReceiver runs a priorityReceiver for carried, if it needs one, until stop is called.
func (h *linkHandler) startPriorityReceiver(carried *link.Link) (stop func()) {
	if carried.ID.Dialed || carried.Format < format.V3 {
		return func() {}
	}
	h.advertised = make(chan struct{}, 1)
	receiver := &priorityReceiver{Shipper: h.Shipper, link: carried, advertised: h.advertised}
	ctx, cancel := context.WithCancel(h.ctx)
	var running sync.WaitGroup
	running.Go(func() { receiver.run(ctx) })
	return func() {
		cancel()
		running.Wait()
	}
}

func (r *priorityReceiver) readWatermark() api.Position {
	origin, _ := r.store.Origin(r.link.ID.Realm)
	return origin.Watermark.Position
}

func (r *priorityReceiver) readAdvertisedEnd() api.Position {
	if advertisement := r.link.Advertisement(); advertisement != nil {
		for _, offer := range advertisement.Offers {
			if offer.Origin == r.link.ID.Realm {
				return offer.End
			}
		}
	}
	return 0
}

// measureLag reports after maxMirrorDelay whether the mirror lags.
func (r *priorityReceiver) measureLag(ctx context.Context) (isLagging bool) {
	end := r.readAdvertisedEnd()
	return notify.Sleep(ctx, maxMirrorDelay) == nil && r.readWatermark() < end
}

// run has no timer while the origin is idle.
func (r *priorityReceiver) run(ctx context.Context) {
	for isNewLink := true; ctx.Err() == nil && !r.link.IsRetired(); {
		end := r.readAdvertisedEnd()
		backlog := end - min(end, r.readWatermark())
		if backlog == 0 {
			select {
			case <-r.advertised:
			case <-ctx.Done():
			}
		} else if isNewLink && backlog >= minInitialBacklog || r.measureLag(ctx) {
			r.receiveWhileLagging(ctx)
		}
		isNewLink = isNewLink && end == 0
	}
}

func (r *priorityReceiver) receiveWhileLagging(ctx context.Context) {
	ctx, endLifetime := r.link.WithLifetime(ctx)
	defer endLifetime()
	ctx, cancel := context.WithCancelCause(ctx)
	var transfers sync.WaitGroup
	defer transfers.Wait()
	defer cancel(errCaughtUp)
	origin := r.link.ID.Realm
	if prefixes := r.store.PriorityRules().ListPrefixes(origin); len(prefixes) > 0 {
		transfers.Go(func() { (&priorityTransfer{priorityReceiver: r, key: origin, prefixes: prefixes}).repeatTransfer(ctx) })
	}
	if r.config.AwaitsResults != nil {
		transfers.Go(func() { r.receiveAwaitedResults(ctx) })
	}
	for isLagging := true; isLagging; {
		isLagging = r.measureLag(ctx)
	}
}

// receiveAwaitedResults costs the link nothing until a client waits for a build of the origin.
func (r *priorityReceiver) receiveAwaitedResults(ctx context.Context) {
	origin := r.link.ID.Realm
	for !r.config.AwaitsResults(ctx, origin) {
		if notify.Sleep(ctx, awaitedResultsPollInterval) != nil {
			return
		}
	}
	(&priorityTransfer{priorityReceiver: r, key: priority.BuildKey(origin), prefixes: priority.ListBuildPrefixes(origin)}).repeatTransfer(ctx)
}

func (r *priorityTransfer) repeatTransfer(ctx context.Context) {
	for notify.Sleep(ctx, r.retryDelay) == nil {
		err := r.runTransfer(ctx)
		slog.Debug("priority transfer from another realm ended", "key", r.key, "error", cmp.Or(context.Cause(ctx), err))
		maxDelay := maxPriorityRetryDelay
		if errors.Is(err, priority.ErrOvertaken) {
			maxDelay = maxOvertakenRetryDelay
		}
		r.retryDelay = min(max(2*r.retryDelay, minPriorityRetryDelay), maxDelay)
	}
}

// describeMirror returns an error unless the link may supply further priority events.
func (r *priorityTransfer) describeMirror(ctx context.Context) (priority.Mirror, error) {
	if !r.describeLink(r.link).IsVerified(r.store) {
		return priority.Mirror{}, errNoContinuity
	}
	if !r.store.HasPriorityRoom(r.key) {
		return priority.Mirror{}, errCacheFull
	}
	mirror, err := r.store.DescribePriorityMirror(ctx, r.key)
	if err == nil && mirror.History == 0 {
		err = errNoContinuity
	}
	return mirror, err
}

func (r *priorityTransfer) runTransfer(ctx context.Context) error {
	mirror, err := r.describeMirror(ctx)
	if err != nil {
		return err
	}
	mark, isActive := mirror.FindMark()
	hasChain := isActive && r.store.FetchPriorityChain(mark, mirror.Watermark.Position) == nil
	receiver := priority.NewReceiver(mirror, r.prefixes, r.config.Node, hasChain)
	request, err := proto.Marshal(receiver.Request())
	if err != nil {
		return err
	}
	stream, err := r.link.OpenPriority()
	if err != nil {
		return err
	}
	defer stream.Close()
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel()
	if origin, _ := r.store.Origin(r.link.ID.Realm); origin.SourceHistory != history.RemoveBranch(mirror.History) {
		watcher.Go(func() {
			defer cancel()
			r.waitForNextHistory(ctx, mirror.History)
		})
	}
	defer context.AfterFunc(ctx, func() { _ = stream.Close() })()
	for err = stream.WriteMessage(request); err == nil; {
		err = r.receiveResponse(ctx, stream, receiver)
	}
	return err
}

// waitForNextHistory returns once the mirror may have left history id. A restored origin sends nothing beyond the end of that history.
func (r *priorityTransfer) waitForNextHistory(ctx context.Context, id api.HistoryID) {
	for notify.Sleep(ctx, maxMirrorDelay) == nil {
		if mirror, err := r.describeMirror(ctx); err != nil || mirror.History != id {
			return
		}
	}
}

func (r *priorityTransfer) receiveResponse(ctx context.Context, stream *mux.Stream, receiver *priority.Receiver) error {
	response := &prioritypb.Response{}
	if err := readProtoMessage(stream, priority.MaxMessageBytes, response); err != nil {
		return err
	}
	mirror, err := r.describeMirror(ctx)
	if err != nil {
		return err
	}
	batch, err := receiver.ReceiveResponse(mirror, response)
	if batch != nil {
		err = r.store.StorePriorityBatch(batch)
	}
	if err != nil {
		return err
	}
	update, isDue := receiver.PlanUpdate(mirror, response)
	if !isDue {
		return nil
	}
	if err := r.store.CommitPriorityUpdate(ctx, update); err != nil {
		return err
	}
	r.retryDelay = 0
	return nil
}
