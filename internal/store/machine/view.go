package machine

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/priority"
	"github.com/kolvana/realmlog/internal/store/mergelog"
)

// ErrMirrorBehind reports a read of committed events that this node's mirror
// does not hold yet. The read succeeds on the same View once they have arrived.
var ErrMirrorBehind = errors.New("this node is still copying the mirror from its peers")

// IsBlocked reports whether err ends by itself: a block is repaired from a
// peer, a mirror arrives, or an operator frees disk space.
func IsBlocked(err error) bool {
	return err != nil && (errors.Is(err, bincodec.ErrCorrupt) || errors.Is(err, ErrMirrorBehind) || errors.Is(err, syscall.ENOSPC))
}

// View is the immutable state of a Machine after some entry. Its reads neither
// wait nor contact other nodes. They may return ErrMirrorBehind and bincodec.ErrCorrupt.
type View struct {
	machine     *Machine
	state       state
	mergeReader *mergelog.Reader
	// hasDeletedEvents is true if any log has a floor.
	hasDeletedEvents bool
	// pinnedSource, if set, is a mirror as of the watermark of the peer for which this view reads.
	pinnedSource *source
	// usesRemoteMirrors is set by WithRemoteMirrors.
	usesRemoteMirrors bool
	// streamDeadline is set by WithStreamDeadline.
	streamDeadline <-chan struct{}
	// loadTimeout is set by WithLoadTimeout.
	loadTimeout time.Duration
	// priorityRules, unless it is nil, restricts replays to the priority streams.
	priorityRules priority.Rules
}

// Position returns the end of the own log.
func (v *View) Position() api.Position { return v.state.ownEnd }

// CommitTime returns the latest commit time of the realm's own log.
func (v *View) CommitTime() time.Time { return v.state.commitTime }

// FormatVersion returns the realm's format version.
func (v *View) FormatVersion() format.Version { return v.state.format }

// Cursor returns the end of the merged order, or 0 while damage to the logs hides it.
func (v *View) Cursor() api.Cursor {
	cursors, err := v.loadMergedCursors()
	if err != nil {
		return 0
	}
	return cursors.current().encodeIndex(v.newOrder().End())
}

func (v *View) newOrder() *mergelog.Order {
	return v.mergeReader.NewOrder(v.state.mergeTip, uint64(v.state.ownEnd))
}

// FullNodes names the nodes that have reported a nearly full disk. The result must not be modified.
func (v *View) FullNodes() []string { return v.state.fullNodes }

// Histories returns the mirrors and archives. Later views keep their order and
// add new ones at the end. The result must not be modified.
func (v *View) Histories() []*History { return slices.Clip(v.state.histories) }

// Origins returns the state of each mirrored realm.
func (v *View) Origins() []Origin {
	origins := make([]Origin, 0, len(v.state.histories))
	for index := range v.state.histories {
		if history := v.state.histories[index]; !history.IsArchive() {
			origins = append(origins, history.Origin)
		}
	}
	return origins
}

// Origin returns the state of the mirror of realm, and whether any command has named it.
func (v *View) Origin(realm string) (Origin, bool) {
	if index := v.state.findHistory(realm); index >= 0 && !v.state.histories[index].IsArchive() {
		return v.state.histories[index].Origin, true
	}
	return Origin{Realm: realm}, false
}

// Manifest returns the manifest of the view.
func (v *View) Manifest() (Manifest, error) {
	ownMark, ownErr := v.machine.own.MarkAt(v.state.ownEnd)
	mergeMark, mergeErr := v.machine.merge.MarkAt(v.state.mergeTip.End)
	manifest := Manifest{Realm: v.machine.realm, OwnMark: ownMark, MergeMark: mergeMark, state: v.state}
	manifest.state.historyIndexes = nil
	return manifest, errors.Join(ownErr, mergeErr)
}

// ReadablePosition returns how much of realm, own or mirrored, this node can read without waiting.
func (v *View) ReadablePosition(realm string) (api.Position, error) {
	found, err := v.openSource(realm)
	return found.readable, err
}

// Lineage returns the lineage of the readable prefix of realm, own or mirrored.
func (v *View) Lineage(realm string) (_ Lineage, err error) {
	defer v.startRead().finishRead(&err)
	found, err := v.openSource(realm)
	if err != nil {
		return nil, err
	}
	return loadLineage(found.log, found.realm, found.readable)
}

// CheckMirrorsCaughtUp returns an error that names a mirror or archive of which
// this node lacks a committed event, or nil if there is none.
func (v *View) CheckMirrorsCaughtUp() error {
	for index := range v.state.histories {
		found, err := v.openCaughtUpHistory(v.state.histories[index])
		if err == nil {
			err = v.machine.checkAssignedSegments(v.state.histories[index])
		}
		if err != nil {
			return err
		}
		if damaged := found.log.Damaged(); len(damaged) > 0 && damaged[0].First <= found.committed {
			return fmt.Errorf("%w: realm %s is damaged at position %d", ErrMirrorBehind, found.name, damaged[0].First)
		}
	}
	return nil
}

// source is the own log or a history, as of a View.
type source struct {
	// name differs from realm in an archive.
	name, realm string
	// number is Origin.Number.
	number uint64
	// log is nil for a declared origin without a history; committed is then 0.
	log                       *indexedlog.Log
	base, readable, committed api.Position
	// unwatchedCount is Origin.unwatchedCount.
	unwatchedCount api.Position
}

// resolveLimit returns the last position that a read may see.
func (s *source) resolveLimit(isStale bool) (api.Position, error) {
	if isStale || s.readable == s.committed {
		return s.readable, nil
	}
	return 0, s.newBehindError()
}

func (s *source) newBehindError() error {
	return fmt.Errorf("%w: realm %s is at position %d of %d", ErrMirrorBehind, s.name, min(s.log.End(), s.committed), s.committed)
}

func newUnknownRealmError(realm string) error {
	return api.Errorf(api.CodeUnknownRealm, "realm %.80q is neither this realm nor mirrored here; `realmlog status` lists the mirrors", realm)
}

func (v *View) openSource(name string) (source, error) {
	if v.pinnedSource != nil && name == v.pinnedSource.name {
		return *v.pinnedSource, nil
	}
	if name == v.machine.realm {
		return source{name: name, realm: name, log: v.machine.own, readable: v.state.ownEnd, committed: v.state.ownEnd}, nil
	}
	if index := v.state.findHistory(name); index >= 0 {
		return v.openHistory(v.state.histories[index])
	}
	if v.machine.IsDeclared(name) {
		return source{name: name, realm: name}, nil
	}
	return source{}, newUnknownRealmError(name)
}

func (v *View) openHistory(history *History) (source, error) {
	log, result, err := v.machine.CheckHistory(history)
	found := source{
		name: history.Name, realm: history.Realm, number: history.Number, log: log,
		base: history.Base.Position, readable: max(result.Readable, result.shown), committed: history.Watermark.Position,
		unwatchedCount: history.unwatchedCount,
	}
	if v.usesRemoteMirrors && !result.CaughtUp {
		found.readable = found.committed
		found.log, err = v.machine.openRemoteLog(history)
	} else if err == nil && result.Readable < result.shown {
		err = found.newBehindError()
	}
	return found, err
}

func (v *View) openCaughtUpHistory(history *History) (source, error) {
	found, err := v.openHistory(history)
	if err == nil {
		_, err = found.resolveLimit(false)
	}
	return found, err
}

// findCurrentHistory returns the history that receives the events of origin. It
// is empty before the first command about origin.
func (v *View) findCurrentHistory(origin string) (*History, error) {
	index := v.state.findHistory(origin)
	if origin == v.machine.realm || index >= 0 && v.state.histories[index].IsArchive() {
		return nil, api.Errorf(api.CodeFailedPrecondition, "%q is the name of this realm or of an archive, not of a mirror", origin)
	}
	if index < 0 {
		return &History{Origin: Origin{Realm: origin}, Name: origin}, api.ValidateRealm(origin)
	}
	return v.state.histories[index], nil
}

// openLastArchive returns the latest archive of origin, or the zero source if it
// has none. It fails unless all of its archives are complete, and makes them durable.
func (v *View) openLastArchive(origin string) (last source, err error) {
	for _, index := range v.listHistoryIndexes(origin) {
		if history := v.state.histories[index]; history.Realm == origin && history.IsArchive() {
			last, err = v.openCaughtUpHistory(history)
			if err == nil {
				_, err = last.log.Sync()
			}
			if err != nil {
				return source{}, err
			}
		}
	}
	return last, nil
}
