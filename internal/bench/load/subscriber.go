package load

import (
	"context"
	"fmt"
	"iter"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
)

// deliverySampleInterval is the least commit time between two events whose
// latency one subscriber records, which keeps many subscribers from contending.
const deliverySampleInterval = 10 * time.Millisecond

type eventChecker interface {
	checkEvent(event *api.Event) error
	countEvents() uint64
	checkComplete() error
}

// Subscriber verifies one subscription against a ledger while appends go on.
type Subscriber struct {
	subscribe     func(ctx context.Context) iter.Seq2[api.Event, error]
	checker       eventChecker
	receivedCount atomic.Uint64
}

// NewRealmSubscriber returns a subscriber to the ledger's realm. The cursor after must precede all its events.
func (l *Ledger) NewRealmSubscriber(driver Driver, after api.Cursor) *Subscriber {
	request := api.ReadEventsRequest{Realm: l.realm, After: after, Wait: true}
	return &Subscriber{
		subscribe: func(ctx context.Context) iter.Seq2[api.Event, error] { return driver.ReadEvents(ctx, request) },
		checker:   newReplayChecker(l, request),
	}
}

// NewStreamSubscriber returns a subscriber to one of the ledger's streams.
func (l *Ledger) NewStreamSubscriber(driver Driver, streamIndex int) *Subscriber {
	request := api.ReadStreamRequest{Stream: l.StreamName(streamIndex), Wait: true}
	return &Subscriber{
		subscribe: func(ctx context.Context) iter.Seq2[api.Event, error] { return driver.ReadStream(ctx, request) },
		checker:   &streamChecker{ledger: l, streamIndex: streamIndex},
	}
}

// ReceivedCount returns how many of the ledger's events have arrived.
func (s *Subscriber) ReceivedCount() uint64 { return s.receivedCount.Load() }

// Run receives events until ctx ends, and then checks that they were exactly the
// acknowledged ones. For a sample of the events committed after measuredFrom, it
// records the time from commit to delivery.
func (s *Subscriber) Run(ctx context.Context, measuredFrom time.Time, deliveries *Recorder) error {
	// One variable for all events avoids a heap allocation per event.
	var event api.Event
	var err error
	for event, err = range s.subscribe(ctx) {
		if err != nil {
			break
		}
		if err := s.checker.checkEvent(&event); err != nil {
			return err
		}
		s.receivedCount.Store(s.checker.countEvents())
		if event.Time.After(measuredFrom) {
			measuredFrom = event.Time.Add(deliverySampleInterval)
			deliveries.Record(time.Since(event.Time), true)
		}
	}
	if ctx.Err() == nil {
		return fmt.Errorf("a subscription ended after %d events: %w", s.ReceivedCount(), err)
	}
	return s.checker.checkComplete()
}
