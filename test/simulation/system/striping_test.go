package system

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/log/placement"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/test/simulation"
)

// varyLoads makes all nodes saturated, at speeds that change every two seconds. Simulated work takes no time, so nothing else would move a backlog.
func (r *realm) varyLoads() {
	r.loads = map[*simulation.Node]plan.LoadReport{}
	r.fleet.Repeat(2*time.Second, func() {
		for _, node := range r.Nodes {
			r.loads[node] = plan.LoadReport{BytesPerCoreSecond: simulation.DrawItem[uint64](r.fleet.Scheduler, 1, 10, 1000), UsedMillicores: 1000, AllowedMillicores: 1000}
		}
	})
}

func TestStripedMirrorsSurviveRandomFaults(t *testing.T) {
	simulation.RunSeeds(t, 4, func(t *testing.T, seed uint64) {
		f := newFleet(t, seed)
		f.drawPlacedTopology().varyLoads()
		f.runFaultPhases()
	})
}

func TestStripedMirrorsSurviveTwoLossesDuringAMove(t *testing.T) {
	simulation.RunSeeds(t, 4, func(t *testing.T, seed uint64) {
		f := newFleet(t, seed)
		r := f.addPlacedRealms(5 + simulation.DrawItem(f.Scheduler, 0, 2))
		r.minPlacedEvents, r.storageNodeCount, r.faults.MaxLossCount = 1, len(r.Nodes)-5, 2
		for index := r.countVoters(); index < len(r.Nodes); index++ {
			r.Nodes[index].Config.Members[index].Storage = true
		}
		r.varyLoads()
		f.bootstrapRealms()
		stopLoad := f.startInEachRealm(func(r *realm) func() { return f.Repeat(50*time.Millisecond, r.sendRequest) })

		// Without striping, a copyset of healthy nodes changes at most once.
		var moving []string
		for deadline := f.Now() + 90*time.Second; moving == nil; f.RunFor(5 * time.Millisecond) {
			require.Less(t, f.Now(), deadline, "no mirror has started its third copyset")
			for _, origin := range r.servers[r.Nodes[0]].Origins() {
				if next := origin.Placement.Next; next != nil && origin.Placement.Epoch >= 3 {
					open := origin.Placement.FindSegment(origin.Watermark.Position, origin.Watermark)
					moving = slices.Compact(slices.Sorted(slices.Values(slices.Concat(open.Nodes, next.Nodes))))
				}
			}
		}
		f.RunFor(f.DrawDuration(200 * time.Millisecond))
		stopLoad()
		for _, u := range f.uplinks {
			u.cut()
		}
		var lost []*simulation.Node
		for _, name := range simulation.DrawItems(f.Scheduler, placement.CopyCount-1, moving) {
			lost = append(lost, r.FindNode(name))
		}
		simulation.CutPower(r.Nodes...)
		survivors := simulation.ExcludeNodes(r.Nodes, lost...)
		f.Repeat(time.Second, func() { simulation.StartNodes(survivors...) })
		for _, node := range survivors {
			r.requireReplay(recoveryTimeout, f.mapEnds(r.findVisibleEnd), node)
		}
	})
}
