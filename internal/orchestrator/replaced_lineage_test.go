package orchestrator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// runWithScheduledRemoteConsumer builds site/rollup from a source, hq/model from that, and each minute site/forecast/HHMM from hq/model.
func runWithScheduledRemoteConsumer(t *testing.T, test func(t *testing.T, hq, site *testRealm, setLinkState func(isUp bool))) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq := startRealm(t, "hq")
		isLinkUp := linkRealmsWithoutContactInCuts(hq, site)
		forecast := newJob("forecast/{time}", "@hq/model")
		forecast.Schedule = &api.Schedule{Cron: "* * * * *", Partition: "forecast/%H%M"}
		hq.applyJobs(newJob("model", "@site/rollup"))
		site.applyJobs(newSourceJob("rollup", api.JobSource{StreamPrefix: "sensor/"}), forecast, newJob("plan/{time}", "forecast/{time}"))
		hq.startWorker("w", 1)
		site.startWorker("w", 2)
		advanceTime(70 * time.Second)
		require.Equal(t, api.PartitionBuilt, site.getPartition("site/forecast/0001").State)
		test(t, hq, site, isLinkUp.Store)
	})
}

func TestLateEventStopsNoScheduleOfACutOffSite(t *testing.T) {
	runWithScheduledRemoteConsumer(t, func(t *testing.T, hq, site *testRealm, setLinkState func(bool)) {
		setLinkState(false)
		site.appendReading("sensor/late", "{}")
		advanceTime(time.Minute)
		site.requireRunCount("site/rollup", 2)
		// A client's want must say that it lacks the late event, whether it precedes the tick, follows it, or is for a consumer.
		ids := []string{site.createWant("site/forecast/0003"), site.createWant("site/plan/0002")}
		advanceTime(time.Minute)
		site.restartNode()
		ids = append(ids, site.createWant("site/forecast/0002"))
		advanceTime(time.Minute)
		for _, name := range []string{"site/forecast/0002", "site/forecast/0003", "site/forecast/0004"} {
			require.Equal(t, api.PartitionStale, site.getPartition(name).State, name)
			site.requireRunCount(name, 1)
		}
		require.Empty(t, call(t, site.ListWants, api.BuildListRequest{State: api.StateActive, Source: model.SourceSchedule}).Wants)
		for _, id := range ids {
			require.True(t, site.awaitWant(id, api.WantSatisfied).Stale)
		}

		setLinkState(true)
		advanceTime(20 * time.Second)
		hq.requireRunCount("hq/model", 2)
		site.requireRunCount("site/plan/0002", 2)
		site.requireStale()
		for _, name := range []string{"site/forecast/0002", "site/forecast/0003", "site/forecast/0004"} {
			require.Equal(t, hq.getPartition("hq/model").RunID, site.getPartition(name).Inputs[0].RunID, name)
		}
	})
}

func TestClientsTaintAfterALateEventStopsTheScheduleOfACutOffSite(t *testing.T) {
	runWithScheduledRemoteConsumer(t, func(t *testing.T, _, site *testRealm, setLinkState func(bool)) {
		setLinkState(false)
		site.appendReading("sensor/late", "{}")
		advanceTime(time.Minute)
		site.requireRunCount("site/forecast/0002", 1)
		call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/rollup"})
		advanceTime(time.Minute)
		site.requireRunCount("site/forecast/0003", 0)
	})
}

func TestScheduleOfAConnectedSiteAwaitsTheRebuildAfterALateEvent(t *testing.T) {
	runWithScheduledRemoteConsumer(t, func(_ *testing.T, _, site *testRealm, setLinkState func(bool)) {
		// The rebuild starts 30 s after the late event. The link then stalls briefly, across the tick at 00:02.
		advanceTime(18 * time.Second)
		site.appendReading("sensor/late", "{}")
		advanceTime(29*time.Second + 900*time.Millisecond)
		setLinkState(false)
		advanceTime(2500 * time.Millisecond)
		site.requireRunCount("site/rollup", 2)
		setLinkState(true)
		advanceTime(20 * time.Second)
		site.requireRunCount("site/forecast/0002", 1)
	})
}

func TestCutDuringTheRebuildOfAnInputAfterALateEventStopsNoSchedule(t *testing.T) {
	runWithScheduledRemoteConsumer(t, func(t *testing.T, hq, site *testRealm, setLinkState func(bool)) {
		hq.applyJobs(newSourceJob("model", api.JobSource{StreamPrefix: "price/"}))
		hq.setJobDuration(time.Minute)
		advanceTime(time.Second)
		hq.appendReading("price/late", "{}")
		advanceTime(35 * time.Second)
		require.Equal(t, api.PartitionBuilding, site.getPartition("hq/model").State)
		setLinkState(false)
		advanceTime(time.Minute)
		require.Equal(t, api.PartitionStale, site.getPartition("site/forecast/0002").State)
		setLinkState(true)
		advanceTime(time.Minute)
		require.Equal(t, hq.getPartition("hq/model").RunID, site.getPartition("site/forecast/0002").Inputs[0].RunID)
	})
}

func TestLateEventHidesNoTaintOfAClientFromACutOffSite(t *testing.T) {
	for _, test := range []struct {
		name, partition string
		// delay is the time from the late event to the taint. The rollup is rebuilt from 30 s to 40 s, if it has a worker.
		delay     time.Duration
		hasWorker bool
	}{
		{"remote input", "hq/prices", 0, true},
		{"local input during the run", "site/calibration", 35 * time.Second, true},
		{"during the run", "site/rollup", 35 * time.Second, true},
		{"before the run", "site/rollup", 35 * time.Second, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			runWithScheduledRemoteConsumer(t, func(t *testing.T, hq, site *testRealm, setLinkState func(bool)) {
				rollup := newSourceJob("rollup", api.JobSource{StreamPrefix: "sensor/"})
				rollup.Inputs = []string{"@hq/prices", "calibration"}
				hq.applyJobs(newJob("prices"))
				site.applyJobs(rollup, newJob("calibration"))
				call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/rollup"})
				advanceTime(time.Minute)
				site.requireRunCount("site/forecast/0002", 1)
				setLinkState(false)
				site.setJobDuration(10 * time.Second)
				if !test.hasWorker {
					rollup.Labels = []string{"absent"}
					site.applyJobs(rollup)
				}
				site.appendReading("sensor/late", "{}")
				advanceTime(test.delay)
				call(t, site.CreateTaint, api.CreateTaintRequest{Partition: test.partition})
				advanceTime(2 * time.Minute)
				site.requireRunCount("site/forecast/0003", 0)
				site.requireRunCount("site/forecast/0004", 0)

				site.startWorker("labeled", 1, "absent")
				setLinkState(true)
				advanceTime(2 * time.Minute)
				require.Equal(t, hq.getPartition("hq/model").RunID, site.getPartition("site/forecast/0003").Inputs[0].RunID)
			})
		})
	}
}

func TestRunThatFailedOnStaleInputsIsRepeatedOnceTheyAreRebuilt(t *testing.T) {
	runWithScheduledRemoteConsumer(t, func(_ *testing.T, hq, site *testRealm, setLinkState func(bool)) {
		outdatedRunID := hq.getPartition("hq/model").RunID
		setLinkState(false)
		site.setBehavior(func(run *model.RunScheduled) (time.Duration, model.RunOutcome) {
			if len(run.Inputs) > 0 && run.Inputs[0].RunID == outdatedRunID {
				return time.Second, model.NewRunFailure(model.ReasonExitStatus, "the model is outdated")
			}
			return time.Second, success
		})
		site.appendReading("sensor/late", "{}")
		advanceTime(45 * time.Second)
		ids := []string{site.createWant("site/forecast/0002"), site.createWant("site/plan/0002"), site.createWant("site/plan/unscheduled")}
		advanceTime(2 * time.Minute)
		site.restartNode()
		advanceTime(time.Minute)
		site.requireRunCount("site/forecast/0002", 3)
		site.requireRunCount("site/forecast/unscheduled", 3)
		setLinkState(true)
		advanceTime(time.Minute)
		for _, id := range ids {
			require.Equal(t, api.PartitionBuilt, site.getPartition(site.awaitWant(id, api.WantFailed).Partition).State)
		}
	})
}

func TestThirdRealmLearnsOfAClientsTaintDuringARebuildAfterALateEvent(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq, other := startRealm(t, "hq"), startRealm(t, "other")
		linkRealms(hq, site)
		linkRealms(hq, other)
		isLinkUp := linkRealms(site, other)
		report := newJob("report/{time}", "@other/model")
		report.Schedule = &api.Schedule{Cron: "* * * * *", Partition: "report/%H%M"}
		site.applyJobs(newSourceJob("rollup", api.JobSource{StreamPrefix: "sensor/"}))
		other.applyJobs(newJob("model", "@site/rollup"))
		hq.applyJobs(report)
		for _, realm := range []*testRealm{hq, site, other} {
			realm.startWorker("w", 1)
		}
		advanceTime(70 * time.Second)
		isLinkUp.Store(false)
		site.setJobDuration(10 * time.Minute)
		site.appendReading("sensor/late", "{}")
		advanceTime(time.Minute)
		hq.requireRunCount("hq/report/0002", 1)
		call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/rollup"})
		advanceTime(time.Minute)
		hq.requireRunCount("hq/report/0003", 0)
	})
}
