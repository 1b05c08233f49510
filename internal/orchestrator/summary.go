package orchestrator

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

const (
	failureReportPeriod = time.Hour
	overdueWantAge      = 24 * time.Hour
)

// Summary counts the local realm's current builds, for monitoring.
type Summary struct {
	WantCount, RunCount, BackfillCount int
	// RetryingCount counts the partitions that have a failed run and are still being built.
	RetryingCount int
	OldestWantAge time.Duration
	// FailedWantCount counts the wants that failed or expired within failureReportPeriod, up to api.MaxCountedFailedWants.
	FailedWantCount, OverdueWantCount int
	// WorkerCounts counts a drained worker as draining.
	WorkerCounts map[api.WorkerState]int
}

// SummarizeState returns the Summary at the end of this node's log. It needs no majority.
func (o *Orchestrator) SummarizeState(ctx context.Context) (Summary, error) {
	summary, now := Summary{WorkerCounts: map[api.WorkerState]int{}}, o.config.Now()
	var stepBackPosition api.Position
	err := o.fold.withState(ctx, func(state *model.State) {
		stepBackPosition = state.Timeline.StepBackPosition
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
	summary.FailedWantCount, err = o.countRecentFailures(ctx, now, stepBackPosition)
	return summary, err
}

// countRecentFailures counts the wants that have failed or expired within failureReportPeriod before now, on the realm
// clock. A failure before the last step back of that clock, at stepBackPosition, is no later than the end of that step.
func (o *Orchestrator) countRecentFailures(ctx context.Context, now time.Time, stepBackPosition api.Position) (count int, _ error) {
	since := now.Add(-failureReportPeriod)
	// A commit time is never behind the realm clock, so the filter omits no recent failure.
	failures, err := o.config.Store.ReadEvents(ctx, api.ReadEventsRequest{
		Realm: o.config.Realm, Backward: true, Stale: true, Limit: api.MaxCountedFailedWants,
		Filter: api.Filter{Types: []string{model.TypeWantFailed, model.TypeWantExpired}, Since: since},
	})
	readStepBack := sync.OnceValues(func() (model.ClockStepped, error) { return o.readClockStep(ctx, stepBackPosition) })
	for _, failure := range failures.Events {
		ended, _ := model.Decode[model.WantEnded](failure) // A malformed event has only its commit time.
		endedAt := cmp.Or(ended.RealmTime, failure.Time)
		if failure.Position < stepBackPosition {
			step, err := readStepBack()
			if err != nil {
				return 0, err
			}
			endedAt = slices.MinFunc([]time.Time{endedAt, step.To}, time.Time.Compare)
		}
		if strings.HasPrefix(failure.Stream, model.StreamPrefix(o.config.Realm)) && !endedAt.Before(since) {
			count++
		}
	}
	return count, err
}

// readClockStep returns the step that the local log has at position.
func (o *Orchestrator) readClockStep(ctx context.Context, position api.Position) (model.ClockStepped, error) {
	page, err := o.config.Store.ReadEvents(ctx, api.ReadEventsRequest{
		Realm: o.config.Realm, After: api.Cursor(position - 1), History: api.CurrentHistory, Stale: true, Limit: 1,
	})
	if len(page.Events) == 0 {
		return model.ClockStepped{}, err
	}
	return model.Decode[model.ClockStepped](page.Events[0])
}
