package machine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/log/placement"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

func TestFilteredCopyIsDeletedOnlyOnceItsOriginHasArchivedIt(t *testing.T) {
	node := machinetest.Open(t, machine.Config{Realm: ownRealm, Resources: indexedlog.NewResources(indexedlog.ResourceOptions{SegmentBytes: 1})})
	node.Commit()
	node.Commit(machine.EncodeUpstreamArchived(node.ReadMark(1)))
	origin := newFilteredOrigin(t, 2000)
	node.Mirror(origin, 2000)
	planLimit := func(archived history.Prefix) api.Position {
		planner := machine.FloorPlanner{
			MeasureLog: func(machine.Log) int64 { return 1 << 30 }, MeasureExcess: func() int64 { return 1 << 30 },
			FindArchivedPrefix: func(string) history.Prefix { return archived },
		}
		limits, err := planner.PlanFloors(node.View())
		require.NoError(t, err)
		return limits["site.0"]
	}
	mirroredHistory, laterHistory := readLineage(t, origin).HistoryID(), history.DeriveID("restored")
	require.Zero(t, planLimit(history.Prefix{}))
	require.EqualValues(t, 600, planLimit(history.Prefix{History: mirroredHistory, End: 600}))
	require.Zero(t, planLimit(history.Prefix{History: laterHistory, End: 600}), "that history may have replaced the mirrored events")

	node.Commit(machine.EncodeAcceptances([]machine.Acceptance{{Origin: "site", History: laterHistory}}))
	require.EqualValues(t, 600, planLimit(history.Prefix{History: laterHistory, End: 600}), "that history continues the mirror")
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
	node.Commit(machine.EncodeUpstreamArchived(node.ReadMark(1)))
	origin := newFilteredOrigin(t, 2000)
	node.Mirror(origin, 2000)
	planner := machine.FloorPlanner{
		MeasureLog: func(machine.Log) int64 { return 1 << 30 }, MeasureExcess: func() int64 { return 1 << 30 },
		FindArchivedPrefix: func(string) history.Prefix {
			return history.Prefix{History: readLineage(t, origin).HistoryID(), End: 600}
		},
	}
	limits, err := planner.PlanFloors(node.View())
	require.NoError(t, err)
	require.EqualValues(t, 600, limits["site.0"])

	node.Commit(machine.EncodeFork("site", 0, "conflict", readLineage(t, origin)))
	command, _, err := node.View().PlanForkResolution("site", "")
	require.NoError(t, err)
	node.Commit(command)
	limits, err = planner.PlanFloors(node.View())
	require.NoError(t, err)
	knownissue.ExpectFailure(t, limits["site.0"] > 0, "a site deletes nothing of a fork archive, although its origin has archived the shared prefix")
}
