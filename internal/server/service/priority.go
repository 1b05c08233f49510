package service

import (
	"context"

	"github.com/kolvana/realmlog/api"
)

// OmitPriority returns backend with streams that end at their mirrors. It is for an API that gives each event its cursor in the merged order.
func OmitPriority(backend Backend) Backend { return orderedBackend{backend} }

type orderedBackend struct{ Backend }

func (b orderedBackend) ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	request.OmitsPriority = true
	return b.Backend.ReadStream(ctx, request)
}
