package machine

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/storage"
	"github.com/kolvana/realmlog/internal/storage/eventlog"
	"github.com/kolvana/realmlog/internal/vfs"
)

// maxCopiedBlocks bounds the work of one ReconcileMirror after a resolved fork.
const maxCopiedBlocks = 16384

type mirrorKey struct {
	realm  string
	number uint64
}

func (h *History) key() mirrorKey { return mirrorKey{realm: h.Realm, number: h.Number} }

// mirror is this node's copy of a History.
//
// Its bytes arrive outside the Raft log, so they may stop short of the
// watermark, go beyond it, or belong to a history that was never committed. A
// prefix becomes readable only when the local chain hash at a committed mark
// equals that mark. Afterwards only damage shortens it; see readGuard.
type mirror struct {
	// mutex guards the fields, and orders verification and truncation.
	mutex sync.Mutex
	// log is opened on first use, so that applying a watermark does no I/O.
	log      *storage.Log
	isClosed bool
	verified api.Position
}

// MirrorCheck compares this node's copy of a mirror with the committed state.
type MirrorCheck struct {
	// Readable is the last committed watermark that the copy is known to hold.
	Readable api.Position
	// Whole is true if Readable is the current watermark.
	Whole bool
	// Contradicts is true if the copy has bytes that a watermark or a fence rules out.
	Contradicts bool
}

// withMirror calls use with the open mirror of history, and with its mutex held.
func (m *Machine) withMirror(history *History, use func(*mirror) error) (err error) {
	m.mutex.Lock()
	local := m.mirrors[history.key()]
	if local == nil {
		local = &mirror{}
		m.mirrors[history.key()] = local
	}
	m.mutex.Unlock()

	local.mutex.Lock()
	defer local.mutex.Unlock()
	if local.isClosed {
		return fs.ErrClosed
	}
	if local.log == nil {
		directory := filepath.Join(m.config.Directory, MirrorsDirectory, history.LogName())
		if local.log, err = storage.Open(vfs.SerializeWriteback(m.config.FS), directory, storage.Options{Resources: m.config.Resources}); err != nil {
			return fmt.Errorf("open the mirror of realm %s: %w", history.Name, err)
		}
	}
	return use(local)
}

func (r *mirror) close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed = true; r.log == nil {
		return nil
	}
	return r.log.Close()
}

// check verifies as much of the log as the marks of history allow.
func (r *mirror) check(history *History) (result MirrorCheck, err error) {
	end := r.log.End()
	verifyMark := func(mark event.Mark) {
		if mark.Position <= r.verified || mark.Position > end {
			return
		}
		switch local, markErr := r.log.MarkAt(mark.Position); {
		case markErr != nil:
			err = markErr
		case local == mark:
			r.verified = mark.Position
		default:
			result.Contradicts = true
		}
	}
	if r.verified < history.Watermark.Position {
		r.log.SetStable(history.Watermark.Position)
		verifyMark(history.Watermark)
		for _, mark := range slices.Backward(history.recentMarks) {
			verifyMark(mark)
		}
		verifyMark(history.Base)
	}
	for _, fence := range history.Fences {
		if verifyMark(fence.Parent); r.verified == fence.Parent.Position && end > r.verified {
			successor, readErr := readEvent(r.log, r.verified+1)
			if readErr != nil {
				err = readErr
			} else if successor.ID != fence.ID {
				result.Contradicts = true
			}
		}
	}
	result.Readable = min(r.verified, history.Watermark.Position)
	result.Whole = result.Readable == history.Watermark.Position
	return result, err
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
	slog.Warn("discarding mirrored events that are damaged or not part of the committed history", "origin", history.Name, "first", keep+1, "last", local.log.End())
	return m.truncateLog(local, keep)
}

// truncateLog requires the mutex of local, which keeps a read from starting meanwhile.
func (m *Machine) truncateLog(local *mirror, keep api.Position) error {
	if keep < local.verified {
		m.readableTruncationCount.Add(1)
		// After an error the mark is zero, and check verifies the remaining watermarks again.
		boundary, _ := local.log.BoundaryAt(keep)
		local.verified = boundary.Position
	}
	return local.log.Truncate(keep)
}

// readGuard detects that a mirror lost readable events during a read, whose result may then omit them.
type readGuard struct {
	machine         *Machine
	truncationCount uint64
}

// startRead must precede the read's first openSource or openHistory.
func (v *View) startRead() readGuard {
	return readGuard{machine: v.machine, truncationCount: v.machine.readableTruncationCount.Load()}
}

// finishRead sets *err to ErrMirrorBehind if the read must be repeated.
func (g readGuard) finishRead(err *error) {
	if g.machine.readableTruncationCount.Load() != g.truncationCount {
		*err = fmt.Errorf("%w: a damaged block was discarded during the read", ErrMirrorBehind)
	}
}

// OpenHistory returns this node's copy of history, which it creates if necessary.
func (m *Machine) OpenHistory(history *History) (log *storage.Log, err error) {
	err = m.withMirror(history, func(local *mirror) error {
		log = local.log
		return nil
	})
	return log, err
}

// CheckHistory verifies this node's copy of history. The result is a lower bound even with an error.
func (m *Machine) CheckHistory(history *History) (log *storage.Log, result MirrorCheck, err error) {
	err = m.withMirror(history, func(local *mirror) (err error) {
		log = local.log
		result, err = local.check(history)
		return err
	})
	return log, result, err
}

// MirrorLog returns the log of the current history of origin, which it creates if necessary.
func (m *Machine) MirrorLog(origin string) (*storage.Log, error) {
	history, err := m.View().findCurrentHistory(origin)
	if err != nil {
		return nil, err
	}
	return m.OpenHistory(history)
}

// CheckMirror verifies this node's mirror of origin. Each watermark is hashed
// at most once. A mirror that cannot be read is neither whole nor contradictory.
func (m *Machine) CheckMirror(origin string) (result MirrorCheck) {
	if history, err := m.View().findCurrentHistory(origin); err == nil {
		_, result, _ = m.CheckHistory(history)
	}
	return result
}

// ReadablePosition returns how much of realm, own or mirrored, this node can read without waiting.
func (m *Machine) ReadablePosition(realm string) api.Position {
	position, _ := m.View().ReadablePosition(realm)
	return position
}

// ReconcileMirror prepares the mirror of origin for its one writer, which must
// have no write in flight. It drops bytes that contradict the committed state,
// and appends what the node can derive by itself: the prefix shared with the
// archive of a resolved fork, and the event that follows a fence. The content of
// the returned log may be reported in the generation of the returned Origin.
//
// It fails until the origin's archives are whole on this node, so a node that
// reports a whole mirror also holds them.
func (m *Machine) ReconcileMirror(origin string) (log *storage.Log, state Origin, err error) {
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
		return m.discardInvalid(local, history)
	})
	if err == nil {
		err = copyPrefix(archive.log, log, history.Base.Position)
	}
	if err == nil && history.HasPendingFence() && log.End() == history.Watermark.Position {
		err = appendRestoredEvent(log, origin, history.Fences[len(history.Fences)-1], 0)
	}
	if err != nil {
		return nil, Origin{}, err
	}
	return log, history.Origin, nil
}

// copyPrefix extends target up to position last with the events of source.
func copyPrefix(source, target *storage.Log, last api.Position) error {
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
	if err := m.withMirror(archive, func(local *mirror) error { return m.discardUncommittedDamage(local, archive) }); err != nil {
		return err
	}
	log, result, err := m.CheckHistory(archive)
	if err != nil || result.Whole {
		return err
	}
	err = m.fillLog(ctx, archive.LogName(), log, result.Readable, archive.Watermark, func(keep api.Position) error {
		return m.withMirror(archive, func(local *mirror) error { return m.truncateLog(local, keep) })
	})
	if err == nil {
		_, err = log.Sync()
	}
	return err
}
