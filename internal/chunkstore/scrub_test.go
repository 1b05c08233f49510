package chunkstore

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/chunktree"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func (r *testRealm) listIntactHolders(instance api.Instance, chunk string) (holders []*Store) {
	for _, node := range r.nodes {
		if data, _ := os.ReadFile(node.disk.resolveInstance(instance, chunktree.Hash([]byte(chunk)))); string(data) == chunk {
			holders = append(holders, node)
		}
	}
	return holders
}

func TestDamagedChunkIsReplacedWithoutARead(t *testing.T) {
	r := newTestRealm(t, 3)
	output := r.buildOutput("hq.1", "weights")
	damaged := r.listIntactHolders(output.Instance, "weights")[0]
	require.NoError(t, os.WriteFile(damaged.disk.resolveInstance(output.Instance, chunktree.Hash([]byte("weights"))), []byte("damaged"), 0o600))
	require.True(t, buildtest.PollUntil(func() bool {
		for _, node := range r.nodes {
			node.maintainInstances(t.Context(), nil, time.Now())
		}
		holders := r.listIntactHolders(output.Instance, "weights")
		return len(holders) > 0 && holders[0] == damaged
	}))
}

func TestChangeOfTheMembersMakesTheRepairDue(t *testing.T) {
	r := newTestRealm(t, 2)
	first, now := r.nodes[0], time.Now()
	members := first.config.ListMembers()
	first.config.ListMembers = func() []api.Member { return members[:1] }
	output := r.buildOutput("hq.1", "weights")
	times := first.maintainInstances(t.Context(), nil, now)
	require.Len(t, r.listIntactHolders(output.Instance, "weights"), 1)

	first.config.ListMembers = func() []api.Member { return members }
	require.True(t, buildtest.PollUntil(func() bool {
		times = first.maintainInstances(t.Context(), times, now)
		return len(r.listIntactHolders(output.Instance, "weights")) == 2
	}))
}

func TestFetchedOutputThatHasLostAChunkIsLackingAgain(t *testing.T) {
	r := newTestRealm(t, 1)
	standby := New(Config{
		Realm: "standby", Node: "standby-1", Directory: t.TempDir(), Log: r.log, Peers: testNetwork{r, "standby-1"}, Links: &standbyLinks{primary: r},
		ListMembers: func() []api.Member { return []api.Member{{Name: "standby-1"}} }, CountSpareBytes: r.spareBytes.Load,
		Upstreams: []string{"hq"}, IsStandby: true, IsLeader: func() bool { return true },
		ReadActiveJobs: func(context.Context) (model.JobSet, error) { return nil, nil },
	})
	t.Cleanup(standby.stop)
	output := r.buildOutput("hq.1", "a", "b")
	_, err := standby.NewOutputFetcher("hq").FetchOutputs(t.Context())
	require.NoError(t, err)
	standby.maintainInstances(t.Context(), nil, time.Now())
	require.False(t, standby.LacksOutput(output))

	require.NoError(t, os.Remove(standby.disk.resolveInstance(output.Instance, chunktree.Hash([]byte("b")))))
	standby.maintainInstances(t.Context(), nil, time.Now())
	require.True(t, standby.LacksOutput(output))
}
