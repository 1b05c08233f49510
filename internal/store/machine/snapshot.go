package machine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"syscall"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/codec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/storage/eventlog"
	"github.com/kolvana/realmlog/internal/store/mergelog"
	"github.com/kolvana/realmlog/internal/transfer"
)

// WritableLog is what *eventlog.Log and *storage.Log have in common.
type WritableLog interface {
	transfer.Sink
	Append(events []api.Event) error
	ReadBlock(position api.Position, columns eventlog.Columns) (*eventlog.Block, error)
	Contains(mark event.Mark) bool
	ConfirmDamage(positions eventlog.Range) ([]eventlog.Range, error)
	Truncate(after api.Position) error
	Sync() (api.Position, error)
}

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

// fillLog makes log hold target. Where log has another history, it is truncated
// to trusted, and if that does not help, to nothing.
func (m *Machine) fillLog(ctx context.Context, name string, log WritableLog, trusted api.Position, target event.Mark, truncate func(keep api.Position) error) error {
	for ctx.Err() == nil {
		position := min(log.End(), target.Position)
		local, err := log.MarkAt(position)
		var keep api.Position
		if position > trusted {
			keep = trusted
		}
		switch {
		case errors.Is(err, codec.ErrCorrupt):
			start, err := findDamageStart(log, position)
			if err != nil {
				return err
			}
			if start == 0 {
				continue
			}
			keep = start - 1
		case err != nil:
			return err
		case local == target:
			return nil
		case position < target.Position:
			if err = m.config.Fetch(ctx, name, &syncingSink{WritableLog: log}, target); err == nil {
				continue
			}
			if _, isFork := errors.AsType[*transfer.ForkError](err); !isFork || position == 0 {
				return fmt.Errorf("fetch log %s up to %v: %w", name, target, err)
			}
		}
		slog.Warn("truncating a log that does not lead to the committed mark", "log", name, "end", log.End(), "keep", keep, "mark", target)
		if err := truncate(keep); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// maxUnsyncedBytes bounds what a power loss costs a fetch, and how long its final sync occupies the disk.
const maxUnsyncedBytes = 16 << 20

// syncingSink syncs its log after every maxUnsyncedBytes.
type syncingSink struct {
	WritableLog
	unsyncedBytes int
}

func (s *syncingSink) AppendBlock(raw []byte, verifyChain bool) error {
	err := s.WritableLog.AppendBlock(raw, verifyChain)
	if s.unsyncedBytes += len(raw); err == nil && s.unsyncedBytes >= maxUnsyncedBytes {
		s.unsyncedBytes = 0
		_, err = s.Sync()
	}
	return err
}

// findDamageStart returns the first position of the confirmed damage that holds position, or 0 if position is intact.
func findDamageStart(log WritableLog, position api.Position) (api.Position, error) {
	confirmed, err := log.ConfirmDamage(eventlog.Range{First: position, Last: position})
	for _, damaged := range confirmed {
		if damaged.First <= position && position <= damaged.Last {
			return damaged.First, nil
		}
	}
	return 0, err
}

// appendMissing makes log hold events, of which it may hold a prefix already.
func appendMissing(log WritableLog, events []api.Event) error {
	for len(events) > 0 && events[0].Position <= log.End() {
		block, err := log.ReadBlock(events[0].Position, eventlog.AllColumns)
		if err != nil {
			return err
		}
		for index := int(events[0].Position - block.First()); index < block.Len() && len(events) > 0; index++ {
			if stored := block.Event(index); !isSameEvent(&stored, &events[0]) {
				slog.Warn("truncating events that differ from the committed ones", "stream", stored.Stream, "first", stored.Position, "last", log.End())
				if err := log.Truncate(stored.Position - 1); err != nil {
					return err
				}
				break
			}
			events = events[1:]
		}
	}
	if len(events) == 0 {
		return nil
	}
	return log.Append(events)
}

func isSameEvent(a, b *api.Event) bool {
	return a.Stream == b.Stream && a.Version == b.Version && a.Time.Equal(b.Time) && a.EndsAppend == b.EndsAppend &&
		a.ID == b.ID && a.Type == b.Type && a.Binary == b.Binary && a.Seal == b.Seal &&
		bytes.Equal(a.Data, b.Data) && bytes.Equal(a.Metadata, b.Metadata)
}
