package machine

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
)

// maxCopiedBlocks bounds the work of one ReconcileMirror after a resolved fork.
const maxCopiedBlocks = 16384

// ReconcileMirror prepares the mirror of origin for its one writer, which must
// have no write in flight. It drops bytes that contradict the committed state,
// and appends what the node can derive by itself: the prefix shared with the
// archive of a resolved fork, and the event that follows a fence. The content of
// the returned log may be reported in the generation of the returned Origin.
//
// It fails until the origin's archives are complete on this node, so a node that
// reports a caught-up mirror also holds them.
func (m *Machine) ReconcileMirror(origin string) (log *indexedlog.Log, state Origin, err error) {
	view := m.View()
	history, err := view.findCurrentHistory(origin)
	if err != nil {
		return nil, Origin{}, err
	}
	archive, err := view.openLastArchive(origin)
	if err != nil {
		return nil, Origin{}, err
	}
	err = m.withMirror(history, func(local *mirror) error {
		log = local.log
		if err := m.discardInvalid(local, history); err != nil {
			return err
		}
		return m.adoptPlacement(local, history)
	})
	if errors.Is(err, errPlacementChanged) {
		return m.ReconcileMirror(origin)
	}
	if err == nil && m.isTarget(history) {
		err = copyPrefix(archive.log, log, history.Base.Position)
	}
	if err == nil && m.isTarget(history) && history.HasPendingFence() && log.End() == history.Watermark.Position {
		err = appendRestoredEvent(log, origin, history.Fences[len(history.Fences)-1], backupExtent{})
	}
	if err != nil {
		return nil, Origin{}, err
	}
	return log, history.Origin, nil
}

// copyPrefix extends target up to position last with the events of source.
func copyPrefix(source, target *indexedlog.Log, last api.Position) error {
	for blockCount := 0; target.End() < last; blockCount++ {
		if blockCount == maxCopiedBlocks {
			return fmt.Errorf("copied %d of %d events from the archive so far", target.End(), last)
		}
		raw, _, err := source.EventLog().Export(nil, eventlog.Range{First: target.End() + 1, Last: last}, 1)
		if err != nil {
			return err
		}
		if err := target.AppendBlock(raw, false); err != nil {
			return err
		}
	}
	return nil
}

// DiscardUnverified truncates the mirror of origin to its readable prefix. It is
// for the mirror's writer, when the rest conflicts with a peer that holds the watermark.
func (m *Machine) DiscardUnverified(origin string) error {
	history, err := m.View().findCurrentHistory(origin)
	if err != nil {
		return err
	}
	return m.withMirror(history, func(local *mirror) error {
		if _, err := local.check(history); err != nil {
			return err
		}
		return m.truncateMirror(local, history, local.verified)
	})
}

// FillArchive fetches what this node lacks of an archived history and makes it durable.
func (m *Machine) FillArchive(ctx context.Context, archive *History) error {
	err := m.withMirror(archive, func(local *mirror) error {
		return errors.Join(m.discardUncommittedDamage(local, archive), m.adoptPlacement(local, archive))
	})
	if err != nil {
		return err
	}
	log, result, err := m.CheckHistory(archive)
	if err != nil || result.CaughtUp {
		return err
	}
	err = m.fillLog(ctx, archive.LogName(), log, max(result.Readable, archive.Placement.Target().After.Position), archive.Watermark, func(keep api.Position) error {
		return m.withMirror(archive, func(local *mirror) error { return m.truncateLog(local, keep) })
	})
	if err == nil {
		_, err = log.Sync()
	}
	return err
}

// discardInvalid truncates a mirror that contradicts history or has damage beyond the watermark.
func (m *Machine) discardInvalid(local *mirror, history *History) error {
	// checkErr may come from a damaged range that contains the watermark.
	result, checkErr := local.check(history)
	if checkErr == nil && result.Contradicts {
		return m.truncateMirror(local, history, local.verified)
	}
	// After an incomplete check, the caller must retry before it uses the remaining prefix.
	return errors.Join(checkErr, m.discardUncommittedDamage(local, history))
}

// discardUncommittedDamage truncates a mirror before damage that extends beyond the
// watermark, where no peer need have a copy. The damage must be confirmed, because
// a watermark that counts this copy may be in flight.
func (m *Machine) discardUncommittedDamage(local *mirror, history *History) error {
	// A reader may have verified a later watermark than that of history.
	committed := max(history.Watermark.Position, local.verified)
	isDiscardable := func(damaged eventlog.Range) bool { return damaged.Last > committed }
	for _, damaged := range local.log.Damaged() {
		if !isDiscardable(damaged) {
			continue
		}
		confirmed, err := local.log.ConfirmDamage(damaged)
		if err != nil {
			return err
		}
		if index := slices.IndexFunc(confirmed, isDiscardable); index >= 0 {
			return m.truncateMirror(local, history, confirmed[index].First-1)
		}
	}
	return nil
}

// truncateMirror refuses until the node is confirmed. Before that its state may
// be an old checkpoint, by which committed events look uncommitted.
func (m *Machine) truncateMirror(local *mirror, history *History, keep api.Position) error {
	if local.log.End() == keep {
		return nil
	}
	if m.config.IsConfirmed != nil && !m.config.IsConfirmed() {
		return fmt.Errorf("the mirror of realm %s cannot be truncated to position %d until the node is confirmed", history.Name, keep)
	}
	// Outside the copyset, this is routine.
	if m.isTarget(history) {
		slog.Warn("discarding mirrored events that are unverified, damaged or not part of the committed history", "origin", history.Name, "first", keep+1, "last", local.log.End())
	}
	return m.truncateLog(local, keep)
}

// truncateLog requires the mutex of local, which keeps a read from starting meanwhile.
func (m *Machine) truncateLog(local *mirror, keep api.Position) error {
	if keep < local.verified {
		m.readableTruncationCount.Add(1)
		// After an error the mark is zero, and check verifies the remaining watermarks again.
		boundary, _ := local.log.BoundaryAt(keep)
		local.verified, local.shown = boundary.Position, boundary.Position
		if !local.log.HasLocalMark(local.verified) {
			local.verified = 0
		}
	}
	local.servedMark = event.Mark{}
	local.truncationCount++
	return local.log.Truncate(keep)
}
