package worker

import (
	"context"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// maxClockEvents exceeds the count of lease clock events in one lease timeout.
const maxClockEvents = 256

// wasStoreUnavailable reports whether the lease has lapsed because the realm accepted no appends. Then the
// scheduler could not advance the lease clock either. If it could, the cause is this worker, its link or the job.
func (e *execution) wasStoreUnavailable(ctx context.Context) bool {
	var renewalPosition api.Position
	e.withLock(func() { renewalPosition = e.renewalPosition })
	request := api.ReadStreamRequest{Stream: model.ClockStream(e.realm), Backward: true, Limit: maxClockEvents}
	page, err := retryCall(ctx, func() (api.StreamPage, error) { return e.Store.ReadStream(ctx, request) })
	if err != nil {
		return api.CodeOf(err) == api.CodeNotFound
	}
	var elapsed time.Duration
	for _, event := range page.Events {
		if advanced, err := model.Decode[model.LeaseClockAdvanced](event); err == nil && event.Position > renewalPosition {
			elapsed += time.Duration(advanced.Elapsed)
		}
	}
	// Without an outage, the clock has advanced by 9/10 of the timeout, less at most one tick of 1/15.
	return elapsed < time.Duration(e.scheduled.LeaseTimeout)*3/4
}
