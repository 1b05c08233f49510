package orchestrator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// discoverInputs is the behavior of jobs that report their inputs at run time.
func discoverInputs(inputsByPartition map[string][]string) jobBehavior {
	return func(run *model.RunScheduled) (time.Duration, model.RunOutcome) {
		if inputs := inputsByPartition[run.Partition]; len(run.Inputs) < len(inputs) {
			return time.Second, model.RunOutcome{State: api.RunFailed, Reason: model.ReasonMissingInputs, Missing: inputs}
		}
		return time.Second, success
	}
}

func TestDeclaredInputsAreBuiltFirstAndRecordedAsLineage(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("rollup/{hour}"), newJob("forecast/{day}", "rollup/{day}T{00..23}"))
		site.startWorker("w", 5)
		site.build("site/rollup/2027-01-08T03")
		id := site.createWant("site/forecast/2027-01-08")
		require.Equal(t, api.WantWaiting, site.getWant(id).State)
		blockers := call(t, site.ExplainWant, api.GetRequest{ID: id}).Blockers
		require.Len(t, blockers, 24)
		require.Equal(t, "23 of 24 inputs are not built; the first is site/rollup/2027-01-08T00", blockers[0].Message)

		want := site.awaitWant(id, api.WantSatisfied)
		require.Equal(t, slices.Repeat([]string{"succeeded"}, 25), site.readRuns().ListOutcomes())
		require.Len(t, site.getPartition(want.Partition).Inputs, 24)
		require.Equal(t, []api.Instance{{Partition: want.Partition, RunID: want.RunID}}, site.getPartition("site/rollup/2027-01-08T23").Consumers)
		site.requireIdle()
	})
}

func TestDiscoveredInputsConsumeNoAttemptAndAreKnownToTheRebuild(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		report := newJob("report/{n}")
		report.MaxAttempts = 1
		site.applyJobs(newJob("a/{n}"), report)
		site.setBehavior(discoverInputs(map[string][]string{"site/report/1": {"site/a/1", "site/a/2"}}))
		site.startWorker("w", 2)
		site.build("site/report/1")
		call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/a/2"})
		site.requireIdle()
		runs := site.readRuns().ForPartition("site/report/1")
		require.Equal(t, []string{model.ReasonMissingInputs, "succeeded", "succeeded"}, runs.ListOutcomes())
		require.Equal(t, 1, runs[1].Attempt)
	})
}

func TestFailedInputFailsItsDependentsAndCancelsItsSiblings(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("a/{n}"), newJob("b/{n}", "a/{broken,slow}"), newJob("c/{n}", "b/{n}"))
		site.setBehavior(func(run *model.RunScheduled) (time.Duration, model.RunOutcome) {
			if run.Partition == "site/a/broken" {
				return 0, model.NewRunFailure(model.ReasonExitStatus, "exit status 2")
			}
			return time.Hour, success
		})
		site.startWorker("w", 2)
		require.Regexp(t, `^input site/a/broken failed: attempt 3.*exit status 2$`, site.awaitWant(site.createWant("site/c/1"), api.WantFailed).Message)
		site.requireIdle()
		require.Equal(t, []string{model.ReasonNoWants}, site.readRuns().ForPartition("site/a/slow").ListOutcomes())
	})
}

func TestDependencyCycleFailsWithTheCycleNamed(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("a/{n}", "b/{n}"), newJob("b/{n}", "c/{n}"), newJob("c/{n}", "a/{n}"), newJob("all/{n}", "{a,b,c}/{n}"), newJob("d/{n}"))
		site.setBehavior(discoverInputs(map[string][]string{"site/d/1": {"site/d/2"}, "site/d/2": {"site/d/1"}, "site/d/3": {"site/d/3"}}))
		site.startWorker("w", 1)
		for name, cycle := range map[string]string{
			"site/a/1":   "site/a/1 -> site/b/1 -> site/c/1 -> site/a/1",
			"site/all/2": "site/a/2 -> site/b/2 -> site/c/2 -> site/a/2",
			"site/d/1":   "site/d/1 -> site/d/2 -> site/d/1",
			"site/d/3":   "site/d/3 -> site/d/3",
		} {
			require.Contains(t, site.awaitWant(site.createWant(name), api.WantFailed).Message, "dependency cycle: "+cycle)
		}

		site.stopNode()
		simultaneous := []string{site.createWant("site/c/3"), site.createWant("site/b/3"), site.createWant("site/a/3")}
		site.startNode()
		for _, id := range simultaneous {
			require.Contains(t, site.awaitWant(id, api.WantFailed).Message, "dependency cycle")
		}
		site.requireIdle()
	})
}

func TestTaintCascadesAndRebuildsOnceInDependencyOrder(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("a/{n}"), newJob("b/{n}", "a/{n}"), newJob("c/{n}", "b/{n}"), newJob("d/{n}", "a/1", "c/{1,2}"))
		site.startWorker("w", 4)
		site.build("site/d/x")
		runCount, affected := len(site.readRuns()), []string{"site/a/1", "site/b/1", "site/c/1", "site/d/x"}

		request := api.CreateTaintRequest{ID: "t", Partition: "site/a/{0..1}", Reason: "miscalibrated", DryRun: true}
		require.ElementsMatch(t, affected, call(t, site.CreateTaint, request).Partitions)
		site.requireIdle()
		require.Len(t, site.readRuns(), runCount)

		request.DryRun = false
		require.ElementsMatch(t, affected, call(t, site.CreateTaint, request).Partitions)
		require.Equal(t, "taint t: miscalibrated", site.getPartition("site/d/x").Message)
		requireRefusal(t, site.GetOutput, api.PartitionRequest{Partition: "site/d/x"}, api.CodeNotFound, "tainted")
		site.requireIdle()
		require.ElementsMatch(t, affected, call(t, site.CreateTaint, request).Partitions)
		site.requireIdle()
		require.Equal(t, affected, site.readRuns()[runCount:].ListPartitions())
	})
}

func TestLargeCascadeSurvivesUnknownOutcomesBetweenItsSteps(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("model"), newJob("a/{n}", "model"))
		site.startWorker("w", 400)
		call(t, site.CreateBackfill, api.CreateBackfillRequest{ID: "b", Partition: "site/a/{1..1200}"})
		call(t, site.GetBackfill, api.GetRequest{ID: "b", Wait: true})
		site.store.Intercept(func(appends []api.StreamAppend, commit func() ([]api.AppendResult, error)) ([]api.AppendResult, error) {
			if results, err := commit(); len(appends) < 100 {
				return results, err
			}
			return nil, api.Errorf(api.CodeOutcomeUnknown, "injected")
		})
		taint := call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/model", NoRebuild: true})
		require.Len(t, taint.Partitions, 1201)
		site.requireIdle()
		require.Empty(t, call(t, site.ListPartitions, api.BuildListRequest{State: "built"}).Partitions)
		require.Len(t, site.readRuns(), 1201)
	})
}

func TestRunIsNotPublishedAfterATaintOfItsInputOrPartition(t *testing.T) {
	for _, tainted := range []string{"site/a/1", "site/b/1"} {
		t.Run(tainted, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				site.applyJobs(newJob("a/{n}"), newJob("b/{n}", "a/{n}"))
				site.startWorker("w", 2)
				site.build("site/a/1")
				id := site.createWant("site/b/1")
				call(t, site.CreateTaint, api.CreateTaintRequest{Partition: tainted})
				site.awaitWant(id, api.WantSatisfied)
				require.Equal(t, []string{model.ReasonTainted, "succeeded"}, site.readRuns().ForPartition("site/b/1").ListOutcomes())
				require.Equal(t, site.getPartition("site/a/1").RunID, site.getPartition("site/b/1").Inputs[0].RunID)
			})
		})
	}
}
