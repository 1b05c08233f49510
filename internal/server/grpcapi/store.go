package grpcapi

import (
	"context"
	"sync/atomic"

	"google.golang.org/grpc"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/protoconv"
	"github.com/kolvana/realmlog/internal/server/service"
)

// storeServer has the methods that describeStoreService does not replace.
type storeServer struct {
	pb.UnimplementedStoreServer
	backend   service.Backend
	admission service.Admission
	// messageCount counts the messages of append streams.
	messageCount *atomic.Int64
}

func (s storeServer) serveAppend(_ any, stream grpc.ServerStream) error {
	if err := s.admission.AdmitAppends(1, false); err != nil {
		return protoconv.ToStatusError(err)
	}
	request := new(pb.AppendRequest)
	if err := stream.RecvMsg(request); err != nil {
		return err
	}
	appends, err := protoconv.FromAppendRequest(request, nil)
	if err != nil {
		return protoconv.ToStatusError(err)
	}
	results, err := s.backend.Append(stream.Context(), appends...)
	if err != nil {
		return protoconv.ToStatusError(err)
	}
	return stream.SendMsg(&pb.AppendResponse{Results: protoconv.ToAppendResults(results, nil)})
}

func (s storeServer) AppendStream(stream pb.Store_AppendStreamServer) error {
	return newAppendStream(stream, s).run()
}

// checkBackwardStart refuses an ambiguous request: stubs without field presence omit a start of 0.
func checkBackwardStart(request *api.ReadStreamRequest) error {
	if request.Backward && request.From == nil {
		return api.Errorf(api.CodeInvalidArgument, "a backward read needs from_version; pass %d to start at the newest event", api.StreamEnd)
	}
	return nil
}

func (s storeServer) readStreamPage(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	if err := checkBackwardStart(&request); err != nil {
		return api.StreamPage{}, err
	}
	return s.backend.ReadStream(ctx, request)
}

func (s storeServer) SubscribeStream(message *pb.ReadStreamRequest, stream pb.Store_SubscribeStreamServer) error {
	request := protoconv.FromReadStreamRequest(message)
	if err := checkBackwardStart(&request); err != nil {
		return protoconv.ToStatusError(err)
	}
	return sendPages(stream, service.ReadStreamPages(stream.Context(), s.backend, request), encodeStreamPage)
}

func (s storeServer) SubscribeEvents(request *pb.ReadEventsRequest, stream pb.Store_SubscribeEventsServer) error {
	options := service.ReplayOptions{PlanAfterEvents: request.PlanAfterEvents, CompactsLaterTokens: request.CompactsLaterTokens}
	return sendPages(stream, service.ReplayUntilPlan(stream.Context(), s.backend, protoconv.FromReadEventsRequest(request), options), encodeEventPage)
}

func fromListStreamsRequest(request *pb.ListStreamsRequest) api.ListStreamsRequest {
	return api.ListStreamsRequest{Prefix: request.Prefix, After: request.After, Limit: int(request.Limit), Stale: request.Stale}
}

func (s storeServer) GetStatus(ctx context.Context, request *pb.StatusRequest) (*pb.Status, error) {
	status, err := s.backend.ReadStatus(ctx, protoconv.FromMessage[api.StatusRequest](request))
	return protoconv.ToMessage(status, &pb.Status{}), protoconv.ToStatusError(err)
}
