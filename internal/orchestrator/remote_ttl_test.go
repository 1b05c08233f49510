package orchestrator

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// linkRealmsWithoutContactInCuts is linkRealmsWithContact, but neither realm records a contact while isUp is false.
func linkRealmsWithoutContactInCuts(first, second *testRealm) (isUp *atomic.Bool) {
	isUp = new(atomic.Bool)
	isUp.Store(true)
	for local, origin := range map[*testRealm]*testRealm{first: second, second: first} {
		local.store.AddMirror(origin.store.Realm, true)
		startTask(local.t, func(ctx context.Context) {
			for notify.Sleep(ctx, 200*time.Millisecond) == nil {
				if isUp.Load() {
					local.store.UpdateMirror(local.t, origin.store)
					local.store.RecordContact(origin.store)
				}
			}
		})
	}
	return isUp
}

// linkOwnerWhoseClockIsAhead gives site the job "a" and a clock that is an hour ahead of that of hq.
func linkOwnerWhoseClockIsAhead(site *testRealm) (hq *testRealm, isLinkUp *atomic.Bool) {
	site.replaceWithOffsetClock(time.Hour)
	hq = startRealm(site.t, "hq")
	isLinkUp = linkRealmsWithoutContactInCuts(hq, site)
	site.applyJobs(newJob("a"))
	site.startWorker("w", 1)
	advanceTime(2 * time.Second)
	return hq, isLinkUp
}

func TestWantKeepsItsTTLAfterACutAtAnOwnerWhoseClockIsAhead(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.replaceWithOffsetClock(time.Hour)
		hq := startRealm(t, "hq")
		isLinkUp := linkRealmsWithContact(hq, site)
		site.applyJobs(newJob("a"))
		site.startWorker("w", 1)
		isLinkUp.Store(false)
		hq.appendReading("backlog", "{}")
		advanceTime(2 * time.Minute)
		id := call(t, hq.CreateWant, api.CreateWantRequest{Partition: "site/a", TTL: api.Duration(time.Minute)}).ID
		isLinkUp.Store(true)
		hq.awaitWant(id, api.WantSatisfied)
	})
}

func TestFirstEventOfARealmKeepsItsTTLAfterACutAtAnOwnerWhoseClockIsAhead(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq, isLinkUp := linkOwnerWhoseClockIsAhead(site)
		isLinkUp.Store(false)
		advanceTime(2 * time.Minute)
		id := call(t, hq.CreateWant, api.CreateWantRequest{Partition: "site/a", TTL: api.Duration(time.Minute)}).ID
		isLinkUp.Store(true)
		hq.awaitWant(id, api.WantSatisfied)
	})
}

func TestImportedWantKeepsItsTTLIfTheClockOfItsOwnerStepsForward(t *testing.T) {
	runWithSteppedClock(t, func(t *testing.T, site *testRealm, clock *steppedClock) {
		hq := startRealm(t, "hq")
		linkRealmsWithContact(hq, site)
		site.applyJobs(newJob("a"))
		id := call(t, hq.CreateWant, api.CreateWantRequest{Partition: "site/a", TTL: api.Duration(10 * time.Minute)}).ID
		advanceTime(time.Minute)
		clock.setOffset(time.Hour)
		advanceTime(time.Minute)
		site.startWorker("w", 1)
		hq.awaitWant(id, api.WantSatisfied)
	})
}

func TestWantWhoseDeadlineArrivesWithItIsSatisfiedByAnEarlierInstanceWhateverTheClocks(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq, isLinkUp := linkOwnerWhoseClockIsAhead(site)
		built := site.build("site/a")
		isLinkUp.Store(false)
		id := call(t, hq.CreateWant, api.CreateWantRequest{Partition: "site/a", TTL: api.Duration(time.Minute)}).ID
		advanceTime(2 * time.Minute)
		isLinkUp.Store(true)
		require.Equal(t, built.RunID, hq.awaitWant(id, api.WantSatisfied).RunID)
	})
}

func TestOwnerCountsTheWholeTTLFromTheImportWhileTheRequesterIsDown(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq := startRealm(t, "hq")
		isLinkUp := linkRealmsWithoutContactInCuts(hq, site)
		site.applyJobs(newJob("a"))
		advanceTime(time.Second)
		isLinkUp.Store(false)
		hq.stopNode()
		id := call(t, hq.CreateWant, api.CreateWantRequest{Partition: "site/a", TTL: api.Duration(time.Minute)}).ID
		advanceTime(2 * time.Minute)
		isLinkUp.Store(true)
		advanceTime(59 * time.Second)
		require.Equal(t, api.WantPending, site.getWant(model.ImportedID("hq", id)).State)
		advanceTime(2 * time.Second)
		require.Equal(t, api.WantExpired, site.getWant(model.ImportedID("hq", id)).State)
		hq.startNode()
		hq.awaitWant(id, api.WantExpired)
	})
}

// filteredStatusStore reports each mirror as filtered.
type filteredStatusStore struct{ api.Store }

func (s filteredStatusStore) Status(ctx context.Context) (api.Status, error) {
	status, err := s.Store.Status(ctx)
	for index := range status.Mirrors {
		status.Mirrors[index].Filtered = true
	}
	return status, err
}
