package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/memory"
	"github.com/kolvana/realmlog/test/simulation"
)

const budgetCommandBytes = 300 << 10

func newRealmWithBudget(t *testing.T, budget memory.Budget) (*realmTest, []*simulation.Node) {
	r := newRealmTest(t, *simulation.FirstSeed)
	r.realm.Config.Memory = budget
	return r, r.bootstrapRealm(5)
}

func TestBurstsOfAllFollowersFitTheMemoryOfTheLeader(t *testing.T) {
	budget := memory.DivideMemory(memory.MinHeapBytes, false)
	// A follower's part holds one batch, so the network cannot reorder them.
	budget[memory.ForwardedBatches], budget[memory.UncommittedEntries] = 2<<20, 1<<20
	r, nodes := newRealmWithBudget(t, budget)
	nodes[0].Pause()
	var burst []*proposal
	for _, follower := range nodes[1:] {
		for range budget[memory.ForwardedBatches] / budgetCommandBytes {
			burst = append(burst, r.propose(follower, budgetCommandBytes))
		}
	}
	r.RunFor(50 * time.Millisecond)
	nodes[0].Resume()
	r.waitUntil(recoveryTimeout, "all proposals end", func() bool {
		return !slices.ContainsFunc(burst, func(sent *proposal) bool { return !sent.resolved })
	})
	for _, sent := range burst {
		require.NoError(t, sent.err)
	}
	// A batch that the leader has dropped commits after later ones of its follower.
	lastIDs := map[*simulation.Node]uint64{}
	for _, entry := range r.history {
		for _, id := range entry.proposalIDs {
			require.GreaterOrEqual(t, id, lastIDs[r.proposals[id].node])
			lastIDs[r.proposals[id].node] = id
		}
	}
}

func TestRunningLeaderDropsNoBatchOfABurst(t *testing.T) {
	budget := memory.DivideMemory(memory.MinHeapBytes, false)
	budget[memory.ForwardedBatches], budget[memory.UncommittedEntries] = 4<<20, 1<<20
	r, nodes := newRealmWithBudget(t, budget)
	var burst []*proposal
	for _, follower := range nodes[1:] {
		for range budget[memory.ForwardedBatches] / budgetCommandBytes {
			burst = append(burst, r.propose(follower, budgetCommandBytes))
		}
	}
	// A follower detects a batch that the leader has dropped only after 500 ms.
	r.waitUntil(490*time.Millisecond, "all proposals end", func() bool {
		return !slices.ContainsFunc(burst, func(sent *proposal) bool { return !sent.resolved })
	})
	for _, sent := range burst {
		require.NoError(t, sent.err)
	}
}

func TestLogKeepsToItsMemoryBudgetWhileAFollowerLags(t *testing.T) {
	budget := memory.DivideMemory(memory.MinHeapBytes, false)
	r, nodes := newRealmWithBudget(t, budget)
	maxLogBytes := memory.RaftCheckpointsPerLog*budget[memory.RaftCheckpoint] + budget[memory.RaftBacklog] + budget[memory.UncommittedEntries]
	nodes[4].Pause()
	for range 2 * maxLogBytes / budgetCommandBytes {
		require.NoError(t, r.awaitOutcome(nodes[1], budgetCommandBytes))
		for _, node := range nodes {
			require.LessOrEqual(t, node.Status().LogBytes, maxLogBytes)
		}
	}
	nodes[4].Resume()
	r.realm.WaitUntilServing(recoveryTimeout, nodes)
}

func TestFollowerRepeatsALostBurstWithoutFurtherProposals(t *testing.T) {
	r, leader, follower, _, _, _ := bootstrapFiveNodes(t)
	r.realm.Network.Block(follower.Name, leader.Name)
	var last *proposal
	for range 10 {
		last = r.propose(follower, budgetCommandBytes)
	}
	r.RunFor(50 * time.Millisecond)
	r.realm.Network.Heal()
	r.waitUntil(recoveryTimeout, "the last proposal ends", func() bool { return last.resolved })
	require.NoError(t, last.err)
}
