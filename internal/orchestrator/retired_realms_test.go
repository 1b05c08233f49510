package orchestrator

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

// closedSiteStore is a retiredMirrorStore that has no link to the retired realm.
type closedSiteStore struct{ *retiredMirrorStore }

func (s closedSiteStore) Status(ctx context.Context) (api.Status, error) {
	status, err := s.retiredMirrorStore.Status(ctx)
	status.Links = slices.DeleteFunc(slices.Clone(status.Links), func(link api.LinkStatus) bool { return link.Realm == s.realm && s.isRetired.Load() })
	return status, err
}

// runWithClosingSite builds hq/summary from the forecasts of site and site-2, and then cuts site-2 off. Only that one reads hq/model.
func runWithClosingSite(t *testing.T, test func(t *testing.T, hq *testRealm, retireSite func())) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq, closing := startRealm(t, "hq"), startRealm(t, "site-2")
		store := &retiredMirrorStore{Store: hq.store, realm: "site-2"}
		hq.settings.Store = closedSiteStore{store}
		hq.restartNode()
		linkRealms(hq, site)
		isLinkUp := linkRealms(hq, closing)
		site.applyJobs(newJob("forecast"))
		closing.applyJobs(newJob("forecast", "@hq/model"))
		hq.applyJobs(newJob("model"), newJob("report", "@site*/forecast"), newJob("summary", "report"), newJob("single", "@site-2/forecast"))
		for _, realm := range []*testRealm{hq, site, closing} {
			realm.startWorker("w", 1)
		}
		hq.build("hq/summary")
		isLinkUp.Store(false)
		test(t, hq, func() { store.isRetired.Store(true) })
		hq.requireIdle()
	})
}

func TestWantsForARetiredRealmFail(t *testing.T) {
	runWithClosingSite(t, func(t *testing.T, hq *testRealm, retireSite func()) {
		ids := []string{hq.createWant("site-2/a"), hq.createWant("site-2/canceled")}
		call(t, hq.CancelWant, api.CancelRequest{ID: ids[1]})
		retireSite()
		for _, id := range append(ids, hq.createWant("site-2/b")) {
			require.Contains(t, hq.awaitWant(id, api.WantFailed).Message, `realm "site-2" is retired`)
		}
		requireRefusal(t, hq.CreateTaint, api.CreateTaintRequest{Partition: "site-2/a"}, api.CodeFailedPrecondition, "is retired")
		requireRefusal(t, hq.CreateBackfill, api.CreateBackfillRequest{Partition: "site-2/a"}, api.CodeFailedPrecondition, "is retired")
		hq.build("hq/single")
	})
}

func TestConsumersOfAnInvalidInstanceOfARetiredRealmAreRebuiltWithoutIt(t *testing.T) {
	runWithClosingSite(t, func(t *testing.T, hq *testRealm, retireSite func()) {
		call(t, hq.CreateTaint, api.CreateTaintRequest{Partition: "hq/model"})
		summaryID, singleID := hq.createWant("hq/summary"), hq.createWant("hq/single")
		advanceTime(10 * time.Second)
		require.False(t, hq.getWant(summaryID).State.IsTerminal())
		retireSite()
		hq.awaitWant(summaryID, api.WantSatisfied)
		hq.requireRunCount("hq/summary", 2)
		require.Len(t, hq.getPartition("hq/report").Inputs, 1)
		require.Contains(t, hq.awaitWant(singleID, api.WantFailed).Message, `input site-2/forecast failed: realm "site-2" is retired`)
	})
}

func TestBackfillsForARetiredRealmFail(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq := startRealm(t, "hq")
		store := &retiredMirrorStore{Store: hq.store, realm: "site"}
		hq.settings.Store = closedSiteStore{store}
		hq.restartNode()
		isLinkUp := linkRealms(hq, site)
		site.applyJobs(newJob("a/{n}"))
		destroyWorker := site.startWorker("w", 1)
		createBackfill := func(id string) {
			call(t, hq.CreateBackfill, api.CreateBackfillRequest{ID: id, Partition: "site/a/" + id})
			advanceTime(5 * time.Second)
		}
		requireState := func(id string, expected api.BackfillState) {
			require.Equal(t, expected, call(t, hq.GetBackfill, api.GetRequest{ID: id}).State, id)
		}
		createBackfill("ended")
		destroyWorker()
		createBackfill("running")
		isLinkUp.Store(false)
		createBackfill("undelivered")
		store.isRetired.Store(true)
		advanceTime(5 * time.Second)
		requireState("ended", api.BackfillSucceeded)
		requireState("running", api.BackfillFailed)
		requireState("undelivered", api.BackfillFailed)

		store.isRetired.Store(false)
		isLinkUp.Store(true)
		advanceTime(5 * time.Second)
		require.Empty(t, call(t, site.ListBackfills, api.BuildListRequest{State: api.StateActive}).Backfills)
	})
}

// runWithReportOfTwoSites lets hq build report/{n} from the optional forecasts of site and site-2, which can be retired.
func runWithReportOfTwoSites(t *testing.T, test func(t *testing.T, hq *testRealm, setRetired func(bool))) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq, retired := startRealm(t, "hq"), startRealm(t, "site-2")
		store := &retiredMirrorStore{Store: hq.store, realm: "site-2"}
		hq.settings.Store = closedSiteStore{store}
		hq.restartNode()
		report := newJob("report/{n}")
		report.OptionalInputs, report.OptionalAfter = []string{"@site*/forecast/{n}"}, api.Duration(time.Minute)
		hq.applyJobs(report, newJob("required/{n}", "@site*/forecast/{n}"), newJob("summary/{n}", "report/{n}"), newJob("single/{n}", "@site/forecast/{n}"))
		hq.startWorker("w", 8)
		site.applyJobs(newJob("forecast/{n}"))
		site.startWorker("w", 8)
		linkRealms(hq, site)
		advanceTime(time.Second)
		hq.build("hq/report/before-mirror")
		retired.applyJobs(newJob("forecast/{n}"))
		retired.startWorker("w", 8)
		linkRealms(hq, retired)
		advanceTime(time.Second)
		test(t, hq, func(isRetired bool) {
			store.isRetired.Store(isRetired)
			advanceTime(time.Second)
		})
		hq.requireIdle()
		hq.requireRunCount("hq/report/before-mirror", 1)
	})
}

func TestReportThatWasBuiltDuringARetirementIsRebuiltAfterItsUndo(t *testing.T) {
	runWithReportOfTwoSites(t, func(t *testing.T, hq *testRealm, setRetired func(bool)) {
		hq.build("hq/report/before")
		setRetired(true)
		for _, name := range []string{"hq/summary/1", "hq/required/1", "hq/single/1"} {
			hq.build(name)
		}
		hq.setJobDuration(20 * time.Second)
		hq.createWant("hq/report/running")
		advanceTime(5 * time.Second)
		hq.setJobDuration(time.Second)
		setRetired(false)
		hq.build("hq/summary/1")
		require.Len(t, hq.getPartition("hq/report/1").Inputs, 2)
		hq.requireIdle()
		hq.restartNode()
		hq.requireIdle()
		for _, name := range []string{"hq/required/1", "hq/report/running"} {
			require.Len(t, hq.getPartition(name).Inputs, 2, name)
		}
		for name, expected := range map[string]int{"report/before": 1, "single/1": 1, "report/1": 2, "summary/1": 2, "required/1": 2, "report/running": 2} {
			hq.requireRunCount("hq/"+name, expected)
		}
	})
}

func TestUndoOfARetirementWithoutALeaderRebuildsEveryReport(t *testing.T) {
	runWithReportOfTwoSites(t, func(t *testing.T, hq *testRealm, setRetired func(bool)) {
		setRetired(true)
		id := call(t, hq.CreateBackfill, api.CreateBackfillRequest{Partition: "hq/report/{1..300}"}).ID
		require.Equal(t, api.BackfillSucceeded, call(t, hq.GetBackfill, api.GetRequest{ID: id, Wait: true}).State)
		hq.stopNode()
		setRetired(false)
		hq.startNode()
		advanceTime(3 * time.Minute)
		for index := 1; index <= 300; index++ {
			require.Len(t, hq.getPartition(fmt.Sprint("hq/report/", index)).Inputs, 2, index)
		}
	})
}
