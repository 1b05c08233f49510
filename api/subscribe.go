package api

import (
	"context"
	"iter"
	"time"

	"github.com/kolvana/realmlog/internal/base/notify"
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

// PageStreamer is implemented by a Store that delivers consecutive pages faster
// than repeated reads. ReplayPages and ReadStreamPages use it. Each sequence ends
// with the first error, or with the page for which the request's Advance returns false.
type PageStreamer interface {
	StreamEvents(ctx context.Context, request ReadEventsRequest) iter.Seq2[EventPage, error]
	StreamVersions(ctx context.Context, request ReadStreamRequest) iter.Seq2[StreamPage, error]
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

// ReplayPages yields consecutive pages, which may be empty. It ends at the head as of its first page,
// or with the first error; with request.Wait it behaves like SubscribeEvents.
// Each page continues the Token of the previous one.
func ReplayPages(ctx context.Context, store Store, request ReadEventsRequest) iter.Seq2[EventPage, error] {
	reader := pageReader[ReadEventsRequest, EventPage]{
		follows: request.Wait && !request.Backward, advance: (*ReadEventsRequest).Advance,
		read: func(request ReadEventsRequest, isFirstPage bool) (EventPage, error) {
			if isFirstPage && request.History == 0 && request.Token == "" && request.After > 0 {
				// The history of After must be known before a wait, which a reconnect can interrupt.
				request.Wait = false
			}
			return store.ReadEvents(ctx, request)
		},
	}
	if streamer, ok := store.(PageStreamer); ok {
		reader.stream = streamer.StreamEvents
	}
	if request.Wait || request.Backward || request.Priority {
		return reader.readPages(ctx, request)
	}
	return stopAtInitialHead(ctx, store, request, reader.readPages(ctx, request))
}

// Advance moves the request past page and reports whether another page can follow.
func (r *ReadEventsRequest) Advance(page EventPage) bool {
	r.After, r.History, r.Token = page.Cursor, page.History, page.Token
	return !page.End || r.Wait && !r.Backward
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

// ReadStreamPages yields consecutive pages of a stream. It ends at the LastVersion
// of its first page, or with the first error; with request.Wait it behaves like SubscribeStream.
// Each page requires the History of the previous one or, if the store does not know that, of the last event.
func ReadStreamPages(ctx context.Context, store Store, request ReadStreamRequest) iter.Seq2[StreamPage, error] {
	reader := pageReader[ReadStreamRequest, StreamPage]{
		follows: request.Wait && !request.Backward, advance: (*ReadStreamRequest).Advance,
		// Most streams fit in one page.
		readsFirstPage: true,
	}
	reader.read = func(request ReadStreamRequest, isFirstPage bool) (StreamPage, error) {
		if !isFirstPage || request.History != 0 || request.ResolveFrom() == 0 || !reader.follows {
			return store.ReadStream(ctx, request)
		}
		// The history of From must be known before a wait, as in ReplayPages.
		request.Wait = false
		if page, err := store.ReadStream(ctx, request); CodeOf(err) != CodeNotFound {
			return page, err
		}
		request.Wait = true
		return store.ReadStream(ctx, request)
	}
	if streamer, ok := store.(PageStreamer); ok {
		reader.stream = streamer.StreamVersions
	}
	pages := resumeAtKeptVersion(request, func(request ReadStreamRequest) iter.Seq2[StreamPage, error] { return reader.readPages(ctx, request) })
	if request.Wait || request.Backward {
		return pages
	}
	return stopAtInitialVersion(pages)
}

// Advance moves the request past page and reports whether another page can follow.
func (r *ReadStreamRequest) Advance(page StreamPage) bool {
	r.History = page.History
	if len(page.Events) == 0 {
		return r.Wait && !r.Backward && !page.Sealed
	}
	lastRead := page.Events[len(page.Events)-1].Version
	if r.Backward {
		r.From = new(lastRead - 1)
		return lastRead > 0
	}
	r.From = new(lastRead + 1)
	return lastRead < page.LastVersion || r.Wait && !page.Sealed
}

// pageReader reads the consecutive pages of either kind of request.
type pageReader[Request, Page any] struct {
	read    func(request Request, isFirstPage bool) (Page, error)
	advance func(*Request, Page) (hasMore bool)
	// stream, unless it is nil, replaces read. With readsFirstPage it does so from the second page.
	stream         func(context.Context, Request) iter.Seq2[Page, error]
	readsFirstPage bool
	// follows enables retries after transient errors.
	follows bool
}

func (r pageReader[Request, Page]) readPages(ctx context.Context, first Request) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		var delay time.Duration
		var noPage Page
		for request, isFirstPage := first, true; ctx.Err() == nil; {
			for page, err := range r.openPages(ctx, request, isFirstPage) {
				if err != nil {
					if err = awaitRetry(ctx, err, r.follows, &delay); err != nil {
						yield(noPage, err)
						return
					}
					break
				}
				delay, isFirstPage = 0, false
				if hasMore := r.advance(&request, page); !yield(page, nil) || !hasMore {
					return
				}
			}
		}
		yield(noPage, context.Cause(ctx))
	}
}

func (r pageReader[Request, Page]) openPages(ctx context.Context, request Request, isFirstPage bool) iter.Seq2[Page, error] {
	if r.stream == nil || isFirstPage && r.readsFirstPage {
		return func(yield func(Page, error) bool) { yield(r.read(request, isFirstPage)) }
	}
	return r.stream(ctx, request)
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
