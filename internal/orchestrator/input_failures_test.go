package orchestrator

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func TestWantDoesNotFailByARunOfAnInputThatPrecedesItsSourceEvent(t *testing.T) {
	for _, name := range []string{"site/forecast", "site/report"} {
		for _, expected := range []api.WantState{api.WantSatisfied, api.WantFailed} {
			t.Run(name+" "+string(expected), func(t *testing.T) {
				runInVirtualTime(t, func(_ *testing.T, site *testRealm) {
					job := hourlyRollupJob
					job.MaxAttempts = 1
					site.applyJobs(job, newJob("forecast", "rollup/1"), newJob("report", "forecast"))
					site.startWorker("w", 1)
					site.setBehavior(func(*model.RunScheduled) (time.Duration, model.RunOutcome) {
						return 10 * time.Second, model.NewRunFailure(model.ReasonExitStatus, "the reading is wrong")
					})
					earlierID := site.createWant(name)
					advanceTime(5 * time.Second)
					if expected == api.WantSatisfied {
						site.setJobDuration(time.Second)
					}
					site.appendReading("sensor/1/corrected", "{}")
					laterID := site.createWant(name)
					site.awaitWant(earlierID, api.WantFailed)
					site.awaitWant(laterID, expected)
					site.requireIdle()
					site.requireRunCount("site/rollup/1", 2)
				})
			})
		}
	}
}

func TestWantDoesNotFailByAFailureOfAnInputThatHasBeenBuiltSince(t *testing.T) {
	for _, ownerName := range []string{"hq", "site"} {
		t.Run(ownerName, func(t *testing.T) {
			runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
				owner, prices := map[string]*testRealm{"hq": hq, "site": site}[ownerName], ownerName+"/prices"
				slowJob := newJob("model")
				slowJob.Labels = []string{"gpu"}
				owner.applyJobs(newJob("prices"))
				hq.applyJobs(slowJob, newJob("report", "model", "@"+prices), newJob("other", "@"+prices))
				hq.build("hq/other")
				id := hq.createWant("hq/report")
				advanceTime(time.Second)
				owner.setFailingPartitions(prices)
				call(t, owner.CreateTaint, api.CreateTaintRequest{Partition: prices})
				advanceTime(3 * time.Minute)
				owner.setFailingPartitions()
				owner.build(prices)
				advanceTime(time.Minute)
				call(t, owner.CreateTaint, api.CreateTaintRequest{Partition: prices, NoRebuild: true})
				advanceTime(time.Minute)
				require.Equal(t, api.WantWaiting, hq.getWant(id).State)
				hq.startWorker("g", 1, "gpu")
				hq.awaitWant(id, api.WantSatisfied)
			})
		})
	}
}

func TestWantThatExpiresDuringItsRunDoesNotEndTheResumptionOfAnEarlierOne(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("input"), newJob("report", "input"))
		site.startWorker("w", 1)
		site.setFailingPartitions("site/input")
		site.awaitWant(site.createWant("site/report"), api.WantFailed)
		site.setJobDuration(10 * time.Second)
		site.awaitWant(call(t, site.CreateWant, api.CreateWantRequest{Partition: "site/report", TTL: api.Duration(15 * time.Second)}).ID, api.WantExpired)
		site.requireIdle()
		require.Equal(t, api.PartitionBuilt, site.getPartition("site/report").State)
		site.requireRunCount("site/report", 1)
	})
}

func TestReportThatFailedWithoutItsOptionalInputsIsRebuiltOnceOneArrives(t *testing.T) {
	for _, maxAttempts := range []int{1, 3} {
		t.Run(fmt.Sprint(maxAttempts), func(t *testing.T) {
			runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, isLinkUp *atomic.Bool) {
				report, blocked := newJobWithOptionalInput("report", "@site/forecast"), newJob("blocked")
				report.OptionalInputs, report.MaxAttempts, blocked.Labels = append(report.OptionalInputs, "@site/blocked"), maxAttempts, []string{"absent"}
				site.applyJobs(newJob("forecast"), blocked)
				hq.applyJobs(report, newJob("summary", "report"))
				hq.startWorker("second", 1)
				hq.setBehavior(func(run *model.RunScheduled) (time.Duration, model.RunOutcome) {
					if len(run.Inputs) == 0 {
						return time.Second, model.NewRunFailure(model.ReasonExitStatus, "there is no forecast")
					}
					return time.Second, success
				})
				isLinkUp.Store(false)
				hq.awaitWant(hq.createWant("hq/summary"), api.WantFailed)
				hq.restartNode()
				advanceTime(time.Minute)
				hq.requireRunCount("hq/report", maxAttempts)
				isLinkUp.Store(true)
				advanceTime(time.Minute)
				require.Equal(t, api.PartitionBuilt, hq.getPartition("hq/summary").State)
				hq.requireRunCount("hq/report", maxAttempts+1)
				site.startWorker("late", 1, "absent")
				hq.requireIdle()
				require.Len(t, hq.getPartition("hq/report").Inputs, 2)
			})
		})
	}
}
