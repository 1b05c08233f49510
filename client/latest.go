package client

import (
	"context"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/protoconv"
)

// ReadLatest implements api.LatestReader. Memory is shared as in ReadStream. api.ReadLatestPages returns all pages.
func (c *Client) ReadLatest(ctx context.Context, request api.ReadLatestRequest) (api.LatestPage, error) {
	filter := api.Filter{StreamPrefix: request.StreamPrefix}
	if !request.Stale {
		if err := c.awaitOwnAppends(ctx, &filter, false); err != nil {
			return api.LatestPage{}, err
		}
	}
	message := &pb.ReadLatestRequest{StreamPrefix: request.StreamPrefix, After: request.After, Limit: int64(request.Limit), Stale: request.Stale}
	reply := &pb.EventPage{}
	if err := c.invoke(ctx, readCall, pb.Store_ReadLatest_FullMethodName, message, reply); err != nil {
		return api.LatestPage{}, err
	}
	page := protoconv.FromEventPage(reply)
	c.histories.recordEvents(page.Events, &filter)
	return api.LatestPage{Events: page.Events, End: page.End}, nil
}
