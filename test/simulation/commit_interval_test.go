package simulation_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/test/simulation"
)

const commitInterval = 20 * time.Millisecond

func TestCommitIntervalBoundsTheEntryRateAndTheLatency(t *testing.T) {
	r := newRealmTest(t, 1)
	r.realm.Config.CommitInterval = commitInterval
	nodes := r.bootstrapRealm(5)
	idleLatency := r.commit(nodes[0])
	require.Less(t, idleLatency, commitInterval/2, "the first append after a pause does not wait")
	for _, node := range nodes[:2] {
		for range 20 {
			latency := r.commit(node)
			require.Greater(t, latency, commitInterval/2)
			require.Less(t, latency, 3*commitInterval/2, "the end of the interval sets the timer")
		}
	}
}

func TestConsensusWithACommitIntervalSurvivesRandomFaults(t *testing.T) {
	simulation.RunSeeds(t, 10, func(t *testing.T, seed uint64) {
		r := newRealmTest(t, seed)
		r.realm.Config.CommitInterval = commitInterval
		runRandomFaultsInRealm(r, false)
	})
}
