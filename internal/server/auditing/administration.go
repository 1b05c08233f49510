package auditing

import (
	"context"
	"path"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/audit"
)

type administration struct {
	api.Administration
	trail *audit.Trail
}

// NewAdministration returns inner with its changes recorded in trail.
func NewAdministration(inner api.Administration, trail *audit.Trail) api.Administration {
	return administration{inner, trail}
}

func (a administration) RevokeCertificates(ctx context.Context, request api.RevokeRequest) (api.Revocation, error) {
	return callRecorded(ctx, a.trail.Perform, "cert.revoke", path.Join(request.Realm, request.Name), a.Administration.RevokeCertificates, request)
}

func (a administration) AddUser(ctx context.Context, request api.AddUserRequest) (api.User, error) {
	details := api.User{Name: request.Name, Realms: request.Realms, Grants: request.Grants, HasToken: request.Token != "", HasPassword: request.Password != ""}
	return callWithAction(ctx, a.trail.Perform, audit.Action{Name: "user.add", Target: request.Name, Details: details}, a.Administration.AddUser, request)
}

func (a administration) RemoveUser(ctx context.Context, request api.RemoveUserRequest) (api.User, error) {
	return callRecorded(ctx, a.trail.Perform, "user.remove", request.Name, a.Administration.RemoveUser, request)
}

func (a administration) SetLinkSetting(ctx context.Context, request api.SetLinkRequest) (api.LinkSetting, error) {
	name := "link.set"
	if request.Remove {
		name = "link.unset"
	}
	return callRecorded(ctx, a.trail.Perform, name, request.Realms, a.Administration.SetLinkSetting, request)
}
