package service

import (
	"context"
	"io"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/shipping"
	"github.com/kolvana/realmlog/internal/store"
)

// NewMaintenance returns the api.Maintenance of a node.
func NewMaintenance(local *store.Store, shipper *shipping.Shipper) api.Maintenance {
	return maintenance{Store: local, shipper: shipper}
}

type maintenance struct {
	*store.Store
	shipper *shipping.Shipper
}

func (m maintenance) Restore(ctx context.Context, request api.RestoreRequest, input io.Reader) (api.Incarnation, error) {
	return m.Store.Restore(ctx, request, input, m.shipper.SearchCopies)
}

// FenceMirror refuses to cut off a realm that is evidently still running.
func (m maintenance) FenceMirror(ctx context.Context, request api.FenceRequest) (api.Incarnation, error) {
	if err := m.shipper.CheckDisconnected(ctx, request); err != nil {
		return api.Incarnation{}, err
	}
	return m.Store.FenceMirror(ctx, request)
}
