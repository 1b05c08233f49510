package orchestrator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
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
		hq.settings.HidesLineage = func(_ []string, name string) (bool, error) { return name == "hq/model", nil }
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
	for cutAge, maxDelay := range map[time.Duration]time.Duration{0: 35 * time.Second, time.Minute: 2 * time.Second} {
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
				require.True(t, site.getWant(id).Unconfirmed)
				setLinkState(true)
				advanceTime(time.Second)
				require.False(t, site.build("site/plan").Unconfirmed)
				site.requireRunCount("site/plan", 1)
			})
		})
	}
}

func TestWantFollowsAnAppliedTaintThatReturnsThroughAHiddenPartition(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		store := &hidingStore{Store: filteredStatusStore{site.store}, stream: "hq/build/partition/total"}
		store.isHidden.Store(true)
		site.settings.Store = store
		site.restartNode()
		hq := startRealm(t, "hq")
		hq.settings.AreExported = func(_ string, partitions []string) (bool, error) {
			if slices.Contains(partitions, "hq/total") {
				return false, api.Errorf(api.CodePermissionDenied, "hq/total is not exported")
			}
			return true, nil
		}
		hq.settings.HidesLineage = func(_ []string, name string) (bool, error) { return name != "hq/total", nil }
		hq.restartNode()
		isLinkUp := linkRealmsWithoutContactInCuts(hq, site)
		hq.applyJobs(newJob("model"), newJob("total", "@site/forecast"), newJob("report", "total"))
		site.applyJobs(newJob("forecast", "@hq/model"), newJob("summary", "@hq/report"))
		hq.startWorker("w", 1)
		site.startWorker("w", 1)
		site.build("site/summary")
		invalid := site.getPartition("site/summary")
		// The invalidation and the want arrive together, as over a link with a long round trip.
		isLinkUp.Store(false)
		call(t, hq.CreateTaint, api.CreateTaintRequest{Partition: "hq/model"})
		id := hq.createWant("site/summary")
		isLinkUp.Store(true)
		require.NotEqual(t, invalid.RunID, hq.awaitWant(id, api.WantSatisfied).RunID)
		site.requireIdle()
		hq.requireIdle()
	})
}

func TestCutOffSiteSaysThatItsTaintMayReachAnOutcomeAndRepairsItAfterTheHeal(t *testing.T) {
	runWithHiddenLineage(t, func(t *testing.T, _, site *testRealm, setLinkState func(bool)) {
		setLinkState(false)
		advanceTime(time.Minute)
		call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/rollup/1"})
		advanceTime(time.Hour)
		site.restartNode()
		require.False(t, site.build("site/summary/1").Unconfirmed)
		unconfirmed := []api.Want{site.build("site/forecast"), site.build("site/plan")}
		setLinkState(true)
		site.requireIdle()
		for _, want := range unconfirmed {
			require.True(t, want.Unconfirmed)
			site.requireRunCount(want.Partition, 2)
			require.False(t, site.build(want.Partition).Unconfirmed)
		}
	})
}

// addRollupSources makes the events below sensor/1/ late ones for site/rollup/1 of runWithHiddenLineage.
func (r *testRealm) addRollupSources() {
	r.applyJobs(newSourceJob("rollup/{n}", api.JobSource{StreamPrefix: "sensor/{n}/"}))
	advanceTime(time.Second)
}

func TestWantReflectsALateEventWhoseLineagePassesThroughAHiddenPartition(t *testing.T) {
	runWithHiddenLineage(t, func(t *testing.T, hq, site *testRealm, _ func(bool)) {
		outdated := site.getPartition("site/forecast")
		site.addRollupSources()
		site.appendReading("sensor/1/late", "{}")
		want := site.build("site/forecast")
		require.NotEqual(t, outdated.RunID, want.RunID)
		require.False(t, want.Stale || want.Unconfirmed)
		hq.requireRunCount("hq/model", 2)
	})
}

func TestCutOffSiteKeepsBuildingFromAHiddenLineageAfterALateEvent(t *testing.T) {
	for cutAge, maxDelay := range map[time.Duration]time.Duration{0: 35 * time.Second, time.Minute: 4 * time.Second} {
		t.Run(cutAge.String(), func(t *testing.T) {
			runWithHiddenLineage(t, func(t *testing.T, _, site *testRealm, setLinkState func(bool)) {
				site.addRollupSources()
				setLinkState(false)
				advanceTime(cutAge)
				site.appendReading("sensor/1/late", "{}")
				id := site.createWant("site/plan")
				advanceTime(maxDelay)
				require.Equal(t, api.WantSatisfied, site.getWant(id).State)
				require.True(t, site.getWant(id).Unconfirmed)
				setLinkState(true)
				site.requireIdle()
				site.requireRunCount("site/plan", 2)
				require.False(t, site.build("site/plan").Unconfirmed)
			})
		})
	}
}

func TestReasonOfARebuildForALateEventNamesNoStreamOrPartition(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(hourlyRollupJob, newJob("forecast", "rollup/1"))
		site.startWorker("w", 1)
		site.build("site/forecast")
		site.appendReading("sensor/1/secret", "{}")
		site.build("site/forecast")
		site.requireRunCount("site/forecast", 2)
		// A filtered mirror gets the records of an exported partition and the reason of its invalidation unchanged.
		for _, taint := range call(t, site.ListTaints, api.BuildListRequest{}).Taints {
			require.NotContains(t, taint.Reason, "site/")
		}
		for _, stream := range []string{model.PartitionStream("site/forecast"), model.InvalidationStream("site")} {
			for _, stored := range call(t, site.store.ReadStream, api.ReadStreamRequest{Stream: stream}).Events {
				require.NotContains(t, string(stored.Data), "secret")
			}
		}
	})
}
