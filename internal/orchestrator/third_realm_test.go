package orchestrator

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestConsumerAtAnotherSiteIsUnconfirmedWhileATaintAwaitsACutOffSite(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, isLinkUp *atomic.Bool) {
		other := startRealm(t, "other")
		linkRealmsWithContact(hq, other)
		other.startWorker("w", 1)
		site.applyJobs(newJob("rollup"))
		hq.applyJobs(newJob("model", "@site/rollup"))
		other.applyJobs(newJob("forecast", "@hq/model"))
		first := other.build("other/forecast")
		require.False(t, first.Unconfirmed)

		isLinkUp.Store(false)
		call(t, hq.CreateTaint, api.CreateTaintRequest{Partition: "site/rollup"})
		advanceTime(time.Minute)
		require.Equal(t, api.PartitionTainted, hq.getPartition("hq/model").State)
		require.True(t, other.getPartition("other/forecast").Unconfirmed)
		require.True(t, other.build("other/forecast").Unconfirmed)

		isLinkUp.Store(true)
		advanceTime(time.Minute)
		healed := other.build("other/forecast")
		require.NotEqual(t, first.RunID, healed.RunID)
		require.False(t, healed.Unconfirmed)
	})
}
