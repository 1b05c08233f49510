package system

import (
	"slices"
	"testing"
	"time"

	"github.com/kolvana/realmlog/internal/base/knownissue"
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
	faults := map[string]func(hq *realm, carrier *simulation.Node){
		"stalled disk": func(_ *realm, carrier *simulation.Node) { carrier.SyncLatency = time.Hour },
		"reaches only the leader": func(hq *realm, carrier *simulation.Node) {
			hq.Partition([]*simulation.Node{carrier}, simulation.ExcludeNodes(hq.Nodes, carrier, hq.FindLeader()))
		},
		"sends only small messages": func(hq *realm, carrier *simulation.Node) {
			for _, peer := range simulation.ExcludeNodes(hq.Nodes, carrier) {
				hq.Network.LimitSize(carrier.Name, peer.Name, 250)
			}
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, *simulation.FirstSeed)
			hq, origin := f.addRealm("hq", 5), f.addRealm("site", 1)
			f.addUplink(origin, hq)
			f.bootstrapRealms()
			carrier := hq.findFollowingCarrier()
			injectFault(hq, carrier)
			for range 20 {
				origin.requireAppend(4000)
			}
			hq.requireAppend(0)
			hq.requireReplay(time.Minute, f.mapEnds(hq.findCommittedEnd), simulation.ExcludeNodes(hq.Nodes, carrier)...)
			hq.waitWithTimeout(time.Minute, "another node has a link", func() bool {
				return slices.ContainsFunc(hq.Nodes, func(node *simulation.Node) bool { return node != carrier && len(hq.servers[node].shipper.links) > 0 })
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

func TestKnownIssueRestartedNodeWithoutAMajorityShipsItsLog(t *testing.T) {
	f, site := bootstrapSite(t, *simulation.FirstSeed, 3)
	headquarters := f.realms[0]
	f.uplinks[0].cut()
	site.requireAppend(0)
	f.RunFor(5 * time.Second)
	simulation.CutPower(site.Nodes...)
	site.Nodes[0].Start()
	f.uplinks[0].heal()
	f.RunFor(time.Minute)
	knownissue.ExpectFailure(t, headquarters.findVisibleEnd(site) == site.history.end(), "a node ships nothing until a majority has confirmed its disk")
}
