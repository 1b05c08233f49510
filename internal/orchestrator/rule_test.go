package orchestrator

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func TestEveryPartitionThatOmittedAnInputIsRebuiltOnceThatArrives(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		const reportCount = 8300
		input := newJob("input")
		input.Labels = []string{"late"}
		site.applyJobs(input, newJobWithOptionalInput("report/{n}", "input"))
		site.setJobDuration(0)
		site.startWorker("w", 500)
		backfill := call(t, site.CreateBackfill, api.CreateBackfillRequest{Partition: fmt.Sprintf("site/report/{1..%d}", reportCount), MaxActive: reportCount})
		require.Equal(t, reportCount, call(t, site.GetBackfill, api.GetRequest{ID: backfill.ID, Wait: true}).SatisfiedCount)
		site.restartNode()
		site.startWorker("late", 1, "late")
		site.requireIdle()
		rebuiltCount := 0
		for _, run := range site.readRuns() {
			rebuiltCount += len(run.Inputs)
		}
		require.Equal(t, reportCount, rebuiltCount)
	})
}

func TestWantReflectsALateEventBelowALineageThatExceedsARound(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(hourlyRollupJob, newJob("leaf/{n}"), newJob("part/{n}", "leaf/{n}"), newJob("upper/{n}", "part/{n}"),
			newJob("zone", "rollup/1"), newJob("zones", "zone"), newJob("total", "upper/{1..1500}", "zones"))
		site.setJobDuration(0)
		site.startWorker("w", 500)
		first := site.build("site/total")
		site.stopNode()
		site.appendReading("sensor/1/late", "{}")
		site.startNode()
		require.NotEqual(t, first.RunID, site.build("site/total").RunID)
		site.requireRunCount("site/rollup/1", 2)
	})
}

func TestStaleInputCancelsNoRunAndItsConsumerIsRepeated(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(hourlyRollupJob, newJob("forecast", "rollup/1"))
		site.startWorker("w", 2)
		site.build("site/rollup/1")
		site.setBehavior(func(run *model.RunScheduled) (time.Duration, model.RunOutcome) {
			return time.Duration(len(run.Inputs)) * 10 * time.Minute, success
		})
		site.createWant("site/forecast")
		advanceTime(time.Second)
		site.appendReading("sensor/1/late", "{}")
		advanceTime(time.Minute)
		site.requireRunCount("site/rollup/1", 2)
		advanceTime(20 * time.Minute)
		require.Equal(t, []string{"succeeded", "succeeded"}, site.readRuns().ForPartition("site/forecast").ListOutcomes())
		require.Equal(t, site.getPartition("site/rollup/1").RunID, site.getPartition("site/forecast").Inputs[0].RunID)
	})
}

func TestLateEventRebuildsEachConsumerOfADiamondOnce(t *testing.T) {
	runInVirtualTime(t, func(_ *testing.T, site *testRealm) {
		site.applyJobs(hourlyRollupJob, newJob("forecast", "rollup/1"), newJob("report", "forecast", "rollup/1"))
		site.startWorker("w", 4)
		site.build("site/report")
		site.appendReading("sensor/1/late", "{}")
		site.requireIdle()
		site.requireRunCount("site/report", 2)
		site.requireStale()
	})
}

func TestTaintReachesTheConsumerOfEveryReplacedInstance(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		// More instances follow the one that the consumer has read than one step of a taint holds.
		const replacementCount = 600
		consumer := newJob("forecast", "rollup/1")
		consumer.Labels = []string{"consumer"}
		site.applyJobs(hourlyRollupJob, consumer)
		site.setJobDuration(0)
		site.startWorker("w", 1)
		site.startWorker("consumer", 1, "consumer")
		site.build("site/forecast")
		call(t, site.DrainWorker, api.DrainWorkerRequest{Name: "consumer"})
		for range replacementCount {
			site.appendReading("sensor/1/late", "{}")
			site.build("site/rollup/1")
		}
		require.Equal(t, api.PartitionStale, site.getPartition("site/forecast").State)
		taint := call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/rollup/1"})
		require.Equal(t, []string{"site/rollup/1", "site/forecast"}, taint.Partitions)
		requireRefusal(t, site.GetOutput, api.PartitionRequest{Partition: "site/forecast"}, api.CodeNotFound, "tainted")
	})
}

func TestRebuildThatIsCanceledIsRequestedAgain(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(hourlyRollupJob)
		site.startWorker("w", 1)
		stale := site.build("site/rollup/1")
		site.setJobDuration(time.Hour)
		site.appendReading("sensor/1/late", "{}")
		advanceTime(time.Minute)
		output := call(t, site.GetOutput, api.PartitionRequest{Partition: stale.Partition})
		require.Equal(t, stale.RunID, output.RunID, "the instance is readable during its rebuild")
		require.Equal(t, api.PartitionStale, output.Outdated)
		site.setJobDuration(time.Second)
		call(t, site.CancelRun, api.CancelRequest{ID: site.getPartition(stale.Partition).RunID})
		site.requireStale(stale.Partition)
		site.restartNode()
		site.requireIdle()
		site.requireStale()
	})
}

func TestOtherJobVersionIsReportedUntilTheJobIsRebuilt(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		job := newJob("rollup/{n}")
		site.applyJobs(job, newJob("forecast", "rollup/1"))
		site.startWorker("w", 1)
		site.setFailingPartitions("site/rollup/2")
		first := site.build("site/forecast")
		site.awaitWant(site.createWant("site/rollup/2"), api.WantFailed)
		site.setFailingPartitions()
		job.Command = []string{"true", "corrected"}
		site.applyJobs(job)
		site.requireStale("site/forecast", "site/rollup/1")
		require.Equal(t, api.PartitionMissing, site.getPartition("site/rollup/2").State)
		stale := site.build("site/forecast")
		require.Equal(t, first.RunID, stale.RunID)
		require.True(t, stale.Stale)

		call(t, site.RebuildJob, api.JobRequest{Name: job.Name})
		rebuilt := site.build("site/forecast")
		require.NotEqual(t, first.RunID, rebuilt.RunID)
		require.False(t, rebuilt.Stale)
		site.requireIdle()
		require.Equal(t, api.PartitionBuilt, site.getPartition("site/rollup/2").State)
	})
}

func TestWantThatExpiresBecauseItsInstanceIsInvalidSaysSo(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, isLinkUp *atomic.Bool) {
		hq.applyJobs(newSiteJob("forecast"), newJob("report", "@site/forecast"))
		hq.build("hq/report")
		isLinkUp.Store(false)
		call(t, hq.CreateTaint, api.CreateTaintRequest{Partition: "site/forecast"})
		want := call(t, hq.CreateWant, api.CreateWantRequest{Partition: "hq/report", TTL: api.Duration(time.Minute)})
		require.Contains(t, hq.awaitWant(want.ID, api.WantExpired).Message, "but is invalid")
		isLinkUp.Store(true)
		site.requireIdle()
	})
}

// upgradingStore reports format version 2 until isUpgraded is true.
type upgradingStore struct {
	api.Store
	isUpgraded atomic.Bool
}

func (s *upgradingStore) Status(ctx context.Context) (api.Status, error) {
	status, err := s.Store.Status(ctx)
	if !s.isUpgraded.Load() {
		status.FormatVersion = int(format.V2)
	}
	return status, err
}

// A node of format version 2 would take the consumers of a replaced instance for current.
func TestStaleInstanceIsReplacedOnlyAtFormatVersion3(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		store := &upgradingStore{Store: site.store}
		site.settings.Store = store
		site.restartNode()
		site.applyJobs(hourlyRollupJob, newJob("forecast", "rollup/1"))
		site.startWorker("w", 1)
		first := site.build("site/forecast")
		site.appendReading("sensor/1/late", "{}")
		id := site.createWant("site/forecast")
		advanceTime(10 * time.Minute)
		require.False(t, site.getWant(id).State.IsTerminal())
		require.Len(t, site.readRuns(), 2)

		store.isUpgraded.Store(true)
		require.NotEqual(t, first.RunID, site.awaitWant(id, api.WantSatisfied).RunID)
	})
}
