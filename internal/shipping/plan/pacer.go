package plan

import (
	"math"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/background"
	"github.com/kolvana/realmlog/internal/base/histogram"
)

// usageSmoothingTime keeps a stall of the background work from counting as its end.
const usageSmoothingTime = 500 * time.Millisecond

// PacingReport is a node's part in pacing the realm's background work. Percentages are of the slots of its background.Scheduler.
type PacingReport struct {
	UsedPercent uint64
	// AllowedPercent is that of the background.Controller, on the leader only.
	AllowedPercent uint64
}

// LoadSample is the state of a node's live and background work.
type LoadSample struct {
	Members []api.Member
	// Leader is the name of the realm's leader, if one is known.
	Leader string
	// CommitLatencies is cumulative, and grows only on the leader.
	CommitLatencies histogram.Latencies
	// End is the end of the realm's own log.
	End api.Position
	// CostPerSlot is the cumulative cost of the node's background work.
	CostPerSlot time.Duration
}

// Pacer sets a node's share for background work. Only the leader sees which commits are
// slow, so it runs the controller. The other voters copy its share. A new leader
// continues from that without a baseline, because the old one may describe nodes that have failed.
// A storage node takes no part in commits, and has background.MaxShare.
type Pacer struct {
	controller background.Controller
	previous   LoadSample
	previousAt time.Time
	usedShare  float64
	hasAppends bool
	report     PacingReport
}

// NewPacer returns the Pacer of a node at boot.
func NewPacer() *Pacer { return &Pacer{controller: background.NewController(1)} }

// Report returns the state at the last Step.
func (p *Pacer) Report() PacingReport { return p.report }

// IsActive reports whether the next Step is due within background.ControlInterval.
func (p *Pacer) IsActive(view *View) bool { return p.hasAppends || view.HasBackgroundWork() }

// Step returns the node's share.
func (p *Pacer) Step(now time.Time, view *View, sample *LoadSample) float64 {
	if leader := view.FindReport(sample.Leader); leader != nil && leader != view.Local && leader.Pacing.AllowedPercent > 0 {
		p.controller = background.NewController(float64(leader.Pacing.AllowedPercent) / 100)
	}
	if now.Sub(p.previousAt) >= background.ControlInterval {
		p.finishInterval(now.Sub(p.previousAt), view, sample)
		p.previous, p.previousAt = *sample, now
	}
	if isStorageNode(sample.Members, view.Local.Node) {
		return background.MaxShare
	}
	return p.controller.Share
}

func (p *Pacer) finishInterval(elapsed time.Duration, view *View, sample *LoadSample) {
	intervalShare := float64(sample.CostPerSlot-p.previous.CostPerSlot) / float64(elapsed)
	smoothedShare := p.usedShare + (intervalShare-p.usedShare)*min(float64(elapsed)/float64(usageSmoothingTime), 1)
	p.usedShare = max(smoothedShare, min(intervalShare, p.controller.Share))
	p.report = PacingReport{UsedPercent: uint64(100 * p.usedShare)}
	p.hasAppends = sample.End != p.previous.End
	if sample.Leader != view.Local.Node {
		return
	}
	highestShare := p.usedShare
	for _, report := range view.Reports {
		if report != view.Local && !isStorageNode(sample.Members, report.Node) {
			highestShare = max(highestShare, float64(report.Pacing.UsedPercent)/100)
		}
	}
	// No client waits for commits without appends.
	var commits histogram.Latencies
	if p.hasAppends {
		commits = sample.CommitLatencies
		commits.Subtract(&p.previous.CommitLatencies)
	}
	p.controller.Step(&commits, highestShare)
	p.report.AllowedPercent = uint64(math.Round(100 * p.controller.Share))
}

func isStorageNode(members []api.Member, node string) bool {
	return slices.ContainsFunc(members, func(member api.Member) bool { return member.Name == node && member.Storage })
}

// HasBackgroundWork reports whether any node uses background.IdleShare or more.
func (v *View) HasBackgroundWork() bool {
	return slices.ContainsFunc(v.Reports, func(report *Report) bool { return float64(report.Pacing.UsedPercent)/100 >= background.IdleShare })
}
