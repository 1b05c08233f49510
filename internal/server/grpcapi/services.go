package grpcapi

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/protoconv"
)

func describeStoreService(store storeServer) *grpc.ServiceDesc {
	backend := store.backend
	description := replaceReadHandlers(pb.Store_ServiceDesc, map[string]grpc.MethodHandler{
		"ReadStream":  newReadHandler(protoconv.FromReadStreamRequest, store.readStreamPage, encodeStreamPage),
		"ReadEvents":  newReadHandler(protoconv.FromReadEventsRequest, backend.ReadEvents, encodeEventPage),
		"ReadLatest":  newReadHandler(fromReadLatestRequest, backend.ReadLatest, encodeLatestPage),
		"ListStreams": newReadHandler(fromListStreamsRequest, backend.ListStreams, protoconv.EncodeStreamList),
	})
	return replaceLargeUnaryMethod(description, "Append", store.serveAppend)
}

func describeBuildsService(server buildsServer) *grpc.ServiceDesc {
	convert := func(message *pb.PartitionRequest) api.PartitionRequest {
		return protoconv.FromMessage[api.PartitionRequest](message)
	}
	readEncoded := func(ctx context.Context, request api.PartitionRequest) (event.Chunks, error) {
		output, err := budget.ChargeOutputReads(server.builds)(ctx, request)
		if err != nil {
			return nil, err
		}
		return protoconv.EncodeOutput(output)
	}
	description := replaceReadHandlers(pb.Builds_ServiceDesc, map[string]grpc.MethodHandler{
		"GetOutput":      newReadHandler(convert, readEncoded, func(chunks event.Chunks) event.Chunks { return chunks }),
		"ListJobs":       newBuildReadHandler[pb.BuildListRequest, pb.JobList](budget.ChargeListReads(server.builds.ListJobs)),
		"ListWants":      newBuildReadHandler[pb.BuildListRequest, pb.WantList](budget.ChargeListReads(server.builds.ListWants)),
		"ListRuns":       newBuildReadHandler[pb.BuildListRequest, pb.RunList](budget.ChargeListReads(server.builds.ListRuns)),
		"ListPartitions": newBuildReadHandler[pb.BuildListRequest, pb.PartitionList](budget.ChargeListReads(server.builds.ListPartitions)),
		"ListTaints":     newBuildReadHandler[pb.BuildListRequest, pb.TaintList](budget.ChargeListReads(server.builds.ListTaints)),
		"ListBackfills":  newBuildReadHandler[pb.BuildListRequest, pb.BackfillList](budget.ChargeListReads(server.builds.ListBackfills)),
		"GetOperation":   newBuildReadHandler[pb.GetOperationRequest, pb.Operation](budget.ChargeListReads(server.builds.GetOperation)),
		"ListOperations": newBuildReadHandler[pb.BuildListRequest, pb.OperationList](budget.ChargeListReads(server.builds.ListOperations)),
		"ListWorkers":    newBuildReadHandler[pb.BuildListRequest, pb.WorkerList](budget.ChargeListReads(server.builds.ListWorkers)),
		"GetRunLogs":     newBuildReadHandler[pb.RunLogsRequest, pb.RunLogs](budget.ChargeLogReads(server.builds)),
	})
	return replaceLargeUnaryMethod(description, "ApplyJobs", server.serveApplyJobs)
}

// newBuildReadHandler serves read, whose request and answer have the messages Message and Reply.
func newBuildReadHandler[Message, Reply, Request, Response any](read func(context.Context, Request) (Response, error)) grpc.MethodHandler {
	convert := func(message *Message) Request { return protoconv.FromMessage[Request](any(message).(proto.Message)) }
	readEncoded := func(ctx context.Context, request Request) (event.Chunks, error) {
		response, err := read(ctx, request)
		if err != nil {
			return nil, err
		}
		return protoconv.EncodeMessage(protoconv.ToMessage(response, any(new(Reply)).(proto.Message)))
	}
	return newReadHandler(convert, readEncoded, func(chunks event.Chunks) event.Chunks { return chunks })
}

// replaceReadHandlers returns description with the handlers of its unary reads replaced. A generated
// handler can return only a message, whose encoded copy gRPC would keep outside the read budget.
func replaceReadHandlers(description grpc.ServiceDesc, reads map[string]grpc.MethodHandler) grpc.ServiceDesc {
	description.Methods = slices.Clone(description.Methods)
	for index, method := range description.Methods {
		if handler, isRead := reads[method.MethodName]; isRead {
			description.Methods[index].Handler = handler
		}
	}
	return description
}

// replaceLargeUnaryMethod serves a method of wire.IsLargeUnaryMethod as a stream of one message, which is the
// same on the wire. gRPC would receive the message of a unary method before authentication and outside the request budget.
func replaceLargeUnaryMethod(description grpc.ServiceDesc, name string, handler grpc.StreamHandler) *grpc.ServiceDesc {
	description.Methods = slices.DeleteFunc(slices.Clone(description.Methods), func(method grpc.MethodDesc) bool { return method.MethodName == name })
	description.Streams = append(slices.Clip(description.Streams), grpc.StreamDesc{StreamName: name, ClientStreams: true, Handler: handler})
	return &description
}
