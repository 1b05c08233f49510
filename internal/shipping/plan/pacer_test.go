package plan

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/histogram"
)

// pacerRun drives the Pacer of a one-node realm with 200 commits per second.
type pacerRun struct {
	pacer  Pacer
	sample LoadSample
	now    time.Time
	random *rand.Rand
	// stallShare of the commits take five times as long, at any rate.
	stallShare     float64
	commitsPerStep int
}

func newPacerRun(seed uint64) *pacerRun {
	return &pacerRun{sample: LoadSample{Leader: "a", CoreCount: 8}, now: startTime, random: rand.New(rand.NewPCG(seed, 2)), commitsPerStep: 20}
}

// startPacerRun returns after idleTime without catch-up, at a median commit latency of baseline.
func startPacerRun(idleTime, baseline time.Duration) *pacerRun {
	return newPacerRun(1).startCatchUp(idleTime, baseline)
}

func (r *pacerRun) startCatchUp(idleTime, baseline time.Duration) *pacerRun {
	r.runFor(idleTime, func(float64) time.Duration { return baseline })
	r.sample.TransferCount = 1
	return r
}

// p99Factor is the p99 of the latencies of runFor divided by their median.
const p99Factor = 1.59

// runFor returns the mean rate and the p99 of the commit latency.
func (r *pacerRun) runFor(duration time.Duration, medianAt func(rate float64) time.Duration) (meanRate float64, p99 time.Duration) {
	view, stepCount, earlier := makeView(makeReports(0), 0), duration/PacerInterval, r.sample.CommitLatencies
	for range stepCount {
		r.sample.End++
		r.sample.PacedBytes += uint64(r.pacer.Rate() * PacerInterval.Seconds())
		meanRate += r.pacer.Rate() / float64(stepCount)
		median := medianAt(r.pacer.Rate())
		for range r.commitsPerStep {
			latency := time.Duration(float64(median) * math.Exp(r.random.NormFloat64()/5))
			if r.stallShare > 0 && r.random.Float64() < r.stallShare {
				latency *= 5
			}
			r.sample.CommitLatencies.Record(latency)
		}
		r.now = r.now.Add(PacerInterval)
		r.pacer.Step(r.now, view, r.sample)
	}
	latencies := r.sample.CommitLatencies
	latencies.Subtract(&earlier)
	return meanRate, latencies.FindQuantile(0.99)
}

// newLatencyModel returns a median latency that rises from baseline to twice that at capacity.
func newLatencyModel(baseline time.Duration, capacity float64) func(float64) time.Duration {
	return func(rate float64) time.Duration {
		return time.Duration(float64(baseline) * (1 + rate*rate/(capacity*capacity)))
	}
}

func TestPacerNearsTheCapacityWithoutDoublingTheP99(t *testing.T) {
	const baseline = 10 * time.Millisecond
	for _, capacity := range []float64{20 << 20, 200 << 20, 2000 << 20} {
		run := startPacerRun(10*time.Second, baseline)
		meanRate, p99 := run.runFor(time.Minute, newLatencyModel(baseline, capacity))
		require.InDelta(t, 1, meanRate/capacity, 0.3)
		require.Less(t, p99.Seconds(), 2*p99Factor*baseline.Seconds())
	}
}

func TestPacerFindsTheCapacityOfSlowAndFastDisks(t *testing.T) {
	const baseline = 10 * time.Millisecond
	for _, capacity := range []float64{20 << 20, 200 << 20, 2000 << 20} {
		var slowTime time.Duration
		meanRate, _ := startPacerRun(10*time.Second, baseline).runFor(time.Minute, func(rate float64) time.Duration {
			latency := time.Duration(float64(baseline) * max(1, 1.5*rate/capacity))
			if latency > 2*baseline {
				slowTime += PacerInterval
			}
			return latency
		})
		require.InDelta(t, 1, meanRate/capacity, 0.3)
		require.Less(t, slowTime, time.Minute/100)
	}
}

func TestRateDoesNotDependOnAMissingShortOrLowBaseline(t *testing.T) {
	const actual = 10 * time.Millisecond
	model := newLatencyModel(actual, 150<<20)
	expected, _ := startPacerRun(time.Minute, actual).runFor(time.Minute, model)
	for name, run := range map[string]*pacerRun{
		"missing":      startPacerRun(0, actual),
		"short":        startPacerRun(time.Second, actual),
		"half":         startPacerRun(time.Minute, actual/2),
		"much too low": startPacerRun(time.Minute, actual/6),
	} {
		meanRate, _ := run.runFor(time.Minute, model)
		require.InEpsilon(t, expected, meanRate, 0.2, name)
	}
}

func TestPacerRecoversFromSlownessThatCatchUpDidNotCause(t *testing.T) {
	for before, during := range map[time.Duration]time.Duration{
		2 * time.Millisecond:   12 * time.Millisecond,
		100 * time.Microsecond: 200 * time.Millisecond,
		time.Second:            time.Second,
	} {
		meanRate, _ := startPacerRun(10*time.Second, before).runFor(time.Minute, func(rate float64) time.Duration {
			return time.Duration(float64(during) * max(1, rate/(100<<20)))
		})
		require.Greater(t, meanRate, float64(50<<20), "latency of %v before and %v during the catch-up", before, during)
	}
}

func TestStallsThatCatchUpDidNotCauseDoNotStarveIt(t *testing.T) {
	const baseline, duration, seedCount = 3 * time.Millisecond, 2 * time.Minute, 10
	model := newLatencyModel(baseline, 100<<20)
	rateWithoutStalls, _ := startPacerRun(10*time.Second, baseline).runFor(duration, model)
	for _, stallShare := range []float64{0.01, 0.02, 0.03, 0.04, 0.1} {
		meanRateWithNewStalls := 0.0
		for seed := range uint64(seedCount) {
			run := newPacerRun(seed)
			run.stallShare = stallShare
			rate, _ := run.startCatchUp(10*time.Second, baseline).runFor(duration, model)
			require.Greater(t, rate, rateWithoutStalls/2, "stall share %v, seed %d", stallShare, seed)

			// Only probes measure stalls that begin with the catch-up. They have few samples, so single runs vary widely.
			run = newPacerRun(seed).startCatchUp(10*time.Second, baseline)
			run.stallShare = stallShare
			rate, _ = run.runFor(duration, model)
			meanRateWithNewStalls += rate / seedCount
		}
		require.Greater(t, meanRateWithNewStalls, rateWithoutStalls/2, "stall share %v", stallShare)
	}
}

func TestUnrelatedStallsDoNotRaiseTheRateOfARealmWithFewCommits(t *testing.T) {
	const baseline, seedCount = 10 * time.Millisecond, 40
	measureMeanRate := func(stallShare float64) (meanRate float64) {
		for seed := range uint64(seedCount) {
			run := newPacerRun(seed)
			run.commitsPerStep, run.stallShare = 1, stallShare
			rate, _ := run.startCatchUp(2*time.Minute, baseline).runFor(30*time.Second, newLatencyModel(baseline, 100<<20))
			meanRate += rate / seedCount
		}
		return meanRate
	}
	require.InEpsilon(t, measureMeanRate(0), measureMeanRate(0.04), 0.1)
}

func TestStallsThatEndedBeforeTheCatchUpDoNotLetItDoubleTheP99(t *testing.T) {
	const baseline = 10 * time.Millisecond
	run := newPacerRun(1)
	run.stallShare = 0.03
	run.startCatchUp(10*time.Second, baseline).stallShare = 0
	_, p99 := run.runFor(time.Minute, newLatencyModel(baseline, 100<<20))
	require.Less(t, p99.Seconds(), 2*p99Factor*baseline.Seconds())
}

func TestCatchUpContinuesWhileTheLeaderIsCongested(t *testing.T) {
	run := startPacerRun(10*time.Second, 5*time.Millisecond)
	run.sample.CommitIndex = maxApplyLag + 1
	meanRate, _ := run.runFor(2*time.Minute, newLatencyModel(5*time.Millisecond, 100<<20))
	require.InEpsilon(t, MinCatchUpRate, meanRate, 0.15)
}

func TestFollowerEndsTheProbeOfALeaderThatFailed(t *testing.T) {
	for _, nextLeader := range []string{"", "a", "b"} {
		var pacer Pacer
		reports, sample := makeReports(0, 0), LoadSample{Leader: "b", TransferCount: 1, CoreCount: 8}
		reports[1].Pacing.RealmRate = probeRate
		pacer.Step(startTime, makeView(reports, 0), sample)
		require.EqualValues(t, probeRate, pacer.Rate())
		sample.Leader = nextLeader
		pacer.Step(startTime.Add(PacerInterval), makeView(reports[:1], 0), sample)
		require.EqualValues(t, MinCatchUpRate, pacer.Rate(), "next leader %q", nextLeader)
	}
}

// Probes take at most a third of the time, so no feedback can push the mean rate below three quarters of the minimum.
func TestNoFeedbackStopsTheCatchUp(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const phaseCount, phaseTime = 60, 500 * time.Millisecond
		drawLatency := func() time.Duration { return time.Microsecond << rapid.IntRange(0, 24).Draw(t, "latency exponent") }
		run, meanRate := startPacerRun(time.Second, drawLatency()), 0.0
		for range phaseCount {
			latency := drawLatency()
			run.sample.CommitIndex = rapid.Uint64Range(0, 2*maxApplyLag).Draw(t, "apply lag")
			phaseRate, _ := run.runFor(phaseTime, func(float64) time.Duration { return latency })
			require.GreaterOrEqual(t, run.pacer.Rate(), float64(probeRate))
			meanRate += phaseRate / phaseCount
		}
		require.GreaterOrEqual(t, meanRate, 0.75*MinCatchUpRate)
	})
}

func TestPacerCorrectsABaselineThatAProbeMeasuredDuringAStall(t *testing.T) {
	const baseline = 5 * time.Millisecond
	run, model := startPacerRun(10*time.Second, baseline), newLatencyModel(baseline, 100<<20)
	run.runFor(3*time.Second, newLatencyModel(4*baseline, 100<<20))
	require.Greater(t, run.pacer.Report().CommitBaseline, 4*baseline)
	run.runFor(15*time.Second, model)
	_, p99 := run.runFor(30*time.Second, model)
	require.Less(t, p99.Seconds(), 2*p99Factor*baseline.Seconds())
}

func TestCatchUpContinuesIfEvenTheMinimumRateIsTooHigh(t *testing.T) {
	meanRate, _ := startPacerRun(10*time.Second, 5*time.Millisecond).runFor(2*time.Minute, newLatencyModel(5*time.Millisecond, MinCatchUpRate/2))
	require.InEpsilon(t, MinCatchUpRate, meanRate, 0.15)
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
	const baseline, capacity = 10 * time.Millisecond, 100 << 20
	reports, pacers, transferCounts := makeReports(0, 0, 0), make([]Pacer, 3), []int{0, 2, 8}
	pacedBytes, totalRate := make([]uint64, 3), 0.0
	var latencies, followerLatencies histogram.Latencies
	latencyAt := newLatencyModel(baseline, capacity)
	for step := range uint64(600) {
		for index := range pacers {
			sample := LoadSample{Leader: "a", CoreCount: 8, CommitIndex: step, AppliedIndex: step, End: api.Position(step)}
			if index == 0 {
				for range 20 {
					latencies.Record(latencyAt(totalRate))
				}
				sample.CommitLatencies = latencies
			} else if step >= 100 {
				pacedBytes[index] += uint64(pacers[index].Rate() * PacerInterval.Seconds())
				// Only the leader's latencies may change the rate.
				followerLatencies.Record(10 * baseline)
				sample.CommitLatencies, sample.TransferCount, sample.PacedBytes = followerLatencies, transferCounts[index], pacedBytes[index]
			}
			pacers[index].Step(startTime.Add(time.Duration(step)*PacerInterval), makeView(reports, index), sample)
			reports[index].Pacing = pacers[index].Report()
		}
		if step > 100 {
			totalRate = pacers[1].Rate() + pacers[2].Rate()
		}
		if step > 150 {
			require.InEpsilon(t, pacers[1].Rate()/2, pacers[2].Rate()/8, 0.001)
			require.InEpsilon(t, 0.9*capacity, totalRate, 0.2)
			require.Less(t, latencyAt(totalRate), 2*baseline)
		}
	}
}
