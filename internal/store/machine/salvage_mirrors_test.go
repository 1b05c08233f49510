package machine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

func TestOneNodeSalvagesItsPartOfAPlacedMirror(t *testing.T) {
	r := newPlacedRealmOf(t, machinetest.NewRealm(t, "site", 2999))
	r.announceCopyset("b", "c", "d")
	r.receiveEvents(3000, "b", "c", "d")
	r.commit(r.encodeWatermark(3000))
	requireSalvage := func(name string, expectedEnd api.Position, expectedOmissions ...string) {
		t.Helper()
		rebuilt, err := r.nodes[name].View().PlanRebuiltBackup()
		require.NoError(t, err)
		require.Equal(t, r.site.ReadMark(expectedEnd), rebuilt.Manifest.Marks()[2])
		require.Equal(t, expectedOmissions, rebuilt.Omissions)
		require.Equal(t, len(expectedOmissions) == 0, r.nodes[name].View().CheckPlacedMirrorsReadable() == nil)
	}
	requireSalvage("a", 3000)

	emptyNode := machinetest.NewRealm(t, "hq", 0)
	r.nodes["b"], r.nodes["c"] = emptyNode, emptyNode
	requireSalvage("d", 3000)
	r.nodes["d"] = emptyNode
	requireSalvage("a", 1200, "site after position 1200")
}

func TestSalvageWithoutRaftStateKeepsFencesAndArchiveNames(t *testing.T) {
	config := machine.Config{Realm: ownRealm, FS: vfs.NewMemory()}
	node, site := machinetest.Open(t, config), machinetest.NewRealm(t, "site", 10)
	successor := machinetest.Open(t, machine.Config{Realm: "site"})
	successor.RealmID = "other"
	successor.AppendEvents("new", 3)
	node.Commit()
	node.Mirror(site, 11)
	node.Commit(machine.EncodeFork("site", 0, "conflict", readLineage(t, successor)))
	command, _, err := node.View().PlanForkResolution("site", "old-site")
	require.NoError(t, err)
	node.Commit(command)
	node.Mirror(successor, 4)
	command, _, err = node.View().PlanFence("site", "fence")
	require.NoError(t, err)
	node.Commit(command)
	require.NoError(t, (&machine.SalvageStateWriter{Machine: node.Machine}).SaveChanges())
	logs, err := node.View().OpenLogs()
	require.NoError(t, err)
	for _, log := range logs {
		_, err := log.Events.Sync()
		require.NoError(t, err)
	}

	config.FS = config.FS.(*vfs.Memory).Clone()
	rebuilt, err := machinetest.Open(t, config).View().PlanRebuiltBackup()
	require.NoError(t, err)
	require.Empty(t, rebuilt.Omissions)
	restored := machinetest.Open(t, config)
	staging, err := restored.StartStaging(rebuilt.Manifest)
	require.NoError(t, err)
	manifest, _, err := staging.Finish("restored", "")
	require.NoError(t, err)
	require.NoError(t, restored.Install(t.Context(), manifest.Encode()))
	require.Len(t, restored.Replay(api.ReadEventsRequest{Realm: "old-site"}), 11)
	origin, _ := restored.View().Origin("site")
	require.True(t, origin.IsFenced(readLineage(t, successor)))
}
