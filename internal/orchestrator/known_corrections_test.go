package orchestrator

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// truncatedStreamStore has deleted the events of the streams of kind up to the position floor, except the first and the last keptCount of each.
type truncatedStreamStore struct {
	api.Store
	kind      model.Kind
	floor     api.Position
	keptCount api.Version
}

func (s truncatedStreamStore) ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	page, err := s.Store.ReadStream(ctx, request)
	if kind, _ := model.SplitStream(request.Stream); kind == s.kind && len(page.Events) > 0 {
		if first := page.Events[0]; first.Position <= s.floor && first.Version > 0 && first.Version <= page.LastVersion-s.keptCount {
			return api.StreamPage{}, api.Errorf(api.CodeEventsDeleted, "version %d of stream %q is deleted", first.Version, request.Stream)
		}
	}
	return page, err
}

// correctClockAfterDeletion fires the ticks of 30 minutes early, deletes all but two of the later events of each stream of kind, and corrects the clock.
func correctClockAfterDeletion(site *testRealm, clock *steppedClock, kind model.Kind) {
	advanceTime(time.Minute)
	clock.setOffset(30 * time.Minute)
	advanceTime(time.Minute)
	site.settings.Store = truncatedStreamStore{clock, kind, api.Position(site.countEvents()), 2}
	site.restartNode()
	advanceTime(time.Minute)
	clock.setOffset(0)
	advanceTime(time.Minute)
}

func TestKnownIssueInputOfAnEarlyTickWhoseRecordIsDeletedIsTainted(t *testing.T) {
	runWithSteppedClock(t, func(t *testing.T, site *testRealm, clock *steppedClock) {
		clock.applyTickJobs()
		site.startWorker("w", 8)
		correctClockAfterDeletion(site, clock, model.KindSchedule)
		require.Equal(t, api.PartitionTainted, site.getPartition("site/input/2000-01-01T00:30").State)
		knownissue.ExpectFailure(t, site.getPartition("site/input/2000-01-01T00:15").State == api.PartitionTainted, "the retraction finds the early ticks only in the schedule's stream")
	})
}

func TestKnownIssueRemoteInputOfAnEarlyTickWhoseRequestIsDeletedIsTainted(t *testing.T) {
	runWithSteppedClock(t, func(t *testing.T, site *testRealm, clock *steppedClock) {
		hq := startRealm(t, "hq")
		linkRealms(hq, site)
		hq.applyJobs(newJob("input/{time}"))
		site.applyJobs(newTickJob("@hq/input/{time}"))
		hq.startWorker("w", 8)
		site.startWorker("w", 8)
		correctClockAfterDeletion(site, clock, model.KindOutbox)
		require.Equal(t, api.PartitionTainted, site.getPartition("site/tick/2000-01-01T00:15").State)
		// The order of the requests varies, but not all six can be among those kept.
		taintedCount := 0
		for minute := 5; minute <= 30; minute += 5 {
			if hq.getPartition(fmt.Sprintf("hq/input/2000-01-01T00:%02d", minute)).State == api.PartitionTainted {
				taintedCount++
			}
		}
		knownissue.ExpectFailure(t, taintedCount == 6, "the retraction finds the early requests only in the outbox")
	})
}

func TestKnownIssueFailedWantIsCountedForAnHourAfterAStepBackOfTheClock(t *testing.T) {
	runWithSteppedClock(t, func(t *testing.T, site *testRealm, clock *steppedClock) {
		countFailedWants := func() int {
			summary, err := site.SummarizeState(t.Context())
			require.NoError(t, err)
			return summary.FailedWantCount
		}
		clock.setOffset(year)
		site.applyJobs(newJob("a"))
		clock.setOffset(0)
		advanceTime(time.Minute)
		site.awaitWant(call(t, site.CreateWant, api.CreateWantRequest{Partition: "site/a", TTL: api.Duration(time.Minute)}).ID, api.WantExpired)
		require.Equal(t, 1, countFailedWants())
		advanceTime(failureReportPeriod + time.Minute)
		knownissue.ExpectFailure(t, countFailedWants() == 0, "the failure has only its commit time, which stays ahead of the clock")
	})
}

func TestKnownIssueWantDirectlyAfterTheUndoOfARetirementGetsAnInstanceWithThatRealm(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq := startRealm(t, "hq")
		store := &retiredMirrorStore{Store: hq.store, realm: "site-2"}
		hq.settings.Store = closedSiteStore{store}
		hq.restartNode()
		for _, realm := range []*testRealm{site, startRealm(t, "site-2")} {
			realm.applyJobs(newJob("forecast"))
			realm.startWorker("w", 1)
			linkRealms(hq, realm)
		}
		hq.applyJobs(newJob("report", "@site*/forecast"))
		hq.startWorker("w", 1)
		store.isRetired.Store(true)
		advanceTime(time.Second)
		partial := hq.build("hq/report")
		require.Len(t, hq.getPartition("hq/report").Inputs, 1)
		advanceTime(time.Second)
		store.isRetired.Store(false)
		want := hq.build("hq/report")
		hq.requireIdle()
		require.Len(t, hq.getPartition("hq/report").Inputs, 2)
		knownissue.ExpectFailure(t, want.RunID != partial.RunID, "the scheduler reads the retirements only at its next poll, and no want waits for the scan that follows")
	})
}
