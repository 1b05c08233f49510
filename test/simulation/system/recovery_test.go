package system

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
	"github.com/kolvana/realmlog/test/simulation"
)

// moveLeadership requires that target is the leader or its only running follower.
func (r *realm) moveLeadership(target *simulation.Node) {
	r.waitUntil("node "+target.Name+" is the leader", func() bool {
		leader := r.FindLeader()
		if leader != nil && leader != target {
			leader.Step(func(c *core.Core) { c.TransferLeadership() })
		}
		return leader == target
	})
}

func TestLastCopyOfAMirrorSpreadsFromANodeThatTheLeaderDoesNotReach(t *testing.T) {
	f, site := bootstrapSite(t, *simulation.FirstSeed, 3)
	leader, bridge, holder := site.Nodes[0], site.Nodes[1], site.Nodes[2]
	bridge.CutPower()
	site.appendBlocks(1)
	f.uplinks[0].cut()

	// The holder helps the emptied leader to recover its Raft log, but cannot read its mirror.
	holder.FS.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationRead && strings.Contains(path, "/mirrors/") {
			return syscall.EIO
		}
		return nil
	})
	site.faults.LoseData(leader, func(node *simulation.Node) error {
		node.FS = vfs.NewMemory()
		return nil
	})
	leader.Repair()
	bridge.Start()
	site.WaitUntilServing(recoveryTimeout, site.Nodes)
	holder.CutPower()
	site.moveLeadership(leader)
	f.RunFor(2 * plan.ReportTimeout)
	require.Less(t, site.servers[bridge].ReadablePosition("hq"), site.watermarks["hq"])

	site.Partition([]*simulation.Node{leader}, []*simulation.Node{holder})
	holder.Repair()
	site.requireReplay(recoveryTimeout, f.mapEnds(site.findVisibleEnd), bridge)
}

func TestFreedSpaceCountsOnANodeThatAFullLeaderDoesNotReach(t *testing.T) {
	_, site := bootstrapSite(t, *simulation.FirstSeed, 3)
	leader := site.FindLeader()
	follower := simulation.ExcludeNodes(site.Nodes, leader)[0]
	for index, node := range []*simulation.Node{follower, leader} {
		node.FS.SetCapacity(node.FS.UsedBytes() + reserveBytes/2)
		site.waitUntil("the full disk is recorded", func() bool { return len(site.servers[leader].View().FullNodes()) > index })
	}
	follower.Kill()
	site.moveLeadership(leader)
	site.Partition([]*simulation.Node{leader}, []*simulation.Node{follower})
	follower.Repair()
	site.requireAppend(0)
}

func TestLogFetchedBeforeAFailedSyncIsDurableAfterTheNextBoot(t *testing.T) {
	const tailPath = storeDirectory + "/own/tail"
	_, site := bootstrapSite(t, *simulation.FirstSeed, 3)
	for range 3 * site.Config.CheckpointEntries {
		site.requireAppend(0)
	}
	victim := simulation.ExcludeNodes(site.Nodes, site.FindLeader())[0]
	victim.Kill()
	require.NoError(t, victim.FS.Remove(tailPath))
	// A further checkpoint would sync the log.
	victim.DataLost, victim.Config.CheckpointEntries = true, 1000
	victim.Start()
	victim.FS.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationSync && path == tailPath {
			return syscall.EIO
		}
		return nil
	})
	site.waitUntil("the failed fsync ends the process", func() bool { return !victim.IsRunning() })
	victim.Repair()
	site.WaitUntilServing(recoveryTimeout, site.Nodes)

	victim.Kill()
	victim.FS = victim.FS.Crash(nil)
	victim.Start()
	require.False(t, victim.Status().Damaged)
}

func TestDamagedBlockAcrossTheWatermarkIsFetchedAgainWhileCutOff(t *testing.T) {
	f, site := bootstrapSite(t, *simulation.FirstSeed, 3)
	headquarters, holder := f.realms[0], site.Nodes[0]
	headquarters.requireAppend(0)
	site.requireReplay(recoveryTimeout, f.mapEnds(site.findCommittedEnd), site.Nodes...)
	f.uplinks[0].cut()
	f.RunFor(time.Minute)

	// Only holder has received the end of the block that contains the watermark.
	headquarters.requireAppend(blockBytes)
	source := headquarters.servers[headquarters.Nodes[0]].OwnLog()
	log, err := site.servers[holder].MirrorLog("hq")
	require.NoError(t, err)
	require.NoError(t, machinetest.CopyLog(source.EventLog(), log, source.End()))
	_, err = log.Sync()
	require.NoError(t, err)
	eventlogtest.FlipBit(t, holder.FS, storeDirectory+"/mirrors/hq.0/00000000000000000001.seg", 100)
	require.NotEmpty(t, eventlogtest.FindDamage(t, log.EventLog()))

	site.waitUntil("the mirror is whole", func() bool { return site.servers[holder].View().CheckMirrorsCaughtUp() == nil })
	site.requireReplay(recoveryTimeout, f.mapEnds(site.findVisibleEnd), holder)
}

func TestAMajorityOfSalvagesHasEveryAcknowledgedAppend(t *testing.T) {
	// Whether a node has stored the commit of the append depends on the seed. Most seeds need the uncommitted entries of a majority.
	maxUncommittedCount := 0
	for offset := range uint64(10) {
		committedCount, uncommittedCount := countSalvagesWithTheLastAppend(t, *simulation.FirstSeed+offset)
		require.GreaterOrEqual(t, committedCount+uncommittedCount, 2)
		maxUncommittedCount = max(maxUncommittedCount, uncommittedCount)
	}
	require.GreaterOrEqual(t, maxUncommittedCount, 2)
}

func countSalvagesWithTheLastAppend(t *testing.T, seed uint64) (committedCount, uncommittedCount int) {
	f, site := bootstrapSite(t, seed, 3)
	site.requireAppend(0)
	appends, isAcknowledged := site.newAppend(0), false
	site.retryAppend(appends, func(err error) { isAcknowledged = err == nil })
	require.True(t, f.RunUntil(recoveryTimeout, func() bool { return isAcknowledged }))
	for _, node := range site.Nodes {
		node.CutPower()
	}
	for _, node := range site.Nodes {
		node.Start()
		f.RunFor(time.Second)
		view := site.servers[node].View()
		node.Step(func(c *core.Core) {
			uncommitted, err := view.ListUncommittedEvents(view.Position(), c.ListUnappliedEntries())
			require.NoError(t, err)
			committed, err := view.ReadEvents(api.ReadEventsRequest{Realm: site.name, Backward: true, Limit: 1, Stale: true})
			require.NoError(t, err)
			if count := len(uncommitted); count > 0 && uncommitted[count-1].ID == appends[0].Events[0].ID {
				uncommittedCount++
			} else if len(committed.Events) > 0 && committed.Events[0].ID == appends[0].Events[0].ID {
				committedCount++
			}
		})
		node.Kill()
	}
	return committedCount, uncommittedCount
}
