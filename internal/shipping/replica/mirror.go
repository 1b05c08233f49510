package replica

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// Mirror is the state of one node's copy of an origin. StartAttempt and
// FailAttempt are for its one writer. The other methods are safe for concurrent use.
type Mirror struct {
	Origin string
	// HasBacklog and AwaitsIndex are those of plan.View as of the last AssignSource.
	HasBacklog, AwaitsIndex atomic.Bool
	// BytesPerEvent is that of plan.MirrorReport. The writer sets it.
	BytesPerEvent atomic.Uint64

	// hasCaughtUp is described at trackCatchUp.
	hasCaughtUp atomic.Bool

	store  Store
	writer writerState
	// syncMutex keeps a truncation from falling between a sync and the mark that describes it.
	syncMutex sync.Mutex

	// mutex guards the fields below. It is never held during I/O.
	mutex  sync.Mutex
	state  mirrorState
	checks historyChecks
	// source is what the writer should copy from.
	source plan.Source
	// retryTimes has the time until which each failed source is avoided.
	retryTimes  map[plan.Source]time.Time
	progress    copyProgress
	linkFailure linkFailure
	// discardsPartialAppend is true from the detection of a conflicting partial append until the next attempt.
	discardsPartialAppend bool
	// discardTime is when damage beyond the watermark is discarded; zero if there is none.
	discardTime time.Time
	catchUpEnd  api.Position
}

type mirrorState struct {
	// log is nil until the mirror has been reconciled with generation.
	log        *indexedlog.Log
	generation uint64
	// truncationCount is that of machine.MirrorCheck. Another one invalidates durable.
	truncationCount uint64
	// syncedEnd is the end at the last sync, and durable the last append boundary up to it.
	syncedEnd api.Position
	durable   event.Mark
	syncedAt  time.Time
	// revision counts the calls of storeState.
	revision uint64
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
	state.revision = m.state.revision + 1
	m.state = state
}

// BuildReport describes the mirror. One that no longer fits the committed state
// is reported as empty and outdated, and its writer must start a new attempt.
func (m *Mirror) BuildReport() (report plan.MirrorReport, isOutdated bool) {
	// A node truncates its copy when it leaves a copyset, so the epoch must not be newer than the state.
	origin := ReadOrigin(m.store, m.Origin)
	state := m.loadState()
	if state.log == nil {
		return plan.MirrorReport{Origin: m.Origin}, false
	}
	check := m.store.CheckMirror(m.Origin)
	report = plan.MirrorReport{
		Origin: m.Origin, Generation: state.generation, End: state.log.End(), Durable: state.durable,
		Verified: check.Readable, Damaged: len(state.log.Damaged()) > 0, Receiving: m.loadSource().IsLink(),
		LacksSegments: check.LacksSegments, Epoch: origin.Placement.Epoch, IsPrimary: check.IsPrimary, IsOutside: check.IsOutside,
		Conflicts: m.listConflicts(state.generation), Copyset: origin.Placement.Target().Nodes, BytesPerEvent: m.BytesPerEvent.Load(),
	}
	if check.Contradicts || check.NeedsReconciling || check.TruncationCount > state.truncationCount || ReadOrigin(m.store, m.Origin).Generation != state.generation {
		return plan.MirrorReport{Origin: m.Origin}, true
	}
	if report.IsPrimary {
		report.IndexEnd = state.log.FindUnindexedStart(report.End) - 1
	}
	if report.IsOutside {
		// The report then stays the same while the watermark advances.
		report.Durable = event.Mark{}
		report.Verified = min(report.Verified, report.End)
	}
	return report, false
}

// ChooseWatermark returns the watermark that this node should propose, if any.
func (m *Mirror) ChooseWatermark(view *plan.View, quorum plan.Quorum) (machine.Watermark, bool) {
	stored, state := ReadOrigin(m.store, m.Origin), m.loadState()
	origin := convertOrigin(stored)
	// A forked mirror does not advance, but only a watermark opens its next segment.
	if stored.Fork != "" && origin.Placement.Next == nil || state.log == nil || state.generation != origin.Generation || !view.IsProposer(origin) {
		return machine.Watermark{}, false
	}
	mark, found := view.ChooseWatermark(origin, quorum, func(mark event.Mark) bool { return state.log.HasLocalMark(mark.Position) && state.log.Contains(mark) })
	return machine.Watermark{Origin: origin.Realm, Generation: origin.Generation, Epoch: origin.Placement.Epoch, Previous: origin.Watermark, Mark: mark}, found
}

// reconcileLog makes the log fit the committed state, which it returns. With
// discard it first drops the unverified end.
func (m *Mirror) reconcileLog(discard bool) (*indexedlog.Log, machine.Origin, error) {
	m.syncMutex.Lock()
	defer m.syncMutex.Unlock()
	var discardErr error
	if discard {
		discardErr = m.store.DiscardUnverified(m.Origin)
	}
	log, origin, err := m.store.ReconcileMirror(m.Origin)
	err = errors.Join(discardErr, err)
	if err != nil {
		m.storeState(mirrorState{})
		return nil, origin, err
	}
	state := mirrorState{log: log, generation: origin.Generation, truncationCount: m.store.CheckMirror(m.Origin).TruncationCount}
	if previous := m.loadState(); previous.log == log && log.HasLocalMark(previous.durable.Position) && log.Contains(previous.durable) {
		state.syncedEnd, state.durable = previous.durable.Position, previous.durable
	}
	m.storeState(state)
	return log, origin, nil
}

// CountUnindexed returns the count of events up to position last that the index lacks.
func (m *Mirror) CountUnindexed(view *plan.View, last api.Position) uint64 {
	log := m.loadState().log
	if log == nil {
		return 0
	}
	indexEnd := log.FindUnindexedStart(last) - 1
	if _, primary := view.FindPrimary(m.Origin); primary != nil && last > log.End() {
		indexEnd = min(last, primary.IndexEnd)
	}
	return uint64(last - indexEnd)
}
