// Package grpcapi serves the gRPC API.
package grpcapi

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/protoconv"
	"github.com/kolvana/realmlog/internal/server/service"
)

// Config has what a server serves.
type Config struct {
	Backend service.Backend
	// StatusChanged returns a channel that the next change of the node's role closes. It is optional.
	StatusChanged func() <-chan struct{}
	// Admission, Builds and Maintenance are optional.
	Admission   service.Admission
	Builds      api.Builds
	Maintenance api.Maintenance
}

// connectionWindowBytes bounds the bytes in transit. Fixed windows avoid
// the ping with which gRPC otherwise measures the link after received data.
const connectionWindowBytes = 4 << 20

// maxHeaderBytes replaces the default of 16 MiB, which any unauthenticated call could allocate.
const maxHeaderBytes = 64 << 10

// NewServer returns a server on which further services can be registered.
// Credentials and interceptors go in options.
func NewServer(config Config, options ...grpc.ServerOption) Server {
	server := newWindowedServer(append([]grpc.ServerOption{
		grpc.ForceServerCodecV2(protoconv.Codec{}),
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.ChainStreamInterceptor(chargeRequests, chargeEndedStream, chargeStreamingRead),
		grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.WriteBufferSize(128 << 10),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute, Timeout: time.Minute}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 4 * time.Second, PermitWithoutStream: true}),
	}, options...))
	routing := newRoutingServer(config)
	pb.RegisterRoutingServer(server, routing)
	store := storeServer{backend: config.Backend, admission: config.Admission, messageCount: &routing.messageCount}
	server.RegisterService(describeStoreService(store), store)
	server.RegisterService(describeReplayService(config.Backend), pb.UnimplementedReplayServer{})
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
	return &pb.AdminResponse{}, protoconv.ToStatusError(s.admin.Init(ctx))
}

func (s adminServer) Adopt(ctx context.Context, _ *pb.AdoptRequest) (*pb.AdminResponse, error) {
	return &pb.AdminResponse{}, protoconv.ToStatusError(s.admin.Adopt(ctx))
}

func (s adminServer) AddMember(ctx context.Context, member *pb.Member) (*pb.AdminResponse, error) {
	return &pb.AdminResponse{}, protoconv.ToStatusError(s.admin.AddMember(ctx, protoconv.FromMessage[api.Member](member)))
}

func (s adminServer) RemoveMember(ctx context.Context, request *pb.RemoveMemberRequest) (*pb.AdminResponse, error) {
	return &pb.AdminResponse{}, protoconv.ToStatusError(s.admin.RemoveMember(ctx, request.Name))
}
