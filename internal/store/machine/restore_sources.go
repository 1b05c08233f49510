package machine

import (
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/store/restoreplan"
)

// DescribeSource lists the logs of m for the planner. If lineage is empty, that of the last recorded upload replaces it.
func (m Manifest) DescribeSource(name string, hasMergedOrder bool, lineage Lineage) *restoreplan.Source {
	if len(lineage) == 0 {
		lineage = m.state.archive.findLog(m.Realm).Lineage
	}
	source := &restoreplan.Source{
		Name: name, History: lineage.HistoryID(),
		Own: restoreplan.Log{Name: m.Realm, Realm: m.Realm, Start: m.Floor().Position, End: m.OwnMark},
	}
	for _, incarnation := range lineage {
		source.Lineage = append(source.Lineage, history.Start{ID: incarnation.HistoryID(), First: incarnation.Parent.Position + 1})
	}
	if hasMergedOrder {
		source.Merged = &restoreplan.Log{Name: MergeLogName, End: m.MergeMark}
	}
	for index := range m.state.histories {
		mirrored := m.state.histories[index]
		source.Mirrors = append(source.Mirrors, restoreplan.Log{
			Name: mirrored.Name, Realm: mirrored.Realm, Start: mirrored.Deleted.Floor.Position, End: mirrored.Watermark, IsFenced: mirrored.HasPendingFence(),
		})
	}
	return source
}

// DescribeSource lists the logs of p for the planner.
func (p RestorePoint) DescribeSource() *restoreplan.Source {
	source := p.Manifest.DescribeSource("history "+p.HistoryID().String()+" of the archive", true, nil)
	source.HasMark = func(logName string, mark event.Mark) (bool, error) {
		if index := p.state.findHistory(logName); index >= 0 {
			logName = p.state.histories[index].LogName()
		}
		return p.HasMark(logName, mark)
	}
	source.Own.Gaps = p.listGaps(p.Realm)
	source.Merged.Gaps = p.listGaps(MergeLogName)
	for index := range source.Mirrors {
		source.Mirrors[index].Gaps = p.listGaps(p.state.histories[index].LogName())
	}
	return source
}

func (p RestorePoint) listGaps(logName string) (gaps []restoreplan.Gap) {
	for _, gap := range p.state.archive.findLog(logName).Gaps {
		gaps = append(gaps, restoreplan.Gap{After: gap.After.Position, Last: gap.End.Position})
	}
	return gaps
}

// DescribeSource lists the log of t for the planner. One of points, which are those of the archive, may have the events before it.
func (t ArchivedTail) DescribeSource(points []RestorePoint) *restoreplan.Source {
	var lineage Lineage
	if index := slices.IndexFunc(points, func(point RestorePoint) bool { return point.HistoryID() == t.History }); index >= 0 {
		lineage = points[index].lineage()
	}
	source := t.Manifest.DescribeSource("the tail of history "+t.History.String()+" of the archive", false, lineage)
	source.History = t.History
	source.IsIncremental = t.After.Position > t.Floor().Position
	source.Own.Start = t.After.Position
	source.HasMark = func(_ string, mark event.Mark) (bool, error) { return t.hasMark(points, mark) }
	return source
}

func (t ArchivedTail) hasMark(points []RestorePoint, mark event.Mark) (hasMark bool, err error) {
	if mark.Position >= t.After.Position {
		err = t.ReadBlocks(func(_ int, raw []byte, header eventlog.Header) error {
			if header.Previous.Position <= mark.Position && mark.Position <= header.End.Position {
				hasMark = hasMark || blockHasMark(raw, header, mark)
			}
			return nil
		})
		return hasMark, err
	}
	for _, point := range points {
		precedesTail, err := point.HasMark(t.Realm, t.After)
		if err != nil {
			return false, err
		}
		if precedesTail {
			return point.HasMark(t.Realm, mark)
		}
	}
	return false, nil
}

// AddRelayedMirrors extends the plan of a backup of one mirror by the other unfiltered mirrors and fork archives whose realm isSelected accepts.
func (v *View) AddRelayedMirrors(manifest Manifest, logs []*eventlog.Log, isSelected func(origin string) bool) (Manifest, []*eventlog.Log, error) {
	// The backup has no merged order, so nothing is read from this log.
	logs = append(logs, v.machine.merge)
	filteredRealms := map[string]bool{}
	var selected []*History
	for index := range v.state.histories {
		if mirrored := v.state.histories[index]; mirrored.Realm != manifest.Realm && isSelected(mirrored.Realm) {
			selected = append(selected, mirrored)
		}
	}
	sources := make([]source, len(selected))
	for index, mirrored := range selected {
		found, isFiltered, err := v.openWholeMirror(mirrored)
		if err != nil {
			return Manifest{}, nil, err
		}
		sources[index] = found
		filteredRealms[mirrored.Realm] = filteredRealms[mirrored.Realm] || isFiltered
	}
	for index, mirrored := range selected {
		if filteredRealms[mirrored.Realm] {
			continue
		}
		origin := Origin{Realm: mirrored.Realm, Number: mirrored.Number, Watermark: mirrored.Watermark, Generation: mirrored.Number, Deleted: mirrored.Deleted}
		manifest.state.histories = append(manifest.state.histories, &History{Origin: origin, Name: mirrored.Name, Base: mirrored.Base})
		manifest.state.format = max(manifest.state.format, format.V2)
		logs = append(logs, sources[index].log.EventLog())
	}
	return manifest, logs, nil
}

// ReadLineageUpTo returns the lineage of the log that readers call name, up to position end.
func (v *View) ReadLineageUpTo(name string, end api.Position) (_ Lineage, err error) {
	defer v.startRead().finishRead(&err)
	found, err := v.openSource(name)
	if err != nil {
		return nil, err
	}
	return loadLineage(found.log, found.realm, end)
}
