package worker

import (
	"context"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/worker/supervisor"
)

// maxClockEvents exceeds the count of lease clock events in one lease timeout.
const maxClockEvents = 256

// minOutage exceeds the time that the lease clock loses through the latency of its own commits.
const minOutage = time.Second

// wasStoreUnavailable reports whether the lease has lapsed because the realm accepted no appends. Then the
// scheduler could not advance the lease clock either. If it could, the cause is this worker, its link or the job.
func (e *execution) wasStoreUnavailable(ctx context.Context) bool {
	var renewalPosition api.Position
	e.withLock(func() { renewalPosition = e.renewalPosition })
	_, page, err := e.readClockEvents(ctx, maxClockEvents)
	if err != nil {
		return api.CodeOf(err) == api.CodeNotFound
	}
	// Without an outage, the clock has advanced by 9/10 of the timeout, less at most one tick of 1/15.
	return sumClockEvents(page.Events, renewalPosition) < time.Duration(e.scheduled.LeaseTimeout)*3/4
}

// measureOutage returns for how long the lease clock has stood still since scheduled, the first event of the run.
// It waits for the clock's next event, which follows the end of an outage. Commit times stand still
// after a step back of the realm clock, so it also counts from preparationStart, a reading of supervisor.Now.
func (e *execution) measureOutage(ctx context.Context, scheduled api.Event, preparationStart time.Duration) (outage time.Duration) {
	stream, page, err := e.readClockEvents(ctx, api.MaxPageEvents)
	if api.CodeOf(err) == api.CodeNotFound {
		page, err = api.StreamPage{LastVersion: api.NoStream}, nil
	}
	events := slices.DeleteFunc(page.Events, func(event api.Event) bool { return event.Position < scheduled.Position })
	start := scheduled.Time
	isTruncated := len(events) == api.MaxPageEvents
	if isTruncated {
		start = events[len(events)-1].Time
	}
	request := api.ReadStreamRequest{Stream: stream, From: new(page.LastVersion + 1), History: api.CurrentHistory, Limit: 1, Wait: true}
	for page.Events = nil; err == nil && len(page.Events) == 0 && !page.Sealed; {
		page, err = retryCall(ctx, func() (api.StreamPage, error) { return e.Store.ReadStream(ctx, request) })
	}
	if len(page.Events) == 0 {
		return 0
	}
	elapsed := page.Events[0].Time.Sub(start)
	if !isTruncated {
		elapsed = max(elapsed, supervisor.Now()-preparationStart)
	}
	return elapsed - sumClockEvents(append(events, page.Events...), scheduled.Position)
}

// readClockEvents returns the stream of the lease clock, and its last events up to limit.
func (e *execution) readClockEvents(ctx context.Context, limit int) (stream string, page api.StreamPage, err error) {
	for stream = model.ClockStream(e.realm); ; stream = model.NameSuccessor(stream) {
		request := api.ReadStreamRequest{Stream: stream, Backward: true, Limit: limit}
		page, err = retryCall(ctx, func() (api.StreamPage, error) { return e.Store.ReadStream(ctx, request) })
		if !page.Sealed {
			return stream, page, err
		}
	}
}

// sumClockEvents returns how far those of events that follow position have advanced the lease clock.
func sumClockEvents(events []api.Event, position api.Position) (elapsed time.Duration) {
	for _, event := range events {
		if advanced, err := model.Decode[model.LeaseClockAdvanced](event); err == nil && event.Position > position {
			elapsed += time.Duration(advanced.Elapsed)
		}
	}
	return elapsed
}
