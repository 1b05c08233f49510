package auditing

import (
	"context"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/audit"
)

type enrollment struct {
	api.Enrollment
	trail *audit.Trail
}

// NewEnrollment returns inner with its changes recorded in trail. No request has a token.
func NewEnrollment(inner api.Enrollment, trail *audit.Trail) api.Enrollment {
	return enrollment{inner, trail}
}

func (e enrollment) InviteSite(ctx context.Context, request api.InviteRequest) (api.Invitation, error) {
	return callRecorded(ctx, e.trail.Perform, "site.invite", request.Realm, e.Enrollment.InviteSite, request)
}

func (e enrollment) CancelInvitations(ctx context.Context, request api.CancelInvitationsRequest) (api.CanceledInvitations, error) {
	return callRecorded(ctx, e.trail.Perform, "site.cancel", request.Realm, e.Enrollment.CancelInvitations, request)
}

// InstallIssuer changes only the node, so it needs no majority.
func (e enrollment) InstallIssuer(ctx context.Context, request api.InstallIssuerRequest) (api.InstalledIssuer, error) {
	return callRecorded(ctx, e.trail.PerformFirst, "cert.delegate", "", e.Enrollment.InstallIssuer, request)
}
