package api

import (
	"context"
	"iter"
	"time"

	"github.com/kolvana/realmlog/internal/notify"
)

// Bounds of the exponential backoff after a transient error in a subscription.
const (
	minSubscribeDelay = 10 * time.Millisecond
	maxSubscribeDelay = 500 * time.Millisecond
)

// IsTransient reports whether err says that a node cannot serve a request now,
// so that the same request may succeed later or on another node.
func IsTransient(err error) bool {
	code := CodeOf(err)
	return code == CodeUnavailable || code == CodeOverloaded
}

// EventStreamer is implemented by a Store that delivers consecutive pages
// faster than repeated calls of ReadEvents. ReplayPages uses it.
type EventStreamer interface {
	// StreamEvents yields consecutive pages until the first error or, without
	// request.Wait, the page that has End set.
	StreamEvents(ctx context.Context, request ReadEventsRequest) iter.Seq2[EventPage, error]
}

// SubscribeEvents yields the events after request.After, then live events,
// without a gap or repetition. It retries transient errors. Its last item is a
// permanent error or the cause of ctx.
func SubscribeEvents(ctx context.Context, store Store, request ReadEventsRequest) iter.Seq2[Event, error] {
	request.Wait = true
	return ReplayEvents(ctx, store, request)
}

// ReplayEvents yields the events of ReplayPages.
func ReplayEvents(ctx context.Context, store Store, request ReadEventsRequest) iter.Seq2[Event, error] {
	return flattenPages(ReplayPages(ctx, store, request), func(page EventPage) []Event { return page.Events })
}

// ReplayPages yields consecutive pages, which may be empty. It ends at the head
// or with the first error; with request.Wait it behaves like SubscribeEvents.
func ReplayPages(ctx context.Context, store Store, request ReadEventsRequest) iter.Seq2[EventPage, error] {
	return func(yield func(EventPage, error) bool) {
		request := request
		var delay time.Duration
		follows := request.Wait && !request.Backward
		for {
			for page, err := range streamEvents(ctx, store, request) {
				if err != nil {
					if err = awaitRetry(ctx, err, follows, &delay); err != nil {
						yield(EventPage{}, err)
						return
					}
					break
				}
				if !yield(page, nil) || page.End && !follows {
					return
				}
				request.After, delay = page.Cursor, 0
			}
		}
	}
}

func streamEvents(ctx context.Context, store Store, request ReadEventsRequest) iter.Seq2[EventPage, error] {
	if streamer, ok := store.(EventStreamer); ok {
		return streamer.StreamEvents(ctx, request)
	}
	return func(yield func(EventPage, error) bool) {
		for ctx.Err() == nil {
			page, err := store.ReadEvents(ctx, request)
			if !yield(page, err) || err != nil {
				return
			}
			request.After = page.Cursor
		}
		yield(EventPage{}, context.Cause(ctx))
	}
}

// SubscribeStream is SubscribeEvents for one stream, from request.From. The
// stream need not exist yet. The sequence ends without an error after the event
// that seals the stream.
func SubscribeStream(ctx context.Context, store Store, request ReadStreamRequest) iter.Seq2[Event, error] {
	request.Wait = true
	return ReadStreamEvents(ctx, store, request)
}

// ReadStreamEvents yields the events of ReadStreamPages.
func ReadStreamEvents(ctx context.Context, store Store, request ReadStreamRequest) iter.Seq2[Event, error] {
	return flattenPages(ReadStreamPages(ctx, store, request), func(page StreamPage) []Event { return page.Events })
}

// ReadStreamPages yields consecutive pages of a stream. It ends at the stream's
// end or with the first error; with request.Wait it behaves like SubscribeStream.
func ReadStreamPages(ctx context.Context, store Store, request ReadStreamRequest) iter.Seq2[StreamPage, error] {
	return func(yield func(StreamPage, error) bool) {
		request := request
		var delay time.Duration
		for ctx.Err() == nil {
			page, err := store.ReadStream(ctx, request)
			if err != nil {
				if err = awaitRetry(ctx, err, request.Wait && !request.Backward, &delay); err != nil {
					yield(StreamPage{}, err)
					return
				}
				continue
			}
			delay = 0
			if hasMore := request.advance(page); !yield(page, nil) || !hasMore {
				return
			}
		}
		yield(StreamPage{}, context.Cause(ctx))
	}
}

// advance moves From past page and reports whether another page can follow.
func (r *ReadStreamRequest) advance(page StreamPage) bool {
	if len(page.Events) == 0 {
		return r.Wait && !r.Backward && !page.Sealed
	}
	lastRead := page.Events[len(page.Events)-1].Version
	if r.Backward {
		r.From = lastRead - 1
		return lastRead > 0
	}
	r.From = lastRead + 1
	return lastRead < page.LastVersion || r.Wait && !page.Sealed
}

// awaitRetry returns the error that ends a read, or nil after a backoff that doubles delay.
func awaitRetry(ctx context.Context, err error, follows bool, delay *time.Duration) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if !follows || !IsTransient(err) {
		return err
	}
	*delay = min(max(2**delay, minSubscribeDelay), maxSubscribeDelay)
	_ = notify.Sleep(ctx, *delay)
	return context.Cause(ctx)
}

func flattenPages[Page any](pages iter.Seq2[Page, error], extractEvents func(Page) []Event) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		for page, err := range pages {
			if err != nil {
				yield(Event{}, err)
				return
			}
			for _, event := range extractEvents(page) {
				if !yield(event, nil) {
					return
				}
			}
		}
	}
}
