package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/bench/load"
	"github.com/kolvana/realmlog/internal/fleet"
)

// Faults that MeasureFailover injects into the leader.
const (
	FaultKill      = "kill"
	FaultPause     = "pause"
	FaultStop      = "stop"
	FaultDiskStall = "disk-stall"
	// FaultNone only observes, for faults from elsewhere and for spurious elections.
	FaultNone = "none"
)

const diskStallDelay = time.Minute

// FailoverOptions configures MeasureFailover.
type FailoverOptions struct {
	Target
	Fault string  `json:"fault"`
	Rate  float64 `json:"rate"`
	// Rounds is the count of faults.
	Rounds int `json:"rounds"`
	// Settle is the time under load before each fault, and again after the new leader is ready.
	Settle api.Duration `json:"settle"`
}

// FailoverResult is the result of MeasureFailover.
type FailoverResult struct {
	Summary
	Options FailoverOptions `json:"options"`
	Server  *Usage          `json:"server"`
	// Latency covers the appends from the first fault to the end.
	Latency   load.Latency `json:"latency"`
	Elections uint64       `json:"elections"`
	// SpuriousElections are those that no fault explains, including any when the old leader returns.
	SpuriousElections uint64 `json:"spurious_elections"`
	// OutageSeconds has, per round, the longest time without an acknowledgement.
	OutageSeconds       []float64 `json:"outage_seconds"`
	MedianOutageSeconds float64   `json:"median_outage_seconds"`
	MaxOutageSeconds    float64   `json:"max_outage_seconds"`
}

func (o FailoverOptions) validate() error {
	if len(o.Endpoints) > 0 && o.Fault != FaultNone {
		return fmt.Errorf("--fault %s needs nodes that the benchmark starts; with --endpoint, pass --fault none and inject the faults yourself", o.Fault)
	}
	if o.Fault != FaultNone && o.Nodes < 3 {
		return fmt.Errorf("--fault %s leaves --nodes %d without a majority", o.Fault, o.Nodes)
	}
	return errors.Join(
		o.Target.validate(),
		checkChoices("fault", []string{FaultKill, FaultPause, FaultStop, FaultDiskStall, FaultNone}, o.Fault),
		checkRange("rate", o.Rate, 1, maxRate),
		checkRange("rounds", o.Rounds, 1, 10_000),
		checkRange("settle", o.Settle, minDuration, maxDuration),
	)
}

// MeasureFailover measures the write outage after a fault of the leader, under open-loop load.
func MeasureFailover(ctx context.Context, options FailoverOptions) (FailoverResult, error) {
	return execute(ctx, options.Host, options.validate, func(r *run) (result FailoverResult, err error) {
		target, err := r.loadTarget(options.Target, 0)
		if err != nil {
			return result, err
		}
		result.Options = options
		if err := runFailoverRounds(target, &result); err != nil {
			return result, err
		}
		sorted := slices.Sorted(slices.Values(result.OutageSeconds))
		result.MedianOutageSeconds, result.MaxOutageSeconds = sorted[len(sorted)/2], sorted[len(sorted)-1]
		result.Summary, err = target.verifyEvents("failover", target.client)
		return result, err
	})
}

func runFailoverRounds(target loadedRealm, result *FailoverResult) error {
	options := result.Options
	traffic := target.writer.StartOpenLoop(target.ctx, target.abort, options.Rate)
	defer traffic.Stop()
	firstTerm, stopMeter := target.fetchTerm(), target.startUsageMeter()
	target.sleep(options.Settle)
	measured := traffic.StartPhase()
	traffic.TakeLongestGap()
	var explainedElections uint64
	for round := range options.Rounds {
		electionCount, err := runLeaderFault(target.realm, options)
		if err != nil {
			return err
		}
		target.sleep(options.Settle)
		explainedElections += electionCount
		result.OutageSeconds = append(result.OutageSeconds, convertToSeconds(traffic.TakeLongestGap()))
		target.ReportProgress("round %d: outage of %.3f s", round+1, result.OutageSeconds[round])
	}
	traffic.Stop()
	result.Latency, result.Server, result.Elections = measured.Summarize(), stopMeter(), target.fetchTerm()-firstTerm
	result.SpuriousElections = result.Elections - explainedElections
	return nil
}

// runLeaderFault injects the fault, waits for a successor and restores the old
// leader. It returns the rise of the term until the successor was ready.
func runLeaderFault(target *realm, options FailoverOptions) (electionCount uint64, err error) {
	if options.Fault == FaultNone {
		return 0, target.ctx.Err()
	}
	ctx, cancel := context.WithTimeout(target.ctx, startTimeout+time.Duration(options.Settle))
	defer cancel()
	leader, err := target.local.WaitForLeader(ctx)
	if err != nil {
		return 0, err
	}
	term := target.fetchTerm()
	restore, err := injectFault(target, leader, options.Fault)
	if err != nil {
		return 0, err
	}
	err = fleet.Poll(ctx, func() error {
		successor, err := target.local.WaitForLeader(ctx)
		if err != nil || successor == leader {
			return cmp.Or(err, fmt.Errorf("node %s still leads after fault %s", leader.Name, options.Fault))
		}
		status, err := successor.FetchStatus(ctx)
		electionCount = status.Term - term
		return err
	})
	if err != nil {
		return 0, err
	}
	target.sleep(options.Settle)
	if err := restore(); err != nil {
		return 0, err
	}
	return electionCount, leader.WaitForStatus(ctx, fleet.CheckReady)
}

func injectFault(target *realm, node *fleet.Node, fault string) (restore func() error, err error) {
	switch fault {
	case FaultPause:
		return node.Resume, node.Pause()
	case FaultDiskStall:
		return func() error { return target.setSyncDelay(node, time.Duration(target.SyncDelay)) }, target.setSyncDelay(node, diskStallDelay)
	case FaultStop:
		node.Stop()
	default:
		node.Kill()
	}
	return node.Start, nil
}
