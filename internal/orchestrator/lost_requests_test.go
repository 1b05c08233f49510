package orchestrator

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
)

// runWithLostRequests lets the site import a taint and the backfills "ended" and "open", and then loses all their events in its mirror.
func runWithLostRequests(t *testing.T, test func(t *testing.T, hq *testRealm, isLinkUp *atomic.Bool)) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, isLinkUp *atomic.Bool) {
		site.applyJobs(newJob("weather/{n}"), api.Job{Name: "unserved", Partition: "unserved", Command: []string{"true"}, Labels: []string{"absent"}})
		hq.applyJobs(newJob("report", "@site/weather/1"))
		hq.build("hq/report")
		call(t, hq.CreateTaint, api.CreateTaintRequest{ID: "lost", Partition: "site/weather/1"})
		call(t, hq.CreateBackfill, api.CreateBackfillRequest{ID: "ended", Partition: "site/weather/{2..3}"})
		call(t, hq.CreateBackfill, api.CreateBackfillRequest{ID: "open", Partition: "site/unserved"})
		advanceTime(time.Minute)
		hq.settings.Store = lostPrefixStore{hq.store, api.Position(site.countEvents()), ""}
		hq.restartNode()
		test(t, hq, isLinkUp)
		call(t, hq.CancelBackfill, api.CancelRequest{ID: "open"})
		advanceTime(time.Second)
		require.Equal(t, api.BackfillCanceled, call(t, hq.GetBackfill, api.GetRequest{ID: "open", Wait: true}).State)
	})
}

func TestBackfillWhoseEventsAreLostIsNotShownAsUndelivered(t *testing.T) {
	runWithLostRequests(t, func(t *testing.T, hq *testRealm, isLinkUp *atomic.Bool) {
		hq.build("site/weather/4")
		require.Equal(t, api.BackfillUnknown, call(t, hq.GetBackfill, api.GetRequest{ID: "ended"}).State)

		isLinkUp.Store(false)
		require.True(t, call(t, hq.CreateBackfill, api.CreateBackfillRequest{ID: "new", Partition: "site/weather/5"}).PendingDelivery)
		require.Len(t, call(t, hq.ListBackfills, api.BuildListRequest{State: string(api.BackfillPending)}).Backfills, 1)
		backfills := call(t, hq.ListBackfills, api.BuildListRequest{}).Backfills
		require.Len(t, backfills, 3)
		require.Equal(t, api.BackfillUnknown, backfills[2].State)
		require.Contains(t, backfills[2].Message, event.LostMessage)
		isLinkUp.Store(true)
		require.Equal(t, api.BackfillSucceeded, call(t, hq.GetBackfill, api.GetRequest{ID: "new", Wait: true}).State)
	})
}

func TestListHasATaintWhoseOutcomeIsLost(t *testing.T) {
	runWithLostRequests(t, func(t *testing.T, hq *testRealm, _ *atomic.Bool) {
		taints := call(t, hq.ListTaints, api.BuildListRequest{PartitionPrefix: "site/"}).Taints
		require.Len(t, taints, 1)
		require.Empty(t, taints[0].State)
		require.False(t, taints[0].PendingDelivery)
		require.Contains(t, taints[0].Message, event.LostMessage)
		require.Len(t, call(t, hq.ListPartitions, api.BuildListRequest{}).Partitions, 1)
		require.Len(t, call(t, hq.ListRuns, api.BuildListRequest{}).Runs, 2)
	})
}

func TestBackfillWhoseEventsAreLostIsUnknownBeforeTheNextRequest(t *testing.T) {
	runWithLostRequests(t, func(t *testing.T, hq *testRealm, _ *atomic.Bool) {
		advanceTime(time.Minute)
		backfill := call(t, hq.GetBackfill, api.GetRequest{ID: "ended"})
		require.Equal(t, api.BackfillUnknown, backfill.State)
		require.False(t, backfill.PendingDelivery)
		require.Contains(t, backfill.Message, event.LostMessage)

		call(t, hq.CreateBackfill, api.CreateBackfillRequest{ID: "new", Partition: "site/weather/5"})
		require.Equal(t, api.BackfillSucceeded, call(t, hq.GetBackfill, api.GetRequest{ID: "new", Wait: true}).State)
	})
}
