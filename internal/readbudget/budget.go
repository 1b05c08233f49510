// Package readbudget bounds the memory and the rate of the pages that a node sends to its clients.
package readbudget

import (
	"container/list"
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/notify"
)

// DefaultCapacity suits a node with 2 GiB of memory.
const DefaultCapacity = 256 << 20

const (
	// stallTimeout is the age from which an unsent page may be evicted.
	stallTimeout = time.Second
	// livePagesPerSecond and livePageBurst limit the reads that wait for new
	// events. Beyond them, pages get longer instead of more frequent.
	livePagesPerSecond = 25_000
	livePageBurst      = 2_000
	maxLivePageDelay   = time.Second
)

// Budget accounts for each page from before it is read until it is written to a socket.
//
// A read reserves the most that its page can need, and waits in FIFO order if
// that does not fit. A read that waits for new events reserves nothing. The
// reservation then becomes a hold of the page's actual size, which lasts as long
// as the client does not read. Two rules keep stalled clients from blocking others:
//
//  1. Pages shrink as the holds approach a quarter of the capacity.
//  2. If a read waits while the holds exceed three quarters, the connection of
//     the oldest hold is closed, once that is stallTimeout old. Ending only the
//     call would free nothing: gRPC queues a call's status behind its unsent messages.
//
// A page exists twice for the moment in which it is encoded, so the memory in use is bounded by a small multiple of the capacity.
type Budget struct {
	capacity    int
	livePages   *rate.Limiter
	outputReads *semaphore.Weighted
	// queue admits one waiting read at a time, which receives from released.
	queue, released chan struct{}

	mutex                    sync.Mutex
	reservedBytes, heldBytes int
	// holds has a *hold for each page, oldest first.
	holds list.List
}

type hold struct {
	owner     *connection
	byteCount int
	createdAt time.Time
	// element is nil once the hold is released.
	element *list.Element
}

// New returns a Budget of capacity bytes, a quarter of which must exceed the largest page.
func New(capacity int) *Budget {
	return &Budget{
		capacity: capacity, livePages: rate.NewLimiter(livePagesPerSecond, livePageBurst), outputReads: semaphore.NewWeighted(maxOutputReads),
		queue: make(chan struct{}, 1), released: make(chan struct{}, 1),
	}
}

// reservePage returns the limit of a page for which it has reserved memory.
func (b *Budget) reservePage(ctx context.Context, maxItems int, isSubscription bool) (PageLimit, error) {
	if len(b.queue) == 0 {
		if limit, isReserved := b.tryReserve(maxItems, isSubscription); isReserved {
			return limit, nil
		}
	}
	select {
	case b.queue <- struct{}{}:
		defer func() { <-b.queue }()
	case <-ctx.Done():
	}
	for ctx.Err() == nil {
		if limit, isReserved := b.tryReserve(maxItems, isSubscription); isReserved {
			return limit, nil
		}
		b.evictStalledClient()
		select {
		case <-b.released:
		case <-time.After(stallTimeout / 10):
		case <-ctx.Done():
		}
	}
	return PageLimit{}, newWaitError(ctx)
}

func newWaitError(ctx context.Context) error {
	return api.Errorf(api.CodeUnavailable, "the read ended while it waited for memory: %v", ctx.Err())
}

func (b *Budget) tryReserve(maxItems int, isSubscription bool) (PageLimit, bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	limit := selectPageLimit(b.capacity/4-b.heldBytes, maxItems, isSubscription)
	if b.reservedBytes+b.heldBytes+limit.countReservedBytes() > b.capacity {
		return limit, false
	}
	b.reservedBytes += limit.countReservedBytes()
	return limit, true
}

func (b *Budget) releaseReservation(limit PageLimit) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.reservedBytes -= limit.countReservedBytes()
	notify.Signal(b.released)
}

func (b *Budget) evictStalledClient() {
	if stalled := b.findStalledClient(); stalled != nil {
		slog.Warn("closing a client connection that does not read its pages, because other reads wait for memory", "address", stalled.RemoteAddr().String())
		_ = stalled.Close()
	}
}

func (b *Budget) findStalledClient() *connection {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.heldBytes <= b.capacity/4*3 {
		return nil
	}
	if oldest := b.holds.Front().Value.(*hold); time.Since(oldest.createdAt) >= stallTimeout {
		return oldest.owner
	}
	return nil
}

// replaceHold releases previous, which may be nil, and returns a hold of byteCount. It returns nil if there is nothing to hold.
func (b *Budget) replaceHold(previous *hold, owner *connection, byteCount int) *hold {
	if previous == nil && byteCount == 0 {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.removeHold(previous)
	if byteCount == 0 || owner.isClosed {
		return nil
	}
	added := &hold{owner: owner, byteCount: byteCount, createdAt: time.Now()}
	added.element = b.holds.PushBack(added)
	b.heldBytes, owner.heldBytes = b.heldBytes+byteCount, owner.heldBytes+byteCount
	return added
}

// removeHold requires the mutex.
func (b *Budget) removeHold(removed *hold) {
	if removed == nil || removed.element == nil {
		return
	}
	b.holds.Remove(removed.element)
	removed.element = nil
	b.heldBytes, removed.owner.heldBytes = b.heldBytes-removed.byteCount, removed.owner.heldBytes-removed.byteCount
	notify.Signal(b.released)
}

// releaseConnection is needed because gRPC does not free the queued messages of a closed connection.
func (b *Budget) releaseConnection(closed *connection) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	closed.isClosed = true
	for element := b.holds.Front(); closed.heldBytes > 0; {
		candidate := element.Value.(*hold)
		if element = element.Next(); candidate.owner == closed {
			b.removeHold(candidate)
		}
	}
}
