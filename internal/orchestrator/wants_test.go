package orchestrator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func TestWantsForOnePartitionShareOneRun(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("a/{n}"))
		first, second := site.createWant("site/a/1"), site.createWant("site/a/1")
		require.Equal(t, api.WantPending, site.getWant(first).State)
		require.Equal(t, []api.BlockerKind{api.BlockerWorker}, site.listBlockerKinds(first))
		site.startWorker("w", 4)
		advanceTime(0)
		require.Equal(t, api.WantRunning, site.getWant(second).State)

		runID := site.awaitWant(first, api.WantSatisfied).RunID
		require.Equal(t, runID, site.awaitWant(second, api.WantSatisfied).RunID)
		require.Equal(t, runID, site.build("site/a/1").RunID)
		run := call(t, site.GetRun, api.GetRequest{ID: runID})
		require.Equal(t, []string{first, second}, run.WantIDs)
		require.Equal(t, time.Second, run.EndedAt.Sub(run.StartedAt).Round(time.Second))
		require.Len(t, site.readRuns(), 1)
		site.requireIdle()
	})
}

func TestCreateWantIsIdempotentAndValidated(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("a/{n}"))
		site.startWorker("w", 1)
		request := api.CreateWantRequest{ID: "x", Partition: "site/a/1", TTL: api.Duration(time.Hour)}
		call(t, site.CreateWant, request)
		ended := site.awaitWant("x", api.WantSatisfied)
		call(t, site.DeleteJob, api.JobRequest{Name: "a"})
		eventCount := site.countEvents()
		require.Equal(t, ended, call(t, site.CreateWant, request))
		require.Equal(t, ended, call(t, site.CancelWant, api.CancelRequest{ID: "x"}))

		requireRefusal(t, site.CreateWant, api.CreateWantRequest{ID: "x", Partition: "site/a/2"}, api.CodeEventIDConflict, "other parameters")
		requireRefusal(t, site.CreateWant, api.CreateWantRequest{Partition: "site/b/1"}, api.CodeInvalidArgument, `no job matches partition "site/b/1"`)
		requireRefusal(t, site.CreateWant, api.CreateWantRequest{Partition: "other/a/1"}, api.CodeUnknownRealm, "other")
		requireRefusal(t, site.CreateWant, api.CreateWantRequest{Partition: "site/a/../../x"}, api.CodeInvalidArgument, `".."`)
		for _, id := range []string{"a/b", "@from:hq:x", "..", "a\n", strings.Repeat("x", api.MaxBuildIDBytes+1)} {
			requireRefusal(t, site.CreateWant, api.CreateWantRequest{ID: id, Partition: "site/a/1"}, api.CodeInvalidArgument, "id ")
		}
		requireRefusal(t, site.GetWant, api.GetRequest{ID: "y"}, api.CodeNotFound, `no want "y"`)
		require.Equal(t, eventCount, site.countEvents())
	})
}

func TestCancelFreesTheSlotOnlyWithTheLastWant(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("a/{n}"))
		site.setJobDuration(time.Hour)
		site.startWorker("w", 1)
		first, second, next := site.createWant("site/a/1"), site.createWant("site/a/1"), site.createWant("site/a/2")
		require.Equal(t, api.WantCanceled, call(t, site.CancelWant, api.CancelRequest{ID: first}).State)
		advanceTime(time.Minute)
		require.Equal(t, []string{"live"}, site.readRuns().ListOutcomes())
		require.Equal(t, []api.BlockerKind{api.BlockerSlot}, site.listBlockerKinds(next))

		call(t, site.CancelWant, api.CancelRequest{ID: second})
		advanceTime(0)
		require.Equal(t, []string{model.ReasonNoWants, "live"}, site.readRuns().ListOutcomes())

		call(t, site.CancelRun, api.CancelRequest{ID: site.getWant(next).RunID, Reason: "wrong model"})
		require.Equal(t, "wrong model", site.awaitWant(next, api.WantCanceled).Message)
		site.requireIdle()
	})
}

func TestFailuresAreRetriedWithBackoffAndCanBeRequestedAgain(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		job := newJob("a/{n}")
		job.RetryBackoff = api.Duration(10 * time.Second)
		site.applyJobs(job)
		site.setBehavior(func(*model.RunScheduled) (time.Duration, model.RunOutcome) {
			return 0, model.NewRunFailure(model.ReasonExitStatus, "exit status 7")
		})
		site.startWorker("w", 1)
		id := site.createWant("site/a/1")
		require.Equal(t, []api.BlockerKind{api.BlockerRetry}, site.listBlockerKinds(id))
		site.restartNode()
		require.Contains(t, site.awaitWant(id, api.WantFailed).Message, "exit status 7")
		require.Equal(t, []api.BlockerKind{api.BlockerFailure}, site.listBlockerKinds(id))
		require.Equal(t, api.PartitionFailed, site.getPartition("site/a/1").State)

		site.setJobDuration(0)
		site.build("site/a/1")
		var attempts []string
		runs := site.readRuns()
		for _, run := range runs {
			attempts = append(attempts, fmt.Sprint(run.Attempt, " at ", run.Scheduled.Time.Sub(runs[0].Scheduled.Time).Truncate(time.Second)))
		}
		require.Equal(t, []string{"1 at 0s", "2 at 10s", "3 at 30s", "1 at 30s"}, attempts)
	})
}

func TestRetryAvoidsTheWorkerThatFailed(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("a/{n}"))
		site.setBehavior(func(run *model.RunScheduled) (time.Duration, model.RunOutcome) {
			if run.Worker == "broken" {
				return 0, model.NewRunFailure(model.ReasonLaunchFailed, "no such program")
			}
			return 0, success
		})
		site.startWorker("broken", 1)
		site.startWorker("intact", 1)
		site.build("site/a/1")
		require.Equal(t, []string{model.ReasonLaunchFailed, "succeeded"}, site.readRuns().ListOutcomes())
	})
}

func TestExpiredWantCancelsItsRun(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("a/{n}"))
		site.setJobDuration(time.Hour)
		site.startWorker("w", 1)
		call(t, site.CreateWant, api.CreateWantRequest{ID: "running", Partition: "site/a/1", TTL: api.Duration(time.Minute)})
		call(t, site.CreateWant, api.CreateWantRequest{ID: "queued", Partition: "site/a/2", TTL: api.Duration(time.Second)})
		for _, id := range []string{"queued", "running"} {
			want := site.awaitWant(id, api.WantExpired)
			require.WithinRange(t, want.EndedAt, want.ExpiresAt, want.ExpiresAt.Add(time.Second))
		}
		site.requireIdle()
		require.Equal(t, []string{model.ReasonNoWants}, site.readRuns().ListOutcomes())
	})
}

func TestPriorityOrdersRunsAndIsInheritedByInputs(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		urgent := newJob("urgent/{n}")
		urgent.Priority = 5
		site.applyJobs(newJob("a/{n}"), newJob("b/{n}", "a/{n}"), urgent)
		for _, request := range []api.CreateWantRequest{
			{Partition: "site/a/first"}, {Partition: "site/a/low", Priority: -1}, {Partition: "site/b/x", Priority: -9},
			{Partition: "site/a/2nd"}, {Partition: "site/urgent/1"}, {Partition: "site/b/x", Priority: 9},
		} {
			call(t, site.CreateWant, request)
			advanceTime(0)
		}
		site.startWorker("w", 1)
		site.requireIdle()
		require.Equal(t, []string{"site/a/x", "site/b/x", "site/urgent/1", "site/a/first", "site/a/2nd", "site/a/low"}, site.readRuns().ListPartitions())
	})
}

func TestLabelsConcurrencyLimitAndDrainRestrictAssignment(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		train := newJob("train/{n}")
		train.Labels, train.MaxConcurrency = []string{"gpu"}, 1
		site.applyJobs(train, newJob("a/{n}"))
		site.startWorker("plain", 4)
		first, second := site.createWant("site/train/1"), site.createWant("site/train/2")
		site.build("site/a/1")
		require.Equal(t, []api.BlockerKind{api.BlockerWorker}, site.listBlockerKinds(first))

		site.startWorker("large", 4, "gpu", "arm")
		advanceTime(0)
		require.Equal(t, []api.BlockerKind{api.BlockerConcurrency}, site.listBlockerKinds(second))
		require.Equal(t, api.WorkerDraining, call(t, site.DrainWorker, api.DrainWorkerRequest{Name: "large"}).State)
		site.awaitWant(first, api.WantSatisfied)
		advanceTime(time.Minute)
		require.Equal(t, api.WantPending, site.getWant(second).State)
		require.Len(t, call(t, site.ListWorkers, api.BuildListRequest{State: "drained"}).Workers, 1)

		call(t, site.DrainWorker, api.DrainWorkerRequest{Name: "site/large", Resume: true})
		require.Equal(t, "large", call(t, site.GetRun, api.GetRequest{ID: site.awaitWant(second, api.WantSatisfied).RunID}).Worker)
	})
}

func TestListsFilterAndPage(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		blocked := newJob("b/{n}")
		blocked.Labels = []string{"absent"}
		site.applyJobs(newJob("a/{n}"), blocked)
		site.startWorker("w", 2)
		expected := map[string][]string{}
		for index := range 7 {
			satisfied, active := site.build(fmt.Sprint("site/a/", index)).ID, site.createWant(fmt.Sprint("site/b/", index))
			expected[""] = append([]string{active, satisfied}, expected[""]...)
			expected["satisfied"] = append([]string{satisfied}, expected["satisfied"]...)
			expected["active"] = append([]string{active}, expected["active"]...)
		}
		for state, expectedIDs := range expected {
			var ids []string
			for request := (api.BuildListRequest{State: state, Limit: 3}); ids == nil || request.After != ""; {
				page := call(t, site.ListWants, request)
				require.LessOrEqual(t, len(page.Wants), 3)
				for _, want := range page.Wants {
					ids = append(ids, want.ID)
				}
				request.After = page.Next
			}
			require.Equal(t, expectedIDs, ids, state)
		}
		require.Len(t, call(t, site.ListRuns, api.BuildListRequest{Job: "a", State: "succeeded"}).Runs, 7)
		require.Len(t, call(t, site.ListRuns, api.BuildListRequest{PartitionPrefix: "site/a/3"}).Runs, 1)
		require.Empty(t, call(t, site.ListRuns, api.BuildListRequest{State: "active"}).Runs)
		page := call(t, site.ListPartitions, api.BuildListRequest{PartitionPrefix: "site/a/", Limit: 5})
		page = call(t, site.ListPartitions, api.BuildListRequest{PartitionPrefix: "site/a/", After: page.Next})
		require.Equal(t, []api.Partition{site.getPartition("site/a/5"), site.getPartition("site/a/6")}, page.Partitions)

		requireRefusal(t, site.ListWants, api.BuildListRequest{State: "done"}, api.CodeInvalidArgument, "satisfied")
		requireRefusal(t, site.ListWants, api.BuildListRequest{Job: "a"}, api.CodeInvalidArgument, "no job filter")
		requireRefusal(t, site.ListRuns, api.BuildListRequest{After: "site:x"}, api.CodeInvalidArgument, "after")
		requireRefusal(t, site.ListPartitions, api.BuildListRequest{Realm: "other"}, api.CodeUnknownRealm, "other")
	})
}

func TestJobChangesAreAtomicAndNeverOverlap(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		original := site.applyJobs(newJob("a/{n}"))
		advanceTime(time.Second)
		require.Equal(t, original, site.applyJobs(newJob("a/{n}")))

		overlapping := api.Job{Name: "other", Partition: "{kind}/1", Command: []string{"true"}}
		requireRefusal(t, site.ApplyJobs, api.ApplyJobsRequest{Jobs: []api.Job{newJob("b/x/{n}"), overlapping}}, api.CodeInvalidArgument, `overlaps pattern "a/{n}"`)
		call(t, site.ApplyJobs, api.ApplyJobsRequest{Jobs: []api.Job{newJob("c/{n}")}, DryRun: true})
		require.Equal(t, original, call(t, site.ListJobs, api.BuildListRequest{}).Jobs)

		orphan := site.createWant("site/a/2")
		require.EqualValues(t, 1, site.applyJobs(overlapping, newJob("a/x/{n}"))[1].Version)
		site.awaitWant(orphan, api.WantFailed)
		require.Equal(t, []api.BlockerKind{api.BlockerNoJob}, site.listBlockerKinds(orphan))

		for range 2 {
			require.Equal(t, "a/x/{n}", call(t, site.DeleteJob, api.JobRequest{Name: "a"}).Partition)
		}
		requireRefusal(t, site.GetJob, api.JobRequest{Name: "a"}, api.CodeNotFound, `no job "a"`)
		requireRefusal(t, site.DeleteJob, api.JobRequest{Name: "never"}, api.CodeNotFound, "never")
	})
}

func TestWantListFiltersBySource(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("a/{n}"), newJob("b/{n}", "a/{1..3}"))
		site.createWant("site/b/1")
		for source, expectedCount := range map[string]int{"": 4, "user": 1, "input": 3, "schedule": 0} {
			require.Len(t, call(t, site.ListWants, api.BuildListRequest{Source: source}).Wants, expectedCount, source)
		}
		requireRefusal(t, site.ListWants, api.BuildListRequest{Source: "users"}, api.CodeInvalidArgument, `source "users"`)
	})
}
