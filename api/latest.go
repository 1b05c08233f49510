package api

import (
	"context"
	"iter"
)

// ReadLatestRequest selects one page of the last events of streams, in the byte order of their names.
type ReadLatestRequest struct {
	// StreamPrefix is as in Filter. Empty selects all readable realms.
	StreamPrefix string
	// After is the last stream of the previous page.
	After string
	// Limit and Stale are as in ReadStreamRequest.
	Limit int
	Stale bool
	// Grants is as in Filter.
	Grants []string
}

// LatestPage has the last event of each of consecutive streams. Their Cursor is 0. It is empty only if End is true.
type LatestPage struct {
	Events []Event
	End    bool
}

// LatestReader is implemented by the Go client and by a node.
type LatestReader interface {
	// ReadLatest answers each page from one state of the realm. Later pages may be of later states.
	ReadLatest(ctx context.Context, request ReadLatestRequest) (LatestPage, error)
}

// ReadLatestPages yields the pages from that of request to the last one, or an error. A Limit of 0 selects the longest pages.
func ReadLatestPages(ctx context.Context, reader LatestReader, request ReadLatestRequest) iter.Seq2[LatestPage, error] {
	if request.Limit == 0 {
		request.Limit = MaxPageEvents
	}
	return func(yield func(LatestPage, error) bool) {
		for next := request; ; {
			page, err := reader.ReadLatest(ctx, next)
			if len(page.Events) > 0 {
				next.After = page.Events[len(page.Events)-1].Stream
			}
			if !yield(page, err) || err != nil || page.End {
				return
			}
		}
	}
}
