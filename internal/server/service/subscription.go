package service

import (
	"context"
	"iter"
	"time"

	"github.com/kolvana/realmlog/api"
)

// maxSubscriptionOutage covers an election.
const maxSubscriptionOutage = 5 * time.Second

// ReplayPages is api.ReplayPages for a remote subscriber. It ends with a
// transient error that persists, so that the subscriber can move to another node.
func ReplayPages(ctx context.Context, store api.Store, request api.ReadEventsRequest) iter.Seq2[api.EventPage, error] {
	return limitOutages(ctx, store, request, api.ReplayPages)
}

// ReadStreamPages is to api.ReadStreamPages what ReplayPages is to api.ReplayPages.
func ReadStreamPages(ctx context.Context, store api.Store, request api.ReadStreamRequest) iter.Seq2[api.StreamPage, error] {
	return limitOutages(ctx, store, request, api.ReadStreamPages)
}

func limitOutages[Request, Page any](ctx context.Context, store api.Store, request Request, open func(context.Context, api.Store, Request) iter.Seq2[Page, error]) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		open(ctx, &outageMonitor{Store: store, cancel: cancel}, request)(yield)
	}
}

// outageMonitor calls cancel once reads have failed for maxSubscriptionOutage.
type outageMonitor struct {
	api.Store
	cancel       context.CancelCauseFunc
	failingSince time.Time
}

func (m *outageMonitor) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	page, err := m.Store.ReadEvents(ctx, request)
	m.recordOutcome(err)
	return page, err
}

func (m *outageMonitor) ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	page, err := m.Store.ReadStream(ctx, request)
	m.recordOutcome(err)
	return page, err
}

func (m *outageMonitor) recordOutcome(err error) {
	switch {
	case err == nil:
		m.failingSince = time.Time{}
	case m.failingSince.IsZero():
		m.failingSince = time.Now()
	case time.Since(m.failingSince) > maxSubscriptionOutage:
		m.cancel(err)
	}
}
