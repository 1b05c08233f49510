package access

import (
	"context"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/consumergroup"
	"github.com/kolvana/realmlog/internal/replay"
)

// readStrictPage ends the page before the first matching event that principal cannot read, and refuses a request that starts there.
// So no token of a strict replay passes an omitted event, apart from the saves of consumers and groups, which are delivered to none.
func (b backend) readStrictPage(ctx context.Context, principal *auth.Principal, request api.ReadEventsRequest) (api.EventPage, error) {
	// The copy is discarded, because a narrower filter would hide the unreadable events.
	if err := narrowReplay(principal, request.Realm, new(request.Filter)); err != nil {
		return api.EventPage{}, err
	}
	isUnreadable := func(event api.Event) bool { return !canReadEvent(principal, request.Realm, &event) }
	for {
		page, err := b.inner.ReadEvents(ctx, request)
		index := slices.IndexFunc(page.Events, func(event api.Event) bool { return isUnreadable(event) && !consumergroup.IsProgressEvent(&event) })
		switch {
		case err != nil:
			return api.EventPage{}, err
		case index < 0:
			page.Events = slices.DeleteFunc(slices.Clone(page.Events), isUnreadable)
			return page, nil
		case index == 0:
			realm, _ := api.SplitStream(page.Events[0].Stream)
			return api.EventPage{}, api.Errorf(api.CodePermissionDenied, "the filter selects an event of realm %q that user %q cannot read, and a consumer, "+
				"group or strict replay omits none; grant every stream that the filter selects, or use a narrower filter", realm, principal.Name)
		}
		// Only the store can give the shorter page its token.
		request.Limit = index
	}
}

// canReadEvent takes the realm of a replay, or "" for the merged order.
func canReadEvent(principal *auth.Principal, replayedRealm string, event *api.Event) bool {
	// The events in the archive of a fork have the name of their origin, and its grants that of the archive.
	if realm, name := api.SplitStream(event.Stream); replayedRealm != "" && realm != replayedRealm {
		return principal.Allows(auth.RoleRead, replay.FindRequiredPrefix(replayedRealm+"/"+name))
	}
	return principal.Allows(auth.RoleRead, replay.FindRequiredPrefix(event.Stream))
}
