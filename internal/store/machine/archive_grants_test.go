package machine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/replay"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

func TestPlannedReplayOfAnArchiveNeedsOnlyItsGrant(t *testing.T) {
	hq, site := machinetest.NewRealm(t, "hq", 0), machinetest.NewRealm(t, "site", 20)
	hq.Mirror(site, site.View().Position())
	hq.Commit(machine.EncodeFork("site", 0, "conflict", nil))
	resolution, _, err := hq.View().PlanForkResolution("site", "old")
	require.NoError(t, err)
	hq.Commit(resolution)
	fetchGroup := func(grants replay.Grants) replay.Group {
		source := machinetest.Source{View: hq.View(), MaxPlanEvents: 1000, Grants: grants}
		first, err := hq.View().ReadEvents(api.ReadEventsRequest{Realm: "old", Limit: 1})
		require.NoError(t, err)
		plan, err := source.PlanReplay(t.Context(), replay.PlanRequest{Replay: api.ReadEventsRequest{Realm: "old", Token: first.Token}})
		require.NoError(t, err)
		require.Len(t, plan.Logs, 1)
		page, err := hq.View().ReadEvents(api.ReadEventsRequest{Realm: "old"})
		require.NoError(t, err)
		last := page.Events[len(page.Events)-1]
		group, err := source.FetchGroup(t.Context(), replay.FetchRequest{
			Log: "old", First: 1, Last: last.Position, History: last.History, Encodings: []replay.Encoding{replay.EncodingSelection},
		})
		require.NoError(t, err)
		return group
	}
	require.Equal(t, fetchGroup(nil), fetchGroup(replay.Grants{"old/"}))
}
