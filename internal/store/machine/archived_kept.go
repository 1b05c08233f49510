package machine

import (
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/store/mergelog"
)

// isKeptByRestores is archive.Source.IsKeptPrefix for the log with logIndex in OpenLogs. The parameter lineage is that of the own log.
func (v *View) isKeptByRestores(lineage Lineage, earlier api.HistoryID, logIndex int, events *eventlog.Log, last api.Position) (bool, error) {
	index := slices.IndexFunc(lineage, func(incarnation Incarnation) bool { return incarnation.HistoryID() == earlier })
	if index < 0 || index+1 == len(lineage) {
		return false, nil
	}
	if logIndex == 0 {
		return last <= lineage[index+1].Parent.Position, nil
	}
	cache, err := v.loadReadCache()
	if err != nil || index >= len(cache.keptCounts) {
		return false, nil //nolint:nilerr // The merge records that would tell may be lost themselves.
	}
	if historyIndex := logIndex - firstMirrorLogIndex; historyIndex >= 0 {
		count := cache.keptCounts[index].Of(firstMirrorIndex + mergelog.Source(historyIndex))
		return count > 0 && last <= v.state.histories[historyIndex].Base.Position+api.Position(count), nil
	}
	if continues, err := v.continuesMergeLog(lineage[index], lineage[index+1:]); !continues {
		return false, err
	}
	// Each record adds an event, so a record that the backups lack exceeds their counts.
	return mergelog.NewReader(events).HasOnlyEventsWithin(last, cache.keptCounts[index])
}

// continuesMergeLog reports whether each of restores has used a full backup that was taken after the start of earlier.
func (v *View) continuesMergeLog(earlier Incarnation, restores Lineage) (bool, error) {
	for _, restore := range restores {
		extent, err := readBackupExtent(v.machine.own, v.machine.realm, restore.Parent.Position+1)
		if err != nil || extent.MergedCount == 0 || restore.Parent.Position-api.Position(extent.RecoveredCount) <= earlier.Parent.Position {
			return false, err
		}
	}
	return true, nil
}
