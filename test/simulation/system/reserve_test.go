package system

import (
	"testing"
	"time"

	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/test/simulation"
)

func TestKnownIssueNodeBelowItsReserveServesReadsOfMirrors(t *testing.T) {
	f, site := bootstrapSite(t, *simulation.FirstSeed, 3)
	headquarters, leader := f.realms[0], site.FindLeader()
	follower := simulation.ExcludeNodes(site.Nodes, leader)[0]
	follower.FS.SetCapacity(follower.FS.UsedBytes() + reserveBytes/2)
	site.waitUntil("the full disk is recorded", func() bool { return len(site.servers[leader].View().FullNodes()) > 0 })
	headquarters.requireAppend(0)
	ends := f.mapEnds(site.findCommittedEnd)
	site.requireReplay(recoveryTimeout, ends, leader)
	f.RunFor(time.Minute)
	knownissue.ExpectFailure(t, site.servers[follower].replaysEverything(ends), "the node copies no mirror, so it refuses reads that include one")
	follower.Repair()
	site.requireReplay(recoveryTimeout, ends, follower)
}
