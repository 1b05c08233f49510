package service

import (
	"context"

	"github.com/kolvana/realmlog/api"
)

// NewMaintenance returns the api.Maintenance of a node, given that of its store.
func NewMaintenance(store api.Maintenance, shipper Shipper) api.Maintenance {
	return maintenance{Maintenance: store, shipper: shipper}
}

type maintenance struct {
	api.Maintenance
	shipper Shipper
}

// FenceMirror refuses to cut off a realm that is evidently still running.
func (m maintenance) FenceMirror(ctx context.Context, request api.FenceRequest) (api.Incarnation, error) {
	for _, link := range m.shipper.Links() {
		if link.Realm == request.Realm && link.Connected {
			return api.Incarnation{}, api.Errorf(api.CodeFailedPrecondition,
				"realm %q is connected, so it is still running; a fence would refuse all its further events. Stop its nodes first", request.Realm)
		}
	}
	return m.Maintenance.FenceMirror(ctx, request)
}
