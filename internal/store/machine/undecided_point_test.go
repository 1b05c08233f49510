package machine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/replay"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

// requireUndecidedThenLost checks the pages and plans of requests, whose token has a lost event of the origin of successor,
// before and after hq has copied the events up to its watermark at position end.
func requireUndecidedThenLost(t *testing.T, hq, successor *machinetest.Node, end api.Position, requests ...api.ReadEventsRequest) {
	for _, request := range requests {
		_, err := hq.View().ReadEvents(request)
		require.ErrorIs(t, err, machine.ErrMirrorBehind, "%+v", request)
		if !request.Stale {
			_, err = hq.View().PlanReplay(replay.PlanRequest{Replay: request})
			require.ErrorIs(t, err, machine.ErrMirrorBehind, "%+v", request)
		}
	}
	hq.Receive(successor, end)
	hq.Mirror(successor, successor.View().Position())
	for _, request := range requests {
		_, err := hq.View().ReadEvents(request)
		require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err), "%+v", request)
	}
}

func TestNodeWithOnlyTheSharedPrefixOfAForkReturnsNoPageAfterALostPoint(t *testing.T) {
	site := machinetest.NewRealm(t, "site", 4)
	site.AppendEvents("lost", 5)
	successor := restoreSite(t, rollBack(t, site, 1), "restored", "")
	successor.AppendEvents("new", 20)
	hq, peer := machinetest.NewRealm(t, ownRealm, 1), machinetest.NewRealm(t, ownRealm, 1)
	hq.Mirror(site, 10)
	peer.Mirror(site, 10)
	page, err := hq.View().ReadEvents(api.ReadEventsRequest{})
	require.NoError(t, err)
	for _, node := range []*machinetest.Node{hq, peer} {
		node.Commit(machine.EncodeFork("site", 0, "conflict", readLineage(t, successor)))
		command, _, err := node.View().PlanForkResolution("site", "")
		require.NoError(t, err)
		node.Commit(command)
	}
	peer.Receive(successor, 8)
	origin, _ := peer.View().Origin("site")
	watermarkCommand, err := peer.View().PlanWatermarks([]machine.Watermark{successor.NewWatermark(origin, 8)})
	require.NoError(t, err)
	hq.Receive(successor, 5)
	hq.Commit(watermarkCommand)
	hq.AppendEvents("own", 2)

	requireUndecidedThenLost(t, hq, successor, 8,
		api.ReadEventsRequest{Token: page.Token},
		api.ReadEventsRequest{Token: page.Token, Stale: true},
		api.ReadEventsRequest{Token: page.Token, TokenFormat: api.TokenCompact},
		api.ReadEventsRequest{Token: page.Token, Realm: "site", Stale: true})
}

// The mirror has never had the lost events, so it follows the restore without a fork.
func TestLaggingNodeSkipsNoEventForAPointThatItCannotVerify(t *testing.T) {
	site := machinetest.NewRealm(t, "site", 4)
	site.AppendEvents("lost", 5)
	page, err := site.View().ReadEvents(api.ReadEventsRequest{})
	require.NoError(t, err)
	successor := restoreSite(t, rollBack(t, site, 1), "restored", "")
	successor.AppendEvents("new", 20)
	hq := machinetest.NewRealm(t, ownRealm, 1)
	hq.Mirror(successor, 3)
	hq.CommitWatermark(successor, 8)
	hq.AppendEvents("own", 2)

	requireUndecidedThenLost(t, hq, successor, 8, api.ReadEventsRequest{Token: page.Token})
}

func TestPriorityTokenAfterAReservedEventResumesOnALaggingNode(t *testing.T) {
	current, lagging := newPriorityFleet(t), newPriorityFleet(t)
	for _, f := range []*priorityFleet{current, lagging} {
		f.rules = newPriorityRules("")
		f.appendEvents(1, 10, "site/alarm/a", "site/build/other/a")
	}
	current.hq.Mirror(current.site, current.site.View().Position())
	page, err := current.readEvents(api.ReadEventsRequest{})
	require.NoError(t, err)
	lagging.appendEvents(1, 10, "site/alarm/a")
	lagging.transferAll()

	page, err = lagging.readEvents(api.ReadEventsRequest{Token: page.Token, Stale: true})
	require.NoError(t, err)
	require.Equal(t, []string{"id-3"}, listEventIDs(page.Events))
}
