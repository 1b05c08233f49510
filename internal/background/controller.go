package background

import (
	"slices"
	"time"

	"github.com/kolvana/realmlog/internal/base/histogram"
)

const (
	// ControlInterval separates the calls of Controller.Step while there is live or background work.
	ControlInterval = 100 * time.Millisecond
	// MinShare keeps live load from starving background work.
	MinShare = 1.0 / 8
	// IdleShare is the use below which background work counts as absent.
	IdleShare = MinShare / 4
	// headroomFactor bounds the share relative to its use at a decrease, which so has an effect soon.
	headroomFactor = 1.5

	// Commits beside work of up to baselineShare form the baseline.
	baselineShare = 1.5 * MinShare
	// The baseline is the median p98 of recent windows, so stalls in a few of them do not raise it.
	baselineWindowSamples = 1000
	baselineWindowCount   = 6
	// The start of background work is known up to reportDelaySteps late.
	reportDelaySteps = 3
	// A commit is slow from maxLatency, which leaves a margin to 50 ms at the
	// client, but at least and at most from these factors times the baseline.
	maxLatency       = 20 * time.Millisecond
	minLatencyFactor = 1.35
	maxLatencyFactor = 1.65
	// The share is constant if targetSlowFraction of the commits are slow, and grows by maxIncrease per step if none is.
	targetSlowFraction = 0.02
	maxIncrease        = 0.04
	// A decrease is at most stallDecrease plus overloadDecrease times the slow fraction, so a short stall costs little.
	stallDecrease    = 0.1
	overloadDecrease = 0.4
	// The mean share follows the share with a time constant of meanShareSteps.
	meanShareSteps = 30
	// A step without a slow commit recovers recoveryFraction of the distance to the mean share.
	recoveryFraction = 0.3
	// probeSteps at MinShare measure a new baseline.
	probeSteps = 20
	// maxProbedLatencyFactor allows for the work that continues during a probe.
	maxProbedLatencyFactor = 1.5
	// A doubtful baseline is measured again after recheckSteps.
	recheckSteps = 100
)

// Controller finds the highest share at which background work makes few commits slow.
//
// Its baseline is the commits of the steps in which background work used hardly more than
// MinShare. If commits become slow for another reason, the share falls to that minimum.
// It stays there while a new baseline is measured, and then rises again.
//
// A stall lowers the share within a few steps, which maxIncrease alone would take seconds to undo.
// So the share returns quickly to its recent mean, and only grows slowly beyond that.
type Controller struct {
	// Share is for Scheduler.SetShare.
	Share float64
	// SlowLatency is the latency from which a commit is slow.
	SlowLatency time.Duration

	meanShare    float64
	window       histogram.Latencies
	previousP98s []time.Duration
	// candidates has the commits of the last steps, until they are known to belong to the baseline.
	candidates                           []histogram.Latencies
	remainingProbeSteps, stepsSinceProbe int
	// latencyBeforeProbe is 0 unless the present work has caused a probe.
	latencyBeforeProbe time.Duration
}

// NewController returns a Controller that starts at share, without a baseline.
func NewController(share float64) Controller {
	return Controller{Share: share, meanShare: share, SlowLatency: maxLatency}
}

// Step adjusts Share to the commits since the last call. The parameter usedShare is the recent use of the busiest Scheduler.
func (c *Controller) Step(commits *histogram.Latencies, usedShare float64) {
	if usedShare <= baselineShare {
		c.learnBaseline(commits)
	} else {
		c.candidates = nil
	}
	slowFraction := float64(commits.CountAtLeast(c.SlowLatency)) / float64(max(commits.CountSamples(), 1))
	factor := 1 + max(maxIncrease*(1-slowFraction/targetSlowFraction), -stallDecrease-overloadDecrease*slowFraction)
	c.stepsSinceProbe++
	c.meanShare += (c.Share - c.meanShare) / meanShareSteps
	switch {
	case c.remainingProbeSteps > 0:
		c.remainingProbeSteps--
	case usedShare < IdleShare:
		c.Share, c.latencyBeforeProbe = 1, 0
	case c.stepsSinceProbe >= recheckSteps && commits.CountSamples() > 0 && c.isBaselineDoubtful():
		c.startProbe()
	case slowFraction == 0:
		c.Share = min(max(c.Share*factor, c.Share+recoveryFraction*(c.meanShare-c.Share)), 1)
	case factor >= 1:
		c.Share = min(c.Share*factor, 1)
	case usedShare > baselineShare:
		c.Share = min(c.Share, headroomFactor*usedShare) * factor
		if c.Share <= baselineShare {
			c.startProbe()
		}
	}
}

// isBaselineDoubtful reports whether the baseline is missing, or was raised by a probe, which may have met a stall.
func (c *Controller) isBaselineDoubtful() bool {
	return c.window.CountSamples() == 0 || c.latencyBeforeProbe > 0 && float64(c.SlowLatency) > minLatencyFactor*float64(c.latencyBeforeProbe)
}

func (c *Controller) startProbe() {
	*c = Controller{Share: MinShare, meanShare: c.meanShare, SlowLatency: c.SlowLatency, latencyBeforeProbe: c.SlowLatency, remainingProbeSteps: probeSteps}
}

func (c *Controller) learnBaseline(commits *histogram.Latencies) {
	c.candidates = append(c.candidates, *commits)
	if len(c.candidates) <= reportDelaySteps {
		return
	}
	commits, c.candidates = &c.candidates[0], c.candidates[1:]
	if commits.CountSamples() == 0 {
		return
	}
	if c.window.CountSamples() >= baselineWindowSamples {
		c.previousP98s = append(c.previousP98s, c.window.FindQuantile(1-targetSlowFraction))
		c.previousP98s = c.previousP98s[max(len(c.previousP98s)-baselineWindowCount, 0):]
		c.window = histogram.Latencies{}
	}
	c.window.Add(commits)
	p98s := append(slices.Clone(c.previousP98s), c.window.FindQuantile(1-targetSlowFraction))
	slices.Sort(p98s)
	p98 := float64(p98s[len(p98s)/2])
	maxFactor := maxLatencyFactor
	if c.latencyBeforeProbe > 0 {
		maxFactor = maxProbedLatencyFactor
	}
	c.SlowLatency = min(max(maxLatency, time.Duration(minLatencyFactor*p98)), time.Duration(maxFactor*p98))
}
