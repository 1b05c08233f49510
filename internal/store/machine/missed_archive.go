package machine

import (
	"strings"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// archiveQueryPrefix starts an encoded ArchiveQuery, and no name of a realm.
const archiveQueryPrefix = "\x00"

// ArchiveQuery asks a primary for the fork archive that continues the copy of its standby. It needs format.V4.
type ArchiveQuery struct {
	Origin string
	// End is that of the copy, and ArchivedEnd that of the standby's latest archive of Origin, if any.
	End, ArchivedEnd event.Mark
}

// NewArchiveQuery returns the query for the copy of origin that ends with end.
func (v *View) NewArchiveQuery(origin string, end event.Mark) ArchiveQuery {
	query := ArchiveQuery{Origin: origin, End: end}
	for _, history := range v.state.histories {
		if history.Realm == origin && history.IsArchive() {
			query.ArchivedEnd = history.Watermark
		}
	}
	return query
}

// Encode returns the name under which a transfer requests the result of FindMissedArchive.
func (q ArchiveQuery) Encode() string {
	return string(event.AppendMark(event.AppendMark(bincodec.AppendBytes([]byte(archiveQueryPrefix), q.Origin), q.End), q.ArchivedEnd))
}

// DecodeArchiveQuery reports whether name is a result of ArchiveQuery.Encode.
func DecodeArchiveQuery(name string) (_ ArchiveQuery, isQuery bool) {
	encoded, hasPrefix := strings.CutPrefix(name, archiveQueryPrefix)
	if !hasPrefix {
		return ArchiveQuery{}, false
	}
	reader := bincodec.NewReader([]byte(encoded))
	query := ArchiveQuery{Origin: readRealm(reader), End: event.ReadMark(reader), ArchivedEnd: event.ReadMark(reader)}
	return query, reader.Finish() == nil
}

// MissedArchive is a fork archive that a standby can copy into its current mirror.
type MissedArchive struct {
	Events  *eventlog.Log
	End     event.Mark
	Lineage Lineage
}

// FindMissedArchive returns the first fork archive after the standby's latest one that has query.End, or nil.
// It omits one with a gap, at which the standby would stop short of the current history.
func (v *View) FindMissedArchive(query ArchiveQuery) (_ *MissedArchive, err error) {
	defer v.startRead().finishRead(&err)
	var candidates []*History
	for _, history := range v.state.histories {
		switch {
		case history.Realm != query.Origin || !history.IsArchive():
		case history.Watermark == query.ArchivedEnd:
			candidates = nil
		case history.Watermark.Position >= max(1, query.End.Position) && len(v.ArchivedLog(history.LogName()).Gaps) == 0:
			candidates = append(candidates, history)
		}
	}
	for _, history := range candidates {
		found, err := v.openCaughtUpHistory(history)
		if err != nil {
			return nil, err
		}
		if isFiltered, err := v.isFilteredUpTo(&found, found.committed); err != nil {
			return nil, err
		} else if isFiltered {
			continue
		}
		if hasEnd, err := v.hasMark(history, query.End); err != nil {
			return nil, err
		} else if hasEnd {
			lineage, err := loadLineage(found.log, history.Realm, history.Watermark.Position)
			return &MissedArchive{Events: found.log.EventLog(), End: history.Watermark, Lineage: lineage}, err
		}
	}
	return nil, nil
}
