package enrollment

import (
	"context"

	"github.com/kolvana/realmlog/api"
)

// Disabled implements api.Enrollment for a node without Settings. It refuses every call.
type Disabled struct{ Node string }

func (d Disabled) newError() error {
	return api.Errorf(api.CodeFailedPrecondition, "node %s does not enroll sites; at headquarters, add the key `enrollment` to its configuration, which also needs `tls`", d.Node)
}

// InviteSite implements api.Enrollment.
func (d Disabled) InviteSite(context.Context, api.InviteRequest) (api.Invitation, error) {
	return api.Invitation{}, d.newError()
}

// CancelInvitations implements api.Enrollment.
func (d Disabled) CancelInvitations(context.Context, api.CancelInvitationsRequest) (api.CanceledInvitations, error) {
	return api.CanceledInvitations{}, d.newError()
}

// ListMachines implements api.Enrollment.
func (d Disabled) ListMachines(context.Context, api.MachineListRequest) (api.MachineList, error) {
	return api.MachineList{}, d.newError()
}

// CreateIssuerKey implements api.Enrollment.
func (d Disabled) CreateIssuerKey(context.Context, api.IssuerKeyRequest) (api.IssuerKey, error) {
	return api.IssuerKey{}, d.newError()
}

// InstallIssuer implements api.Enrollment.
func (d Disabled) InstallIssuer(context.Context, api.InstallIssuerRequest) (api.InstalledIssuer, error) {
	return api.InstalledIssuer{}, d.newError()
}
