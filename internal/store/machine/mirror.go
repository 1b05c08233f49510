package machine

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/storage"
	"github.com/kolvana/realmlog/internal/vfs"
)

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
