package plan

import (
	"math"
	"time"

	"github.com/kolvana/realmlog/api"
)

const (
	// PacerInterval is how often Pacer.Step expects to be called during catch-up.
	PacerInterval = 100 * time.Millisecond
	// MinCatchUpRate (bytes per second) keeps live load from starving catch-up. It
	// fills one link of 50 Mbit/s, and is divided among the nodes that are catching up.
	MinCatchUpRate = 8 << 20

	rateIncrease = 1.15
	rateDecrease = 0.7
	// A latency is high above latencyFactor times its baseline plus latencySlack.
	latencyFactor = 1.5
	latencySlack  = 2 * time.Millisecond
	// After appendPause without an append, only Raft's own messages need protection.
	appendPause      = 3 * time.Second
	idleLatencySlack = 40 * time.Millisecond
	// maxApplyLag is the count of committed but unapplied Raft entries that signals congestion.
	maxApplyLag = 64
	// Time constants with which a baseline follows the latency: without catch-up,
	// and at MinCatchUpRate, where catch-up is unlikely to be the cause.
	idleBaselineTime  = 4 * time.Second
	floorBaselineTime = 10 * time.Second
	// catchUpPause without paced bytes ends a catch-up.
	catchUpPause = time.Second
)

// LoadSample is the state of a node's live work.
type LoadSample struct {
	// SyncLatency and CommitLatency are recent averages. They are ignored unless
	// CommitIndex has changed, because an idle node does not update them.
	SyncLatency, CommitLatency time.Duration
	CommitIndex, AppliedIndex  uint64
	// End is the end of the realm's own log.
	End api.Position
	// PacedBytes is the cumulative count of catch-up bytes on this node.
	PacedBytes uint64
	// CatchingUpPeers is View.CountCatchingUpPeers, and RealmCongested is View.IsRealmCongested.
	CatchingUpPeers int
	RealmCongested  bool
}

// Pacer sets a node's catch-up rate by feedback. It learns the latency of live
// work while there is no catch-up. During one, it raises the rate until the
// latency exceeds that baseline, and lowers it while it does. The zero value is
// ready to use.
type Pacer struct {
	previous   LoadSample
	previousAt time.Time
	activeAt   time.Time
	appendedAt time.Time
	baselines  [2]float64
	// rate is for the whole realm, and 0 without a catch-up.
	rate      float64
	congested bool
}

// Rate returns this node's allowed catch-up bytes per second.
func (p *Pacer) Rate() float64 {
	return max(p.rate, MinCatchUpRate) / float64(1+p.previous.CatchingUpPeers)
}

// IsCongested reports whether this node's live work is slower than its baseline during a catch-up.
func (p *Pacer) IsCongested() bool { return p.congested }

// IsCatchingUp reports whether this node had recently paced a transfer at the last Step.
func (p *Pacer) IsCatchingUp() bool {
	return p.rate != 0 && p.previousAt.Sub(p.activeAt) < catchUpPause
}

// Step adjusts the rate. It ignores a call within PacerInterval of the last.
func (p *Pacer) Step(now time.Time, sample LoadSample) {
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
	if usedRate > 0 {
		p.activeAt = now
	}
	if now.Sub(p.activeAt) >= catchUpPause && sample.CatchingUpPeers == 0 {
		p.rate, p.congested = 0, false
		if hasLiveWork {
			p.updateBaselines(sample, elapsed, idleBaselineTime)
		}
		return
	}
	p.congested = hasLiveWork && p.exceedsBaselines(sample) || sample.CommitIndex > sample.AppliedIndex+maxApplyLag
	// Nodes that catch up together follow one signal, which keeps their shares equal.
	switch p.rate = max(p.rate, MinCatchUpRate); {
	case p.congested && sample.CatchingUpPeers == 0 || sample.RealmCongested:
		p.rate = max(MinCatchUpRate, p.rate*rateDecrease)
	case usedRate > p.Rate()*3/4:
		p.rate *= rateIncrease
	}
	if hasLiveWork && p.rate == MinCatchUpRate {
		p.updateBaselines(sample, elapsed, floorBaselineTime)
	}
}

func (s LoadSample) listLatencies() [2]time.Duration {
	return [2]time.Duration{s.SyncLatency, s.CommitLatency}
}

func (p *Pacer) exceedsBaselines(sample LoadSample) bool {
	slack := latencySlack
	if p.previousAt.Sub(p.appendedAt) > appendPause {
		slack = idleLatencySlack
	}
	for index, latency := range sample.listLatencies() {
		if latency > time.Duration(latencyFactor*p.baselines[index])+slack {
			return true
		}
	}
	return false
}

func (p *Pacer) updateBaselines(sample LoadSample, elapsed, timeConstant time.Duration) {
	weight := 1 - math.Exp(-elapsed.Seconds()/timeConstant.Seconds())
	for index, latency := range sample.listLatencies() {
		if p.baselines[index] == 0 {
			p.baselines[index] = float64(latency)
		}
		p.baselines[index] += weight * (float64(latency) - p.baselines[index])
	}
}

// CountCatchingUpPeers returns the count of other nodes that pace a transfer.
func (v *View) CountCatchingUpPeers() (count int) {
	for _, report := range v.Reports {
		if report.CatchingUp && report != v.Local {
			count++
		}
	}
	return count
}

// IsRealmCongested reports whether congestion slows commits: on the node leader,
// or on so many nodes that every majority includes one.
func (v *View) IsRealmCongested(leader string) bool {
	count := 0
	for _, report := range v.Reports {
		if report.Congested {
			if count++; report.Node == leader {
				return true
			}
		}
	}
	return 2*count >= len(v.Reports)
}
