package orchestrator

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// runWithRemoteSources builds hq/report from site/rollup/1, whose job has sources.
func runWithRemoteSources(t *testing.T, test func(t *testing.T, hq, site *testRealm, first api.Want, isLinkUp *atomic.Bool)) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq := startRealm(t, "hq")
		isLinkUp := linkRealmsWithoutContactInCuts(hq, site)
		hq.startWorker("w", 4)
		site.startWorker("w", 4)
		site.applyJobs(hourlyRollupJob)
		hq.applyJobs(newJob("total", "@site/rollup/1"), newJob("report", "total"), newJob("plan/{n}", "report"))
		first := hq.build("hq/report")
		require.False(t, first.Stale || first.Unconfirmed)
		site.requireIdle()
		test(t, hq, site, first, isLinkUp)
		isLinkUp.Store(true)
		hq.requireIdle()
		site.requireIdle()
	})
}

func (r *testRealm) countConfirmations() int {
	return len(call(r.t, r.ListWants, api.BuildListRequest{Source: model.SourceConfirmation}).Wants)
}

func TestWantReflectsAnEarlierLateEventOfAnotherRealm(t *testing.T) {
	for _, test := range []struct{ requester, partition string }{{"site", "hq/report"}, {"hq", "hq/report"}, {"hq", "hq/plan/1"}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			runWithRemoteSources(t, func(t *testing.T, hq, site *testRealm, first api.Want, _ *atomic.Bool) {
				site.appendReading("sensor/1/late", "{}")
				want := map[string]*testRealm{"site": site, "hq": hq}[test.requester].build(test.partition)
				require.False(t, want.Stale || want.Unconfirmed, want.Message)
				require.NotEqual(t, first.RunID, hq.getPartition("hq/report").RunID)
				require.Equal(t, hq.getPartition(test.partition).RunID, want.RunID)
				require.Equal(t, api.PartitionBuilt, hq.getPartition(test.partition).State)
			})
		})
	}
}

func TestWantsWaitOnceForAnOwnerThatDoesNotAnswer(t *testing.T) {
	runWithRemoteSources(t, func(t *testing.T, hq, _ *testRealm, first api.Want, isLinkUp *atomic.Bool) {
		isLinkUp.Store(false)
		start := time.Now()
		for range 10 {
			want := hq.build("hq/report")
			require.Equal(t, first.RunID, want.RunID)
			require.True(t, want.Unconfirmed)
		}
		hq.restartNode()
		require.True(t, hq.build("hq/plan/1").Unconfirmed)
		require.Less(t, time.Since(start), 7*time.Second)
		require.Equal(t, 1, hq.countConfirmations())

		isLinkUp.Store(true)
		advanceTime(time.Second)
		require.False(t, hq.build("hq/plan/1").Unconfirmed)
	})
}

func TestWantThatAwaitsOnlyAConfirmationIsSatisfiedAtItsDeadline(t *testing.T) {
	runWithRemoteSources(t, func(t *testing.T, hq, _ *testRealm, _ api.Want, isLinkUp *atomic.Bool) {
		isLinkUp.Store(false)
		created := call(t, hq.CreateWant, api.CreateWantRequest{Partition: "hq/report", TTL: api.Duration(time.Second)})
		require.True(t, hq.awaitWant(created.ID, api.WantSatisfied).Unconfirmed)
	})
}

func TestConcurrentWantsShareConfirmationsAndABackfillNeedsNone(t *testing.T) {
	runWithRemoteSources(t, func(t *testing.T, hq, _ *testRealm, _ api.Want, _ *atomic.Bool) {
		backfill := call(t, hq.CreateBackfill, api.CreateBackfillRequest{Partition: "hq/plan/{1..20}"})
		call(t, hq.GetBackfill, api.GetRequest{ID: backfill.ID, Wait: true})
		require.Zero(t, hq.countConfirmations())
		require.True(t, call(t, hq.ListWants, api.BuildListRequest{Source: model.SourceBackfill}).Wants[0].Unconfirmed)

		var ids []string
		for index := range 20 {
			ids = append(ids, hq.createWant(fmt.Sprint("hq/plan/", index+1)))
		}
		for _, id := range ids {
			require.False(t, hq.awaitWant(id, api.WantSatisfied).Unconfirmed)
		}
		require.Equal(t, 2, hq.countConfirmations(), "the first request precedes all wants but one")
	})
}

func TestWantWithTooManyInputsToConfirmRequestsNone(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.mirrorBuiltSales(2002)
		site.applyJobs(newJob("total", "@shop/sales/{0..2001}"))
		site.startWorker("w", 1)
		require.True(t, site.build("site/total").Unconfirmed)
		require.Zero(t, site.countConfirmations())
	})
}
