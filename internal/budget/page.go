package budget

import (
	"context"
	"net"
	"time"
	"unsafe"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/event"
)

const (
	// itemOverheadBytes is the usual memory of an event or a listed stream apart from its payloads.
	itemOverheadBytes = 256
	// reducedPageBytes replaces api.MaxPageBytes for a single read while memory is scarce.
	reducedPageBytes = 1 << 20
	// A subscription's page gets 1/subscriptionShare of the spare memory, within
	// these bounds. The upper one fits the default message limit of gRPC clients, 4 MiB.
	subscriptionShare        = 16
	minSubscriptionPageBytes = 32 << 10
	maxSubscriptionPageBytes = 2 << 20
	// livePagesPerSecond and livePageBurst limit the reads that wait for new
	// events. Beyond them, pages get longer instead of more frequent.
	livePagesPerSecond = 25_000
	livePageBurst      = 2_000
	maxLivePageDelay   = time.Second
)

// PageLimit ends a page after MaxItems, or with the event at which its payloads reach MaxBytes.
type PageLimit struct{ MaxItems, MaxBytes int }

func (l PageLimit) countReservedBytes() int {
	return l.MaxItems*itemOverheadBytes + l.MaxBytes + api.MaxEventBytes
}

// selectPageLimit shrinks pages as the unsent ones approach a quarter of the class.
func (b *Budget) selectPageLimit(maxItems int, isSubscription bool) PageLimit {
	_, unsentBytes, limitBytes := b.measureClass(Read)
	spareBytes := int(limitBytes/4 - unsentBytes)
	switch {
	case isSubscription:
		maxBytes := min(max(spareBytes/subscriptionShare, minSubscriptionPageBytes), maxSubscriptionPageBytes)
		return PageLimit{min(maxItems, maxBytes/itemOverheadBytes), maxBytes}
	case spareBytes < 0:
		return PageLimit{maxItems, reducedPageBytes}
	default:
		return PageLimit{maxItems, api.MaxPageBytes}
	}
}

// CountEventBytes returns the memory of events.
func CountEventBytes(events []api.Event) int {
	byteCount := len(events) * int(unsafe.Sizeof(api.Event{}))
	for index := range events {
		byteCount += event.CountBytes(&events[index])
	}
	return byteCount
}

// call is one request of a remote client. Only the request's goroutine uses it.
type call struct {
	owner          *Client
	isSubscription bool
	// page is nil while the call holds none.
	page *Reservation
}

type callKey struct{}

// findCall returns nil for a read from within the node, which has no budget.
func findCall(ctx context.Context) *call {
	found, _ := ctx.Value(callKey{}).(*call)
	return found
}

// ClientFrom returns the client of a context from StartCall, or nil for a read from within the node.
func ClientFrom(ctx context.Context) *Client {
	if c := findCall(ctx); c != nil {
		return c.owner
	}
	return nil
}

func (c *call) releasePage() {
	c.page.Release()
	c.page = nil
}

// holdPage sets the size of the call's page, which lasts as long as the client does not read.
func (c *call) holdPage(byteCount int) {
	if byteCount == 0 {
		c.releasePage()
		return
	}
	if c.page == nil {
		c.page = c.owner.NewReservation(Read)
	}
	c.page.SetSize(byteCount)
	c.page.MarkUnsent()
}

// StartCall returns the context for the reads of a request. They are charged if
// localAddress is that of a connection from WrapListener.
func StartCall(ctx context.Context, localAddress net.Addr) (_ context.Context, endCall func()) {
	client := FindClient(localAddress)
	if client == nil {
		return ctx, func() {}
	}
	started := &call{owner: client}
	return context.WithValue(ctx, callKey{}, started), started.releasePage
}

// MarkSubscription declares that the call sends consecutive pages, whose length does not matter to its client.
func MarkSubscription(ctx context.Context) {
	if c := findCall(ctx); c != nil {
		c.isSubscription = true
	}
}

// IsSubscription reports whether MarkSubscription was called for the call of ctx.
func IsSubscription(ctx context.Context) bool {
	c := findCall(ctx)
	return c != nil && c.isSubscription
}

// ReadPage calls read, which must not wait for events, once there is memory for
// its page. The page is held until HoldEncodedPage, the next ReadPage or the end of the call.
func ReadPage(ctx context.Context, maxItems int, read func(PageLimit) (byteCount int, err error)) error {
	c := findCall(ctx)
	if c == nil {
		_, err := read(PageLimit{maxItems, api.MaxPageBytes})
		return err
	}
	c.releasePage()
	limit, page := c.owner.budget.selectPageLimit(maxItems, c.isSubscription), c.owner.NewReservation(Read)
	if page.Reserve(ctx, limit.countReservedBytes()) != nil {
		return newWaitError(ctx)
	}
	c.page = page
	// Memory may have become scarce during the wait.
	if current := c.owner.budget.selectPageLimit(maxItems, c.isSubscription); current.MaxBytes < limit.MaxBytes {
		limit = current
	}
	byteCount, err := read(limit)
	c.holdPage(byteCount)
	return err
}

func newWaitError(ctx context.Context) error {
	return api.Errorf(api.CodeUnavailable, "the read ended while it waited for memory: %v", ctx.Err())
}

// HoldEncodedPage replaces the call's page, to whose events no reference may
// remain, by byteCount bytes. Any goroutine may call release, repeatedly and after the call has ended.
func HoldEncodedPage(ctx context.Context, byteCount int) (release func()) {
	c := findCall(ctx)
	if c == nil {
		return func() {}
	}
	c.holdPage(byteCount)
	encoded := c.page
	c.page = nil
	return encoded.Release
}

// PaceLivePage delays a read that waits for new events while the node exceeds livePagesPerSecond.
func PaceLivePage(ctx context.Context) {
	c := findCall(ctx)
	if c == nil {
		return
	}
	// Without this check, canceled reads could increase the delay without a bound.
	delay := maxLivePageDelay
	if limiter := c.owner.budget.livePages; -limiter.Tokens() < livePagesPerSecond*delay.Seconds() {
		delay = limiter.Reserve().Delay()
	}
	if delay > 0 {
		_ = notify.Sleep(ctx, delay)
	}
}
