package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/store/backup"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
	"github.com/kolvana/realmlog/internal/store/recoverypb"
)

// losePower restarts nodes with what their disks have synced, whether or not they have ended for a recovery.
func losePower(t *testing.T, nodes []*testNode, search CopySearchFunc) {
	for _, node := range nodes {
		crashed := node.disk.Crash(rand.New(rand.NewPCG(1, 2)))
		if err := node.shutDown(); !errors.Is(err, ErrRecovering) {
			require.NoError(t, err)
		}
		node.disk = crashed
	}
	for _, node := range nodes {
		node.start()
		node.SetCopySearch(search)
	}
}

func TestRecoveryResumesAfterAPowerLossAtEachStep(t *testing.T) {
	t.Parallel()
	realm := startRealm(t, nil)
	site := machinetest.NewRealm(t, "site", 20)
	mirrorOrigin(site, realm.nodes...)
	realm.nodes[0].appendBatches("everywhere", 3)
	realm.waitUntilEqual()
	behind, stateless, latest := realm.nodes[0], realm.nodes[1], realm.nodes[2]
	require.NoError(t, behind.shutDown())
	latest.appendEvent("hq/orders", "missed")
	expected := latest.replay(api.ReadEventsRequest{})
	require.NoError(t, latest.shutDown())
	// The last event is only in an own log, on a node that loses its WAL.
	stateless.appendEvent("hq/orders", "last")
	for _, node := range slices.Concat([]*testNode{stateless}, realm.nodes[3:]) {
		_, err := node.OwnLog().Sync()
		require.NoError(t, errors.Join(err, node.shutDown()))
	}
	require.NoError(t, errors.Join(stateless.disk.Remove("data/raft"), stateless.disk.SyncDir("data")))
	realm.nodes[3].disk = vfs.NewMemory()
	running := realm.nodes[:4]
	for _, node := range running {
		node.start()
	}
	recoverRealm := func() (api.Recovery, error) {
		return retryCall(t, func(ctx context.Context) (api.Recovery, error) { return behind.Recover(ctx, api.RecoverRequest{}) })
	}

	recovery, err := recoverRealm()
	require.NoError(t, err)
	require.False(t, recovery.IsComplete)
	losePower(t, running, func(context.Context, CopySearch) ([]api.LogCopy, error) {
		return nil, api.Errorf(api.CodeFailedPrecondition, "interrupted")
	})
	require.ErrorContains(t, behind.Init(t.Context()), "already founded")
	_, err = recoverRealm()
	require.ErrorContains(t, err, "interrupted")
	losePower(t, running, findNoCopies)
	for !recovery.IsComplete {
		recovery, err = recoverRealm()
		require.NoError(t, err)
	}
	losePower(t, running, findNoCopies)

	for _, node := range running {
		waitUntil(t, "the node has deleted its earlier WAL", func() bool {
			_, err := node.disk.Stamp("data/recovery")
			return err != nil
		})
		node.receiveMirror(site)
		events := node.replay(api.ReadEventsRequest{})
		require.Equal(t, expected, events[:len(expected)])
		require.Equal(t, "last", events[len(expected)].ID)
		require.Len(t, node.Status().Members, len(running))
	}
}

func TestNodeKeepsItsWALThroughAPowerLossAtEachWriteOfLeaving(t *testing.T) {
	t.Parallel()
	realm := startRealm(t, nil)
	node := realm.nodes[0]
	require.NoError(t, node.shutDown())
	original, membership := node.disk, &recoverypb.Membership{Next: encodeMembers(realm.members)}
	openAndRun := func(run func(*Store) error) error {
		config, _ := node.newConfig()
		opened, err := Open(config)
		if err != nil {
			return err
		}
		defer opened.Close()
		return run(opened)
	}
	for faultIndex, hasCrashed := 0, true; hasCrashed; faultIndex++ {
		running := original.Clone()
		node.disk, hasCrashed = running, false
		crashed, writeCount := running, 0
		require.NoError(t, openAndRun(func(opened *Store) error {
			running.SetHook(func(operation vfs.Operation, _ string) error {
				if writeCount++; operation != vfs.OperationRead && writeCount > faultIndex && !hasCrashed {
					crashed, hasCrashed = running.Crash(rand.New(rand.NewPCG(uint64(faultIndex), 0))), true
				}
				if hasCrashed {
					return syscall.EROFS
				}
				return nil
			})
			_ = opened.leaveRaftGroup(new(recoverypb.Report), membership)
			return nil
		}))
		_ = openAndRun(func(*Store) error { return nil })
		running.SetHook(nil)
		node.disk = crashed
		require.NoError(t, openAndRun(func(opened *Store) error {
			hasLeft := opened.recovery.stored != nil
			require.Equal(t, hasLeft, !opened.Consensus().Status().Bootstrapped, "power loss at write %d", faultIndex)
			require.True(t, hasLeft || hasCrashed)
			_, err := crashed.Stamp("data/recovery/raft/identity")
			require.Equal(t, hasLeft, err == nil, "power loss at write %d", faultIndex)
			return nil
		}))
	}
}

func TestRecoveryPrefersTheLatestTermToTheLongestLog(t *testing.T) {
	newSurvivor := func(name string, term uint64, end api.Position) *survivor {
		return &survivor{Member: api.Member{Name: name}, salvage: &backup.Header{Term: term, Uncommitted: []api.Event{{Position: end}}}}
	}
	found := survey{survivors: []*survivor{newSurvivor("deposed", 2, 9), {}, newSurvivor("shorter", 3, 4), newSurvivor("latest", 3, 5)}}
	require.Equal(t, "latest", found.selectLatestLog().Name)
}

// A node without data deletes its Raft state when the other members have left, which can be just after it has stored its report.
func TestNodeThatHasLeftOpensAfterItHasAbandonedItsRealm(t *testing.T) {
	t.Parallel()
	realm := startRealm(t, nil)
	node := realm.nodes[0]
	require.NoError(t, node.shutDown())
	config, _ := node.newConfig()
	opened, err := Open(config)
	require.NoError(t, err)
	require.NoError(t, opened.leaveRaftGroup(new(recoverypb.Report), &recoverypb.Membership{Next: encodeMembers(realm.members)}))
	require.NoError(t, errors.Join(opened.deleteRaftState(), opened.Close()))

	opened, err = Open(config)
	require.NoError(t, err)
	require.Equal(t, recoverypb.Report_STATE_LEFT, opened.recovery.stored.GetState())
	require.NoError(t, opened.Close())
}
