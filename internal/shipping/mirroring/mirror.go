package mirroring

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/shipping/replica"
)

// Mirror wakes the goroutines that share a replica.Mirror: the coordinator, the
// origin's writer and indexer, and the sync rounds.
type Mirror struct {
	*replica.Mirror
	set      *Set
	started  sync.Once
	indexDue chan struct{}
	// cancelAttempt is set before the attempt reads its source.
	cancelAttempt atomic.Pointer[context.CancelFunc]
	// writeStart and syncStart are the starts of the write and the sync in progress, or nil.
	writeStart, syncStart atomic.Pointer[time.Time]
	// diskErrorTime is when an attempt last failed because of the local disk, or nil.
	diskErrorTime atomic.Pointer[time.Time]
}

// writeStallTimeout is how long a write or a sync may take on a working disk.
const writeStallTimeout = 5 * time.Second

// HasStalledWrite reports whether a write to a mirror hangs. Nothing else shows that in a realm that commits only watermarks.
func (s *Set) HasStalledWrite(now time.Time) bool {
	isOverdue := func(start *time.Time) bool { return start != nil && now.Sub(*start) >= writeStallTimeout }
	return slices.ContainsFunc(s.List(), func(mirror *Mirror) bool {
		return isOverdue(mirror.writeStart.Load()) || isOverdue(mirror.syncStart.Load())
	})
}

// ListUnwritableOrigins returns the mirrors that the local disk has just failed to extend, for another reason than a lack of space.
func (s *Set) ListUnwritableOrigins(now time.Time) (origins []string) {
	for _, mirror := range s.List() {
		if errorTime := mirror.diskErrorTime.Load(); errorTime != nil && now.Sub(*errorTime) < replica.MaxRetryDelay {
			origins = append(origins, mirror.Origin)
		}
	}
	return origins
}

// observeError takes the result of an attempt. The error of a source arrives as text, so an fs.PathError is local.
func (m *Mirror) observeError(err error) {
	m.set.store.ObserveWriteError(err)
	if errors.As(err, new(*fs.PathError)) && !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, fs.ErrNotExist) {
		m.diskErrorTime.Store(new(time.Now()))
	}
}

func (m *Mirror) interruptWriter() {
	if cancel := m.cancelAttempt.Load(); cancel != nil {
		(*cancel)()
	}
}

func (m *Mirror) buildReport() plan.MirrorReport {
	report, isOutdated := m.BuildReport()
	if isOutdated {
		m.interruptWriter()
	}
	return report
}

func (m *Mirror) assignSource(now time.Time, view *plan.View, enabled bool) {
	hadBacklog := m.HasBacklog.Load()
	if m.AssignSource(now, view, enabled) {
		m.interruptWriter()
		m.set.config.RequestStep()
	}
	if hadBacklog && m.NeedsSync(now) {
		m.requestSync()
	}
}

func (m *Mirror) requestSync() { notify.Signal(m.set.syncDue) }

func (m *Mirror) syncLog() error {
	m.syncStart.Store(new(time.Now()))
	defer m.syncStart.Store(nil)
	isBlocked, err := m.Sync(time.Now)
	if isBlocked {
		m.set.store.RequestSpaceProbe()
		time.AfterFunc(replica.MaxRetryDelay, m.requestSync)
	}
	return err
}
