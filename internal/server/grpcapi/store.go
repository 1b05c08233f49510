package grpcapi

import (
	"context"
	"iter"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/server/service"
	"github.com/kolvana/realmlog/internal/wire"
)

type storeServer struct {
	pb.UnimplementedStoreServer
	backend service.Backend
}

func (s storeServer) Append(ctx context.Context, request *pb.AppendRequest) (*pb.AppendResponse, error) {
	appends, err := wire.FromAppendRequest(request, nil)
	if err != nil {
		return nil, wire.ToStatusError(err)
	}
	results, err := s.backend.Append(ctx, appends...)
	return &pb.AppendResponse{Results: wire.ToAppendResults(results, nil)}, wire.ToStatusError(err)
}

func (s storeServer) AppendStream(stream pb.Store_AppendStreamServer) error {
	return newAppendStream(stream, s.backend).run()
}

func (s storeServer) ReadStream(ctx context.Context, request *pb.ReadStreamRequest) (*pb.StreamPage, error) {
	page, err := s.backend.ReadStream(ctx, wire.FromReadStreamRequest(request))
	return wire.ToStreamPage(page, &pb.StreamPage{}), wire.ToStatusError(err)
}

func (s storeServer) ReadEvents(ctx context.Context, request *pb.ReadEventsRequest) (*pb.EventPage, error) {
	page, err := s.backend.ReadEvents(ctx, wire.FromReadEventsRequest(request))
	return wire.ToEventPage(page, &pb.EventPage{}), wire.ToStatusError(err)
}

func (s storeServer) SubscribeStream(request *pb.ReadStreamRequest, stream pb.Store_SubscribeStreamServer) error {
	return sendPages(service.ReadStreamPages(stream.Context(), s.backend, wire.FromReadStreamRequest(request)), wire.ToStreamPage, stream.Send)
}

func (s storeServer) SubscribeEvents(request *pb.ReadEventsRequest, stream pb.Store_SubscribeEventsServer) error {
	pages := wire.Prefetch(stream.Context(), func(ctx context.Context) iter.Seq2[api.EventPage, error] {
		return service.ReplayPages(ctx, s.backend, wire.FromReadEventsRequest(request))
	})
	return sendPages(pages, wire.ToEventPage, stream.Send)
}

// sendPages blocks in send while the client does not read, so a stalled
// subscriber holds a constant number of pages.
func sendPages[Page, Message any](pages iter.Seq2[Page, error], convert func(Page, *Message) *Message, send func(*Message) error) error {
	message := new(Message)
	for page, err := range pages {
		if err != nil {
			return wire.ToStatusError(api.AsError(err, api.CodeUnavailable))
		}
		if err := send(convert(page, message)); err != nil {
			return err
		}
	}
	return nil
}

func (s storeServer) ListStreams(ctx context.Context, request *pb.ListStreamsRequest) (*pb.StreamList, error) {
	list, err := s.backend.ListStreams(ctx, api.ListStreamsRequest{Prefix: request.Prefix, After: request.After, Limit: int(request.Limit), Stale: request.Stale})
	return wire.ToStreamList(list), wire.ToStatusError(err)
}

func (s storeServer) GetStatus(ctx context.Context, request *pb.StatusRequest) (*pb.Status, error) {
	readStatus := s.backend.Status
	if request.Brief {
		readStatus = s.backend.BriefStatus
	}
	status, err := readStatus(ctx)
	return wire.ToMessage(status, &pb.Status{}), wire.ToStatusError(err)
}
