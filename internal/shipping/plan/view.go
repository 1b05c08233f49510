package plan

import (
	"cmp"
	"iter"
	"slices"
	"strings"
	"time"
)

const (
	// ReportInterval is the longest time between two reports of a running node.
	ReportInterval = time.Second
	// ReportTimeout is the idle time after which a peer's report leaves the View.
	ReportTimeout = 2500 * time.Millisecond
	// MaxDistance bounds the links on a route, which ends counting around a cycle.
	MaxDistance = 8
)

// View is what one node knows about its realm at one moment. It is immutable.
type View struct {
	// Local is the report of the deciding node.
	Local *Report
	// Reports has Local and the reports of the reachable peers, sorted by node.
	Reports []*Report

	bestOffers map[string]carriedOffer
	// unverifiedLinks has those that are open and answering.
	unverifiedLinks []CarriedLink
}

// CarriedLink is a link with the node of the local realm that carries it.
type CarriedLink struct {
	Node string
	*LinkReport
}

type carriedOffer struct {
	Offer
	link CarriedLink
}

// NewView combines the local report with those of the reachable peers, in any order.
func NewView(local *Report, peers []*Report) *View {
	view := &View{Local: local, Reports: append(slices.Clone(peers), local), bestOffers: make(map[string]carriedOffer, len(local.Mirrors))}
	slices.SortFunc(view.Reports, func(a, b *Report) int { return strings.Compare(a.Node, b.Node) })
	for link := range view.Links() {
		if link.Open && link.Unverified && link.isWorking() {
			view.unverifiedLinks = append(view.unverifiedLinks, link)
		}
		for _, offer := range link.Offers {
			if link.Degraded {
				offer.Distance = 0
			}
			candidate := carriedOffer{offer, link}
			if best, found := view.bestOffers[offer.Origin]; !found || compareOffers(candidate, best) > 0 {
				view.bestOffers[offer.Origin] = candidate
			}
		}
	}
	return view
}

// Links iterates over the links of all nodes.
func (v *View) Links() iter.Seq[CarriedLink] {
	return func(yield func(CarriedLink) bool) {
		for _, report := range v.Reports {
			for index := range report.Links {
				if !yield(CarriedLink{report.Node, &report.Links[index]}) {
					return
				}
			}
		}
	}
}

// FindReport returns the report of node, or nil if it is unreachable.
func (v *View) FindReport(node string) *Report {
	for _, report := range v.Reports {
		if report.Node == node {
			return report
		}
	}
	return nil
}

// IsIsolated reports whether this node lacks the reports of most members and most voters, which may have better links. Small messages can still keep it in Raft.
func (v *View) IsIsolated() bool {
	return !v.Local.Eligible && !v.Local.reachesMostVoters && len(v.Local.Unreachable) >= len(v.Reports)
}

// LacksOnlyUnreachable reports whether every member without a report in the view is unreachable for all nodes that have one.
func (v *View) LacksOnlyUnreachable() bool {
	return !slices.ContainsFunc(v.Reports, func(report *Report) bool {
		return slices.ContainsFunc(v.Local.Unreachable, func(member string) bool { return !slices.Contains(report.Unreachable, member) })
	})
}

// MapConnectedLinks returns, by remote realm, the preferred link that is verified and answering.
func (v *View) MapConnectedLinks() map[string]CarriedLink {
	links := map[string]CarriedLink{}
	for link := range v.Links() {
		if best, found := links[link.Realm]; link.isVerified() && !link.Suspect && (!found || compareLinks(link, best) > 0) {
			links[link.Realm] = link
		}
	}
	return links
}

// RelayDistance returns the Distance with which this realm offers its mirror of origin.
func (v *View) RelayDistance(origin string) int {
	if offer := v.bestOffers[origin]; offer.Distance > 0 && offer.Distance < MaxDistance && offer.link.isVerified() {
		return offer.Distance + 1
	}
	return 0
}

// compareLinks is positive if a is preferred. Suspect is left out, because only one end knows it.
func compareLinks(a, b CarriedLink) int {
	return cmp.Or(compareBools(b.Degraded, a.Degraded), cmp.Compare(a.Serial, b.Serial), strings.Compare(b.Node, a.Node))
}

// compareOffers is positive if a is preferred: the shortest working route; without one a
// conflicting log, which then becomes a fork; and otherwise the longest copy. End is ignored
// among working routes, where it would change the choice with every append.
func compareOffers(a, b carriedOffer) int {
	order := cmp.Or(compareBools(a.Distance > 0, b.Distance > 0), cmp.Compare(b.Distance, a.Distance))
	if a.Distance == 0 && b.Distance == 0 {
		order = cmp.Or(compareBools(a.Conflicts, b.Conflicts), cmp.Compare(a.End, b.End))
	}
	return cmp.Or(order, compareBools(b.link.Unverified, a.link.Unverified), compareLinks(a.link, b.link))
}

func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}
