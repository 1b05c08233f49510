package mirroring

import (
	"context"
	"errors"
	"io/fs"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/shipping/replica"
)

// Mirror wakes the goroutines that share a replica.Mirror: the coordinator, the
// origin's writer and indexer, and the sync rounds. Without a source it has no goroutine.
type Mirror struct {
	*replica.Mirror
	set *Set
	// lifetime is nil until the writer may start. It is set before writerTask is requested.
	lifetime                context.Context
	writerTask, indexerTask onDemand
	// partialBlock is nil during a transfer over a link, which takes it.
	partialBlock atomic.Pointer[savedBlock]
	// eventSizes belongs to the writer.
	eventSizes sizeAverage
	// cancelAttempt is set before the attempt reads its source.
	cancelAttempt atomic.Pointer[context.CancelFunc]
}

// observeError takes the result of an attempt. The error of a source arrives as text, so an fs.PathError is local.
func (m *Mirror) observeError(err error) {
	m.set.store.ObserveWriteError(err)
	if errors.As(err, new(*fs.PathError)) && !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, fs.ErrNotExist) {
		m.set.disk.recordError(m.Origin, time.Now())
	}
}

// interruptWriter starts a new attempt. Only the coordinator calls it.
func (m *Mirror) interruptWriter() {
	if cancel := m.cancelAttempt.Load(); cancel != nil {
		(*cancel)()
	}
	if m.lifetime != nil {
		m.writerTask.request(m.lifetime, m.set.config.Tasks, (&writer{Mirror: m}).run)
	}
}

func (m *Mirror) buildReport() plan.MirrorReport {
	report, isOutdated := m.BuildReport()
	if isOutdated {
		m.interruptWriter()
	}
	m.partialBlock.Load().addToReport(&report)
	return report
}

func (m *Mirror) assignSource(now time.Time, view *plan.View, enabled bool) {
	hadBacklog := m.HasBacklog.Load()
	if m.AssignSource(now, view, enabled) {
		m.interruptWriter()
		m.markChanged()
	}
	if hadBacklog && m.NeedsSync(now) {
		m.requestSync()
	}
}
