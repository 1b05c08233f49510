package plan

import (
	"maps"
	"slices"
	"time"
)

const (
	// moveTimeout covers a dial over a slow link.
	moveTimeout = 4 * time.Second
	// failedMoveInterval spaces the requests to a realm that cannot reach another node.
	failedMoveInterval = 10 * time.Minute
)

// Move asks the realm at the other end of Link to dial Node instead, or any other node if Node is empty.
type Move struct {
	Link LinkID
	Node string
}

// Balancer moves the link of a placed backlog to its primary, and evens out the other accepted
// links over the nodes of a realm. Only the
// node with the most links acts, on one link at a time, so moves do not
// overshoot. The old link works until its replacement is up. The zero value is
// ready to use.
type Balancer struct {
	requested map[LinkID]time.Time
}

// Step returns the move to request now, if any.
func (b *Balancer) Step(now time.Time, view *View) (move Move, found bool) {
	maps.DeleteFunc(b.requested, func(_ LinkID, at time.Time) bool { return now.Sub(at) > failedMoveInterval })
	if view.isFallback() {
		move, found = b.findMoveFromFallback(now, view)
	} else if move, found = b.findMoveToPrimary(view); !found {
		move, found = b.findEvenMove(now, view)
	}
	if found {
		if b.requested == nil {
			b.requested = map[LinkID]time.Time{}
		}
		b.requested[move.Link] = now
	}
	return move, found
}

// findMoveToPrimary spares this node the passing on of a placed mirror.
func (b *Balancer) findMoveToPrimary(view *View) (move Move, found bool) {
	for _, link := range view.Local.Links {
		if _, isRequested := b.requested[link.LinkID]; link.Dialed || isRequested || !link.isVerified() || view.Local.isBalanced(&link) {
			continue
		}
		if primary, _ := view.FindPrimary(link.Realm); primary != nil && primary != view.Local && primary.Eligible {
			return Move{Link: link.LinkID, Node: primary.Node}, true
		}
	}
	return Move{}, false
}

func (b *Balancer) findEvenMove(now time.Time, view *View) (move Move, found bool) {
	most, least := view.Local, view.Local
	for _, report := range view.Reports {
		if count, highest := countAccepted(report), countAccepted(most); count > highest || count == highest && report.Node < most.Node {
			most = report
		}
		if report.Eligible && countAccepted(report) < countAccepted(least) {
			least = report
		}
	}
	if most != view.Local || countAccepted(most)-countAccepted(least) < 2 {
		return Move{}, false
	}
	for _, link := range view.Local.Links {
		at, requested := b.requested[link.LinkID]
		if requested && now.Sub(at) < moveTimeout {
			return Move{}, false
		}
		// The newest link has the least in flight.
		if view.Local.isBalanced(&link) && !requested && link.Serial >= move.Link.Serial {
			move, found = Move{Link: link.LinkID, Node: least.Node}, true
		}
	}
	return move, found
}

// isBalanced reports whether the other end has dialed link, and sends no backlog of a placed mirror.
func (r *Report) isBalanced(link *LinkReport) bool {
	mirror := r.FindMirror(link.Realm)
	return !link.Dialed && (mirror == nil || mirror.Epoch == 0 || !slices.ContainsFunc(link.Offers, func(offer Offer) bool {
		return offer.Origin == link.Realm && offer.End > mirror.Verified+minMovedEvents
	}))
}

func countAccepted(report *Report) (count int) {
	for index := range report.Links {
		if report.isBalanced(&report.Links[index]) {
			count++
		}
	}
	return count
}
