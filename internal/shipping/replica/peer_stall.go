package replica

import (
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/shipping/plan"
)

// peerStallTimeout is also how long the peer is then avoided.
const peerStallTimeout = 5 * time.Second

// copyProgress says since when the copy has ended at end, although source has more.
type copyProgress struct {
	source plan.Source
	end    api.Position
	since  time.Time
	// stallCount counts the stalls at end.
	stallCount int
}

// avoidStalledPeer ends a transfer that delivers nothing of what its peer reports. The
// timeout doubles with each stall, so that a large block crosses a slow connection. It requires mutex.
func (m *Mirror) avoidStalledPeer(now time.Time, view *plan.View) {
	if m.state.log == nil {
		return
	}
	progress, end := &m.progress, m.state.log.End()
	if progress.end != end {
		*progress = copyProgress{end: end}
	}
	var reported *plan.MirrorReport
	if peer := view.FindReport(m.source.Peer); peer != nil {
		reported = peer.FindMirror(m.Origin)
	}
	switch timeout := peerStallTimeout << min(progress.stallCount, persistentFailures); {
	case reported == nil || reported.Generation != m.state.generation || reported.End <= end:
		progress.source = plan.Source{}
	case progress.source != m.source:
		progress.source, progress.since = m.source, now
	case now.Sub(progress.since) >= timeout:
		m.retryTimes[m.source], progress.source = now.Add(peerStallTimeout), plan.Source{}
		progress.stallCount++
	}
}
