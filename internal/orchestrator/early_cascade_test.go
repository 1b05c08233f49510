package orchestrator

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func TestScheduledConsumerOfAnEarlyInstanceOfAnotherRealmIsRebuilt(t *testing.T) {
	runWithSteppedClock(t, func(t *testing.T, site *testRealm, clock *steppedClock) {
		hq := startRealm(t, "hq")
		isLinkUp := linkRealms(hq, site)
		hq.startWorker("w", 4)
		site.startWorker("w", 4)
		site.applyJobs(newTickJob())
		hq.applyJobs(newTickJob("@site/tick/{time}"))
		clock.setOffset(30 * time.Minute)
		advanceTime(time.Minute)
		isLinkUp.Store(false)
		clock.setOffset(0)
		advanceTime(10 * time.Minute)
		const name = "hq/tick/2000-01-01T00:10"
		early := hq.getPartition(name)
		require.Equal(t, api.PartitionBuilt, early.State)
		isLinkUp.Store(true)
		advanceTime(time.Minute)
		current := hq.getPartition(name)
		require.Equal(t, api.PartitionBuilt, current.State)
		require.NotEqual(t, early.RunID, current.RunID)
		require.Equal(t, site.getPartition("site/tick/2000-01-01T00:10").RunID, current.Inputs[0].RunID)
		require.Equal(t, api.PartitionTainted, site.getPartition("site/tick/2000-01-01T00:30").State)
	})
}

func TestConsumerOfAnEarlyInstanceThatWasBuiltBeforeItsTickIsRebuilt(t *testing.T) {
	runWithSteppedClock(t, func(t *testing.T, site *testRealm, clock *steppedClock) {
		hq := startRealm(t, "hq")
		isLinkUp := linkRealms(hq, site)
		hq.startWorker("w", 4)
		site.startWorker("w", 4)
		site.applyJobs(newTickJob())
		hq.applyJobs(newTickJob("@site/tick/{time}"))
		clock.setOffset(30 * time.Minute)
		advanceTime(time.Minute)
		isLinkUp.Store(false)
		clock.setOffset(0)
		const past, future = "tick/2000-01-01T00:10", "tick/2000-01-01T00:25"
		hq.build("hq/" + past)
		hq.build("hq/" + future)
		advanceTime(10 * time.Minute)
		isLinkUp.Store(true)
		advanceTime(time.Minute)
		current := hq.getPartition("hq/" + past)
		require.Equal(t, api.PartitionBuilt, current.State)
		require.Equal(t, site.getPartition("site/"+past).RunID, current.Inputs[0].RunID)
		require.Equal(t, api.PartitionTainted, hq.getPartition("hq/"+future).State)
		require.Equal(t, api.PartitionTainted, site.getPartition("site/"+future).State)
	})
}

// deletedItemsStore has deleted the wants and runs that started up to the position floor.
type deletedItemsStore struct {
	api.Store
	floor api.Position
}

func (s deletedItemsStore) ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	if kind, _ := model.SplitStream(request.Stream); kind == model.KindWant || kind == model.KindRun {
		if page, _ := s.Store.ReadStream(ctx, api.ReadStreamRequest{Stream: request.Stream, Limit: 1}); len(page.Events) > 0 && page.Events[0].Position <= s.floor {
			return api.StreamPage{}, api.Errorf(api.CodeEventsDeleted, "stream %q is deleted", request.Stream)
		}
	}
	return s.Store.ReadStream(ctx, request)
}

func TestInputsOfEarlyTicksWhoseWantsAreDeletedAreTainted(t *testing.T) {
	runWithSteppedClock(t, func(t *testing.T, site *testRealm, clock *steppedClock) {
		start := time.Now()
		clock.applyTickJobs()
		site.startWorker("w", 8)
		advanceTime(time.Minute)
		clock.setOffset(30 * time.Minute)
		advanceTime(time.Minute)
		site.settings.Store = deletedItemsStore{clock, api.Position(site.countEvents())}
		site.restartNode()
		advanceTime(time.Minute)
		clock.setOffset(0)
		advanceTime(time.Minute)
		require.Equal(t, api.PartitionTainted, site.getPartition("site/input/2000-01-01T00:20").State)
		advanceTime(40 * time.Minute)
		clock.requireTimelyBuilds(start)
	})
}
