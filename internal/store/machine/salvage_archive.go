package machine

import (
	"sync"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
)

// archiveJoiner supplies the released prefixes of the mirrors of a node without Raft state, which has no catalogs.
type archiveJoiner struct {
	view       *View
	listPoints func() []archive.Point
}

func (v *View) newArchiveJoiner() archiveJoiner {
	return archiveJoiner{view: v, listPoints: sync.OnceValue(func() []archive.Point {
		// Without the archive, the salvage names those mirrors as omitted.
		points, _ := v.machine.config.Archive.ListPoints(v.machine.realm)
		return points
	})}
}

// openLongestPrefix returns local, or a log that reads its absent prefix from the archive, and the end of its longest readable prefix.
func (j archiveJoiner) openLongestPrefix(local *indexedlog.Log, logName string) (*indexedlog.Log, api.Position, error) {
	config := &j.view.machine.config
	joined := joinedLocator{local: local, end: findLocalEnd(local, 0)}
	if j.view.Position() > 0 || config.Archive == nil || len(local.ListAbsent()) == 0 {
		return local, joined.end, nil
	}
	for _, point := range j.listPoints() {
		catalog := archive.FindLog(point.Logs, logName).Catalog
		// An equal chain hash proves that the segments have the prefix of local.
		end := findLocalEnd(local, catalog.End.Position)
		if end > joined.end && local.HasLocalMark(catalog.End.Position) && local.Contains(catalog.End) && config.Archive.CheckNothingLost(catalog, end) == nil {
			joined.archived, joined.end = archiveLocator{reader: config.Archive, log: archive.Log{Name: logName, Catalog: catalog}}, end
		}
	}
	if joined.archived.reader == nil {
		return local, joined.end, nil
	}
	log, err := indexedlog.Open(vfs.NewMemory(), logName, indexedlog.Options{Resources: config.Resources, Locator: joined})
	return log, joined.end, err
}

// joinedLocator is the indexedlog.Locator of the archived segments of a log, followed by the events of local up to end.
type joinedLocator struct {
	archived archiveLocator
	local    *indexedlog.Log
	end      api.Position
}

func (l joinedLocator) End() api.Position { return l.end }

func (l joinedLocator) Locate(position api.Position) (eventlog.Range, indexedlog.SegmentReader, error) {
	if position <= l.archived.End() {
		return l.archived.Locate(position)
	}
	return eventlog.Range{First: l.archived.End() + 1, Last: l.end}, l.local, nil
}
