package orchestrator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestScheduledConsumerOfAnEarlyInstanceOfAnotherRealmIsRebuilt(t *testing.T) {
	runWithSteppedClock(t, func(t *testing.T, site *testRealm, clock *steppedClock) {
		hq := startRealm(t, "hq")
		isLinkUp := linkRealms(hq, site)
		hq.startWorker("w", 4)
		site.startWorker("w", 4)
		site.applyJobs(newTickJob())
		hq.applyJobs(newTickJob("@site/tick/{time}"))
		clock.setOffset(30 * time.Minute)
		advanceTime(time.Minute)
		isLinkUp.Store(false)
		clock.setOffset(0)
		advanceTime(10 * time.Minute)
		const name = "hq/tick/2000-01-01T00:10"
		early := hq.getPartition(name)
		require.Equal(t, api.PartitionBuilt, early.State)
		isLinkUp.Store(true)
		advanceTime(time.Minute)
		current := hq.getPartition(name)
		require.Equal(t, api.PartitionBuilt, current.State)
		require.NotEqual(t, early.RunID, current.RunID)
		require.Equal(t, site.getPartition("site/tick/2000-01-01T00:10").RunID, current.Inputs[0].RunID)
		require.Equal(t, api.PartitionTainted, site.getPartition("site/tick/2000-01-01T00:30").State)
	})
}
