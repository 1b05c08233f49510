package orchestrator

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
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

// filteredStatusStore reports each mirror as filtered, and omits the events of the stream hq/hidden from replays.
type filteredStatusStore struct{ api.Store }

func (s filteredStatusStore) Status(ctx context.Context) (api.Status, error) {
	status, err := s.Store.Status(ctx)
	status.Mirrors = append([]api.MirrorStatus(nil), status.Mirrors...)
	for index := range status.Mirrors {
		status.Mirrors[index].Filtered = true
	}
	return status, err
}

func (s filteredStatusStore) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	for {
		page, err := s.Store.ReadEvents(ctx, request)
		if len(page.Events) != 1 || page.Events[0].Stream != "hq/hidden" {
			return page, err
		}
		request.After = page.Cursor
	}
}

func TestOwnerWhoseClockIsAheadExpiresExactlyTheWantsWhoseTTLEndedDuringACut(t *testing.T) {
	for _, evidence := range []string{"event before the cut", "event before hidden ones", "event during the cut and a restart"} {
		for age, expected := range map[time.Duration]api.WantState{50 * time.Second: api.WantSatisfied, 70 * time.Second: api.WantExpired} {
			t.Run(fmt.Sprint(evidence, " ", age), func(t *testing.T) {
				runInVirtualTime(t, func(t *testing.T, site *testRealm) {
					hq, isLinkUp := linkOwnerWhoseClockIsAhead(site)
					// Without its scheduler, hq sends no WantDeadlinePassed.
					hq.stopNode()
					appendEvent := func(stream string) {
						hq.appendReading(stream, "{}")
						advanceTime(2 * time.Second)
					}
					switch evidence {
					case "event before the cut":
						appendEvent("visible")
						isLinkUp.Store(false)
					case "event before hidden ones":
						site.settings.Store = filteredStatusStore{site.store}
						site.restartNode()
						advanceTime(2 * time.Second)
						appendEvent("visible")
						appendEvent("hidden")
						isLinkUp.Store(false)
					default:
						isLinkUp.Store(false)
						appendEvent("visible")
						site.restartNode()
					}
					advanceTime(10 * time.Minute)
					id := call(t, hq.CreateWant, api.CreateWantRequest{Partition: "site/a", TTL: api.Duration(time.Minute)}).ID
					advanceTime(age)
					isLinkUp.Store(true)
					advanceTime(time.Minute)
					hq.startNode()
					hq.awaitWant(id, expected)
					require.Equal(t, expected == api.WantSatisfied, len(site.readRuns()) == 1)
				})
			})
		}
	}
}
