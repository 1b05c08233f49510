package simulation_test

import (
	"testing"
	"time"

	"github.com/kolvana/realmlog/internal/vfs"
	"github.com/kolvana/realmlog/test/simulation"
)

// Independent random faults rarely leave several faults on each node of a running minority. Here every seed does.
func TestMajorityProgressesBesideAFaultyMinority(t *testing.T) {
	simulation.RunSeeds(t, 200, func(t *testing.T, seed uint64) {
		r := &randomRun{realmTest: newRealmTest(t, seed)}
		r.members = r.foundRealm(simulation.DrawItem(r.Scheduler, 3, 4, 5, 5, 5, 5, 7))
		r.realm.Network.DrawConditions()
		minority := simulation.DrawItems(r.Scheduler, (len(r.members)-1)/2, r.members[:len(r.members)/2+1])
		r.Repeat(200*time.Millisecond, r.sendRequests)
		for _, node := range minority {
			r.After(r.DrawDuration(time.Second), func() { r.injectLinkFaults(node) })
			r.After(r.DrawDuration(3*time.Second), func() { r.injectDiskFault(node) })
		}
		for _, node := range simulation.DrawItems(r.Scheduler, r.Random.IntN(len(r.members)+1), r.members) {
			r.After(r.DrawDuration(3*time.Second), func() {
				node.CutPower()
				node.Start()
			})
		}
		r.RunFor(3 * time.Second)
		r.requireLargeProposal()
	})
}

func (r *randomRun) injectLinkFaults(node *simulation.Node) {
	for _, other := range simulation.DrawItems(r.Scheduler, r.Random.IntN(len(r.members)), simulation.ExcludeNodes(r.members, node)) {
		simulation.DrawItem(r.Scheduler,
			func() { r.cutLinks(node, other) },
			func() { r.realm.Network.Block(node.Name, other.Name) },
			func() { r.realm.Network.Block(other.Name, node.Name) },
			func() { r.dropLargeMessages(node, other) },
			func() { r.dropLargeMessages(other, node) },
		)()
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
