package orchestrator

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// addUnscheduledWants adds count open wants that the scheduler never examines.
func (r *testRealm) addUnscheduledWants(count int) {
	require.NoError(r.t, r.fold.withState(r.t.Context(), func(state *model.State) {
		unexamined := &model.Want{}
		for index := range count {
			state.Wants[fmt.Sprint(index)] = unexamined
		}
	}))
}

func TestWantReflectsALateEventAtTheLimitOfStalePartitions(t *testing.T) {
	for _, openWantCount := range []int{0, model.MaxOpenWants / 2} {
		t.Run(fmt.Sprint(openWantCount), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				filler := newSourceJob("filler/{n}", api.JobSource{StreamPrefix: "filler/{n}/"})
				filler.RebuildDelay = api.Duration(time.Hour)
				site.applyJobs(hourlyRollupJob, filler, newJob("forecast", "rollup/1"), newJob("unrelated"))
				site.startWorker("w", 1)
				outdated, unrelated := site.build("site/forecast"), site.build("site/unrelated")
				site.addUnscheduledWants(openWantCount)
				require.NoError(t, site.fold.withState(t.Context(), func(state *model.State) {
					for index := range model.MaxStalePartitions {
						state.Stale[fmt.Sprint("site/filler/", index)] = &model.Stale{Since: time.Now()}
					}
				}))
				site.appendReading("sensor/1/a", "{}")
				start, id := time.Now(), site.createWant("site/forecast")
				require.Equal(t, unrelated.RunID, site.build("site/unrelated").RunID)
				for !site.getWant(id).State.IsTerminal() && site.getPartition("site/rollup/1").State != api.PartitionBuilding {
					require.Less(t, time.Since(start), 5*time.Second)
					advanceTime(100 * time.Millisecond)
				}
				// Each round examines every stale partition, which makes the remaining rounds slow.
				require.NoError(t, site.fold.withState(t.Context(), func(state *model.State) {
					maps.DeleteFunc(state.Stale, func(name string, _ *model.Stale) bool { return strings.HasPrefix(name, "site/filler/") })
				}))
				require.NotEqual(t, outdated.RunID, site.awaitWant(id, api.WantSatisfied).RunID)
			})
		})
	}
}

func TestRebuildThatAWantAwaitsStartsAtTheOpenWantLimit(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(hourlyRollupJob)
		site.startWorker("w", 1)
		outdated := site.build("site/rollup/1")
		site.addUnscheduledWants(model.MaxOpenWants - 1)
		site.appendReading("sensor/1/a", "{}")
		id := site.createWant("site/rollup/1")
		advanceTime(5 * time.Second)
		require.Equal(t, api.WantSatisfied, site.getWant(id).State)
		require.NotEqual(t, outdated.RunID, site.getWant(id).RunID)
	})
}
