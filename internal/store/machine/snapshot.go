package machine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/store/mergelog"
)

// Checkpoint implements consensus.StateMachine.
func (m *Machine) Checkpoint() (manifest []byte, sync func() error, err error) {
	if m.uninstalled != nil {
		return m.uninstalled.Encode(), m.SyncLocalLogs, nil
	}
	current, err := m.View().Manifest()
	if err != nil {
		return nil, nil, err
	}
	m.hasNewFloor.Store(false)
	m.hasNewRole.Store(false)
	return current.Encode(), m.SyncLocalLogs, nil
}

// SyncLocalLogs makes the own log and the merge log durable.
func (m *Machine) SyncLocalLogs() error {
	if _, err := m.own.Sync(); err != nil {
		return err
	}
	_, err := m.merge.Sync()
	return err
}

// CheckpointRecorded implements consensus.StateMachine.
func (m *Machine) CheckpointRecorded(encoded []byte) {
	if manifest, isReplaced, err := m.decodeOwnManifest(encoded); err == nil && !isReplaced && m.uninstalled == nil {
		m.own.SetStable(manifest.OwnMark.Position)
		m.setRecordedState(manifest.state)
	}
}

// decodeOwnManifest is DecodeManifest and selectManifest for a manifest of this Raft group. No bytes stand for the empty state.
func (m *Machine) decodeOwnManifest(encoded []byte) (manifest Manifest, isReplaced bool, err error) {
	manifest = Manifest{Realm: m.realm, state: newEmptyState()}
	if len(encoded) > 0 {
		manifest, err = DecodeManifest(encoded)
	}
	if err == nil {
		manifest, isReplaced, err = m.selectManifest(manifest)
	}
	if err == nil && manifest.Realm != m.realm {
		err = fmt.Errorf("%s belongs to realm %q, not to realm %q", m.config.Directory, manifest.Realm, m.realm)
	}
	return manifest, isReplaced, err
}

// Restore implements consensus.StateMachine. It adds and removes no event.
func (m *Machine) Restore(encoded []byte) error {
	manifest, isReplaced, err := m.decodeOwnManifest(encoded)
	switch isRoleUnknown := errors.Is(err, errRoleUnknown); {
	case isRoleUnknown && len(encoded) > 0:
		return core.ErrInstallIncomplete
	case isRoleUnknown:
		return nil
	case err != nil:
		return err
	}
	if isReplaced || manifest.state.role.start.id != "" {
		m.uninstalled = &manifest
		return nil
	}
	if len(encoded) > 0 && m.findLastAbsent() > manifest.Floor().Position {
		m.abandonedManifest = encoded
		return core.ErrInstallIncomplete
	}
	if len(encoded) > 0 && m.hasMergeGapAfter(manifest.state.archive.mergeFloor) {
		return fmt.Errorf("%w: log %s lacks records that its checkpoint needs", bincodec.ErrCorrupt, MergeLogName)
	}
	if err := errors.Join(checkReaches(m.realm, m.own, manifest.OwnMark), checkReaches(MergeLogName, m.merge, manifest.MergeMark)); err != nil {
		return err
	}
	if len(encoded) > 0 {
		// The logs may reach the checkpoint only in the page cache, if the previous process ended during
		// Install. A full disk fails only the tail file's record of blocks that are durable by then.
		for _, log := range []WritableLog{m.own, m.merge} {
			if _, err := log.Sync(); err != nil && !errors.Is(err, syscall.ENOSPC) {
				return err
			}
		}
		m.endStaging()
		m.setRecordedState(manifest.state)
	}
	m.replaceState(manifest.state)
	return nil
}

// checkReaches returns bincodec.ErrCorrupt if log ends before mark or has another
// hash there. A damaged block at mark passes, because it can be repaired.
func checkReaches(name string, log WritableLog, mark event.Mark) error {
	if end := log.End(); end < mark.Position {
		return fmt.Errorf("%w: log %s ends at position %d, before its checkpoint at %d", bincodec.ErrCorrupt, name, end, mark.Position)
	}
	local, err := log.MarkAt(mark.Position)
	if errors.Is(err, bincodec.ErrCorrupt) {
		return nil
	}
	if err == nil && local != mark {
		err = fmt.Errorf("%w: log %s has %v where its checkpoint has %v", bincodec.ErrCorrupt, name, local, mark)
	}
	return err
}

func (m *Machine) replaceState(next state) {
	m.own.SetStable(next.ownEnd)
	m.publish(next, mergelog.NewReader(m.merge), Change{Origins: true, Snapshot: true})
}

// Install implements consensus.StateMachine. It fetches what the own log and
// the merge log lack; mirrors fill in afterwards. After an error it may be
// called again, with this or a later manifest, and continues where it stopped.
func (m *Machine) Install(ctx context.Context, encoded []byte) error {
	m.hasAcceptedRole.Store(false)
	return m.installManifest(ctx, encoded)
}

func (m *Machine) installManifest(ctx context.Context, encoded []byte) error {
	manifest, _, err := m.decodeOwnManifest(encoded)
	if err != nil {
		return err
	}
	m.endStaging()
	m.own.SetStable(manifest.OwnMark.Position)
	m.setRecordedState(state{})
	m.acceptedFloor.Store(0)
	m.installedFloor.Store(uint64(manifest.Floor().Position))
	m.partialIndex = 0
	if len(encoded) > 0 && bytes.Equal(encoded, m.abandonedManifest) {
		return fmt.Errorf("%w: the own log awaits a later snapshot", ErrMirrorBehind)
	}
	restart := func() error { return m.startAtFloor(manifest.Floor()) }
	if err := restart(); err != nil {
		return err
	}
	if err := m.installLog(ctx, m.realm, m.own, m.View().state.ownEnd, manifest.OwnMark, restart); err != nil {
		return err
	}
	restart = func() error { return m.startMergeLog(manifest.state.archive.mergeFloor) }
	if err := restart(); err != nil {
		return err
	}
	if err := m.installLog(ctx, MergeLogName, m.merge, m.View().state.mergeTip.End, manifest.MergeMark, restart); err != nil {
		return err
	}
	installed, err := m.startHistory(manifest)
	if err == nil {
		err = m.SyncLocalLogs()
	}
	if err != nil {
		return err
	}
	m.hasNewRole.Store(m.uninstalled != nil)
	m.needsInstall, m.uninstalled = false, nil
	m.replaceState(installed)
	return nil
}

// InstallMirrors durably fetches the mirrors and archives of the manifest of a restore, which puts them on all nodes.
// It must precede Install, so that a node whose own log reaches the manifest after a restart also holds them.
func (m *Machine) InstallMirrors(ctx context.Context, encoded []byte) error {
	manifest, _, err := m.decodeOwnManifest(encoded)
	if err != nil {
		return err
	}
	m.endStaging()
	if manifest.state.role.isRecoveredInPlace {
		return nil
	}
	for index := range manifest.state.histories {
		if err := m.installMirror(ctx, manifest.state.histories[index]); err != nil {
			return err
		}
	}
	return nil
}

func (m *Machine) installMirror(ctx context.Context, history *History) error {
	log, err := m.OpenHistory(history)
	if err != nil {
		return err
	}
	start := cmp.Or(history.Deleted.Floor, history.Placement.Released())
	truncate := func(keep api.Position) error {
		return m.withMirror(history, func(local *mirror) error {
			if err := m.truncateLog(local, keep); err != nil || log.End() >= start.Position {
				return err
			}
			return log.SkipTo(start)
		})
	}
	// An abandoned restore of another source may have skipped events after start.
	if absent := log.ListAbsent(); log.End() < start.Position || len(absent) > 0 && absent[len(absent)-1].Last > start.Position {
		err = truncate(0)
	}
	if err == nil {
		err = m.fillLog(ctx, history.LogName(), log, 0, history.Watermark, truncate)
	}
	if err == nil {
		_, err = log.Sync()
	}
	return err
}

// installLog calls restart after each truncation.
func (m *Machine) installLog(ctx context.Context, name string, log WritableLog, applied api.Position, target event.Mark, restart func() error) error {
	if target.Position < applied {
		if err := m.announceDiscard(log, target.Position); err != nil {
			return err
		}
	}
	return m.fillLog(ctx, name, log, applied, target, func(keep api.Position) error {
		if keep < applied {
			m.needsInstall = true
			m.replaceState(newEmptyState())
		}
		if err := log.Truncate(keep); err != nil {
			return err
		}
		return restart()
	})
}
