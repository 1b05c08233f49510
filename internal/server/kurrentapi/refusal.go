package kurrentapi

import (
	"context"
	"strings"

	"google.golang.org/grpc"

	"github.com/kolvana/realmlog/internal/protoconv"
)

// methodPrefix starts the full name of every method of the protocol.
const methodPrefix = "/event_store."

// RefuseCalls returns the options of a server that ends every call of the protocol with refusal.
func RefuseCalls(refusal error) []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			if strings.HasPrefix(info.FullMethod, methodPrefix) {
				return nil, protoconv.ToStatusError(refusal)
			}
			return handle(ctx, request)
		}),
		grpc.ChainStreamInterceptor(func(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
			if strings.HasPrefix(info.FullMethod, methodPrefix) {
				return protoconv.ToStatusError(refusal)
			}
			return handle(server, stream)
		}),
	}
}
