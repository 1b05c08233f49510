package orchestrator

import (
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
