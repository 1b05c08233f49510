package orchestrator

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// lostPrefixStore has lost the events of its mirror of the site up to lostEnd, as after a new archive.
type lostPrefixStore struct {
	api.Store
	lostEnd api.Position
	// laterStream stands for one with an event after lostEnd.
	laterStream string
}

var errLostPrefix = api.Errorf(api.CodeUnavailable, "cannot read log site.0 from the archive: %s", event.LostMessage)

func (s lostPrefixStore) ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	if partition.Realm(request.Stream) != "site" || request.Stream == s.laterStream {
		return s.Store.ReadStream(ctx, request)
	}
	if head, _ := s.Store.ReadStream(ctx, api.ReadStreamRequest{Stream: request.Stream, Backward: true, Limit: 1}); len(head.Events) == 0 || s.isLost(head.Events[0]) {
		return api.StreamPage{}, errLostPrefix
	}
	page, err := s.Store.ReadStream(ctx, request)
	if slices.ContainsFunc(page.Events, s.isLost) {
		return api.StreamPage{}, errLostPrefix
	}
	return page, err
}

func (s lostPrefixStore) isLost(stored api.Event) bool { return stored.Position <= s.lostEnd }

func (s lostPrefixStore) ListStreams(ctx context.Context, request api.ListStreamsRequest) (api.StreamList, error) {
	if partition.Realm(request.Prefix) == "site" {
		return api.StreamList{}, errLostPrefix
	}
	return s.Store.ListStreams(ctx, request)
}

func TestBuildsContinueAfterTheLostPrefixOfAMirror(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
		site.applyJobs(newJob("weather/{n}"))
		hq.applyJobs(newJob("prices/{n}"), newJob("report/{n}/{name}", "@site/weather/{n}"))
		hq.build("hq/report/old/a")
		call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/weather/old"})
		hq.requireIdle()
		hq.restartWithRemoteMirrors(lostPrefixStore{hq.store, call(t, site.store.ReadEvents, api.ReadEventsRequest{Realm: "site", Backward: true, Limit: 1}).Events[0].Position, ""})
		requireOutcome := func(requester *testRealm, name string, expected api.WantState) api.Want {
			id := requester.createWant(name)
			advanceTime(time.Minute)
			want := requester.getWant(id)
			require.Equal(t, expected, want.State, name)
			return want
		}
		requireOutcome(site, "hq/prices/new", api.WantSatisfied)
		requireOutcome(hq, "site/weather/wanted", api.WantSatisfied)
		requireOutcome(hq, "hq/report/new/a", api.WantSatisfied)
		requireOutcome(hq, "hq/report/old/a", api.WantSatisfied)

		requireRefusal(t, hq.GetPartition, api.PartitionRequest{Partition: "site/weather/old"}, api.CodeUnavailable, event.LostMessage)
		require.Contains(t, requireOutcome(hq, "hq/report/old/b", api.WantFailed).Message, "taint it to build it again")
		call(t, hq.CreateTaint, api.CreateTaintRequest{Partition: "site/weather/old"})
		hq.requireIdle()
		for _, name := range []string{"hq/report/old/a", "hq/report/old/b"} {
			require.Equal(t, site.getPartition("site/weather/old").RunID, hq.getPartition(name).Inputs[0].RunID)
		}
	})
}

func TestAuditOfARestoredSiteSkipsTheLostPrefixOfItsMirror(t *testing.T) {
	runWithRestorableFleet(t, func(t *testing.T, fleet *restorableFleet, hq, site *testRealm) {
		site.applyJobs(newJob("weather"))
		hq.applyJobs(newJob("prices"), newJob("report", "@site/weather"))
		hq.build("hq/report")
		advanceTime(time.Second)
		hq.settings.Store = lostPrefixStore{hq.store, call(t, site.store.ReadEvents, api.ReadEventsRequest{Realm: "site", Backward: true, Limit: 1}).Events[0].Position, "site/$realm"}
		fleet.restoreRealm(site, site.store.CreateBackup())
		id := site.createWant("hq/prices")
		advanceTime(time.Minute)
		require.Equal(t, api.WantSatisfied, site.getWant(id).State)
		hq.requireRunCount("hq/report", 1)
	})
}

func TestRequestInTheLostPrefixOfAMirrorIsNotShownAsUndelivered(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, isLinkUp *atomic.Bool) {
		site.applyJobs(newJob("weather"), api.Job{Name: "unserved", Partition: "unserved", Command: []string{"true"}, Labels: []string{"absent"}})
		hq.build("site/weather")
		call(t, hq.CreateTaint, api.CreateTaintRequest{ID: "lost", Partition: "site/weather"})
		call(t, hq.CreateBackfill, api.CreateBackfillRequest{ID: "open", Partition: "site/unserved"})
		advanceTime(time.Minute)
		hq.settings.Store = lostPrefixStore{hq.store, call(t, site.store.ReadEvents, api.ReadEventsRequest{Realm: "site", Backward: true, Limit: 1}).Events[0].Position, ""}
		hq.restartNode()
		requireRefusal(t, hq.GetTaint, api.GetRequest{ID: "lost"}, api.CodeUnavailable, event.LostMessage)

		isLinkUp.Store(false)
		require.True(t, call(t, hq.CreateTaint, api.CreateTaintRequest{ID: "new", Partition: "site/weather"}).PendingDelivery)
		call(t, hq.CancelBackfill, api.CancelRequest{ID: "open"})
		require.Len(t, call(t, hq.ListTaints, api.BuildListRequest{State: string(api.TaintPending)}).Taints, 1)
		isLinkUp.Store(true)
		require.Equal(t, api.TaintApplied, call(t, hq.GetTaint, api.GetRequest{ID: "new", Wait: true}).State)
		require.Equal(t, api.BackfillCanceled, call(t, hq.GetBackfill, api.GetRequest{ID: "open", Wait: true}).State)
	})
}

// runWithLostOptionalInput builds hq/report/1/old from site/weather/1, and then loses the record of that input.
func runWithLostOptionalInput(t *testing.T, test func(t *testing.T, hq, site *testRealm, isLinkUp *atomic.Bool)) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, isLinkUp *atomic.Bool) {
		report := newJob("report/{n}/{name}")
		report.OptionalInputs, report.OptionalAfter = []string{"@site/weather/{n}"}, api.Duration(time.Nanosecond)
		site.applyJobs(newJob("weather/{n}"))
		hq.applyJobs(report)
		hq.build("site/weather/1")
		hq.build("hq/report/1/old")
		hq.settings.Store = lostPrefixStore{hq.store, call(t, site.store.ReadEvents, api.ReadEventsRequest{Realm: "site", Backward: true, Limit: 1}).Events[0].Position, ""}
		hq.restartNode()
		test(t, hq, site, isLinkUp)
	})
}

func TestOptionalInputInTheLostPrefixOfAMirrorIsNotOmitted(t *testing.T) {
	runWithLostOptionalInput(t, func(t *testing.T, hq, _ *testRealm, isLinkUp *atomic.Bool) {
		require.Contains(t, hq.awaitWant(hq.createWant("hq/report/1/new"), api.WantFailed).Message, "taint it to build it again")
		hq.build("hq/report/2/new")

		isLinkUp.Store(false)
		call(t, hq.CreateTaint, api.CreateTaintRequest{Partition: "hq/report/1/old"})
		hq.build("hq/report/3/new")
		advanceTime(time.Minute)
		hq.requireRunCount("hq/report/1/old", 1)

		isLinkUp.Store(true)
		advanceTime(time.Minute)
		hq.requireRunCount("hq/report/1/old", 1)
		call(t, hq.CreateTaint, api.CreateTaintRequest{Partition: "site/weather/1"})
		advanceTime(time.Minute)
		for _, name := range []string{"hq/report/1/old", "hq/report/1/new"} {
			require.Len(t, hq.getPartition(name).Inputs, 1, name)
		}
	})
}

func TestInstanceThatOmittedALostInputDuringACutIsNotUsedAfterIt(t *testing.T) {
	runWithLostOptionalInput(t, func(t *testing.T, hq, _ *testRealm, isLinkUp *atomic.Bool) {
		const name = "hq/report/1/new"
		isLinkUp.Store(false)
		hq.build(name)
		isLinkUp.Store(true)
		hq.requireIdle()
		require.Equal(t, api.PartitionStale, hq.getPartition(name).State)
		hq.restartNode()
		require.Contains(t, hq.awaitWant(hq.createWant(name), api.WantFailed).Message, "taint it to build it again")

		call(t, hq.CreateTaint, api.CreateTaintRequest{Partition: "site/weather/1"})
		hq.requireIdle()
		require.Len(t, hq.getPartition(name).Inputs, 1)
		hq.requireRunCount(name, 2)
	})
}

func TestLostInputOfARetiredRealmIsOmittedOnce(t *testing.T) {
	runWithLostOptionalInput(t, func(_ *testing.T, hq, _ *testRealm, isLinkUp *atomic.Bool) {
		const name = "hq/report/1/new"
		hq.awaitWant(hq.createWant(name), api.WantFailed)
		isLinkUp.Store(false)
		store := &retiredMirrorStore{Store: hq.settings.Store, realm: "site"}
		store.isRetired.Store(true)
		hq.settings.Store = closedSiteStore{store}
		hq.restartNode()
		hq.build(name)
		hq.requireIdle()
		hq.requireRunCount(name, 1)
	})
}
