package replica

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/storage"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// backlogSyncInterval applies to a mirror with a backlog. Each sync also decodes and hashes a block.
const backlogSyncInterval = 2 * time.Second

// Mirror is the state of one node's copy of an origin. StartAttempt and
// FailAttempt are for its one writer. The other methods are safe for concurrent use.
type Mirror struct {
	Origin string
	// HasBacklog is plan.View.HasBacklog as of the last AssignSource.
	HasBacklog atomic.Bool

	store  Store
	writer writerState
	// syncMutex keeps a truncation from falling between a sync and the mark that describes it.
	syncMutex sync.Mutex

	// mutex guards the fields below. It is never held during I/O.
	mutex sync.Mutex
	state mirrorState
	// source is what the writer should copy from.
	source plan.Source
	// retryTimes has the time until which each failed source is avoided.
	retryTimes map[plan.Source]time.Time
	// discardTime is when damage beyond the watermark is discarded; zero if there is none.
	discardTime time.Time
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

// NewMirror returns the Mirror of origin, which is reported as empty until StartAttempt.
func NewMirror(store Store, origin string) *Mirror {
	return &Mirror{Origin: origin, store: store, retryTimes: map[plan.Source]time.Time{}}
}

func (m *Mirror) loadState() mirrorState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state
}

// storeState requires syncMutex.
func (m *Mirror) storeState(state mirrorState) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state = state
}

// BuildReport describes the mirror. One that no longer fits the committed state
// is reported as empty and outdated, and its writer must start a new attempt.
func (m *Mirror) BuildReport() (report plan.MirrorReport, isOutdated bool) {
	state := m.loadState()
	if state.log == nil {
		return plan.MirrorReport{Origin: m.Origin}, false
	}
	check := m.store.CheckMirror(m.Origin)
	report = plan.MirrorReport{
		Origin: m.Origin, Generation: state.generation, End: state.log.End(), Durable: state.durable,
		Verified: check.Readable, Damaged: len(state.log.Damaged()) > 0, Receiving: m.loadSource().IsLink(),
	}
	if check.Contradicts || ReadOrigin(m.store, m.Origin).Generation != state.generation {
		return plan.MirrorReport{Origin: m.Origin}, true
	}
	return report, false
}

// ChooseWatermark returns the watermark that this node should propose, if any.
func (m *Mirror) ChooseWatermark(view *plan.View, quorum plan.Quorum) (machine.Watermark, bool) {
	stored, state := ReadOrigin(m.store, m.Origin), m.loadState()
	origin := convertOrigin(stored)
	if stored.Fork != "" || state.log == nil || state.generation != origin.Generation || !view.IsProposer(origin) {
		return machine.Watermark{}, false
	}
	mark, found := view.ChooseWatermark(origin, quorum, func(mark event.Mark) bool { return state.log.Contains(mark) })
	return machine.Watermark{Origin: origin.Realm, Generation: origin.Generation, Previous: origin.Watermark, Mark: mark}, found
}

// reconcileLog makes the log fit the committed state, which it returns. With
// discard it first drops the unverified end.
func (m *Mirror) reconcileLog(discard bool) (*storage.Log, machine.Origin, error) {
	m.syncMutex.Lock()
	defer m.syncMutex.Unlock()
	var discardErr error
	if discard {
		discardErr = m.store.DiscardUnverified(m.Origin)
	}
	log, origin, err := m.store.ReconcileMirror(m.Origin)
	if err = errors.Join(discardErr, err); err != nil {
		m.storeState(mirrorState{})
		return nil, origin, err
	}
	state := mirrorState{log: log, generation: origin.Generation}
	if previous := m.loadState(); previous.log == log && log.Contains(previous.durable) {
		state.syncedEnd, state.durable = previous.durable.Position, previous.durable
	}
	m.storeState(state)
	return log, origin, nil
}

// CountUnindexed returns the count of events up to position last that the index lacks.
func (m *Mirror) CountUnindexed(last api.Position) uint64 {
	log := m.loadState().log
	if log == nil {
		return 0
	}
	return uint64(last - min(last, log.IndexEnd()))
}

// NeedsSync reports whether Sync is due.
func (m *Mirror) NeedsSync(now time.Time) bool {
	state := m.loadState()
	return state.log != nil && state.log.End() != state.syncedEnd && (!m.HasBacklog.Load() || now.Sub(state.syncedAt) >= backlogSyncInterval)
}

// Sync advances the durable mark. An error ends the node. If isBlocked is true,
// the disk is full or a block awaits repair, and the earlier mark remains true.
func (m *Mirror) Sync(readClock func() time.Time) (isBlocked bool, err error) {
	m.syncMutex.Lock()
	defer m.syncMutex.Unlock()
	state := m.loadState()
	if state.log == nil {
		return false, nil
	}
	end, err := state.log.Sync()
	if err != nil && !errors.Is(err, syscall.ENOSPC) {
		return false, fmt.Errorf("sync the mirror of realm %q: %w", m.Origin, err)
	}
	if err == nil {
		state.syncedEnd, state.syncedAt = end, readClock()
		state.durable, err = state.log.BoundaryAt(end)
	}
	if err == nil {
		m.storeState(state)
	}
	return err != nil, nil
}
