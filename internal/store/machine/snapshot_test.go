package machine_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

// newLeader returns a node of ownRealm with several blocks of own events, interleaved with a mirror.
func newLeader(t machinetest.T) *machinetest.Node {
	leader, site := machinetest.NewRealm(t, ownRealm, 0), machinetest.NewRealm(t, "site", 100)
	for round := range api.Position(10) {
		leader.AppendEvents("event", 200)
		leader.Mirror(site, 10*round+1)
	}
	return leader
}

func TestInstallResumesAfterRestartWithoutFetchingTwice(t *testing.T) {
	leader, disk := newLeader(t), vfs.NewMemory()
	errInterrupted := errors.New("interrupted")
	interrupted := machinetest.Open(t, machine.Config{FS: disk, Realm: ownRealm, Fetch: func(_ context.Context, _ string, sink transfer.Sink, _ event.Mark) error {
		return errors.Join(machinetest.CopyLog(leader.OwnLog().EventLog(), sink, 1024), errInterrupted)
	}})
	require.NoError(t, interrupted.Apply(leader.Entries[:2]))
	checkpoint := interrupted.SaveCheckpoint()
	require.ErrorIs(t, interrupted.Install(t.Context(), leader.SaveCheckpoint()), errInterrupted)
	require.Len(t, interrupted.Replay(api.ReadEventsRequest{}), 201, "fetched events are unreadable until the install completes")

	restarted := openFollower(t, disk.Clone(), leader)
	require.NoError(t, restarted.Restore(checkpoint))
	require.NoError(t, restarted.Apply(leader.Entries[2:4]))
	require.EqualValues(t, 1024, restarted.OwnLog().End())
	require.NoError(t, restarted.Install(t.Context(), leader.SaveCheckpoint()))
	require.Equal(t, leader.SaveCheckpoint(), restarted.SaveCheckpoint())
}

func TestInstallReplacesDivergentLogs(t *testing.T) {
	leader := newLeader(t)
	for name, eventCount := range map[string]int{"shorter": 700, "longer": 3000} {
		t.Run(name, func(t *testing.T) {
			follower := openFollower(t, nil, leader)
			follower.AppendEvents("divergent", eventCount)
			follower.Mirror(machinetest.NewRealm(t, "other", 5), 5)
			require.NoError(t, follower.Install(t.Context(), leader.SaveCheckpoint()))
			request := api.ReadEventsRequest{Filter: api.Filter{StreamPrefix: "hq/sensor-3"}}
			require.Equal(t, leader.Replay(request), follower.Replay(request))
			outcome := follower.Commit(machine.EncodeAppend(machinetest.NewAppend("hq/sensor-1", "divergent-1")))[0]
			require.False(t, outcome.Results[0].Duplicate)
		})
	}
}

func TestCrashDuringInstallLeavesRestorableState(t *testing.T) {
	leader, disk := newLeader(t), vfs.NewMemory()
	follower, snapshot := openFollower(t, disk, leader), leader.SaveCheckpoint()
	require.NoError(t, follower.Apply(leader.Entries[:5]))
	checkpoint := follower.SaveCheckpoint()
	var crashes []*vfs.Memory
	disk.SetHook(func(operation vfs.Operation, _ string) error {
		if operation != vfs.OperationRead {
			crashes = append(crashes, disk.Crash(rand.New(rand.NewPCG(uint64(len(crashes)), 0))))
		}
		return nil
	})
	require.NoError(t, follower.Install(t.Context(), snapshot))
	disk.SetHook(nil)
	require.NoError(t, openFollower(t, disk.Crash(nil), leader).Restore(snapshot), "a completed install is durable")
	require.NotEmpty(t, crashes)
	for _, crashed := range crashes {
		restarted := openFollower(t, crashed, leader)
		require.NoError(t, restarted.Restore(checkpoint))
		require.NoError(t, restarted.Apply(leader.Entries[5:]))
		require.Equal(t, snapshot, restarted.SaveCheckpoint())
	}
}

func TestApplyReplacesLeftoverEventsThatDiffer(t *testing.T) {
	leader, follower := newLeader(t), machinetest.NewRealm(t, ownRealm, 0)
	follower.AppendEvents("leftover", 3000)
	require.NoError(t, follower.Restore(nil))
	require.NoError(t, follower.Apply(leader.Entries))
	require.Equal(t, leader.SaveCheckpoint(), follower.SaveCheckpoint())
	require.Equal(t, leader.OwnLog().End(), follower.OwnLog().End())
}

func TestRestoreRefusesLogsThatDoNotReachTheCheckpoint(t *testing.T) {
	manifest := newLeader(t).SaveCheckpoint()
	require.ErrorIs(t, machinetest.NewRealm(t, ownRealm, 10).Restore(manifest), bincodec.ErrCorrupt)
	require.ErrorIs(t, machinetest.NewRealm(t, ownRealm, 3000).Restore(manifest), bincodec.ErrCorrupt)
	err := machinetest.NewRealm(t, "other", 0).Restore(manifest)
	require.ErrorContains(t, err, `belongs to realm "hq"`)
	require.NotErrorIs(t, err, bincodec.ErrCorrupt)
}

func TestApplyCanBeRepeatedAfterFullDisk(t *testing.T) {
	leader, site := machinetest.NewRealm(t, ownRealm, 600), machinetest.NewRealm(t, "site", 600)
	for position := range api.Position(600) {
		leader.CommitWatermark(site, position+1)
	}
	for _, directory := range []string{machine.OwnDirectory, machine.MergeDirectory} {
		disk := vfs.NewMemory()
		follower := openFollower(t, disk, leader)
		disk.SetHook(func(operation vfs.Operation, path string) error {
			if operation == vfs.OperationWrite && strings.HasPrefix(path, filepath.Join(machinetest.Directory, directory)) {
				return syscall.ENOSPC
			}
			return nil
		})
		require.ErrorIs(t, follower.Apply(leader.Entries), syscall.ENOSPC)
		require.Zero(t, follower.View().Cursor())
		disk.SetHook(nil)
		outcomes := follower.ApplyProposed(leader.Entries...)
		require.False(t, outcomes[0].Results[0].Duplicate)
		require.Equal(t, leader.SaveCheckpoint(), follower.SaveCheckpoint())
	}
}

func TestNewerFormatsAreRefused(t *testing.T) {
	node := machinetest.NewRealm(t, ownRealm, 0)
	require.ErrorIs(t, node.Apply([]core.Entry{{Commands: [][]byte{{200}}}}), bincodec.ErrNewerFormat)
	require.ErrorIs(t, node.Restore(bincodec.EncodeEnvelope(200, nil)), bincodec.ErrNewerFormat)
}

func FuzzDecodeManifest(f *testing.F) {
	f.Add(newLeader(f).SaveCheckpoint()[5:])
	f.Fuzz(func(t *testing.T, payload []byte) {
		if manifest, err := machine.DecodeManifest(bincodec.EncodeEnvelope(1, payload)); err == nil {
			decoded, err := machine.DecodeManifest(manifest.Encode())
			require.NoError(t, err)
			require.Equal(t, manifest, decoded)
		}
	})
}

func FuzzApplyCommand(f *testing.F) {
	site := machinetest.NewRealm(f, "site", 10)
	f.Add(machine.EncodeAppend(machinetest.NewAppend("hq/sensor", "id")))
	f.Add(machine.EncodeWatermarks([]machine.Watermark{site.NewWatermark(machine.Origin{}, 5)}))
	f.Add(machine.EncodeFork("site", 0, "conflict", machine.Lineage{{ID: "id"}}))
	f.Add(machine.EncodeDiskState("hq-1", true))
	f.Fuzz(func(t *testing.T, command []byte) {
		node := machinetest.NewRealm(t, ownRealm, 1)
		before := node.View()
		if err := node.Apply([]core.Entry{{Commands: [][]byte{command}}}); err != nil {
			require.Same(t, before, node.View())
		}
		require.NoError(t, node.Restore(node.SaveCheckpoint()))
	})
}
