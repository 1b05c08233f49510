package orchestrator

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func TestWantsOfOptionalInputsEndOnlyWithTheirCanceledBackfill(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
		unserved := newJob("unserved/{n}")
		unserved.Labels = []string{"absent"}
		report := newJob("report/{n}")
		report.OptionalInputs = []string{"unserved/{n}", "@site/unserved/{n}", "unserved/shared"}
		report.OptionalAfter = api.Duration(time.Second)
		site.applyJobs(unserved)
		hq.applyJobs(unserved, report, newJob("summary/{n}", "report/{n}"))
		hq.startWorker("large", 20)
		listRequestedInputs := func() (partitions []string) {
			advanceTime(10 * time.Second)
			request := api.BuildListRequest{State: api.StateActive, Source: model.SourceOptional}
			for _, want := range call(t, hq.ListWants, request).Wants {
				partitions = append(partitions, want.Partition)
			}
			return partitions
		}

		hq.setJobDuration(time.Hour)
		call(t, hq.CreateBackfill, api.CreateBackfillRequest{ID: "canceled", Partition: "hq/summary/{1..5}"})
		require.Subset(t, listRequestedInputs(), []string{"hq/unserved/5", "site/unserved/5", "hq/unserved/shared"})
		hq.setJobDuration(time.Second)
		call(t, hq.CreateBackfill, api.CreateBackfillRequest{ID: "kept", Partition: "hq/summary/6"})
		require.Equal(t, api.BackfillSucceeded, call(t, hq.GetBackfill, api.GetRequest{ID: "kept", Wait: true}).State)

		call(t, hq.CancelBackfill, api.CancelRequest{ID: "canceled"})
		require.ElementsMatch(t, []string{"hq/unserved/6", "site/unserved/6", "hq/unserved/shared"}, listRequestedInputs())
		require.Len(t, call(t, site.ListWants, api.BuildListRequest{State: api.StateActive}).Wants, 1)
		hq.startWorker("late", 1, "absent")
		site.startWorker("late", 1, "absent")
	})
}
