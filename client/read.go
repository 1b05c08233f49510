package client

import (
	"context"
	"iter"

	"google.golang.org/grpc"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/wire"
)

// ReadStream implements api.Store. The events of a page share one allocation,
// so clone a string or payload that is kept for long.
func (c *Client) ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	reply := &pb.StreamPage{}
	if err := c.invoke(ctx, readCall, pb.Store_ReadStream_FullMethodName, wire.ToReadStreamRequest(request), reply); err != nil {
		return api.StreamPage{LastVersion: api.NoStream}, err
	}
	return wire.FromStreamPage(reply), nil
}

// ReadEvents implements api.Store. Memory is shared as in ReadStream.
// api.ReplayPages is faster than repeated calls.
func (c *Client) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	reply := &pb.EventPage{}
	if err := c.invoke(ctx, readCall, pb.Store_ReadEvents_FullMethodName, wire.ToReadEventsRequest(request), reply); err != nil {
		return api.EventPage{}, err
	}
	return wire.FromEventPage(reply), nil
}

// ListStreams implements api.Store.
func (c *Client) ListStreams(ctx context.Context, request api.ListStreamsRequest) (api.StreamList, error) {
	message := &pb.ListStreamsRequest{Prefix: request.Prefix, After: request.After, Limit: int64(request.Limit), Stale: request.Stale}
	reply := &pb.StreamList{}
	err := c.invoke(ctx, readCall, pb.Store_ListStreams_FullMethodName, message, reply)
	return wire.FromStreamList(reply), err
}

// StreamEvents implements api.PageStreamer.
func (c *Client) StreamEvents(ctx context.Context, request api.ReadEventsRequest) iter.Seq2[api.EventPage, error] {
	return pageStream[api.ReadEventsRequest, api.EventPage, *pb.EventPage]{
		open: func(ctx context.Context, store pb.StoreClient, request api.ReadEventsRequest) (grpc.ClientStream, error) {
			return store.SubscribeEvents(ctx, wire.ToReadEventsRequest(request))
		},
		newMessage: func() *pb.EventPage { return new(pb.EventPage) },
		convert:    wire.FromEventPage, advance: (*api.ReadEventsRequest).Advance,
	}.readPages(ctx, c, request)
}

// StreamVersions implements api.PageStreamer.
func (c *Client) StreamVersions(ctx context.Context, request api.ReadStreamRequest) iter.Seq2[api.StreamPage, error] {
	return pageStream[api.ReadStreamRequest, api.StreamPage, *pb.StreamPage]{
		open: func(ctx context.Context, store pb.StoreClient, request api.ReadStreamRequest) (grpc.ClientStream, error) {
			return store.SubscribeStream(ctx, wire.ToReadStreamRequest(request))
		},
		newMessage: func() *pb.StreamPage { return new(pb.StreamPage) },
		convert:    wire.FromStreamPage, advance: (*api.ReadStreamRequest).Advance,
	}.readPages(ctx, c, request)
}
