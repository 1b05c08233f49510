package orchestrator

import (
	"context"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

const (
	failureReportPeriod = time.Hour
	overdueWantAge      = 24 * time.Hour
	maxCountedFailures  = 100
)

// Summary counts the local realm's current builds, for monitoring.
type Summary struct {
	WantCount, RunCount, BackfillCount int
	// RetryingCount counts the partitions that have a failed run and are still being built.
	RetryingCount int
	OldestWantAge time.Duration
	// FailedWantCount counts the wants that failed or expired within failureReportPeriod, up to maxCountedFailures.
	FailedWantCount, OverdueWantCount int
	// WorkerCounts counts a drained worker as draining.
	WorkerCounts map[api.WorkerState]int
}

// SummarizeState returns the Summary at the end of this node's log. It needs no majority.
func (o *Orchestrator) SummarizeState(ctx context.Context) (Summary, error) {
	summary, now := Summary{WorkerCounts: map[api.WorkerState]int{}}, o.config.Now()
	err := o.fold.withState(ctx, func(state *model.State) {
		summary.WantCount, summary.RunCount, summary.BackfillCount = len(state.Wants), len(state.Runs), len(state.Backfills)
		for _, want := range state.Wants {
			summary.OldestWantAge = max(summary.OldestWantAge, now.Sub(want.CreatedAt))
			if now.Sub(want.CreatedAt) > overdueWantAge {
				summary.OverdueWantCount++
			}
		}
		for _, target := range state.Targets {
			if len(target.Failures) > 0 {
				summary.RetryingCount++
			}
		}
		for _, worker := range state.Workers {
			summary.WorkerCounts[classifyWorker(worker, worker.IsQuarantined())]++
		}
	})
	if err != nil {
		return summary, err
	}
	failures, err := o.config.Store.ReadEvents(ctx, api.ReadEventsRequest{
		Realm: o.config.Realm, Backward: true, Stale: true, Limit: maxCountedFailures,
		Filter: api.Filter{Types: []string{model.TypeWantFailed, model.TypeWantExpired}, Since: now.Add(-failureReportPeriod)},
	})
	for _, failure := range failures.Events {
		if strings.HasPrefix(failure.Stream, o.config.Realm+"/build/") {
			summary.FailedWantCount++
		}
	}
	return summary, err
}
