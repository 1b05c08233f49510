package shipping

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/shipping/link"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/transport"
	"github.com/kolvana/realmlog/internal/transport/mux"
)

// dialUplinks keeps a link to each address of each uplink, in either data centre, until the search ends.
func (c *copySearch) dialUplinks(dialers *sync.WaitGroup) {
	for _, uplink := range c.shipper.config.Uplinks {
		if c.isIgnored(uplink.Realm) && !c.NeedsClock {
			continue
		}
		for _, address := range slices.Concat(c.shipper.findUplinkAddresses(&uplink)) {
			dialers.Go(func() { c.keepDialing(&uplink, address) })
		}
	}
}

func (c *copySearch) keepDialing(uplink *Uplink, address string) {
	for delay := time.Duration(0); notify.Sleep(c.ctx, delay) == nil; delay = maxRedialDelay {
		attempt, err := link.Dial(c.ctx, c.shipper.config.Links, address, transport.Identity{Realm: uplink.Realm}, format.Newest)
		if err == nil {
			c.runLink(attempt.Establish(uplink, c.shipper.view.Load().NextSerial(uplink.Realm, time.Now())))
		}
	}
}

func (c *copySearch) runLink(carried *link.Link) {
	if c.knowsRevocations {
		c.shipper.attachDirectory(carried)
	}
	err := carried.Run(c.ctx, c)
	slog.Debug("link of a restore closed", "remote_realm", carried.ID.Realm, "cause", err)
}

// findLink returns an open link of source to a node that has advertised position end of origin, or nil.
func (c *copySearch) findLink(source *advertisedCopy, origin string, end api.Position) *link.Link {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, carried := range slices.Backward(source.links) {
		advertisement := carried.Advertisement()
		hasEnd := origin == c.shipper.config.Realm && findAdvertisedEnd(advertisement) >= end ||
			slices.ContainsFunc(advertisement.RelayedMirrors, func(mirror plan.MirrorEnd) bool { return mirror.Name == origin && mirror.End.Position >= end })
		if hasEnd && !carried.IsRetired() {
			return carried
		}
	}
	return nil
}

// HandleChange implements link.Handler, as do the following methods.
func (c *copySearch) HandleChange(carried *link.Link) {
	advertisement := carried.Advertisement()
	if advertisement == nil || carried.IsRetired() {
		return
	}
	defer c.changed.Broadcast()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if reading := advertisement.Clock; !reading.IsZero() && !reading.Equal(c.clocks[carried.ID.Realm]) {
		c.clocks[carried.ID.Realm] = reading
		c.ObserveClock(carried.ID.Realm, reading.Sub(c.shipper.readRealmClock()))
	}
	if c.isIgnored(carried.ID.Realm) {
		return
	}
	answer := c.answers[carried.ID.Realm]
	if advertisement.HasQuorum {
		answer.majority = cmp.Or(answer.majority, new(advertisedCopy))
		answer.majority.addAdvertisement(carried, advertisement)
	} else {
		answer.minority = cmp.Or(answer.minority, new(advertisedCopy))
		answer.minority.addAdvertisement(carried, advertisement)
	}
	c.answers[carried.ID.Realm] = answer
}

func (a *advertisedCopy) addAdvertisement(carried *link.Link, advertisement *plan.Advertisement) {
	a.links = append(slices.DeleteFunc(a.links, func(other *link.Link) bool { return other == carried || other.IsRetired() }), carried)
	if end := findAdvertisedEnd(advertisement); end >= a.end {
		a.end, a.isFiltered = end, advertisement.IsMirrorFiltered
	}
	if a.mirrorEnds == nil {
		a.mirrorEnds = map[string]plan.MirrorEnd{}
	}
	for _, mirror := range listAdvertisedMirrors(carried, advertisement) {
		if mirror.End.Position >= a.mirrorEnds[mirror.Name].End.Position {
			a.mirrorEnds[mirror.Name] = mirror
		}
	}
}

func (*copySearch) Advertise(*link.Link) plan.Advertisement { return plan.Advertisement{} }

func (*copySearch) HandleMove(*link.Link, string) {}

func (*copySearch) ServeForward(context.Context, *link.Link, *mux.Stream) {}

func (*copySearch) ServeTransfer(context.Context, *link.Link, *mux.Stream) {}
