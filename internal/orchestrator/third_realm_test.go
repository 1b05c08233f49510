package orchestrator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestWantForAThirdRealmUsesNothingThatTheRequesterHasTainted(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq, third := startRealm(t, "hq"), startRealm(t, "third")
		isLinkUp := linkRealms(hq, site)
		linkRealms(hq, third)
		site.applyJobs(newJob("forecast"), newJob("summary", "@hq/report"))
		hq.applyJobs(newJob("report", "@site/forecast"), newJob("prices"))
		third.applyJobs(newJob("plan/{n}", "@hq/report"), newJob("order/{n}", "plan/{n}"), newJob("unrelated", "@hq/prices"))
		for _, realm := range []*testRealm{hq, site, third} {
			realm.startWorker("w", 1)
		}
		invalid := hq.build("third/order/1")
		hq.build("third/unrelated")
		hq.build("site/summary")
		isLinkUp.Store(false)
		call(t, hq.CreateTaint, api.CreateTaintRequest{ID: "t", Partition: "site/forecast"})
		for _, name := range []string{"third/order/1", "third/order/unbuilt"} {
			requireRefusal(t, hq.CreateWant, api.CreateWantRequest{Partition: name}, api.CodeUnavailable, `taint "t"`)
		}
		requireRefusal(t, hq.CreateBackfill, api.CreateBackfillRequest{Partition: "third/{unrelated,order/1}"}, api.CodeUnavailable, `taint "t"`)
		hq.build("third/unrelated")
		// The owner of the taint applies it before this want.
		orderedID := hq.createWant("site/summary")

		time.AfterFunc(time.Second, func() { isLinkUp.Store(true) })
		require.NotEqual(t, invalid.RunID, hq.build("third/order/1").RunID)
		hq.awaitWant(orderedID, api.WantSatisfied)
	})
}

func TestWantForAThirdRealmUsesNothingThatAnAppliedTaintReachesThroughACutOffRealm(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq, third := startRealm(t, "hq"), startRealm(t, "third")
		isLinkUp := linkRealms(hq, site)
		linkRealms(hq, third)
		site.applyJobs(newJob("forecast", "@hq/model"), newJob("summary", "@hq/report"))
		hq.applyJobs(newJob("model"), newJob("report", "@site/forecast"))
		third.applyJobs(newJob("plan", "@hq/report"))
		for _, realm := range []*testRealm{hq, site, third} {
			realm.startWorker("w", 1)
		}
		invalidPlan, invalidSummary := hq.build("third/plan"), hq.build("site/summary")
		isLinkUp.Store(false)
		require.Equal(t, api.TaintApplied, call(t, hq.CreateTaint, api.CreateTaintRequest{Partition: "hq/model"}).State)
		requireRefusal(t, hq.CreateWant, api.CreateWantRequest{Partition: "third/plan"}, api.CodeUnavailable, "until realm site has tainted")
		// The cut-off realm imports the invalidation before this want.
		orderedID := hq.createWant("site/summary")

		isLinkUp.Store(true)
		require.NotEqual(t, invalidPlan.RunID, hq.build("third/plan").RunID)
		require.NotEqual(t, invalidSummary.RunID, hq.awaitWant(orderedID, api.WantSatisfied).RunID)
	})
}
