package plan

import (
	"time"

	"github.com/kolvana/realmlog/api"
)

const (
	// minPaddedBytes exceeds an Ethernet frame, so it also needs a jumbo frame where the hosts use those.
	minPaddedBytes = 2000
	// jumboPaddedBytes fills a jumbo frame.
	jumboPaddedBytes = 9000
	// Reports have jumboPaddedBytes for jumboPaddingDuration once a placed mirror has
	// not advanced for placedStallTimeout, and again after each jumboPaddingInterval of that stall.
	placedStallTimeout   = 5 * time.Second
	jumboPaddingDuration = 15 * time.Second
	jumboPaddingInterval = time.Minute
)

// Padder chooses the size for PadGossip. A path that loses only large jumbo frames still serves
// small transfers, so it counts as down only while it may stop a placed mirror. The zero value is ready to use.
type Padder struct {
	stalls     map[string]placedStall
	jumboUntil time.Time
}

// placedStall describes a placed mirror that has events above watermark.
type placedStall struct {
	watermark api.Position
	// deadline is the next start of jumboPaddingDuration.
	deadline time.Time
}

// ChoosePaddedBytes returns the least size of one report in each ReportInterval. It examines only origins.
func (p *Padder) ChoosePaddedBytes(now time.Time, view *View, origins []Origin) int {
	if p.stalls == nil {
		p.stalls = map[string]placedStall{}
	}
	for _, origin := range origins {
		stall, isKnown := p.stalls[origin.Realm]
		switch watermark := origin.Watermark.Position; {
		case !origin.Placement.IsPlaced() || isKnown && stall.watermark != watermark:
			delete(p.stalls, origin.Realm)
		case isKnown && now.Before(stall.deadline):
		case view.countPendingEvents(origin) == 0:
			delete(p.stalls, origin.Realm)
		case !isKnown:
			p.stalls[origin.Realm] = placedStall{watermark, now.Add(placedStallTimeout)}
		default:
			p.stalls[origin.Realm], p.jumboUntil = placedStall{watermark, now.Add(jumboPaddingInterval)}, now.Add(jumboPaddingDuration)
		}
	}
	if now.Before(p.jumboUntil) {
		return jumboPaddedBytes
	}
	return minPaddedBytes
}
