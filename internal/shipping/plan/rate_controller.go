package plan

import (
	"time"

	"github.com/kolvana/realmlog/internal/histogram"
)

const (
	// MinCatchUpRate is the least bytes per second of a realm's catch-up outside a
	// probe, which keeps live load from starving it. It fills one link of 50 Mbit/s.
	MinCatchUpRate = 8 << 20

	// The baseline is baselineQuantile of one to two windows of baselineWindowSamples.
	baselineQuantile      = 0.95
	baselineWindowSamples = 1000
	minBaselineSamples    = 5
	// A commit is slow from latencyFactor times the baseline plus a slack. Above
	// highLatency, which leaves a margin to 50 ms at the client, highLatencyFactor applies.
	latencyFactor     = 1.7
	latencySlack      = time.Millisecond / 2
	idleLatencySlack  = 40 * time.Millisecond
	highLatency       = 30 * time.Millisecond
	highLatencyFactor = 1.3

	// The rate is constant if the catch-up adds addedSlowShare to the share of slow commits, which
	// is taken to be at least minBackgroundShare without it.
	addedSlowShare     = 0.015
	minBackgroundShare = 0.005
	// A step counts as at least minStepSamples commits and at most maxSlowShare, so one stall costs little.
	maxSlowShare   = 0.12
	minStepSamples = 20
	// If most commits take overloadFactor times the slow latency, the rate is far too high.
	overloadFactor   = 1.2
	fastRateDecrease = 0.7
	// After fastIncreaseSteps without a slow commit, the rate is far too low.
	fastIncreaseSteps = 10
	fastRateIncrease  = 1.05

	// A probe ignores the commits of its first drainSteps, and the next one waits for minProbeGapSteps.
	probeRate        = 2 << 20
	probeSteps       = 10
	drainSteps       = 3
	minProbeGapSteps = 20
	// A probe that raises the baseline by changedBaselineFactor is repeated after recheckSteps.
	changedBaselineFactor = 1.25
	recheckSteps          = 100
	// Probes also repeat above highBackgroundShare, because the stalls may have ended.
	highBackgroundShare = 0.02
)

// feedback describes one step of a catch-up.
type feedback struct {
	latencies  histogram.Latencies
	realm      PacingReport
	hasAppends bool
}

// rateController finds the highest rate at which the catch-up makes only addedSlowShare
// of the commits slow, compared with a baseline from the time without catch-up.
// Commits that are slow also then, as on a disk with stalls, do not lower the rate.
//
// That baseline may be missing or outdated, and then no rate is low enough. So
// when the rate has halved, a probe almost stops the catch-up for a second and
// measures the baseline again. If it has risen, the catch-up was not the cause,
// and the rate returns to its peak. The probe may itself have met a stall, so
// it is repeated later.
type rateController struct {
	// peakRate is the highest rate since the last probe.
	rate, peakRate float64
	baseline       time.Duration
	// backgroundShare is the share of commits that are slow without catch-up. It is at most 1 - baselineQuantile.
	backgroundShare float64
	// window and previousWindow have commits without catch-up.
	window, previousWindow histogram.Latencies
	// stepCount is since the last start or end of a probe, and stepsWithoutSlow since the last slow commit.
	stepCount, stepsWithoutSlow int
	// probeGapSteps doubles with each probe that confirms the baseline.
	probeGapSteps           int
	isProbing, needsRecheck bool
}

func (c *rateController) currentRate() float64 {
	if c.isProbing {
		return probeRate
	}
	return c.rate
}

// resetRate forgets everything but the measurements without catch-up.
func (c *rateController) resetRate(rate float64) {
	*c = rateController{rate: rate, peakRate: rate, baseline: c.baseline, backgroundShare: c.backgroundShare, window: c.window, previousWindow: c.previousWindow}
}

func (c *rateController) learnBaseline(latencies *histogram.Latencies) {
	if latencies.CountSamples() == 0 {
		return
	}
	if c.window.CountSamples() >= baselineWindowSamples {
		c.previousWindow, c.window = c.window, histogram.Latencies{}
	}
	c.window.Add(latencies)
	recent := c.window
	if recent.Add(&c.previousWindow); recent.CountSamples() >= minBaselineSamples {
		c.baseline = recent.FindQuantile(baselineQuantile)
		c.backgroundShare = c.measureBackgroundShare(&recent)
	}
}

// measureBackgroundShare returns the slow share of latencies, from which the baseline has just been taken.
func (c *rateController) measureBackgroundShare(latencies *histogram.Latencies) float64 {
	return float64(latencies.CountAtLeast(c.computeSlowLatency(true))) / float64(max(latencies.CountSamples(), minStepSamples))
}

func (c *rateController) computeSlowLatency(hasAppends bool) time.Duration {
	scaleBaseline := func(factor float64) time.Duration { return time.Duration(factor * float64(c.baseline)) }
	if !hasAppends {
		return scaleBaseline(latencyFactor) + idleLatencySlack
	}
	return min(scaleBaseline(latencyFactor)+latencySlack, max(highLatency, scaleBaseline(highLatencyFactor)))
}

func (c *rateController) adjustRate(step *feedback) {
	if c.stepCount++; c.isProbing {
		c.continueProbe(&step.latencies)
		return
	}
	slowLatency, sampleCount := c.computeSlowLatency(step.hasAppends), max(step.latencies.CountSamples(), minStepSamples)
	slowShare := min(float64(step.latencies.CountAtLeast(slowLatency))/float64(sampleCount), maxSlowShare)
	if step.realm.Congested {
		slowShare = maxSlowShare
	}
	// Both shares must be of sampleCount, or a step with few commits could never exceed the background share.
	backgroundShare := c.backgroundShare * float64(step.latencies.CountSamples()) / float64(sampleCount)
	factor := 1 + max(backgroundShare, minBackgroundShare) + addedSlowShare - slowShare
	if 2*step.latencies.CountAtLeast(time.Duration(overloadFactor*float64(slowLatency))) > sampleCount {
		factor = fastRateDecrease
	}
	if c.stepsWithoutSlow++; slowShare > 0 {
		c.stepsWithoutSlow = 0
	} else if c.stepsWithoutSlow > fastIncreaseSteps {
		factor = fastRateIncrease
	}
	if !step.realm.Saturated {
		factor = min(factor, 1)
	}
	c.rate = max(c.rate*factor, MinCatchUpRate)
	c.peakRate = max(c.peakRate, c.rate)

	hasHalved := factor < 1 && c.rate <= max(c.peakRate/2, MinCatchUpRate)
	mayBeOutdated := c.needsRecheck || c.backgroundShare > highBackgroundShare
	if step.realm.Saturated && (hasHalved && c.stepCount >= c.probeGapSteps || mayBeOutdated && c.stepCount >= recheckSteps) {
		c.isProbing, c.stepCount, c.window, c.previousWindow = true, 0, histogram.Latencies{}, histogram.Latencies{}
	}
}

func (c *rateController) continueProbe(latencies *histogram.Latencies) {
	if c.stepCount > drainSteps {
		c.window.Add(latencies)
	}
	if c.stepCount < probeSteps {
		return
	}
	measured := c.window.FindQuantile(baselineQuantile)
	c.isProbing, c.stepCount, c.needsRecheck = false, 0, float64(measured) > changedBaselineFactor*float64(c.baseline)
	if c.needsRecheck {
		c.rate, c.probeGapSteps = c.peakRate, minProbeGapSteps
	} else {
		c.peakRate, c.probeGapSteps = c.rate, min(max(2*c.probeGapSteps, minProbeGapSteps), recheckSteps)
	}
	if c.needsRecheck || c.window.CountSamples() >= minBaselineSamples {
		c.baseline = measured
		// One probe has too few slow commits to replace the share.
		c.backgroundShare = (c.backgroundShare + c.measureBackgroundShare(&c.window)) / 2
	}
}
