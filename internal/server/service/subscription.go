package service

import (
	"context"
	"iter"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
)

const (
	// maxSubscriptionOutage covers an election.
	maxSubscriptionOutage = 5 * time.Second
	// A page may have pageGrowthFactor times the events of the previous one, or initialPageEvents.
	initialPageEvents = 64
	pageGrowthFactor  = 8
	// Above maxHeldPageBytes, pages are reduced to about reducedPageBytes.
	maxHeldPageBytes = 64 << 20
	reducedPageBytes = 64 << 10
	// eventOverheadBytes is the memory of an event besides its payloads.
	eventOverheadBytes = 256
)

// heldPageBytes sums the latest pages of all subscriptions of the process.
var heldPageBytes atomic.Int64

// ReplayPages is api.ReplayPages for a remote subscriber, as described at subscription.
func ReplayPages(ctx context.Context, store api.Store, request api.ReadEventsRequest) iter.Seq2[api.EventPage, error] {
	return runSubscription(ctx, store, request, api.ReplayPages)
}

// ReadStreamPages is to api.ReadStreamPages what ReplayPages is to api.ReplayPages.
func ReadStreamPages(ctx context.Context, store api.Store, request api.ReadStreamRequest) iter.Seq2[api.StreamPage, error] {
	return runSubscription(ctx, store, request, api.ReadStreamPages)
}

func runSubscription[Request, Page any](ctx context.Context, store api.Store, request Request, open func(context.Context, api.Store, Request) iter.Seq2[Page, error]) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		reader := &subscription{Store: store, cancel: cancel}
		defer reader.recordPage(nil, nil)
		open(ctx, reader, request)(yield)
	}
}

// subscription adapts the consecutive reads of one remote subscriber on one node.
//
//   - It ends with a transient error that persists, so that the subscriber can
//     move to another node.
//   - Pages start small and grow, and they shrink while subscribers hold much
//     memory, so that many stalled subscribers cannot each hold full pages.
//   - History is read without a majority round trip per page. A stale read returns
//     the same committed events; only the claim to be at the head needs a majority.
type subscription struct {
	api.Store
	cancel       context.CancelCauseFunc
	failingSince time.Time
	isInHistory  bool
	// eventCount and byteCount describe the latest page.
	eventCount, byteCount int
}

func (s *subscription) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	skipsMajority := s.isInHistory && !request.Stale && !request.Backward
	if skipsMajority {
		request.Stale, request.Wait = true, false
	}
	request.Limit = s.selectLimit(request.Limit)
	page, err := s.Store.ReadEvents(ctx, request)
	s.recordPage(page.Events, err)
	s.isInHistory = err == nil && !page.End && page.Cursor != request.After
	page.End = page.End && !skipsMajority
	return page, err
}

func (s *subscription) ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	request.Limit = s.selectLimit(request.Limit)
	page, err := s.Store.ReadStream(ctx, request)
	s.recordPage(page.Events, err)
	return page, err
}

// selectLimit passes an invalid limit on, for the store to refuse.
func (s *subscription) selectLimit(requested int) int {
	limit, err := api.ResolvePageLimit(requested)
	switch {
	case err != nil:
		return requested
	case s.eventCount > 0 && heldPageBytes.Load() > maxHeldPageBytes:
		return min(limit, max(1, reducedPageBytes*s.eventCount/s.byteCount))
	default:
		return min(limit, max(initialPageEvents, pageGrowthFactor*s.eventCount))
	}
}

func (s *subscription) recordPage(events []api.Event, err error) {
	byteCount := len(events) * eventOverheadBytes
	for index := range events {
		byteCount += len(events[index].Data) + len(events[index].Metadata)
	}
	heldPageBytes.Add(int64(byteCount - s.byteCount))
	s.eventCount, s.byteCount = len(events), byteCount
	switch {
	case err == nil:
		s.failingSince = time.Time{}
	case s.failingSince.IsZero():
		s.failingSince = time.Now()
	case time.Since(s.failingSince) > maxSubscriptionOutage:
		s.cancel(err)
	}
}
