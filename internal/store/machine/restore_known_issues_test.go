package machine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

func TestKnownIssueForkBelowTheFloorOfAMirrorKeepsTheSharedPrefix(t *testing.T) {
	node, origin := openSmallFiles(t, nil, nil), machinetest.NewRealm(t, "hq", 100)
	restored := restoreBackup(t, origin, api.BackupRequest{Realm: "hq"}, "restored", "")
	origin.AppendEvents("lost", 2000)
	node.Commit()
	node.Mirror(origin, origin.View().Position())
	require.NoError(t, node.RaiseFloors(map[string]api.Position{"hq.0": origin.View().Position()}))
	node.Commit(machine.EncodeFork("hq", 0, "conflict", readLineage(t, restored)))
	_, resolution, err := node.View().PlanForkResolution("hq", "")
	require.NoError(t, err)
	knownissue.ExpectFailure(t, resolution.SharedPosition == 101, "no node can copy a deleted prefix, so readers of the shared events are refused")
}
