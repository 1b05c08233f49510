package api

import (
	"context"
	"iter"
	"slices"
	"time"
)

// maxCursorOvershoot exceeds the events that commit during one page. Only
// the offset of a restore or of a resolved fork moves a cursor that far past the head.
const maxCursorOvershoot = 1 << 31

// stopAtInitialHead ends pages, which are those of first, at the head as of
// the first page. Without that, a reader that is slower than the writers would never end.
func stopAtInitialHead(ctx context.Context, store Store, first ReadEventsRequest, pages iter.Seq2[EventPage, error]) iter.Seq2[EventPage, error] {
	return func(yield func(EventPage, error) bool) {
		// The variable request selects the current page, and head is 0 while it is unknown.
		request, head := first, Cursor(0)
		for page, err := range pages {
			next := request
			next.Advance(page)
			if err == nil && (head == 0 || page.Cursor >= head+maxCursorOvershoot) {
				head = page.Cursor
				if !page.End {
					head, err = readHead(ctx, store, next)
				}
			}
			if err != nil {
				yield(EventPage{}, err)
				return
			}
			if count := slices.IndexFunc(page.Events, func(event Event) bool { return event.Cursor > head }); count >= 0 {
				yieldLastEvents(ctx, store, request, count, &page, yield)
				return
			}
			page.End = page.End || page.Cursor >= head
			if !yield(page, nil) || page.End {
				return
			}
			request = next
		}
	}
}

// readHead returns the cursor at which request would end now, without reading an event.
func readHead(ctx context.Context, store Store, request ReadEventsRequest) (Cursor, error) {
	// Origins spares a node the search in its mirrors. One of format version 1 ignores it.
	request.Filter.Origins, request.Filter.Until = []string{"no-origin"}, time.Unix(-1, 0)
	for {
		page, err := store.ReadEvents(ctx, request)
		if err != nil || !request.Advance(page) {
			return page.Cursor, err
		}
	}
}

// FindHeadCursor returns the cursor at which the merged order ends now. It reads no event, and needs the grants of a replay with filter.
func FindHeadCursor(ctx context.Context, store Store, filter Filter) (Cursor, error) {
	return readHead(ctx, store, ReadEventsRequest{Filter: filter})
}

// yieldLastEvents yields the first count events of whole, which is the page of request.
// It reads them again, because only the store can give a shortened page its token.
func yieldLastEvents(ctx context.Context, store Store, request ReadEventsRequest, count int, whole *EventPage, yield func(EventPage, error) bool) {
	if count == 0 {
		yield(EventPage{Cursor: request.After, History: request.History, Token: request.Token, End: true,
			UnverifiedOrigins: whole.UnverifiedOrigins, Mirror: whole.Mirror}, nil)
	}
	for count > 0 {
		request.Limit = min(count, MaxPageEvents)
		page, err := store.ReadEvents(ctx, request)
		count -= len(page.Events)
		page.End = page.End || count <= 0
		if !yield(page, err) || err != nil || !request.Advance(page) {
			return
		}
	}
}

// stopAtInitialVersion is stopAtInitialHead for a stream. Every page describes the stream as of the first one.
func stopAtInitialVersion(pages iter.Seq2[StreamPage, error]) iter.Seq2[StreamPage, error] {
	return func(yield func(StreamPage, error) bool) {
		lastVersion := StreamEnd
		for page, err := range pages {
			if err == nil && lastVersion == StreamEnd {
				lastVersion = page.LastVersion
			}
			if page.LastVersion > lastVersion {
				page.LastVersion, page.Sealed = lastVersion, false
			}
			index := slices.IndexFunc(page.Events, func(event Event) bool { return event.Version == lastVersion })
			if index >= 0 {
				page.Events = page.Events[:index+1]
			}
			if !yield(page, err) || index >= 0 {
				return
			}
		}
	}
}
