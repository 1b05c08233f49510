package access

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
)

// cascadeBuilds has one taint, which realm hq has derived from another realm's.
type cascadeBuilds struct{ api.Builds }

func (cascadeBuilds) GetTaint(context.Context, api.GetRequest) (api.Taint, error) {
	return api.Taint{ID: "@cascade", Realm: "hq"}, nil
}

func (b cascadeBuilds) ListTaints(ctx context.Context, _ api.BuildListRequest) (api.TaintList, error) {
	taint, err := b.GetTaint(ctx, api.GetRequest{})
	return api.TaintList{Taints: []api.Taint{taint}}, err
}

func (cascadeBuilds) ListPartitions(context.Context, api.BuildListRequest) (api.PartitionList, error) {
	return api.PartitionList{}, nil
}

func TestCascadeTaintIsVisibleToAReaderOfItsRealm(t *testing.T) {
	limited, ctx := NewBuilds(cascadeBuilds{}, "hq"), newReaderContext(t)
	_, err := limited.GetTaint(ctx, api.GetRequest{ID: "@cascade"})
	require.NoError(t, err)
	list, err := limited.ListTaints(ctx, api.BuildListRequest{})
	require.NoError(t, err)
	require.Len(t, list.Taints, 1)
}

func TestPartitionListNeedsTheGrantForTheRealmOfItsPrefix(t *testing.T) {
	limited, ctx := NewBuilds(cascadeBuilds{}, "hq"), newReaderContext(t)
	for prefix, expected := range map[string]api.Code{"": "", "hq/report": "", "site-01/": api.CodePermissionDenied} {
		_, err := limited.ListPartitions(ctx, api.BuildListRequest{PartitionPrefix: prefix})
		require.Equal(t, expected, api.CodeOf(err), prefix)
	}
}

func newReaderContext(t *testing.T) context.Context {
	return auth.WithPrincipal(t.Context(), &auth.Principal{Name: "viewer", Grants: []auth.Grant{{Role: auth.RoleRead, Prefix: "hq/"}}})
}

// acceptingBuilds accepts the requests that change other realms.
type acceptingBuilds struct{ api.Builds }

func (acceptingBuilds) CreateTaint(_ context.Context, request api.CreateTaintRequest) (api.Taint, error) {
	return api.Taint{Partition: request.Partition}, nil
}

func (acceptingBuilds) CancelRun(context.Context, api.CancelRequest) (api.Run, error) {
	return api.Run{}, nil
}

func newAdminContext(t *testing.T, prefixes ...string) context.Context {
	principal := &auth.Principal{Name: "operator"}
	for _, prefix := range prefixes {
		principal.Grants = append(principal.Grants, auth.Grant{Role: auth.RoleAdmin, Prefix: prefix})
	}
	return auth.WithPrincipal(t.Context(), principal)
}

func TestRealmPatternNeedsGrantsForEveryRealmThatItCanMatch(t *testing.T) {
	limited := NewBuilds(acceptingBuilds{}, "hq")
	for prefix, isAllowed := range map[string]bool{"": true, "site-": true, "site-01/": false, "site-*/": false, "site-0": false} {
		_, err := limited.CreateTaint(newAdminContext(t, "hq/", prefix), api.CreateTaintRequest{Partition: "site-*/rollup/1"})
		require.Equal(t, isAllowed, err == nil, prefix)
	}
}

func TestCancelOfAnotherRealmsRunNeedsGrantsInBothRealms(t *testing.T) {
	limited := NewBuilds(acceptingBuilds{}, "hq")
	for _, id := range []string{"site-01.a-1", "site-01/site-01.a-1"} {
		for _, prefixes := range [][]string{{"hq/"}, {"site-01/"}, {"hq/", "site-02/"}} {
			_, err := limited.CancelRun(newAdminContext(t, prefixes...), api.CancelRequest{ID: id})
			require.Equal(t, api.CodePermissionDenied, api.CodeOf(err), prefixes)
		}
		_, err := limited.CancelRun(newAdminContext(t, "hq/", "site-01/"), api.CancelRequest{ID: id})
		require.NoError(t, err)
	}
}
