package orchestrator

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func TestConsumerIsStaleOnceAnotherRealmChangesItsOwnJob(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
		job := newJob("forecast")
		site.applyJobs(job)
		hq.applyJobs(newJob("report", "@site/forecast"))
		require.False(t, hq.build("hq/report").Stale)
		changed := job
		changed.Version = "2"
		site.applyJobs(changed)
		advanceTime(time.Second)
		require.Equal(t, api.PartitionStale, hq.getPartition("hq/report").State)
		require.True(t, hq.build("hq/report").Stale)

		site.applyJobs(job)
		advanceTime(time.Second)
		require.Equal(t, api.PartitionBuilt, hq.getPartition("hq/report").State)
		require.False(t, hq.build("hq/report").Stale)
	})
}

func TestFailedRebuildOfADroppedInputFailsNoWant(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		report := newJob("report", "rollup/1")
		report.Version = "1"
		site.applyJobs(hourlyRollupJob, report)
		site.startWorker("w", 1)
		first := site.build("site/report")
		report.Inputs = nil
		site.applyJobs(report)
		site.setBehavior(func(run *model.RunScheduled) (time.Duration, model.RunOutcome) {
			if run.Partition == "site/report" {
				return time.Second, success
			}
			return time.Second, model.NewRunFailure(model.ReasonExitStatus, "injected failure")
		})
		site.appendReading("sensor/1/late", "{}")
		want := site.build("site/report")
		require.NotEqual(t, first.RunID, want.RunID)
		require.False(t, want.Stale)
	})
}
