package plan

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	minDialDelay = 50 * time.Millisecond
	maxDialDelay = 1500 * time.Millisecond
	// stableLinkAge is how long a link must last to reset the backoff.
	stableLinkAge = 2 * time.Second
)

// findBestUplink returns the preferred one of the links that this realm has dialed to realm.
func (v *View) findBestUplink(realm string) (best CarriedLink, found bool) {
	for link := range v.LinksTo(realm) {
		if link.Dialed && (!found || compareLinks(link, best) > 0) {
			best, found = link, true
		}
	}
	return best, found
}

// NeedsLink reports whether a new link from this node to realm would be better
// than what the local realm has. While it is true on several nodes they all
// dial, because any of them may be the only one with a route. Each asks again
// when its dial completes, so normally only the first keeps its connections.
func (v *View) NeedsLink(realm string) bool {
	best, found := v.findBestUplink(realm)
	switch {
	case !found:
		return true
	case v.Local.Eligible:
		return best.Suspect || best.Degraded || !v.FindReport(best.Node).Eligible
	case v.hasLongerLogThan(v.FindReport(best.Node)):
		return true
	}
	return best.Suspect && (v.Local.HasQuorum || best.Degraded)
}

// hasLongerLogThan reports whether this node has committed events that carrier cannot get without a majority.
func (v *View) hasLongerLogThan(carrier *Report) bool {
	return !v.Local.HasQuorum && !carrier.HasQuorum && carrier.OwnEnd > 0 && carrier.OwnEnd < v.Local.OwnEnd
}

// AcceptsLinks reports whether this node should carry links that other realms dial. Admitter has the exception.
func (v *View) AcceptsLinks() bool {
	return v.Local.Eligible || v.Local.HasQuorum && !v.IsIsolated() && !slices.ContainsFunc(v.Reports, func(report *Report) bool { return report.Eligible })
}

// ShouldClose reports whether this node should give up its link id.
func (v *View) ShouldClose(id LinkID) bool {
	if !id.Dialed {
		return !v.AcceptsLinks()
	}
	best, found := v.findBestUplink(id.Realm)
	return found && best.Open && (best.Node != v.Local.Node || best.LinkID != id)
}

// NextSerial returns the Serial for a new link to realm. The realm's clock now
// orders it after the links of unreachable nodes, unless this node is the isolated one.
func (v *View) NextSerial(realm string, now time.Time) uint64 {
	serial := uint64(max(now.UnixMicro(), 2))
	if v.IsIsolated() {
		serial /= 2
	}
	for link := range v.LinksTo(realm) {
		if link.Dialed {
			serial = max(serial, link.Serial+1)
		}
	}
	return serial
}

// Dialer schedules one node's attempts to open one uplink, with jittered
// backoff and rotating addresses. Attempts overlap: one whose packets are
// dropped must not delay the first attempt after the network has recovered.
type Dialer struct {
	addresses []string
	random    *rand.Rand
	index     int
	delay     time.Duration
	due       time.Time
	needed    bool
	// satisfiedSince is when a link was last found to be unnecessary.
	satisfiedSince time.Time
}

// NewDialer returns a Dialer that starts at a random one of addresses.
func NewDialer(addresses []string, random *rand.Rand) *Dialer {
	return &Dialer{addresses: addresses, random: random, index: random.IntN(len(addresses)), delay: minDialDelay}
}

// Step returns the address to dial now, if any, and the time of the next
// attempt, which is zero unless needed is true.
func (d *Dialer) Step(now time.Time, needed bool) (address string, next time.Time) {
	switch {
	case d.needed && !needed:
		d.satisfiedSince = now
	case !d.needed && needed && now.Sub(d.satisfiedSince) >= stableLinkAge:
		d.delay = minDialDelay
		d.due = now.Add(time.Duration(d.random.Int64N(int64(d.delay))))
	}
	d.needed = needed
	if !needed {
		return "", time.Time{}
	}
	if now.Before(d.due) {
		return "", d.due
	}
	d.delay = min(2*d.delay, maxDialDelay)
	d.due = now.Add(d.delay - time.Duration(d.random.Int64N(int64(d.delay/3))))
	d.index = (d.index + 1) % len(d.addresses)
	return d.addresses[d.index], d.due
}
