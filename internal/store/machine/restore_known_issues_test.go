package machine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/log/placement"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

func TestKnownIssueBareVersionOfALostEventIsRefused(t *testing.T) {
	site := machinetest.NewRealm(t, "site", 0)
	restored := restoreBackup(t, site, api.BackupRequest{Realm: "site"}, "restored", "")
	lost := site.Commit(machine.EncodeAppend(machinetest.NewAppend("site/log", "lost")))[0]
	restored.Commit(machine.EncodeAppend(machinetest.NewAppend("site/log", "other")))

	next := machinetest.NewAppend("site/log", "next")
	next[0].ExpectedVersion = lost.Results[0].LastVersion
	isRefused := restored.View().CheckExpectedHistories(next) != nil || restored.Commit(machine.EncodeAppend(next))[0].Err != nil
	knownissue.ExpectFailure(t, isRefused, "a version without its history matches the event that has that version after a restore")
}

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

func TestKnownIssueSiteShipsAfterItsDeletedEventsWereLostWithHeadquartersAndItsArchive(t *testing.T) {
	hq := machinetest.NewRealm(t, "hq", 0)
	site := machinetest.Open(t, machine.Config{
		Realm: "site", Resources: indexedlog.NewResources(indexedlog.ResourceOptions{SegmentBytes: 1}),
		CallPeers: func(placement.Copyset, []byte) ([]byte, error) { return nil, machine.ErrNoUplink },
		CallUplink: func(request []byte) ([]byte, error) {
			return hq.View().ServeUplinkRequest(request, func(string) error { return nil })
		},
	})
	for range 4 {
		site.AppendEvents("event", 512)
	}
	require.NoError(t, site.RaiseFloor(site.View().Position()))
	require.NoError(t, site.DeleteFiles())
	mirror, _, err := hq.ReconcileMirror("site")
	require.NoError(t, err)
	err = machinetest.CopyLog(site.OwnLog().EventLog(), mirror, site.View().Position())
	knownissue.ExpectFailure(t, err == nil, "a mirror cannot skip events that no realm and no archive has")
}
