package replica

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/shipping/plan"
)

// NeedsSync reports whether Sync or StageSync is due.
func (m *Mirror) NeedsSync(now time.Time) bool {
	state := m.loadState()
	return state.log != nil && state.log.End() != state.syncedEnd && (!m.HasBacklog.Load() || now.Sub(state.syncedAt) >= plan.BacklogSyncInterval)
}

// Sync advances the durable mark by syncing the log's own files. An error ends the node. If
// isBlocked is true, the disk is full or a block awaits repair, and the earlier mark remains true.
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
		err = m.advanceDurable(&state, end, readClock())
	}
	if err == nil {
		m.storeState(state)
	}
	return err != nil, nil
}

// advanceDurable changes state to describe a log that is durable up to end.
func (m *Mirror) advanceDurable(state *mirrorState, end api.Position, now time.Time) (err error) {
	state.syncedEnd = end
	state.syncedAt = now
	// A copy that has skipped to its segment or floor may lack an append boundary until it reaches the watermark.
	if origin := ReadOrigin(m.store, m.Origin); !origin.Placement.IsPlaced() && origin.Deleted.Floor.Position == 0 || end >= origin.Watermark.Position {
		state.durable, err = state.log.BoundaryAt(end)
	}
	return err
}

// StagedSync is the durable mark that a Mirror will have once the node's tail journal is committed.
type StagedSync struct {
	// mirror is nil if nothing is staged.
	mirror *Mirror
	state  mirrorState
}

// StageSync adds the new events to the node's tail journal. It does not wait for a
// running Sync or truncation, but then stages nothing. If isAccepted is false, the caller must use Sync.
func (m *Mirror) StageSync(now time.Time) (staged StagedSync, isAccepted bool) {
	if !m.syncMutex.TryLock() {
		return StagedSync{}, true
	}
	defer m.syncMutex.Unlock()
	state := m.loadState()
	if state.log == nil {
		return StagedSync{}, true
	}
	end, isAdded := state.log.AddToJournal()
	if !isAdded || m.advanceDurable(&state, end, now) != nil {
		return StagedSync{}, false
	}
	return StagedSync{mirror: m, state: state}, true
}

// Finish must follow a successful commit of the journal. It has no effect if the log
// was synced or may have been truncated since StageSync, so the caller must then check NeedsSync.
func (s StagedSync) Finish() {
	m := s.mirror
	if m == nil || !m.syncMutex.TryLock() {
		return
	}
	defer m.syncMutex.Unlock()
	if m.loadState().revision == s.state.revision {
		m.storeState(s.state)
	}
}
