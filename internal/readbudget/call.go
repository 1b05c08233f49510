package readbudget

import (
	"context"
	"net"
	"unsafe"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/notify"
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
)

// PageLimit ends a page after MaxItems, or with the event at which its payloads reach MaxBytes.
type PageLimit struct{ MaxItems, MaxBytes int }

func (l PageLimit) countReservedBytes() int {
	return l.MaxItems*itemOverheadBytes + l.MaxBytes + api.MaxEventBytes
}

func selectPageLimit(spareBytes, maxItems int, isSubscription bool) PageLimit {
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
	owner          *connection
	isSubscription bool
	page           *hold
}

type callKey struct{}

// findCall returns nil for a read from within the node, which has no budget.
func findCall(ctx context.Context) *call {
	found, _ := ctx.Value(callKey{}).(*call)
	return found
}

func (c *call) holdPage(byteCount int) {
	c.page = c.owner.budget.replaceHold(c.page, c.owner, byteCount)
}

// StartCall returns the context for the reads of a request. They are charged if
// localAddress is that of a connection from WrapListener.
func StartCall(ctx context.Context, localAddress net.Addr) (_ context.Context, endCall func()) {
	address, isCharged := localAddress.(connectionAddress)
	if !isCharged {
		return ctx, func() {}
	}
	started := &call{owner: address.connection}
	return context.WithValue(ctx, callKey{}, started), func() { started.holdPage(0) }
}

// MarkSubscription declares that the call sends consecutive pages, whose length does not matter to its client.
func MarkSubscription(ctx context.Context) {
	if c := findCall(ctx); c != nil {
		c.isSubscription = true
	}
}

// ReadPage calls read, which must not wait for events, once there is memory for
// its page. The page is held until HoldEncodedPage, the next ReadPage or the end of the call.
func ReadPage(ctx context.Context, maxItems int, read func(PageLimit) (byteCount int, err error)) error {
	c := findCall(ctx)
	if c == nil {
		_, err := read(PageLimit{maxItems, api.MaxPageBytes})
		return err
	}
	c.holdPage(0)
	limit, err := c.owner.budget.reservePage(ctx, maxItems, c.isSubscription)
	if err != nil {
		return err
	}
	defer c.owner.budget.releaseReservation(limit)
	byteCount, err := read(limit)
	c.holdPage(byteCount)
	return err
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
	return func() { c.owner.budget.replaceHold(encoded, nil, 0) }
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
