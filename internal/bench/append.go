package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/bench/load"
	"github.com/kolvana/realmlog/internal/fleet"
)

// What a subscriber follows.
const (
	SubscriptionRealm  = "realm"
	SubscriptionStream = "stream"
)

// AppendOptions configures MeasureAppend.
type AppendOptions struct {
	Target
	Warmup   api.Duration `json:"warmup"`
	Duration api.Duration `json:"duration"`
	// Rate is the appends per second of an open loop; 0 selects a closed loop with Concurrency appends in flight.
	Rate        float64 `json:"rate"`
	Concurrency int     `json:"concurrency"`
	// Unconditional appends with expected version any.
	Unconditional bool `json:"unconditional"`
	// NoRetry counts a refusal as a failure at once, instead of letting the Go client retry it.
	NoRetry         bool   `json:"no_retry"`
	SubscriberCount int    `json:"subscribers"`
	Subscription    string `json:"subscription"`
}

// AppendResult is the result of MeasureAppend.
type AppendResult struct {
	Summary
	Options AppendOptions `json:"options"`
	// AppendsPerSecond counts acknowledged appends.
	AppendsPerSecond float64      `json:"appends_per_second"`
	Latency          load.Latency `json:"latency"`
	// Outcomes is nil if every append was acknowledged.
	Outcomes *load.Outcomes `json:"outcomes,omitempty"`
	// MaxDispatchLag is how far the load generator itself fell behind Rate.
	MaxDispatchLag float64 `json:"max_dispatch_lag_ms"`
	// Delivery is the time from commit to a subscriber.
	Delivery load.Latency `json:"delivery,omitzero"`
	// Elections is the rise of the Raft term.
	Elections                  uint64     `json:"elections"`
	Server                     *Usage     `json:"server"`
	Disk                       *DiskUsage `json:"disk"`
	ServerCPUSecondsPerMillion float64    `json:"server_cpu_seconds_per_million,omitempty"`
	ClientCPUSecondsPerMillion float64    `json:"client_cpu_seconds_per_million"`
}

func (o AppendOptions) validate() error {
	return errors.Join(
		o.Target.validate(),
		checkRange("warmup", o.Warmup, 0, maxDuration),
		checkRange("duration", o.Duration, minDuration, maxDuration),
		checkRate("rate", o.Rate),
		checkRange("concurrency", o.Concurrency, 1, 200_000),
		checkRange("subscribers", o.SubscriberCount, 0, 100_000),
		checkChoices("subscription", []string{SubscriptionRealm, SubscriptionStream}, o.Subscription),
	)
}

// MeasureAppend measures the throughput and latency of appends of one event each.
func MeasureAppend(ctx context.Context, options AppendOptions) (AppendResult, error) {
	return execute(ctx, options.Host, options.validate, func(r *run) (result AppendResult, err error) {
		var retryTimeout time.Duration
		if options.NoRetry {
			retryTimeout = -1
		}
		target, err := r.loadTarget(options.Target, retryTimeout)
		if err != nil {
			return result, err
		}
		// Subscribers have their own connections, so that acknowledgements do not queue behind their events.
		subscriberTarget := options.Target
		subscriberTarget.ClientCount = min(options.ClientCount, options.SubscriberCount)
		subscriberDrivers, err := target.openDrivers(subscriberTarget, 0)
		if err != nil {
			return result, err
		}
		drainSubscribers := startSubscribers(target, subscriberDrivers, options)
		result = runAppendLoad(target, options)
		if result.Delivery, err = drainSubscribers(); err != nil {
			return result, err
		}
		result.Summary, err = target.verifyEvents("append", target.client)
		result.Disk = target.measureDisk(result.VerifiedEvents)
		return result, err
	})
}

func runAppendLoad(target loadedRealm, options AppendOptions) AppendResult {
	target.ReportProgress("appending for %v after a warmup of %v", options.Duration, options.Warmup)
	target.writer.Unconditional = options.Unconditional
	firstTerm := target.fetchTerm()
	var traffic *load.Traffic
	if options.Rate > 0 {
		traffic = target.writer.StartOpenLoop(target.ctx, target.abort, options.Rate)
	} else {
		traffic = target.writer.StartClosedLoop(target.ctx, target.abort, options.Concurrency)
	}
	target.sleep(options.Warmup)

	stopMeter, clientCPUSeconds := target.startUsageMeter(), readOwnCPUSeconds()
	start, measured := time.Now(), traffic.StartDetailedPhase()
	target.sleep(options.Duration)
	traffic.Stop()
	elapsed := time.Since(start)

	result := AppendResult{Options: options, Server: stopMeter(), Latency: measured.Summarize()}
	if result.Latency.FailedCount > 0 {
		result.Outcomes = new(measured.SummarizeOutcomes())
	}
	result.MaxDispatchLag = divide(traffic.MaxDispatchLag(), time.Millisecond)
	acknowledgedCount := result.Latency.Count - result.Latency.FailedCount
	result.AppendsPerSecond = divide(acknowledgedCount, elapsed.Seconds())
	result.ClientCPUSecondsPerMillion = divide(1e6*(readOwnCPUSeconds()-clientCPUSeconds), acknowledgedCount)
	if result.Server != nil {
		result.ServerCPUSecondsPerMillion = divide(1e6*result.Server.CPUSeconds, acknowledgedCount)
	}
	result.Elections = target.fetchTerm() - firstTerm
	return result
}

// startSubscribers returns a function that waits until the subscribers have all
// acknowledged events, verifies them and returns their delivery latency.
func startSubscribers(target loadedRealm, drivers []load.Driver, options AppendOptions) (drain func() (load.Latency, error)) {
	var deliveries load.Recorder
	var subscribers []*load.Subscriber
	ledger, measuredFrom := target.writer.Ledger, time.Now().Add(time.Duration(options.Warmup))
	ctx, cancel := context.WithCancel(target.ctx)
	group, ctx := errgroup.WithContext(ctx)
	for index := range options.SubscriberCount {
		driver := drivers[index%len(drivers)]
		subscriber := ledger.NewRealmSubscriber(driver, target.newReplayRequest().After)
		if options.Subscription == SubscriptionStream {
			subscriber = ledger.NewStreamSubscriber(driver, index%ledger.StreamCount())
		}
		subscribers = append(subscribers, subscriber)
		group.Go(func() error { return subscriber.Run(ctx, measuredFrom, &deliveries) })
	}
	return func() (load.Latency, error) {
		// After the timeout, a subscriber that lacks events reports them.
		defer time.AfterFunc(startTimeout, cancel).Stop()
		expectedCount := ledger.CountEvents("")
		for index, subscriber := range subscribers {
			if options.Subscription == SubscriptionStream {
				expectedCount = ledger.CountStreamEvents(index % ledger.StreamCount())
			}
			_ = fleet.Poll(ctx, func() error {
				if count := subscriber.ReceivedCount(); count < expectedCount {
					return fmt.Errorf("subscriber %d has %d of %d events", index, count, expectedCount)
				}
				return nil
			})
		}
		cancel()
		err := group.Wait()
		return deliveries.Summarize(), err
	}
}
