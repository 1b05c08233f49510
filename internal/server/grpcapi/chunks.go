package grpcapi

import (
	"context"

	"google.golang.org/grpc"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
)

type chunkServer struct {
	pb.UnimplementedOutputChunksServer
	chunks api.OutputChunks
}

// RegisterOutputChunks adds the service OutputChunks to server.
func RegisterOutputChunks(server grpc.ServiceRegistrar, chunks api.OutputChunks) {
	description := replaceReadHandlers(pb.OutputChunks_ServiceDesc, map[string]grpc.MethodHandler{
		"ReadChunk": newBuildReadHandler[pb.ChunkRequest, pb.Chunk](chunks.ReadChunk),
	})
	server.RegisterService(&description, chunkServer{chunks: chunks})
}

func (s chunkServer) WriteChunk(ctx context.Context, request *pb.WriteChunkRequest) (*pb.WrittenChunk, error) {
	return callConverted(ctx, s.chunks.WriteChunk, request, &pb.WrittenChunk{})
}
