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
