package access

import (
	"context"

	"github.com/kolvana/realmlog/api"
)

type enrollment struct{ inner api.Enrollment }

// NewEnrollment returns inner limited to admins without a prefix limit.
func NewEnrollment(inner api.Enrollment) api.Enrollment { return enrollment{inner} }

func (e enrollment) InviteSite(ctx context.Context, request api.InviteRequest) (api.Invitation, error) {
	return callUnlessDenied(ctx, e.inner.InviteSite, request, requireAdmin(ctx))
}

func (e enrollment) CancelInvitations(ctx context.Context, request api.CancelInvitationsRequest) (api.CanceledInvitations, error) {
	return callUnlessDenied(ctx, e.inner.CancelInvitations, request, requireAdmin(ctx))
}

func (e enrollment) ListMachines(ctx context.Context, request api.MachineListRequest) (api.MachineList, error) {
	return callUnlessDenied(ctx, e.inner.ListMachines, request, requireAdmin(ctx))
}

func (e enrollment) CreateIssuerKey(ctx context.Context, request api.IssuerKeyRequest) (api.IssuerKey, error) {
	return callUnlessDenied(ctx, e.inner.CreateIssuerKey, request, requireAdmin(ctx))
}

func (e enrollment) InstallIssuer(ctx context.Context, request api.InstallIssuerRequest) (api.InstalledIssuer, error) {
	return callUnlessDenied(ctx, e.inner.InstallIssuer, request, requireAdmin(ctx))
}
