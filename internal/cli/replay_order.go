package cli

import (
	"context"
	"iter"

	"github.com/kolvana/realmlog/api"
)

// replayInOneOrder is api.ReplayPages for a reader that resumes from cursors, unless request has a Token.
//
// The iterator follows its token into the new merged order of a restored realm, and skips what it has delivered.
// A cursor of that order cannot express this, so the replay ends with the error that its last cursor would get.
func replayInOneOrder(ctx context.Context, store api.Store, request api.ReadEventsRequest) iter.Seq2[api.EventPage, error] {
	pages := api.ReplayPages(ctx, store, request)
	if request.Token != "" || request.Realm != "" || request.Backward {
		return pages
	}
	return func(yield func(api.EventPage, error) bool) {
		probe := api.ReadEventsRequest{Filter: request.Filter, Stale: request.Stale, Limit: 1}
		for page, err := range pages {
			if err == nil && probe.History != 0 && page.History != probe.History {
				_, err = store.ReadEvents(ctx, probe)
			}
			probe.After, probe.History = page.Cursor, page.History
			if !yield(page, err) || err != nil {
				return
			}
		}
	}
}
