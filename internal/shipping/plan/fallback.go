package plan

import (
	"slices"
	"time"
)

const (
	// fallbackDelay is how long a realm must have dialed a fallback node in vain. In that time it tries its other addresses.
	fallbackDelay = 4 * time.Second
	// maxDialGap is the longest time between two dials of one outage. It covers a rotation through 16 addresses.
	maxDialGap = 16 * maxDialDelay
	// fallbackMoveInterval exceeds maxDialGap, so that the dials of failed moves open no link at another fallback node.
	fallbackMoveInterval = 30 * time.Second
)

// isFallback reports whether this node should carry only the accepted links that no other node can get.
// That needs an exchange of reports with an eligible peer, which passes its events on.
func (v *View) isFallback() bool {
	return v.Local.canBeFallback && slices.ContainsFunc(v.Reports, func(report *Report) bool {
		return report.Eligible && !slices.Contains(report.Unreachable, v.Local.Node)
	})
}

// isFallbackFor is isFallback, unless this node cannot write the mirror of realm.
func (v *View) isFallbackFor(realm string) bool {
	return v.isFallback() && !slices.Contains(v.Local.unwritableOrigins, realm)
}

// keepsAcceptedLink reports whether at most the mirrors of other realms keep this node from being Eligible.
func (v *View) keepsAcceptedLink(realm string) bool {
	return v.Local.servesWritableOrigins && !slices.Contains(v.Local.unwritableOrigins, realm)
}

// Admitter decides which dials a node accepts. The zero value is ready to use.
type Admitter struct {
	refusedDials map[string]dialPeriod
	// fallbackRealms has the realms whose last link this node accepted as a fallback node.
	fallbackRealms map[string]bool
}

type dialPeriod struct{ first, last time.Time }

// AdmitDial reports whether this node should accept the link that realm is dialing. A realm
// dials only while it needs a link, so one that keeps dialing a fallback node reaches no better one.
func (a *Admitter) AdmitDial(now time.Time, view *View, realm string) bool {
	if view.AcceptsLinks() {
		delete(a.refusedDials, realm)
		delete(a.fallbackRealms, realm)
		return true
	}
	if !view.isFallbackFor(realm) || view.hasAcceptedLink(realm) {
		delete(a.refusedDials, realm)
		return false
	}
	if a.refusedDials == nil {
		a.refusedDials, a.fallbackRealms = map[string]dialPeriod{}, map[string]bool{}
	}
	period, found := a.refusedDials[realm]
	if !found || now.Sub(period.last) > maxDialGap {
		period.first = now
	}
	a.refusedDials[realm] = dialPeriod{first: period.first, last: now}
	if now.Sub(period.first) < fallbackDelay {
		return false
	}
	a.fallbackRealms[realm] = true
	return true
}

// ShouldClose is View.ShouldClose, except for a link that a fallback node has admitted, or that the fault does
// not affect. Any other closes, so that all nodes of the realm at its other end search for a better one.
func (a *Admitter) ShouldClose(view *View, id LinkID) bool {
	isKept := view.keepsAcceptedLink(id.Realm) || a.fallbackRealms[id.Realm] && view.isFallbackFor(id.Realm)
	return view.ShouldClose(id) && (id.Dialed || !isKept)
}

// hasAcceptedLink reports whether a node in the view has a working link that realm has dialed.
func (v *View) hasAcceptedLink(realm string) bool {
	for link := range v.LinksTo(realm) {
		if !link.Dialed && link.Open && link.isWorking() {
			return true
		}
	}
	return false
}

// findMoveFromFallback names no node, because the realm may reach one that this node does not.
func (b *Balancer) findMoveFromFallback(now time.Time, view *View) (move Move, found bool) {
	for _, link := range view.Local.Links {
		at, isRequested := b.requested[link.LinkID]
		if !link.Dialed && link.Open && !view.keepsAcceptedLink(link.Realm) && (!isRequested || now.Sub(at) >= fallbackMoveInterval) {
			return Move{Link: link.LinkID}, true
		}
	}
	return Move{}, false
}
