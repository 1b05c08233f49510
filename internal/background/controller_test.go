package background

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kolvana/realmlog/internal/base/histogram"
)

// realmModel has 200 commits per second with log-normal latencies, whose median doubles at doublingShare.
type realmModel struct {
	controller    Controller
	random        *rand.Rand
	idleMedian    time.Duration
	doublingShare float64
	// stallFraction of the commits take five times as long, at any share.
	stallFraction float64
}

func newRealmModel(doublingShare float64) *realmModel {
	return &realmModel{controller: NewController(1), random: rand.New(rand.NewPCG(1, 2)), idleMedian: 5 * time.Millisecond, doublingShare: doublingShare}
}

// runFor returns the mean used share and the p99 of the commits, for work that needs demandedShare.
func (m *realmModel) runFor(duration time.Duration, demandedShare float64) (meanShare float64, p99 time.Duration) {
	var total histogram.Latencies
	stepCount := duration / ControlInterval
	for range stepCount {
		var commits histogram.Latencies
		usedShare := min(demandedShare, m.controller.Share)
		median := float64(m.idleMedian) * (1 + usedShare*usedShare/(m.doublingShare*m.doublingShare))
		for range 20 {
			latency := time.Duration(median * math.Exp(0.3*m.random.NormFloat64()))
			if m.stallFraction > 0 && m.random.Float64() < m.stallFraction {
				latency *= 5
			}
			commits.Record(latency)
		}
		m.controller.Step(&commits, usedShare)
		total.Add(&commits)
		meanShare += usedShare / float64(stepCount)
	}
	return meanShare, total.FindQuantile(0.99)
}

func TestShareNearsTheCapacityWithoutDoublingTheP99(t *testing.T) {
	for _, doublingShare := range []float64{0.4, 0.6, 1, 4} {
		model := newRealmModel(doublingShare)
		_, idleP99 := model.runFor(time.Minute, 0)
		meanShare, p99 := model.runFor(time.Minute, 1)
		require.Greater(t, meanShare, 0.7*min(doublingShare, 1.3))
		require.Less(t, p99, 2*idleP99)
	}
}

func TestShareRecoversWhenCommitsBecomeSlowForAnotherReason(t *testing.T) {
	model := newRealmModel(0.5)
	model.runFor(time.Minute, 0)
	model.idleMedian *= 20
	model.runFor(10*time.Second, 1)
	meanShare, _ := model.runFor(time.Minute, 1)
	require.Greater(t, meanShare, 2*MinShare)
}

func TestWorkThatIsReportedLateDoesNotEnterTheBaseline(t *testing.T) {
	model := newRealmModel(0.2)
	model.runFor(time.Minute, 1)
	_, idleP99 := model.runFor(time.Minute, 0)
	require.Equal(t, 1.0, model.controller.Share)
	var slowCommits histogram.Latencies
	for range 20 {
		slowCommits.Record(time.Second)
	}
	for range reportDelaySteps {
		model.controller.Step(&slowCommits, 0)
	}
	model.controller.Step(&slowCommits, 1)
	model.runFor(time.Second, 0)
	require.Less(t, model.controller.SlowLatency, 2*idleP99)
}

func TestShareDoesNotDependOnAMissingShortOrLowBaseline(t *testing.T) {
	measureShare := func(idleTime time.Duration, speedup time.Duration) float64 {
		model := newRealmModel(0.6)
		model.idleMedian /= speedup
		model.runFor(idleTime, 0)
		model.idleMedian *= speedup
		meanShare, _ := model.runFor(time.Minute, 1)
		return meanShare
	}
	expected := measureShare(time.Minute, 1)
	for name, actual := range map[string]float64{
		"missing": measureShare(0, 1), "short": measureShare(time.Second, 1), "half": measureShare(time.Minute, 2), "a sixth": measureShare(time.Minute, 6),
	} {
		require.InEpsilon(t, expected, actual, 0.2, name)
	}
}

func TestUnrelatedStallsDoNotStarveBackgroundWork(t *testing.T) {
	measureShare := func(earlierFraction, stallFraction float64) float64 {
		model := newRealmModel(0.6)
		model.stallFraction = earlierFraction
		model.runFor(10*time.Second, 0)
		model.stallFraction = stallFraction
		meanShare, _ := model.runFor(2*time.Minute, 1)
		return meanShare
	}
	minShare := measureShare(0, 0) / 2
	for _, fraction := range []float64{0.01, 0.02, 0.03, 0.04, 0.1} {
		require.Greater(t, measureShare(fraction, fraction), minShare, "stall fraction %v in the baseline too", fraction)
		require.Greater(t, measureShare(0, fraction), minShare, "stall fraction %v after the baseline", fraction)
	}
}

func TestStallsThatEndedBeforeTheWorkDoNotLetItDoubleTheP99(t *testing.T) {
	model := newRealmModel(0.4)
	_, idleP99 := model.runFor(time.Minute, 0)
	model.stallFraction = 0.03
	model.runFor(10*time.Second, 0)
	model.stallFraction = 0
	_, p99 := model.runFor(time.Minute, 1)
	require.Less(t, p99, 2*idleP99)
}

func TestBaselineThatAProbeMeasuredDuringAStallIsCorrected(t *testing.T) {
	model := newRealmModel(0.4)
	_, idleP99 := model.runFor(10*time.Second, 0)
	model.idleMedian *= 4
	model.runFor(3*time.Second, 1)
	model.idleMedian /= 4
	model.runFor(15*time.Second, 1)
	_, p99 := model.runFor(30*time.Second, 1)
	require.Less(t, p99, 2*idleP99)
}

func TestStallCostsLittleMoreThanAProbe(t *testing.T) {
	for stallTime, maxLostTime := range map[time.Duration]time.Duration{2 * ControlInterval: time.Second, 5 * ControlInterval: 3 * time.Second} {
		model := newRealmModel(4)
		model.runFor(time.Minute, 0)
		model.stallFraction = 1
		model.runFor(stallTime, 1)
		model.stallFraction = 0
		const duration = 10 * time.Second
		meanShare, _ := model.runFor(duration, 1)
		require.Less(t, time.Duration((1-meanShare)*float64(duration)), maxLostTime, "stall of %v", stallTime)
	}
}

func TestNoFeedbackLowersTheShareBelowItsMinimum(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		model := newRealmModel(0.5)
		for range 60 {
			model.idleMedian = time.Microsecond << rapid.IntRange(0, 24).Draw(t, "latency exponent")
			model.runFor(ControlInterval, rapid.Float64Range(0, 1).Draw(t, "demanded share"))
			require.GreaterOrEqual(t, model.controller.Share, MinShare)
		}
	})
}
