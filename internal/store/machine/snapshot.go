package machine

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/codec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/store/mergelog"
)

// Checkpoint implements consensus.StateMachine.
func (m *Machine) Checkpoint() (manifest []byte, sync func() error, err error) {
	current, err := m.View().Manifest()
	if err != nil {
		return nil, nil, err
	}
	return current.Encode(), m.syncLogs, nil
}

func (m *Machine) syncLogs() error {
	if _, err := m.own.Sync(); err != nil {
		return err
	}
	_, err := m.merge.Sync()
	return err
}

// CheckpointRecorded implements consensus.StateMachine.
func (m *Machine) CheckpointRecorded(encoded []byte) {
	if manifest, err := DecodeManifest(encoded); err == nil {
		m.own.SetStable(manifest.OwnMark.Position)
	}
}

// decodeOwnManifest is DecodeManifest for a manifest of this realm. No bytes stand for the empty state.
func (m *Machine) decodeOwnManifest(encoded []byte) (Manifest, error) {
	if len(encoded) == 0 {
		return Manifest{Realm: m.realm, state: newEmptyState()}, nil
	}
	manifest, err := DecodeManifest(encoded)
	if err == nil && manifest.Realm != m.realm {
		err = fmt.Errorf("%s belongs to realm %q, not to realm %q", m.config.Directory, manifest.Realm, m.realm)
	}
	return manifest, err
}

// Restore implements consensus.StateMachine. It adds and removes no event.
func (m *Machine) Restore(encoded []byte) error {
	manifest, err := m.decodeOwnManifest(encoded)
	if err != nil {
		return err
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
	}
	m.replaceState(manifest.state)
	return nil
}

// checkReaches returns codec.ErrCorrupt if log ends before mark or has another
// hash there. A damaged block at mark passes, because it can be repaired.
func checkReaches(name string, log WritableLog, mark event.Mark) error {
	if end := log.End(); end < mark.Position {
		return fmt.Errorf("%w: log %s ends at position %d, before its checkpoint at %d", codec.ErrCorrupt, name, end, mark.Position)
	}
	local, err := log.MarkAt(mark.Position)
	if errors.Is(err, codec.ErrCorrupt) {
		return nil
	}
	if err == nil && local != mark {
		err = fmt.Errorf("%w: log %s has %v where its checkpoint has %v", codec.ErrCorrupt, name, local, mark)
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
	manifest, err := m.decodeOwnManifest(encoded)
	if err != nil {
		return err
	}
	m.endStaging()
	m.own.SetStable(manifest.OwnMark.Position)
	if err := m.installLog(ctx, m.realm, m.own, m.View().state.ownEnd, manifest.OwnMark); err != nil {
		return err
	}
	if err := m.installLog(ctx, MergeLogName, m.merge, m.View().state.mergeTip.End, manifest.MergeMark); err != nil {
		return err
	}
	if err := m.syncLogs(); err != nil {
		return err
	}
	m.needsInstall = false
	m.replaceState(manifest.state)
	return nil
}

func (m *Machine) installLog(ctx context.Context, name string, log WritableLog, applied api.Position, target event.Mark) error {
	return m.fillLog(ctx, name, log, applied, target, func(keep api.Position) error {
		if keep < applied {
			m.needsInstall = true
			m.replaceState(newEmptyState())
		}
		return log.Truncate(keep)
	})
}
