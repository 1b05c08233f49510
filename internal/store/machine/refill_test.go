package machine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

func findUnknownEnd(string) api.Position { return history.Unbounded }

func TestMirrorThatRestartsBelowItsFloorIsUnavailableUntilItHasTheSharedEvents(t *testing.T) {
	node, origin := openSmallFiles(t, nil, nil), machinetest.NewRealm(t, "hq", 100)
	restored := restoreBackup(t, origin, api.BackupRequest{Realm: "hq"}, "restored", "")
	origin.AppendEvents("lost", 2000)
	node.Commit()
	node.Mirror(origin, origin.View().Position())
	require.NoError(t, node.RaiseFloors(map[string]api.Position{"hq.0": origin.View().Position()}))
	node.Commit(machine.EncodeFork("hq", 0, "conflict", readLineage(t, restored)))
	command, _, err := node.View().PlanForkResolution("hq", "")
	require.NoError(t, err)
	node.Commit(command)

	node.Mirror(restored, 100)
	for _, prefix := range []string{"", "h", "hq/a", "h*/a"} {
		require.Equal(t, api.CodeUnavailable, api.CodeOf(node.View().CheckRefilled(prefix, findUnknownEnd)), prefix)
	}
	for _, prefix := range []string{"site/a", "site", "hq-fork-1/a"} {
		require.NoError(t, node.View().CheckRefilled(prefix, findUnknownEnd), prefix)
	}
	node.Mirror(restored, 101)
	require.NoError(t, node.View().CheckRefilled("", findUnknownEnd))
}

// demoteAfterDeletion returns a standby without logs, and its primary. That lacks the last 10 of the standby's 2,011 earlier own events.
func demoteAfterDeletion(t *testing.T, site *machinetest.Node) (standby, successor *machinetest.Node) {
	disk := vfs.NewMemory()
	hq := machinetest.Open(t, machine.Config{FS: disk, Realm: ownRealm})
	hq.AppendEvents("kept", 2000)
	successor = restoreBackup(t, hq, api.BackupRequest{Realm: ownRealm}, machine.NewPromotionID("first"), "")
	hq.AppendEvents("lost", 10)
	hq.Mirror(site, site.View().Position())
	require.NoError(t, hq.RaiseFloor(1500))
	hq.Commit(machine.EncodeSupersession(ownRealm, readLineage(t, successor)))
	return demoteNode(t, hq, disk), successor
}

func TestDemotedRealmIsUnavailableUntilItHasItsDroppedEventsAgain(t *testing.T) {
	site := machinetest.NewRealm(t, "site", 10)
	standby, successor := demoteAfterDeletion(t, site)
	standby.Mirror(successor, 2000)
	for _, prefix := range []string{"", "hq/a", "site/a"} {
		require.Equal(t, api.CodeUnavailable, api.CodeOf(standby.View().CheckRefilled(prefix, findUnknownEnd)), prefix)
	}
	require.NoError(t, standby.View().CheckRefilled("other/a", findUnknownEnd))
	standby.Mirror(successor, 2001)
	require.NoError(t, standby.View().CheckRefilled("hq/a", findUnknownEnd))
	standby.Mirror(site, 5)
	require.Error(t, standby.View().CheckRefilled("", func(string) api.Position { return 6 }))
	require.NoError(t, standby.View().CheckRefilled("", func(string) api.Position { return 5 }), "the promotion has lost the later events of the site")
	standby.Mirror(site, site.View().Position())
	require.NoError(t, standby.View().CheckRefilled("", findUnknownEnd))
}

func TestDemotedRealmRefusesTheCursorOfADroppedEventThatWasLost(t *testing.T) {
	standby, successor := demoteAfterDeletion(t, machinetest.NewRealm(t, "site", 1))
	successor.AppendEvents("new", 20)
	standby.Mirror(successor, successor.View().Position())
	_, err := standby.View().ReadEvents(api.ReadEventsRequest{Realm: ownRealm, After: 2005})
	require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err))

	events := standby.Replay(api.ReadEventsRequest{Realm: ownRealm, After: 2001})
	require.Len(t, events, 21)
	require.Equal(t, events[6:], standby.Replay(api.ReadEventsRequest{Realm: ownRealm, After: events[5].Cursor}))
}
