package orchestrator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func TestTruncatedBlockersAndConsumersAreMarked(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("source/{n}"), newJob("part/{n}", "source/1"), newJob("total/{n}", fmt.Sprintf("part/{1..%d}", api.MaxBuildListLimit)))
		request := api.GetRequest{ID: site.createWant("site/total/1")}
		explanation := call(t, site.ExplainWant, request)
		require.Len(t, explanation.Blockers, maxBlockerCount)
		require.True(t, explanation.BlockersTruncated)

		site.startWorker("w", 500)
		site.awaitWant(request.ID, api.WantSatisfied)
		require.False(t, call(t, site.ExplainWant, request).BlockersTruncated)
		require.False(t, site.getPartition("site/source/1").ConsumersTruncated)
		site.build("site/part/0")
		source := site.getPartition("site/source/1")
		require.Len(t, source.Consumers, api.MaxBuildListLimit)
		require.True(t, source.ConsumersTruncated)
	})
}

func TestTruncatedWantIDsAndMessageOfARunAreMarked(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("a/{n}"))
		site.setBehavior(func(*model.RunScheduled) (time.Duration, model.RunOutcome) {
			return time.Second, model.NewRunFailure(model.ReasonLaunchFailed, "%s", strings.Repeat("x", model.MaxMessageBytes+1))
		})
		var wantID string
		for range 501 {
			wantID = site.createWant("site/a/1")
		}
		site.startWorker("w", 1)
		run := call(t, site.GetRun, api.GetRequest{ID: site.awaitWant(wantID, api.WantFailed).RunID})
		require.Len(t, run.WantIDs, 500)
		require.True(t, run.WantIDsTruncated)
		require.Len(t, run.Message, model.MaxMessageBytes)
		require.Contains(t, run.Message, "x [truncated]")
	})
}

func TestTruncatedPartitionsOfATaintAreMarked(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.stopNode()
		batch := model.NewBatch("site", "nonce")
		batch.CreateTaint("t", model.TaintCreated{Partition: "site/a/1"})
		_, err := site.store.Append(t.Context(), batch.Appends()...)
		require.NoError(t, err)
		const stepCount = 2
		instances := make([]api.Instance, api.MaxListedTaintPartitions/stepCount)
		for index := range instances {
			instances[index].Partition = fmt.Sprint(index)
		}
		data := model.Encode(model.TaintAdvanced{Instances: instances})
		for index := range stepCount + 1 {
			_, err = site.store.Append(t.Context(), api.StreamAppend{
				Stream: model.KindTaint.Stream("site", "t"), ExpectedVersion: api.StreamExists,
				Events: []api.NewEvent{{ID: fmt.Sprint(index), Type: model.TypeTaintAdvanced, Data: data}},
			})
			require.NoError(t, err)
			taint := call(t, site.GetTaint, api.GetRequest{ID: "t"})
			require.LessOrEqual(t, len(taint.Partitions), api.MaxListedTaintPartitions)
			require.Equal(t, index == stepCount, taint.PartitionsTruncated)
		}
	})
}
