package bench

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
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
	// ReuseBuffers is as in api.ReadEventsRequest.
	ReuseBuffers bool `json:"reuse_buffers"`
	// Rate is the live appends per second. Their latency is measured for Baseline, and then beside each kind of read.
	Rate     float64      `json:"rate"`
	Baseline api.Duration `json:"baseline"`
	// StoredDigest, unless it is empty, selects one replay of the merged order that a
	// catch-up has left at Endpoints. It is the entry of CatchupResult.Digests for StreamPrefix.
	StoredDigest string `json:"stored_digest,omitempty"`
	StreamPrefix string `json:"stream_prefix,omitempty"`
	// Group, unless it is empty, names a new consumer group in which the consumers share one replay.
	// GroupMemberCount, unless it is 0, also counts those of other processes.
	Group            string       `json:"group,omitempty"`
	GroupMemberCount int          `json:"group_members,omitempty"`
	ShardBy          api.ShardKey `json:"shard_by,omitempty"`
}

// ReadResult describes one kind of read, summed over the consumers.
type ReadResult struct {
	EventCount      uint64  `json:"events"`
	Seconds         float64 `json:"seconds"`
	EventsPerSecond float64 `json:"events_per_second"`
	// The CPU times are those of all nodes and of this process, including live appends and verification.
	ServerNanosecondsPerEvent float64      `json:"server_cpu_ns_per_event"`
	ClientNanosecondsPerEvent float64      `json:"client_cpu_ns_per_event"`
	Server                    *Usage       `json:"server"`
	LiveDuring                load.Latency `json:"live_during,omitzero"`
	livePhase                 *load.Recorder
}

// ReplayResult is the result of MeasureReplay.
type ReplayResult struct {
	Summary
	Options ReplayOptions `json:"options"`
	Merged  ReadResult    `json:"merged,omitzero"`
	Group   GroupResult   `json:"group,omitzero"`
	// Filtered is a replay by a stream prefix that up to 100 streams of median activity share.
	Filtered ReadResult `json:"filtered,omitzero"`
	// HotStream is a read of the whole busiest stream.
	HotStream ReadResult `json:"hot_stream,omitzero"`
	// StreamReads is the latency of reading a whole random stream.
	StreamReads load.Latency `json:"stream_reads,omitzero"`
	Elections   uint64       `json:"elections"`
	Disk        *DiskUsage   `json:"disk"`
	LiveBefore  load.Latency `json:"live_before,omitzero"`
	// ReadResult describes the replay of the realm by position, or with StoredDigest that of the merged order.
	ReadResult
}

func (o ReplayOptions) validate() error {
	if o.StoredDigest == "" && o.StreamPrefix != "" || o.StoredDigest != "" && (len(o.Endpoints) == 0 || o.Interface != InterfaceGRPC) {
		return errors.New("--stream-prefix needs --stored-digest, which needs --endpoint and --interface grpc")
	}
	if o.Group == "" && o.ShardBy != "" || o.GroupMemberCount != 0 && (o.Group == "" || o.StoredDigest == "") || o.Group != "" && o.Interface != InterfaceGRPC {
		return errors.New("--shard-by needs --group, which needs --interface grpc; --group-members needs --group and --stored-digest")
	}
	return errors.Join(
		checkRange("group-members", cmp.Or(o.GroupMemberCount, o.ConsumerCount), o.ConsumerCount, max(o.ConsumerCount, api.MaxGroupMembers)),
		checkRate("rate", o.Rate), checkRange("baseline", o.Baseline, 0, maxDuration),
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
		if options.StoredDigest != "" {
			options.EventCount = 0
		}
		target, err := r.loadTarget(options.Target, 0)
		if err != nil {
			return result, err
		}
		reader, firstTerm := replayReaders{loadedRealm: target, options: options}, target.fetchTerm()
		reader.live = load.NewWriter(target.name, target.scope+"live/", options.Workload, load.NewStoreDriver(target.client)).StartOpenLoop(r.ctx, r.abort, options.Rate)
		before := reader.live.StartPhase()
		if options.Rate > 0 {
			r.sleep(options.Baseline)
		}
		switch {
		case options.Group != "":
			err = reader.measureGroup(&result)
		case options.StoredDigest != "":
			result.ReadResult = reader.measureReads("the stored merged order", reader.verifyStoredReplay)
		default:
			reader.measureEveryRead(&result)
		}
		reader.live.Stop()
		result.LiveBefore = before.Summarize()
		for _, read := range []*ReadResult{&result.ReadResult, &result.Merged, &result.Filtered, &result.HotStream} {
			if read.livePhase != nil {
				read.LiveDuring = read.livePhase.Summarize()
			}
		}
		result.Summary = Summary{Benchmark: "replay", VerifiedEvents: cmp.Or(result.Group.EventCount, result.EventCount/uint64(options.ConsumerCount)), HistoryEventsPerSecond: target.historyRate}
		result.Options, result.Elections, result.Disk = options, target.fetchTerm()-firstTerm, target.measureDisk(result.VerifiedEvents)
		return result, err
	})
}

// replayReaders runs concurrent reads. A failed read ends the run.
type replayReaders struct {
	loadedRealm
	options ReplayOptions
	live    *load.Traffic
}

func (c replayReaders) measureEveryRead(result *ReplayResult) {
	ledger := c.writer.Ledger
	result.ReadResult = c.measureReplay("the realm", c.newReplayRequest())
	result.Merged = c.measureReplay("the merged order", api.ReadEventsRequest{After: c.start.Cursor})
	filtered, medianStream := c.newReplayRequest(), ledger.StreamName(ledger.StreamCount()/2)
	filtered.Filter.StreamPrefix = medianStream[:len(medianStream)-2]
	result.Filtered = c.measureReplay("prefix "+filtered.Filter.StreamPrefix, filtered)
	result.HotStream = c.measureReads("the busiest stream", func(driver load.Driver, _ int) (uint64, error) {
		return ledger.VerifyStream(c.ctx, driver, 0)
	})
	result.StreamReads = c.measureStreamReads()
}

// verifyStoredReplay uses a client of its own, as a consumer in another process would.
func (c replayReaders) verifyStoredReplay(load.Driver, int) (uint64, error) {
	store, err := c.openClient(client.Config{Endpoints: c.endpoints})
	if err != nil {
		return 0, err
	}
	checker := load.NewMergedChecker(c.name, api.ReadEventsRequest{
		Limit: c.options.PageEvents, Filter: api.Filter{StreamPrefix: c.options.StreamPrefix}, ReuseBuffers: c.options.ReuseBuffers,
	})
	if err := checker.ReadPages(c.ctx, store, nil); err != nil {
		return 0, err
	}
	return checker.Digest().Count, checker.Digest().Compare(c.options.StoredDigest)
}

func (c replayReaders) measureReads(subject string, read func(driver load.Driver, consumerIndex int) (uint64, error)) ReadResult {
	c.ReportProgress("reading %s", subject)
	var eventCount atomic.Uint64
	var consumers sync.WaitGroup
	stopMeter, ownCPUSeconds, livePhase := c.startUsageMeter(), readOwnCPUSeconds(), c.live.StartPhase()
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
	result := ReadResult{EventCount: eventCount.Load(), Seconds: convertToSeconds(elapsed), Server: stopMeter(), livePhase: livePhase}
	result.EventsPerSecond = divide(result.EventCount, elapsed.Seconds())
	result.ClientNanosecondsPerEvent = divide(1e9*(readOwnCPUSeconds()-ownCPUSeconds), result.EventCount)
	if result.Server != nil {
		result.ServerNanosecondsPerEvent = divide(1e9*result.Server.CPUSeconds, result.EventCount)
	}
	return result
}

func (c replayReaders) measureReplay(subject string, request api.ReadEventsRequest) ReadResult {
	request.Limit, request.ReuseBuffers = c.options.PageEvents, c.options.ReuseBuffers
	return c.measureReads(subject, func(driver load.Driver, _ int) (uint64, error) {
		return c.writer.Ledger.VerifyReplay(c.ctx, driver, request)
	})
}

func (c replayReaders) measureStreamReads() load.Latency {
	var latencies load.Recorder
	c.measureReads("random streams", func(driver load.Driver, consumerIndex int) (uint64, error) {
		random := rand.New(rand.NewPCG(c.options.Seed, uint64(consumerIndex)))
		for range c.options.StreamReadCount {
			start := time.Now()
			if _, err := c.writer.Ledger.VerifyStream(c.ctx, driver, random.IntN(c.writer.Ledger.StreamCount())); err != nil {
				return 0, err
			}
			latencies.Record(time.Since(start), true)
		}
		return 0, nil
	})
	return latencies.Summarize()
}
