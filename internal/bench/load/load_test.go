package load_test

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/bench/load"
)

// memoryDriver is a correct store for one realm, with a hook for faults.
type memoryDriver struct {
	mutex   sync.Mutex
	events  []api.Event
	counts  map[string]api.Version
	results map[string][]api.AppendResult
	// intercept, if set, runs in place of commit, without the mutex.
	intercept func(commit func() error) error
}

func newMemoryDriver() *memoryDriver {
	return &memoryDriver{counts: map[string]api.Version{}, results: map[string][]api.AppendResult{}}
}

func (d *memoryDriver) Append(_ context.Context, appends ...api.StreamAppend) (results []api.AppendResult, err error) {
	commit := func() error {
		results, err = d.commit(appends)
		return err
	}
	if d.intercept == nil {
		err = commit()
	} else {
		err = d.intercept(commit)
	}
	return results, err
}

func (d *memoryDriver) commit(appends []api.StreamAppend) ([]api.AppendResult, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	id := appends[0].Events[0].ID
	if results, isDuplicate := d.results[id]; isDuplicate {
		return results, nil
	}
	for _, part := range appends {
		first := d.counts[part.Stream]
		if part.ExpectedVersion != api.AnyVersion && part.ExpectedVersion != first-1 {
			return nil, api.Errorf(api.CodeWrongExpectedVersion, "expected version %d", part.ExpectedVersion)
		}
		for _, event := range part.Events {
			position := len(d.events) + 1
			d.events = append(d.events, api.Event{NewEvent: event, Stream: part.Stream, Version: d.counts[part.Stream], Position: api.Position(position), Cursor: api.Cursor(position)})
			d.counts[part.Stream]++
		}
		d.results[id] = append(d.results[id], api.AppendResult{FirstVersion: first, LastVersion: d.counts[part.Stream] - 1, Position: api.Position(len(d.events))})
	}
	return d.results[id], nil
}

func (d *memoryDriver) ReadEvents(ctx context.Context, _ api.ReadEventsRequest) iter.Seq2[api.Event, error] {
	return d.ReadStream(ctx, api.ReadStreamRequest{})
}

func (d *memoryDriver) ReadStream(_ context.Context, request api.ReadStreamRequest) iter.Seq2[api.Event, error] {
	return func(yield func(api.Event, error) bool) {
		for _, event := range d.events {
			if (request.Stream == "" || event.Stream == request.Stream) && !yield(event, nil) {
				return
			}
		}
	}
}

var testWorkload = load.Workload{Seed: 7, StreamCount: 20, Skew: 1.1}

func fillMemoryDriver(t *testing.T, workload load.Workload) (*memoryDriver, *load.Ledger) {
	driver := newMemoryDriver()
	writer := load.NewWriter("site", "", workload, driver)
	require.NoError(t, writer.Fill(t.Context(), load.History{EventCount: 205, BatchEvents: 10, CoversStreams: true}))
	return driver, writer.Ledger
}

func TestFillAppendsTheRequestedEventsToEveryStream(t *testing.T) {
	workload := testWorkload
	workload.StreamCount, workload.PayloadBytes = 200, 1000
	driver, ledger := fillMemoryDriver(t, workload)
	eventCount, err := ledger.VerifyReplay(t.Context(), driver, api.ReadEventsRequest{})
	require.NoError(t, err)
	require.EqualValues(t, 205, eventCount)
	require.Len(t, driver.counts, 200)
	require.Len(t, driver.events[0].Data, 1000)
}

func TestSeedDeterminesTheEventsOfAFill(t *testing.T) {
	for name, workload := range map[string]load.Workload{"default IDs": {}, "UUIDv4": {IDs: load.IDsUUIDv4}, "uniform payload": {Payload: load.PayloadUniform}} {
		t.Run(name, func(t *testing.T) {
			// A UUIDv7 includes the time, which does not advance in the bubble.
			synctest.Test(t, func(t *testing.T) {
				listEventIDs := func(seed uint64) (ids []string) {
					workload.Seed, workload.StreamCount, workload.Skew = seed, 20, 1.1
					driver, _ := fillMemoryDriver(t, workload)
					for _, event := range driver.events {
						ids = append(ids, event.Stream+event.ID)
					}
					return ids
				}
				require.ElementsMatch(t, listEventIDs(1), listEventIDs(1))
				require.NotContains(t, listEventIDs(1), listEventIDs(2)[0])
			})
		})
	}
}

func TestEveryKindOfReadDetectsAWrongAnswer(t *testing.T) {
	type events = []api.Event
	changeEvent := func(change func(*api.Event)) func(events) events {
		return func(stored events) events {
			change(&stored[len(stored)-1])
			return stored
		}
	}
	for name, corrupt := range map[string]func(events) events{
		"lost last event":   func(stored events) events { return stored[:len(stored)-1] },
		"lost middle event": func(stored events) events { return slices.Delete(stored, 50, 51) },
		"repeated event":    func(stored events) events { return slices.Insert(stored, 50, stored[50]) },
		"swapped order":     func(stored events) events { stored[50], stored[51] = stored[51], stored[50]; return stored },
		"swapped content": func(stored events) events {
			stored[50].NewEvent, stored[51].NewEvent = stored[51].NewEvent, stored[50].NewEvent
			return stored
		},
		"changed data":     changeEvent(func(event *api.Event) { event.Data[20] ^= 1 }),
		"changed ID":       changeEvent(func(event *api.Event) { event.ID += "x" }),
		"changed type":     changeEvent(func(event *api.Event) { event.Type += "x" }),
		"changed stream":   changeEvent(func(event *api.Event) { event.Stream += "0" }),
		"changed version":  changeEvent(func(event *api.Event) { event.Version++ }),
		"changed position": changeEvent(func(event *api.Event) { event.Position++ }),
	} {
		t.Run(name, func(t *testing.T) {
			driver, ledger := fillMemoryDriver(t, load.Workload{StreamCount: 1})
			ended, cancel := context.WithCancel(t.Context())
			cancel()
			verifyAll := func() []error {
				_, replayError := ledger.VerifyReplay(t.Context(), driver, api.ReadEventsRequest{})
				_, streamError := ledger.VerifyStream(t.Context(), driver, 0)
				return []error{
					replayError, streamError,
					ledger.NewRealmSubscriber(driver, 0).Run(ended, time.Now(), new(load.Recorder)),
					ledger.NewStreamSubscriber(driver, 0).Run(ended, time.Now(), new(load.Recorder)),
				}
			}
			require.Equal(t, make([]error, 4), verifyAll())
			driver.events = corrupt(driver.events)
			for _, err := range verifyAll() {
				require.ErrorIs(t, err, load.ErrWrongAnswer)
			}
		})
	}
}

func TestUnknownOutcomesAreResolvedAndRefusalsCountAsFailures(t *testing.T) {
	var attemptCount atomic.Int64
	driver := newMemoryDriver()
	driver.intercept = func(commit func() error) error {
		switch attemptCount.Add(1) % 4 {
		case 1:
			return cmp.Or(commit(), error(api.Errorf(api.CodeOutcomeUnknown, "lost acknowledgement")))
		case 3:
			return commit()
		default:
			return api.Errorf(api.CodeOverloaded, "refused")
		}
	}
	ctx, abort := context.WithCancelCause(t.Context())
	defer abort(nil)
	writer := load.NewWriter("site", "", testWorkload, driver)
	traffic := writer.StartClosedLoop(ctx, abort, 1)
	phase := traffic.StartDetailedPhase()
	require.Eventually(t, func() bool { return phase.Summarize().Count >= 10 }, time.Minute, time.Millisecond)
	traffic.Stop()

	require.NoError(t, context.Cause(ctx))
	_, err := writer.Ledger.VerifyReplay(ctx, driver, api.ReadEventsRequest{})
	require.NoError(t, err)
	latency := phase.Summarize()
	require.InDelta(t, latency.Count/2, latency.FailedCount, 1)
	require.GreaterOrEqual(t, latency.P99, float64(load.FailureLatency.Milliseconds()))
	outcomes := phase.SummarizeOutcomes()
	require.Equal(t, latency.FailedCount, outcomes.NodeOverloaded.Count)
	require.Equal(t, latency.Count-latency.FailedCount, outcomes.Accepted.Count)
	require.Less(t, max(outcomes.Accepted.Max, outcomes.NodeOverloaded.Max), latency.P99)
}

func TestFalseVersionConflictIsAWrongAnswer(t *testing.T) {
	driver := newMemoryDriver()
	driver.intercept = func(func() error) error { return api.Errorf(api.CodeWrongExpectedVersion, "conflict") }
	ctx, abort := context.WithCancelCause(t.Context())
	defer abort(nil)
	traffic := load.NewWriter("site", "", testWorkload, driver).StartClosedLoop(ctx, abort, 4)
	<-ctx.Done()
	traffic.Stop()
	require.ErrorIs(t, context.Cause(ctx), load.ErrWrongAnswer)
}

func TestOpenLoopKeepsSendingWhileTheStoreIsStalled(t *testing.T) {
	const rate, stalledAppendCount = 1000, 100
	var arrivalCount atomic.Int64
	resumed := make(chan struct{})
	driver := newMemoryDriver()
	driver.intercept = func(commit func() error) error {
		if arrivalCount.Add(1) == stalledAppendCount+1 {
			close(resumed)
		}
		<-resumed
		return commit()
	}
	ctx, abort := context.WithCancelCause(t.Context())
	defer abort(nil)
	writer := load.NewWriter("site", "", load.Workload{StreamCount: 10_000, Skew: 1.1}, driver)
	traffic := writer.StartOpenLoop(ctx, abort, rate)
	<-resumed
	traffic.Stop()

	require.NoError(t, context.Cause(ctx))
	require.GreaterOrEqual(t, traffic.Completions.Summarize().Max, float64(stalledAppendCount))
	require.GreaterOrEqual(t, traffic.TakeLongestGap(), stalledAppendCount*time.Millisecond)
	_, err := writer.Ledger.VerifyReplay(ctx, driver, api.ReadEventsRequest{})
	require.NoError(t, err)
}

// discardingDriver acknowledges every append without storing it.
type discardingDriver struct{ load.Driver }

func (discardingDriver) Append(_ context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error) {
	results := make([]api.AppendResult, len(appends))
	for index, part := range appends {
		results[index] = api.AppendResult{FirstVersion: part.ExpectedVersion + 1, LastVersion: part.ExpectedVersion + api.Version(len(part.Events))}
	}
	return results, nil
}

func BenchmarkClosedLoop(b *testing.B) {
	ctx, abort := context.WithCancelCause(b.Context())
	defer abort(nil)
	writer := load.NewWriter("site", "", load.Workload{StreamCount: 50_000, Skew: 1.1}, discardingDriver{})
	traffic := writer.StartClosedLoop(ctx, abort, 1024)
	for b.Loop() {
		time.Sleep(time.Second)
	}
	traffic.Stop()
	b.ReportMetric(float64(writer.Ledger.CountEvents(""))/b.Elapsed().Seconds(), "appends/s")
}

func BenchmarkFill(b *testing.B) {
	writer := load.NewWriter("site", "", load.Workload{StreamCount: 50_000, Skew: 1.1}, discardingDriver{})
	b.ResetTimer()
	require.NoError(b, writer.Fill(b.Context(), load.History{EventCount: int64(b.N), BatchEvents: 100}))
}
