package access

import (
	"context"

	"github.com/kolvana/realmlog/api"
)

type administration struct{ inner api.Administration }

// NewAdministration returns inner limited to admins without a prefix limit.
func NewAdministration(inner api.Administration) api.Administration { return administration{inner} }

func (a administration) RevokeCertificates(ctx context.Context, request api.RevokeRequest) (api.Revocation, error) {
	return callUnlessDenied(ctx, a.inner.RevokeCertificates, request, requireAdmin(ctx))
}

func (a administration) ListRevocations(ctx context.Context, request api.PageRequest) (api.RevocationList, error) {
	return callUnlessDenied(ctx, a.inner.ListRevocations, request, requireAdmin(ctx))
}

func (a administration) AddUser(ctx context.Context, request api.AddUserRequest) (api.User, error) {
	return callUnlessDenied(ctx, a.inner.AddUser, request, requireAdmin(ctx))
}

func (a administration) RemoveUser(ctx context.Context, request api.RemoveUserRequest) (api.User, error) {
	return callUnlessDenied(ctx, a.inner.RemoveUser, request, requireAdmin(ctx))
}

func (a administration) ListUsers(ctx context.Context, request api.PageRequest) (api.UserList, error) {
	return callUnlessDenied(ctx, a.inner.ListUsers, request, requireAdmin(ctx))
}

func (a administration) SetLinkSetting(ctx context.Context, request api.SetLinkRequest) (api.LinkSetting, error) {
	return callUnlessDenied(ctx, a.inner.SetLinkSetting, request, requireAdmin(ctx))
}

func (a administration) ListLinkSettings(ctx context.Context, request api.PageRequest) (api.LinkSettingList, error) {
	return callUnlessDenied(ctx, a.inner.ListLinkSettings, request, requireAdmin(ctx))
}
