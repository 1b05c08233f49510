package bench

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/bench/load"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/runhistory"
)

// RunTally counts what the logs record about the benchmark's runs.
type RunTally struct {
	// VerifiedRuns each have exactly one terminal event.
	VerifiedRuns  int `json:"verified_runs"`
	SucceededRuns int `json:"succeeded_runs"`
	// SustainedRuns were running from before the steady state until the benchmark canceled them.
	SustainedRuns int `json:"sustained_runs"`
	// FalseLeaseExpiries ended as lease_expired or not_started, although no worker is ever stopped.
	FalseLeaseExpiries int `json:"false_lease_expiries"`
	// Heartbeats are those that committed during the steady state.
	Heartbeats int `json:"heartbeats"`
	// Wants is the count of all wants of the realm, including those that the scheduler created.
	Wants int `json:"wants"`

	scheduledCount, consumedCount, discoveryCount int
	eventCount                                    uint64
	unexpectedEnd                                 error
}

// BuildsResult is the result of MeasureBuilds, over all sites.
type BuildsResult struct {
	Summary
	RunTally
	HeartbeatsPerSecond float64 `json:"heartbeats_per_second"`
	// WantToStart is from the scheduled send time of a want until its job process reads the clock.
	WantToStart        load.Latency   `json:"want_to_start,omitzero"`
	NoopRunsPerSecond  float64        `json:"noop_runs_per_second,omitempty"`
	Takeovers          []Takeover     `json:"takeovers,omitempty"`
	MaxTakeoverSeconds float64        `json:"max_takeover_seconds,omitempty"`
	Scenario           ScenarioResult `json:"scenario,omitzero"`
	UplinkCuts         int            `json:"uplink_cuts"`
	// Elections are those of all realms before the takeovers.
	Elections      uint64   `json:"elections"`
	GateViolations []string `json:"gate_violations"`
	GateHolds      bool     `json:"gate_holds"`
	// Server covers the site nodes during the steady state.
	Server  Usage         `json:"server,omitzero"`
	Options BuildsOptions `json:"options"`
}

func (r *BuildsResult) addSite(site *buildSite) {
	r.VerifiedEvents += site.tally.eventCount
	r.VerifiedRuns += site.tally.VerifiedRuns
	r.SucceededRuns += site.tally.SucceededRuns
	r.SustainedRuns += site.tally.SustainedRuns
	r.FalseLeaseExpiries += site.tally.FalseLeaseExpiries
	r.Heartbeats += site.tally.Heartbeats
	r.UplinkCuts += site.uplinkCutCount
	r.Wants += site.tally.Wants
	r.Scenario = site.scenario
	for _, takeover := range site.takeovers {
		r.Takeovers, r.MaxTakeoverSeconds = append(r.Takeovers, takeover), max(r.MaxTakeoverSeconds, takeover.Seconds)
	}
}

func (r *BuildsResult) evaluateGate() {
	r.GateViolations = []string{}
	if r.Elections > 0 {
		r.GateViolations = append(r.GateViolations, fmt.Sprintf("%d elections", r.Elections))
	}
	if r.FalseLeaseExpiries > 0 {
		r.GateViolations = append(r.GateViolations, fmt.Sprintf("%d false lease expiries", r.FalseLeaseExpiries))
	}
	r.GateHolds = len(r.GateViolations) == 0
}

func (t *RunTally) countEvent(run *runhistory.Run, event api.Event, isInSteadyState bool) {
	t.eventCount++
	if event.Seal {
		t.VerifiedRuns++
	}
	switch {
	case event.Type == model.TypeRunScheduled:
		t.scheduledCount++
	case event.Type == model.TypeRunHeartbeat && isInSteadyState:
		t.Heartbeats++
	case event.Type == model.TypeRunSucceeded:
		t.SucceededRuns++
		t.consumedCount += len(run.Inputs)
	case run.Reason == model.ReasonMissingInputs:
		t.discoveryCount++
	case run.Reason == model.ReasonExitStatus && isPartitionOf(failingJob, run.Partition):
	case run.Reason == model.ReasonNoWants:
		t.SustainedRuns++
	case run.Reason == model.ReasonLeaseExpired || run.Reason == model.ReasonNotStarted:
		t.FalseLeaseExpiries++
	case event.Seal:
		t.unexpectedEnd = fmt.Errorf("run %s ended with %s %s", run.ID, event.Type, event.Data)
	}
}

// checkTotals compares the tally of a drained realm with what its API has reported.
func (t *RunTally) checkTotals(builtCount, liveRunCount int) error {
	switch {
	case t.unexpectedEnd != nil:
		return t.unexpectedEnd
	case t.VerifiedRuns != t.scheduledCount:
		return fmt.Errorf("%d of %d runs have a terminal event", t.VerifiedRuns, t.scheduledCount)
	case t.SucceededRuns != builtCount:
		return fmt.Errorf("%d runs succeeded, but %d partitions were reported as built", t.SucceededRuns, builtCount)
	case t.SustainedRuns > liveRunCount || t.SustainedRuns+t.FalseLeaseExpiries < liveRunCount:
		return fmt.Errorf("of %d live runs, %d were canceled and at most %d expired", liveRunCount, t.SustainedRuns, t.FalseLeaseExpiries)
	}
	return nil
}

func (s *buildSite) checkInputCounts() error {
	if s.tally.consumedCount == s.consumedCount && s.tally.discoveryCount == s.discoveryCount {
		return nil
	}
	return fmt.Errorf("runs read %d inputs and %d reported missing ones, expected %d and %d", s.tally.consumedCount, s.tally.discoveryCount, s.consumedCount, s.discoveryCount)
}

// verifyRuns drains the site and replays its log.
func (s *buildSite) verifyRuns(steadyStart, steadyEnd time.Time) error {
	if err := s.drainRuns(); err != nil {
		return err
	}
	if err := s.waitForReader(); err != nil {
		return err
	}
	err := runhistory.Replay(s.ctx, s.reader.client, s.name, func(run *runhistory.Run, event api.Event) {
		if strings.Contains(run.Partition, s.formatKeyPrefix()) {
			s.tally.countEvent(run, event, !event.Time.Before(steadyStart) && event.Time.Before(steadyEnd))
		}
	})
	if err == nil {
		err = cmp.Or(s.tally.checkTotals(s.builtCount, s.options.RunCount), s.checkInputCounts(), s.countWants())
	}
	return err
}

// waitForReader blocks until the reader has the site's current events.
func (s *buildSite) waitForReader() error {
	end, err := s.fetchEnd(s.ctx, s.name)
	if err != nil {
		return err
	}
	return s.reader.waitForEvent(s.name, end)
}

func (s *buildSite) countWants() error {
	request := s.newReplayRequest()
	request.Filter.Types = []string{model.TypeWantCreated}
	for page, err := range api.ReplayPages(s.ctx, s.client, request) {
		if err != nil {
			return err
		}
		s.tally.Wants += len(page.Events)
	}
	return nil
}

// drainRuns cancels the runs of liveJob and waits until they have ended.
func (s *buildSite) drainRuns() error {
	ctx, cancel := context.WithTimeout(s.ctx, startTimeout)
	defer cancel()
	if err := s.cancelLiveRuns(ctx); err != nil {
		return err
	}
	return fleet.Poll(ctx, func() error {
		activeCount, err := s.countRunsInState(api.StateActive)
		if err == nil && activeCount > 0 {
			return fmt.Errorf("%d canceled runs have not ended", activeCount)
		}
		return err
	})
}
