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
	for _, link := range m.shipper.Links() {
		if link.Realm == request.Realm && link.Connected {
			return api.Incarnation{}, api.Errorf(api.CodeFailedPrecondition,
				"realm %q is connected, so it is still running; a fence would refuse all its further events. Stop its nodes first", request.Realm)
		}
	}
	return m.Store.FenceMirror(ctx, request)
}
