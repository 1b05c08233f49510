package bench

import (
	"context"
	"errors"
	"runtime/debug"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/bench/load"
)

const (
	// stallSyncDelay is added to every sync during OverloadOptions.Stall.
	stallSyncDelay = 600 * time.Millisecond
	// A realm has recovered at the end of the first recoveryInterval with recoveredShare of its capacity.
	recoveryInterval = 250 * time.Millisecond
	recoveredShare   = 0.8
)

// OverloadOptions configures MeasureOverload.
type OverloadOptions struct {
	Target
	// The capacity is the rate of a closed loop with Concurrency appends in flight, during Baseline.
	Concurrency int          `json:"concurrency"`
	Baseline    api.Duration `json:"baseline"`
	// Load is the rate of new appends during Duration, as a multiple of the capacity.
	Load     float64      `json:"load"`
	Duration api.Duration `json:"duration"`
	// Stall is for how long all disks stall before Duration, under the same load.
	Stall       api.Duration `json:"stall"`
	CallTimeout api.Duration `json:"call_timeout"`
	Backoff     api.Duration `json:"backoff"`
	// RunCount runs keep their leases meanwhile.
	RunCount int `json:"runs"`
}

// OverloadResult is the result of MeasureOverload. Rates count each append once, when its caller has the answer.
type OverloadResult struct {
	Summary
	Options           OverloadOptions `json:"options"`
	CapacityPerSecond float64         `json:"capacity_per_second"`
	// OfferedPerSecond omits the appends that were due while the load generator had its maximum in progress.
	OfferedPerSecond     float64 `json:"offered_per_second"`
	UsefulPerSecond      float64 `json:"useful_per_second"`
	UsefulShare          float64 `json:"useful_share"`
	FailedCallsPerSecond float64 `json:"failed_calls_per_second"`
	// UnknownOutcomesPerSecond counts those of the failed calls that a node may have worked on.
	UnknownOutcomesPerSecond float64 `json:"unknown_outcomes_per_second"`
	// RecoverySeconds is the time from the end of the stall to recoveredShare of the capacity; absent if that was not reached.
	RecoverySeconds float64 `json:"recovery_seconds,omitempty"`
	// BacklogCount appends were in progress at the end of Duration.
	BacklogCount     int64   `json:"backlog_count"`
	DrainSeconds     float64 `json:"drain_seconds"`
	Elections        uint64  `json:"elections"`
	LostLeases       int     `json:"lost_leases"`
	Server           *Usage  `json:"server"`
	ClientCPUSeconds float64 `json:"client_cpu_seconds"`
}

func (o OverloadOptions) validate() error {
	return errors.Join(
		o.Target.validate(),
		checkRange("concurrency", o.Concurrency, 1, 200_000),
		checkRange("baseline", o.Baseline, minDuration, maxDuration),
		checkRange("load", o.Load, 0.01, 100),
		checkRange("duration", o.Duration, minDuration, maxDuration),
		checkRange("stall", o.Stall, 0, maxDuration),
		checkRange("call-timeout", o.CallTimeout, minDuration, maxDuration),
		checkRange("backoff", o.Backoff, 0, maxDuration),
		checkRange("runs", o.RunCount, 0, 1000),
	)
}

// MeasureOverload measures the useful work of a realm whose clients time out and retry without end.
func MeasureOverload(ctx context.Context, options OverloadOptions) (OverloadResult, error) {
	return execute(ctx, options.Host, options.validate, func(r *run) (result OverloadResult, err error) {
		// Each garbage collection of the load generator scans the stacks of all its callers.
		defer debug.SetGCPercent(debug.SetGCPercent(400))
		options.workerSlots = options.RunCount
		target, err := r.loadTarget(options.Target, 0)
		if err != nil {
			return result, err
		}
		if err := target.startRuns(options.RunCount); err != nil {
			return result, err
		}
		policy := &load.RetryPolicy{Timeout: time.Duration(options.CallTimeout), Backoff: time.Duration(options.Backoff)}
		target.writer.WrapDrivers(policy.NewDriver)
		firstTerm := target.fetchTerm()
		result = OverloadResult{Options: options, CapacityPerSecond: measureCapacity(target, policy, options)}
		runOverload(target, policy, &result)
		result.Elections = target.fetchTerm() - firstTerm
		if _, result.LostLeases, err = target.countRuns(options.RunCount); err != nil {
			return result, err
		}
		result.Summary, err = target.verifyEvents("overload", target.client)
		return result, err
	})
}

func measureCapacity(target loadedRealm, policy *load.RetryPolicy, options OverloadOptions) float64 {
	target.ReportProgress("measuring the capacity for %v", options.Baseline)
	defer target.writer.StartClosedLoop(target.ctx, target.abort, options.Concurrency).Stop()
	target.sleep(options.Baseline / 2)
	start, initialCount := time.Now(), policy.CompletedCount.Load()
	target.sleep(options.Baseline)
	return divide(policy.CompletedCount.Load()-initialCount, time.Since(start).Seconds())
}

func runOverload(target loadedRealm, policy *load.RetryPolicy, result *OverloadResult) {
	options := result.Options
	target.ReportProgress("offering %v times the capacity of %.0f/s for %v", options.Load, result.CapacityPerSecond, options.Stall+options.Duration)
	if options.Stall > 0 {
		target.setDiskStall(stallSyncDelay)
	}
	traffic := target.writer.StartOpenLoop(target.ctx, target.abort, options.Load*result.CapacityPerSecond)
	if options.Stall > 0 {
		target.sleep(options.Stall)
		target.setDiskStall(time.Duration(target.SyncDelay))
	}
	stopMeter, clientCPUSeconds := target.startUsageMeter(), readOwnCPUSeconds()
	start, startedCount, completedCount, failedCount := time.Now(), policy.StartedCount.Load(), policy.CompletedCount.Load(), policy.FailedCallCount.Load()
	unknownCount := policy.UnknownOutcomeCount.Load()
	for time.Since(start) < time.Duration(options.Duration) && target.ctx.Err() == nil {
		intervalStart, initialCount := time.Now(), policy.CompletedCount.Load()
		target.sleep(api.Duration(recoveryInterval))
		rate := divide(policy.CompletedCount.Load()-initialCount, time.Since(intervalStart).Seconds())
		if options.Stall > 0 && result.RecoverySeconds == 0 && rate >= recoveredShare*result.CapacityPerSecond {
			result.RecoverySeconds = convertToSeconds(time.Since(start))
		}
	}
	end := time.Now()
	seconds := end.Sub(start).Seconds()
	result.OfferedPerSecond = divide(policy.StartedCount.Load()-startedCount, seconds)
	result.UsefulPerSecond = divide(policy.CompletedCount.Load()-completedCount, seconds)
	result.FailedCallsPerSecond = divide(policy.FailedCallCount.Load()-failedCount, seconds)
	result.UnknownOutcomesPerSecond = divide(policy.UnknownOutcomeCount.Load()-unknownCount, seconds)
	result.UsefulShare = divide(result.UsefulPerSecond, result.CapacityPerSecond)
	result.BacklogCount = policy.StartedCount.Load() - policy.CompletedCount.Load()
	traffic.Stop()
	result.DrainSeconds = convertToSeconds(time.Since(end))
	result.Server, result.ClientCPUSeconds = stopMeter(), divide(readOwnCPUSeconds()-clientCPUSeconds, 1)
}

// setDiskStall sets the sync delay of all nodes, and ends the run if that fails.
func (r *realm) setDiskStall(delay time.Duration) {
	if r.local == nil {
		r.abort(errors.New("--stall needs nodes that the benchmark starts; remove it or --endpoint"))
	}
	if err := r.setAllSyncDelays(delay); err != nil {
		r.abort(err)
	}
}
