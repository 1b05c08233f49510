package plan

import (
	"cmp"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
)

const (
	// ReportInterval is the longest time between two reports of a running node.
	ReportInterval = time.Second
	// ReportTimeout is the idle time after which a peer's report leaves the View.
	ReportTimeout = 2500 * time.Millisecond
	// MaxDistance bounds the links on a route, which ends counting around a cycle.
	MaxDistance = 8
	// maxSmallFleetOrigins is the count of origins up to which the cost of a live batch does not matter.
	maxSmallFleetOrigins = 64
)

// View is what one node knows about its realm at one moment. It is immutable.
type View struct {
	// Local is the report of the deciding node.
	Local *Report
	// Reports has Local and the reports of the reachable peers, sorted by node.
	Reports []*Report

	// carriers has, by realm, a bit for the index of each report with a link to it. It is nil without IndexCarriers.
	carriers map[string]uint64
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
	view := &View{Local: local, Reports: append(slices.Clone(peers), local)}
	slices.SortFunc(view.Reports, func(a, b *Report) int { return strings.Compare(a.Node, b.Node) })
	return view
}

// IndexCarriers lets a search for the links to a realm skip the nodes that have none. It must precede any other use of v.
func (v *View) IndexCarriers(previous *View) {
	hasSameLinks := func(a, b *Report) bool {
		return a.linkIndex.realms == b.linkIndex.realms && len(a.Links) == len(b.Links)
	}
	if previous.carriers != nil && slices.EqualFunc(v.Reports, previous.Reports, hasSameLinks) {
		v.carriers = previous.carriers
		return
	}
	v.carriers = make(map[string]uint64, len(previous.carriers))
	for index, report := range v.Reports {
		for _, link := range report.Links {
			v.carriers[link.Realm] |= 1 << (index % 64)
		}
	}
}

// Links iterates over the links of all nodes.
func (v *View) Links() iter.Seq[CarriedLink] {
	return func(yield func(CarriedLink) bool) {
		for _, report := range v.Reports {
			for _, link := range report.Links {
				if !yield(CarriedLink{report.Node, link}) {
					return
				}
			}
		}
	}
}

// LinksTo iterates over the links of all nodes to realm.
func (v *View) LinksTo(realm string) iter.Seq[CarriedLink] {
	return func(yield func(CarriedLink) bool) {
		carriers := v.carriers[realm]
		for index, report := range v.Reports {
			if v.carriers != nil && carriers&(1<<(index%64)) == 0 {
				continue
			}
			for _, link := range report.ListLinks(realm) {
				if !yield(CarriedLink{report.Node, link}) {
					return
				}
			}
		}
	}
}

// visitOffers calls visit for each offer of origin. That of a degraded link has no route.
func (v *View) visitOffers(origin string, visit func(carriedOffer)) {
	visitLink := func(node string, link *LinkReport) {
		for _, offer := range link.selectOffers(origin) {
			if link.Degraded {
				offer.Distance = 0
			}
			if offer.Origin == origin {
				visit(carriedOffer{offer, CarriedLink{node, link}})
			}
		}
	}
	for link := range v.LinksTo(origin) {
		visitLink(link.Node, link.LinkReport)
	}
	for _, report := range v.Reports {
		for _, link := range report.listRelayCandidates() {
			if link.Realm != origin {
				visitLink(report.Node, link)
			}
		}
	}
}

// findBestOffer returns the preferred offer of origin, or the zero value.
func (v *View) findBestOffer(origin string) (best carriedOffer) {
	v.visitOffers(origin, func(offer carriedOffer) {
		if best.link.LinkReport == nil || compareOffers(offer, best) > 0 {
			best = offer
		}
	})
	return best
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

// selectTargetReports iterates over the reports of the target copyset of origin.
func (v *View) selectTargetReports(origin Origin) iter.Seq[*Report] {
	return func(yield func(*Report) bool) {
		nodes := origin.Placement.Target().Nodes
		for _, report := range v.Reports {
			if nodes.Includes(report.Node) && !yield(report) {
				return
			}
		}
	}
}

// countPendingEvents returns how many events of origin, offered or synced in its copyset, await a watermark.
func (v *View) countPendingEvents(origin Origin) api.Position {
	end := max(origin.Watermark.Position, v.FindOfferedEnd(origin.Realm))
	for report := range v.selectTargetReports(origin) {
		end = max(end, report.FindDurableEnd(origin))
	}
	return end - origin.Watermark.Position
}

// IsSettled reports whether the local mirror of origin has nothing to copy, commit or repair, so that no timeout runs.
func (v *View) IsSettled(origin Origin) bool {
	local := v.Local.findCopy(origin)
	if local.Damaged || local.LacksSegments || !local.IsOutside && (local.End != origin.Watermark.Position || local.Verified != local.End) {
		return false
	}
	return origin.Placement.Next == nil && v.countPendingEvents(origin) == 0
}

// IsLargeFleet reports whether the realm has so many origins that it places every mirror, and keeps each link on the primary.
func (v *View) IsLargeFleet() bool { return v.Local.isOfLargeFleet() }

func (r *Report) isOfLargeFleet() bool { return len(r.Mirrors) > maxSmallFleetOrigins }

// IsIsolated reports whether this node lacks the reports of most members and most voters, which may have better links. Small messages can still keep it in Raft.
func (v *View) IsIsolated() bool {
	return !v.Local.Eligible && !v.Local.reachesMostVoters && len(v.Local.Unreachable) >= len(v.Reports)
}

// HearsMoreThan reports whether this node has the report of a member that peer lacks, or may lack.
func (v *View) HearsMoreThan(peer string) bool {
	report := v.FindReport(peer)
	return report == nil || slices.ContainsFunc(report.Unreachable, func(member string) bool { return v.FindReport(member) != nil })
}

// LacksOnlyUnreachable reports whether every member without a report in the view is unreachable for all nodes that have one.
func (v *View) LacksOnlyUnreachable() bool {
	return !slices.ContainsFunc(v.Reports, func(report *Report) bool {
		return slices.ContainsFunc(v.Local.Unreachable, func(member string) bool { return !slices.Contains(report.Unreachable, member) })
	})
}

// FindConnectedLink returns the preferred link to realm that is verified and answering.
func (v *View) FindConnectedLink(realm string) (best CarriedLink, found bool) {
	for link := range v.LinksTo(realm) {
		if link.isBetterConnection(best) {
			best = link
		}
	}
	return best, best.LinkReport != nil
}

// MapConnectedLinks returns each result of FindConnectedLink by remote realm.
func (v *View) MapConnectedLinks() map[string]CarriedLink {
	links := make(map[string]CarriedLink, len(v.Local.Mirrors))
	for link := range v.Links() {
		if link.isBetterConnection(links[link.Realm]) {
			links[link.Realm] = link
		}
	}
	return links
}

// isBetterConnection accepts the zero value for other.
func (l CarriedLink) isBetterConnection(other CarriedLink) bool {
	return l.isVerified() && !l.Suspect && (other.LinkReport == nil || compareLinks(l, other) > 0)
}

// RelayDistance returns the Distance with which this realm offers its mirror of origin.
func (v *View) RelayDistance(origin string) int {
	if offer := v.findBestOffer(origin); offer.Distance > 0 && offer.Distance < MaxDistance && offer.link.isVerified() {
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
