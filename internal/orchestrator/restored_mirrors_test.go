package orchestrator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func TestRestoredRealmReadsNoInstanceWhoseTaintItHasImported(t *testing.T) {
	runWithRestorableFleet(t, func(t *testing.T, fleet *restorableFleet, hq, site *testRealm) {
		hq.applyJobs(newJob("source"), newSiteJob("report/{n}", "@hq/source"))
		site.build("site/report/1")
		prefix := hq.store.Clone(t)
		call(t, hq.CreateTaint, api.CreateTaintRequest{Partition: "hq/source"})
		site.requireIdle()

		fleet.isShipping.Store(false)
		fleet.restoreRealm(site, site.store.CreateBackup())
		site.store.UpdateMirror(t, prefix)
		id := site.createWant("site/report/2")
		advanceTime(time.Minute)
		require.Equal(t, api.WantWaiting, site.getWant(id).State)
		fleet.isShipping.Store(true)
		site.awaitWant(id, api.WantSatisfied)
		require.Equal(t, hq.getPartition("hq/source").RunID, site.getPartition("site/report/2").Inputs[0].RunID)
	})
}

func TestRealmReadsAnOriginThatHasLostItsInvalidations(t *testing.T) {
	runWithRestorableFleet(t, func(t *testing.T, fleet *restorableFleet, hq, site *testRealm) {
		hq.applyJobs(newJob("source"), newSiteJob("report/{n}", "@hq/source"))
		hq.build("hq/source")
		backup := hq.store.CreateBackup()
		call(t, hq.CreateTaint, api.CreateTaintRequest{Partition: "hq/source"})
		site.requireIdle()
		fleet.restoreRealm(hq, backup)
		site.build("site/report/1")
	})
}

func TestRestoredRealmWaitsForTheRealmsThatItMirrored(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq := startRealm(t, "hq")
		site.applyJobs(newJob("forecast"))
		hq.applyJobs(newJob("report", "@site*/forecast"))
		site.mirrorRealm(hq, true, nil)
		hq.store.AddMirror("site", true)
		stopMirror := hq.mirrorWithContact(site, nil)
		advanceTime(time.Second) // The scheduler sees the new mirror at its next poll.
		id := hq.createWant("hq/report")
		advanceTime(time.Minute)

		stopMirror()
		hq.stopNode()
		hq.store.RemoveMirrors(t)
		hq.settings.DeclareOrigin = func(origin string) { hq.store.AddMirror(origin, true) }
		hq.startNode()
		advanceTime(time.Minute)
		require.Equal(t, api.WantWaiting, hq.getWant(id).State)
		hq.mirrorWithContact(site, nil)
		hq.startWorker("w", 1)
		site.startWorker("w", 1)
		hq.awaitWant(id, api.WantSatisfied)
	})
}

func TestWantIsUnconfirmedWhileTheMirrorOfAnOmittedInputIsBehind(t *testing.T) {
	runWithRestorableFleet(t, func(t *testing.T, fleet *restorableFleet, hq, site *testRealm) {
		report := newSiteJob("report/{n}")
		report.OptionalInputs, report.OptionalAfter = []string{"@hq/source"}, api.Duration(time.Minute)
		hq.applyJobs(newJob("source"), report)
		site.build("site/report/1")
		prefix := hq.store.Clone(t)
		call(t, hq.CreateTaint, api.CreateTaintRequest{Partition: "hq/source"})
		site.requireIdle()

		fleet.isShipping.Store(false)
		fleet.restoreRealm(site, site.store.CreateBackup())
		site.store.UpdateMirror(t, prefix)
		want := site.build("site/report/2")
		require.Equal(t, []string{"hq/source"}, site.getPartition("site/report/2").OmittedInputs)
		require.True(t, want.Unconfirmed, "the site has seen hq/source built")

		fleet.isShipping.Store(true)
		site.requireIdle()
		want = site.build("site/report/2")
		require.False(t, want.Unconfirmed || want.Stale, want.Message)
		require.Empty(t, site.getPartition("site/report/2").OmittedInputs)
	})
}

// The history of the origin after its restore starts before the lost taint, and has no more restores than the lost one.
func TestRunReadsAnIncompleteMirrorOfAHistoryThatHasLostItsInvalidations(t *testing.T) {
	runWithRestorableFleet(t, func(t *testing.T, fleet *restorableFleet, hq, site *testRealm) {
		hq.applyJobs(newJob("source"), newSiteJob("report/{n}", "@hq/source"))
		kept := hq.build("hq/source")
		site.build("site/report/1")
		backup := hq.store.CreateBackup()
		call(t, hq.CreateTaint, api.CreateTaintRequest{Partition: "hq/source"})
		site.requireIdle()

		fleet.isShipping.Store(false)
		fleet.restoreRealm(hq, backup)
		site.store.UpdateMirror(t, hq.store)
		hq.appendJSON("want/unshipped", model.TypeWantCreated, `{"partition":"hq/source"}`)
		advanceTime(time.Second)
		id := site.createWant("site/report/2")
		advanceTime(time.Minute)
		require.Equal(t, api.WantSatisfied, site.getWant(id).State)
		require.Equal(t, kept.RunID, site.getPartition("site/report/2").Inputs[0].RunID)
		fleet.isShipping.Store(true)
	})
}
