package orchestrator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestFailedWantIsCountedForAnHourAcrossAStepBackOfTheClock(t *testing.T) {
	runWithSteppedClock(t, func(t *testing.T, site *testRealm, clock *steppedClock) {
		countFailedWants := func() int {
			summary, err := site.SummarizeState(t.Context())
			require.NoError(t, err)
			return summary.FailedWantCount
		}
		expireWant := func() {
			request := api.CreateWantRequest{Partition: "site/a", TTL: api.Duration(time.Minute)}
			site.awaitWant(call(t, site.CreateWant, request).ID, api.WantExpired)
		}
		clock.setOffset(year)
		site.applyJobs(newJob("a"))
		expireWant()
		clock.setOffset(0)
		advanceTime(time.Minute)
		expireWant()
		require.Equal(t, 2, countFailedWants())
		advanceTime(failureReportPeriod + time.Minute)
		require.Zero(t, countFailedWants())
	})
}
