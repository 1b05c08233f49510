package service

import (
	"context"

	"github.com/kolvana/realmlog/api"
)

// ReadLatest implements api.LatestReader.
func (s *Service) ReadLatest(ctx context.Context, request api.ReadLatestRequest) (api.LatestPage, error) {
	return classifyRead(ctx, s.config.Store.ReadLatest, request)
}
