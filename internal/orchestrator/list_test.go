package orchestrator

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// collectPartitions returns the partitions of all pages of a list.
func collectPartitions[List any](t *testing.T, method func(context.Context, api.BuildListRequest) (List, error), request api.BuildListRequest) (names []string) {
	for hasMore := true; hasMore; hasMore = request.After != "" {
		page, err := model.Decode[struct {
			Wants, Runs []api.Instance
			Next        string
		}](api.Event{NewEvent: api.NewEvent{Data: model.Encode(call(t, method, request))}})
		require.NoError(t, err)
		for _, item := range append(page.Wants, page.Runs...) {
			names = append(names, item.Partition)
		}
		request.After = page.Next
	}
	return names
}

func TestListsByStateDoNotReadTheHistory(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
		const backfillCount, backfillSize = 4, 700
		failing := newJob("failed/{n}")
		failing.MaxAttempts = 1
		site.applyJobs(newJob("a/{n}"), newJob("active/{n}"), failing)
		site.startWorker("large", 300)
		site.setBehavior(func(run *model.RunScheduled) (time.Duration, model.RunOutcome) {
			switch {
			case strings.Contains(run.Partition, "active"):
				return 50 * time.Second, success
			case strings.Contains(run.Partition, "failed"):
				return 0, model.NewRunFailure(model.ReasonExitStatus, "exit status 1")
			}
			return 100 * time.Millisecond, success
		})
		expected := make(map[string][]string)
		for index := range backfillCount + 1 {
			if index > 0 {
				id := call(t, site.CreateBackfill, api.CreateBackfillRequest{Partition: fmt.Sprintf("site/a/%d-{1..%d}", index, backfillSize)}).ID
				call(t, site.GetBackfill, api.GetRequest{ID: id, Wait: true})
			}
			for _, state := range []string{api.StateActive, "failed"} {
				expected[state] = slices.Insert(expected[state], 0, fmt.Sprintf("site/%s/%d", state, index))
				site.createWant(expected[state][0])
			}
			advanceTime(5 * time.Second)
		}
		for _, reader := range []*testRealm{hq, site} {
			readCount := reader.countReads()
			for state, names := range expected {
				request := api.BuildListRequest{Realm: "site", State: state, Limit: 2}
				require.Equal(t, names, collectPartitions(t, reader.ListWants, request))
				require.Equal(t, names, slices.Compact(collectPartitions(t, reader.ListRuns, request)))
			}
			t.Log(readCount.Load(), "reads")
			require.Less(t, int(readCount.Load()), backfillSize*3/2)
		}
	})
}
