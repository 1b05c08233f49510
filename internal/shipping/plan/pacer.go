package plan

import (
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/histogram"
)

const (
	// PacerInterval is how often the rate changes, and the longest interval between calls of Pacer.Step during catch-up.
	PacerInterval = 100 * time.Millisecond
	// initialRatePerCore takes about 15% of each node's cores. Beyond
	// maxInitialCoreCount, the network or the disk is more likely to be the limit.
	initialRatePerCore  = 6 << 20
	maxInitialCoreCount = 8
	// After appendPause without an append, only Raft's own messages need protection.
	appendPause = 3 * time.Second
	// maxApplyLag is the count of committed but unapplied Raft entries that signals congestion.
	maxApplyLag = 64
)

// PacingReport is a node's part in pacing the realm's catch-up.
type PacingReport struct {
	// TransferCount is the count of the node's transfers that send or receive a backlog.
	TransferCount uint64
	// Saturated is true if they use most of the node's rate.
	Saturated bool
	// Congested is true while the node applies committed entries late.
	Congested bool
	// RealmRate is the bytes per second for all transfers of the realm, and 0 without a catch-up.
	RealmRate uint64
	// CommitBaseline is the p95 of the commit latency without catch-up. Followers copy it, for the case that they become leader.
	CommitBaseline time.Duration
}

// LoadSample is the state of a node's live work and transfers.
type LoadSample struct {
	// Leader is the name of the realm's leader, if one is known.
	Leader string
	// CommitLatencies is cumulative, and grows only on the leader.
	CommitLatencies           histogram.Latencies
	CommitIndex, AppliedIndex uint64
	// End is the end of the realm's own log.
	End api.Position
	// PacedBytes is the cumulative count of catch-up bytes on this node.
	PacedBytes               uint64
	TransferCount, CoreCount int
}

// Pacer sets a node's catch-up rate. The leader decides on one rate for the
// realm, with a rateController. Each node takes the share of its transfers, so an
// origin's rate does not depend on the node that receives it. The zero value is ready to use.
type Pacer struct {
	controller             rateController
	previous               LoadSample
	previousAt, appendedAt time.Time
	report                 PacingReport
	// share is this node's fraction of the realm's rate.
	share float64
}

// Rate returns this node's allowed catch-up bytes per second, as of the last Step.
func (p *Pacer) Rate() float64 { return p.controller.currentRate() * p.share }

// Report returns the state at the last Step.
func (p *Pacer) Report() PacingReport { return p.report }

// Step updates the node's share, and once per PacerInterval the realm's rate.
func (p *Pacer) Step(now time.Time, view *View, sample LoadSample) {
	isLeader := sample.Leader == view.Local.Node
	p.report.TransferCount = uint64(sample.TransferCount)
	realm := view.sumPacing(p.report, sample.Leader)
	if elapsed := now.Sub(p.previousAt); elapsed >= PacerInterval {
		if sample.End != p.previous.End {
			p.appendedAt = now
		}
		interval := feedback{latencies: sample.CommitLatencies, realm: realm, hasAppends: now.Sub(p.appendedAt) <= appendPause}
		interval.latencies.Subtract(&p.previous.CommitLatencies)
		p.report.Saturated = float64(sample.PacedBytes-p.previous.PacedBytes) > p.Rate()*elapsed.Seconds()*3/4
		p.report.Congested = sample.CommitIndex > sample.AppliedIndex+maxApplyLag
		p.previous, p.previousAt = sample, now
		if p.report.RealmRate == 0 {
			p.controller.learnBaseline(&interval.latencies)
		} else if isLeader {
			p.controller.adjustRate(&interval)
		}
	}
	if realm.TransferCount == 0 || p.report.RealmRate == 0 {
		p.controller.resetRate(max(MinCatchUpRate, initialRatePerCore*float64(min(sample.CoreCount, maxInitialCoreCount))))
	}
	if realm.TransferCount == 0 {
		p.report, p.share = PacingReport{}, 1
		return
	}
	if realm.RealmRate > 0 {
		p.controller.resetRate(float64(realm.RealmRate))
		p.controller.baseline = realm.CommitBaseline
	} else if !isLeader {
		// The leader may have failed during a probe.
		p.controller.resetRate(max(p.controller.rate, MinCatchUpRate))
	}
	p.report.RealmRate, p.report.CommitBaseline = uint64(p.controller.currentRate()), p.controller.baseline
	p.share = float64(max(p.report.TransferCount, 1)) / float64(realm.TransferCount)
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
