package access

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/auth/published"
	"github.com/kolvana/realmlog/internal/protoconv"
)

// NewServerOptions returns the options with which a gRPC server uses TLS and
// authenticates the calls of all its services. The unary publicMethods also serve anonymous clients.
// Without TLS there are none.
func NewServerOptions(authority *auth.Authority, publicMethods ...string) []grpc.ServerOption {
	tlsConfig := authority.ClientPortTLS()
	if tlsConfig == nil {
		return nil
	}
	calls := interceptor{authority, publicMethods}
	return []grpc.ServerOption{
		grpc.Creds(credentials.NewTLS(tlsConfig)),
		grpc.ChainUnaryInterceptor(calls.interceptUnary),
		grpc.ChainStreamInterceptor(calls.interceptStream),
	}
}

type interceptor struct {
	authority     *auth.Authority
	publicMethods []string
}

func (i interceptor) authenticateCall(ctx context.Context) (context.Context, func(), error) {
	var presented auth.Credentials
	// A client sends the credentials of a call after those of its connection.
	if values := metadata.ValueFromIncomingContext(ctx, "authorization"); len(values) > 0 {
		presented.Authorization = values[len(values)-1]
	}
	if remote, found := peer.FromContext(ctx); found {
		if info, isTLS := remote.AuthInfo.(credentials.TLSInfo); isTLS {
			presented.TLS = &info.State
		}
	}
	ctx, release, err := i.authority.Authenticate(ctx, presented)
	return ctx, release, protoconv.ToStatusError(err)
}

func (i interceptor) interceptUnary(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	authenticated, release, err := i.authenticateCall(ctx)
	if err != nil && slices.Contains(i.publicMethods, info.FullMethod) {
		return handle(auth.WithoutCredentials(ctx), request)
	}
	if err != nil {
		return nil, err
	}
	defer release()
	i.sendRevocations(ctx)
	return handle(authenticated, request)
}

// sendRevocations requires an authenticated call, because the certificates of the signers have addresses.
func (i interceptor) sendRevocations(ctx context.Context) {
	if batch := i.authority.GetClientRevocations(); batch.Digest != "" {
		if known := metadata.ValueFromIncomingContext(ctx, published.DigestKey); len(known) > 0 && known[0] != batch.Digest {
			_ = grpc.SetTrailer(ctx, metadata.Pairs(published.BatchKey, batch.Encoded)) // It fails only outside a call.
		}
	}
}

func (i interceptor) interceptStream(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	ctx, release, err := i.authenticateCall(stream.Context())
	if err != nil {
		return err
	}
	defer release()
	return handle(server, authenticatedStream{stream, ctx})
}

// authenticatedStream receives no further message once its credentials have been revoked.
type authenticatedStream struct {
	grpc.ServerStream
	ctx context.Context
}

func (s authenticatedStream) Context() context.Context { return s.ctx }

func (s authenticatedStream) RecvMsg(message any) error {
	err := s.ServerStream.RecvMsg(message)
	if err == nil && s.ctx.Err() != nil {
		// This is not an api.Error, which would also refuse earlier appends that may still commit.
		return status.Error(codes.Unavailable, "the call was canceled or its credentials have changed")
	}
	return err
}
