package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/bench/load"
	"github.com/kolvana/realmlog/internal/fleet"
)

// RestartOptions configures MeasureRestart.
type RestartOptions struct {
	Target
	// Rate is the live appends per second.
	Rate float64 `json:"rate"`
	// Baseline is how long live latency is measured before the first restart.
	// An unmeasured warm-up of a third of it precedes it.
	Baseline api.Duration `json:"baseline"`
}

// Recovery describes the return of one or several nodes.
type Recovery struct {
	// Seconds runs from the start of the processes until each is ready and has the events acknowledged before.
	Seconds float64 `json:"seconds"`
	// PeakRSSBytes is the highest resident memory of any of them up to then.
	PeakRSSBytes uint64 `json:"peak_rss_bytes"`
	// Live is the latency of the live appends meanwhile.
	Live load.Latency `json:"live,omitzero"`
}

// RestartResult is the result of MeasureRestart.
type RestartResult struct {
	Summary
	Options    RestartOptions `json:"options"`
	Server     *Usage         `json:"server"`
	Disk       *DiskUsage     `json:"disk"`
	LiveBefore load.Latency   `json:"live_before"`
	// LiveDuringWipe covers the kill of the follower and the deletion of its directory, which precede Rebuild.
	LiveDuringWipe load.Latency `json:"live_during_wipe"`
	// Restart is that of a killed follower, and Rebuild that of a follower with an empty directory.
	Restart Recovery `json:"restart"`
	Rebuild Recovery `json:"rebuild"`
	// RealmRestart is that of all nodes after they were killed together, without live load.
	RealmRestart Recovery `json:"realm_restart"`
	// Elections is the rise of the term before RealmRestart.
	Elections              uint64  `json:"elections"`
	RebuildEventsPerSecond float64 `json:"rebuild_events_per_second"`
	// RebuildP99Ratio is the live p99 during the rebuild divided by that before.
	RebuildP99Ratio float64 `json:"rebuild_p99_ratio"`
	// WipeAndRebuildP99Ratio is the same ratio for the appends of LiveDuringWipe and Rebuild together.
	WipeAndRebuildP99Ratio float64 `json:"wipe_and_rebuild_p99_ratio"`
}

func (o RestartOptions) validate() error {
	if len(o.Endpoints) > 0 {
		return errors.New("this benchmark kills nodes and deletes their data, so it only runs on nodes that it starts; remove --endpoint")
	}
	return errors.Join(
		o.Target.validate(),
		checkRange("nodes", o.Nodes, 3, fleet.MaxRealmNodeCount),
		checkRange("rate", o.Rate, 1, maxRate),
		checkRange("baseline", o.Baseline, minDuration, maxDuration),
	)
}

// MeasureRestart appends a history and measures how long a killed node, an
// empty node and the whole realm need to return. The rebuilt node must then
// serve the whole history and recognize a retry of the first event.
func MeasureRestart(ctx context.Context, options RestartOptions) (RestartResult, error) {
	return execute(ctx, options.Host, options.validate, func(r *run) (result RestartResult, err error) {
		target, firstAppend, err := loadRestartTarget(r, options.Target)
		if err != nil {
			return result, err
		}
		result.Options = options
		rebuilt, err := measureFollowerRecoveries(target, &result)
		if err != nil {
			return result, err
		}
		if result.RealmRestart, err = target.restartNodes(target.local.Nodes...); err != nil {
			return result, err
		}
		rebuiltClient, err := r.openNodeClient(rebuilt.GRPCAddress)
		if err != nil {
			return result, err
		}
		results, err := rebuiltClient.Append(r.ctx, firstAppend)
		if err != nil || !results[0].Duplicate || results[0].FirstVersion != 0 {
			return result, cmp.Or(err, fmt.Errorf("%w: a retry of the first event returned %+v, expected a duplicate of version 0", load.ErrWrongAnswer, results))
		}
		result.Summary, err = target.verifyEvents("restart", rebuiltClient)
		result.Disk = target.measureDisk(result.VerifiedEvents)
		return result, err
	})
}

// loadRestartTarget appends firstAppend and then a history in which every stream exists.
func loadRestartTarget(r *run, target Target) (loaded loadedRealm, firstAppend api.StreamAppend, err error) {
	history := target.History
	history.CoversStreams, target.EventCount = true, 0
	if loaded, err = r.loadTarget(target, 0); err != nil {
		return loaded, firstAppend, err
	}
	firstAppend = api.StreamAppend{
		Stream:          loaded.name + "/first",
		ExpectedVersion: api.AnyVersion,
		Events:          []api.NewEvent{{ID: "first", Type: "BenchmarkStarted", Data: []byte("{}")}},
	}
	if _, err = loaded.client.Append(r.ctx, firstAppend); err == nil {
		loaded.historyRate, err = loaded.fillHistory(loaded.writer, history)
	}
	return loaded, firstAppend, err
}

// measureFollowerRecoveries restarts and then rebuilds a follower under live load, and returns that node.
func measureFollowerRecoveries(target loadedRealm, result *RestartResult) (*fleet.Node, error) {
	firstTerm, stopMeter := target.fetchTerm(), target.startUsageMeter()
	traffic := target.writer.StartOpenLoop(target.ctx, target.abort, result.Options.Rate)
	defer traffic.Stop()
	// The index merges and the checkpoint that follow the history would raise the baseline.
	target.sleep(result.Options.Baseline / 3)
	before := traffic.StartPhase()
	target.sleep(result.Options.Baseline)
	leader, err := target.local.WaitForLeader(target.ctx)
	if err != nil {
		return nil, err
	}
	follower := selectFollower(target.local, leader)
	duringRestart := traffic.StartPhase()
	if result.Restart, err = target.restartNodes(follower); err != nil {
		return nil, err
	}
	duringWipe := traffic.StartPhase()
	end, err := target.wipeNode(follower)
	if err != nil {
		return nil, err
	}
	duringRebuild := traffic.StartPhase()
	if result.Rebuild, err = target.startNodes(end, follower); err != nil {
		return nil, err
	}
	traffic.Stop()
	result.LiveBefore, result.Restart.Live, result.Rebuild.Live = before.Summarize(), duringRestart.Summarize(), duringRebuild.Summarize()
	result.RebuildEventsPerSecond = divide(result.Options.EventCount, result.Rebuild.Seconds)
	result.RebuildP99Ratio = divide(result.Rebuild.Live.P99, result.LiveBefore.P99)
	result.LiveDuringWipe = duringWipe.Summarize()
	result.WipeAndRebuildP99Ratio = divide(load.SummarizeTogether(duringWipe, duringRebuild).P99, result.LiveBefore.P99)
	result.Server, result.Elections = stopMeter(), target.fetchTerm()-firstTerm
	return follower, nil
}

// selectFollower returns the node after leader.
func selectFollower(local *fleet.Realm, leader *fleet.Node) *fleet.Node {
	return local.Nodes[(slices.Index(local.Nodes, leader)+1)%len(local.Nodes)]
}

// restartNodes kills nodes and starts them again.
func (r *realm) restartNodes(nodes ...*fleet.Node) (Recovery, error) {
	end, err := r.fetchEnd(r.ctx, r.name)
	if err != nil {
		return Recovery{}, err
	}
	for _, node := range nodes {
		node.Kill()
	}
	return r.startNodes(end, nodes...)
}

// wipeNode kills node, deletes its data, and returns the realm's last position after that.
func (r *realm) wipeNode(node *fleet.Node) (end api.Position, err error) {
	r.ReportProgress("deleting the data of %s", node.Name)
	node.Kill()
	if err := os.RemoveAll(node.DataDirectory); err != nil {
		return 0, err
	}
	return r.fetchEnd(r.ctx, r.name)
}

// startNodes starts nodes and waits until each is ready and has reached the position end.
func (r *realm) startNodes(end api.Position, nodes ...*fleet.Node) (recovery Recovery, err error) {
	start := time.Now()
	for _, node := range nodes {
		err = errors.Join(err, node.Start())
	}
	for _, node := range nodes {
		if err == nil {
			err = node.WaitForStatus(r.ctx, func(status api.Status) error {
				if status.Position < end {
					return fmt.Errorf("node %s is at position %d of %d", node.Name, status.Position, end)
				}
				return fleet.CheckReady(status)
			})
		}
		recovery.PeakRSSBytes = max(recovery.PeakRSSBytes, readPeakRSSBytes(node.PID()))
	}
	recovery.Seconds = convertToSeconds(time.Since(start))
	r.ReportProgress("%d nodes returned in %.3f s", len(nodes), recovery.Seconds)
	return recovery, err
}
