package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/bench/load"
)

// ReplayOptions configures MeasureReplay.
type ReplayOptions struct {
	Target
	// ConsumerCount is the count of concurrent readers, each of which reads everything.
	ConsumerCount int `json:"consumers"`
	PageEvents    int `json:"page_events"`
	// StreamReadCount is how many uniformly random streams each consumer reads.
	StreamReadCount int `json:"stream_reads"`
}

// ReadResult describes one kind of read, summed over the consumers.
type ReadResult struct {
	EventCount      uint64  `json:"events"`
	Seconds         float64 `json:"seconds"`
	EventsPerSecond float64 `json:"events_per_second"`
}

// ReplayResult is the result of MeasureReplay.
type ReplayResult struct {
	Summary
	Options ReplayOptions `json:"options"`
	Merged  ReadResult    `json:"merged"`
	// Filtered is a replay by a stream prefix that up to 100 streams of median activity share.
	Filtered ReadResult `json:"filtered"`
	// HotStream is a read of the whole busiest stream.
	HotStream ReadResult `json:"hot_stream"`
	// StreamReads is the latency of reading a whole random stream.
	StreamReads load.Latency `json:"stream_reads"`
	Elections   uint64       `json:"elections"`
	Disk        *DiskUsage   `json:"disk"`
	// Server and ReadResult describe the replay of the realm by position.
	Server *Usage `json:"server"`
	ReadResult
}

func (o ReplayOptions) validate() error {
	return errors.Join(
		o.Target.validate(),
		checkRange("events", o.EventCount, 1, maxEventCount),
		checkRange("consumers", o.ConsumerCount, 1, 1000),
		checkRange("page-events", o.PageEvents, 1, api.MaxPageEvents),
		checkRange("stream-reads", o.StreamReadCount, 0, 100_000_000),
	)
}

// MeasureReplay appends a history and measures each way of reading it.
func MeasureReplay(ctx context.Context, options ReplayOptions) (ReplayResult, error) {
	return execute(ctx, options.Host, options.validate, func(r *run) (result ReplayResult, err error) {
		target, err := r.loadTarget(options.Target, 0)
		if err != nil {
			return result, err
		}
		reader := consumerGroup{loadedRealm: target, options: options}
		ledger, firstTerm := target.writer.Ledger, target.fetchTerm()

		stopMeter := target.startUsageMeter()
		result.ReadResult = reader.measureReplay("the realm", target.newReplayRequest())
		result.Server = stopMeter()
		result.Merged = reader.measureReplay("the merged order", api.ReadEventsRequest{After: target.start.Cursor})
		filtered, medianStream := target.newReplayRequest(), ledger.StreamName(ledger.StreamCount()/2)
		filtered.Filter.StreamPrefix = medianStream[:len(medianStream)-2]
		result.Filtered = reader.measureReplay("prefix "+filtered.Filter.StreamPrefix, filtered)
		result.HotStream = reader.measureReads("the busiest stream", func(driver load.Driver, _ int) (uint64, error) {
			return ledger.VerifyStream(r.ctx, driver, 0)
		})
		result.StreamReads = reader.measureStreamReads()

		result.Summary = Summary{Benchmark: "replay", VerifiedEvents: result.EventCount / uint64(options.ConsumerCount), HistoryEventsPerSecond: target.historyRate}
		result.Options, result.Elections, result.Disk = options, target.fetchTerm()-firstTerm, target.measureDisk(result.VerifiedEvents)
		return result, nil
	})
}

// consumerGroup runs concurrent reads. A failed read ends the run.
type consumerGroup struct {
	loadedRealm
	options ReplayOptions
}

func (c consumerGroup) measureReads(subject string, read func(driver load.Driver, consumerIndex int) (uint64, error)) ReadResult {
	c.ReportProgress("reading %s", subject)
	var eventCount atomic.Uint64
	var consumers sync.WaitGroup
	start := time.Now()
	for index := range c.options.ConsumerCount {
		consumers.Go(func() {
			count, err := read(c.drivers[index%len(c.drivers)], index)
			if eventCount.Add(count); err != nil {
				c.abort(err)
			}
		})
	}
	consumers.Wait()
	elapsed := time.Since(start)
	return ReadResult{EventCount: eventCount.Load(), Seconds: convertToSeconds(elapsed), EventsPerSecond: divide(eventCount.Load(), elapsed.Seconds())}
}

func (c consumerGroup) measureReplay(subject string, request api.ReadEventsRequest) ReadResult {
	request.Limit = c.options.PageEvents
	return c.measureReads(subject, func(driver load.Driver, _ int) (uint64, error) {
		return c.writer.Ledger.VerifyReplay(c.ctx, driver, request)
	})
}

func (c consumerGroup) measureStreamReads() load.Latency {
	var latencies load.Recorder
	c.measureReads("random streams", func(driver load.Driver, consumerIndex int) (uint64, error) {
		random := rand.New(rand.NewPCG(c.options.Seed, uint64(consumerIndex)))
		for range c.options.StreamReadCount {
			start := time.Now()
			if _, err := c.writer.Ledger.VerifyStream(c.ctx, driver, random.IntN(c.options.StreamCount)); err != nil {
				return 0, err
			}
			latencies.Record(time.Since(start), true)
		}
		return 0, nil
	})
	return latencies.Summarize()
}
