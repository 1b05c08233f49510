package simulation_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/test/simulation"
)

// measureOutage ends the leader and the next killCount-1 members during a commit. Each survivor
// learns of each end within maxRefusalDelay. It returns the virtual time until the next commit.
func measureOutage(t *testing.T, seed uint64, killCount int, maxRefusalDelay time.Duration) time.Duration {
	r := newRealmTest(t, seed)
	nodes := r.bootstrapRealm(5)
	killed, survivors := nodes[:killCount], nodes[killCount:]
	r.realm.Network.Latency = time.Millisecond
	for _, survivor := range survivors {
		if r.Random.IntN(2) == 0 {
			r.realm.Network.Block(nodes[0].Name, survivor.Name)
		}
	}
	r.propose(nodes[0], 0)
	r.RunFor(3 * time.Millisecond)
	simulation.CutPower(killed...)
	for _, survivor := range survivors {
		for _, ended := range killed {
			r.After(r.DrawDuration(maxRefusalDelay), func() { survivor.Step(func(c *core.Core) { c.ReportUnreachable(ended.Name) }) })
		}
	}
	return r.commit(nodes[4])
}

func TestFailoverSkipsTheTurnsOfEndedAndLaggingVoters(t *testing.T) {
	for _, killCount := range []int{1, 2} {
		for _, maxRefusalDelay := range []time.Duration{2 * time.Millisecond, 30 * time.Millisecond} {
			t.Run(fmt.Sprintf("kills=%d/delay=%v", killCount, maxRefusalDelay), func(t *testing.T) {
				outages := make([]time.Duration, 100)
				for seed := range outages {
					outages[seed] = measureOutage(t, uint64(seed), killCount, maxRefusalDelay)
				}
				slices.Sort(outages)
				median, p95 := outages[len(outages)/2], outages[len(outages)*95/100]
				t.Logf("median %v, p95 %v, maximum %v", median, p95, slices.Max(outages))
				require.Less(t, p95, maxRefusalDelay+105*time.Millisecond)
			})
		}
	}
}
