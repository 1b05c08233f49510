package machine_test

import (
	"errors"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

func buildLineage(ids ...string) (lineage machine.Lineage) {
	for _, id := range ids {
		lineage = append(lineage, machine.Incarnation{ID: id})
	}
	return lineage
}

func TestRankOrdersEveryPairOfHistories(t *testing.T) {
	// A site may remember a destroyed data centre, whose promotion must not end an independent one.
	one, other := buildLineage("init", machine.NewPromotionID("1.one")), buildLineage("init", machine.NewPromotionID("1.other"))
	require.False(t, one.Overrides(other.ComputeRank()) || other.Overrides(one.ComputeRank()))
	require.NotZero(t, one.ComputeRank().Compare(other.ComputeRank()))

	first, second := machine.NewPromotionID("12345678-without-epoch"), machine.NewPromotionID("2.second")
	for name, test := range map[string]struct {
		higher, lower machine.Lineage
		isOverridden  bool
	}{
		"ancestor":                       {buildLineage("init", first), buildLineage("init"), true},
		"recovery beside a promotion":    {buildLineage("init", first), buildLineage("init", "recovery-a", "recovery-b"), true},
		"forced promotion":               {buildLineage("init", second), buildLineage("init", first), true},
		"restore after a promotion":      {buildLineage("init", first, "restore"), buildLineage("init", "recovery-a"), true},
		"restore beside a promotion":     {buildLineage("init", first), buildLineage("init", "restore"), false},
		"promotion after such a restore": {buildLineage("init", first, second), buildLineage("init", "restore", first), false},
		"another init":                   {buildLineage("init", first), buildLineage("other"), false},
		"restore of a running history":   {buildLineage("init", "restore"), buildLineage("init"), false},
	} {
		higher, lower := test.higher.ComputeRank(), test.lower.ComputeRank()
		require.Equal(t, []int{1, -1, 0}, []int{higher.Compare(lower), lower.Compare(higher), lower.Compare(lower)}, name)
		require.Equal(t, test.isOverridden, test.higher.Overrides(lower), name)
		require.False(t, test.lower.Overrides(higher), name)
	}
}

func describeHandover(t *testing.T, primary *machinetest.Node) *machine.Handover {
	described, err := primary.View().DescribeHandover()
	require.NoError(t, err)
	reader := bincodec.NewReader(described.Append(nil))
	handover := machine.ReadHandover(reader)
	require.NoError(t, reader.Finish())
	return &handover
}

func TestPlannedSwitchComparesChainHashes(t *testing.T) {
	hq, standby := machinetest.NewRealm(t, ownRealm, 0), machinetest.NewRealm(t, standbyRealm, 0)
	hq.AppendEvents("mirrored", 10)
	standby.Mirror(hq, hq.View().Position())
	require.NoError(t, standby.View().CheckHandoverLog(describeHandover(t, hq).Logs[0]))
	for _, eventCount := range []int{5, 10} {
		rolledBack := machinetest.NewRealm(t, ownRealm, 0)
		rolledBack.AppendEvents("acknowledged", eventCount)
		handover := describeHandover(t, rolledBack)
		require.ErrorContains(t, standby.View().CheckHandoverLog(handover.Logs[0]), "has other events")
		change := machine.RoleChange{Realm: ownRealm, IncarnationID: machine.NewPromotionID("refused"), FinalPosition: rolledBack.View().Position(), Handover: handover}
		require.ErrorContains(t, standby.Commit(standby.View().EncodeRoleChange(change))[0].Err, "nothing is promoted")
	}
}

func TestPlannedSwitchCarriesFencesAndRetirements(t *testing.T) {
	disk := vfs.NewMemory()
	hq, site := machinetest.NewRealm(t, ownRealm, 3), machinetest.NewRealm(t, "site", 3)
	standby := machinetest.Open(t, machine.Config{FS: disk, Realm: standbyRealm})
	hq.Mirror(site, 3)
	hq.Commit(machine.EncodeRetirement("site", true))
	standby.Commit(machine.EncodeRetirement("returned", true))
	standby.Mirror(site, 3)
	standby.Mirror(hq, hq.View().Position())
	handover := describeHandover(t, hq)
	handover.Logs[1].Fences = []machine.Fence{{Incarnation: machine.Incarnation{ID: "fence", ParentID: "fenced", Parent: site.ReadMark(2)}}}

	promoted := changeRole(t, standby, disk, machine.RoleChange{Realm: ownRealm, IncarnationID: machine.NewPromotionID("first"), Handover: handover}).View()
	require.Equal(t, []string{"site"}, promoted.ListRetiredRealms())
	origin, _ := promoted.Origin("site")
	require.True(t, origin.IsFenced(buildLineage("fenced")))
}

func TestKnownIssuePlannedSwitchCarriesAForkArchiveThatTheStandbyHasMissed(t *testing.T) {
	disk, site := vfs.NewMemory(), machinetest.NewRealm(t, "site", 10)
	hq, standby := machinetest.NewRealm(t, ownRealm, 0), machinetest.Open(t, machine.Config{FS: disk, Realm: standbyRealm})
	hq.Mirror(site, 10)
	hq.Commit(machine.EncodeFork("site", 0, "conflict", buildLineage("other")))
	command, resolution, err := hq.View().PlanForkResolution("site", "")
	require.NoError(t, err)
	require.NoError(t, hq.Commit(command)[0].Err)
	standby.Mirror(site, 5)
	standby.Mirror(hq, hq.View().Position())
	handover := describeHandover(t, hq)
	missing, err := standby.View().ListMissingArchives(*handover)
	require.NoError(t, err)
	require.Equal(t, []api.RestoredLog{{Name: resolution.Archive, Position: 10, Source: "realm hq"}}, missing)

	promoted := changeRole(t, standby, disk, machine.RoleChange{Realm: ownRealm, IncarnationID: machine.NewPromotionID("first"), Handover: handover})
	_, err = promoted.View().ReadEvents(api.ReadEventsRequest{Realm: resolution.Archive})
	knownissue.ExpectFailure(t, err == nil, "a fork archive that the standby has missed stays at the old data centre")
}

// A new field of the replicated state needs a decision in buildRoleManifest or adoptHandover, and then an entry here.
func TestEveryFieldOfTheStateIsClassifiedForARoleChange(t *testing.T) {
	const (
		kept       = "the nodes keep their own"
		handedOver = "a planned switch takes that of the primary"
		rebuilt    = "it starts again"
	)
	classes := map[string]string{
		"format": kept, "commitTime": kept, "fullNodes": kept, "drainingNodes": kept, "deletionEpoch": kept, "role": kept,
		"histories": kept + ", with the fences of the primary", "ownEnd": handedOver, "priorityMarks": handedOver,
		"archive": rebuilt + ", with the retired realms of the primary", "mergeTip": rebuilt, "historyIndexes": rebuilt, "supersession": rebuilt, "deleted": rebuilt,
	}
	state, _ := reflect.TypeFor[machine.Manifest]().FieldByName("state")
	for index := range state.Type.NumField() {
		require.Contains(t, classes, state.Type.Field(index).Name)
	}
}

func TestDemotionLeavesTheForkOfASiteToTheNewPrimary(t *testing.T) {
	disk := vfs.NewMemory()
	hq := machinetest.Open(t, machine.Config{FS: disk, Realm: ownRealm})
	hq.Mirror(machinetest.NewRealm(t, "site", 3), 3)
	hq.Commit(machine.EncodeFork("site", 0, "conflict", buildLineage("other")))
	origin, _ := demoteNode(t, hq, disk).View().Origin("site")
	require.False(t, origin.CanResume())
	require.Empty(t, origin.Fork)
}

func TestStandbyAndPrimaryRefuseEachOthersMergedCursors(t *testing.T) {
	disk := vfs.NewMemory()
	hq, other := machinetest.Open(t, machine.Config{FS: disk, Realm: ownRealm, StandbyFor: ownRealm}), machinetest.NewRealm(t, ownRealm, 10)
	hq.AppendEvents("event", 5)
	cursor := hq.Replay(api.ReadEventsRequest{})[2].Cursor
	standby := demoteNode(t, hq, disk)
	events := standby.Replay(api.ReadEventsRequest{})
	require.Equal(t, events[3:], standby.Replay(api.ReadEventsRequest{After: events[2].Cursor}))

	_, standbyErr := standby.View().ReadEvents(api.ReadEventsRequest{After: cursor})
	_, primaryErr := other.View().ReadEvents(api.ReadEventsRequest{After: events[2].Cursor})
	require.Equal(t, []api.Code{api.CodeFailedPrecondition, api.CodeFailedPrecondition}, []api.Code{api.CodeOf(standbyErr), api.CodeOf(primaryErr)}, errors.Join(standbyErr, primaryErr))
}

func TestStandbyThatIsReadBeforeItsInitStillHasItsOwnCursors(t *testing.T) {
	standby := machinetest.Open(t, machine.Config{FS: vfs.NewMemory(), Realm: standbyRealm, StandbyFor: ownRealm})
	require.Zero(t, standby.View().Position())
	require.Zero(t, standby.View().Cursor())
	standby.AppendEvents("event", 5)
	_, err := standby.View().ReadEvents(api.ReadEventsRequest{After: 3})
	require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err))
}
