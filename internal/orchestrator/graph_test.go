package orchestrator

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

type readCountingStore struct {
	api.Store
	readCount *atomic.Int64
}

func (s readCountingStore) ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	s.readCount.Add(1)
	return s.Store.ReadStream(ctx, request)
}

// countReads restarts the node, and returns the count of its later stream reads.
func (r *testRealm) countReads() *atomic.Int64 {
	readCount := new(atomic.Int64)
	r.settings.Store = readCountingStore{r.store, readCount}
	r.restartNode()
	return readCount
}

func (r *testRealm) countWants() (count int) {
	for _, err := range api.ReplayEvents(r.t.Context(), r.store, api.ReadEventsRequest{Realm: r.store.Realm, Filter: api.Filter{Types: []string{model.TypeWantCreated}}}) {
		require.NoError(r.t, err)
		count++
	}
	return count
}

// discoverPrevious is the behavior of a job whose partition N has the input that format gives for N-1, down to 1.
func discoverPrevious(format string) jobBehavior {
	return func(run *model.RunScheduled) (time.Duration, model.RunOutcome) {
		if index, _ := strconv.Atoi(run.Parameters["n"]); index > 1 && len(run.Inputs) == 0 {
			return 0, model.RunOutcome{State: api.RunFailed, Reason: model.ReasonMissingInputs, Missing: []string{fmt.Sprintf(format, index-1)}}
		}
		return 0, success
	}
}

func TestPartitionsShareTheWantAndTheReadsOfAnInput(t *testing.T) {
	const parentCount, inputCount = 60, 100
	for _, inputRealm := range []string{"site", "hq"} {
		t.Run(inputRealm, func(t *testing.T) {
			runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
				hq.applyJobs(newJob("a/{n}"))
				site.applyJobs(newJob("a/{n}"), newJob("b/{n}", fmt.Sprintf("@%s/a/{1..%d}", inputRealm, inputCount)))
				site.startWorker("large", 2*inputCount)
				readCount := site.countReads()
				call(t, site.CreateBackfill, api.CreateBackfillRequest{ID: "b", Partition: fmt.Sprintf("site/b/{1..%d}", parentCount)})
				require.Equal(t, parentCount, call(t, site.GetBackfill, api.GetRequest{ID: "b", Wait: true}).SatisfiedCount)
				t.Log(site.countWants(), "wants,", readCount.Load(), "reads")
				require.Equal(t, parentCount+inputCount, site.countWants())
				require.Less(t, int(readCount.Load()), parentCount*inputCount/2)
			})
		})
	}
}

func TestSharedInputKeepsItsRunUntilTheLastParentEnds(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("a"), newJob("b/{n}", "a"), newJob("c/{n}", "b/{n}"))
		site.setJobDuration(time.Hour)
		site.startWorker("w", 1)
		for _, id := range []string{site.createWant("site/c/1"), site.createWant("site/c/2")} {
			site.restartNode()
			advanceTime(time.Minute)
			require.Equal(t, api.PartitionBuilding, site.getPartition("site/a").State)
			call(t, site.CancelWant, api.CancelRequest{ID: id})
		}
		site.requireIdle()
		require.Equal(t, []string{model.ReasonNoWants}, site.readRuns().ListOutcomes())
	})
}

func TestFailureOfASharedInputReachesEveryParentAcrossAFailover(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("a"), newJob("b/{n}", "a"))
		site.setBehavior(func(*model.RunScheduled) (time.Duration, model.RunOutcome) {
			return 0, model.NewRunFailure(model.ReasonExitStatus, "exit status 1")
		})
		ids := []string{site.createWant("site/b/1"), site.createWant("site/b/2")}
		var failedWantCount atomic.Int64
		site.store.Intercept(func(appends []api.StreamAppend, commit func() ([]api.AppendResult, error)) ([]api.AppendResult, error) {
			if buildtest.HasEventType(appends, model.TypeWantFailed) && failedWantCount.Add(1) > 1 {
				return buildtest.RefuseAppends(appends, commit)
			}
			return commit()
		})
		site.startWorker("w", 1)
		advanceTime(time.Minute)
		site.stopNode()
		site.store.Intercept(nil)
		site.setJobDuration(time.Second)
		later := site.createWant("site/b/2")
		site.startNode()
		for _, id := range ids {
			require.Contains(t, site.awaitWant(id, api.WantFailed).Message, "input site/a failed: attempt 3")
		}
		site.awaitWant(later, api.WantSatisfied)
		require.Len(t, site.readRuns().ForPartition("site/a"), 3+1)
	})
}

func TestInputFollowsTheRankOfItsBestParent(t *testing.T) {
	for _, inputRealm := range []string{"site", "hq"} {
		t.Run(inputRealm, func(t *testing.T) {
			runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
				owner, input := map[string]*testRealm{"site": site, "hq": hq}[inputRealm], newJob("a/{n}")
				input.MaxConcurrency = 1
				owner.applyJobs(input)
				site.applyJobs(newJob("b/{n}", "@"+inputRealm+"/a/{n}"), newJob("c/{n}/{name}", "b/{n}"))
				call(t, owner.DrainWorker, api.DrainWorkerRequest{Name: "w"})
				for _, name := range []string{"first", "lowered", "raised"} {
					site.createWant("site/c/" + name + "/ordinary")
				}
				for _, name := range []string{"lowered", "raised"} {
					call(t, site.CreateWant, api.CreateWantRequest{ID: name, Partition: "site/c/" + name + "/urgent", Priority: 5})
				}
				advanceTime(time.Second)
				call(t, site.CancelWant, api.CancelRequest{ID: "lowered"})
				advanceTime(time.Second)
				owner.startWorker("other", 1)
				site.requireIdle()
				var order []string
				for _, run := range owner.readRuns() {
					if len(run.Inputs) == 0 {
						order = append(order, run.Partition[len(inputRealm+"/a/"):])
					}
				}
				require.Equal(t, []string{"raised", "first", "lowered"}, order)
			})
		})
	}
}

func TestLongChainOfUnbuiltPartitionsIsBuilt(t *testing.T) {
	t.Parallel()
	const length = 1100
	t.Run("in one realm", func(t *testing.T) {
		runInVirtualTime(t, func(t *testing.T, site *testRealm) {
			site.applyJobs(newJob("total/{n}"))
			site.setBehavior(discoverPrevious("site/total/%d"))
			site.startWorker("w", 1)
			site.build(fmt.Sprint("site/total/", length))
			require.Len(t, site.readRuns(), 2*length-1)
		})
	})
	t.Run("into a cycle across realms", func(t *testing.T) {
		runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
			hq.applyJobs(newJob("start", fmt.Sprint("@site/total/", length)))
			site.applyJobs(newJob("total/{n}"))
			site.setBehavior(func(run *model.RunScheduled) (time.Duration, model.RunOutcome) {
				if run.Partition == "site/total/1" {
					return discoverInputs(map[string][]string{run.Partition: {"hq/start"}})(run)
				}
				return discoverPrevious("site/total/%d")(run)
			})
			want := site.awaitWant(site.createWant(fmt.Sprint("site/total/", length)), api.WantFailed)
			require.Contains(t, want.Message, "dependency cycle")
		})
	})
}

func TestChainWithoutABaseCaseFailsAtTheLimit(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
		site.applyJobs(newJob("a/{n}", "a/{n}x"))
		batch := model.NewBatch("hq", "deep")
		batch.CreateWant("x", model.WantCreated{Partition: "site/a/x", InheritedRank: &model.Rank{Ancestors: []string{"hq/a"}, OmittedCount: model.MaxChainLength - 4}})
		_, err := hq.store.Append(t.Context(), batch.Appends()...)
		require.NoError(t, err)
		require.Contains(t, hq.awaitWant("x", api.WantFailed).Message, "site/a/xxxx ends a chain of more than 100000 unbuilt partitions")
	})
}

func TestWantOvertakesABacklogOfEvaluationsAndRebuilds(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		const commitDelay = 10 * time.Millisecond
		site.applyJobs(newJob("model"), newJob("a/{n}", "model"), newJob("part/{n}"), newJob("sum/{n}", "part/{n}-{1..100}"), newJob("other/{n}"))
		site.startWorker("w", 20)
		call(t, site.CreateBackfill, api.CreateBackfillRequest{ID: "a", Partition: "site/a/{1..100}"})
		call(t, site.GetBackfill, api.GetRequest{ID: "a", Wait: true})
		site.delayAppends(commitDelay)
		for index, startBacklog := range []func(){
			func() {
				call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/model"})
				advanceTime(1500 * time.Millisecond)
			},
			func() {
				call(t, site.CreateBackfill, api.CreateBackfillRequest{Partition: "site/sum/{1..100}"})
				advanceTime(3 * commitDelay)
			},
		} {
			startBacklog()
			want := site.build(fmt.Sprint("site/other/", index))
			require.LessOrEqual(t, call(t, site.GetRun, api.GetRequest{ID: want.RunID}).ScheduledAt.Sub(want.CreatedAt), 2*commitDelay)
		}
	})
}

// A scheduler of format version 1 creates one want per parent and input.
func TestWantsPerParentOfAnEarlierSchedulerAreAdopted(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("a/{n}"), newJob("b/{n}", "a/1"))
		site.stopNode()
		batch := model.NewBatch("site", "earlier")
		for index, input := range []string{"site/a/1", "site/a/1", "site/a/unneeded"} {
			parent := fmt.Sprint("site/b/", index)
			batch.CreateWant(fmt.Sprint(index), model.WantCreated{Partition: parent, Source: model.SourceUser})
			batch.CreateWant(fmt.Sprint("@input:", index), model.WantCreated{Partition: input, Source: model.SourceInput, InheritedRank: &model.Rank{Ancestors: []string{parent}}})
		}
		_, err := site.store.Append(t.Context(), batch.Appends()...)
		require.NoError(t, err)
		site.startWorker("w", 4)
		site.startNode()
		site.requireIdle()
		require.Equal(t, []string{"site/a/1", "site/b/0", "site/b/1", "site/b/2"}, slices.Sorted(slices.Values(site.readRuns().ListPartitions())))
		require.Equal(t, 6, site.countWants())
	})
}
