package machine

import (
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
)

// FindUnarchivedTimes returns the earliest times, at most now, at which the realm may have committed
// an own event, and any event of the merged order, that the last recorded restore point lacks.
//
// A merge record has no time, so the bound for the merged order is the later of the last own event before it, and the earliest
// commit time that an origin has given such an event. Only a local block is read, because the archive may be unreachable.
func (v *View) FindUnarchivedTimes(now time.Time) (own, merged time.Time) {
	archivedEnd := v.ArchivedLog(v.machine.realm).Mark.Position
	readOwnTime := func(position api.Position) time.Time {
		// Without a readable event, the time of the last one is the only bound.
		return readLocalTime(v.machine.own, max(position, v.Floor().Position+1), v.state.commitTime)
	}
	own, merged = now, now
	if archivedEnd < v.state.ownEnd {
		own = findEarlierTime(now, readOwnTime(archivedEnd+1))
	}
	lowerBound := readOwnTime(archivedEnd)
	for _, history := range v.state.histories {
		first := v.ArchivedLog(history.LogName()).Mark.Position + 1
		if first > history.Watermark.Position {
			continue
		}
		committed := lowerBound
		if log, err := v.machine.OpenHistory(history); err == nil {
			committed = readLocalTime(log, first, lowerBound)
		}
		if committed.Before(lowerBound) {
			committed = lowerBound
		}
		merged = findEarlierTime(merged, committed)
	}
	return own, findEarlierTime(merged, own)
}

func findEarlierTime(first, second time.Time) time.Time {
	if second.Before(first) {
		return second
	}
	return first
}

// readLocalTime returns the commit time of the event at position, or fallback if this node cannot read that from its disk.
func readLocalTime(log *indexedlog.Log, position api.Position, fallback time.Time) time.Time {
	if !log.IsLocal(eventlog.Range{First: position, Last: position}) {
		return fallback
	}
	stored, err := readEvent(log, position)
	if err != nil {
		return fallback
	}
	return stored.Time
}
