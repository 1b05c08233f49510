package main

import (
	"context"
	"errors"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/bench"
	"github.com/kolvana/realmlog/internal/bench/load"
	"github.com/kolvana/realmlog/internal/fleet"
)

// sleep returns early if ctx ends, which fails the trial.
func sleep(ctx context.Context, duration time.Duration) { _ = notify.Sleep(ctx, duration) }

// verifyEvents replays everything through driver and compares it with the acknowledgements of writer.
func verifyEvents(ctx context.Context, writer *load.Writer, driver load.Driver) error {
	eventCount, err := writer.Ledger.VerifyReplay(ctx, driver, api.ReadEventsRequest{})
	if err == nil && eventCount == 0 {
		return errors.New("no append was acknowledged")
	}
	return err
}

func (g *serverGroup) readCPUSeconds() (seconds float64) {
	for _, process := range g.processes {
		usage, err := bench.ReadProcessUsage(process.PID())
		if err != nil {
			g.abort(errors.Join(process.CheckCrash(), err))
		}
		seconds += usage.CPUSeconds
	}
	return seconds
}

func measurePeerAppends(ctx context.Context, t trial) (sample, error) {
	servers := &serverGroup{trial: t}
	defer servers.close()
	cluster, err := servers.startPeer(ctx, true)
	if err != nil {
		return nil, err
	}
	writer := load.NewWriter(fleet.HQ, "", t.workload, cluster)
	var traffic *load.Traffic
	if t.concurrency > 0 {
		traffic = writer.StartClosedLoop(ctx, t.abort, t.concurrency)
	} else {
		traffic = writer.StartOpenLoop(ctx, t.abort, t.experiment.rate)
	}
	sleep(ctx, t.warmup)
	initialCPUSeconds, start, measured := servers.readCPUSeconds(), time.Now(), traffic.StartPhase()
	sleep(ctx, t.duration)
	traffic.Stop()
	elapsed, cpuSeconds := time.Since(start), servers.readCPUSeconds()-initialCPUSeconds

	result := bench.AppendResult{Latency: measured.Summarize()}
	acknowledgedCount := float64(result.Latency.Count - result.Latency.FailedCount)
	// The appends in flight at the start also end within elapsed. At a peer's rate they are a relevant share.
	acknowledgedCount += float64(t.concurrency)
	result.AppendsPerSecond, result.ServerCPUSecondsPerMillion = acknowledgedCount/elapsed.Seconds(), 1e6*cpuSeconds/acknowledgedCount
	return t.newAppendSample(result), verifyEvents(ctx, writer, cluster)
}

// measurePeerHistory loads the history without fsync, which affects neither its size nor its replay.
func measurePeerHistory(ctx context.Context, t trial) (sample, error) {
	servers := &serverGroup{trial: t}
	defer servers.close()
	cluster, err := servers.startPeer(ctx, false)
	if err != nil {
		return nil, err
	}
	writer := load.NewWriter(fleet.HQ, "", t.workload, cluster)
	if err := writer.Fill(ctx, load.History{EventCount: t.historyEvents, BatchEvents: fillBatchEvents}); err != nil {
		return nil, err
	}
	sleep(ctx, t.warmup)
	start := time.Now()
	if err := verifyEvents(ctx, writer, cluster); err != nil {
		return nil, err
	}
	eventsPerSecond := float64(t.historyEvents) / time.Since(start).Seconds()
	byteCount, err := cluster.measureStoreBytes(ctx)
	return sample{rowReplay: eventsPerSecond, rowDisk: float64(byteCount) / nodeCount / float64(t.historyEvents)}, err
}

// measurePeerFailover sends through a follower, so the outage excludes the client's failure detection.
func measurePeerFailover(ctx context.Context, t trial) (sample, error) {
	servers := &serverGroup{trial: t}
	defer servers.close()
	cluster, err := servers.startPeer(ctx, true)
	if err != nil {
		return nil, err
	}
	leaderIndex, err := retryRequest(ctx, cluster.findLeader)
	if err != nil {
		return nil, err
	}
	cluster.routeRequests((leaderIndex + 1) % nodeCount)
	writer := load.NewWriter(fleet.HQ, "", t.workload, cluster)
	traffic := writer.StartOpenLoop(ctx, t.abort, siteRate)
	sleep(ctx, t.warmup)
	traffic.TakeLongestGap()
	if leader := servers.processes[leaderIndex]; t.experiment.fault == bench.FaultKill {
		leader.Kill()
	} else if err := leader.Pause(); err != nil {
		t.abort(err)
	}
	afterFault := traffic.StartPhase()
	err = fleet.Poll(ctx, func() error {
		if latency := afterFault.Summarize(); latency.Count == latency.FailedCount {
			return errors.New("no append was acknowledged after the fault")
		}
		return nil
	})
	outage := traffic.TakeLongestGap()
	traffic.Stop()
	if err != nil {
		return nil, err
	}
	return sample{t.experiment.rows[0]: outage.Seconds()}, verifyEvents(ctx, writer, cluster)
}
