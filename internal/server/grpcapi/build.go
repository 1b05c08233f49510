package grpcapi

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/protoconv"
)

// callConverted calls method with the api form of message, and stores its result in reply.
func callConverted[Request, Response any, Reply proto.Message](ctx context.Context, method func(context.Context, Request) (Response, error), message proto.Message, reply Reply) (Reply, error) {
	response, err := method(ctx, protoconv.FromMessage[Request](message))
	return protoconv.ToMessage(response, reply), protoconv.ToStatusError(err)
}

type buildsServer struct {
	pb.UnimplementedBuildsServer
	builds api.Builds
}

func (s buildsServer) serveApplyJobs(_ any, stream grpc.ServerStream) error {
	request := new(pb.ApplyJobsRequest)
	if err := stream.RecvMsg(request); err != nil {
		return err
	}
	reply, err := callConverted(stream.Context(), s.builds.ApplyJobs, request, &pb.JobList{})
	if err != nil {
		return err
	}
	return stream.SendMsg(reply)
}

func (s buildsServer) DeleteJob(ctx context.Context, request *pb.JobRequest) (*pb.JobInfo, error) {
	return callConverted(ctx, s.builds.DeleteJob, request, &pb.JobInfo{})
}

func (s buildsServer) GetJob(ctx context.Context, request *pb.JobRequest) (*pb.JobInfo, error) {
	return callConverted(ctx, s.builds.GetJob, request, &pb.JobInfo{})
}

func (s buildsServer) CreateWant(ctx context.Context, request *pb.CreateWantRequest) (*pb.Want, error) {
	return callConverted(ctx, s.builds.CreateWant, request, &pb.Want{})
}

func (s buildsServer) GetWant(ctx context.Context, request *pb.GetRequest) (*pb.Want, error) {
	return callConverted(ctx, s.builds.GetWant, request, &pb.Want{})
}

func (s buildsServer) CancelWant(ctx context.Context, request *pb.CancelRequest) (*pb.Want, error) {
	return callConverted(ctx, s.builds.CancelWant, request, &pb.Want{})
}

func (s buildsServer) ExplainWant(ctx context.Context, request *pb.GetRequest) (*pb.WantExplanation, error) {
	return callConverted(ctx, s.builds.ExplainWant, request, &pb.WantExplanation{})
}

func (s buildsServer) GetRun(ctx context.Context, request *pb.GetRequest) (*pb.Run, error) {
	return callConverted(ctx, s.builds.GetRun, request, &pb.Run{})
}

func (s buildsServer) CancelRun(ctx context.Context, request *pb.CancelRequest) (*pb.Run, error) {
	return callConverted(ctx, s.builds.CancelRun, request, &pb.Run{})
}

func (s buildsServer) GetPartition(ctx context.Context, request *pb.PartitionRequest) (*pb.Partition, error) {
	return callConverted(ctx, s.builds.GetPartition, request, &pb.Partition{})
}

func (s buildsServer) CreateTaint(ctx context.Context, request *pb.CreateTaintRequest) (*pb.Taint, error) {
	return callConverted(ctx, s.builds.CreateTaint, request, &pb.Taint{})
}

func (s buildsServer) GetTaint(ctx context.Context, request *pb.GetRequest) (*pb.Taint, error) {
	return callConverted(ctx, s.builds.GetTaint, request, &pb.Taint{})
}

func (s buildsServer) CreateBackfill(ctx context.Context, request *pb.CreateBackfillRequest) (*pb.Backfill, error) {
	return callConverted(ctx, s.builds.CreateBackfill, request, &pb.Backfill{})
}

func (s buildsServer) GetBackfill(ctx context.Context, request *pb.GetRequest) (*pb.Backfill, error) {
	return callConverted(ctx, s.builds.GetBackfill, request, &pb.Backfill{})
}

func (s buildsServer) CancelBackfill(ctx context.Context, request *pb.CancelRequest) (*pb.Backfill, error) {
	return callConverted(ctx, s.builds.CancelBackfill, request, &pb.Backfill{})
}

func (s buildsServer) DrainWorker(ctx context.Context, request *pb.DrainWorkerRequest) (*pb.Worker, error) {
	return callConverted(ctx, s.builds.DrainWorker, request, &pb.Worker{})
}

func (s buildsServer) RebuildJob(ctx context.Context, request *pb.JobRequest) (*pb.JobInfo, error) {
	return callConverted(ctx, s.builds.RebuildJob, request, &pb.JobInfo{})
}

func (s buildsServer) RenewWorker(ctx context.Context, request *pb.RenewWorkerRequest) (*pb.WorkerRenewal, error) {
	return callConverted(ctx, s.builds.RenewWorker, request, &pb.WorkerRenewal{})
}

func (s buildsServer) RollBackJob(ctx context.Context, request *pb.RollBackJobRequest) (*pb.JobInfo, error) {
	return callConverted(ctx, s.builds.RollBackJob, request, &pb.JobInfo{})
}
