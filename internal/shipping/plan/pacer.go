package plan

import (
	"math"
	"time"

	"github.com/kolvana/realmlog/api"
)

const (
	// PacerInterval is how often Pacer.Step expects to be called during catch-up.
	PacerInterval = 100 * time.Millisecond
	// MinCatchUpRate is the least bytes per second of a realm's catch-up, which keeps
	// live load from starving it. It fills one link of 50 Mbit/s.
	MinCatchUpRate = 8 << 20

	// Factors of the rate per step. The fast increase applies until the first
	// congestion, and then below fastIncreaseShare of the average rate.
	fastRateIncrease  = 1.15
	fastIncreaseShare = 0.7
	rateIncrease      = 1.02
	rateDecrease      = 0.9
	// A latency is high above latencyFactor times its baseline plus latencySlack.
	latencyFactor = 1.4
	latencySlack  = time.Millisecond
	// After appendPause without an append, only Raft's own messages need protection.
	appendPause      = 3 * time.Second
	idleLatencySlack = 40 * time.Millisecond
	// maxApplyLag is the count of committed but unapplied Raft entries that signals congestion.
	maxApplyLag = 64
	// Time constants with which a baseline follows the latency: without catch-up,
	// and at MinCatchUpRate, where catch-up is unlikely to be the cause.
	idleBaselineTime  = 4 * time.Second
	floorBaselineTime = 10 * time.Second
	averageRateTime   = 5 * time.Second
)

// PacingReport is a node's part in pacing the realm's catch-up.
type PacingReport struct {
	// TransferCount is the count of the node's transfers that have a backlog.
	TransferCount uint64
	// Saturated is true if they use most of the node's rate.
	Saturated bool
	// Congested is true while the node's live work is slower than without catch-up.
	Congested bool
	// RealmRate is the bytes per second for all transfers of the realm, and 0 without a catch-up.
	RealmRate uint64
	// CommitBaseline is the commit latency without catch-up. Followers copy it, for the case that they become leader.
	CommitBaseline time.Duration
}

// LoadSample is the state of a node's live work and transfers.
type LoadSample struct {
	// Leader is the name of the realm's leader, if one is known.
	Leader string
	// SyncLatency and CommitLatency are recent averages. They are ignored unless
	// CommitIndex has changed, because an idle node does not update them.
	SyncLatency, CommitLatency time.Duration
	CommitIndex, AppliedIndex  uint64
	// End is the end of the realm's own log.
	End api.Position
	// PacedBytes is the cumulative count of catch-up bytes on this node.
	PacedBytes    uint64
	TransferCount int
}

// Pacer sets the catch-up rate by feedback. It learns the latency of live work
// while there is no catch-up. During one, it raises the rate until the latency
// exceeds that baseline, and lowers it while it does.
//
// The leader decides on one rate for the realm, and each node takes the share of
// its transfers, so an origin's rate does not depend on the node that receives
// it. The zero value is ready to use.
type Pacer struct {
	previous   LoadSample
	previousAt time.Time
	appendedAt time.Time
	// The baselines are in nanoseconds, and 0 until the first sample.
	syncBaseline, commitBaseline float64
	// averageRate is that of the realm since the first congestion.
	averageRate float64
	report      PacingReport
	// share is this node's fraction of the realm's rate.
	share float64
}

// Rate returns this node's allowed catch-up bytes per second.
func (p *Pacer) Rate() float64 {
	if p.report.RealmRate == 0 {
		return MinCatchUpRate
	}
	return float64(p.report.RealmRate) * p.share
}

// Report returns the state at the last Step.
func (p *Pacer) Report() PacingReport { return p.report }

// Step adjusts the rate. It ignores a call within PacerInterval of the last.
func (p *Pacer) Step(now time.Time, view *View, sample LoadSample) {
	elapsed := now.Sub(p.previousAt)
	if elapsed < PacerInterval {
		return
	}
	usedRate := float64(sample.PacedBytes-p.previous.PacedBytes) / elapsed.Seconds()
	hasLiveWork := sample.CommitIndex != p.previous.CommitIndex
	if sample.End != p.previous.End {
		p.appendedAt = now
	}
	p.previous, p.previousAt = sample, now
	p.report.TransferCount, p.report.Saturated = uint64(sample.TransferCount), usedRate > p.Rate()*3/4
	p.report.Congested = hasLiveWork && p.exceedsBaselines(sample, sample.Leader == view.Local.Node) || sample.CommitIndex > sample.AppliedIndex+maxApplyLag

	realm, baselineTime := view.sumPacing(p.report, sample.Leader), floorBaselineTime
	if realm.TransferCount == 0 {
		p.report, p.averageRate, baselineTime = PacingReport{}, 0, idleBaselineTime
	} else {
		p.updateRate(realm, elapsed)
	}
	if hasLiveWork && p.report.RealmRate <= MinCatchUpRate {
		updateBaseline(&p.syncBaseline, sample.SyncLatency, elapsed, baselineTime)
		updateBaseline(&p.commitBaseline, sample.CommitLatency, elapsed, baselineTime)
	}
	if realm.CommitBaseline > 0 {
		p.commitBaseline = float64(realm.CommitBaseline)
	}
	if realm.TransferCount > 0 {
		p.report.CommitBaseline = time.Duration(p.commitBaseline)
	}
}

func (p *Pacer) updateRate(realm PacingReport, elapsed time.Duration) {
	rate := float64(max(p.report.RealmRate, MinCatchUpRate))
	// Congestion near the minimum is the cost of reconnecting, and says nothing about the capacity.
	if p.averageRate > 0 || realm.Congested && rate > 4*MinCatchUpRate {
		updateAverage(&p.averageRate, rate, elapsed, averageRateTime)
	}
	switch {
	case realm.RealmRate > 0:
		rate = float64(realm.RealmRate)
	case realm.Congested:
		rate *= rateDecrease
	case !realm.Saturated:
	case p.averageRate == 0 || rate < fastIncreaseShare*p.averageRate:
		rate *= fastRateIncrease
	default:
		rate *= rateIncrease
	}
	p.report.RealmRate = uint64(max(rate, MinCatchUpRate))
	p.share = float64(max(p.report.TransferCount, 1)) / float64(realm.TransferCount)
}

// exceedsBaselines ignores the commit latency of a follower, which may propose
// nothing but the watermarks of the catch-up, and then has no baseline for it.
func (p *Pacer) exceedsBaselines(sample LoadSample, isLeader bool) bool {
	slack := latencySlack
	if p.previousAt.Sub(p.appendedAt) > appendPause {
		slack = idleLatencySlack
	}
	return sample.SyncLatency > time.Duration(latencyFactor*p.syncBaseline)+slack ||
		isLeader && sample.CommitLatency > time.Duration(latencyFactor*p.commitBaseline)+slack
}

// updateBaseline limits the effect of a spike, such as the one of many links opening at once.
func updateBaseline(baseline *float64, latency, elapsed, timeConstant time.Duration) {
	if *baseline > 0 {
		latency = min(latency, 2*time.Duration(*baseline)+latencySlack)
	}
	updateAverage(baseline, float64(latency), elapsed, timeConstant)
}

// updateAverage adds a sample to an exponential moving average, which starts at its first sample.
func updateAverage(average *float64, sample float64, elapsed, timeConstant time.Duration) {
	if *average == 0 {
		*average = sample
	}
	*average += (1 - math.Exp(-elapsed.Seconds()/timeConstant.Seconds())) * (sample - *average)
}

// sumPacing combines local with the peers' reports. The result is Congested if
// congestion slows commits: on the node leader, or on so many nodes that every
// majority includes one. RealmRate and CommitBaseline are 0 unless a peer leads.
func (v *View) sumPacing(local PacingReport, leader string) (realm PacingReport) {
	congestedCount := 0
	for _, report := range v.Reports {
		pacing := report.Pacing
		if report == v.Local {
			pacing = local
		} else if report.Node == leader {
			realm.RealmRate, realm.CommitBaseline = pacing.RealmRate, pacing.CommitBaseline
		}
		realm.TransferCount += pacing.TransferCount
		realm.Saturated = realm.Saturated || pacing.Saturated
		if pacing.Congested {
			congestedCount++
			realm.Congested = realm.Congested || report.Node == leader || 2*congestedCount >= len(v.Reports)
		}
	}
	return realm
}
