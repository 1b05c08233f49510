package system

import (
	"cmp"
	"errors"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/test/simulation"
)

// bootstrapSite returns a site of nodeCount nodes with frequent checkpoints. It mirrors a headquarters of one node.
func bootstrapSite(t *testing.T, seed uint64, nodeCount int) (*fleet, *realm) {
	f := newFleet(t, seed)
	headquarters, site := f.addRealm("hq", 1), f.addRealm("site", nodeCount)
	site.Config.CheckpointEntries, site.minFreeBytes = 8, reserveBytes
	site.resources.SegmentBytes, site.resources.Index.MemtableEvents = 1, 8
	for _, node := range site.Nodes {
		node.Config.CheckpointEntries = site.Config.CheckpointEntries
	}
	f.uplinkNetwork.Latency = time.Millisecond
	f.addUplink(site, headquarters)
	f.bootstrapRealms()
	return f, site
}

// appendBlocks makes each realm seal blockCount blocks, and runs until a node of r has mirrored them.
func (r *realm) appendBlocks(blockCount int) {
	for range blockCount {
		for _, dataBytes := range []int{0, 3000, 0, blockBytes, 0, 3000} {
			for _, origin := range r.fleet.realms {
				origin.requireAppend(dataBytes)
			}
		}
	}
	r.requireReplay(recoveryTimeout, r.fleet.mapEnds(r.findCommittedEnd), r.Nodes...)
}

// requireRecovery cuts the uplink and the power of r. Then survivors alone must
// accept an append, and each must replay all that the realm has shown.
func (r *realm) requireRecovery(survivors ...*simulation.Node) {
	r.fleet.uplinks[0].cut()
	simulation.CutPower(r.Nodes...)
	simulation.StartNodes(survivors...)
	r.requireAppend(0)
	ends := r.fleet.mapEnds(r.findVisibleEnd)
	for _, node := range survivors {
		r.requireReplay(recoveryTimeout, ends, node)
	}
}

func TestThreeNodesKeepEverythingAfterPowerLossOnAllFive(t *testing.T) {
	simulation.RunSeeds(t, 30, func(t *testing.T, seed uint64) {
		f, site := bootstrapSite(t, seed, 5)
		f.startInEachRealm(func(r *realm) func() { return f.Repeat(10*time.Millisecond, r.sendRequest) })
		f.RunFor(time.Second + f.DrawDuration(time.Second))
		isAcknowledged := false
		site.retryAppend(site.newAppend(0), func(err error) { isAcknowledged = err == nil })
		site.Require(recoveryTimeout, "availability: an append is acknowledged", func() bool { return isAcknowledged })
		site.requireRecovery(simulation.DrawItems(f.Scheduler, 3, site.Nodes)...)
		require.Positive(t, site.watermarks["hq"])
	})
}

// failEachChange repeats a run, in which the first, then the second and each further
// change of the victim's disk returns failure. The changes count from the call of armFailure.
func failEachChange(t *testing.T, nodeCount int, failure error, run func(site *realm, victim *simulation.Node, armFailure func())) map[string]int {
	t.Parallel()
	failedChanges := map[string]int{}
	for skipCount, hasFailed := 0, true; hasFailed; skipCount++ {
		f, site := bootstrapSite(t, *simulation.FirstSeed, nodeCount)
		victim, changeCount := site.Nodes[nodeCount-1], 0
		hook := func(operation vfs.Operation, path string) error {
			if operation == vfs.OperationRead {
				return nil
			}
			changeCount++
			if changeCount == skipCount+1 {
				failedChanges[string(operation)+filepath.Ext(path)]++
			}
			switch {
			case changeCount > skipCount && errors.Is(failure, simulation.ErrPowerLoss):
				return victim.StartPowerLoss()
			case changeCount == skipCount+1:
				return failure
			}
			return nil
		}
		run(site, victim, func() {
			victim.FS.SetHook(hook)
			f.Repeat(100*time.Millisecond, victim.Start)
		})
		site.requireReplay(recoveryTimeout, f.mapEnds(site.findVisibleEnd), victim)
		hasFailed = changeCount > skipCount
		site.requireRecovery(site.Nodes...)
	}
	// An open WAL file has the name under which it was created.
	for _, change := range []string{"write.free", "sync.free", "write.seg", "sync.seg", "write", "sync", "syncdir"} {
		require.Contains(t, failedChanges, change)
	}
	return failedChanges
}

var diskFailures = map[string]error{"power loss": simulation.ErrPowerLoss, "EIO": syscall.EIO}

func TestSoleNodeSurvivesAFailureOfEachDiskOperation(t *testing.T) {
	for name, failure := range diskFailures {
		t.Run(name, func(t *testing.T) {
			failedChanges := failEachChange(t, 1, failure, func(site *realm, _ *simulation.Node, armFailure func()) {
				armFailure()
				site.appendBlocks(2)
			})
			require.Subset(t, failedChanges, []string{"rename.wal", "remove.wal", "rename.run"})
		})
	}
}

func TestSnapshotInstallSurvivesAFailureOfEachDiskOperation(t *testing.T) {
	for name, failure := range diskFailures {
		t.Run(name, func(t *testing.T) {
			var counts map[string]int
			failEachChange(t, 3, failure, func(site *realm, victim *simulation.Node, armFailure func()) {
				victim.CutPower()
				site.appendBlocks(2)
				armFailure()
				counts = site.fleet.counts
			})
			require.Positive(t, counts["installed_snapshots"])
		})
	}
}

func TestFullDisksRefuseAppendsServeReadsAndNeedOnlyFreeSpace(t *testing.T) {
	simulation.RunSeeds(t, 4, func(t *testing.T, seed uint64) {
		f, site := bootstrapSite(t, seed, 5)
		site.appendBlocks(1)
		for _, node := range simulation.DrawItems(f.Scheduler, 3+f.Random.IntN(3), site.Nodes) {
			node.FS.SetCapacity(node.FS.UsedBytes() + reserveBytes + 20<<10)
		}
		stopLoad := f.Repeat(20*time.Millisecond, func() { site.sendAppend(site.newAppend(3000), clientTimeout, ignoreAnswer) })
		f.RunFor(15 * time.Second)

		clear(f.counts)
		end := site.history.end()
		for _, node := range site.Nodes {
			for range 10 {
				site.servers[node].startRead(site)
			}
		}
		f.RunFor(time.Second)
		require.Equal(t, end, site.history.end())
		require.Positive(t, f.counts["append/disk_full"])
		require.Equal(t, 10*len(site.Nodes), f.counts["read/stale=false/remote=false"]+f.counts["read/stale=true/remote=false"])

		stopLoad()
		for _, node := range site.Nodes {
			node.FS.SetCapacity(0)
		}
		site.appendBlocks(1)
		for _, node := range site.Nodes {
			site.requireReplay(recoveryTimeout, f.mapEnds(site.findVisibleEnd), node)
			require.Equal(t, 1, node.BootCount)
		}
	})
}

func TestLoneSurvivorOfAnIdleRealmShowsEveryAcknowledgedEvent(t *testing.T) {
	f, site := bootstrapSite(t, *simulation.FirstSeed, 3)
	f.uplinks[0].cut()
	site.requireAppend(0)
	f.RunFor(4 * time.Second)
	for _, survivor := range site.Nodes {
		simulation.CutPower(site.Nodes...)
		survivor.Start()
		site.requireReplay(time.Second, f.mapEnds(site.findVisibleEnd), survivor)
	}
}

func TestNodeBootsAndCatchesUpWithAnUnreadableSectorInAnyFile(t *testing.T) {
	stopVictim := func(t *testing.T) (*realm, *simulation.Node) {
		_, site := bootstrapSite(t, *simulation.FirstSeed, 3)
		site.appendBlocks(2)
		site.Nodes[2].CutPower()
		return site, site.Nodes[2]
	}
	_, model := stopVictim(t)
	var suffixes []string
	for _, path := range simulation.ListFiles(model.FS, "/") {
		suffixes = append(suffixes, cmp.Or(filepath.Ext(path), filepath.Base(path)))
		t.Run(path, func(t *testing.T) {
			t.Parallel()
			site, victim := stopVictim(t)
			content, err := vfs.ReadFile(victim.FS, path)
			require.NoError(t, err)
			require.NoError(t, victim.FS.MarkUnreadable(path, int64(len(content)/2)))
			victim.DataLost = true
			victim.DataLossCount++
			victim.Start()
			require.True(t, victim.IsRunning())
			site.repairNodes()
			site.appendBlocks(1)
			site.requireReplay(recoveryTimeout, site.fleet.mapEnds(site.findVisibleEnd), victim)
			require.Equal(t, 2, victim.BootCount)
			site.requireRecovery(site.Nodes[1:]...)
		})
	}
	require.Subset(t, suffixes, []string{".wal", "identity", "tail", ".seg", ".idx", ".run"})
}
