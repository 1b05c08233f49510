package machine

import (
	"cmp"
	"fmt"

	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
)

// abandonedMirror is a mirror in the restore point of another history of this realm, with a mark that it has.
type abandonedMirror struct {
	log  archive.Log
	mark event.Mark
}

// findAbandonedMirror returns a mirror of origin with mark from the restore points of this realm's other histories, or nil. After a rollback
// of this realm, only those have what origin has deleted, and origin must read that to ship it again.
func (v *View) findAbandonedMirror(origin string, mark event.Mark) (_ *indexedlog.Log, failure error) {
	m := v.machine
	if m.config.Archive == nil || origin == m.realm || mark.Position == 0 {
		return nil, nil
	}
	if cached, found := m.abandonedMirrors.Load(origin); found && cached.(abandonedMirror).mark == mark {
		return m.loadAbandonedMirror(cached.(abandonedMirror))
	}
	// A mirror that is only behind on this node is no reason to search the archive.
	if mirrored, _ := v.Origin(origin); mark.Position <= mirrored.Watermark.Position {
		return nil, nil
	}
	ownHistory, err := v.ReadOwnHistory()
	if err != nil {
		return nil, err
	}
	points, err := ListRestorePoints(m.config.Archive, m.realm)
	if err != nil {
		// The other histories may still have mark.
		failure = archiveError(fmt.Sprintf("cannot list the restore points in the archive: %v", err))
	}
	for _, point := range points {
		for _, history := range point.state.histories {
			if point.HistoryID() == ownHistory || history.Realm != origin || history.Watermark.Position < mark.Position {
				continue
			}
			candidate := abandonedMirror{log: archive.FindLog(point.Logs, history.LogName()), mark: mark}
			log, err := m.loadAbandonedMirror(candidate)
			if log != nil {
				m.abandonedMirrors.Store(origin, candidate)
				return log, nil
			}
			failure = cmp.Or(failure, err)
		}
	}
	return nil, failure
}

// loadAbandonedMirror returns nil if the log of candidate lacks its mark.
func (m *Machine) loadAbandonedMirror(candidate abandonedMirror) (*indexedlog.Log, error) {
	stored := candidate.log
	if candidate.mark.Position <= stored.Catalog.End.Position {
		// Pieces would be loaded into memory.
		stored = archive.Log{Name: stored.Name, Catalog: stored.Catalog}
	}
	var actual event.Mark
	log, err := m.config.Archive.LoadLog(stored)
	if err == nil {
		actual, err = log.MarkAt(candidate.mark.Position)
	}
	if err != nil || actual != candidate.mark {
		return nil, archiveLocator{log: stored}.convertError(err)
	}
	return log, nil
}
