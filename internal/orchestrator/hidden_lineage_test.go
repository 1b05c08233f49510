package orchestrator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

// runWithHiddenLineage builds site/rollup/1, hq/total, hq/model and site/forecast, each from the one before. The site cannot read hq/total.
func runWithHiddenLineage(t *testing.T, test func(t *testing.T, hq, site *testRealm, setLinkState func(isUp bool))) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		store := &hidingStore{Store: filteredStatusStore{site.store}, stream: "hq/build/partition/total"}
		store.isHidden.Store(true)
		site.settings.Store = store
		site.restartNode()
		hq := startRealm(t, "hq")
		hq.settings.AreExported = func(_ string, partitions []string) (bool, error) {
			if partitions[0] != "hq/model" {
				return false, api.Errorf(api.CodePermissionDenied, "%s is not exported", partitions[0])
			}
			return true, nil
		}
		hq.restartNode()
		isLinkUp := linkRealmsWithoutContactInCuts(hq, site)
		hq.applyJobs(newJob("total", "@site/rollup/1"), newJob("model", "total"))
		site.applyJobs(newJob("rollup/{n}"), newJob("forecast", "@hq/model"), newJob("plan", "forecast"), newJob("summary/{n}", "rollup/{n}"))
		hq.startWorker("w", 1)
		site.startWorker("w", 1)
		site.build("site/forecast")
		test(t, hq, site, isLinkUp.Store)
		isLinkUp.Store(true)
		site.requireIdle()
		hq.requireIdle()
	})
}

func TestSiteUsesNothingThatATaintReachesThroughAHiddenPartition(t *testing.T) {
	for _, requesterName := range []string{"site", "hq"} {
		t.Run(requesterName, func(t *testing.T) {
			runWithHiddenLineage(t, func(t *testing.T, hq, site *testRealm, setLinkState func(bool)) {
				invalid, requester := site.getPartition("site/forecast"), map[string]*testRealm{"site": site, "hq": hq}[requesterName]
				// The requests of hq arrive together.
				setLinkState(false)
				call(t, requester.CreateTaint, api.CreateTaintRequest{Partition: "site/rollup/1"})
				forecastID, planID := requester.createWant("site/forecast"), requester.createWant("site/plan")
				if requester == site {
					site.build("site/summary/1")
				}
				setLinkState(true)
				require.NotEqual(t, invalid.RunID, requester.awaitWant(forecastID, api.WantSatisfied).RunID)
				requester.awaitWant(planID, api.WantSatisfied)
				site.requireRunCount("site/plan", 1)
				require.Empty(t, call(t, site.ListTaints, api.BuildListRequest{State: string(api.TaintFailed)}).Taints)
			})
		})
	}
}

func TestCutOffSiteKeepsBuildingFromAHiddenLineageAfterATaint(t *testing.T) {
	for cutAge, maxDelay := range map[time.Duration]time.Duration{0: 15 * time.Second, time.Minute: 2 * time.Second} {
		t.Run(cutAge.String(), func(t *testing.T) {
			runWithHiddenLineage(t, func(t *testing.T, _, site *testRealm, setLinkState func(bool)) {
				site.build("site/summary/2")
				setLinkState(false)
				advanceTime(cutAge)
				call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/rollup/2", NoRebuild: true})
				require.LessOrEqual(t, len(call(t, site.ListTaints, api.BuildListRequest{State: string(api.TaintPending)}).Taints), 1)
				id := site.createWant("site/plan")
				advanceTime(maxDelay)
				require.Equal(t, api.WantSatisfied, site.getWant(id).State)
			})
		})
	}
}
