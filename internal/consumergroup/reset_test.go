package consumergroup

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

func TestResetPassesTheLossesOfSeveralRealmsOnlyIfItNamesThem(t *testing.T) {
	hq, realms := machinetest.NewRealm(t, "hq", 0), []string{"site-1", "site-2"}
	for _, realm := range realms {
		site := machinetest.NewRealm(t, realm, 4)
		site.AppendEvents("lost", 20)
		hq.Mirror(site, site.View().Position())
	}
	head, err := hq.View().ReadEvents(api.ReadEventsRequest{})
	require.NoError(t, err)
	resetGroup := func(lostRealms ...string) error {
		g := &group{store: machineStore{node: hq}, name: groupName, status: api.Status{Realm: "hq"}}
		saved := &state{settings: &api.GroupSettings{ShardBy: api.ShardByStream}, shards: []shard{{Token: head.Token}}}
		return g.resetShards(t.Context(), saved, api.NewSavedTarget(lostRealms...))
	}
	resolveFork := func(realm string) {
		hq.Commit(machine.EncodeFork(realm, 0, "conflict", nil))
		resolution, _, err := hq.View().PlanForkResolution(realm, "")
		require.NoError(t, err)
		hq.Commit(resolution)
		successor := machinetest.NewRealm(t, realm, 4)
		successor.AppendEvents("new", 20)
		hq.Mirror(successor, successor.View().Position())
	}

	resolveFork(realms[0])
	require.NoError(t, resetGroup())
	resolveFork(realms[1])
	for namedCount, realm := range realms {
		err := resetGroup(realms[:namedCount]...)
		require.ErrorContains(t, err, "--to saved:site-1,site-2")
		require.Equal(t, realm, api.AsError(err, api.CodeInternal).Lost.Realm)
	}
	require.NoError(t, resetGroup(realms...))
}

// deletedStore has deleted the pending events of every group.
type deletedStore struct{ api.Store }

func (s deletedStore) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	if request.Filter.Until.IsZero() {
		return api.EventPage{}, api.Errorf(api.CodeEventsDeleted, "injected")
	}
	return s.Store.ReadEvents(ctx, request)
}

func TestListReportsDeletedPendingEventsAsTheErrorOfAMember(t *testing.T) {
	runForEachShardKey(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.joinGroup().Close())
		groups, err := List(t.Context(), deletedStore{f.hq})
		require.NoError(t, err)
		require.Equal(t, api.CodeEventsDeleted, groups[0].Members[0].Error.Code)
	})
}
