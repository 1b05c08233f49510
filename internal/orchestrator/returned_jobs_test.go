package orchestrator

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func TestConsumerWhoseInputWasRebuiltWithoutItsJobIsRebuiltOnceThatReturns(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		daily := newJob("daily", "rollup/1")
		site.startWorker("w", 1)
		site.applyJobs(hourlyRollupJob, daily)
		site.build("site/daily")
		call(t, site.DeleteJob, api.JobRequest{Name: daily.Name})
		site.appendReading("sensor/1/a", "{}")
		site.requireIdle()
		site.restartNode()
		site.requireStale("site/daily")

		site.applyJobs(daily)
		site.requireIdle()
		site.requireStale()
		site.requireRunCount("site/daily", 2)
	})
}

func TestEventOfARemovedSourceIsLateOnceThatReturnsBesideOneWithItsPrefix(t *testing.T) {
	temperature, humidity := api.JobSource{StreamPrefix: "sensor/{hour}/temperature"}, api.JobSource{StreamPrefix: "sensor/{hour}/humidity"}
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.startWorker("w", 1)
		site.applyJobs(newSourceJob("rollup/{hour}", temperature, humidity))
		site.build("site/rollup/1")
		site.build("site/rollup/2")
		site.applyJobs(newSourceJob("rollup/{hour}", temperature))
		site.appendReading("sensor/1/humidity", "{}")
		advanceTime(time.Minute)

		site.applyJobs(newSourceJob("rollup/{hour}", temperature, humidity))
		site.requireStale("site/rollup/1")
		site.requireIdle()
		site.requireRunCount("site/rollup/1", 2)
		site.requireRunCount("site/rollup/2", 1)
		require.NoError(t, site.fold.withState(t.Context(), func(state *model.State) { require.Empty(t, state.SourceGaps) }))
	})
}

func TestEventsBeforeASourceWasAddedOrWhileItsJobWasLongDeletedAreLate(t *testing.T) {
	for name, absence := range map[string]time.Duration{"added": 0, "long deleted": model.JobAbsenceTimeout + time.Hour} {
		for _, prefix := range []string{"sensor/{hour}/", "@site/sensor/{hour}/"} {
			t.Run(name+" "+prefix, func(t *testing.T) {
				runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
					job := newSourceJob("rollup/{hour}", api.JobSource{StreamPrefix: prefix})
					appendReadings := func(stream string) {
						hq.appendReading(stream, "{}")
						site.appendReading(stream, "{}")
						advanceTime(time.Second)
					}
					hq.applyJobs(newJob("rollup/{hour}"))
					if absence > 0 {
						hq.applyJobs(job)
					}
					appendReadings("sensor/2/a")
					hq.build("hq/rollup/1")
					hq.build("hq/rollup/2")
					if absence > 0 {
						call(t, hq.DeleteJob, api.JobRequest{Name: job.Name})
					}
					appendReadings("sensor/1/a")
					hq.stopNode()
					hq.store.Now = func() time.Time { return time.Now().Add(absence) }
					hq.settings.Now = hq.store.Now
					hq.startNode()

					hq.applyJobs(job)
					require.Equal(t, api.PartitionStale, hq.getPartition("hq/rollup/1").State)
					hq.build("hq/rollup/1")
					hq.requireIdle()
					hq.requireRunCount("hq/rollup/1", 2)
					hq.requireRunCount("hq/rollup/2", 1)
					require.NoError(t, hq.fold.withState(t.Context(), func(state *model.State) { require.Empty(t, state.SourceGaps) }))
				})
			})
		}
	}
}

func TestDryRunOfATaintListsTheConsumersOfReplacedInstances(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.startWorker("w", 1)
		site.applyJobs(hourlyRollupJob, newJob("daily", "rollup/1"))
		site.build("site/daily")
		call(t, site.DeleteJob, api.JobRequest{Name: "daily"})
		for range 2 {
			site.appendReading("sensor/1/a", "{}")
			site.requireIdle()
		}
		preview := call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/rollup/1", DryRun: true})
		require.Equal(t, []string{"site/rollup/1", "site/daily"}, preview.Partitions)
	})
}

func TestWantAfterAJobChangeIsNotFailedByARunOfTheEarlierVersion(t *testing.T) {
	runInVirtualTime(t, func(_ *testing.T, site *testRealm) {
		job := newJob("report")
		job.MaxAttempts = 1
		site.startWorker("w", 1)
		site.applyJobs(job)
		site.setBehavior(failRun)
		earlierID := site.createWant("site/report")
		site.setJobDuration(time.Second)
		job.Command = []string{"true", "corrected"}
		site.applyJobs(job)
		laterID := site.createWant("site/report")
		site.awaitWant(earlierID, api.WantFailed)
		site.awaitWant(laterID, api.WantSatisfied)
	})
}

func TestWantAfterAJobChangeIsNotFailedByAnInputRunOfTheEarlierVersion(t *testing.T) {
	runInVirtualTime(t, func(_ *testing.T, site *testRealm) {
		job := newJob("rollup")
		job.MaxAttempts = 1
		site.startWorker("w", 1)
		site.applyJobs(job, newJob("report", "rollup"))
		site.setBehavior(failRun)
		earlierID := site.createWant("site/report")
		site.setJobDuration(time.Second)
		job.Command = []string{"true", "corrected"}
		site.applyJobs(job)
		laterID := site.createWant("site/report")
		site.awaitWant(earlierID, api.WantFailed)
		site.awaitWant(laterID, api.WantSatisfied)
	})
}
