package load

import (
	"context"
	"iter"

	"github.com/kolvana/realmlog/api"
)

// Driver is the interface under measurement. A read yields events up to the
// head, or follows the head if the request has Wait set.
type Driver interface {
	Append(ctx context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error)
	ReadEvents(ctx context.Context, request api.ReadEventsRequest) iter.Seq2[api.Event, error]
	ReadStream(ctx context.Context, request api.ReadStreamRequest) iter.Seq2[api.Event, error]
}

// NewStoreDriver returns a Driver for store, which is usually the Go client.
func NewStoreDriver(store api.Store) Driver { return storeDriver{store} }

type storeDriver struct {
	api.Store
}

func (d storeDriver) ReadEvents(ctx context.Context, request api.ReadEventsRequest) iter.Seq2[api.Event, error] {
	return api.ReplayEvents(ctx, d.Store, request)
}

func (d storeDriver) ReadStream(ctx context.Context, request api.ReadStreamRequest) iter.Seq2[api.Event, error] {
	return api.ReadStreamEvents(ctx, d.Store, request)
}
