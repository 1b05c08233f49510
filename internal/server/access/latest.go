package access

import (
	"context"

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
	return b.inner.ReadLatest(ctx, request)
}
