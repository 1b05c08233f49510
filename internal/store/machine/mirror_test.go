package machine_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

// rollBack returns origin as it was after its first entryCount entries, in the same incarnation.
func rollBack(t *testing.T, origin *machinetest.Node, entryCount int) *machinetest.Node {
	earlier := machinetest.Open(t, machine.Config{Realm: origin.Realm})
	earlier.Entries = slices.Clone(origin.Entries[:entryCount])
	require.NoError(t, earlier.Apply(earlier.Entries))
	return earlier
}

// restoreSite returns realm "site" as incarnation id of what source holds of it.
func restoreSite(t *testing.T, source *machinetest.Node, id, fenceID string) *machinetest.Node {
	return restoreBackup(t, source, api.BackupRequest{Realm: "site"}, id, fenceID)
}

func readLineage(t *testing.T, node *machinetest.Node) machine.Lineage {
	lineage, err := node.View().Lineage(node.Realm)
	require.NoError(t, err)
	return lineage
}

func TestReadsNeedVerifiedMirrorBytes(t *testing.T) {
	hq, site := machinetest.NewRealm(t, ownRealm, 0), machinetest.NewRealm(t, "site", 100)
	hq.CommitWatermark(site, 20)
	hq.AppendEvents("event", 1)
	hq.CommitWatermark(site, 50)
	hq.AppendEvents("event", 1)
	hq.Receive(site, 40)
	view := hq.View()

	_, err := view.ReadStream(api.ReadStreamRequest{Stream: "site/sensor-1"})
	require.ErrorIs(t, err, machine.ErrMirrorBehind)
	_, err = view.ListStreams(api.ListStreamsRequest{})
	require.ErrorIs(t, err, machine.ErrMirrorBehind)
	require.ErrorIs(t, view.CheckMirrorsCaughtUp(), machine.ErrMirrorBehind)
	for realm, readableCount := range map[string]int{"site": 20, "": 22} {
		page, err := view.ReadEvents(api.ReadEventsRequest{Realm: realm})
		require.NoError(t, err)
		require.Len(t, page.Events, readableCount)
		require.False(t, page.End)
		_, err = view.ReadEvents(api.ReadEventsRequest{Realm: realm, After: page.Cursor})
		require.ErrorIs(t, err, machine.ErrMirrorBehind)
		require.Equal(t, page.Events, hq.Replay(api.ReadEventsRequest{Realm: realm, Stale: true}))
	}
	require.Len(t, hq.Replay(api.ReadEventsRequest{Filter: api.Filter{StreamPrefix: "hq/"}}), 3)

	hq.Receive(site, 100)
	require.NoError(t, view.CheckMirrorsCaughtUp())
	require.Len(t, machinetest.Replay(t, view.ReadEvents, api.ReadEventsRequest{}), 53)
}

func TestContradictoryMirrorIsNeverReadAndOnlyTruncatedOnceConfirmed(t *testing.T) {
	isConfirmed := false
	hq := machinetest.Open(t, machine.Config{Realm: ownRealm, IsConfirmed: func() bool { return isConfirmed }})
	site := machinetest.NewRealm(t, "site", 19)
	other := rollBack(t, site, 1)
	site.AppendEvents("committed", 30)
	other.AppendEvents("uncommitted", 60)
	hq.Receive(other, 80)
	hq.CommitWatermark(site, 20)
	hq.CommitWatermark(site, 50)

	require.Equal(t, machine.MirrorCheck{Readable: 20, Contradicts: true}, hq.CheckMirror("site"))
	_, err := hq.View().ReadEvents(api.ReadEventsRequest{Realm: "site", After: 20})
	require.ErrorIs(t, err, machine.ErrMirrorBehind)
	_, _, err = hq.ReconcileMirror("site")
	require.ErrorContains(t, err, "until the node is confirmed")

	isConfirmed = true
	log, _, err := hq.ReconcileMirror("site")
	require.NoError(t, err)
	require.EqualValues(t, 20, log.End())
	hq.Receive(other, 40)
	require.NoError(t, hq.DiscardUnverified("site"))
	hq.Receive(site, 50)
	request := api.ReadEventsRequest{Realm: "site"}
	require.Equal(t, site.Replay(request), hq.Replay(request))
}

func TestFenceDiscardsAndRefusesTheOldIncarnation(t *testing.T) {
	hq, site := machinetest.NewRealm(t, ownRealm, 0), machinetest.NewRealm(t, "site", 1500)
	hq.Receive(site, 1400)
	hq.CommitWatermark(site, 600)
	outdatedFence, _, err := hq.View().PlanFence("site", "outdated")
	require.NoError(t, err)
	hq.CommitWatermark(site, 700)
	require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(hq.Commit(outdatedFence)[0].Err))

	unfenced, _ := hq.View().Origin("site")
	for _, id := range []string{"abandoned", "restored"} {
		fence, incarnation, err := hq.View().PlanFence("site", id)
		require.NoError(t, err)
		require.EqualValues(t, 700, incarnation.ParentPosition)
		require.NoError(t, hq.Commit(fence, machine.EncodeWatermarks([]machine.Watermark{site.NewWatermark(unfenced, 1400)}))[0].Err)
		require.Equal(t, machine.MirrorCheck{Readable: 700, CaughtUp: true, Contradicts: true}, hq.CheckMirror("site"))
		_, _, err = hq.ReconcileMirror("site")
		require.NoError(t, err)
	}
	log, fenced, err := hq.ReconcileMirror("site")
	require.NoError(t, err)
	mark, err := log.MarkAt(log.End())
	require.NoError(t, err)
	require.EqualValues(t, 701, mark.Position)
	hq.Commit(machine.EncodeWatermarks([]machine.Watermark{{Origin: "site", Generation: fenced.Generation, Previous: fenced.Watermark, Mark: mark}}))
	hq.Commit(machine.EncodeFork("site", fenced.Generation, "the old incarnation has returned", readLineage(t, site)))

	restored := restoreSite(t, hq, "first", "restored")
	require.True(t, fenced.IsFenced(readLineage(t, site)))
	require.False(t, fenced.IsFenced(readLineage(t, restored)))
	nextFence := machine.Origin{Fences: []machine.Fence{{Incarnation: machine.Incarnation{ParentID: "restored"}}}}
	require.True(t, nextFence.IsFenced(readLineage(t, restored)), "the next fence ends a restore that has shipped nothing")
	retries := restored.Commit(site.Entries[0].Commands[698], site.Entries[0].Commands[699])
	require.True(t, retries[0].Results[0].Duplicate, "the event at position 700 was restored")
	require.False(t, retries[1].Results[0].Duplicate, "the event at position 701 was lost")
	hq.Mirror(restored, 703)
	request := api.ReadEventsRequest{Realm: "site"}
	require.Equal(t, machinetest.UsePositionCursors(restored.Replay(request)), hq.Replay(request))
}

func TestResolvedForkKeepsBothHistoriesAndMergesOnlyTheNewOne(t *testing.T) {
	site := machinetest.NewRealm(t, "site", 699)
	site.AppendEvents("lost", 300)
	recreated := machinetest.Open(t, machine.Config{Realm: "site"})
	recreated.RealmID = "recreated"
	for name, fork := range map[string]struct {
		successor                *machinetest.Node
		knownShared, totalShared api.Position
	}{
		"restored from an old backup": {restoreSite(t, rollBack(t, site, 1), "restored", ""), 700, 700},
		"all disks rolled back":       {rollBack(t, site, 1), 0, 700},
		"created again":               {recreated, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			hq, successor := machinetest.NewRealm(t, ownRealm, 5), fork.successor
			hq.Mirror(site, 1000)
			mergedBefore := hq.Replay(api.ReadEventsRequest{})
			_, _, err := hq.View().PlanForkResolution("site", "")
			require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err))

			successor.AppendEvents("new", 900)
			hq.Commit(machine.EncodeFork("site", 0, "conflict", readLineage(t, successor)))
			for _, archive := range []string{"hq", "site", "Not Valid"} {
				_, _, err = hq.View().PlanForkResolution("site", archive)
				require.ErrorContains(t, err, archive)
			}
			command, resolution, err := hq.View().PlanForkResolution("site", "")
			require.NoError(t, err)
			require.Equal(t, api.ForkResolution{Realm: "site", Archive: "site-fork-1", ArchivePosition: 1000, SharedPosition: fork.knownShared}, resolution)
			outcomes := hq.Commit(command, command)
			require.NoError(t, outcomes[0].Err)
			require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(outcomes[1].Err))
			for _, position := range []api.Position{300, 800, successor.View().Position()} {
				hq.Mirror(successor, position)
			}
			require.NoError(t, hq.Restore(hq.SaveCheckpoint()))

			newEvents := machinetest.UsePositionCursors(successor.Replay(api.ReadEventsRequest{}))
			require.Equal(t, newEvents, machinetest.UseOriginView(hq.Replay(api.ReadEventsRequest{Realm: "site"})))
			merged, ownCount := hq.Replay(api.ReadEventsRequest{}), hq.View().Position()
			require.Equal(t, mergedBefore[:ownCount+fork.totalShared], merged[:ownCount+fork.totalShared])
			require.Equal(t, newEvents, machinetest.UseOriginView(merged[ownCount:]))
			requireArchive(t, hq, site)
		})
	}
}

func requireArchive(t *testing.T, hq, site *machinetest.Node) {
	require.Equal(t, site.Replay(api.ReadEventsRequest{}), hq.Replay(api.ReadEventsRequest{Realm: "site-fork-1"}))
	expected, err := site.View().ReadStream(api.ReadStreamRequest{Stream: "site/sensor-4"})
	require.NoError(t, err)
	actual, err := hq.View().ReadStream(api.ReadStreamRequest{Stream: "site-fork-1/sensor-4"})
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	list, err := hq.View().ListStreams(api.ListStreamsRequest{Prefix: "site-fork-1/", After: "site-fork-1/sensor-3", Limit: 1})
	require.NoError(t, err)
	require.Equal(t, []api.StreamInfo{{Stream: "site-fork-1/sensor-4", LastVersion: expected.LastVersion}}, list.Streams)

	rebuilt := openFollower(t, nil, hq)
	require.NoError(t, rebuilt.Install(t.Context(), hq.SaveCheckpoint()))
	_, _, err = rebuilt.ReconcileMirror("site")
	require.ErrorIs(t, err, machine.ErrMirrorBehind)
	require.NoError(t, rebuilt.FillArchive(t.Context(), rebuilt.View().Histories()[0]))
	require.Equal(t, site.Replay(api.ReadEventsRequest{}), rebuilt.Replay(api.ReadEventsRequest{Realm: "site-fork-1"}))
}

func TestStagingStopsWhenTheRealmIsBootstrapped(t *testing.T) {
	manifest, _, err := machinetest.NewRealm(t, "site", 10).View().PlanBackup(api.BackupRequest{})
	require.NoError(t, err)
	node := machinetest.Open(t, machine.Config{Realm: "site"})
	staging, err := node.StartStaging(manifest)
	require.NoError(t, err)
	node.AppendEvents("committed", 100)
	_, _, err = staging.Finish("late", "")
	require.ErrorContains(t, err, "already founded")
	require.EqualValues(t, 101, node.OwnLog().End())
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	view := machinetest.NewRealm(t, ownRealm, 1).View()
	require.Equal(t, api.CodeInvalidArgument, api.CodeOf(machine.ValidateAppend(ownRealm, machinetest.NewAppend("hq/$realm", "id"))))
	require.Equal(t, api.CodeUnknownRealm, api.CodeOf(machine.ValidateAppend(ownRealm, machinetest.NewAppend("site/sensor", "id"))))
	for code, requests := range map[api.Code][]api.ReadEventsRequest{
		api.CodeUnknownRealm:    {{Realm: "absent"}},
		api.CodeInvalidArgument: {{Realm: "$merge"}, {Limit: -1}, {MinPosition: 1}, {Filter: api.Filter{Types: []string{""}}}, {Filter: api.Filter{StreamPrefix: "\x00"}}},
	} {
		for _, request := range requests {
			_, err := view.ReadEvents(request)
			require.Equal(t, code, api.CodeOf(err), "%+v", request)
		}
	}
	_, err := view.ReadStream(api.ReadStreamRequest{Stream: "hq/sensor-0", From: new(api.Version(-1))})
	require.Equal(t, api.CodeInvalidArgument, api.CodeOf(err))
}
