package service

import (
	"cmp"
	"context"
	"iter"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/budget"
)

const (
	// maxSubscriptionOutage covers an election.
	maxSubscriptionOutage = 5 * time.Second
	// A page may have pageGrowthFactor times the events of the previous one, or initialPageEvents.
	initialPageEvents = 64
	pageGrowthFactor  = 8
	// majorityCheckInterval is how long live pages are read without another majority round trip.
	majorityCheckInterval = time.Second
)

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
		budget.MarkSubscription(ctx)
		open(ctx, reader, request)(yield)
	}
}

// subscription adapts the consecutive reads of one remote subscriber on one node.
//
//   - It ends with a transient error that persists, so that the subscriber can
//     move to another node.
//   - Pages start small, so that the first event arrives early, and grow up to
//     the limit of the read budget.
//   - A stale read returns the same committed events as a linearizable one. So a
//     majority round trip is needed only for the first claim to be at the head, and once
//     per majorityCheckInterval to notice that this node is cut off.
type subscription struct {
	api.Store
	cancel       context.CancelCauseFunc
	failingSince time.Time
	// confirmedAt is when a linearizable read last reached the head.
	confirmedAt time.Time
	// eventCount and isInHistory describe the latest page.
	eventCount  int
	isInHistory bool
}

func (s *subscription) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (page api.EventPage, err error) {
	if !request.Wait && request.Filter.EndsBeforeEveryEvent() {
		// It asks for the head, which a stale read could underestimate.
		return s.Store.ReadEvents(ctx, request)
	}
	skipsMajority := s.isInHistory && !request.Stale && !request.Backward
	request.Stale, request.Wait = request.Stale || skipsMajority, request.Wait && !skipsMajority
	request.Limit = s.selectLimit(request.Limit)
	err = s.readPage(ctx, request.Wait && !request.Backward, request.Stale, func(ctx context.Context, isStale bool) (err error) {
		request.Stale = isStale
		page, err = s.Store.ReadEvents(ctx, request)
		return err
	})
	s.recordPage(len(page.Events), page.End, request.Stale, err)
	s.isInHistory = err == nil && !page.End && page.Cursor != request.After
	page.End = page.End && !skipsMajority
	return page, err
}

func (s *subscription) ReadStream(ctx context.Context, request api.ReadStreamRequest) (page api.StreamPage, err error) {
	request.Limit = s.selectLimit(request.Limit)
	err = s.readPage(ctx, request.Wait && !request.Backward, request.Stale, func(ctx context.Context, isStale bool) (err error) {
		request.Stale = isStale
		page, err = s.Store.ReadStream(ctx, request)
		return err
	})
	s.recordPage(len(page.Events), request.ResolveFrom() > page.LastVersion-api.Version(len(page.Events)), request.Stale, err)
	return page, err
}

func (s *subscription) readPage(ctx context.Context, waits, isStale bool, read func(ctx context.Context, isStale bool) error) error {
	if deadline := s.confirmedAt.Add(majorityCheckInterval); waits && time.Now().Before(deadline) {
		confirmed, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		if err := read(confirmed, true); confirmed.Err() == nil || !api.IsTransient(err) {
			return err
		}
	}
	return read(ctx, isStale)
}

// selectLimit passes an invalid limit on, for the store to refuse.
func (s *subscription) selectLimit(requested int) int {
	limit, err := api.ResolvePageLimit(cmp.Or(requested, api.MaxPageEvents))
	if err != nil {
		return requested
	}
	return min(limit, max(initialPageEvents, pageGrowthFactor*s.eventCount))
}

func (s *subscription) recordPage(eventCount int, isAtHead, isStale bool, err error) {
	s.eventCount = eventCount
	if err == nil && isAtHead && !isStale {
		s.confirmedAt = time.Now()
	}
	switch {
	case err == nil:
		s.failingSince = time.Time{}
	case s.failingSince.IsZero():
		s.failingSince = time.Now()
	case time.Since(s.failingSince) > maxSubscriptionOutage:
		s.cancel(err)
	}
}
