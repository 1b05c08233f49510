package store

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

func (n *testNode) takeBackup(request api.BackupRequest) []byte {
	var output bytes.Buffer
	var err error
	waitUntil(n.realm.t, "the node has a leader for the backup", func() bool {
		output.Reset()
		err = n.Backup(n.realm.t.Context(), request, &output)
		return !api.IsTransient(err)
	})
	require.NoError(n.realm.t, err)
	return output.Bytes()
}

func (n *testNode) restoreBackup(data []byte) (api.Incarnation, error) {
	return n.restoreWithRetries(n.realm.t.Context(), api.RestoreRequest{}, data, findNoCopies)
}

func (n *testNode) restoreWithRetries(ctx context.Context, request api.RestoreRequest, data []byte, search CopySearchFunc) (incarnation api.Incarnation, _ error) {
	err := retryUntilMembersAnswer(n.realm.t, func() (err error) {
		incarnation, err = n.Restore(ctx, request, bytes.NewReader(data), search)
		return err
	})
	return incarnation, err
}

// retryUntilMembersAnswer repeats call while it is refused because a member has not answered in time. Tests expect other refusals with the same code.
func retryUntilMembersAnswer(t *testing.T, call func() error) (err error) {
	waitUntil(t, "every member answers", func() bool {
		err = call()
		return !api.IsTransient(err) || !strings.Contains(err.Error(), "not answer")
	})
	return err
}

func findNoCopies(context.Context, CopySearch) ([]api.LogCopy, error) { return nil, nil }

func TestRestoreKeepsEventIDsMirrorsAndCursors(t *testing.T) {
	t.Parallel()
	source, site := startRealm(t, nil).nodes[0], machinetest.NewRealm(t, "site", 0)
	for _, idPrefix := range []string{"first", "second", "third"} {
		source.appendBatches(idPrefix, 4)
		site.AppendEvents(idPrefix, 300)
		mirrorOrigin(site, source)
	}
	data, expected := source.takeBackup(api.BackupRequest{}), source.replay(api.ReadEventsRequest{})
	_, err := source.restoreBackup(data)
	require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err))

	realm := startEmptyRealm(t, nil)
	incarnation, err := realm.nodes[2].restoreBackup(data)
	require.NoError(t, err)
	require.EqualValues(t, 1201, incarnation.ParentPosition)
	for _, node := range realm.nodes {
		// Like shipping, the test writes to a mirror only after the node's install, which also writes there.
		_, err := node.readStream(api.ReadStreamRequest{Stream: "hq/batch-0", Limit: 1})
		require.NoError(t, err)
		node.receiveMirror(site)
		actual := node.replay(api.ReadEventsRequest{})
		require.Equal(t, expected, actual[:len(actual)-1])
		require.Equal(t, incarnation.ID, actual[len(expected)].ID)
		require.True(t, node.appendEvent("hq/batch-0", "first-0-0").Duplicate)
	}
}

func TestRestoreRefusesBadBackupsAndResumesAfterInterruption(t *testing.T) {
	t.Parallel()
	source := startRealm(t, nil).nodes[0]
	source.appendBatches("event", 30)
	mirrorOrigin(machinetest.NewRealm(t, "site", 10), source)
	data := source.takeBackup(api.BackupRequest{Realm: "hq"})
	flipped := slices.Clone(data)
	flipped[len(data)/2] ^= 1

	target := startEmptyRealm(t, nil).nodes[0]
	_, err := target.restoreBackup(source.takeBackup(api.BackupRequest{Realm: "site"}))
	require.ErrorContains(t, err, `the backup is of realm "site"`)
	_, err = target.restoreBackup(source.takeBackup(api.BackupRequest{Realm: "hq", After: 1024}))
	require.ErrorContains(t, err, "has not staged")
	for _, invalid := range [][]byte{nil, []byte("{}"), flipped, data[:len(data)/2]} {
		_, err := target.restoreBackup(invalid)
		require.Equal(t, api.CodeInvalidArgument, api.CodeOf(err), err)
	}
	target.restart(func() {})
	state, err := retryCall(t, target.CheckRestoreTarget)
	require.NoError(t, err)
	remainder := source.takeBackup(api.BackupRequest{Realm: "hq", After: state.StagedPosition})
	require.Less(t, len(remainder), len(data)*3/4)
	_, err = target.restoreWithRetries(t.Context(), api.RestoreRequest{IncarnationID: "absent"}, remainder, findNoCopies)
	require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err))
	_, err = target.restoreBackup(remainder)
	require.NoError(t, err)
	request := api.ReadEventsRequest{Realm: "hq", Filter: api.Filter{StreamPrefix: "hq/batch"}}
	require.Equal(t, source.replay(request), target.replay(request))
}

// requireCursorsResumeUpTo checks that a replay of realm continues in both directions from the
// cursors of the first sharedCount events, and that it refuses the cursors of the others.
func (n *testNode) requireCursorsResumeUpTo(realm string, events []api.Event, sharedCount int) {
	t, current := n.realm.t, n.replay(api.ReadEventsRequest{Realm: realm})
	for index, event := range events {
		for _, isBackward := range []bool{false, true} {
			request := api.ReadEventsRequest{Realm: realm, After: event.Cursor, Backward: isBackward, Limit: 1, Stale: index%2 == 0}
			if index >= sharedCount {
				_, err := n.readEvents(request)
				require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err), "%+v", request)
				continue
			}
			expected := current[index+1:]
			if isBackward {
				expected = slices.Clone(current[:index])
				slices.Reverse(expected)
			}
			require.Equal(t, event, current[index])
			require.Equal(t, expected, append([]api.Event{}, n.replay(request)...))
		}
	}
}

func TestCursorsOfEveryIncarnationResumeOnlyInTheRestoredPrefix(t *testing.T) {
	t.Parallel()
	type savedReplay struct {
		realm       string
		events      []api.Event
		sharedCount int
	}
	var replays []*savedReplay
	var fullBackupCount int
	node := startRealm(t, nil).nodes[0]
	// A backup of realm "hq" lacks the merged order.
	for index, backupRealm := range []string{"", "", "hq", ""} {
		node.appendEvent("hq/orders", fmt.Sprint("kept-", index))
		data := node.takeBackup(api.BackupRequest{Realm: backupRealm})
		if backupRealm == "" {
			fullBackupCount = int(node.Status().Position)
		}
		node.appendEvent("hq/orders", "lost")
		for _, realm := range []string{"", "hq"} {
			events := node.replay(api.ReadEventsRequest{Realm: realm})
			replays = append(replays, &savedReplay{realm, events, len(events) - 1})
			require.Equal(t, events[len(events)-1].Cursor, node.Status().Cursor)
		}
		node = startEmptyRealm(t, nil).nodes[0]
		_, err := node.restoreBackup(data)
		require.NoError(t, err)
		node.appendEvent("hq/orders", fmt.Sprint("new-", index))
		for _, saved := range replays {
			if saved.realm == "" && backupRealm != "" {
				saved.sharedCount = min(saved.sharedCount, fullBackupCount)
			}
			node.requireCursorsResumeUpTo(saved.realm, saved.events, saved.sharedCount)
		}
	}
}

func TestResolvingAForkEndsTheSubscriptionsOfItsRealm(t *testing.T) {
	t.Parallel()
	node := startRealm(t, nil).nodes[0]
	mirrorOrigin(machinetest.NewRealm(t, "site", 10), node)
	awaitCode := startCall(t, func() (api.Code, error) {
		_, err := node.readEvents(api.ReadEventsRequest{Realm: "site", After: 11, Wait: true, Stale: true})
		return api.CodeOf(err), nil
	})
	waitUntil(t, "the reader waits", func() bool { return node.watchers.countWatches() == 1 })
	node.commitConflict()
	awaitResolution := startCall(t, func() (api.ForkResolution, error) {
		return retryCall(t, func(ctx context.Context) (api.ForkResolution, error) {
			return node.ResolveFork(ctx, api.ResolveForkRequest{Realm: "site"})
		})
	})
	waitUntil(t, "the mirror is archived", func() bool { return len(node.machine.View().Histories()) == 2 })
	successor := machinetest.Open(t, machine.Config{Realm: "site"})
	successor.RealmID = "other"
	successor.AppendEvents("new", 1)
	mirrorOrigin(successor, node)
	awaitResolution()
	require.Equal(t, api.CodeFailedPrecondition, awaitCode())
}

func TestEventsSurviveTheLossOfAllRaftState(t *testing.T) {
	t.Parallel()
	realm := startRealm(t, nil)
	survivor := realm.nodes[0]
	survivor.appendBatches("event", 7)
	_, err := survivor.OwnLog().Sync()
	require.NoError(t, err)
	for _, node := range realm.nodes {
		require.NoError(t, node.shutDown())
		require.NoError(t, node.disk.Remove("data/raft"))
	}
	require.NoError(t, realm.nodes[4].disk.Remove("data"))
	for _, node := range realm.nodes {
		node.start()
	}
	err = retryUntilMembersAnswer(t, func() error { return realm.nodes[4].Init(t.Context()) })
	require.ErrorContains(t, err, "node hq-1 holds 701 of its events")

	target := startEmptyRealm(t, nil).nodes[0]
	incarnation, err := target.restoreBackup(survivor.takeBackup(api.BackupRequest{Realm: "hq", Stale: true}))
	require.NoError(t, err)
	require.EqualValues(t, 701, incarnation.ParentPosition)
}

func TestFenceKeepsTheHistoryAndAnUnknownHistoryIsRefused(t *testing.T) {
	t.Parallel()
	node := startRealm(t, nil).nodes[0]
	mirrorOrigin(machinetest.NewRealm(t, "site", 10), node)
	page, err := node.readEvents(api.ReadEventsRequest{Realm: "site"})
	require.NoError(t, err)
	// The call waits for a watermark that only shipping would commit.
	ctx, cancel := context.WithCancel(t.Context())
	awaitFence := startCall(t, func() (api.Code, error) {
		for {
			if _, err := node.FenceMirror(ctx, api.FenceRequest{Realm: "site"}); ctx.Err() != nil || !api.IsTransient(err) {
				return api.CodeOf(err), nil
			}
		}
	})
	waitUntil(t, "the fence is applied", func() bool {
		origin, _ := node.machine.View().Origin("site")
		return len(origin.Fences) == 1
	})
	cancel()
	awaitFence()
	readCode := func(realm string, after api.Cursor, history api.HistoryID) api.Code {
		_, err := node.ReadEvents(t.Context(), api.ReadEventsRequest{Realm: realm, After: after, History: history, Stale: true})
		return api.CodeOf(err)
	}
	const unknownHistory = 0x100
	require.Empty(t, readCode("site", 5, page.History))
	require.Equal(t, api.CodeUnavailable, readCode("site", 50, unknownHistory), "another node may be ahead")
	_, err = node.View().ReadEvents(api.ReadEventsRequest{Realm: "site", After: 5, History: unknownHistory, Stale: true})
	require.Equal(t, api.CodeUnavailable, api.CodeOf(err), "another node may have applied a resolved fork")
	waitUntil(t, "the majority has confirmed the loss", func() bool { return readCode("site", 5, unknownHistory) == api.CodeFailedPrecondition })
	_, err = node.readEvents(api.ReadEventsRequest{Realm: "site", After: 5, History: unknownHistory})
	require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err))
	for _, realm := range []string{"hq", ""} {
		require.Equal(t, api.CodeFailedPrecondition, readCode(realm, 5, unknownHistory), realm)
	}
}
