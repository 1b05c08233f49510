package machine_test

import (
	"cmp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/replay"
	"github.com/kolvana/realmlog/internal/store/backup/backuptest"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

func TestTokenFromANodeBehindItsCursorIsRefusedAfterAResolvedFork(t *testing.T) {
	site := machinetest.NewRealm(t, "site", 4)
	site.AppendEvents("lost", 5)
	successor := restoreSite(t, rollBack(t, site, 1), "restored", "")
	successor.AppendEvents("new", 20)
	for _, hasWatermark := range []bool{false, true} {
		hq := machinetest.NewRealm(t, ownRealm, 1)
		hq.Mirror(site, 5)
		if hasWatermark {
			hq.CommitWatermark(site, 10)
		}
		// Another node has returned these cursors, for the last lost event.
		requests := []api.ReadEventsRequest{{After: 12, Stale: true}, {Realm: "site", After: 10, Stale: true}}
		for index := range requests {
			page, err := hq.View().ReadEvents(requests[index])
			require.NoError(t, err)
			require.Empty(t, page.Events)
			requests[index].Advance(page)
		}

		hq.Mirror(site, 10)
		hq.Commit(machine.EncodeFork("site", 0, "conflict", readLineage(t, successor)))
		command, _, err := hq.View().PlanForkResolution("site", "")
		require.NoError(t, err)
		hq.Commit(command)
		hq.Mirror(successor, successor.View().Position())
		for _, request := range requests {
			_, err := hq.View().ReadEvents(request)
			assert.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err), "realm %q, hasWatermark %t", request.Realm, hasWatermark)
		}
	}
}

// restoreBackup returns a node that is bootstrapped from the backup of source that request selects.
func restoreBackup(t *testing.T, source *machinetest.Node, request api.BackupRequest, id, fenceID string) *machinetest.Node {
	file, err := backuptest.TakeBackup(source.View(), request)
	require.NoError(t, err)
	restored := machinetest.Open(t, machine.Config{Realm: cmp.Or(request.Realm, source.Realm)})
	manifest, err := backuptest.StageBackup(restored.Machine, file, id, fenceID)
	require.NoError(t, err)
	require.NoError(t, restored.Install(t.Context(), manifest))
	return restored
}

// A cursor with the offset of a lost fork resolution can look like one that is ahead of the node, with the offset of a restore.
func TestTokenResumesIfTheOffsetOfItsCursorIsNearAnother(t *testing.T) {
	site := machinetest.NewRealm(t, "site", 4)
	site.AppendEvents("lost", 5)
	resolveFork := func(restoreID string) (hq, successor *machinetest.Node) {
		hq, successor = machinetest.NewRealm(t, ownRealm, 1), restoreSite(t, rollBack(t, site, 1), restoreID, "")
		hq.Mirror(site, 10)
		hq.Commit(machine.EncodeFork("site", 0, "conflict", readLineage(t, successor)))
		command, _, err := hq.View().PlanForkResolution("site", "")
		require.NoError(t, err)
		hq.Commit(command)
		hq.Mirror(successor, successor.View().Position())
		return hq, successor
	}
	hq, _ := resolveFork("any")
	restoreID := ""
	for index := 0; restoreID == ""; index++ {
		if distance := (uint64(hq.View().Cursor()) - history.ExtractHash(history.DeriveID(strconv.Itoa(index)))) % (1 << 44); distance > 1000 && distance < 1<<30 {
			restoreID = strconv.Itoa(index)
		}
	}
	hq, successor := resolveFork(restoreID)
	restored := restoreBackup(t, hq, api.BackupRequest{Realm: ownRealm}, restoreID, "")
	successor.AppendEvents("new", 3)
	restored.Mirror(successor, successor.View().Position())
	for _, request := range []api.ReadEventsRequest{{Realm: "site"}, {Stale: true, Filter: api.Filter{Origins: []string{"site"}}}} {
		page, err := hq.View().ReadEvents(request)
		require.NoError(t, err)
		request.Token = page.Token
		assert.Len(t, restored.Replay(request), 3, "realm %q", request.Realm)
	}
}

func TestTokenNamesAFilteredCopyThatIsNotIndexedYet(t *testing.T) {
	origin, local := newFilteredOrigin(t, 3), machinetest.NewRealm(t, ownRealm, 0)
	log, _, err := local.ReconcileMirror(origin.Realm)
	require.NoError(t, err)
	require.NoError(t, machinetest.CopyLog(origin.OwnLog().EventLog(), unindexedSink{log}, 3))
	local.CommitWatermark(origin, 3)

	page, err := local.View().ReadEvents(api.ReadEventsRequest{Realm: origin.Realm, After: 2})
	require.NoError(t, err)
	require.Zero(t, log.IndexEnd())
	_, err = origin.View().ReadEvents(api.ReadEventsRequest{Realm: origin.Realm, Token: page.Token})
	require.ErrorContains(t, err, "filtered copy")

	// So does the token of an empty page that starts at a bare cursor.
	for realm, after := range map[string]api.Cursor{origin.Realm: 3, "": local.View().Cursor()} {
		page, err := local.View().ReadEvents(api.ReadEventsRequest{Realm: realm, After: after, Filter: api.Filter{Origins: []string{origin.Realm}}})
		require.NoError(t, err)
		require.Empty(t, page.Events)
		_, err = origin.View().ReadEvents(api.ReadEventsRequest{Realm: origin.Realm, Token: page.Token})
		require.ErrorContains(t, err, "filtered copy", "realm %q", realm)
	}
}

func TestTokenNamesAnUnindexedCopyThatBecameFilteredLate(t *testing.T) {
	origin := machinetest.NewRealm(t, "site", 500)
	first := origin.View().Position() + 1
	rows := []api.Event{
		{NewEvent: api.NewEvent{Type: event.PlaceholderStream}, Stream: event.PlaceholderStream},
		{NewEvent: api.NewEvent{ID: "0", Type: "Published"}, Stream: "site/public"},
	}
	for index := range rows {
		rows[index].Position, rows[index].EndsAppend, rows[index].Time = first+api.Position(index), true, origin.View().CommitTime()
	}
	require.NoError(t, origin.OwnLog().Append(rows))
	for kind, readToken := range map[string]func(*machine.View) (api.Token, error){
		"page": func(view *machine.View) (api.Token, error) {
			page, err := view.ReadEvents(api.ReadEventsRequest{Realm: origin.Realm, After: api.Cursor(first)})
			return page.Token, err
		},
		"plan": func(view *machine.View) (api.Token, error) {
			plan, err := view.PlanReplay(replay.PlanRequest{Replay: api.ReadEventsRequest{Token: new(history.Token).Encode()}})
			return plan.Token, err
		},
	} {
		local := machinetest.NewRealm(t, ownRealm, 0)
		log, _, err := local.ReconcileMirror(origin.Realm)
		require.NoError(t, err)
		require.NoError(t, machinetest.CopyLog(origin.OwnLog().EventLog(), unindexedSink{log}, first+1))
		local.CommitWatermark(origin, first+1)
		text, err := readToken(local.View())
		require.NoError(t, err)
		require.Zero(t, log.IndexEnd())
		token, err := history.DecodeToken(text)
		require.NoError(t, err)
		require.Equal(t, first+1, token.FindPoint(origin.Realm).Position)
		assert.NotZero(t, token.FindPoint(origin.Realm).Holder, kind)
	}
}

func TestLaggingNodeReturnsNoPageOfAPrefixThatIsNotExported(t *testing.T) {
	origin, local := machinetest.NewRealm(t, "site", 0), machinetest.NewRealm(t, ownRealm, 0)
	rows := []api.Event{
		{NewEvent: api.NewEvent{Type: event.PlaceholderStream}, Stream: event.PlaceholderStream},
		{NewEvent: api.NewEvent{ID: "0", Type: "StreamsSelected", Data: []byte(`{"prefixes":["site/public"]}`)}, Stream: "site/$exports/" + ownRealm + "/id"},
		{NewEvent: api.NewEvent{ID: "0", Type: "Published"}, Stream: "site/public"},
	}
	for index := range rows {
		rows[index].Position, rows[index].EndsAppend, rows[index].Time = api.Position(index+2), true, origin.View().CommitTime()
	}
	require.NoError(t, origin.OwnLog().Append(rows))
	local.Mirror(origin, 3)
	local.CommitWatermark(origin, 4)

	request := api.ReadEventsRequest{Realm: origin.Realm, Filter: api.Filter{StreamPrefix: "site/private"}}
	_, err := local.View().ReadEvents(request)
	require.ErrorIs(t, err, machine.ErrMirrorBehind)
	local.Receive(origin, 4)
	_, err = local.View().ReadEvents(request)
	require.Equal(t, api.CodePermissionDenied, api.CodeOf(err))
}
