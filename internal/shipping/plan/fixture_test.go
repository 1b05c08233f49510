package plan

import (
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
)

var (
	startTime = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	voters    = []string{"a", "b", "c", "d", "e"}
	site      = Origin{Realm: "site"}
)

// makeMark returns the mark at position in one of several histories, which share no event.
func makeMark(history byte, position api.Position) event.Mark {
	return event.Mark{Position: position, Hash: event.ChainHash{history, byte(position)}}
}

func isInFirstHistory(mark event.Mark) bool { return mark == makeMark(0, mark.Position) }

// makeReports returns healthy nodes whose copies of site are durable up to ends.
func makeReports(ends ...api.Position) []*Report {
	reports := make([]*Report, len(ends))
	for index, end := range ends {
		reports[index] = &Report{
			Node: voters[index], HasQuorum: true, CaughtUp: true, Eligible: true,
			Mirrors: []*MirrorReport{{Origin: site.Realm, End: end, Durable: makeMark(0, end)}},
		}
	}
	return reports
}

func makeView(reports []*Report, localIndex int) *View {
	return NewView(reports[localIndex], slices.Delete(slices.Clone(reports), localIndex, localIndex+1))
}

// addLink gives report an open link, which offers the log of the realm at its other end.
func addLink(report *Report, id LinkID, relayed ...Offer) *LinkReport {
	report.Links = append(report.Links, &LinkReport{LinkID: id, Open: true, Offers: append(relayed, Offer{Origin: id.Realm, Distance: 1})})
	return report.Links[len(report.Links)-1]
}
