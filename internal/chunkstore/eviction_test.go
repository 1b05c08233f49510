package chunkstore

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func TestEarliestUnusedInputsMakeRoomForALaterOne(t *testing.T) {
	const outputBytes = 200 << 20
	r := newTestRealm(t, 1)
	site := New(Config{
		Realm: "site", Node: "standby-1", Directory: t.TempDir(), Log: r.log, Peers: testNetwork{r, "standby-1"}, Links: &standbyLinks{primary: r},
		ListMembers: func() []api.Member { return []api.Member{{Name: "standby-1"}} }, CountSpareBytes: r.spareBytes.Load,
	})
	t.Cleanup(site.stop)
	declared := map[string]declaredPartition{}
	for day := 1; day <= 7; day++ {
		input := model.Input{
			Instance: api.Instance{Partition: fmt.Sprint("hq/model/", day), RunID: fmt.Sprint("hq.", day)},
			Output:   &api.Output{URI: api.ChunkTree{Root: testRoot}.FormatURI(testRoot), SizeBytes: outputBytes},
		}
		declared[input.Partition] = declaredPartition{input: input, rank: api.Position(day), isConstant: day == 1}
		if day < 7 {
			require.NoError(t, site.disk.markFetched(input.Instance))
		}
	}
	require.False(t, site.AwaitsOutput(declared["hq/model/2"].input))
	requirePlan := func(spareBytes uint64, expectedFetches, expectedEvictions []api.Position) {
		t.Helper()
		r.spareBytes.Store(spareBytes)
		plan := site.planSpace(declared, time.Now())
		require.Equal(t, expectedFetches, listRanks(plan.prefetched))
		require.Equal(t, expectedEvictions, listRanks(plan.evicted))
		site.evictOutputs(t.Context(), plan.evicted)
	}
	requirePlan(1<<40, []api.Position{7}, nil)
	site.prefetcher.recordUnobservedUses(time.Now())
	requirePlan(minSpareBytes, []api.Position{7}, nil)
	site.prefetcher.recordUnobservedUses(time.Now().Add(-cacheRetention))
	requirePlan(minSpareBytes, []api.Position{7}, []api.Position{3, 4})
	requirePlan(minSpareBytes+2*outputBytes, []api.Position{7}, []api.Position{5})
	requirePlan(minSpareBytes+3*outputBytes, []api.Position{7}, nil)
	requirePlan(1<<40, []api.Position{7, 5, 4, 3}, nil)

	require.NoError(t, site.disk.markFetched(declared["hq/model/3"].input.Instance))
	site.config.Links = r // It has no link.
	requirePlan(minSpareBytes, []api.Position{7}, nil)
}

func listRanks(partitions []declaredPartition) (ranks []api.Position) {
	for _, known := range partitions {
		ranks = append(ranks, known.rank)
	}
	return ranks
}
