package orchestrator

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// runWithLongRemoteConsumer creates a want for hq/report, whose runs take 10 minutes, and which is built from site/rollup/1.
func runWithLongRemoteConsumer(t *testing.T, input string, test func(t *testing.T, hq, site *testRealm, wantID string, isLinkUp *atomic.Bool)) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq := startRealm(t, "hq")
		isLinkUp := linkRealmsWithoutContactInCuts(hq, site)
		hq.startWorker("w", 2)
		site.startWorker("w", 2)
		site.applyJobs(hourlyRollupJob, newJob("forecast", "rollup/1"))
		hq.applyJobs(newJob("total", "@site/forecast"), newJob("report", input))
		hq.setBehavior(func(run *model.RunScheduled) (time.Duration, model.RunOutcome) {
			return map[string]time.Duration{"hq/report": 10 * time.Minute}[run.Partition], success
		})
		test(t, hq, site, hq.createWant("hq/report"), isLinkUp)
	})
}

// appendReadingsFor appends a late event for site/rollup/1 every 20 s.
func (r *testRealm) appendReadingsFor(duration time.Duration) {
	for range duration / (20 * time.Second) {
		r.appendReading("sensor/1/a", "{}")
		advanceTime(20 * time.Second)
	}
}

func TestConsumerInAnotherRealmFinishesUnderContinuousArrivals(t *testing.T) {
	t.Parallel()
	for _, input := range []string{"@site/rollup/1", "total"} {
		t.Run(input, func(t *testing.T) {
			runWithLongRemoteConsumer(t, input, func(t *testing.T, hq, site *testRealm, wantID string, _ *atomic.Bool) {
				site.appendReadingsFor(11 * time.Minute)
				require.Equal(t, api.WantSatisfied, hq.getWant(wantID).State)
				require.Equal(t, "succeeded", hq.readRuns().ForPartition("hq/report").ListOutcomes()[0])
				require.Greater(t, len(site.readRuns().ForPartition("site/rollup/1")), 2, "the consumer delays no rebuild")

				site.appendReadingsFor(13 * time.Minute)
				advanceTime(21 * time.Minute)
				require.Equal(t, api.WantSatisfied, hq.getWant(wantID).State, "the arrivals have ended")
				hq.requireIdle()
				site.requireIdle()
			})
		})
	}
}

func TestConsumerInAThirdRealmFinishesUnderContinuousArrivals(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq, consumer := startRealm(t, "hq"), startRealm(t, "consumer")
		linkRealmsWithoutContactInCuts(hq, site)
		linkRealmsWithoutContactInCuts(hq, consumer)
		rollup := hourlyRollupJob
		rollup.RebuildDelay = api.Duration(5 * time.Second)
		site.applyJobs(rollup)
		hq.applyJobs(newJob("model", "@site/rollup/1"))
		consumer.applyJobs(newJob("forecast", "@hq/model"))
		consumer.setJobDuration(40 * time.Second)
		for _, realm := range []*testRealm{site, hq, consumer} {
			realm.startWorker("w", 1)
		}
		id := consumer.createWant("consumer/forecast")
		site.appendReadingsFor(2 * time.Minute)
		require.Equal(t, api.WantSatisfied, consumer.getWant(id).State)
		advanceTime(2 * time.Minute)
		require.Equal(t, api.PartitionBuilt, site.getPartition("site/rollup/1").State, "the reservation has ended")
	})
}
