package bench

import (
	"context"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/bench/emulation"
	"github.com/kolvana/realmlog/internal/bench/load"
	"github.com/kolvana/realmlog/internal/fleet"
)

// Interval is a period of a measurement. It is zero if the measurement has no such period.
type Interval struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

// HQObservations is what the role of headquarters measures apart from its own appends.
type HQObservations struct {
	HealAt time.Time `json:"heal_at"`
	// Idle is without any events, and Steady under live load after the catch-up.
	Idle   Interval `json:"idle,omitzero"`
	Steady Interval `json:"steady,omitzero"`
	// Lag runs from the commit at a site to a consumer of the merged order, during Steady.
	Lag load.Latency `json:"lag"`
	// ReplayEventsPerSecond is the rate of a later replay of the same events.
	ReplayEventsPerSecond float64 `json:"replay_events_per_second"`
	// CompactReplayEventsPerSecond is that of a second one, with api.TokenCompact.
	CompactReplayEventsPerSecond float64 `json:"compact_replay_events_per_second"`
	// WantsBefore and WantsDuring run from the scheduled time of a want for a trivial job until it is satisfied.
	WantsBefore load.Latency `json:"wants_before"`
	WantsDuring load.Latency `json:"wants_during"`
	// PackedBytesPerEvent is that of a sample of the sites' events, if every block is packed.
	PackedBytesPerEvent float64 `json:"packed_bytes_per_event"`
}

// catchupHQ is the role of the live load at headquarters.
type catchupHQ struct {
	*catchup
	// loadClient has its own connection, so that the load does not queue behind the sites' reads.
	loadClient   *client.Client
	observations *HQObservations
	// steadyEvents has checked the events of the steady state, which follow steadyStart.
	steadyEvents *load.MergedChecker
	steadyStart  api.ReadEventsRequest
}

func (c *catchup) runHQ(result *RealmCatchup, observations *HQObservations) (err error) {
	h := &catchupHQ{catchup: c, observations: observations}
	if h.loadClient, err = c.openClient(client.Config{Endpoints: c.hq.endpoints}); err != nil {
		return err
	}
	if observations.PackedBytesPerEvent, err = emulation.MeasurePackedBytes(c.scenario.describeMeanSite()); err != nil {
		return err
	}
	if err := h.startWorker(); err != nil {
		return err
	}
	if observations.Idle, err = c.findIdleInterval(); err != nil {
		return err
	}
	driver := load.NewStoreDriver(h.loadClient)
	writer := load.NewWriter(c.hq.name, c.hq.scope, c.scenario.Workload, driver)
	if err := h.measure(writer, result); err != nil {
		return err
	}
	if err := h.measureSteadyReplays(); err != nil {
		return err
	}
	if err := c.barrier.announce(c.ctx, liveReplayedType, c.hq.name, ""); err != nil {
		return err
	}
	c.ReportProgress("verifying at headquarters")
	request := c.hq.newReplayRequest()
	result.VerifiedEvents, err = writer.Ledger.VerifyReplay(c.ctx, driver, request)
	return err
}

// describeMeanSite returns a site without skew, for the size of its events.
func (s CatchupScenario) describeMeanSite() emulation.Config {
	return emulation.Config{Realm: fleet.FormatSiteName(1), Workload: s.Workload, History: s.History, Rate: s.Rate}
}

func (h *catchupHQ) measure(writer *load.Writer, result *RealmCatchup) (err error) {
	if h.observations.HealAt, err = h.waitForHealTime(); err != nil {
		return err
	}
	stopWants := h.startWants()
	defer stopWants()
	live, err := h.runUntilHeal(h.hq, writer, h.scenario.HQRate, result, func(context.Context) (uint64, error) { return 0, nil })
	if err != nil {
		return err
	}
	h.ReportProgress("healing %d uplinks", h.scenario.SiteCount+h.scenario.EmulatedSiteCount)
	stopFaults := h.startFaults(live, h.injectHQFaults)
	if _, err := h.barrier.waitForAllSites(siteReplayableType); err != nil {
		return err
	}
	stopFaults()
	h.ReportProgress("all sites are replayable after %.1f s", time.Since(live.healAt).Seconds())
	live.startIndexingPhase()
	if _, err := h.barrier.waitForAllSites(siteIndexedType); err != nil {
		return err
	}
	live.startSteadyState()
	stopWants()
	if err := h.measureSteadyState(); err != nil {
		return err
	}
	if _, err := h.barrier.waitForAllSites(siteMeasuredType); err != nil {
		return err
	}
	live.stop()
	return nil
}

// startWorker starts the worker for the wants, and waits until it has executed one.
func (h *catchupHQ) startWorker() error {
	if h.scenario.WantRate == 0 {
		return nil
	}
	directory, err := h.createFleetDirectory()
	if err != nil {
		return err
	}
	options := fleet.Options{Executable: h.Executable, Directory: directory, CertificateDirectory: h.CertificateDirectory}
	worker, err := fleet.NewStandaloneWorker(options, h.hq.name, h.hq.endpoints)
	if err != nil {
		return err
	}
	h.addCleanup(worker.Kill)
	h.watchForCrashes(worker.CheckCrash)
	if err := worker.Start(); err != nil {
		return err
	}
	err = fleet.Poll(h.ctx, func() error {
		_, err := h.loadClient.ApplyJobs(h.ctx, api.ApplyJobsRequest{Jobs: []api.Job{noopJob}})
		return err
	})
	if err != nil {
		return err
	}
	return fleet.Poll(h.ctx, func() error { return h.buildPartition(h.ctx, "first") })
}

// buildPartition returns once a want for the partition of noopJob with key is satisfied.
func (h *catchupHQ) buildPartition(ctx context.Context, key any) error {
	ctx, cancel := context.WithTimeout(ctx, load.FailureLatency)
	defer cancel()
	request := h.hq.newWantRequest(noopJob, key)
	if _, err := h.loadClient.CreateWant(ctx, request); err != nil {
		return err
	}
	want, err := h.loadClient.GetWant(ctx, api.GetRequest{ID: request.ID, Wait: true})
	if err == nil && want.State != api.WantSatisfied {
		return api.Errorf(api.CodeInternal, "want %s ended as %s: %s", request.ID, want.State, want.Message)
	}
	return err
}

// startWants sends wants at WantRate from the start of the baseline until stop is called, which waits for their results.
func (h *catchupHQ) startWants() (stop func()) {
	return h.startTask(func(ctx context.Context) error {
		var before, during load.Recorder
		var wants errgroup.Group
		wants.SetLimit(maxConcurrentProbes)
		healAt := h.observations.HealAt
		start := healAt.Add(-time.Duration(h.scenario.Baseline))
		for index := 0; h.scenario.WantRate > 0; index++ {
			dueAt := start.Add(time.Duration(float64(index) / h.scenario.WantRate * float64(time.Second)))
			if notify.Sleep(ctx, time.Until(dueAt)) != nil {
				break
			}
			latencies := &during
			if dueAt.Before(healAt) {
				latencies = &before
			}
			wants.Go(func() error {
				err := h.buildPartition(h.ctx, index)
				latencies.Record(time.Since(dueAt), err == nil)
				return nil
			})
		}
		err := wants.Wait()
		h.observations.WantsBefore, h.observations.WantsDuring = before.Summarize(), during.Summarize()
		return err
	})
}

// measureSteadyState follows the merged order from its head. The clocks of the sites' machines must agree with this one.
func (h *catchupHQ) measureSteadyState() error {
	if h.scenario.SteadyState == 0 {
		return nil
	}
	if _, err := h.barrier.waitForAllSites(siteSteadyType); err != nil {
		return err
	}
	head, err := h.hq.client.ReadEvents(h.ctx, api.ReadEventsRequest{Backward: true, Limit: 1})
	if err != nil {
		return err
	}
	h.steadyStart = api.ReadEventsRequest{After: head.Events[0].Cursor, History: head.History, Limit: api.MaxPageEvents, ReuseBuffers: true}
	h.steadyEvents = load.NewMergedChecker(h.hq.name, h.steadyStart)
	h.steadyEvents.Request.Wait = true
	var lag load.Recorder
	ownPrefix := h.hq.name + "/"
	h.steadyEvents.ObserveEvents = func(events []api.Event) {
		now := time.Now()
		for index := range events {
			if !strings.HasPrefix(events[index].Stream, ownPrefix) {
				lag.Record(now.Sub(events[index].Time), true)
			}
		}
	}
	h.observations.Steady.Start = time.Now()
	stopFollowing := h.startTask(func(ctx context.Context) error { return h.steadyEvents.ReadPages(ctx, h.hq.client, nil) })
	h.sleep(h.scenario.SteadyState)
	stopFollowing()
	h.observations.Steady.End = time.Now()
	h.observations.Lag = lag.Summarize()
	h.ReportProgress("in the steady state, %d events had a lag of %.0f ms at p50 and %.0f ms at p99", h.observations.Lag.Count, h.observations.Lag.P50, h.observations.Lag.P99)
	return h.ctx.Err()
}

// measureSteadyReplays replays the events of the steady state with each format of tokens.
func (h *catchupHQ) measureSteadyReplays() (err error) {
	if h.steadyEvents == nil || h.steadyEvents.Request.After == h.steadyStart.After {
		return nil
	}
	if h.observations.ReplayEventsPerSecond, err = h.measureSteadyReplay(api.TokenFull); err != nil {
		return err
	}
	h.observations.CompactReplayEventsPerSecond, err = h.measureSteadyReplay(api.TokenCompact)
	return err
}

// measureSteadyReplay returns the events per second, and compares the events with those that measureSteadyState received.
func (h *catchupHQ) measureSteadyReplay(tokenFormat api.TokenFormat) (float64, error) {
	replay := load.NewMergedChecker(h.hq.name, h.steadyStart)
	replay.Request.TokenFormat = tokenFormat
	replay.Until = h.steadyEvents.Request.After
	start := time.Now()
	if err := replay.ReadPages(h.ctx, h.hq.client, nil); err != nil {
		return 0, err
	}
	return divide(replay.Until-h.steadyStart.After, time.Since(start).Seconds()), replay.Digest().Compare(h.steadyEvents.Digest().String())
}
