package grpcapi

import (
	"context"

	"google.golang.org/grpc"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
)

// RegisterAdministration adds the service Administration to server.
func RegisterAdministration(server grpc.ServiceRegistrar, administration api.Administration) {
	pb.RegisterAdministrationServer(server, administrationServer{administration: administration})
}

type administrationServer struct {
	pb.UnimplementedAdministrationServer
	administration api.Administration
}

func (s administrationServer) RevokeCertificates(ctx context.Context, request *pb.RevokeRequest) (*pb.Revocation, error) {
	return callConverted(ctx, s.administration.RevokeCertificates, request, &pb.Revocation{})
}

func (s administrationServer) ListRevocations(ctx context.Context, request *pb.PageRequest) (*pb.RevocationList, error) {
	return callConverted(ctx, s.administration.ListRevocations, request, &pb.RevocationList{})
}

func (s administrationServer) AddUser(ctx context.Context, request *pb.AddUserRequest) (*pb.User, error) {
	return callConverted(ctx, s.administration.AddUser, request, &pb.User{})
}

func (s administrationServer) RemoveUser(ctx context.Context, request *pb.RemoveUserRequest) (*pb.User, error) {
	return callConverted(ctx, s.administration.RemoveUser, request, &pb.User{})
}

func (s administrationServer) ListUsers(ctx context.Context, request *pb.PageRequest) (*pb.UserList, error) {
	return callConverted(ctx, s.administration.ListUsers, request, &pb.UserList{})
}

func (s administrationServer) SetLinkSetting(ctx context.Context, request *pb.SetLinkRequest) (*pb.LinkSetting, error) {
	return callConverted(ctx, s.administration.SetLinkSetting, request, &pb.LinkSetting{})
}

func (s administrationServer) ListLinkSettings(ctx context.Context, request *pb.PageRequest) (*pb.LinkSettingList, error) {
	return callConverted(ctx, s.administration.ListLinkSettings, request, &pb.LinkSettingList{})
}
