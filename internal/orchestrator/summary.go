package orchestrator

import (
	"context"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// Summary counts the local realm's builds that have not ended, for monitoring.
type Summary struct {
	WantCount, RunCount, BackfillCount int
	// RetryingCount counts the partitions that have a failed attempt and are still being built.
	RetryingCount int
	OldestWantAge time.Duration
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
		}
		for _, target := range state.Targets {
			if target.FailedAttempts > 0 {
				summary.RetryingCount++
			}
		}
		for _, worker := range state.Workers {
			if worker.State == api.WorkerReady && worker.Draining {
				summary.WorkerCounts[api.WorkerDraining]++
			} else {
				summary.WorkerCounts[worker.State]++
			}
		}
	})
	return summary, err
}
