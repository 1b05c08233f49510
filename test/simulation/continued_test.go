package simulation_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consensus/wire"
	"github.com/kolvana/realmlog/test/simulation"
)

// restartInProcess restarts node as a promotion does.
func restartInProcess(node *simulation.Node) {
	if !node.IsResponsive() {
		return
	}
	node.Config.IsContinued = node.Status().Confirmed && !node.DataLost
	node.Kill()
	node.Start()
	node.Config.IsContinued = false
}

func TestContinuedNodesDoNotAwaitAnAbsentMinority(t *testing.T) {
	simulation.RunSeeds(t, 20, func(t *testing.T, seed uint64) {
		r := newRealmTest(t, seed)
		members := r.bootstrapRealm(5)
		simulation.CutPower(members[3:]...)
		r.waitUntilServing(members[:3]...)
		for _, node := range members[:3] {
			restartInProcess(node)
		}
		start := r.Now()
		r.waitUntilServing(members[:3]...)
		require.Less(t, r.Now()-start, 3*time.Second)
	})
}

func TestContinuedRestartsAmongRandomFaults(t *testing.T) {
	simulation.RunSeeds(t, 50, func(t *testing.T, seed uint64) {
		r := &randomRun{realmTest: newRealmTest(t, seed)}
		r.members = r.bootstrapRealm(simulation.DrawItem(r.Scheduler, 3, 5))
		r.faults = &simulation.Faults{Realm: r.realm, MaxLossCount: (len(r.members) - 1) / 2}
		stopLoad := r.Repeat(50*time.Millisecond, r.sendRequests)
		stopRestarts := r.Repeat(time.Second, func() {
			for _, node := range simulation.DrawItems(r.Scheduler, r.Random.IntN(len(r.members)+1), r.members) {
				restartInProcess(node)
			}
		})
		r.runAnyFaults()
		stopRestarts()
		r.requireProgressOfMajority()
		stopLoad()
		r.requireConvergence()
	})
}

func TestContinuedNodeIsNotElectedByARolledBackVoter(t *testing.T) {
	simulation.RunSeeds(t, 20, func(t *testing.T, seed uint64) {
		r := newRealmTest(t, seed)
		members := r.bootstrapRealm(3)
		intact, rolledBack, lagging := members[0], members[1], members[2]
		image := rolledBack.FS.Clone()
		r.isolateGroup(lagging)
		r.commit(intact)

		// Only intact still has that entry. It answers probes, so it is not absent.
		r.realm.Intercept = func(from, _ *simulation.Node, message wire.Message, _ func()) bool {
			return message.Raft != nil && from == intact
		}
		// The restart of intact discards the disk version that would reveal the rollback.
		rolledBack.CutPower()
		intact.Kill()
		intact.Start()
		restartOnDisk(rolledBack, image)
		r.realm.Network.Heal()
		r.RunFor(2 * time.Second)
		restartInProcess(lagging)
		r.RunFor(2 * gracePeriod)
		require.NotEqual(t, api.StateLeader, lagging.Status().State)

		r.realm.Intercept = nil
		r.requireWholeHistory(members...)
	})
}
