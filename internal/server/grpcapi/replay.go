package grpcapi

import (
	"google.golang.org/grpc"

	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/protoconv"
	"github.com/kolvana/realmlog/internal/replay"
)

func describeReplayService(source replay.Source) *grpc.ServiceDesc {
	return new(replaceReadHandlers(pb.Replay_ServiceDesc, map[string]grpc.MethodHandler{
		"PlanReplay": newReadHandler(protoconv.FromPlanRequest, source.PlanReplay, protoconv.EncodePlan),
		"FetchGroup": newReadHandler(protoconv.FromFetchRequest, source.FetchGroup, protoconv.EncodeGroup),
	}))
}
