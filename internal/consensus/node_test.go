package consensus_test

import (
	"encoding/binary"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/log/wal"
)

func useSmallLog(config *consensus.Config) {
	config.CheckpointEntries, config.WAL = 16, wal.Options{MaxFileBytes: 16 << 10}
}

func TestEveryNodeProposesAndAppliesTheSameOrder(t *testing.T) {
	for _, nodeCount := range []int{1, 2, 3, 5} {
		t.Run(fmt.Sprintf("nodes=%d", nodeCount), func(t *testing.T) {
			realm := bootstrapTestRealm(t, nodeCount, nil)
			var acknowledgedCount, unknownCount atomic.Uint64
			var writers sync.WaitGroup
			for index := range 4 * nodeCount {
				writers.Go(func() {
					for sequence := range 50 {
						switch api.CodeOf(realm[index%nodeCount].propose(fmt.Append(nil, index, sequence))) {
						case "":
							acknowledgedCount.Add(1)
						case api.CodeOutcomeUnknown:
							unknownCount.Add(1)
						}
					}
				})
			}
			writers.Wait()
			appliedCount := realm.requireEqualDigests(t).count
			require.Positive(t, acknowledgedCount.Load())
			require.GreaterOrEqual(t, appliedCount, acknowledgedCount.Load())
			require.LessOrEqual(t, appliedCount, acknowledgedCount.Load()+unknownCount.Load())
		})
	}
}

func TestUninitializedNodeRefusesRequests(t *testing.T) {
	realm := newTestRealm(t, 1, nil)
	realm.start(t)
	require.Equal(t, api.CodeUnavailable, api.CodeOf(realm[0].propose([]byte("a"))))
	require.ErrorContains(t, realm[0].ReadBarrier(t.Context()), "realmlog init")
	require.NoError(t, realm[0].Bootstrap(t.Context(), nil))
	require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(realm[0].Bootstrap(t.Context(), nil)))
}

func TestEveryInitialMemberInstallsTheInitialSnapshot(t *testing.T) {
	realm := newTestRealm(t, 3, nil)
	realm.start(t)
	require.NoError(t, realm[1].Bootstrap(t.Context(), binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, 70), 9)))
	require.Equal(t, digest{count: 70, hash: 9}, realm.requireEqualDigests(t))
}

func TestLargestCommandCommitsAndLargerIsRefused(t *testing.T) {
	realm := bootstrapTestRealm(t, 3, nil)
	follower := realm.excludeNode(realm.waitForLeader(t))[0]
	require.Equal(t, api.CodeTooLarge, api.CodeOf(follower.propose(make([]byte, core.MaxCommandBytes+1))))
	require.Zero(t, realm.requireEqualDigests(t).count)
	follower.commit(t, make([]byte, core.MaxCommandBytes))
	require.Positive(t, realm.requireEqualDigests(t).count)
}

func TestRestartOfAllNodesKeepsTheState(t *testing.T) {
	realm := bootstrapTestRealm(t, 3, useSmallLog)
	for index := range 100 {
		realm[index%3].commit(t, make([]byte, 10*index))
	}
	expected, bootEpoch := realm.requireEqualDigests(t), realm[0].Status().BootEpoch
	for _, node := range realm {
		node.stop()
		require.NoError(t, node.runErr)
		require.Equal(t, api.CodeUnavailable, api.CodeOf(node.propose(nil)))
		node.config.FS = node.config.FS.(*vfs.Memory).Crash(nil)
	}
	realm.start(t)
	require.Equal(t, expected, realm.requireEqualDigests(t))
	require.Equal(t, bootEpoch+1, realm[0].Status().BootEpoch)
}

func TestEmptyNodeInstallsASnapshot(t *testing.T) {
	realm := bootstrapTestRealm(t, 3, useSmallLog)
	realm[2].stop()
	for range 100 {
		realm[0].commit(t, []byte("a"))
	}
	realm[2].config.FS = vfs.NewMemory()
	realm[2].start(t)
	realm.requireEqualDigests(t)
	require.False(t, realm[2].Status().Damaged)
	realm[2].stop()
	require.Positive(t, realm[2].machine.installCount)
}

func TestLeadershipIsTransferred(t *testing.T) {
	realm := bootstrapTestRealm(t, 3, nil)
	leader := realm.waitForLeader(t)
	waitUntil(t, "the leader becomes a follower", func() bool {
		return leader.TransferLeadership(t.Context()) == nil && leader.Status().State == api.StateFollower
	})
	leader.commit(t, []byte("a"))
}

func TestLeaderIsReplacedThroughALearner(t *testing.T) {
	all := newTestRealm(t, 4, nil)
	initialMembers, added := all[:3], all[3]
	for _, node := range initialMembers {
		node.config.Members = node.config.Members[:3]
	}
	initialMembers.start(t)
	require.NoError(t, initialMembers[0].Bootstrap(t.Context(), nil))
	leader := initialMembers.waitForLeader(t)
	follower, member := initialMembers.excludeNode(leader)[0], added.config.Members[3]

	require.Equal(t, api.CodeInvalidArgument, api.CodeOf(follower.AddLearner(t.Context(), api.Member{Name: "a", PeerAddress: "host"})))
	require.Equal(t, api.CodeNotFound, api.CodeOf(follower.RemoveMember(t.Context(), member.Name)))
	require.NoError(t, follower.AddLearner(t.Context(), member))
	require.NoError(t, follower.AddLearner(t.Context(), member))
	require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(follower.PromoteLearner(t.Context(), member.Name)))
	added.start(t)
	waitUntil(t, "the learner is promoted", func() bool { return follower.PromoteLearner(t.Context(), member.Name) == nil })
	require.NoError(t, follower.RemoveMember(t.Context(), leader.config.Node))
	waitUntil(t, "the node learns of its removal", func() bool { return strings.Contains(leader.Status().Detail, "removed") })

	leader.stop()
	follower.stop()
	added.commit(t, []byte("a"))
	require.Len(t, added.Status().Members, 3)
}

func TestFailedSyncEndsTheNodeWithoutAcknowledging(t *testing.T) {
	node := bootstrapTestRealm(t, 1, nil)[0]
	var syncCount atomic.Int64
	node.commit(t, []byte("a"))
	node.config.FS.(*vfs.Memory).SetHook(func(operation vfs.Operation, _ string) error {
		if operation != vfs.OperationSync {
			return nil
		}
		syncCount.Add(1)
		return syscall.EIO
	})
	require.Equal(t, api.CodeOutcomeUnknown, api.CodeOf(node.propose([]byte("b"))))
	<-node.exited
	require.ErrorIs(t, node.runErr, syscall.EIO)
	require.EqualValues(t, 1, syncCount.Load())
}

func TestFullDiskRefusesAppendsServesReadsAndRecovers(t *testing.T) {
	node := bootstrapTestRealm(t, 1, useSmallLog)[0]
	memory := node.config.FS.(*vfs.Memory)
	memory.SetCapacity(memory.UsedBytes())
	node.Propose(&proposal{command: make([]byte, 64<<10), done: func(error) {}})
	waitUntil(t, "the status reports the full disk", func() bool { return strings.Contains(node.Status().Detail, "full") })
	require.Equal(t, api.CodeDiskFull, api.CodeOf(node.propose([]byte("refused"))))
	require.NoError(t, node.ReadBarrier(t.Context()))

	memory.SetCapacity(0)
	node.commit(t, []byte("a"))
	require.EqualValues(t, 2, node.machine.readDigest().count)
}

func TestOpenRefusesInvalidMembers(t *testing.T) {
	config := newTestRealm(t, 2, nil)[0].config
	config.Node = "other"
	_, err := consensus.Open(config)
	require.ErrorContains(t, err, `"other"`)
	config.Members = append(config.Members, config.Members[0])
	_, err = consensus.Open(config)
	require.ErrorContains(t, err, "twice")
}

func TestRealmOnRealDisksKeepsCommandsOfEverySizeAcrossARestart(t *testing.T) {
	realm := bootstrapTestRealm(t, 3, func(config *consensus.Config) { config.FS, config.Directory = &vfs.OS{}, t.TempDir() })
	for _, size := range []int{1, 100_000, 100_000, 100_000, 2, 2 << 20, 3, 4} {
		realm[size%3].commit(t, make([]byte, size))
	}
	expected := realm.requireEqualDigests(t)
	for _, node := range realm {
		node.stop()
		require.NoError(t, node.runErr)
	}
	realm.start(t)
	require.Equal(t, expected, realm.requireEqualDigests(t))
}

func TestFollowersApplyTheEndOfABurstWithoutARequest(t *testing.T) {
	realm := bootstrapTestRealm(t, 3, nil)
	leader := realm.waitForLeader(t)
	for index := range 20 {
		leader.commit(t, []byte{byte(index)})
	}
	for _, follower := range realm.excludeNode(leader) {
		waitUntil(t, "the follower has applied every command", func() bool { return follower.machine.readDigest() == leader.machine.readDigest() })
	}
}
