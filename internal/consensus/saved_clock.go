package consensus

import (
	"time"

	"github.com/kolvana/realmlog/internal/consensus/realmclock"
)

// SavedClock carries the realm clock to the next node of this process. The zero value has none.
type SavedClock struct {
	report  *realmclock.Report
	savedAt time.Time
}

// SaveClock may be called after the node has stopped.
func (n *Node) SaveClock() SavedClock {
	n.lockForRequest(n.lockCore)
	defer n.mutex.Unlock()
	return SavedClock{report: n.core.BuildClockReport(), savedAt: time.Now()}
}

func (s SavedClock) advanceToNow() *realmclock.Report {
	if s.report == nil {
		return nil
	}
	return s.report.Advance(time.Since(s.savedAt))
}
