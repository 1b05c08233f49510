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

func TestSiteUsesNothingThatItsTaintReachesThroughAHiddenPartition(t *testing.T) {
	for name, cutDuration := range map[string]time.Duration{"connected": 0, "cut off": 10 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			runWithHiddenLineage(t, func(t *testing.T, _, site *testRealm, setLinkState func(bool)) {
				invalid := site.getPartition("site/forecast")
				setLinkState(cutDuration == 0)
				advanceTime(cutDuration)
				require.Equal(t, api.TaintApplied, call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/rollup/1"}).State)
				forecastID, planID := site.createWant("site/forecast"), site.createWant("site/plan")
				site.build("site/summary/1")
				advanceTime(cutDuration)
				setLinkState(true)
				require.NotEqual(t, invalid.RunID, site.awaitWant(forecastID, api.WantSatisfied).RunID)
				site.awaitWant(planID, api.WantSatisfied)
				site.requireRunCount("site/plan", 1)
				require.Empty(t, call(t, site.ListTaints, api.BuildListRequest{State: string(api.TaintFailed)}).Taints)
			})
		})
	}
}

func TestTaintOfAnInstanceFromTheCutDelaysNoConsumerOfAHiddenPartition(t *testing.T) {
	runWithHiddenLineage(t, func(t *testing.T, _, site *testRealm, setLinkState func(bool)) {
		setLinkState(false)
		advanceTime(10 * time.Minute)
		site.build("site/rollup/2")
		call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/rollup/2"})
		site.build("site/plan")
	})
}
