package plan

import (
	"maps"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
)

const (
	// moveTimeout covers a dial over a slow link.
	moveTimeout = 4 * time.Second
	// liveMoveInterval separates the moves of links without a backlog.
	liveMoveInterval = 100 * time.Millisecond
	// failedMoveInterval spaces the requests to a realm that cannot reach another node.
	failedMoveInterval = 10 * time.Minute
)

// Move asks the realm at the other end of Link to dial Node instead, or any other node if Node is empty.
type Move struct {
	Link LinkID
	Node string
}

// Balancer moves the link of a placed mirror to its primary, and evens out the other accepted
// links over the nodes of a realm. Only the
// node with the most links acts, on one link at a time, so moves do not
// overshoot. The old link works until its replacement is up. The zero value is
// ready to use.
type Balancer struct {
	requested map[LinkID]time.Time
	// requestedAt is the time of the last move.
	requestedAt time.Time
}

// Step returns the move to request now, if any.
func (b *Balancer) Step(now time.Time, view *View) (move Move, found bool) {
	maps.DeleteFunc(b.requested, func(_ LinkID, at time.Time) bool { return now.Sub(at) > failedMoveInterval })
	if view.isFallback() {
		move, found = b.findMoveFromFallback(now, view)
	} else if move, found = b.findMoveToPrimary(now, view); !found {
		move, found = b.findEvenMove(now, view)
	}
	if found {
		if b.requested == nil {
			b.requested = map[LinkID]time.Time{}
		}
		b.requested[move.Link] = now
		b.requestedAt = now
	}
	return move, found
}

// findMoveToPrimary spares this node the passing on of a placed mirror.
func (b *Balancer) findMoveToPrimary(now time.Time, view *View) (move Move, found bool) {
	// A move costs handshakes, so without a long backlog it waits for the end of a catch-up.
	isIdle := now.Sub(b.requestedAt) >= liveMoveInterval && !view.HasBackgroundWork()
	for _, link := range view.Local.Links {
		if _, isRequested := b.requested[link.LinkID]; link.Dialed || isRequested || !link.isVerified() || !view.followsPrimary(link) {
			continue
		}
		if view.Local.FindMirror(link.Realm).IsPrimary {
			continue
		}
		primary, mirror := view.FindPrimary(link.Realm)
		if primary == nil || !primary.Eligible {
			continue
		}
		if link.offersMoreThan(mirror.Verified+minMovedEvents) || isIdle && !link.offersMoreThan(mirror.Verified+minBacklogEvents) {
			return Move{Link: link.LinkID, Node: primary.Node}, true
		}
	}
	return Move{}, false
}

func (b *Balancer) findEvenMove(now time.Time, view *View) (move Move, found bool) {
	localCount := view.countBalanced(view.Local)
	if localCount < 2 {
		return Move{}, false
	}
	least, leastCount := view.Local, localCount
	for _, report := range view.Reports {
		count := view.countBalanced(report)
		if count > localCount || count == localCount && report.Node < view.Local.Node {
			return Move{}, false
		}
		if report.Eligible && count < leastCount {
			least, leastCount = report, count
		}
	}
	if localCount-leastCount < 2 {
		return Move{}, false
	}
	for _, link := range view.Local.Links {
		at, requested := b.requested[link.LinkID]
		if requested && now.Sub(at) < moveTimeout {
			return Move{}, false
		}
		// The newest link has the least in flight.
		if view.isBalanced(link) && !requested && link.Serial >= move.Link.Serial {
			move, found = Move{Link: link.LinkID, Node: least.Node}, true
		}
	}
	return move, found
}

// followsPrimary reports whether link belongs on the primary of its placed mirror: for a long backlog, and in a large fleet.
func (v *View) followsPrimary(link *LinkReport) bool {
	if mirror := v.Local.FindMirror(link.Realm); mirror == nil || mirror.Epoch == 0 {
		return false
	}
	if v.IsLargeFleet() {
		return true
	}
	_, primary := v.FindPrimary(link.Realm)
	return primary != nil && link.offersMoreThan(primary.Verified+minMovedEvents)
}

func (l *LinkReport) offersMoreThan(position api.Position) bool {
	return slices.ContainsFunc(l.Offers, func(offer Offer) bool { return offer.Origin == l.Realm && offer.End > position })
}

func (v *View) isBalanced(link *LinkReport) bool { return !link.Dialed && !v.followsPrimary(link) }

func (v *View) countBalanced(report *Report) (count int) {
	for _, link := range report.Links {
		if v.isBalanced(link) {
			count++
		}
	}
	return count
}
