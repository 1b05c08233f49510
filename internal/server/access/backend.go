// Package access authenticates the requests of a node's APIs and authorizes
// them against the grants of the client.
//
// The decorators hold what they wrap in a named field and never embed it. So a
// method that is added to an interface does not compile until it has a rule here.
package access

import (
	"context"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/server/service"
)

type backend struct {
	inner   service.Backend
	ownRuns *ownRunCache
}

// NewBackend returns inner limited to the grants of the principal in each call's context.
func NewBackend(inner service.Backend) service.Backend {
	return backend{inner, newOwnRunCache()}
}

// Status needs no grant, because every client discovers the nodes with it.
func (b backend) Status(ctx context.Context) (api.Status, error) {
	return b.ReadStatus(ctx, api.StatusRequest{})
}

func (b backend) ReadStatus(ctx context.Context, request api.StatusRequest) (api.Status, error) {
	status, err := b.inner.ReadStatus(ctx, request)
	if principal := auth.PrincipalFrom(ctx); principal != nil {
		status.User = principal.Name
		if !principal.Allows(auth.RoleRead, "") {
			status.ReadPrefixes = principal.ListPrefixes(auth.RoleRead, "")
		}
	}
	return status, err
}

func (b backend) BriefStatus(ctx context.Context) (api.Status, error) {
	return b.inner.BriefStatus(ctx)
}

func (b backend) Init(ctx context.Context) error {
	return runAsAdmin(ctx, func() error { return b.inner.Init(ctx) })
}

func (b backend) Adopt(ctx context.Context) error {
	return runAsAdmin(ctx, func() error { return b.inner.Adopt(ctx) })
}

func (b backend) AddMember(ctx context.Context, member api.Member) error {
	return runAsAdmin(ctx, func() error { return b.inner.AddMember(ctx, member) })
}

func (b backend) RemoveMember(ctx context.Context, name string) error {
	return runAsAdmin(ctx, func() error { return b.inner.RemoveMember(ctx, name) })
}

func requireGrant(ctx context.Context, role auth.Role, prefix string) error {
	return auth.PrincipalFrom(ctx).Require(role, prefix)
}

// requireAdmin requires the admin role without a prefix limit.
func requireAdmin(ctx context.Context) error { return requireGrant(ctx, auth.RoleAdmin, "") }

func runAsAdmin(ctx context.Context, operation func() error) error {
	if err := requireAdmin(ctx); err != nil {
		return err
	}
	return operation()
}

// callUnlessDenied returns denial if it is not nil, and otherwise the result of method.
func callUnlessDenied[Request, Response any](
	ctx context.Context, method func(context.Context, Request) (Response, error), request Request, denial error,
) (response Response, err error) {
	if denial != nil {
		return response, denial
	}
	return method(ctx, request)
}
