// Package grpcapi serves the gRPC API.
package grpcapi

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/server/service"
	"github.com/kolvana/realmlog/internal/wire"
)

// Config has what a server serves.
type Config struct {
	Backend service.Backend
	// Admission, Builds and Maintenance are optional.
	Admission   service.Admission
	Builds      api.Builds
	Maintenance api.Maintenance
}

// receiveWindowBytes bounds the unread bytes of a stream. A fixed window avoids
// the ping with which gRPC otherwise measures the link after received data.
const receiveWindowBytes = 1 << 20

// maxHeaderBytes replaces the default of 16 MiB, which any unauthenticated call could allocate.
const maxHeaderBytes = 64 << 10

// NewServer returns a server on which further services can be registered.
// Credentials and interceptors go in options. Append streams and subscriptions
// never end by themselves, so end the server with Stop rather than GracefulStop.
func NewServer(config Config, options ...grpc.ServerOption) *grpc.Server {
	server := grpc.NewServer(append([]grpc.ServerOption{
		grpc.ForceServerCodecV2(wire.Codec{}),
		grpc.MaxRecvMsgSize(wire.MaxSmallRequestBytes),
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.ChainStreamInterceptor(newRequestBudget().interceptStream, chargeStreamingRead),
		grpc.StaticStreamWindowSize(receiveWindowBytes),
		grpc.StaticConnWindowSize(receiveWindowBytes),
		grpc.WriteBufferSize(128 << 10),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute, Timeout: time.Minute}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 4 * time.Second, PermitWithoutStream: true}),
	}, options...)...)
	store := storeServer{backend: config.Backend, admission: config.Admission}
	server.RegisterService(describeStoreService(store), store)
	pb.RegisterAdminServer(server, adminServer{admin: config.Backend})
	if config.Maintenance != nil {
		pb.RegisterMaintenanceServer(server, maintenanceServer{maintenance: config.Maintenance})
	}
	if config.Builds != nil {
		builds := buildsServer{builds: config.Builds}
		server.RegisterService(describeBuildsService(builds), builds)
	}
	return server
}

type adminServer struct {
	pb.UnimplementedAdminServer
	admin api.Admin
}

func (s adminServer) Init(ctx context.Context, _ *pb.InitRequest) (*pb.AdminResponse, error) {
	return &pb.AdminResponse{}, wire.ToStatusError(s.admin.Init(ctx))
}

func (s adminServer) AddMember(ctx context.Context, member *pb.Member) (*pb.AdminResponse, error) {
	return &pb.AdminResponse{}, wire.ToStatusError(s.admin.AddMember(ctx, wire.FromMessage[api.Member](member)))
}

func (s adminServer) RemoveMember(ctx context.Context, request *pb.RemoveMemberRequest) (*pb.AdminResponse, error) {
	return &pb.AdminResponse{}, wire.ToStatusError(s.admin.RemoveMember(ctx, request.Name))
}
