package machine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/store/backup/backuptest"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

func TestUncommittedEventsIncludeASkippingAppendThatRepeatsAnEvent(t *testing.T) {
	node := machinetest.NewRealm(t, "site", 0)
	node.Commit(machine.EncodeAppend(machinetest.NewAppend("site/orders", "stored")))
	skipping := machinetest.NewAppend("site/orders", "stored")
	skipping[0].Events = append(skipping[0].Events, machinetest.NewAppend("site/orders", "new")[0].Events...)
	skipping[0].SkipDuplicates = true
	entry := core.Entry{Commands: [][]byte{machine.EncodeAppend(skipping), machine.EncodeAppend(machinetest.NewAppend("site/orders", "last"))}}

	events, err := node.View().ListUncommittedEvents(node.View().Position(), []core.Entry{entry})
	require.NoError(t, err)
	require.Len(t, events, 2)
	require.Equal(t, "new", events[0].ID)
	require.EqualValues(t, 2, events[1].Version)
}

func TestStagingForgetsTheCheckpointOfAMirrorOfAnEarlierStaging(t *testing.T) {
	origin, site := machinetest.NewRealm(t, "hq", 10), openSmallFiles(t, nil, nil)
	site.Commit()
	site.Mirror(origin, 11)
	earlier, err := backuptest.TakeBackup(site.View(), api.BackupRequest{})
	require.NoError(t, err)
	origin.AppendEvents("late", 2000)
	site.Mirror(origin, origin.View().Position())
	require.NoError(t, site.RaiseFloors(map[string]api.Position{"hq.0": origin.View().Position()}))
	latest, err := site.View().Manifest()
	require.NoError(t, err)

	restored := machinetest.Open(t, machine.Config{Realm: "site"})
	_, err = restored.StartStaging(latest)
	require.NoError(t, err)
	manifest, err := backuptest.StageBackup(restored.Machine, earlier, "restored", "")
	require.NoError(t, err)
	require.NoError(t, restored.Install(t.Context(), manifest))
	page, err := restored.View().ReadStream(api.ReadStreamRequest{Stream: "hq/sensor-1", Limit: 10})
	require.NoError(t, err)
	require.Len(t, page.Events, 1)
}
