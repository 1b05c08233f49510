package plan

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/histogram"
)

// pacerRun drives the Pacer of a one-node realm with 200 commits per second.
type pacerRun struct {
	pacer  Pacer
	sample LoadSample
	now    time.Time
	random *rand.Rand
}

// startPacerRun returns after idleTime without catch-up, at a median commit latency of baseline.
func startPacerRun(idleTime, baseline time.Duration) *pacerRun {
	r := &pacerRun{sample: LoadSample{Leader: "a", CoreCount: 8}, now: startTime, random: rand.New(rand.NewPCG(1, 2))}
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
		for range 20 {
			r.sample.CommitLatencies.Record(time.Duration(float64(median) * math.Exp(r.random.NormFloat64()/5)))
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
	const capacity = 100 << 20
	reports, pacers, transferCounts := makeReports(0, 0, 0), make([]Pacer, 3), []int{0, 2, 8}
	pacedBytes, totalRate := make([]uint64, 3), 0.0
	var latencies histogram.Latencies
	for step := range uint64(600) {
		for index := range pacers {
			sample := LoadSample{Leader: "a", CoreCount: 8, CommitIndex: step, AppliedIndex: step, End: api.Position(step)}
			if index == 0 {
				for range 20 {
					latencies.Record(newLatencyModel(10*time.Millisecond, capacity)(totalRate))
				}
				sample.CommitLatencies = latencies
			} else if step >= 100 {
				pacedBytes[index] += uint64(pacers[index].Rate() * PacerInterval.Seconds())
				sample.TransferCount, sample.PacedBytes = transferCounts[index], pacedBytes[index]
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
		}
	}
}
