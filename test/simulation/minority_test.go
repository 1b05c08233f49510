package simulation_test

import (
	"testing"
	"time"

	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/test/simulation"
)

// Independent random faults rarely leave several faults on each node of a running minority. Here every seed does.
func TestMajorityProgressesBesideAFaultyMinority(t *testing.T) {
	simulation.RunSeeds(t, 200, func(t *testing.T, seed uint64) {
		r := &randomRun{realmTest: newRealmTest(t, seed)}
		r.members = r.bootstrapRealm(simulation.DrawItem(r.Scheduler, 3, 4, 5, 5, 5, 5, 7))
		r.realm.Network.DrawConditions()
		minority := simulation.DrawItems(r.Scheduler, (len(r.members)-1)/2, r.members[:len(r.members)/2+1])
		// One node of a bare majority bridges the two sides.
		separated := simulation.DrawItems(r.Scheduler, len(r.members)/2, simulation.ExcludeNodes(r.members, minority...))
		r.Repeat(200*time.Millisecond, r.sendRequests)
		for _, node := range minority {
			r.After(r.DrawDuration(time.Second), func() { r.injectLinkFaults(node, separated) })
			r.After(r.DrawDuration(3*time.Second), func() { r.injectDiskFault(node) })
		}
		for _, node := range simulation.DrawItems(r.Scheduler, r.Random.IntN(len(r.members)+1), r.members) {
			r.After(r.DrawDuration(3*time.Second), func() {
				node.CutPower()
				node.Start()
			})
		}
		r.RunFor(3*time.Second + r.DrawDuration(10*time.Second))
		r.requireLargeProposal()
	})
}

func (r *randomRun) injectLinkFaults(node *simulation.Node, others []*simulation.Node) {
	cutLink := func(other *simulation.Node) { r.cutLinks(node, other) }
	inject := simulation.DrawItem(r.Scheduler, cutLink, cutLink,
		func(other *simulation.Node) { r.realm.Network.Block(node.Name, other.Name) },
		func(other *simulation.Node) { r.realm.Network.Block(other.Name, node.Name) },
		func(other *simulation.Node) { r.dropLargeMessages(node, other) },
		func(other *simulation.Node) { r.dropLargeMessages(other, node) },
	)
	if r.DrawBool(0.25) {
		r.dropLargeMessages(node, r.members...)
	}
	for _, other := range others {
		inject(other)
	}
}

func (r *randomRun) injectDiskFault(node *simulation.Node) {
	simulation.DrawItem(r.Scheduler,
		func() {},
		node.RefuseWrites,
		func() { node.SyncLatency = simulation.DrawItem(r.Scheduler, r.DrawDuration(8*time.Second), time.Hour) },
		func() { restartOnDisk(node, vfs.NewMemory()) },
	)()
}
