package shipping

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/notify"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/storage"
	"github.com/kolvana/realmlog/internal/store"
)

// mirror is the state of one origin's copy that the coordinator, the origin's
// mirrorWriter and the sync rounds share.
type mirror struct {
	shipper *Shipper
	origin  string
	started sync.Once
	// hasBacklog is plan.View.HasBacklog.
	hasBacklog atomic.Bool

	// syncMutex keeps a truncation from falling between a sync and the mark that describes it.
	syncMutex sync.Mutex

	// mutex guards the fields below. It is never held during I/O.
	mutex sync.Mutex
	state mirrorState
	// source is what the writer should copy from; interrupt makes it start over.
	source    plan.Source
	interrupt func()
	// retryTimes has the time until which each failed source is avoided.
	retryTimes map[plan.Source]time.Time
}

type mirrorState struct {
	// log is nil until the mirror has been reconciled with generation.
	log        *storage.Log
	generation uint64
	// syncedEnd is the end at the last sync, and durable the last append boundary up to it.
	syncedEnd api.Position
	durable   event.Mark
	syncedAt  time.Time
}

func (m *mirror) loadState() mirrorState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state
}

// storeState requires syncMutex.
func (m *mirror) storeState(state mirrorState) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state = state
}

// buildReport describes the mirror. One that no longer fits the committed state
// is reported as empty, and its writer is made to reconcile it.
func (m *mirror) buildReport() plan.MirrorReport {
	state := m.loadState()
	if state.log == nil {
		return plan.MirrorReport{Origin: m.origin}
	}
	check := m.shipper.store.CheckMirror(m.origin)
	report := plan.MirrorReport{
		Origin: m.origin, Generation: state.generation, End: state.log.End(), Durable: state.durable,
		Verified: check.Readable, Damaged: len(state.log.Damaged()) > 0,
	}
	outdated := check.Contradicts || m.shipper.readOrigin(m.origin).Generation != state.generation
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if outdated {
		m.interrupt()
		return plan.MirrorReport{Origin: m.origin}
	}
	report.Receiving = m.source.IsLink()
	return report
}

// assignSource points the writer at the source that view calls for, or at none unless enabled.
func (m *mirror) assignSource(now time.Time, view *plan.View, enabled bool) {
	origin := convertOrigin(m.shipper.readOrigin(m.origin))
	if hadBacklog := m.hasBacklog.Swap(view.HasBacklog(origin)); hadBacklog && m.needsSync(now) {
		m.requestSync()
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var failed []plan.Source
	for source, retryTime := range m.retryTimes {
		if now.Before(retryTime) {
			failed = append(failed, source)
		} else {
			delete(m.retryTimes, source)
		}
	}
	var source plan.Source
	if enabled && m.state.log != nil {
		source = view.ChooseSource(origin, m.source, failed)
	}
	if source != m.source {
		m.source = source
		m.interrupt()
		m.shipper.requestStep()
	}
}

// avoidSource stops the use of source for delay.
func (m *mirror) avoidSource(source plan.Source, delay time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.retryTimes == nil {
		m.retryTimes = map[plan.Source]time.Time{}
	}
	if m.retryTimes[source] = time.Now().Add(delay); m.source == source {
		m.source = plan.Source{}
	}
	time.AfterFunc(delay, m.shipper.requestStep)
}

// reconcileLog makes the log fit the committed state, which it returns. With
// discard it first drops the unverified end. Only the writer calls it.
func (m *mirror) reconcileLog(discard bool) (*storage.Log, store.Origin, error) {
	m.syncMutex.Lock()
	defer m.syncMutex.Unlock()
	defer m.shipper.requestStep()
	defer m.requestSync()
	var discardErr error
	if discard {
		discardErr = m.shipper.store.DiscardUnverified(m.origin)
	}
	log, origin, err := m.shipper.store.ReconcileMirror(m.origin)
	if err = errors.Join(discardErr, err); err != nil {
		m.storeState(mirrorState{})
		return nil, origin, err
	}
	state := mirrorState{log: log, generation: origin.Generation}
	if previous := m.loadState(); previous.log == log && containsMark(log, previous.durable) {
		state.syncedEnd, state.durable = previous.durable.Position, previous.durable
	}
	m.storeState(state)
	origin.Realm = m.origin
	return log, origin, nil
}

func containsMark(log *storage.Log, mark event.Mark) bool {
	if mark.Position > log.End() {
		return false
	}
	stored, err := log.MarkAt(mark.Position)
	return err == nil && stored == mark
}

func (m *mirror) requestSync() { notify.Signal(m.shipper.mirrors.syncDue) }

func (m *mirror) needsSync(now time.Time) bool {
	state := m.loadState()
	return state.log != nil && state.log.End() != state.syncedEnd && (!m.hasBacklog.Load() || now.Sub(state.syncedAt) >= backlogSyncInterval)
}

func (m *mirror) syncLog() error {
	m.syncMutex.Lock()
	defer m.syncMutex.Unlock()
	state := m.loadState()
	if state.log == nil {
		return nil
	}
	end, err := state.log.Sync()
	if err != nil && !errors.Is(err, syscall.ENOSPC) {
		return fmt.Errorf("sync the mirror of realm %q: %w", m.origin, err)
	}
	if err == nil {
		state.syncedEnd, state.syncedAt = end, time.Now()
		state.durable, err = state.log.BoundaryAt(end)
	}
	if err != nil {
		// The disk is full or a block awaits repair. The earlier mark remains true.
		time.AfterFunc(maxRetryDelay, m.requestSync)
		return nil
	}
	m.storeState(state)
	return nil
}
