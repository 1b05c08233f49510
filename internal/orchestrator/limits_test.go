package orchestrator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func TestOpenWantLimitRefusesOnlyNewRequests(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("a/{n}"))
		accepted := api.CreateWantRequest{ID: "accepted", Partition: "site/a/1"}
		call(t, site.CreateWant, accepted)
		// Without a scheduler nothing examines the wants that fill the state.
		site.stopNode()
		require.NoError(t, site.fold.withState(t.Context(), func(state *model.State) {
			for index := range model.MaxOpenWants - 1 {
				state.Wants[fmt.Sprint(index)] = nil
			}
		}))
		excess := api.CreateWantRequest{ID: "excess", Partition: "site/a/2"}
		requireRefusal(t, site.CreateWant, excess, api.CodeOverloaded, "200000 open wants")
		requireRefusal(t, site.GetWant, api.GetRequest{ID: excess.ID}, api.CodeNotFound, excess.ID)
		require.Equal(t, api.WantPending, call(t, site.CreateWant, accepted).State)

		call(t, site.CancelWant, api.CancelRequest{ID: accepted.ID})
		require.Equal(t, api.WantPending, call(t, site.CreateWant, excess).State)
	})
}

func TestWantsOfAnotherRealmFailAtTheOpenWantLimit(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq := startRealm(t, "hq")
		isLinkUp := linkRealms(hq, site)
		site.applyJobs(newJob("a/{n}"))
		advanceTime(time.Second)
		isLinkUp.Store(false)
		require.NoError(t, site.fold.withState(t.Context(), func(state *model.State) {
			unexamined := &model.Want{}
			for index := range model.MaxOpenWants - 1 {
				state.Wants[fmt.Sprint(index)] = unexamined
			}
		}))
		accepted, excess := hq.createWant("site/a/1"), hq.createWant("site/a/2")
		isLinkUp.Store(true)
		require.Contains(t, hq.awaitWant(excess, api.WantFailed).Message, "200000 open wants")
		require.Equal(t, api.WantPending, hq.getWant(accepted).State)

		call(t, hq.CancelWant, api.CancelRequest{ID: accepted})
		hq.awaitWant(accepted, api.WantCanceled)
		site.startWorker("w", 1)
		hq.build("site/a/2")
	})
}

func TestStateDoesNotGrowWithDeletedJobsOrStoppedWorkers(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		job := newJob("a/{n}")
		job.Schedule = &api.Schedule{Cron: "@daily", Partition: "a/%d"}
		site.applyJobs(job)
		call(t, site.DeleteJob, api.JobRequest{Name: job.Name})

		site.startWorker("ready", 1)
		batch, process := model.NewBatch("site", "workers"), model.WorkerProcess{Nonce: "nonce"}
		for index := range model.MaxInactiveWorkers + 10 {
			batch.AddWorkerEvent(fmt.Sprint(index), model.TypeWorkerRegistered, model.WorkerRegistered{WorkerProcess: process, Slots: 1})
			if index == 0 {
				batch.AddWorkerEvent("0", model.TypeWorkerDrained, model.Empty{})
			}
			batch.AddWorkerEvent(fmt.Sprint(index), model.TypeWorkerStopped, process)
		}
		_, err := site.store.Append(t.Context(), batch.Appends()...)
		require.NoError(t, err)
		require.NoError(t, site.fold.withState(t.Context(), func(state *model.State) {
			require.Equal(t, model.MaxInactiveWorkers+2, len(state.Workers))
			require.NotNil(t, state.Workers["ready"])
			require.True(t, state.Workers["0"].Draining)
			require.Nil(t, state.Workers["9"])
			require.Empty(t, state.LastTicks)
		}))
	})
}

func TestOpenBackfillsAndTaintsAreLimited(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("a/{n}"))
		site.stopNode()
		batch := model.NewBatch("site", "requests")
		for index := range model.MaxOpenBackfills {
			batch.CreateBackfill(fmt.Sprint(index), model.BackfillCreated{Partition: "site/a/1"})
		}
		for index := range model.MaxOpenTaints {
			batch.CreateTaint(fmt.Sprint(index), model.TaintCreated{Partition: "site/a/1"})
		}
		_, err := site.store.Append(t.Context(), batch.Appends()...)
		require.NoError(t, err)
		requireRefusal(t, site.CreateBackfill, api.CreateBackfillRequest{Partition: "site/a/1"}, api.CodeOverloaded, "1000 open backfills")
		requireRefusal(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/a/1"}, api.CodeOverloaded, "2000 open taints")
	})
}

func TestBackfillsOfAnotherRealmFailAtTheOpenBackfillLimit(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq := startRealm(t, "hq")
		site.applyJobs(newJob("a/{n}"))
		batch := model.NewBatch("hq", "requests")
		for index := range model.MaxOpenBackfills + 1 {
			batch.CreateBackfill(fmt.Sprint(index), model.BackfillCreated{Partition: fmt.Sprint("site/a/", index)})
		}
		_, err := hq.store.Append(t.Context(), batch.Appends()...)
		require.NoError(t, err)
		linkRealms(hq, site)
		excess := call(t, hq.GetBackfill, api.GetRequest{ID: fmt.Sprint(model.MaxOpenBackfills), Wait: true})
		require.Equal(t, api.BackfillFailed, excess.State)
		require.Contains(t, excess.Message, "1000 open backfills")
		require.Equal(t, api.BackfillRunning, call(t, hq.GetBackfill, api.GetRequest{ID: fmt.Sprint(model.MaxOpenBackfills - 1)}).State)
	})
}

func TestBackfillsOfAnotherRealmLeaveRoomForThoseOfOtherRequesters(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq, other := startRealm(t, "hq"), startRealm(t, "other")
		site.applyJobs(newJob("a/{n}"))
		batch := model.NewBatch("hq", "requests")
		for index := range model.MaxOpenBackfills {
			batch.CreateBackfill(fmt.Sprint(index), model.BackfillCreated{Partition: fmt.Sprint("site/a/", index)})
		}
		_, err := hq.store.Append(t.Context(), batch.Appends()...)
		require.NoError(t, err)
		linkRealms(hq, site)
		linkRealms(other, site)
		advanceTime(2 * time.Second)
		call(t, site.CreateBackfill, api.CreateBackfillRequest{Partition: "site/a/local"})
		for requester, expected := range map[*testRealm]api.BackfillState{other: api.BackfillRunning, hq: api.BackfillFailed} {
			id := call(t, requester.CreateBackfill, api.CreateBackfillRequest{Partition: "site/a/remote"}).ID
			advanceTime(time.Second)
			backfill := call(t, requester.GetBackfill, api.GetRequest{ID: id})
			require.Equal(t, expected, backfill.State)
			require.False(t, backfill.PendingDelivery)
		}
	})
}
