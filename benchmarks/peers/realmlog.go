package main

import (
	"context"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/bench"
	"github.com/kolvana/realmlog/internal/bench/load"
)

// maxThroughputP99Milliseconds is the p99 above which realmlog's throughput counts as 0. Peers have no such limit.
const maxThroughputP99Milliseconds = 20

func (t trial) newRealmlogTarget() bench.Target {
	return bench.Target{
		Host:        bench.Host{Nodes: nodeCount, Executable: t.realmlogExecutable, Directory: t.directory, ReportProgress: func(string, ...any) {}},
		Workload:    t.workload,
		History:     load.History{BatchEvents: 1},
		Interface:   bench.InterfaceGRPC,
		ClientCount: 1,
	}
}

func measureRealmlogAppends(ctx context.Context, t trial) (sample, error) {
	target := t.newRealmlogTarget()
	if t.experiment.rows[0] == rowConnections {
		// Only realmlog pays for TLS.
		target.ClientCount, target.NodeCores, target.TLS = manyConnections, siteCoreCount, true
	}
	result, err := bench.MeasureAppend(ctx, bench.AppendOptions{
		Target: target, Warmup: api.Duration(t.warmup), Duration: api.Duration(t.duration),
		Rate: t.experiment.rate, Concurrency: max(t.concurrency, 1), Subscription: bench.SubscriptionRealm,
	})
	values := t.newAppendSample(result)
	if t.experiment.rows[0] == rowThroughput && result.Latency.P99 > maxThroughputP99Milliseconds {
		values[rowThroughput], values["throughput_above_p99_limit"] = 0, result.AppendsPerSecond
	}
	return values, err
}

func (t trial) newAppendSample(result bench.AppendResult) sample {
	values := sample{t.experiment.rows[0]: result.Latency.P99, "p50_ms": result.Latency.P50}
	if t.concurrency > 0 {
		values = sample{t.experiment.rows[0]: result.AppendsPerSecond, "p99_ms": result.Latency.P99}
	}
	if slices.Contains(t.experiment.rows, rowCPU) {
		values[rowCPU] = result.ServerCPUSecondsPerMillion
	}
	if result.Latency.FailedCount > 0 {
		values["failed_count"] = float64(result.Latency.FailedCount)
	}
	return values
}

func measureRealmlogHistory(ctx context.Context, t trial) (sample, error) {
	target := t.newRealmlogTarget()
	target.EventCount = t.historyEvents * t.realmlogScale
	result, err := bench.MeasureReplay(ctx, bench.ReplayOptions{Target: target, ConsumerCount: 1, PageEvents: api.MaxPageEvents})
	if err != nil {
		return nil, err
	}
	return sample{rowReplay: result.EventsPerSecond, rowDisk: result.Disk.StoreBytesPerEvent, "disk_bytes_with_wal": result.Disk.BytesPerEvent}, nil
}

func measureRealmlogFailover(ctx context.Context, t trial) (sample, error) {
	result, err := bench.MeasureFailover(ctx, bench.FailoverOptions{
		Target: t.newRealmlogTarget(), Fault: t.experiment.fault, Rate: siteRate, Rounds: 1, Settle: api.Duration(t.warmup),
	})
	return sample{t.experiment.rows[0]: result.MaxOutageSeconds, "spurious_elections": float64(result.SpuriousElections)}, err
}

func measureRealmlogCatchup(ctx context.Context, t trial) (sample, error) {
	part, err := bench.MeasureCatchup(ctx, bench.CatchupOptions{
		Host: t.newRealmlogTarget().Host, HQNodes: nodeCount,
		Scenario: bench.CatchupScenario{
			SiteCount: t.siteCount, Workload: t.workload, Rate: siteRate, HQRate: hqRate, WorkerCount: 1,
			History:  load.History{EventCount: t.backlogEvents * t.realmlogScale, BatchEvents: fillBatchEvents},
			Baseline: api.Duration(t.warmup),
		},
	})
	if err != nil {
		return nil, err
	}
	result := part.Summarize()
	return sample{
		rowCatchup: result.EventsPerSecond, keyCatchupIndexed: float64(result.BacklogEvents) / result.IndexedSeconds,
		"seconds": result.CatchupSeconds, "resume_seconds": result.ResumeSeconds, "hq_p99_ms": result.HQ.P99During, "hq_p99_ratio": result.HQ.P99Ratio,
	}, nil
}
