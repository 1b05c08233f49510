package access

import (
	"context"

	"github.com/kolvana/realmlog/internal/replay"
)

// ListOrigins needs no grant, because Status shows every user the names and positions of the mirrors.
func (b backend) ListOrigins(ctx context.Context, request replay.OriginsRequest) (*replay.OriginList, error) {
	return b.inner.ListOrigins(ctx, request)
}
