package plan

import (
	"errors"

	"github.com/kolvana/realmlog/internal/format"
)

// Publication is what a node has to tell its peers after one step.
type Publication struct {
	Report *Report
	// Version is the realm's format version, and Leader the name of its leader, if one is known.
	Version format.Version
	Leader  string
	// FlushCount rises at least once per ReportInterval. Every peer then gets all changes.
	FlushCount uint64
	// HasBackgroundWork makes a change of Report.Pacing worth a message.
	HasBackgroundWork bool
}

// Publisher chooses the messages on one ordered, reliable connection to Peer.
//
// The progress of an origin goes at once only to its copyset and the leader, and in a large fleet only to its primary.
// Invariant: the peer's copy of each item is one that this node has reported, and after a flush, which
// every change of state causes, its whole copy is the report of one step.
type Publisher struct {
	Peer string

	// flushed is the report of the last flush, and examined that of the last Step.
	flushed, examined *Report
	flushCount        uint64
	sentPacing        PacingReport
}

// Step returns the next message without its contacts, or nil if none is due.
func (p *Publisher) Step(publication *Publication) (gossip *Gossip, isFlush bool) {
	local := publication.Report
	isFlush = p.flushed == nil || publication.FlushCount != p.flushCount || !local.HasStateOf(p.examined)
	if !isFlush {
		gossip, isFlush = p.selectUrgentItems(publication)
	}
	p.examined = local
	isPacingDue := publication.HasBackgroundWork && local.Pacing != p.sentPacing
	if !isFlush && !isPacingDue && !gossip.HasItems() {
		return nil, false
	}
	p.sentPacing = local.Pacing
	if p.flushed == nil || publication.Version < format.V3 {
		gossip = &Gossip{Report: *local}
	} else if isFlush {
		gossip = buildDelta(p.flushed, local)
	}
	if isFlush {
		p.flushed = local
		p.flushCount = publication.FlushCount
	}
	return gossip, isFlush
}

// selectUrgentItems returns the progress since the last Step that Peer acts on, and whether a state has changed.
func (p *Publisher) selectUrgentItems(publication *Publication) (urgent *Gossip, hasNewState bool) {
	local := publication.Report
	urgent = newDelta(local)
	isInterested := func(mirror *MirrorReport) bool {
		if mirror != nil && len(mirror.Copyset) > 0 && local.isOfLargeFleet() {
			return mirror.Copyset[0] == p.Peer
		}
		return p.Peer == publication.Leader || mirror == nil || mirror.Copyset.Includes(p.Peer)
	}
	visitDifferences(p.examined.Mirrors, local.Mirrors, compareMirrorOrigins, func(previous, current *MirrorReport) {
		change := ClassifyMirrorChange(previous, current)
		hasNewState = hasNewState || change == StateChange
		if change == ProgressChange && isInterested(current) {
			urgent.Mirrors = append(urgent.Mirrors, current)
		}
	})
	visitDifferences(p.examined.Links, local.Links, compareLinkIDs, func(previous, current *LinkReport) {
		change := ClassifyLinkChange(previous, current)
		hasNewState = hasNewState || change == StateChange
		if change == ProgressChange && isInterested(local.FindMirror(current.Realm)) {
			urgent.Links = append(urgent.Links, current)
		}
	})
	return urgent, hasNewState
}

// buildDelta returns all items that local does not share with earlier, or the whole report if it lacks a mirror of earlier.
func buildDelta(earlier, local *Report) *Gossip {
	delta, lacksMirror := newDelta(local), false
	visitDifferences(earlier.Mirrors, local.Mirrors, compareMirrorOrigins, func(_, current *MirrorReport) {
		lacksMirror = lacksMirror || current == nil
		delta.Mirrors = append(delta.Mirrors, current)
	})
	visitDifferences(earlier.Links, local.Links, compareLinkIDs, func(previous, current *LinkReport) {
		if current == nil {
			delta.RemovedLinks = append(delta.RemovedLinks, previous.LinkID)
		} else {
			delta.Links = append(delta.Links, current)
		}
	})
	if lacksMirror {
		return &Gossip{Report: *local}
	}
	return delta
}

func newDelta(local *Report) *Gossip {
	delta := &Gossip{Report: *local, IsDelta: true}
	delta.Mirrors = nil
	delta.Links = nil
	return delta
}

// HasItems reports whether the message concerns any mirror or link.
func (g *Gossip) HasItems() bool { return len(g.Mirrors)+len(g.Links)+len(g.RemovedLinks) > 0 }

var errMissingReport = errors.New("a connection starts with changes instead of a whole report")

// BuildReport returns the sender's report. The parameter previous is the last result on the same connection, or nil.
func (g *Gossip) BuildReport(previous *Report) (*Report, error) {
	if !g.IsDelta {
		previous = &Report{}
	} else if previous == nil {
		return nil, errMissingReport
	}
	report := g.Report
	report.InheritMirrors(previous, g.Mirrors)
	report.InheritLinks(previous, g.Links, g.RemovedLinks)
	return &report, nil
}
