package machine

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/placement"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/store/mergelog"
)

// Invariant: a restored realm has no watermark beyond the events that one of its sources supplies. Every
// merged read would wait for the others. The merged order names them, so it is replaced, as after a promotion.

// IncompleteMirror is a mirror whose watermark this node has applied without copying all of its events.
type IncompleteMirror struct {
	Name, PeerName, Realm string
	// Stored is the last whole append in the local copy.
	Stored, Watermark event.Mark
}

// hasCopysets reports whether only some nodes store a segment of h.
func (h *History) hasCopysets() bool {
	return h.Placement.Next != nil || slices.ContainsFunc(h.Placement.ListSegments(h.Watermark), func(segment placement.Segment) bool { return len(segment.Nodes) > 0 })
}

// HasCopysets reports whether only some nodes store a segment of the mirror called name.
func (m Manifest) HasCopysets(name string) bool {
	index := m.state.findHistory(name)
	return index >= 0 && m.state.histories[index].hasCopysets()
}

// canEndAt reports whether all that h records besides its watermark and its placement precedes end.
func (h *History) canEndAt(end event.Mark) bool {
	return !h.IsArchive() && end.Position >= max(h.Base.Position, h.Deleted.Floor.Position) &&
		(len(h.Fences) == 0 || h.Fences[len(h.Fences)-1].Parent.Position <= end.Position)
}

// shortenMirror lowers the watermark of history, which must be a copy in m, and gives it catalog, which must not end later.
func (m *Manifest) shortenMirror(history *History, end event.Mark, catalog archive.Catalog) {
	history.Watermark, history.unwatchedCount, history.recentMarks = end, 0, nil
	m.editArchivedLog(history.LogName(), func(archived *ArchivedLog) {
		if archived.Catalog = catalog; archived.Mark.Position > end.Position {
			archived.Mark, archived.Lineage = end, archived.Lineage.truncateAt(end.Position)
		}
		archived.Gaps = slices.DeleteFunc(slices.Clone(archived.Gaps), func(gap archive.Gap) bool { return gap.End.Position > catalog.End.Position })
	})
	m.removeMergedOrder()
}

// removeMergedOrder makes Staging.Finish merge each whole mirror after the RealmRestored event.
func (m *Manifest) removeMergedOrder() {
	m.MergeMark, m.state.mergeTip = event.Mark{}, mergelog.Tip{}
	m.state.archive.mergeFloor, m.state.archive.merged = event.Mark{}, mergeSummary{}
	m.editArchivedLog(MergeLogName, func(archived *ArchivedLog) { *archived = ArchivedLog{Name: MergeLogName} })
}

func (m *Manifest) editArchivedLog(name string, edit func(*ArchivedLog)) {
	recorded := &m.state.archive
	if index := slices.IndexFunc(recorded.logs, func(log ArchivedLog) bool { return log.Name == name }); index >= 0 {
		recorded.logs = slices.Clone(recorded.logs)
		edit(&recorded.logs[index])
	}
}

// ListIncompleteMirrors examines the mirrors of manifest that all voters store.
func (m *Machine) ListIncompleteMirrors(manifest Manifest) (incomplete []IncompleteMirror, _ error) {
	for _, history := range manifest.state.histories {
		if history.hasCopysets() {
			continue
		}
		err := m.withOpenMirror(history, func(local *mirror) error {
			if local.log.End() >= history.Watermark.Position || history.Placement.Released() == history.Watermark {
				return nil
			}
			found := IncompleteMirror{Name: history.Name, PeerName: history.LogName(), Realm: history.Realm, Watermark: history.Watermark}
			found.Stored, _ = local.log.BoundaryAt(local.log.End()) // Without a readable append, the copy counts as empty.
			incomplete = append(incomplete, found)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return incomplete, nil
}

// ListIncompleteMirrors is Machine.ListIncompleteMirrors for the staged manifest.
func (s *Staging) ListIncompleteMirrors() ([]IncompleteMirror, error) {
	return s.machine.ListIncompleteMirrors(s.manifest)
}

func (s *Staging) findMirror(name string) *Log {
	return &s.logs[firstMirrorLogIndex+s.manifest.state.findHistory(name)]
}

// FillMirror lets fetch continue the local copy of incomplete. It keeps nothing that contradicts the watermark.
func (s *Staging) FillMirror(incomplete IncompleteMirror, fetch func(transfer.Sink) error) error {
	log := s.findMirror(incomplete.Name).Indexed
	previousEnd := log.End()
	err := fetch(stagingSink{Sink: log, staging: s})
	if log.End() >= incomplete.Watermark.Position && !log.Contains(incomplete.Watermark) {
		return errors.Join(fmt.Errorf("%w: the copy lacks %v", eventlog.ErrChainMismatch, incomplete.Watermark), s.runStep(func() error { return log.Truncate(previousEnd) }))
	}
	return err
}

// FillMirrorFromPoint continues the local copy of incomplete with the events that point, an earlier one of this realm, has.
func (s *Staging) FillMirrorFromPoint(incomplete IncompleteMirror, point RestorePoint) error {
	target := s.findMirror(incomplete.Name)
	archived, released := archive.FindLog(point.Logs, incomplete.PeerName), target.History.Placement.Released()
	if target.Events.End() >= archived.End().Position {
		return nil
	}
	if err := s.runStep(func() error { return skipToMark(target.Writable(), released) }); err != nil {
		return err
	}
	return s.FillMirror(incomplete, func(sink transfer.Sink) error {
		return point.readBlocks(archived, event.Mark{Position: sink.End()}, archived.End(), func(blocks []byte) error { return sink.AppendBlock(blocks, true) })
	})
}

// skipToMark replaces a log that ends before the block boundary start by an empty one that follows that.
func skipToMark(log WritableLog, start event.Mark) error {
	if log.End() >= start.Position {
		return nil
	}
	if err := log.Truncate(0); err != nil {
		return err
	}
	return log.SkipTo(start)
}

// ShortenMirror lowers the watermark of incomplete to the stored events, and reports whether the state of the mirror allows that.
func (s *Staging) ShortenMirror(incomplete IncompleteMirror) bool {
	log, end := s.findMirror(incomplete.Name), incomplete.Stored
	history := log.History
	catalog := s.manifest.state.archive.findLog(incomplete.PeerName).Catalog
	if catalog.End.Position > end.Position {
		if history.Placement.IsPlaced() {
			return false
		}
		catalog = archive.Catalog{}
	}
	stored := eventlog.Range{First: max(history.Placement.Released().Position, history.Deleted.Floor.Position) + 1, Last: end.Position}
	if !history.canEndAt(end) || history.Placement.Target().After.Position > end.Position || !log.Events.IsLocal(stored) {
		return false
	}
	s.manifest.shortenMirror(history, end, catalog)
	log.Committed = end.Position
	s.removeMergedOrder()
	return true
}

func (s *Staging) removeMergedOrder() {
	s.manifest.removeMergedOrder()
	s.IsFullBackup, s.logs[1].Committed = false, 0
}

// ListMirrorEnds returns the watermark of each mirror and fork archive, by its name.
func (m Manifest) ListMirrorEnds() map[string]api.Position {
	ends := map[string]api.Position{}
	for _, history := range m.state.histories {
		ends[history.Name] = history.Watermark.Position
	}
	return ends
}

// FindStoredLog is FindLog, and on a node without a state, such as a survivor that has left its Raft group, also finds each mirror on its disk.
func (m *Machine) FindStoredLog(name string) (*eventlog.Log, error) {
	log, err := m.FindLog(name)
	origin, isMirror := parseLogName(name)
	if err == nil || !isMirror || m.View().Position() > 0 {
		return log, err
	}
	if _, stampErr := m.config.FS.Stamp(filepath.Join(m.config.Directory, MirrorsDirectory, name)); stampErr != nil {
		return nil, err
	}
	stored, err := m.OpenHistory(&History{Origin: origin, Name: origin.Realm})
	if err != nil {
		return nil, err
	}
	return stored.EventLog(), nil
}
