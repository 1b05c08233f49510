package simulation_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/test/simulation"
)

// A survivor cannot know whether such an entry was acknowledged, so a recovery needs it.
func TestNodeThatIsFetchingASnapshotListsItsUnappliedEntries(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	r.minInstallDuration = time.Hour
	r.realm.Config.CheckpointEntries = 8
	nodes := r.bootstrapRealm(3)
	survivor := r.realm.FindLeader()
	r.isolateGroup(survivor)
	r.propose(survivor, 0)
	r.RunFor(time.Second)
	var others []*simulation.Node
	for _, node := range nodes {
		if node != survivor {
			others = append(others, node)
		}
	}
	r.RunFor(2 * gracePeriod)
	for range 40 {
		r.commit(others[0])
	}
	simulation.CutPower(others...)
	simulation.StartNodes(others...)
	r.waitUntilServing(others...)
	r.realm.Network.Heal()
	r.waitUntil(time.Minute, "the survivor fetches a snapshot", func() bool { return strings.Contains(survivor.Status().Detail, "snapshot") })

	commandCount := 0
	survivor.Step(func(c *core.Core) {
		for _, entry := range c.ListUnappliedEntries() {
			commandCount += len(entry.Commands)
		}
	})
	require.Equal(t, 1, commandCount)
}
