package client

import (
	"cmp"
	"context"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
)

var _ api.Administration = (*Client)(nil)

// RevokeCertificates implements api.Administration.
func (c *Client) RevokeCertificates(ctx context.Context, request api.RevokeRequest) (api.Revocation, error) {
	request.ID = cmp.Or(request.ID, api.NewID())
	return invokeConverted[api.Revocation](ctx, c, idempotentWrite, pb.Administration_RevokeCertificates_FullMethodName, request, &pb.RevokeRequest{}, &pb.Revocation{})
}

// ListRevocations implements api.Administration.
func (c *Client) ListRevocations(ctx context.Context, request api.PageRequest) (api.RevocationList, error) {
	return invokeConverted[api.RevocationList](ctx, c, readCall, pb.Administration_ListRevocations_FullMethodName, request, &pb.PageRequest{}, &pb.RevocationList{})
}

// AddUser implements api.Administration.
func (c *Client) AddUser(ctx context.Context, request api.AddUserRequest) (api.User, error) {
	request.ID = cmp.Or(request.ID, api.NewID())
	return invokeConverted[api.User](ctx, c, idempotentWrite, pb.Administration_AddUser_FullMethodName, request, &pb.AddUserRequest{}, &pb.User{})
}

// RemoveUser implements api.Administration.
func (c *Client) RemoveUser(ctx context.Context, request api.RemoveUserRequest) (api.User, error) {
	request.ID = cmp.Or(request.ID, api.NewID())
	return invokeConverted[api.User](ctx, c, idempotentWrite, pb.Administration_RemoveUser_FullMethodName, request, &pb.RemoveUserRequest{}, &pb.User{})
}

// ListUsers implements api.Administration.
func (c *Client) ListUsers(ctx context.Context, request api.PageRequest) (api.UserList, error) {
	return invokeConverted[api.UserList](ctx, c, readCall, pb.Administration_ListUsers_FullMethodName, request, &pb.PageRequest{}, &pb.UserList{})
}

// SetLinkSetting implements api.Administration.
func (c *Client) SetLinkSetting(ctx context.Context, request api.SetLinkRequest) (api.LinkSetting, error) {
	request.ID = cmp.Or(request.ID, api.NewID())
	return invokeConverted[api.LinkSetting](ctx, c, idempotentWrite, pb.Administration_SetLinkSetting_FullMethodName, request, &pb.SetLinkRequest{}, &pb.LinkSetting{})
}

// ListLinkSettings implements api.Administration.
func (c *Client) ListLinkSettings(ctx context.Context, request api.PageRequest) (api.LinkSettingList, error) {
	return invokeConverted[api.LinkSettingList](ctx, c, readCall, pb.Administration_ListLinkSettings_FullMethodName, request, &pb.PageRequest{}, &pb.LinkSettingList{})
}
