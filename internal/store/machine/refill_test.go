package machine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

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
		require.Equal(t, api.CodeUnavailable, api.CodeOf(node.View().CheckRefilled(prefix)), prefix)
	}
	for _, prefix := range []string{"site/a", "site", "hq-fork-1/a"} {
		require.NoError(t, node.View().CheckRefilled(prefix), prefix)
	}
	node.Mirror(restored, 101)
	require.NoError(t, node.View().CheckRefilled(""))
}
