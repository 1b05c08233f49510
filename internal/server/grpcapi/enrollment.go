package grpcapi

import (
	"context"

	"google.golang.org/grpc"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
)

type enrollmentServer struct {
	pb.UnimplementedEnrollmentServer
	enrollment api.Enrollment
}

// RegisterEnrollment adds the service Enrollment to server.
func RegisterEnrollment(server grpc.ServiceRegistrar, enrollment api.Enrollment) {
	pb.RegisterEnrollmentServer(server, enrollmentServer{enrollment: enrollment})
}

func (s enrollmentServer) InviteSite(ctx context.Context, request *pb.InviteRequest) (*pb.Invitation, error) {
	return callConverted(ctx, s.enrollment.InviteSite, request, &pb.Invitation{})
}

func (s enrollmentServer) CancelInvitations(ctx context.Context, request *pb.CancelInvitationsRequest) (*pb.CanceledInvitations, error) {
	return callConverted(ctx, s.enrollment.CancelInvitations, request, &pb.CanceledInvitations{})
}

func (s enrollmentServer) ListMachines(ctx context.Context, request *pb.MachineListRequest) (*pb.MachineList, error) {
	return callConverted(ctx, s.enrollment.ListMachines, request, &pb.MachineList{})
}

func (s enrollmentServer) CreateIssuerKey(ctx context.Context, request *pb.IssuerKeyRequest) (*pb.IssuerKey, error) {
	return callConverted(ctx, s.enrollment.CreateIssuerKey, request, &pb.IssuerKey{})
}

func (s enrollmentServer) InstallIssuer(ctx context.Context, request *pb.InstallIssuerRequest) (*pb.InstalledIssuer, error) {
	return callConverted(ctx, s.enrollment.InstallIssuer, request, &pb.InstalledIssuer{})
}
