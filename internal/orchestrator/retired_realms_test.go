package orchestrator

import (
	"context"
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
		require.Equal(t, api.WantPending, hq.getWant(summaryID).State)
		retireSite()
		hq.awaitWant(summaryID, api.WantSatisfied)
		hq.requireRunCount("hq/summary", 2)
		require.Len(t, hq.getPartition("hq/report").Inputs, 1)
		require.Contains(t, hq.awaitWant(singleID, api.WantFailed).Message, "site-2/forecast is invalid")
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
