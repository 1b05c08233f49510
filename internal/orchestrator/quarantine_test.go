package orchestrator

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// failRunsIf makes the selected runs fail at once with reason, and the others succeed after 4 s.
func (r *testRealm) failRunsIf(reason string, fails func(*model.RunScheduled) bool) {
	r.setBehavior(func(run *model.RunScheduled) (time.Duration, model.RunOutcome) {
		if fails(run) {
			return 0, model.NewRunFailure(reason, "python3 is missing")
		}
		return 4 * time.Second, success
	})
}

func isOnBrokenWorker(run *model.RunScheduled) bool { return strings.HasPrefix(run.Worker, "broken") }

func (r *testRealm) startPool(maxAttempts int, workerNames ...string) {
	job := newJob("a/{n}")
	job.MaxAttempts = maxAttempts
	r.applyJobs(job)
	for _, name := range workerNames {
		r.startWorker(name, 2)
	}
}

// buildMany wants count new partitions of job a together, and returns how many of the wants fail.
func (r *testRealm) buildMany(count int) (failedCount int) {
	partitions := fmt.Sprintf("site/a/%s-{1..%d}", model.GenerateNonce(), count)
	id := call(r.t, r.CreateBackfill, api.CreateBackfillRequest{Partition: partitions}).ID
	return call(r.t, r.GetBackfill, api.GetRequest{ID: id, Wait: true}).FailedCount
}

func (r *testRealm) listQuarantined(realm string) (names []string) {
	for _, worker := range call(r.t, r.ListWorkers, api.BuildListRequest{Realm: realm, State: "quarantined"}).Workers {
		require.Regexp(r.t, "job a succeeds on other workers.*python3 is missing", worker.QuarantineReason)
		names = append(names, worker.Name)
	}
	return names
}

func (r *testRealm) countRunsOn(worker string) int {
	return len(slices.DeleteFunc(r.readRuns(), func(run *buildtest.Run) bool { return run.Worker != worker }))
}

func (r *testRealm) quarantineBrokenWorker() {
	r.startPool(2, "broken", "healthy")
	r.failRunsIf(model.ReasonExitStatus, isOnBrokenWorker)
	require.Zero(r.t, r.buildMany(10))
	require.Equal(r.t, []string{"broken"}, r.listQuarantined("site"))
}

func TestBrokenWorkersFailNoWantAndAreQuarantined(t *testing.T) {
	for reason, maxAttempts := range map[string]int{
		model.ReasonLaunchFailed: 1, model.ReasonExitStatus: 3, model.ReasonTimeout: 3, model.ReasonInvalidResult: 3, model.ReasonLeaseExpired: 3,
	} {
		t.Run(reason, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				site.startPool(maxAttempts, "broken-1", "broken-2", "healthy-1", "healthy-2")
				site.failRunsIf(reason, isOnBrokenWorker)
				require.Zero(t, site.buildMany(40))
				require.Equal(t, []string{"broken-1", "broken-2"}, site.listQuarantined("site"))
				runCount := len(site.readRuns())
				require.Zero(t, site.buildMany(20))
				require.Len(t, site.readRuns(), runCount+20)
			})
		})
	}
}

func TestQuarantineReturnsTheAttemptsThatFailedOnTheWorker(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.startPool(2, "broken")
		site.failRunsIf(model.ReasonExitStatus, func(run *model.RunScheduled) bool { return isOnBrokenWorker(run) || run.Partition == "site/a/last" })
		last := call(t, site.CreateWant, api.CreateWantRequest{Partition: "site/a/last", Priority: -1}).ID
		for index := range 6 {
			site.createWant(fmt.Sprint("site/a/", index))
		}
		site.startWorker("healthy", 1)
		site.awaitWant(last, api.WantFailed)
		var attempts []string
		for _, run := range site.readRuns().ForPartition("site/a/last") {
			attempts = append(attempts, fmt.Sprint(run.Worker, " ", run.Attempt))
		}
		require.Equal(t, []string{"broken 1", "healthy 1", "healthy 2"}, attempts)
	})
}

func TestBrokenWorkersFailNoWantOfAJobWithOneAttempt(t *testing.T) {
	for _, broken := range [][]string{{"broken"}, {"broken-1", "broken-2"}} {
		t.Run(fmt.Sprint(broken), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				site.startPool(1, append(broken, "healthy")...)
				site.failRunsIf(model.ReasonExitStatus, isOnBrokenWorker)
				require.Zero(t, site.buildMany(40))
				require.Equal(t, broken, site.listQuarantined("site"))
				require.Equal(t, 40, site.countRunsOn("healthy"))
			})
		})
	}
}

func TestFailureOfAJobWithOneAttemptIsFinalOnceItsWorkerSucceeds(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.startPool(1, "w1", "w2")
		site.setBehavior(func(run *model.RunScheduled) (time.Duration, model.RunOutcome) {
			if strings.HasSuffix(run.Partition, "0") {
				return time.Second, model.NewRunFailure(model.ReasonExitStatus, "invalid data")
			}
			return 4 * time.Second, success
		})
		require.Equal(t, 4, site.buildMany(40))
		require.Len(t, site.readRuns(), 40)
	})
}

func TestWantDoesNotShareADeferredFailure(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.startPool(1, "w1")
		site.setJobDuration(time.Hour)
		site.createWant("site/a/slow")
		site.setBehavior(func(*model.RunScheduled) (time.Duration, model.RunOutcome) {
			return time.Second, model.NewRunFailure(model.ReasonExitStatus, "invalid data")
		})
		first := site.createWant("site/a/1")
		site.startWorker("w2", 1)
		advanceTime(time.Minute)
		require.Equal(t, []api.BlockerKind{api.BlockerRetry}, site.listBlockerKinds(first))
		site.setJobDuration(time.Second)
		site.build("site/a/1")
		site.awaitWant(first, api.WantFailed)
	})
}

func TestWorkerThatRanTheLastFailuresOfARepairedJobIsNotQuarantined(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.startPool(1, "w1")
		site.startWorker("w2", 9)
		site.setBehavior(func(run *model.RunScheduled) (time.Duration, model.RunOutcome) {
			delays := map[string]time.Duration{"w1": time.Second, "w2": 2 * time.Second}
			return delays[run.Worker], model.NewRunFailure(model.ReasonExitStatus, "python3 is missing")
		})
		require.Equal(t, 6, site.buildMany(6))
		site.setJobDuration(time.Second)
		site.build("site/a/repaired")
		require.Empty(t, site.listQuarantined("site"))
	})
}

func TestJobThatFailsEverywhereFailsAndQuarantinesNoWorker(t *testing.T) {
	for _, test := range []struct {
		reason                        string
		maxAttempts, runsPerPartition int
	}{{model.ReasonExitStatus, 1, 1}, {model.ReasonExitStatus, 2, 2}, {model.ReasonTimeout, 5, 5}, {model.ReasonLaunchFailed, 3, 5}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				site.startPool(test.maxAttempts, "w1", "w2", "w3")
				site.failRunsIf(test.reason, func(*model.RunScheduled) bool { return true })
				require.Equal(t, 40, site.buildMany(40))
				require.Len(t, site.readRuns(), 40*test.runsPerPartition)
				require.Empty(t, site.listQuarantined("site"))

				site.setJobDuration(time.Second)
				site.build("site/a/repaired")
				require.Empty(t, site.listQuarantined("site"))
			})
		})
	}
}

func TestFailuresOnEveryWorkerFollowedBySuccessesQuarantineNoWorker(t *testing.T) {
	for _, concurrentCount := range []int{1, 40} {
		t.Run(fmt.Sprint(concurrentCount), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				site.startPool(2, "w1", "w2", "w3")
				site.failRunsIf(model.ReasonExitStatus, func(run *model.RunScheduled) bool { return run.Attempt == 1 })
				for range 40 / concurrentCount {
					require.Zero(t, site.buildMany(concurrentCount))
					require.Empty(t, site.listQuarantined("site"))
				}
			})
		})
	}
}

func TestResumeRestartOrASuccessfulProbeEndsAQuarantine(t *testing.T) {
	for name, endQuarantine := range map[string]func(*testRealm){
		"resume": func(site *testRealm) {
			call(site.t, site.DrainWorker, api.DrainWorkerRequest{Name: "broken", Resume: true})
		},
		"restart": func(site *testRealm) { site.startWorker("broken", 1) },
		"delete":  func(site *testRealm) { call(site.t, site.DeleteJob, api.JobRequest{Name: "a"}) },
		"probe": func(site *testRealm) {
			runCount := site.countRunsOn("broken")
			advanceTime(5 * time.Minute)
			require.Zero(site.t, site.buildMany(10))
			require.Equal(site.t, runCount+1, site.countRunsOn("broken"))
			require.NotEmpty(site.t, site.listQuarantined("site"))
			site.setJobDuration(time.Second)
			advanceTime(5 * time.Minute)
			site.build("site/a/probe")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				site.quarantineBrokenWorker()
				site.restartNode()
				site.build("site/a/after-failover")
				require.NotEmpty(t, site.listQuarantined("site"))
				endQuarantine(site)
				require.Empty(t, site.listQuarantined("site"))
			})
		})
	}
}

func TestQuarantinedWorkerIsUsedWhenNoOtherAcceptsAndItsKnownFaultUsesNoAttempt(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.quarantineBrokenWorker()
		call(t, site.DrainWorker, api.DrainWorkerRequest{Name: "healthy"})
		site.applyJobs(newJob("b/{n}"))
		site.failRunsIf(model.ReasonExitStatus, func(run *model.RunScheduled) bool { return isOnBrokenWorker(run) && run.Job.Name == "a" })
		site.build("site/b/1")
		wantID := site.createWant("site/a/1")
		advanceTime(10 * time.Minute)
		require.Len(t, site.readRuns().ForPartition("site/a/1"), 10, "the delay doubles from 1 s")
		call(t, site.DrainWorker, api.DrainWorkerRequest{Name: "healthy", Resume: true})
		require.Equal(t, 1, call(t, site.GetRun, api.GetRequest{ID: site.awaitWant(wantID, api.WantSatisfied).RunID}).Attempt)
	})
}

func TestWorkerThatCrashesInEachRunIsQuarantined(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.startPool(2, "healthy")
		destroyWorker := site.startWorker("crashing", 1)
		for index := range 3 {
			call(t, site.DrainWorker, api.DrainWorkerRequest{Name: "healthy"})
			wantID := site.createWant(fmt.Sprint("site/a/", index))
			call(t, site.DrainWorker, api.DrainWorkerRequest{Name: "healthy", Resume: true})
			destroyWorker()
			destroyWorker = site.startWorker("crashing", 1)
			site.awaitWant(wantID, api.WantSatisfied)
		}
		summary, err := site.SummarizeState(t.Context())
		require.NoError(t, err)
		require.Equal(t, map[api.WorkerState]int{api.WorkerReady: 1, api.WorkerQuarantined: 1}, summary.WorkerCounts)
	})
}

func TestAnotherRealmSeesAQuarantineAndItsEnd(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq := startRealm(t, "hq")
		linkRealms(site, hq)
		site.quarantineBrokenWorker()
		advanceTime(time.Second)
		require.Equal(t, []string{"broken"}, hq.listQuarantined("site"))
		call(t, site.DrainWorker, api.DrainWorkerRequest{Name: "broken", Resume: true})
		advanceTime(time.Second)
		require.Empty(t, hq.listQuarantined("site"))
	})
}
