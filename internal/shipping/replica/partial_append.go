package replica

import (
	"slices"
	"time"

	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/shipping/plan"
)

// A copy may end within the first append after the watermark, which a restore of the origin has lost. Reports
// name append boundaries, so no watermark counts on those events: their conflict discards them, and is no fork.

// hasOnlyPartialAppend reports whether log has the watermark, and ends within the append after it. The writer must have no write in flight.
func (m *Mirror) hasOnlyPartialAppend(log *indexedlog.Log) bool {
	check, end := m.store.CheckMirror(m.Origin), log.End()
	boundary, err := log.BoundaryAt(end)
	return err == nil && check.CaughtUp && boundary.Position == check.Readable && check.Readable < end
}

// detectConflictingPartialAppend notices a peer with an append boundary where this copy has none. A transfer from that
// peer would notice only once it had as many events. It requires mutex.
func (m *Mirror) detectConflictingPartialAppend(now time.Time, view *plan.View, origin plan.Origin) {
	state := m.state
	if state.log == nil || state.durable != origin.Watermark || state.syncedEnd <= origin.Watermark.Position {
		return
	}
	if slices.ContainsFunc(view.Reports, func(report *plan.Report) bool {
		end := report.FindDurableEnd(origin)
		return report != view.Local && origin.Watermark.Position < end && end <= state.syncedEnd
	}) {
		m.discardPartialAppend(now, view, origin)
	}
}

// discardPartialAppend also keeps the node from copying the same events back from a peer. It requires mutex.
func (m *Mirror) discardPartialAppend(now time.Time, view *plan.View, origin plan.Origin) {
	m.discardsPartialAppend = true
	for _, report := range view.Reports {
		if report.FindDurableEnd(origin) <= origin.Watermark.Position {
			m.retryTimes[plan.Source{Peer: report.Node}] = now.Add(discardDelay)
		}
	}
}

// takePartialAppendDiscard reports whether the next attempt must first drop the unverified end of the log.
func (m *Mirror) takePartialAppendDiscard() bool {
	m.mutex.Lock()
	isDue, log := m.discardsPartialAppend, m.state.log
	m.discardsPartialAppend = false
	m.mutex.Unlock()
	return isDue && log != nil && m.hasOnlyPartialAppend(log)
}
