package grpcapi

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/protoconv"
)

// RequireRealm returns the options of a server whose address may have served another realm. It refuses the calls of a client
// that has reconnected since, except those that tell it the realm. The refusal is that of a failed connection, so the client selects a node again.
func RequireRealm(realm string) []grpc.ServerOption {
	checkRealm := func(ctx context.Context, method string) error {
		expected := metadata.ValueFromIncomingContext(ctx, protoconv.RealmHeader)
		if len(expected) == 0 || expected[0] == realm || method == pb.Store_GetStatus_FullMethodName || method == pb.Routing_WatchRoute_FullMethodName {
			return nil
		}
		return status.Errorf(codes.Unavailable, "the node serves realm %q, expected %.80q", realm, expected[0])
	}
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			if err := checkRealm(ctx, info.FullMethod); err != nil {
				return nil, err
			}
			return handle(ctx, request)
		}),
		grpc.ChainStreamInterceptor(func(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
			if err := checkRealm(stream.Context(), info.FullMethod); err != nil {
				return err
			}
			return handle(server, stream)
		}),
	}
}
