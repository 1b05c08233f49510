package shipping

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/internal/notify"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/shipping/replica"
)

// mirror wakes the goroutines that share a replica.Mirror: the coordinator, the
// origin's mirrorWriter and the sync rounds.
type mirror struct {
	*replica.Mirror
	shipper *Shipper
	started sync.Once
	// cancelAttempt is set before the attempt reads its source.
	cancelAttempt atomic.Pointer[context.CancelFunc]
}

func (m *mirror) interruptWriter() {
	if cancel := m.cancelAttempt.Load(); cancel != nil {
		(*cancel)()
	}
}

func (m *mirror) buildReport() plan.MirrorReport {
	report, isOutdated := m.BuildReport()
	if isOutdated {
		m.interruptWriter()
	}
	return report
}

func (m *mirror) assignSource(now time.Time, view *plan.View, enabled bool) {
	hadBacklog := m.HasBacklog.Load()
	if m.AssignSource(now, view, enabled) {
		m.interruptWriter()
		m.shipper.requestStep()
	}
	if hadBacklog && m.NeedsSync(now) {
		m.requestSync()
	}
}

func (m *mirror) requestSync() { notify.Signal(m.shipper.mirrors.syncDue) }

func (m *mirror) syncLog() error {
	isBlocked, err := m.Sync(time.Now)
	if isBlocked {
		time.AfterFunc(replica.MaxRetryDelay, m.requestSync)
	}
	return err
}
