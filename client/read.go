package client

import (
	"context"
	"iter"
	"strings"

	"google.golang.org/grpc"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/protoconv"
)

// ReadStream implements api.Store. The events of a page share one allocation, so clone a string or
// payload that is kept for long. Unless it is stale, a read includes this client's forwarded appends.
func (c *Client) ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	reply := &pb.StreamPage{}
	err := c.prepareStreamRead(ctx, &request)
	if err == nil {
		err = c.invoke(ctx, readCall, pb.Store_ReadStream_FullMethodName, protoconv.ToReadStreamRequest(request), reply)
	}
	if request.Backward && request.History == 0 && api.CodeOf(err) == api.CodeFailedPrecondition {
		// The first attempt has no history, because a backward read with one cannot start beyond the end of the stream.
		if request.History = c.histories.findHistory(request.Stream, request.ResolveFrom()); request.History != 0 {
			return c.ReadStream(ctx, request)
		}
	}
	if err != nil {
		c.histories.recordError(err)
		return api.StreamPage{LastVersion: api.NoStream}, err
	}
	return c.takeStreamPage(request.Stream, reply), nil
}

func (c *Client) prepareStreamRead(ctx context.Context, request *api.ReadStreamRequest) error {
	c.histories.completeRead(request)
	if request.Stale || request.Wait && !request.Backward {
		return nil
	}
	return c.awaitOwnAppends(ctx, &api.Filter{StreamPrefix: request.Stream}, true)
}

func (c *Client) takeStreamPage(stream string, message *pb.StreamPage) api.StreamPage {
	c.histories.recordStream(stream, api.HistoryID(message.History))
	return protoconv.FromStreamPage(message)
}

// ReadEvents implements api.Store. Memory is shared as in ReadStream.
// api.ReplayPages is faster than repeated calls.
func (c *Client) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	reply := &pb.EventPage{}
	coverStrictFilter(&request)
	err := c.prepareReplay(ctx, &request)
	if err == nil {
		err = c.invoke(ctx, readCall, pb.Store_ReadEvents_FullMethodName, protoconv.ToReadEventsRequest(request), reply)
	}
	if err != nil {
		c.histories.recordError(err)
		return api.EventPage{}, err
	}
	page := protoconv.FromEventPage(reply)
	c.histories.recordEvents(page.Events, &request.Filter)
	return checkPriorityPage(&request, page)
}

// checkPriorityPage refuses the page of a node that has ignored request.Priority.
func checkPriorityPage(request *api.ReadEventsRequest, page api.EventPage) (api.EventPage, error) {
	if request.Priority && !strings.HasPrefix(string(page.Token), api.PriorityTokenPrefix) {
		return api.EventPage{}, api.Errorf(api.CodeFailedPrecondition, "the answering node has no priority replay, which needs format version 3; upgrade the realm")
	}
	return page, nil
}

func (c *Client) prepareReplay(ctx context.Context, request *api.ReadEventsRequest) error {
	if request.Stale || request.Wait && !request.Backward {
		return nil
	}
	filter := request.Filter
	if request.Realm != "" {
		filter.Origins = []string{request.Realm}
	}
	return c.awaitOwnAppends(ctx, &filter, false)
}

// ListStreams implements api.Store.
func (c *Client) ListStreams(ctx context.Context, request api.ListStreamsRequest) (api.StreamList, error) {
	if !request.Stale {
		if err := c.awaitOwnAppends(ctx, &api.Filter{StreamPrefix: request.Prefix}, false); err != nil {
			return api.StreamList{}, err
		}
	}
	message := &pb.ListStreamsRequest{Prefix: request.Prefix, After: request.After, Limit: int64(request.Limit), Stale: request.Stale}
	reply := &pb.StreamList{}
	err := c.invoke(ctx, readCall, pb.Store_ListStreams_FullMethodName, message, reply)
	list := protoconv.FromStreamList(reply)
	c.histories.recordList(list.Streams)
	return list, err
}

// StreamVersions implements api.PageStreamer.
func (c *Client) StreamVersions(ctx context.Context, request api.ReadStreamRequest) iter.Seq2[api.StreamPage, error] {
	return pageStream[api.ReadStreamRequest, api.StreamPage, *pb.StreamPage]{
		open: func(ctx context.Context, store pb.StoreClient, request api.ReadStreamRequest) (grpc.ClientStream, error) {
			return store.SubscribeStream(ctx, protoconv.ToReadStreamRequest(request))
		},
		newMessage: func() *pb.StreamPage { return new(pb.StreamPage) },
		convert:    func(message *pb.StreamPage) api.StreamPage { return c.takeStreamPage(request.Stream, message) },
		prepare:    c.prepareStreamRead, advance: (*api.ReadStreamRequest).Advance,
	}.readPages(ctx, c, request)
}
