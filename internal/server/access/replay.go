package access

import (
	"context"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/replay"
)

// PlanReplay omits the logs of which the principal can read nothing.
func (b backend) PlanReplay(ctx context.Context, request replay.PlanRequest) (_ replay.Plan, denial error) {
	request.Grants, denial = listReplayGrants(ctx, request.Replay.Realm, &request.Replay.Filter)
	return callUnlessDenied(ctx, b.inner.PlanReplay, request, denial)
}

// FetchGroup returns stored blocks only if the principal can read their whole realm.
func (b backend) FetchGroup(ctx context.Context, request replay.FetchRequest) (_ replay.Group, denial error) {
	request.Grants, denial = listReplayGrants(ctx, request.Log, &request.Filter)
	for index := 0; index < len(request.Further) && denial == nil; index++ {
		denial = checkReplayGrants(auth.PrincipalFrom(ctx), request.Further[index].Log, &request.Further[index].Filter)
	}
	return callUnlessDenied(ctx, b.inner.FetchGroup, request, denial)
}

// listReplayGrants calls narrowReplay, so its result is empty only with an error.
func listReplayGrants(ctx context.Context, realm string, filter *api.Filter) (replay.Grants, error) {
	principal := auth.PrincipalFrom(ctx)
	return principal.ListPrefixes(auth.RoleRead, ""), checkReplayGrants(principal, realm, filter)
}

func checkReplayGrants(principal *auth.Principal, realm string, filter *api.Filter) error {
	if filter.Strict {
		// A plan and a group omit unreadable events. After this refusal, the reader continues with pages.
		if err := requirePrefixes(principal, filter.ListCoveringPrefixes(realm)); err != nil {
			return err
		}
	}
	return narrowReplay(principal, realm, filter)
}
