package consumergroup

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

// forkFixture mirrors a site, whose log has 5 initial events and then 10 for each of batches.
type forkFixture struct {
	t       *testing.T
	hq      *machinetest.Node
	batches []string
}

func newForkFixture(t *testing.T, batches ...string) *forkFixture {
	f := &forkFixture{t: t, hq: machinetest.NewRealm(t, "hq", 0)}
	f.mirrorBatches(batches...)
	return f
}

func (f *forkFixture) mirrorBatches(batches ...string) {
	site := machinetest.NewRealm(f.t, "site", 4)
	for _, idPrefix := range batches {
		site.AppendEvents(idPrefix, 10)
	}
	f.hq.Mirror(site, site.View().Position())
	f.batches = batches
}

func (f *forkFixture) resolveFork(batches ...string) {
	origin, _ := f.hq.View().Origin("site")
	f.hq.Commit(machine.EncodeFork("site", origin.Generation, "conflict", nil))
	resolution, _, err := f.hq.View().PlanForkResolution("site", "")
	require.NoError(f.t, err)
	f.hq.Commit(resolution)
	f.mirrorBatches(batches...)
}

// The application receives any page, as a member does whose shards move and whose group is reset.
func TestProcessedTokenReportsExactlyTheLostEvents(t *testing.T) {
	refusalCount := 0
	for seed := range uint64(20) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newForkFixture(t, "first", "second")
		store := machineStore{node: f.hq}
		var processed history.Token
		var results []api.Event
		for step := range 30 {
			if random.IntN(5) == 0 {
				kept := slices.Clone(f.batches[:random.IntN(len(f.batches))])
				f.resolveFork(append(kept, fmt.Sprint("a", step), fmt.Sprint("b", step))...)
			}
			current := machinetest.Branch(f.hq.Replay(api.ReadEventsRequest{Realm: "site"}))
			isLost := func(event api.Event) bool { return !current.Contains(event) }
			page, err := store.ReadEvents(t.Context(), api.ReadEventsRequest{Realm: "site", After: api.Cursor(random.IntN(len(current))), History: api.CurrentHistory, Limit: 3})
			require.NoError(t, err)
			advanced, err := advanceProcessed(t.Context(), store, api.Filter{}, processed, &page)
			if err == nil {
				processed, results = advanced, append(results, page.Events...)
				if random.IntN(2) == 0 {
					continue
				}
				err = CheckProcessed(t.Context(), store, api.Filter{}, processed.Encode())
			}
			require.Equal(t, slices.ContainsFunc(results, isLost), err != nil, "seed %d, step %d: %v", seed, step, err)
			if err != nil {
				refusal := api.AsError(err, api.CodeInternal)
				results = slices.DeleteFunc(results, func(event api.Event) bool { return event.Position >= refusal.Lost.First })
				require.False(t, slices.ContainsFunc(results, isLost), "seed %d, step %d: %v", seed, step, err)
				require.NoError(t, CheckProcessed(t.Context(), store, api.Filter{}, refusal.RewoundToken))
				// The rewound token covers every event before the range.
				processed, results = decodeToken(refusal.RewoundToken), append(results, current[refusal.Lost.First-2])
				refusalCount++
			}
		}
	}
	require.Greater(t, refusalCount, 20)
}

func TestSecondLossBeforeAnyProgressIsReported(t *testing.T) {
	for _, key := range []api.ShardKey{api.ShardByOrigin, api.ShardByStream} {
		for _, target := range []api.GroupResetTarget{api.ResetToSaved, api.ResetToEnd} {
			f := newForkFixture(t, "first", "second")
			head, err := f.hq.View().ReadEvents(api.ReadEventsRequest{})
			require.NoError(t, err)
			g := &group{store: machineStore{node: f.hq}, name: groupName, status: api.Status{Realm: "hq", Mirrors: []api.MirrorStatus{{Realm: "site"}}}}
			g.state.replaceGroup(&api.GroupSettings{ShardBy: key, ShardCount: 1})
			g.state.shards[0].Token = head.Token

			f.resolveFork("first", "new")
			require.NoError(t, g.resetShards(t.Context(), &g.state, target))
			f.resolveFork("newest", "newest")
			_, err = newReader(&g.state, []int{0}).findPending(t.Context(), g.store)
			requireLoss(t, err, "site", 6)
			require.NoError(t, g.resetShards(t.Context(), &g.state, target))
			_, err = newReader(&g.state, []int{0}).findPending(t.Context(), g.store)
			require.NoError(t, err)
			require.Equal(t, []passedLoss{{1, "site", 16}, {2, "site", 6}}, g.state.passedLosses)
		}
	}
}
