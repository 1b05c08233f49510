package system

import (
	"slices"
	"testing"
	"time"

	"github.com/kolvana/realmlog/test/simulation"
)

// findCarrier waits until exactly one node has a link.
func (r *realm) findCarrier() *simulation.Node {
	var carriers []*simulation.Node
	r.waitUntil("one node carries the link", func() bool {
		carriers = slices.DeleteFunc(slices.Clone(r.Nodes), func(node *simulation.Node) bool {
			return !node.IsRunning() || len(r.servers[node].shipper.links) == 0
		})
		return len(carriers) == 1
	})
	return carriers[0]
}

// findFollowingCarrier returns the node with the link, once another node leads.
func (r *realm) findFollowingCarrier() *simulation.Node {
	r.fleet.RunFor(5 * time.Second)
	carrier := r.findCarrier()
	r.moveLeadership(simulation.ExcludeNodes(r.Nodes, carrier)[0])
	r.fleet.RunFor(5 * time.Second)
	return r.findCarrier()
}

func TestLinkLeavesAFollowerThatCannotCommitWhatItReceives(t *testing.T) {
	faults := map[string]func(site *realm, carrier *simulation.Node){
		"stalled disk": func(_ *realm, carrier *simulation.Node) { carrier.SyncLatency = time.Hour },
		"reaches only the leader": func(site *realm, carrier *simulation.Node) {
			site.Partition([]*simulation.Node{carrier}, simulation.ExcludeNodes(site.Nodes, carrier, site.FindLeader()))
		},
		"sends only small messages": func(site *realm, carrier *simulation.Node) {
			for _, peer := range simulation.ExcludeNodes(site.Nodes, carrier) {
				site.Network.LimitSize(carrier.Name, peer.Name, 1400)
			}
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			f, site := bootstrapSite(t, *simulation.FirstSeed, 5)
			carrier := site.findFollowingCarrier()
			injectFault(site, carrier)
			f.realms[0].requireAppend(4000)
			site.requireAppend(0)
			site.requireReplay(time.Minute, f.mapEnds(site.findCommittedEnd), simulation.ExcludeNodes(site.Nodes, carrier)...)
			site.waitWithTimeout(time.Minute, "another node has a link", func() bool {
				return slices.ContainsFunc(site.Nodes, func(node *simulation.Node) bool { return node != carrier && len(site.servers[node].shipper.links) > 0 })
			})
		})
	}
}

func TestSiteWithoutAMajorityShipsItsLongestLog(t *testing.T) {
	f, site := bootstrapSite(t, *simulation.FirstSeed, 5)
	headquarters, lagging := f.realms[0], site.findFollowingCarrier()
	others := simulation.ExcludeNodes(site.Nodes, lagging)
	current := simulation.ExcludeNodes(others, site.FindLeader())[0]
	f.uplinks[0].cut()
	site.Partition([]*simulation.Node{lagging}, others)
	site.requireAppend(0)
	site.requireReplay(recoveryTimeout, f.mapEnds(site.findCommittedEnd), current)
	simulation.CutPower(simulation.ExcludeNodes(others, current)...)
	f.RunFor(time.Minute)

	// The lagging node wins the race for the link.
	f.uplinks[0].heal()
	f.uplinkNetwork.Block(current.Name, headquarters.Nodes[0].Name)
	site.Network.Heal()
	site.findCarrier()
	f.RunFor(5 * time.Second)
	f.uplinks[0].heal()
	headquarters.requireReplay(time.Minute, f.mapEnds(headquarters.findCommittedEnd), headquarters.Nodes...)
}
