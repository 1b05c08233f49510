package access

import (
	"context"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
)

// ReadLatest omits the streams that the principal cannot read, and refuses a prefix without a readable part.
func (b backend) ReadLatest(ctx context.Context, request api.ReadLatestRequest) (api.LatestPage, error) {
	principal := auth.PrincipalFrom(ctx)
	scope := (&api.Filter{StreamPrefix: request.StreamPrefix}).LiteralPrefix()
	if request.Grants = principal.ListPrefixes(auth.RoleRead, scope); len(request.Grants) == 0 {
		return api.LatestPage{}, principal.Require(auth.RoleRead, scope)
	}
	isUnreadable := func(event api.Event) bool { return !canReadEvent(principal, "", &event) }
	for {
		page, err := b.inner.ReadLatest(ctx, request)
		if err != nil || !slices.ContainsFunc(page.Events, isUnreadable) {
			return page, err
		}
		// An empty page would have no stream to continue after.
		request.After = page.Events[len(page.Events)-1].Stream
		if page.Events = slices.DeleteFunc(slices.Clone(page.Events), isUnreadable); len(page.Events) > 0 || page.End {
			return page, nil
		}
	}
}
