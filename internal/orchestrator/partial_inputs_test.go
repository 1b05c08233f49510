package orchestrator

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func (r *testRealm) setFailingPartitions(names ...string) {
	r.setBehavior(func(run *model.RunScheduled) (time.Duration, model.RunOutcome) {
		if slices.Contains(names, run.Partition) {
			return time.Second, model.NewRunFailure(model.ReasonExitStatus, "exit status 1")
		}
		return time.Second, success
	})
}

func TestConsumersInAllRealmsResumeOnceTheirFailedInputIsBuilt(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq := startRealm(t, "hq")
		linkRealms(site, hq)
		site.startWorker("w", 4)
		hq.startWorker("w", 1)
		site.applyJobs(newJob("rollup/{day}"), newJob("forecast/{day}", "rollup/{{day-1}..{day}}"))
		hq.applyJobs(newJob("report/{day}", "@site/forecast/{day}"))
		site.setFailingPartitions("site/rollup/2027-02-28")
		hq.awaitWant(hq.createWant("hq/report/2027-03-01"), api.WantFailed)
		site.restartNode()
		hq.restartNode()
		site.requireIdle()
		site.requireRunCount("site/rollup/2027-02-28", 3)

		site.setFailingPartitions()
		site.build("site/rollup/2027-02-28")
		hq.requireIdle()
		require.Equal(t, []string{"succeeded"}, hq.readRuns().ListOutcomes())
	})
}

func TestLastGoodOutputIsReadableOnRequest(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.startWorker("w", 1)
		site.applyJobs(newJob("rollup/{day}"))
		request := api.PartitionRequest{Partition: "site/rollup/1", LastGood: true}
		requireRefusal(t, site.GetOutput, request, api.CodeNotFound, "missing")
		built := site.build(request.Partition)
		require.Empty(t, call(t, site.GetOutput, request).Outdated)
		site.setFailingPartitions(request.Partition)
		call(t, site.CreateTaint, api.CreateTaintRequest{Partition: request.Partition})
		site.requireIdle()
		requireRefusal(t, site.GetOutput, api.PartitionRequest{Partition: request.Partition}, api.CodeNotFound, "failed")
		output := call(t, site.GetOutput, request)
		require.Equal(t, built.RunID, output.RunID)
		require.Equal(t, api.PartitionFailed, output.Outdated)
	})
}

func TestReportOmitsUnreachableSitesAtItsDeadlineAndIsRebuiltAsTheyReturn(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, unmatched *testRealm) {
		hq, forecast, report := startRealm(t, "hq"), newJob("forecast/{day}"), newJob("report/{day}")
		linkRealms(unmatched, hq)
		var links []*atomic.Bool
		for _, name := range []string{"site-1", "site-2", "site-3"} {
			site := startRealm(t, name)
			site.startWorker("w", 1)
			links = append(links, linkRealms(site, hq))
		}
		links[1].Store(false)
		links[2].Store(false)
		hq.startWorker("w", 1)
		forecast.Realms = []string{"site-*"}
		report.OptionalInputs, report.OptionalAfter = []string{"@site-*/forecast/{day}"}, api.Duration(5*time.Minute)
		hq.applyJobs(forecast, report)
		id := hq.createWant("hq/report/1")
		advanceTime(299 * time.Second)
		hq.restartNode()
		require.Equal(t, api.WantWaiting, hq.getWant(id).State)
		advanceTime(3 * time.Second)
		require.Equal(t, api.WantSatisfied, hq.getWant(id).State)
		require.Equal(t, []string{"site-2/forecast/1", "site-3/forecast/1"}, hq.getPartition("hq/report/1").OmittedInputs)

		hq.restartNode()
		links[1].Store(true)
		advanceTime(40 * time.Second)
		require.Equal(t, []string{"site-3/forecast/1"}, hq.getPartition("hq/report/1").OmittedInputs)
		links[2].Store(true)
		advanceTime(5 * time.Second)
		require.Len(t, hq.getPartition("hq/report/1").Inputs, 3)
		hq.requireIdle()
		hq.requireRunCount("hq/report/1", 3)
	})
}

func TestReportOmitsAnOptionalInputThatACutOffSiteHasYetToTaint(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, isLinkUp *atomic.Bool) {
		report := newJob("report")
		report.OptionalInputs, report.OptionalAfter = []string{"@site/forecast"}, api.Duration(time.Minute)
		hq.applyJobs(newJob("model"), newSiteJob("forecast", "@hq/model"), report)
		hq.build("site/forecast")
		isLinkUp.Store(false)
		call(t, hq.CreateTaint, api.CreateTaintRequest{Partition: "hq/model"})
		want := hq.build("hq/report")
		require.GreaterOrEqual(t, want.EndedAt.Sub(want.CreatedAt), time.Minute)
		require.Equal(t, []string{"site/forecast"}, hq.getPartition("hq/report").OmittedInputs)
		advanceTime(time.Minute)
		hq.requireRunCount("hq/report", 1)

		isLinkUp.Store(true)
		hq.requireIdle()
		require.Equal(t, site.getPartition("site/forecast").RunID, hq.getPartition("hq/report").Inputs[0].RunID)
	})
}

func TestFailedOptionalInputIsNotRetriedAndARequiredOneIsAwaited(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.startWorker("w", 2)
		weights, report := newJob("weights"), newJob("report/{day}", "weights")
		weights.Labels = []string{"gpu"}
		report.OptionalInputs, report.OptionalAfter = []string{"forecast/{day}"}, api.Duration(time.Minute)
		site.applyJobs(weights, report, newJob("forecast/{day}"))
		site.setFailingPartitions("site/forecast/1")
		id := site.createWant("site/report/1")
		advanceTime(2 * time.Minute)
		require.Equal(t, api.WantWaiting, site.getWant(id).State)
		site.startWorker("g", 1, "gpu")
		site.awaitWant(id, api.WantSatisfied)
		site.requireIdle()
		site.requireRunCount("site/forecast/1", 3)

		site.setFailingPartitions()
		site.build("site/forecast/1")
		site.requireIdle()
		require.Len(t, site.getPartition("site/report/1").Inputs, 2)
	})
}

func TestRealmPatternWithoutAMatchFailsTheWant(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("report", "@plant-*/forecast"))
		require.Contains(t, site.awaitWant(site.createWant("site/report"), api.WantFailed).Message, `no realm that matches "plant-*"`)
	})
}

func TestWantIsStaleIfTheRebuildOfAnOmittedInputFails(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		rollup, report := hourlyRollupJob, newJob("report")
		rollup.MaxAttempts = 1
		report.OptionalInputs = []string{"rollup/1"}
		report.OptionalAfter = api.Duration(time.Second)
		site.applyJobs(rollup, report)
		site.startWorker("w", 2)
		site.setBehavior(func(run *model.RunScheduled) (time.Duration, model.RunOutcome) {
			if run.Partition == "site/report" {
				return 5 * time.Minute, success
			} else if run.Replaces != nil {
				return time.Second, model.NewRunFailure(model.ReasonExitStatus, "injected failure")
			}
			return 2 * time.Second, success
		})
		site.createWant("site/report")
		advanceTime(5 * time.Second)
		require.Equal(t, api.PartitionBuilt, site.getPartition("site/rollup/1").State)
		id := site.createWant("site/report")
		site.appendReading("sensor/1/late", "{}")
		require.True(t, site.awaitWant(id, api.WantSatisfied).Stale)
	})
}
