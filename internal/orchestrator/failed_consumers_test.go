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

func TestConsumerThatFailedOnAnInputIsRebuiltWithThatInput(t *testing.T) {
	for _, trigger := range []string{"late event", "taint"} {
		for _, consumerName := range []string{"site", "hq"} {
			t.Run(trigger+" "+consumerName, func(t *testing.T) {
				runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
					consumer := map[string]*testRealm{"site": site, "hq": hq}[consumerName]
					forecast, report := consumerName+"/forecast", consumerName+"/report"
					site.applyJobs(hourlyRollupJob)
					consumer.applyJobs(newJob("forecast", "@site/rollup/1"), newJob("report", "forecast"))
					consumer.build(report)
					consumer.setBehavior(func(run *model.RunScheduled) (time.Duration, model.RunOutcome) {
						if run.Partition == forecast {
							return time.Second, model.NewRunFailure(model.ReasonExitStatus, "the reading is wrong")
						}
						return time.Second, success
					})
					site.appendReading("sensor/1/wrong", "{}")
					advanceTime(3 * time.Minute)
					consumer.requireIdle()
					require.Equal(t, api.PartitionFailed, consumer.getPartition(forecast).State)
					require.Empty(t, site.getPartition("site/rollup/1").Consumers)

					consumer.setJobDuration(time.Second)
					if trigger == "taint" {
						call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/rollup/1"})
					} else {
						site.appendReading("sensor/1/corrected", "{}")
					}
					advanceTime(time.Minute)
					require.Equal(t, api.PartitionBuilt, consumer.getPartition(report).State)
					require.Equal(t, site.getPartition("site/rollup/1").RunID, consumer.getPartition(forecast).Inputs[0].RunID)
					consumer.requireRunCount(report, 2)
				})
			})
		}
	}
}

func TestTaintWithoutRebuildRepeatsNoFailedConsumer(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("a"), newJob("b", "a"))
		site.startWorker("w", 1)
		site.build("site/a")
		site.setBehavior(func(*model.RunScheduled) (time.Duration, model.RunOutcome) {
			return 0, model.NewRunFailure(model.ReasonExitStatus, "exit status 1")
		})
		site.awaitWant(site.createWant("site/b"), api.WantFailed)
		require.Equal(t, []string{"site/a", "site/b"}, call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/a", DryRun: true}).Partitions)
		runCount := len(site.readRuns())
		call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/a", NoRebuild: true})
		site.requireIdle()
		require.Len(t, site.readRuns(), runCount)
		require.Equal(t, api.PartitionTainted, site.getPartition("site/b").State, "the input of the failure is invalid")
	})
}

func TestWantDoesNotFailByARunThatPrecedesItsSourceEvent(t *testing.T) {
	for _, workerCount := range []int{1, 2} {
		t.Run(fmt.Sprint(workerCount), func(t *testing.T) {
			runInVirtualTime(t, func(_ *testing.T, site *testRealm) {
				job := hourlyRollupJob
				job.MaxAttempts = 1
				site.applyJobs(job)
				for index := range workerCount {
					site.startWorker(fmt.Sprint("w", index), 1)
				}
				site.setBehavior(func(*model.RunScheduled) (time.Duration, model.RunOutcome) {
					return 10 * time.Second, model.NewRunFailure(model.ReasonExitStatus, "the reading is wrong")
				})
				earlierID := site.createWant("site/rollup/1")
				advanceTime(5 * time.Second)
				site.setJobDuration(time.Second)
				site.appendReading("sensor/1/corrected", "{}")
				laterID := site.createWant("site/rollup/1")
				site.awaitWant(earlierID, api.WantFailed)
				site.awaitWant(laterID, api.WantSatisfied)
				site.requireIdle()
				site.requireRunCount("site/rollup/1", 2)
			})
		})
	}
}
