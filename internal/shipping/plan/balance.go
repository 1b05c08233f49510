package plan

import (
	"maps"
	"time"
)

const (
	// moveTimeout covers a dial over a slow link.
	moveTimeout = 4 * time.Second
	// failedMoveInterval spaces the requests to a realm that cannot reach another node.
	failedMoveInterval = 10 * time.Minute
)

// Move asks the realm at the other end of Link to dial Node instead.
type Move struct {
	Link LinkID
	Node string
}

// Balancer evens out the accepted links over the nodes of a realm. Only the
// node with the most links acts, on one link at a time, so moves do not
// overshoot. The old link works until its replacement is up. The zero value is
// ready to use.
type Balancer struct {
	requested map[LinkID]time.Time
}

// Step returns the move to request now, if any.
func (b *Balancer) Step(now time.Time, view *View) (move Move, found bool) {
	maps.DeleteFunc(b.requested, func(_ LinkID, at time.Time) bool { return now.Sub(at) > failedMoveInterval })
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
		if !link.Dialed && !requested && link.Serial >= move.Link.Serial {
			move, found = Move{Link: link.LinkID, Node: least.Node}, true
		}
	}
	if found {
		if b.requested == nil {
			b.requested = map[LinkID]time.Time{}
		}
		b.requested[move.Link] = now
	}
	return move, found
}

func countAccepted(report *Report) (count int) {
	for index := range report.Links {
		if !report.Links[index].Dialed {
			count++
		}
	}
	return count
}
