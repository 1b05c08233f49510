package plan

import (
	"time"

	"github.com/kolvana/realmlog/api"
)

const (
	// lagTimeout exceeds BacklogSyncInterval and the time that detectSlowNodes needs for a slow follower.
	lagTimeout = 5 * time.Second
	// minDemotionInterval is long, because the cause may be a slow link, on which another primary only discards the bytes in transit.
	minDemotionInterval = 10 * time.Minute
)

// lagProbe times the events of one mirror that were pending at startTime.
type lagProbe struct {
	startTime, detectedAt   time.Time
	watermark, pendingCount api.Position
}

// detectGrowingLag reports, at most once per minDemotionInterval, whether the watermark advances, but more slowly than the origin's log grows.
func (p *lagProbe) detectGrowingLag(now time.Time, watermark, pendingCount api.Position) (isGrowing bool) {
	if watermark < p.watermark+p.pendingCount {
		if now.Sub(p.startTime) < lagTimeout {
			return false
		}
		isGrowing = watermark > p.watermark && pendingCount > p.pendingCount && now.Sub(p.detectedAt) >= minDemotionInterval
	}
	if isGrowing {
		p.detectedAt = now
	}
	p.startTime, p.watermark, p.pendingCount = now, watermark, pendingCount
	return isGrowing
}
