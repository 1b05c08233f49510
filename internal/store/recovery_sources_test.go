package store

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/priority"
	"github.com/kolvana/realmlog/internal/store/backup"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
	"github.com/kolvana/realmlog/internal/store/recoverypb"
	"github.com/kolvana/realmlog/internal/store/restoreplan"
)

// startRealmWithLaggingSurvivor returns stopped nodes. The first has the watermark of site at 31, and its events up to 11.
func startRealmWithLaggingSurvivor(t *testing.T) (_ *testRealm, site *machinetest.Node) {
	t.Parallel()
	realm, site := startNodes(t, 3, nil), machinetest.NewRealm(t, "site", 10)
	mirrorOrigin(site, realm.nodes...)
	realm.waitUntilEqual()
	site.AppendEvents("late", 20)
	mirrorOrigin(site, realm.nodes[1:]...)
	// Without the third node, the commit needs the WAL of the first.
	require.NoError(t, realm.nodes[2].shutDown())
	realm.nodes[0].appendEvent("hq/orders", "last")
	realm.shutDownAll()
	return realm, site
}

// newStandbySearch returns a search that finds only a standby with all events of site.
func newStandbySearch(site *machinetest.Node) CopySearchFunc {
	return func(_ context.Context, search CopySearch) ([]api.LogCopy, error) {
		end := site.View().Position()
		return nil, search.UseMirrors([]restoreplan.LinkedMirror{{
			Log: restoreplan.Log{Name: "site", Realm: "site", End: site.ReadMark(end)}, Holder: "standby", IsStandby: true,
			Fetch: func(sink transfer.Sink) error { return machinetest.CopyLog(site.OwnLog().EventLog(), sink, end) },
		}})
	}
}

func TestRecoveryLowersAWatermarkWhoseEventsNoSourceHas(t *testing.T) {
	realm, site := startRealmWithLaggingSurvivor(t)
	realm.keepOnlySurvivor()
	recovery, err := realm.recoverRealm(api.RecoverRequest{}, findNoCopies)
	require.NoError(t, err)
	require.EqualValues(t, 11, recovery.Incarnation.Logs[1].Position)
	require.Equal(t, []api.RestoredLog{{Name: "site", Position: 31, Source: lostNodesSource}}, recovery.Incarnation.Omitted)
	survivor := realm.nodes[0]
	require.Len(t, survivor.replay(api.ReadEventsRequest{}), 3+11)
	mirrorOrigin(site, survivor)
	require.Len(t, survivor.replay(api.ReadEventsRequest{}), 3+31)
}

func TestRecoveryKeepsAWatermarkWhoseEventsAnotherSurvivorHas(t *testing.T) {
	realm, _ := startRealmWithLaggingSurvivor(t)
	for _, node := range realm.nodes[1:] {
		require.NoError(t, errors.Join(node.disk.Remove("data/raft"), node.disk.SyncDir("data")))
	}
	for _, node := range realm.nodes {
		node.start()
	}
	recovery, err := realm.recoverRealm(api.RecoverRequest{}, findNoCopies)
	require.NoError(t, err)
	require.Empty(t, recovery.Incarnation.Omitted)
}

func TestRecoveryTakesTheEventsOfALostSiteFromTheStandby(t *testing.T) {
	realm, site := startRealmWithLaggingSurvivor(t)
	site.AppendEvents("only-at-standby", 5)
	realm.keepOnlySurvivor()
	recovery, err := realm.recoverRealm(api.RecoverRequest{}, newStandbySearch(site))
	require.NoError(t, err)
	require.Empty(t, recovery.Incarnation.Omitted)
	events := realm.nodes[0].replay(api.ReadEventsRequest{})
	require.Len(t, events, 3+36)
	require.Equal(t, "last", events[1+31].ID, "the merged order is kept")
}

func TestSurvivorRepairsItsOwnLogFromAnotherRealm(t *testing.T) {
	t.Parallel()
	realm := startNodes(t, 3, nil)
	survivor := realm.nodes[0]
	survivor.appendBatches("event", 15)
	mirror, err := eventlog.Open(survivor.disk, "mirror", eventlog.Options{})
	require.NoError(t, err)
	require.NoError(t, machinetest.CopyLog(survivor.OwnLog().EventLog(), mirror, 1501))
	require.NoError(t, survivor.machine.SyncLocalLogs())
	realm.shutDownAll()
	survivor.damageLog(machine.OwnDirectory, 0.2)

	config, _ := survivor.newConfig()
	opened, err := Open(config)
	require.NoError(t, err)
	defer opened.Close()
	opened.SetCopySearch(func(_ context.Context, search CopySearch) ([]api.LogCopy, error) {
		return nil, machinetest.CopyLog(mirror, search.Sink, 1501)
	})
	_, err = opened.OwnLog().ReadBlock(1, eventlog.AllColumns)
	require.Error(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	awaitEnd := startCall(t, func() (any, error) { return nil, opened.runRepairs(ctx) })
	waitUntil(t, "the block is repaired", func() bool { return opened.RepairedRanges() > 0 })
	cancel()
	awaitEnd()
	require.NoError(t, opened.OwnLog().VerifyChain(t.Context()))
}

func TestNodeWithoutRaftStateReportsNoEventsOfItsLog(t *testing.T) {
	t.Parallel()
	node := startNodes(t, 1, nil).nodes[0]
	node.appendBatches("event", 15)
	require.NoError(t, node.machine.SyncLocalLogs())
	node.restart(func() { require.NoError(t, node.disk.Remove("data/raft")) })
	// A report that reads the first block fails, as it does where retention has deleted that.
	node.damageLog(machine.OwnDirectory, 0.2)
	response, err := node.answerRecovery(t.Context(), new(recoverypb.Request))
	require.NoError(t, err)
	require.EqualValues(t, 1501, response.GetReport().GetStoredPosition())
	require.Empty(t, node.OwnLog().Damaged())
}

func TestSurveyKeepsTheAddressAtWhichAMemberHasAnswered(t *testing.T) {
	stored := &recoverypb.Membership{Previous: encodeMembers([]api.Member{{Name: "hq-1", PeerAddress: "old:1", GRPCAddress: "old:2"}})}
	moved := api.Member{Name: "hq-1", PeerAddress: "new:1", GRPCAddress: "new:2"}
	found, err := newSurvey(map[string]*survivor{"hq-1": {Member: moved, report: &recoverypb.Report{Membership: stored}, salvage: new(backup.Header)}})
	require.NoError(t, err)
	require.Equal(t, []api.Member{moved}, decodeMembers(found.buildMembership().GetNext()))
}

func TestCanceledRestoreLeavesNoEventsInMirrors(t *testing.T) {
	t.Parallel()
	wrong := startNodes(t, 1, nil).nodes[0]
	mirrorOrigin(machinetest.NewRealm(t, "site", 1500), wrong)
	wrongData := wrong.takeBackup(api.BackupRequest{})
	rightData := startNodes(t, 1, nil).nodes[0].takeBackup(api.BackupRequest{})
	for name, bootstrap := range map[string]func(*testRealm) error{
		"init":             func(realm *testRealm) error { return realm.nodes[1].Init(t.Context()) },
		"restore":          func(realm *testRealm) error { _, err := realm.nodes[0].restoreBackup(rightData); return err },
		"restore at other": func(realm *testRealm) error { _, err := realm.nodes[1].restoreBackup(rightData); return err },
	} {
		realm := startEmptyNodes(t, 2, nil)
		target := realm.nodes[0]
		_, err := target.restoreWithRetries(t.Context(), api.RestoreRequest{}, wrongData, func(context.Context, CopySearch) ([]api.LogCopy, error) { return nil, context.Canceled })
		require.Error(t, err)
		require.NoError(t, retryUntilMembersAnswer(t, func() error { return bootstrap(realm) }))
		realm.waitUntilEqual()
		log, _, err := target.ReconcileMirror("site")
		require.NoError(t, err)
		require.Zero(t, log.End(), name)
		realm.shutDownAll()
	}
}

func TestRecoveryKeepsTheIntactAppendsOfADamagedWAL(t *testing.T) {
	t.Parallel()
	realm := startNodes(t, 3, nil)
	behind, damaged := realm.nodes[0], realm.nodes[1]
	require.NoError(t, behind.shutDown())
	for _, id := range []string{"damaged-record", "between", "last"} {
		damaged.appendEvent("hq/orders", id)
	}
	realm.shutDownAll()
	// The own log of a node that has lost power can end before any entry of its WAL.
	require.NoError(t, damaged.disk.Remove("data/store"))
	names, err := damaged.disk.List("data/raft/wal")
	require.NoError(t, err)
	for _, name := range names {
		content, _ := vfs.ReadFile(damaged.disk, "data/raft/wal/"+name)
		if offset := bytes.Index(content, []byte("damaged-record")); offset >= 0 {
			eventlogtest.FlipBit(t, damaged.disk, "data/raft/wal/"+name, offset)
		}
	}
	realm.nodes[2].disk = vfs.NewMemory()
	for _, node := range realm.nodes {
		node.start()
	}

	_, err = realm.recoverRealm(api.RecoverRequest{}, findNoCopies)
	require.NoError(t, err)
	waitUntil(t, "the node has deleted its earlier WAL", func() bool {
		_, err := damaged.disk.Stamp("data/recovery")
		return err != nil
	})
	sets, err := damaged.discarded.ListSets()
	require.NoError(t, err)
	var ids []string
	for _, set := range sets {
		for parts, err := range damaged.discarded.ReadSet(set) {
			require.NoError(t, err)
			ids = append(ids, parts[0].Events[0].ID)
		}
	}
	require.Contains(t, ids, "last")
}

func TestRecoveryKeepsThePriorityMarksWhoseBatchesItsSurvivorHas(t *testing.T) {
	t.Parallel()
	realm := startNodes(t, 3, nil)
	for _, name := range []string{"kept", "lost"} {
		site := machinetest.NewRealm(t, name, 10)
		mirrorOrigin(site, realm.nodes...)
		site.AppendEvents("early", 5)
		mark := priority.Mark{Key: name, Prefixes: priority.Prefixes{name + "/"}, Head: priority.BatchID{1}, End: site.ReadMark(16)}
		require.NoError(t, retryCommand(t, func(ctx context.Context) error {
			return realm.nodes[0].CommitPriorityUpdate(ctx, priority.Update{Mark: mark})
		}))
	}
	realm.nodes[0].appendEvent("hq/orders", "last")
	realm.waitUntilEqual()
	realm.shutDownAll()
	realm.keepOnlySurvivor()
	survivor := realm.nodes[0]
	_, err := realm.recoverRealm(api.RecoverRequest{}, func(ctx context.Context, search CopySearch) ([]api.LogCopy, error) {
		survivor.priority.cache.Add(&priority.Batch{ID: priority.BatchID{1}, Key: "kept", After: 11, Last: 16})
		return findNoCopies(ctx, search)
	})
	require.NoError(t, err)
	waitUntil(t, "the recovery is applied", func() bool { return survivor.View().Position() > 0 })
	require.EqualValues(t, 16, survivor.View().FindPriorityEnd("kept"))
	require.Zero(t, survivor.View().FindPriorityEnd("lost"), "its streams would be unavailable until the site returns")
}
