package machine_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/log/placement"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

// planMirrorLimit returns how much of its mirror node deletes if an archive has that log of history up to archivedEnd.
func planMirrorLimit(node *machinetest.Node, history api.HistoryID, archivedEnd api.Position) api.Position {
	planner := machinetest.NewFloorPlanner(node.View())
	planner.ObtainPermit = func(request machine.PermitRequest) (machine.Permit, error) {
		return machine.Permit{End: event.Mark{Position: min(request.Limit, archivedEnd)}, History: history}, nil
	}
	plan, _ := planner.PlanFloors(node.View())
	return plan.Limits["site.0"]
}

func TestFilteredCopyIsDeletedOnlyOnceItsOriginHasArchivedIt(t *testing.T) {
	node := machinetest.Open(t, machine.Config{Realm: ownRealm, Resources: indexedlog.NewResources(indexedlog.ResourceOptions{SegmentBytes: 1})})
	node.Commit()
	origin := newFilteredOrigin(t, 2000)
	node.Mirror(origin, 2000)
	mirroredHistory, laterHistory := readLineage(t, origin).HistoryID(), history.DeriveID("restored")
	require.Zero(t, planMirrorLimit(node, mirroredHistory, 0))
	require.EqualValues(t, 600, planMirrorLimit(node, mirroredHistory, 600))
	require.Zero(t, planMirrorLimit(node, laterHistory, 600), "that history may have replaced the mirrored events")

	node.Commit(machine.EncodeAcceptances([]machine.Acceptance{{Origin: "site", History: laterHistory}}))
	require.EqualValues(t, 600, planMirrorLimit(node, laterHistory, 600), "that history continues the mirror")
}

func TestFullNodeReadsTheStreamsOfAMirrorAboveItsFloor(t *testing.T) {
	origin, holder := machinetest.NewRealm(t, "hq", 0), openSmallFiles(t, nil, nil)
	origin.Commit(machine.EncodeAppend(machinetest.NewAppend("hq/deleted", "first")))
	origin.AppendEvents("event", 2000)
	holder.Mirror(origin, origin.View().Position())
	require.NoError(t, holder.RaiseFloors(map[string]api.Position{"hq.0": origin.View().Position()}))
	origin.Commit(machine.EncodeAppend(machinetest.NewAppend("hq/order", "first")))
	holder.Mirror(origin, origin.View().Position())
	require.NoError(t, holder.DeleteFiles())

	full := machinetest.Open(t, machine.Config{Realm: "site", CallPeers: func(_ placement.Copyset, request []byte) ([]byte, error) {
		return holder.ServeSegmentRequest(request)
	}})
	full.RealmID = holder.RealmID
	for _, entry := range holder.Entries {
		full.Commit(entry.Commands...)
	}
	view := full.View().WithRemoteMirrors()
	for _, stream := range []string{"hq/sensor-1", "hq/order"} {
		request := api.ReadStreamRequest{Stream: stream, Backward: true, Limit: 5}
		expected, err := holder.View().ReadStream(request)
		require.NoError(t, err)
		page, err := view.ReadStream(request)
		require.NoError(t, err)
		require.Equal(t, expected, page)
	}
	request := api.ListStreamsRequest{Prefix: "hq/"}
	expected, err := holder.View().ListStreams(request)
	require.NoError(t, err)
	list, err := view.ListStreams(request)
	require.NoError(t, err)
	require.Equal(t, expected, list)
}

func TestKnownIssueForkArchiveOfAFilteredCopyIsDeletedWithinTheBudget(t *testing.T) {
	node := machinetest.Open(t, machine.Config{Realm: ownRealm, Resources: indexedlog.NewResources(indexedlog.ResourceOptions{SegmentBytes: 1})})
	node.Commit()
	origin := newFilteredOrigin(t, 2000)
	node.Mirror(origin, 2000)
	archived := readLineage(t, origin).HistoryID()
	require.EqualValues(t, 600, planMirrorLimit(node, archived, 600))

	node.Commit(machine.EncodeFork("site", 0, "conflict", readLineage(t, origin)))
	command, _, err := node.View().PlanForkResolution("site", "")
	require.NoError(t, err)
	node.Commit(command)
	knownissue.ExpectFailure(t, planMirrorLimit(node, archived, 600) > 0, "a site deletes nothing of a fork archive, although its origin has archived the shared prefix")
}

func TestDeletionThatWasPlannedBeforeAForkResolutionLeavesTheForkArchive(t *testing.T) {
	node, origin := openSmallFiles(t, nil, nil), machinetest.NewRealm(t, "hq", 100)
	restored := restoreBackup(t, origin, api.BackupRequest{Realm: "hq"}, "restored", "")
	origin.AppendEvents("lost", 2000)
	node.Commit()
	node.Mirror(origin, origin.View().Position())
	resolveFork := sync.OnceFunc(func() {
		node.Commit(machine.EncodeFork("hq", 0, "conflict", readLineage(t, restored)))
		command, _, err := node.View().PlanForkResolution("hq", "")
		require.NoError(t, err)
		node.Commit(command)
	})
	writer := machinetest.NewFloorWriter(node.Machine, func(command []byte) ([]api.AppendResult, error) {
		resolveFork()
		outcome := node.Commit(command)[0]
		return outcome.Results, outcome.Err
	})
	require.NoError(t, writer.RaiseFloors(machine.FloorPlan{Limits: map[string]api.Position{"hq.0": origin.View().Position()}}))
	require.NoError(t, node.DeleteFiles())

	log, _, err := node.ReconcileMirror("hq")
	require.NoError(t, err)
	require.EqualValues(t, 101, log.End())
}
