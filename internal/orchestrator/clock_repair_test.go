package orchestrator

import (
	"context"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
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

func TestInputOfAnEarlyTickWhoseRecordIsDeletedIsTainted(t *testing.T) {
	runWithSteppedClock(t, func(t *testing.T, site *testRealm, clock *steppedClock) {
		clock.applyTickJobs()
		site.startWorker("w", 8)
		correctClockAfterDeletion(site, clock, model.KindSchedule)
		require.Equal(t, api.PartitionTainted, site.getPartition("site/input/2000-01-01T00:30").State)
		require.Equal(t, api.PartitionTainted, site.getPartition("site/input/2000-01-01T00:15").State)
	})
}

func TestRemoteInputOfAnEarlyTickWhoseRequestIsDeletedIsTainted(t *testing.T) {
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
		require.Equal(t, 6, taintedCount)
	})
}

func TestWantDirectlyAfterTheUndoOfARetirementGetsAnInstanceWithThatRealm(t *testing.T) {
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
		require.NotEqual(t, partial.RunID, want.RunID)
	})
}

func TestCorrectionOfAClockKeepsWhatNoEarlyTickHasCaused(t *testing.T) {
	runWithLinkedClocks(t, func(t *testing.T, c linkedClocks) {
		other := startRealm(t, "other")
		linkRealms(c.hq, other)
		c.hq.applyJobs(newJob("manual/{time}", "@site/input/{time}"))
		c.hqClock.setOffset(time.Hour)
		advanceTime(time.Minute)
		kept := []api.Want{c.hq.build("hq/manual/1999-01-01T00:00"), c.site.build("site/rollup/1999-01-02T00:00")}
		c.hqClock.setOffset(0)
		advanceTime(time.Minute)
		for _, want := range kept {
			current := c.hq.getPartition(want.Partition)
			require.Equal(t, []any{api.PartitionBuilt, want.RunID}, []any{current.State, current.RunID}, want.Partition)
		}
		require.Equal(t, api.PartitionTainted, c.site.getPartition("site/input/2000-01-01T00:30").State)
		require.Empty(t, call(t, other.ListTaints, api.BuildListRequest{}).Taints, "a realm without a request gets no taint")
	})
}

func TestRangeOfTicksReachesOnlyWhatItsSenderHasRequested(t *testing.T) {
	runWithLinkedClocks(t, func(t *testing.T, c linkedClocks) {
		advanceTime(5 * time.Minute)
		expected := c.hq.getPartition("hq/tick/2000-01-01T00:05")
		require.Equal(t, api.PartitionBuilt, expected.State)
		batch := model.NewBatch("site", "forged")
		everything := &model.TickRange{End: math.MaxInt32}
		batch.CreateTaint(model.ConfirmationIDPrefix+"forged", model.TaintCreated{Partition: "hq/realmlog-confirmation", Ticks: everything, NoRebuild: true})
		_, err := c.site.store.Append(t.Context(), batch.Appends()...)
		require.NoError(t, err)
		advanceTime(time.Minute)
		require.Len(t, call(t, c.hq.ListTaints, api.BuildListRequest{State: string(api.TaintApplied)}).Taints, 1)
		require.Equal(t, expected, c.hq.getPartition(expected.Partition))
	})
}
