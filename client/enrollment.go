package client

import (
	"context"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
)

var _ api.Enrollment = (*Client)(nil)

// InviteSite implements api.Enrollment.
func (c *Client) InviteSite(ctx context.Context, request api.InviteRequest) (api.Invitation, error) {
	return invokeConverted[api.Invitation](ctx, c, singleWrite, pb.Enrollment_InviteSite_FullMethodName, request, &pb.InviteRequest{}, &pb.Invitation{})
}

// CancelInvitations implements api.Enrollment.
func (c *Client) CancelInvitations(ctx context.Context, request api.CancelInvitationsRequest) (api.CanceledInvitations, error) {
	return invokeConverted[api.CanceledInvitations](ctx, c, idempotentWrite, pb.Enrollment_CancelInvitations_FullMethodName, request, &pb.CancelInvitationsRequest{}, &pb.CanceledInvitations{})
}

// ListMachines implements api.Enrollment.
func (c *Client) ListMachines(ctx context.Context, request api.MachineListRequest) (api.MachineList, error) {
	return invokeConverted[api.MachineList](ctx, c, readCall, pb.Enrollment_ListMachines_FullMethodName, request, &pb.MachineListRequest{}, &pb.MachineList{})
}

// CreateIssuerKey implements api.Enrollment for the node in use. Select it with Config.DisableDiscovery.
func (c *Client) CreateIssuerKey(ctx context.Context, request api.IssuerKeyRequest) (api.IssuerKey, error) {
	return invokeConverted[api.IssuerKey](ctx, c, idempotentWrite, pb.Enrollment_CreateIssuerKey_FullMethodName, request, &pb.IssuerKeyRequest{}, &pb.IssuerKey{})
}

// InstallIssuer implements api.Enrollment for the node in use. Select it with Config.DisableDiscovery.
func (c *Client) InstallIssuer(ctx context.Context, request api.InstallIssuerRequest) (api.InstalledIssuer, error) {
	return invokeConverted[api.InstalledIssuer](ctx, c, idempotentWrite, pb.Enrollment_InstallIssuer_FullMethodName, request, &pb.InstallIssuerRequest{}, &pb.InstalledIssuer{})
}
