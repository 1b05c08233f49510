package machine

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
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
//
// A node outside the copyset has no unverified bytes, and reads up to the watermark through its peers.
type mirror struct {
	// mutex guards the fields, and orders verification and truncation.
	mutex sync.Mutex
	// log is opened on first use, so that applying a watermark does no I/O.
	log      *indexedlog.Log
	isClosed bool
	// verified is a watermark, or the start of a segment.
	verified api.Position
	locator  mirrorLocator
	// isWritable is true while a writer may append unverified events.
	isWritable bool
	// shown is the highest MirrorCheck.Readable of a placed mirror so far.
	shown api.Position
	// servedMark is known to be in the log.
	servedMark      event.Mark
	truncationCount uint64
	// remote is nil until Machine.openRemoteLog. It uses only log and locator.
	remote *mirror
}

// MirrorCheck compares this node's copy of a mirror with the committed state.
type MirrorCheck struct {
	// Readable is the last committed watermark that the copy is known to hold.
	Readable api.Position
	// CaughtUp is true if Readable is the current watermark.
	CaughtUp bool
	// Contradicts is true if the copy has bytes that a watermark or a fence rules out.
	Contradicts bool
	// IsPrimary and IsOutside give the node's role in the target copyset.
	IsPrimary, IsOutside bool
	// TruncationCount rises whenever the copy of a placed mirror loses events.
	TruncationCount uint64
	// NeedsReconciling is true if the copy does not fit the placement.
	NeedsReconciling bool
	// LacksSegments is true if the copy lacks a segment of this node that its writer does not supply. Only CheckMirror sets it.
	LacksSegments bool

	// shown exceeds Readable while a node that has joined the copyset copies what it has already read through its peers.
	shown api.Position
}

// withMirror calls use with the open mirror of history, and with its mutex held.
func (m *Machine) withMirror(history *History, use func(*mirror) error) error {
	return m.withOpenMirror(history, func(local *mirror) error {
		local.locator.observe(history)
		local.useCheckpoint(history.Deleted)
		return use(local)
	})
}

// withOpenMirror is withMirror that uses only the names of history.
func (m *Machine) withOpenMirror(history *History, use func(*mirror) error) (err error) {
	m.mutex.Lock()
	local := m.mirrors[history.key()]
	if local == nil {
		local = &mirror{locator: mirrorLocator{machine: m, realm: history.Realm}}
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
		local.log, err = indexedlog.Open(vfs.SerializeWriteback(m.config.FS), directory, indexedlog.Options{
			Resources: m.config.Resources, Locator: &local.locator, Journal: m.journal.SelectLog(history.LogName()),
			IndexIDs: history.Realm == m.config.StandbyFor,
		})
		if err != nil {
			return fmt.Errorf("open the mirror of realm %s: %w", history.Name, err)
		}
		local.locator.log = local.log
	}
	return use(local)
}

func (r *mirror) close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isClosed = true
	if r.log == nil {
		return nil
	}
	if r.remote != nil {
		_ = r.remote.close() // It has no files.
	}
	return r.log.Close()
}

// check verifies as much of the log as the marks of history allow.
func (r *mirror) check(history *History) (result MirrorCheck, err error) {
	end := r.log.End()
	verifyMark := func(mark event.Mark) {
		if mark.Position <= r.verified || mark.Position > end || !r.log.HasLocalMark(mark.Position) {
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
	if r.verified < min(history.Watermark.Position, end) {
		r.log.SetStable(history.Watermark.Position)
		verifyMark(history.Watermark)
		for _, mark := range slices.Backward(history.recentMarks) {
			verifyMark(mark)
		}
		verifyMark(history.Base)
		verifyMark(history.Deleted.Floor)
		if history.Placement.IsPlaced() && r.verified < end {
			verifyMark(history.Placement.Target().After)
			for _, segment := range slices.Backward(history.Placement.ListSegments(history.Watermark)) {
				verifyMark(segment.After)
			}
		}
	}
	for _, fence := range history.Fences {
		verifyMark(fence.Parent)
		if r.verified == fence.Parent.Position && r.log.IsLocal(eventlog.Range{First: r.verified + 1, Last: r.verified + 1}) {
			successor, readErr := readEvent(r.log, r.verified+1)
			if readErr != nil {
				err = readErr
			} else if successor.ID != fence.ID {
				result.Contradicts = true
			}
		}
	}
	result.Readable = min(r.verified, history.Watermark.Position)
	if latest := r.locator.latest.Load(); latest != nil {
		r.checkPlacement(history, latest, &result)
	}
	r.checkFloor(history, &result)
	result.CaughtUp = result.Readable == history.Watermark.Position
	return result, err
}

// checkPlacement completes the check of a placed mirror. The parameter latest may be newer than history.
func (r *mirror) checkPlacement(history, latest *History, result *MirrorCheck) {
	isTarget, watermark := r.locator.machine.isTarget(latest), history.Watermark.Position
	if isTarget {
		result.IsPrimary = slices.Index(latest.Placement.Target().Nodes, r.locator.machine.config.Node) == 0
		result.NeedsReconciling = !r.isWritable || r.verified < latest.Placement.Target().After.Position
	} else {
		result.IsOutside = true
		result.NeedsReconciling = r.isWritable || r.verified < r.log.End()
	}
	if !isTarget && !result.NeedsReconciling && watermark <= latest.Watermark.Position {
		result.Readable = watermark
	} else if result.Readable < watermark {
		// The start of a segment may be within an append.
		result.Readable = 0
		for _, mark := range append([]event.Mark{history.Base, {Position: r.shown}}, history.recentMarks...) {
			if mark.Position <= r.verified {
				result.Readable = max(result.Readable, mark.Position)
			}
		}
	}
	r.shown = max(r.shown, result.Readable)
	result.shown, result.TruncationCount = min(r.shown, watermark), r.truncationCount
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
func (m *Machine) OpenHistory(history *History) (log *indexedlog.Log, err error) {
	err = m.withMirror(history, func(local *mirror) error {
		log = local.log
		return nil
	})
	return log, err
}

// CheckHistory verifies this node's copy of history. The result is a lower bound even with an error.
func (m *Machine) CheckHistory(history *History) (log *indexedlog.Log, result MirrorCheck, err error) {
	err = m.withMirror(history, func(local *mirror) (err error) {
		log = local.log
		result, err = local.check(history)
		return err
	})
	return log, result, err
}

// MirrorLog returns the log of the current history of origin, which it creates if necessary.
func (m *Machine) MirrorLog(origin string) (*indexedlog.Log, error) {
	history, err := m.View().findCurrentHistory(origin)
	if err != nil {
		return nil, err
	}
	return m.OpenHistory(history)
}

// CheckMirror verifies this node's mirror of origin. Each watermark is hashed
// at most once. A mirror that cannot be read is neither caught up nor contradictory.
func (m *Machine) CheckMirror(origin string) (result MirrorCheck) {
	if history, err := m.View().findCurrentHistory(origin); err == nil {
		_, result, _ = m.CheckHistory(history)
		result.LacksSegments = m.checkAssignedSegments(history) != nil
	}
	return result
}

// ReadablePosition returns how much of realm, own or mirrored, this node can read without waiting.
func (m *Machine) ReadablePosition(realm string) api.Position {
	position, _ := m.View().ReadablePosition(realm)
	return position
}
