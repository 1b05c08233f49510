package plan

import (
	"time"

	"github.com/kolvana/realmlog/api"
)

// minLagTimeout exceeds BacklogSyncInterval and the time that detectSlowNodes needs for a slow follower.
const minLagTimeout = 5 * time.Second

// lagProbe times the events of one mirror that were pending at startTime.
type lagProbe struct {
	startTime               time.Time
	watermark, pendingCount api.Position
	// detectionCount doubles the timeout, because the cause may be a slow link, which no other primary cures.
	detectionCount int
}

// detectGrowingLag reports, once per timeout, whether the watermark advances, but more slowly than the origin's log grows.
func (p *lagProbe) detectGrowingLag(now time.Time, watermark, pendingCount api.Position) (isGrowing bool) {
	elapsed := now.Sub(p.startTime)
	switch {
	case watermark >= p.watermark+p.pendingCount:
		if elapsed < minLagTimeout {
			p.detectionCount = 0
		}
	case elapsed < minLagTimeout<<p.detectionCount:
		return false
	case watermark > p.watermark && pendingCount > p.pendingCount:
		isGrowing = true
		p.detectionCount++
	}
	p.startTime, p.watermark, p.pendingCount = now, watermark, pendingCount
	return isGrowing
}
