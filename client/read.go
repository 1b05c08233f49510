package client

import (
	"context"
	"iter"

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

// StreamEvents implements api.EventStreamer. The node sends pages ahead within
// the flow control window, and after a failure another node continues from the last cursor.
func (c *Client) StreamEvents(ctx context.Context, request api.ReadEventsRequest) iter.Seq2[api.EventPage, error] {
	return wire.Prefetch(ctx, func(ctx context.Context) iter.Seq2[api.EventPage, error] {
		return func(yield func(api.EventPage, error) bool) {
			if err := c.streamWithRetries(ctx, request, func(page api.EventPage) bool { return yield(page, nil) }); err != nil {
				yield(api.EventPage{}, err)
			}
		}
	})
}

func (c *Client) streamWithRetries(ctx context.Context, request api.ReadEventsRequest, deliver func(api.EventPage) bool) error {
	retry := retrier{client: c, kind: readCall}
	for {
		session, err := c.router.acquireSession(ctx)
		if err == nil {
			err = session.streamEvents(ctx, request, func(page api.EventPage) bool {
				request.After, retry = page.Cursor, retrier{client: c, kind: readCall}
				c.router.reportActivity()
				return deliver(page) && (!page.End || request.Wait && !request.Backward)
			})
		}
		if err == nil {
			return nil
		}
		if !retry.awaitRetry(ctx, session, err) {
			return retry.finish(ctx, err)
		}
	}
}
