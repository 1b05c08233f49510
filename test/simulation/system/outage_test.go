package system

import (
	"testing"
	"time"

	"github.com/kolvana/realmlog/test/simulation"
)

func TestRandomFaultsCombineAbsentNodesWithDamage(t *testing.T) {
	simulation.RunSeeds(t, 8, func(t *testing.T, seed uint64) {
		f, site := bootstrapSite(t, seed, 5)
		stopLoad := f.startInEachRealm(func(r *realm) func() { return f.Repeat(100*time.Millisecond, r.sendRequest) })
		damageStore := func(node *simulation.Node) error {
			site.damagedNodes[node] = true
			return site.damageStore(node)
		}
		for range 2 {
			f.RunFor(time.Second)
			site.faults.RunOutageWithDamage(site.Nodes, damageStore, damageStore)
			site.repairNodes()
		}
		site.WaitUntilServing(recoveryTimeout, site.faults.RunHarmlessOutage(site.Nodes))
		stopLoad()
		f.requireConvergence()
	})
}
