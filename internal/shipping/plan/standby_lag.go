package plan

import (
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
)

// maxLagSamples bounds the memory of a StandbyLag. Beyond it, every second sample is dropped.
const maxLagSamples = 16

// StandbyLag measures how far a standby is behind the offers of its primary. It is not safe for concurrent use.
type StandbyLag struct {
	// CoveredAt is the time of the latest offers that the standby has committed entirely.
	CoveredAt time.Time
	// EventCount is the count of events in the latest offers that it has not committed.
	EventCount uint64

	samples []lagSample
	latest  []Offer
}

type lagSample struct {
	time   time.Time
	offers []Offer
}

// Step takes the offers that the primary is making at now, which are nil without a link, and a function that returns the usable end of a mirror.
func (l *StandbyLag) Step(now time.Time, offers []Offer, readEnd func(origin string) api.Position) {
	if len(l.samples) >= maxLagSamples {
		for index := 1; index < len(l.samples)-1; index++ {
			l.samples = slices.Delete(l.samples, index, index+1)
		}
	}
	if len(offers) > 0 {
		l.samples, l.latest = append(l.samples, lagSample{time: now, offers: offers}), offers
	}
	isPending := func(offer Offer) bool { return readEnd(offer.Origin) < offer.End }
	for len(l.samples) > 0 && !slices.ContainsFunc(l.samples[0].offers, isPending) {
		l.CoveredAt, l.samples = l.samples[0].time, l.samples[1:]
	}
	l.EventCount = 0
	for _, offer := range l.latest {
		l.EventCount += uint64(offer.End - min(offer.End, readEnd(offer.Origin)))
	}
}
