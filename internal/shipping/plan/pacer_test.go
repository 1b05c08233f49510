package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runPacer returns the mean rate of a catch-up of one minute, and the share of it
// with a latency above twice the baseline.
func runPacer(baseline time.Duration, latencyAt func(rate float64) time.Duration) (meanRate, slowShare float64) {
	const idleSteps, catchUpSteps = 100, 600
	var pacer Pacer
	sample := LoadSample{SyncLatency: baseline, CommitLatency: baseline}
	for step := range idleSteps + catchUpSteps {
		sample.CommitIndex++
		sample.End++
		sample.AppliedIndex++
		if step >= idleSteps {
			sample.PacedBytes += uint64(pacer.Rate() * PacerInterval.Seconds())
			sample.CommitLatency = latencyAt(pacer.Rate())
			meanRate += pacer.Rate() / catchUpSteps
			if sample.CommitLatency > 2*baseline {
				slowShare += 1.0 / catchUpSteps
			}
		}
		pacer.Step(startTime.Add(time.Duration(step)*PacerInterval), sample)
	}
	return meanRate, slowShare
}

func TestPacerFindsTheCapacityOfSlowAndFastDisks(t *testing.T) {
	const baseline = 10 * time.Millisecond
	for _, capacity := range []float64{20 << 20, 200 << 20, 2000 << 20} {
		meanRate, slowShare := runPacer(baseline, func(rate float64) time.Duration {
			return time.Duration(float64(baseline) * max(1, 1.5*rate/capacity))
		})
		require.InDelta(t, 1, meanRate/capacity, 0.3)
		require.Less(t, slowShare, 0.01)
	}
}

func TestPacerRecoversFromSlownessThatCatchUpDidNotCause(t *testing.T) {
	meanRate, _ := runPacer(2*time.Millisecond, func(rate float64) time.Duration {
		return time.Duration(float64(12*time.Millisecond) * max(1, rate/(100<<20)))
	})
	require.Greater(t, meanRate, float64(50<<20))
}

func TestRealmIsCongestedIfCommitsMustWaitForACongestedNode(t *testing.T) {
	reports := makeReports(0, 0, 0, 0, 0)
	reports[1].Congested, reports[2].Congested = true, true
	require.False(t, makeView(reports, 0).IsRealmCongested("e"))
	require.True(t, makeView(reports, 0).IsRealmCongested("b"))
	reports[3].Congested = true
	require.True(t, makeView(reports, 0).IsRealmCongested("e"))
}
