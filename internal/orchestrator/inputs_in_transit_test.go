package orchestrator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func newOptionalForecastJob() api.Job {
	job := newSiteJob("forecast/{n}")
	job.OptionalInputs, job.OptionalAfter = []string{"@hq/model/1"}, api.Duration(20*time.Second)
	return job
}

func TestOptionalInputInTransitLeavesTheHeldInstanceInUse(t *testing.T) {
	runWithUplink(t, func(t *testing.T, fleet *uplinkFleet, hq, site *testRealm) {
		hq.applyJobs(newOptionalForecastJob(), newSiteJob("plan/{n}", "forecast/{n}"))
		held := fleet.buildLargeModel("hq/model/1")
		fleet.fetchedRunIDs.Store(held, nil)
		site.build("site/plan/1")
		latest := fleet.buildLargeModel("hq/model/1")
		id := site.createWant("site/forecast/2")
		advanceTime(15 * time.Second)
		require.False(t, site.getWant(id).State.IsTerminal(), "optional_after has not passed")

		for _, name := range []string{"site/forecast/1", "site/forecast/2", "site/plan/1", "site/plan/2", "site/plan/3"} {
			require.True(t, site.buildWithin(name, 50*time.Second).Stale, name)
			site.restartNode()
		}
		forecasts := []string{"site/forecast/1", "site/forecast/2", "site/forecast/3"}
		for _, name := range forecasts {
			site.requireInputRun(name, held)
			site.requireRunCount(name, 1)
		}

		fleet.fetchedRunIDs.Store(latest, nil)
		site.requireIdle()
		site.requireStale()
		for _, name := range forecasts {
			site.requireInputRun(name, latest)
			site.requireRunCount(name, 2)
		}
	})
}

func TestPartitionWaitsForAnOptionalInputInTransitOnce(t *testing.T) {
	runWithUplink(t, func(_ *testing.T, fleet *uplinkFleet, hq, site *testRealm) {
		hq.applyJobs(newOptionalForecastJob(), newSiteJob("plan/{n}", "forecast/{n}"))
		fleet.fetchedRunIDs.Store(fleet.buildLargeModel("hq/model/1"), nil)
		latest := fleet.buildLargeModel("hq/model/1")
		site.build("site/forecast/1")
		site.buildWithin("site/forecast/1", 3*time.Second)
		site.buildWithin("site/plan/1", 5*time.Second)
		fleet.fetchedRunIDs.Store(latest, nil)
	})
}

func TestWantIsStaleWhileAnOmittedInputIsInTransit(t *testing.T) {
	runWithUplink(t, func(t *testing.T, fleet *uplinkFleet, hq, site *testRealm) {
		hq.applyJobs(newOptionalForecastJob())
		first := fleet.buildLargeModel("hq/model/1")
		require.True(t, site.buildWithin("site/forecast/1", time.Minute).Stale)
		require.Equal(t, api.PartitionStale, site.getPartition("site/forecast/1").State)
		site.requireRunCount("site/forecast/1", 1)

		fleet.fetchedRunIDs.Store(first, nil)
		site.requireIdle()
		site.requireInputRun("site/forecast/1", first)
		require.False(t, site.build("site/forecast/1").Stale)
	})
}

func TestInputThatIsRebuiltFasterThanItArrivesDelaysAWantOnce(t *testing.T) {
	runWithUplink(t, func(t *testing.T, fleet *uplinkFleet, _, site *testRealm) {
		fleet.fetchedRunIDs.Store(fleet.buildLargeModel("hq/model/1"), nil)
		awaited := fleet.buildLargeModel("hq/model/1")
		id := site.createWant("site/forecast/1")
		advanceTime(10 * time.Second)
		latest := fleet.buildLargeModel("hq/model/1")
		advanceTime(time.Minute)
		laterID := site.createWant("site/forecast/1")
		site.requireRunCount("site/forecast/1", 0)

		fleet.fetchedRunIDs.Store(awaited, nil)
		advanceTime(time.Minute)
		want := site.getWant(id)
		require.Equal(t, api.WantSatisfied, want.State)
		require.True(t, want.Stale)
		site.requireInputRun("site/forecast/1", awaited)
		site.requireRunCount("site/forecast/1", 1)
		require.False(t, site.getWant(laterID).State.IsTerminal(), "it follows the later model")

		fleet.fetchedRunIDs.Store(latest, nil)
		site.requireIdle()
		site.requireInputRun("site/forecast/1", latest)
	})
}

func TestWantIsStaleWhileTheDefinitionOfItsJobIsDelayed(t *testing.T) {
	runWithUplink(t, func(t *testing.T, fleet *uplinkFleet, hq, site *testRealm) {
		added := fleet.buildLargeModel("hq/model/2")
		hq.setJobDuration(time.Second)
		require.False(t, site.build("site/forecast/1").Stale)
		hq.applyJobs(newSiteJob("forecast/{n}", "@hq/model/1", "@hq/model/2"))
		advanceTime(5 * time.Second)
		for _, name := range []string{"site/forecast/1", "site/forecast/2"} {
			require.True(t, site.buildWithin(name, 10*time.Second).Stale, name)
			require.Equal(t, api.PartitionStale, site.getPartition(name).State)
		}

		hq.applyJobs(newSiteJob("forecast/{n}", "@hq/model/1"))
		advanceTime(5 * time.Second)
		require.False(t, site.build("site/forecast/1").Stale)
		fleet.fetchedRunIDs.Store(added, nil)
	})
}

func TestCutOffSiteUsesNoHeldInstanceWithATaintedHiddenInput(t *testing.T) {
	runWithUplink(t, func(t *testing.T, fleet *uplinkFleet, hq, site *testRealm) {
		store := &hidingStore{Store: filteredStatusStore{site.settings.Store}, stream: "hq/build/partition/features"}
		store.isHidden.Store(true)
		site.settings.Store = store
		site.restartNode()
		model := newSourceJob("model/{n}", api.JobSource{StreamPrefix: "training/"})
		model.Inputs = []string{"features"}
		hq.applyJobs(newJob("raw/{name}"), newJob("features", "raw/bad"), model)
		fleet.fetchedRunIDs.Store(fleet.buildLargeModel("hq/model/1"), nil)
		site.build("site/forecast/1")

		hq.applyJobs(newJob("features", "raw/good"))
		call(t, hq.RebuildJob, api.JobRequest{Name: "features"})
		advanceTime(time.Minute)
		latest := hq.getPartition("hq/model/1").RunID
		request := api.CreateTaintRequest{Partition: "hq/raw/bad", DryRun: true}
		require.Equal(t, []string{"hq/raw/bad"}, call(t, hq.CreateTaint, request).Partitions)
		request.DryRun = false
		require.Equal(t, []string{"hq/raw/bad"}, call(t, hq.CreateTaint, request).Partitions)
		advanceTime(10 * time.Second)
		require.Equal(t, latest, hq.getPartition("hq/model/1").RunID)
		require.Equal(t, api.PartitionTainted, site.getPartition("site/forecast/1").State)

		fleet.setLinkState(false)
		site.createWant("site/forecast/2")
		advanceTime(2 * time.Minute)
		site.requireRunCount("site/forecast/2", 0)
		fleet.fetchedRunIDs.Store(latest, nil)
	})
}

// cutOffWithSuccessorInTransit leaves the site with an earlier model, and returns the run of the later one.
func (f *uplinkFleet) cutOffWithSuccessorInTransit() (latestRunID string) {
	f.fetchedRunIDs.Store(f.buildLargeModel("hq/model/1"), nil)
	latestRunID = f.buildLargeModel("hq/model/1")
	f.setLinkState(false)
	advanceTime(time.Minute)
	return latestRunID
}

func TestRunThatReadsAHeldInstanceEndsWithItsLastWant(t *testing.T) {
	runWithUplink(t, func(t *testing.T, fleet *uplinkFleet, _, site *testRealm) {
		site.applyJobs(newJob("plan/{n}", "forecast/{n}"))
		fleet.cutOffWithSuccessorInTransit()
		site.setJobDuration(time.Hour)
		ids := []string{site.createWant("site/forecast/1"), site.createWant("site/plan/2")}
		advanceTime(10 * time.Second)
		require.Equal(t, 2, site.countLiveRuns())
		for _, id := range ids {
			call(t, site.CancelWant, api.CancelRequest{ID: id})
		}
		site.requireIdle()
		require.Len(t, site.readRuns(), 2)
	})
}

func TestPartitionThatReadsAHeldInstanceKeepsItsRebuildDelay(t *testing.T) {
	runWithUplink(t, func(_ *testing.T, fleet *uplinkFleet, _, site *testRealm) {
		job := newSourceJob("estimate", api.JobSource{StreamPrefix: "sensor/"})
		job.Inputs, job.RebuildDelay = []string{"@hq/model/1"}, api.Duration(time.Minute)
		site.applyJobs(job)
		latest := fleet.cutOffWithSuccessorInTransit()
		site.build("site/estimate")
		for range 10 {
			site.appendReading("sensor/1", "{}")
			advanceTime(3 * time.Second)
		}
		site.requireRunCount("site/estimate", 1)
		advanceTime(2 * time.Minute)
		site.requireRunCount("site/estimate", 2)

		fleet.setLinkState(true)
		fleet.fetchedRunIDs.Store(latest, nil)
		site.requireIdle()
		site.requireInputRun("site/estimate", latest)
	})
}

func TestLaterAttemptThatReadsAHeldInstanceEndsWithItsLastWant(t *testing.T) {
	for name, cancelDelay := range map[string]time.Duration{"during its retry delay": 1100 * time.Millisecond, "during its run": time.Minute} {
		t.Run(name, func(t *testing.T) {
			runWithUplink(t, func(t *testing.T, fleet *uplinkFleet, _, site *testRealm) {
				fleet.cutOffWithSuccessorInTransit()
				site.setBehavior(func(run *model.RunScheduled) (time.Duration, model.RunOutcome) {
					if run.Attempt == 1 {
						return failRun(run)
					}
					return time.Hour, success
				})
				id := site.createWant("site/forecast/1")
				for site.countLiveRuns() == 0 {
					advanceTime(10 * time.Millisecond)
				}
				advanceTime(cancelDelay)
				call(t, site.CancelWant, api.CancelRequest{ID: id})
				site.requireIdle()
			})
		})
	}
}
