package orchestrator

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// uplinkFleet is hq and one site, whose link has separate directions and delivers chunks only on request.
type uplinkFleet struct {
	hq, site                 *testRealm
	isUploadUp, isDownloadUp atomic.Bool
	// uploadedPosition is how much of the site's log hq has.
	uploadedPosition atomic.Uint64
	// fetchedRunIDs has the runs whose chunks the site holds.
	fetchedRunIDs sync.Map
}

// uplinkStatusStore reports the backlog of the site of fleet.
type uplinkStatusStore struct {
	api.Store
	fleet *uplinkFleet
}

func (s uplinkStatusStore) Status(ctx context.Context) (api.Status, error) {
	status, err := s.Store.Status(ctx)
	status.Links = slices.Clone(status.Links)
	for index := range status.Links {
		confirmed := min(api.Position(s.fleet.uploadedPosition.Load()), status.Position)
		status.Links[index].ConfirmedPosition, status.Links[index].Backlog = confirmed, uint64(status.Position-confirmed)
	}
	return status, err
}

// runWithUplink applies hq/model/{n}, which has sources, and site/forecast/{n}, which reads hq/model/1.
func runWithUplink(t *testing.T, test func(t *testing.T, fleet *uplinkFleet, hq, site *testRealm)) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq := startRealm(t, "hq")
		fleet := &uplinkFleet{hq: hq, site: site}
		site.settings.Store, site.settings.Upstreams = uplinkStatusStore{site.store, fleet}, []string{"hq"}
		site.settings.LacksOutput, site.settings.AwaitsOutput = fleet.lacksOutput, fleet.lacksOutput
		site.restartNode()
		hq.store.AddMirror("site", true)
		site.store.AddMirror("hq", true)
		fleet.setLinkState(true)
		startTask(t, fleet.runLink)
		hq.startWorker("w", 4)
		site.startWorker("w", 4)
		hq.applyJobs(newSourceJob("model/{n}", api.JobSource{StreamPrefix: "training/"}), newSiteJob("forecast/{n}", "@hq/model/1"))
		advanceTime(time.Second)
		test(t, fleet, hq, site)
		fleet.setLinkState(true)
		hq.requireIdle()
		site.requireIdle()
	})
}

func (f *uplinkFleet) runLink(ctx context.Context) {
	for notify.Sleep(ctx, 200*time.Millisecond) == nil {
		if f.isUploadUp.Load() {
			f.uploadedPosition.Store(uint64(f.site.store.View().Position()))
			f.hq.store.UpdateMirror(f.hq.t, f.site.store)
			f.hq.store.RecordContact(f.site.store)
		}
		if f.isDownloadUp.Load() {
			f.site.store.UpdateMirror(f.site.t, f.hq.store)
			f.site.store.RecordContact(f.hq.store)
		}
	}
}

func (f *uplinkFleet) setLinkState(isUp bool) {
	f.isUploadUp.Store(isUp)
	f.isDownloadUp.Store(isUp)
}

func (f *uplinkFleet) lacksOutput(input model.Input) bool {
	_, isFetched := f.fetchedRunIDs.Load(input.RunID)
	return input.Output.IsChunked() && !isFetched
}

// buildLargeModel builds or rebuilds the partition name with a chunked output, and returns its run ID once the site has the record.
func (f *uplinkFleet) buildLargeModel(name string) string {
	hash := strings.Repeat("0", 64)
	f.hq.setBehavior(func(*model.RunScheduled) (time.Duration, model.RunOutcome) {
		return time.Second, model.RunOutcome{State: api.RunSucceeded, Output: &api.Output{URI: api.ChunkTree{Root: hash}.FormatURI(hash)}}
	})
	f.hq.appendReading("training/1", "{}")
	defer advanceTime(2 * time.Second)
	return f.hq.build(name).RunID
}

// buildWithin is build with a bound in virtual time.
func (r *testRealm) buildWithin(partition string, timeout time.Duration) api.Want {
	r.t.Helper()
	id := r.createWant(partition)
	advanceTime(timeout)
	want := r.getWant(id)
	require.Equal(r.t, api.WantSatisfied, want.State, want.Message)
	return want
}

func (r *testRealm) requireInputRun(partition, expectedRunID string) {
	r.t.Helper()
	inputs := r.getPartition(partition).Inputs
	require.Len(r.t, inputs, 1)
	require.Equal(r.t, expectedRunID, inputs[0].RunID)
}

func failRun(*model.RunScheduled) (time.Duration, model.RunOutcome) {
	return time.Second, model.RunOutcome{State: api.RunFailed, Reason: model.ReasonExitStatus}
}

func TestSiteBuildsFromAnInputThatArrivesBeforeTheAnswerToItsRequest(t *testing.T) {
	runWithUplink(t, func(t *testing.T, fleet *uplinkFleet, hq, site *testRealm) {
		fleet.isUploadUp.Store(false)
		id := site.createWant("site/forecast/1")
		hq.build("hq/model/1")
		advanceTime(time.Second)
		fleet.setLinkState(false)
		advanceTime(time.Minute)
		require.Equal(t, api.WantSatisfied, site.getWant(id).State)
	})
}

func TestUnresponsiveOwnerDoesNotWithdrawAnInputByAFailedRebuild(t *testing.T) {
	for name, isDownloadUp := range map[string]bool{"cut": false, "backlog": true} {
		t.Run(name, func(t *testing.T) {
			runWithUplink(t, func(t *testing.T, fleet *uplinkFleet, hq, site *testRealm) {
				last := hq.build("hq/model/1")
				hq.setBehavior(failRun)
				hq.appendReading("training/1", "{}")
				advanceTime(2 * time.Minute)
				require.Equal(t, api.PartitionFailed, site.getPartition("hq/model/1").State)
				site.awaitWant(site.createWant("site/forecast/1"), api.WantFailed)

				fleet.isUploadUp.Store(false)
				fleet.isDownloadUp.Store(isDownloadUp)
				require.True(t, site.buildWithin("site/forecast/2", 45*time.Second).Stale)
				site.requireInputRun("site/forecast/2", last.RunID)

				call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "hq/model/1"})
				id := site.createWant("site/forecast/3")
				advanceTime(2 * time.Minute)
				site.requireRunCount("site/forecast/3", 0)

				hq.setJobDuration(time.Second)
				fleet.setLinkState(true)
				site.awaitWant(id, api.WantSatisfied)
				site.requireIdle()
				site.requireInputRun("site/forecast/2", hq.getPartition("hq/model/1").RunID)
			})
		})
	}
}

func TestCutOffSiteBuildsFromTheLatestInstanceWhoseChunksItHolds(t *testing.T) {
	runWithUplink(t, func(t *testing.T, fleet *uplinkFleet, _, site *testRealm) {
		held := fleet.buildLargeModel("hq/model/1")
		fleet.fetchedRunIDs.Store(held, nil)
		site.build("site/forecast/1")
		site.applyJobs(newJob("plan/{n}", "forecast/{n}"))
		fleet.buildLargeModel("hq/model/1")
		latest := fleet.buildLargeModel("hq/model/1")
		fleet.setLinkState(false)
		for _, name := range []string{"site/forecast/2", "site/forecast/1", "site/forecast/2", "site/plan/2", "site/plan/3"} {
			require.True(t, site.buildWithin(name, 40*time.Second).Stale, name)
			site.restartNode()
		}
		advanceTime(2 * time.Minute)
		forecasts := []string{"site/forecast/1", "site/forecast/2", "site/forecast/3"}
		for _, name := range forecasts {
			site.requireInputRun(name, held)
			site.requireRunCount(name, 1)
		}

		fleet.setLinkState(true)
		advanceTime(time.Minute)
		fleet.fetchedRunIDs.Store(latest, nil)
		site.requireIdle()
		site.requireStale()
		for _, name := range forecasts {
			site.requireInputRun(name, latest)
			site.requireRunCount(name, 2)
		}
	})
}

func TestFailureOnAHeldInstanceIsRepeatedOnlyOnceItsSuccessorHasArrived(t *testing.T) {
	runWithUplink(t, func(_ *testing.T, fleet *uplinkFleet, _, site *testRealm) {
		fleet.fetchedRunIDs.Store(fleet.buildLargeModel("hq/model/1"), nil)
		latest := fleet.buildLargeModel("hq/model/1")
		fleet.setLinkState(false)
		site.setBehavior(failRun)
		site.awaitWant(site.createWant("site/forecast/1"), api.WantFailed)
		advanceTime(2 * time.Minute)
		site.requireRunCount("site/forecast/1", 3)

		site.setJobDuration(time.Second)
		fleet.setLinkState(true)
		fleet.fetchedRunIDs.Store(latest, nil)
		site.requireIdle()
		site.requireInputRun("site/forecast/1", latest)
	})
}

func TestCutOffSiteUsesNoHeldInstanceThatPrecedesATaint(t *testing.T) {
	runWithUplink(t, func(t *testing.T, fleet *uplinkFleet, hq, site *testRealm) {
		fleet.fetchedRunIDs.Store(fleet.buildLargeModel("hq/model/1"), nil)
		call(t, hq.CreateTaint, api.CreateTaintRequest{Partition: "hq/model/1"})
		latest := fleet.buildLargeModel("hq/model/1")
		fleet.setLinkState(false)
		site.createWant("site/forecast/1")
		advanceTime(2 * time.Minute)
		site.requireRunCount("site/forecast/1", 0)
		fleet.fetchedRunIDs.Store(latest, nil)
	})
}

func TestSiteKeepsItsDefinitionUntilANewConstantInputHasArrived(t *testing.T) {
	runWithUplink(t, func(t *testing.T, fleet *uplinkFleet, hq, site *testRealm) {
		store := &hidingStore{Store: site.settings.Store, stream: "hq/build/partition/model/2"}
		store.isHidden.Store(true)
		site.settings.Store = store
		site.restartNode()
		added := fleet.buildLargeModel("hq/model/2")
		hq.setJobDuration(time.Second)
		site.build("site/forecast/1")
		hq.applyJobs(newSiteJob("forecast/{n}", "@hq/model/1", "@hq/model/2"))
		advanceTime(10 * time.Second)
		fleet.setLinkState(false)
		for _, name := range []string{"site/forecast/2", "site/forecast/3"} {
			site.buildWithin(name, 2*time.Minute)
			require.Len(t, site.getPartition(name).Inputs, 1)
			store.isHidden.Store(false)
			advanceTime(time.Second)
		}

		fleet.fetchedRunIDs.Store(added, nil)
		advanceTime(time.Second)
		site.buildWithin("site/forecast/4", time.Minute)
		require.Len(t, site.getPartition("site/forecast/4").Inputs, 2)
	})
}

func TestSiteWithAWholeCopyAsksItsUpstreamAboutTaints(t *testing.T) {
	runWithUplink(t, func(t *testing.T, fleet *uplinkFleet, hq, site *testRealm) {
		hq.applyJobs(newJob("model/{n}"))
		first := site.build("site/forecast/1")
		call(t, hq.CreateTaint, api.CreateTaintRequest{Partition: "hq/model/1"})
		second := site.build("site/forecast/1")
		require.NotEqual(t, first.RunID, second.RunID)
		require.False(t, second.Stale || second.Unconfirmed)

		fleet.setLinkState(false)
		require.True(t, site.buildWithin("site/forecast/2", time.Minute).Unconfirmed)
	})
}

func TestWantOverHiddenLineageDoesNotWaitForTheBacklogOfItsSite(t *testing.T) {
	for name, test := range map[string]struct {
		invalidate func(site *testRealm)
		timeout    time.Duration
	}{
		"taint": {func(site *testRealm) {
			call(site.t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/rollup/1"})
		}, 15 * time.Second},
		"late event": {func(site *testRealm) { site.appendReading("sensor/1/a", "{}") }, 45 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runWithUplink(t, func(t *testing.T, fleet *uplinkFleet, hq, site *testRealm) {
				store := &hidingStore{Store: filteredStatusStore{site.settings.Store}, stream: "hq/build/partition/total"}
				store.isHidden.Store(true)
				site.settings.Store = store
				site.restartNode()
				hq.applyJobs(newJob("total"), newJob("model/{n}", "total"))
				site.applyJobs(hourlyRollupJob)
				site.build("site/forecast/1")
				site.build("site/rollup/1")

				fleet.isUploadUp.Store(false)
				test.invalidate(site)
				advanceTime(time.Second)
				require.True(t, site.buildWithin("site/forecast/2", test.timeout).Unconfirmed)
			})
		})
	}
}

func TestWantSaysThatARealmAmongItsSourcesIsCutOffOrCatchingUp(t *testing.T) {
	runWithUplink(t, func(t *testing.T, fleet *uplinkFleet, hq, site *testRealm) {
		hq.applyJobs(newSourceJob("usage/{site}", api.JobSource{StreamPrefix: "@{site}/meter/"}), newJob("report", "usage/site"))
		requireFlags := func(expected bool) {
			t.Helper()
			advanceTime(time.Second)
			require.Equal(t, expected, hq.build("hq/report").Unconfirmed)
			require.False(t, hq.build("hq/usage/other").Unconfirmed)
		}
		requireFlags(false)
		fleet.setLinkState(false)
		site.appendReading("meter/1", "{}")
		advanceTime(time.Minute)
		requireFlags(true)
		hq.store.RecordContact(site.store)
		requireFlags(true)

		fleet.setLinkState(true)
		requireFlags(false)
		hq.requireRunCount("hq/report", 2)
	})
}

func TestPartitionSaysThatARealmAmongItsSourcesIsCutOff(t *testing.T) {
	runWithUplink(t, func(t *testing.T, fleet *uplinkFleet, hq, _ *testRealm) {
		hq.applyJobs(newSourceJob("usage", api.JobSource{StreamPrefix: "@site*/meter/"}))
		hq.build("hq/usage")
		require.False(t, hq.getPartition("hq/usage").Unconfirmed)
		fleet.setLinkState(false)
		advanceTime(time.Minute)
		require.True(t, hq.getPartition("hq/usage").Unconfirmed)
	})
}

func TestOutputThatItsOwnerHasLostIsRebuiltForAScheduledConsumerInAnotherRealm(t *testing.T) {
	runWithUplink(t, func(t *testing.T, fleet *uplinkFleet, hq, site *testRealm) {
		lost := fleet.buildLargeModel("hq/model/1")
		hq.settings.VerifyOutput = func(_ context.Context, input model.Input) error {
			if input.RunID == lost {
				return api.Errorf(api.CodeNotFound, "the realm lacks a chunk")
			}
			return nil
		}
		hq.restartNode()
		site.settings.LacksOutput = func(input model.Input) bool { return input.RunID == lost }
		site.settings.AwaitsOutput = func(model.Input) bool { return false }
		site.restartNode()
		call(t, site.CreateBackfill, api.CreateBackfillRequest{ID: "b", Partition: "site/forecast/{1..2}"})
		site.requireIdle()
		rebuilt := hq.getPartition("hq/model/1").RunID
		require.NotEqual(t, lost, rebuilt)
		for _, name := range []string{"site/forecast/1", "site/forecast/2"} {
			site.requireInputRun(name, rebuilt)
			site.requireRunCount(name, 1)
		}
	})
}

func TestCutOffSiteRebuildsWithoutAnOptionalInputThatItHasTainted(t *testing.T) {
	runWithUplink(t, func(t *testing.T, fleet *uplinkFleet, hq, site *testRealm) {
		hq.build("hq/model/1")
		site.applyJobs(newJobWithOptionalInput("plan", "@hq/model/1"), newJob("summary", "plan"))
		advanceTime(time.Second)
		site.build("site/summary")
		fleet.setLinkState(false)
		call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "hq/model/1"})
		site.buildWithin("site/summary", 3*time.Minute)
		require.Equal(t, []string{"hq/model/1"}, site.getPartition("site/plan").OmittedInputs)

		fleet.setLinkState(true)
		site.requireIdle()
		site.requireStale()
		site.requireInputRun("site/plan", hq.getPartition("hq/model/1").RunID)
	})
}

func TestNewInputInTransitDelaysNoOtherJobOrRequest(t *testing.T) {
	for _, changesOtherJob := range []bool{false, true} {
		t.Run(fmt.Sprint(changesOtherJob), func(t *testing.T) {
			runWithUplink(t, func(t *testing.T, fleet *uplinkFleet, hq, site *testRealm) {
				hq.applyJobs(newSiteJob("invoice"))
				fleet.buildLargeModel("hq/model/2")
				hq.applyJobs(newSiteJob("forecast/{n}", "@hq/model/2"))
				advanceTime(5 * time.Second)
				if !changesOtherJob {
					hq.buildWithin("site/invoice", 10*time.Second)
					return
				}
				hq.applyJobs(newSiteJob("plan"))
				advanceTime(5 * time.Second)
				require.Len(t, call(t, site.ListJobs, api.BuildListRequest{}).Jobs, 3)
			})
		})
	}
}
