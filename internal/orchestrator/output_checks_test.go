package orchestrator

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// testHistoryStream stands for the history stream, to which no client can append.
const testHistoryStream = "site/history"

// historyStore reads testHistoryStream instead of the history stream.
type historyStore struct{ api.Store }

func (s historyStore) ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	if request.Stream == model.HistoryStream("site") {
		request.Stream = testHistoryStream
	}
	return s.Store.ReadStream(ctx, request)
}

// buildChunkedOutputs makes every run write chunks, and passes their checks to verifyOutput.
func (r *testRealm) buildChunkedOutputs(verifyOutput func(model.Input) error) {
	r.settings.VerifyOutput = func(_ context.Context, input model.Input) error { return verifyOutput(input) }
	r.settings.Store = historyStore{r.store}
	r.recordNewHistory()
	r.restartNode()
	hash := strings.Repeat("0", 64)
	r.setBehavior(func(*model.RunScheduled) (time.Duration, model.RunOutcome) {
		return time.Minute, model.RunOutcome{State: api.RunSucceeded, Output: &api.Output{URI: api.ChunkTree{Root: hash}.FormatURI(hash)}}
	})
	r.startWorker("worker", 4)
}

// recordNewHistory appends the event with which a history starts.
func (r *testRealm) recordNewHistory() {
	r.appendRaw(testHistoryStream, api.NewEvent{Type: "RealmRestored", Data: []byte("{}")})
}

func TestOutputThatANewHistoryLacksIsRebuiltForAWant(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		var isReachable atomic.Bool
		var checkCount atomic.Int64
		site.buildChunkedOutputs(func(input model.Input) error {
			checkCount.Add(1)
			switch {
			case !isReachable.Load():
				return api.Errorf(api.CodeUnavailable, "two nodes do not answer")
			case input.Partition == "site/model/kept":
				return nil
			}
			return api.Errorf(api.CodeNotFound, "the realm lacks a chunk")
		})
		site.applyJobs(newJob("model/{name}"), newJob("report/{name}", "model/{name}"))
		kept, lost := site.build("site/model/kept"), site.build("site/model/lost")
		site.build("site/report/lost")
		require.Zero(t, checkCount.Load(), "the outputs of the current history need no check")

		site.recordNewHistory()
		keptID, lostID := site.createWant("site/model/kept"), site.createWant("site/model/lost")
		advanceTime(10 * time.Minute)
		for _, id := range []string{keptID, lostID} {
			require.False(t, site.getWant(id).State.IsTerminal(), "the result of the check is unknown")
		}

		isReachable.Store(true)
		require.Equal(t, kept.RunID, site.awaitWant(keptID, api.WantSatisfied).RunID)
		require.NotEqual(t, lost.RunID, site.awaitWant(lostID, api.WantSatisfied).RunID)
		advanceTime(10 * time.Minute)
		site.requireIdle()
		for partition, runCount := range map[string]int{"site/model/kept": 1, "site/model/lost": 2, "site/report/lost": 2} {
			site.requireRunCount(partition, runCount)
		}
	})
}

func TestOutputOfARunThatSpansTwoHistoriesIsChecked(t *testing.T) {
	runInVirtualTime(t, func(_ *testing.T, site *testRealm) {
		site.buildChunkedOutputs(func(model.Input) error { return api.Errorf(api.CodeNotFound, "the realm lacks a chunk") })
		site.applyJobs(newJob("model"))
		id := site.createWant("site/model")
		advanceTime(30 * time.Second)
		site.recordNewHistory()
		site.awaitWant(id, api.WantSatisfied)
		site.requireRunCount("site/model", 2)
	})
}

func TestOverdueWantWaitsForTheCheckOfAnOutputThatWasBuiltInTime(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.buildChunkedOutputs(func(input model.Input) error {
			time.Sleep(time.Second)
			if input.Partition == "site/model/kept" {
				return nil
			}
			return api.Errorf(api.CodeNotFound, "the realm lacks a chunk")
		})
		site.applyJobs(newJob("model/{name}"))
		expectedStates := map[string]api.WantState{"kept": api.WantSatisfied, "lost": api.WantExpired}
		for name := range expectedStates {
			site.build("site/model/" + name)
		}
		site.stopNode()
		for name := range expectedStates {
			call(t, site.CreateWant, api.CreateWantRequest{ID: name, Partition: "site/model/" + name, TTL: api.Duration(time.Minute)})
		}
		site.recordNewHistory()
		advanceTime(5 * time.Minute)
		site.startNode()
		for name, expected := range expectedStates {
			site.awaitWant(name, expected)
		}
	})
}

func TestOutputThatAPromotionHasLostIsRebuiltWithoutAWant(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		var checkCount atomic.Int64
		site.buildChunkedOutputs(func(input model.Input) error {
			checkCount.Add(1)
			if input.Partition == "site/model/lost" {
				return api.Errorf(api.CodeNotFound, "the realm lacks a chunk")
			}
			return nil
		})
		site.applyJobs(newJob("model/{name}"))
		site.build("site/model/kept")
		site.build("site/model/lost")
		start := api.NewEvent{ID: history.PromotionIDPrefix + "first", Type: "RealmRestored", Data: []byte("{}")}
		_, err := site.store.Append(t.Context(), api.StreamAppend{Stream: testHistoryStream, ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{start}})
		require.NoError(t, err)
		// The second leader finds the pass complete.
		for range 2 {
			site.restartNode()
			advanceTime(10 * time.Minute)
			site.requireRunCount("site/model/kept", 1)
			site.requireRunCount("site/model/lost", 2)
			require.EqualValues(t, 2, checkCount.Load())
		}
	})
}

func TestWantOfAClientIsNotSatisfiedByAnOutputThatTheNodesHaveLost(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		var isLost atomic.Bool
		site.buildChunkedOutputs(func(model.Input) error {
			if isLost.Load() {
				return api.Errorf(api.CodeNotFound, "the realm lacks a chunk")
			}
			return nil
		})
		site.applyJobs(newJob("model"))
		first := site.build("site/model")
		require.Equal(t, first.RunID, site.build("site/model").RunID)
		isLost.Store(true)
		require.NotEqual(t, first.RunID, site.build("site/model").RunID)
	})
}

func TestPartitionWhoseOutputARestoreHasLostIsMissing(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		var isReachable atomic.Bool
		var checkCount atomic.Int64
		site.buildChunkedOutputs(func(input model.Input) error {
			checkCount.Add(1)
			switch {
			case !isReachable.Load():
				time.Sleep(time.Minute)
				return api.Errorf(api.CodeUnavailable, "two nodes do not answer")
			case input.Partition == "site/model/kept":
				return nil
			}
			return api.Errorf(api.CodeNotFound, "the realm lacks a chunk")
		})
		site.applyJobs(newJob("model/{name}"), newJob("report", "model/lost"))
		site.build("site/model/kept")
		site.build("site/report")
		listModels := func() []api.Partition {
			return call(t, site.ListPartitions, api.BuildListRequest{PartitionPrefix: "site/model/"}).Partitions
		}
		require.Len(t, listModels(), 2)
		require.Zero(t, checkCount.Load(), "the outputs of the current history need no check")

		site.recordNewHistory()
		start := time.Now()
		for _, listed := range listModels() {
			require.True(t, listed.Unconfirmed, listed.Partition)
		}
		require.Equal(t, outputCheckTimeout, time.Since(start))

		advanceTime(10 * time.Minute)
		isReachable.Store(true)
		checkCount.Store(0)
		for range 2 {
			models := listModels()
			require.Equal(t, []any{api.PartitionBuilt, false, api.PartitionMissing}, []any{models[0].State, models[0].Unconfirmed, models[1].State})
		}
		require.EqualValues(t, 2, checkCount.Load())
		require.Nil(t, site.getPartition("site/model/lost").Output)
		site.requireRunCount("site/model/lost", 1)

		site.build("site/model/lost")
		require.Equal(t, api.PartitionBuilt, site.getPartition("site/model/lost").State)
	})
}
