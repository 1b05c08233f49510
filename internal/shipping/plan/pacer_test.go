package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

// runPacer returns the mean rate of a catch-up of one minute, and the share of it
// with a latency above twice the baseline.
func runPacer(baseline time.Duration, latencyAt func(rate float64) time.Duration) (meanRate, slowShare float64) {
	const idleSteps, catchUpSteps = 100, 600
	var pacer Pacer
	sample := LoadSample{SyncLatency: baseline, CommitLatency: baseline, Leader: "a"}
	view := makeView(makeReports(0), 0)
	for step := range idleSteps + catchUpSteps {
		sample.CommitIndex++
		sample.End++
		sample.AppliedIndex++
		if step >= idleSteps {
			sample.TransferCount = 1
			sample.PacedBytes += uint64(pacer.Rate() * PacerInterval.Seconds())
			sample.CommitLatency = latencyAt(pacer.Rate())
			meanRate += pacer.Rate() / catchUpSteps
			if sample.CommitLatency > 2*baseline {
				slowShare += 1.0 / catchUpSteps
			}
		}
		pacer.Step(startTime.Add(time.Duration(step)*PacerInterval), view, sample)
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
	isCongested := func(leader string) bool { return makeView(reports, 0).sumPacing(PacingReport{}, leader).Congested }
	reports[1].Pacing.Congested, reports[2].Pacing.Congested = true, true
	require.False(t, isCongested("e"))
	require.True(t, isCongested("b"))
	reports[3].Pacing.Congested = true
	require.True(t, isCongested("e"))
}

func TestTransfersGetEqualRatesOnNodesWithUnequalLinksAndLatencies(t *testing.T) {
	const capacity = 100 << 20
	reports, pacers, transferCounts := makeReports(0, 0, 0), make([]Pacer, 3), []int{0, 2, 8}
	pacedBytes, totalRate := make([]uint64, 3), 0.0
	for step := range uint64(600) {
		for index := range pacers {
			sample := LoadSample{Leader: "a", SyncLatency: time.Millisecond, CommitIndex: step, AppliedIndex: step, End: api.Position(step)}
			if index == 0 {
				sample.CommitLatency = time.Duration(float64(10*time.Millisecond) * max(1, 1.5*totalRate/capacity))
			} else if step >= 100 {
				// A follower's first proposals are the watermarks of the catch-up.
				pacedBytes[index] += uint64(pacers[index].Rate() * PacerInterval.Seconds())
				sample.CommitLatency, sample.TransferCount, sample.PacedBytes = 30*time.Millisecond, transferCounts[index], pacedBytes[index]
			}
			pacers[index].Step(startTime.Add(time.Duration(step)*PacerInterval), makeView(reports, index), sample)
			reports[index].Pacing = pacers[index].Report()
		}
		if totalRate = pacers[1].Rate() + pacers[2].Rate(); step > 150 {
			require.InEpsilon(t, pacers[1].Rate()/2, pacers[2].Rate()/8, 0.001)
			require.InEpsilon(t, capacity, totalRate, 0.2)
		}
	}
}
