package orchestrator

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func listPartitionNames(instances []api.Instance) (names []string) {
	for _, instance := range instances {
		names = append(names, instance.Partition)
	}
	return names
}

func TestPreviewAndResultOfATaintNameTheRunsThatItCancels(t *testing.T) {
	for _, requesterName := range []string{"hq", "site"} {
		t.Run(requesterName, func(t *testing.T) {
			runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
				requester := map[string]*testRealm{"hq": hq, "site": site}[requesterName]
				site.applyJobs(newJob("rollup/{n}"), newJob("forecast", "rollup/1"))
				hq.applyJobs(newJob("report", "@site/rollup/1"))
				site.build("site/rollup/1")
				site.setJobDuration(20 * time.Second)
				hq.setJobDuration(20 * time.Second)
				for _, name := range []string{"site/rollup/2", "site/rollup/9", "site/forecast", "hq/report"} {
					hq.createWant(name)
				}
				advanceTime(10 * time.Second)

				request := api.CreateTaintRequest{ID: "t", Partition: "site/rollup/{1..3}", DryRun: true}
				expected := []string{"site/rollup/2", "site/forecast"}
				preview := call(t, requester.CreateTaint, request)
				if requester == hq {
					require.Equal(t, append(expected, "hq/report"), listPartitionNames(preview.CanceledRuns))
					pattern := api.CreateTaintRequest{Partition: "sit*/rollup/{1..3}", DryRun: true}
					require.Equal(t, preview.CanceledRuns, call(t, hq.CreateTaint, pattern).CanceledRuns)
				} else {
					require.Equal(t, expected, listPartitionNames(preview.CanceledRuns))
				}
				request.DryRun = false
				call(t, requester.CreateTaint, request)
				result := call(t, requester.GetTaint, api.GetRequest{ID: "t", Wait: true})
				require.ElementsMatch(t, preview.CanceledRuns[:2], result.CanceledRuns)
				advanceTime(time.Minute)
				for _, run := range preview.CanceledRuns {
					require.Equal(t, api.RunCanceled, call(t, hq.GetRun, api.GetRequest{ID: run.RunID}).State, run)
				}
			})
		})
	}
}

func TestWorkerOfAnotherRealmIsDrainedOnceItsRunsHaveEnded(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, isLinkUp *atomic.Bool) {
		getWorker := func() api.Worker { return call(t, hq.ListWorkers, api.BuildListRequest{Realm: "site"}).Workers[0] }
		site.applyJobs(newJob("rollup/{n}"))
		site.setJobDuration(time.Minute)
		id := site.createWant("site/rollup/1")
		advanceTime(time.Second)
		isLinkUp.Store(false)
		require.Equal(t, "drain", call(t, hq.DrainWorker, api.DrainWorkerRequest{Name: "site/w"}).PendingAction)
		isLinkUp.Store(true)
		advanceTime(10 * time.Second)
		require.Equal(t, api.WorkerDraining, getWorker().State)
		require.Empty(t, getWorker().PendingAction)
		site.awaitWant(id, api.WantSatisfied)
		advanceTime(time.Second)
		require.Equal(t, api.WorkerDrained, getWorker().State)
	})
}
