package orchestrator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func TestCorrectionRebuildsAPartitionWhoseFailureIsDeferred(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		job := hourlyRollupJob
		job.MaxAttempts = 1
		site.applyJobs(job)
		site.startWorker("first", 4)
		site.startWorker("second", 4)
		site.build("site/rollup/1")
		site.setJobDuration(10 * time.Minute)
		site.createWant("site/rollup/2")
		site.createWant("site/rollup/3")
		advanceTime(time.Second)
		site.setFailingPartitions("site/rollup/1")
		site.appendReading("sensor/1/wrong", "{}")
		advanceTime(time.Minute)
		require.NoError(t, site.fold.withState(t.Context(), func(state *model.State) { require.NotNil(t, state.Targets["site/rollup/1"].DeferredFailure) }))

		site.setFailingPartitions()
		site.appendReading("sensor/1/corrected", "{}")
		advanceTime(time.Minute)
		require.Equal(t, api.PartitionBuilt, site.getPartition("site/rollup/1").State)
		site.requireRunCount("site/rollup/1", 3)
	})
}

func TestCorrectionRebuildsAFailedConsumerWhoseLaterWantHasExpired(t *testing.T) {
	for ending, duration := range map[string]time.Duration{"failed": 0, "canceled": time.Minute} {
		t.Run(ending, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				site.applyJobs(hourlyRollupJob, newJob("forecast", "rollup/1"), newJob("report", "forecast"))
				site.startWorker("w", 1)
				site.build("site/report")
				site.setFailingPartitions("site/forecast")
				site.appendReading("sensor/1/wrong", "{}")
				advanceTime(3 * time.Minute)
				site.setBehavior(func(*model.RunScheduled) (time.Duration, model.RunOutcome) {
					return duration, model.NewRunFailure(model.ReasonExitStatus, "the reading is wrong")
				})
				site.awaitWant(call(t, site.CreateWant, api.CreateWantRequest{Partition: "site/forecast", TTL: api.Duration(500 * time.Millisecond)}).ID, api.WantExpired)
				// A canceled rebuild is repeated, and fails.
				advanceTime(5 * time.Minute)
				site.requireIdle()
				require.Equal(t, api.PartitionFailed, site.getPartition("site/forecast").State)

				site.setFailingPartitions()
				site.appendReading("sensor/1/corrected", "{}")
				advanceTime(time.Minute)
				require.Equal(t, api.PartitionBuilt, site.getPartition("site/report").State)
				site.requireRunCount("site/report", 2)
			})
		})
	}
}

// setDiscoveredInput makes site/report report input as missing. site/part/wrong fails after wrongDuration.
func (r *testRealm) setDiscoveredInput(input string, wrongDuration time.Duration) {
	r.setBehavior(func(run *model.RunScheduled) (time.Duration, model.RunOutcome) {
		switch {
		case run.Partition == "site/part/wrong":
			return wrongDuration, model.NewRunFailure(model.ReasonExitStatus, "exit status 1")
		case run.Partition == "site/report" && !slices.Contains(run.DiscoveredInputs, input):
			return time.Second, model.RunOutcome{State: api.RunFailed, Reason: model.ReasonMissingInputs, Missing: []string{input}}
		}
		return time.Second, success
	})
}

func TestCorrectionRebuildsAConsumerThatHasReportedAWrongInput(t *testing.T) {
	for name, wrongDuration := range map[string]time.Duration{"after its failure": time.Second, "before its failure": 5 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				site.applyJobs(hourlyRollupJob, newJob("part/{name}"), newJob("report", "rollup/1"), newJob("summary", "report"))
				site.startWorker("w", 2)
				site.setDiscoveredInput("site/part/valid", wrongDuration)
				site.build("site/summary")
				site.setDiscoveredInput("site/part/wrong", wrongDuration)
				site.appendReading("sensor/1/wrong", "{}")
				advanceTime(3 * time.Minute)
				require.Equal(t, api.PartitionStale, site.getPartition("site/summary").State)

				site.setDiscoveredInput("site/part/valid", wrongDuration)
				site.appendReading("sensor/1/corrected", "{}")
				advanceTime(20 * time.Minute)
				site.requireIdle()
				require.Equal(t, api.PartitionBuilt, site.getPartition("site/summary").State)
				site.requireRunCount("site/summary", 2)
			})
		})
	}
}

func TestTaintBuildsNoConsumerWhoseFirstWantWasCanceledAfterItReportedAnInput(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(hourlyRollupJob, newJob("part/{name}"), newJob("report", "rollup/1"))
		site.startWorker("w", 2)
		site.setDiscoveredInput("site/part/wrong", time.Hour)
		id := site.createWant("site/report")
		advanceTime(time.Minute)
		call(t, site.CancelWant, api.CancelRequest{ID: id})
		call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/rollup/1"})
		site.requireIdle()
		site.requireRunCount("site/report", 1)
	})
}

func TestWantFailsByADiscoveredInputWhileLateEventsKeepRebuildingItsConsumer(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		rollup := hourlyRollupJob
		rollup.RebuildDelay = api.Duration(time.Second)
		site.applyJobs(rollup, newJob("part/{name}"), newJob("report", "rollup/1"))
		site.startWorker("w", 3)
		site.build("site/report")
		site.setDiscoveredInput("site/part/wrong", 20*time.Second)
		site.appendReading("sensor/1/a", "{}")
		advanceTime(10 * time.Second)
		id := site.createWant("site/report")
		for range 30 {
			site.appendReading("sensor/1/a", "{}")
			advanceTime(10 * time.Second)
		}
		require.Equal(t, api.WantFailed, site.getWant(id).State)
		require.LessOrEqual(t, len(call(t, site.ListWants, api.BuildListRequest{State: api.StateActive, Source: model.SourceTaint}).Wants), 2)
		advanceTime(5 * time.Minute)
		site.requireIdle()
	})
}
