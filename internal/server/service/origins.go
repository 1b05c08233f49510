package service

import (
	"context"

	"github.com/kolvana/realmlog/internal/replay"
)

// ListOrigins implements Backend.
func (s *Service) ListOrigins(ctx context.Context, request replay.OriginsRequest) (*replay.OriginList, error) {
	return classifyRead(ctx, s.config.Store.ListOrigins, request)
}
