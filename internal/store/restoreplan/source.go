// Package restoreplan decides which source supplies which log of a restored realm. It does no I/O and reads no clock.
//
// Invariant: a plan has the longest verified prefix of every log of every source. It leaves out events only if
// the operator has chosen that, and then lists them. Two sources that contradict each other are refused.
package restoreplan

import (
	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/history"
)

// Gap is the positions from After+1 to Last.
type Gap struct{ After, Last api.Position }

// Log is the range of one log that a source has.
type Log struct {
	// Name is Realm, except for a fork archive and the merged order.
	Name, Realm string
	// Start is the position after which the source has the events. A checkpoint replaces the earlier ones only in an own log.
	Start api.Position
	End   event.Mark
	// Gaps are the ranges that an archive has lost.
	Gaps []Gap
	// IsFenced means that a restore of Realm has ended the mirror at End.
	IsFenced bool
}

func (l Log) isForkArchive() bool { return l.Name != l.Realm }

// Source is a backup file, a salvage, the mirrors of another realm, or a restore point or tail in an archive.
type Source struct {
	// Name is for operators.
	Name string
	// History is the latest history of Own, and Lineage has all of them. Each is zero if it is unknown.
	History api.HistoryID
	Lineage history.Lineage
	Own     Log
	// IsIncremental means that another source must supply the own log up to Own.Start.
	IsIncremental bool
	// Merged is nil without the merged order. With it, a source is restored whole or not at all.
	Merged  *Log
	Mirrors []Log
	// HasMark reports whether the log with the given Log.Name has mark. It is nil for a source that can be read only once.
	HasMark func(logName string, mark event.Mark) (bool, error)
}

func (s *Source) listLogs() []Log {
	logs := append([]Log{s.Own}, s.Mirrors...)
	if s.Merged != nil {
		logs = append(logs, *s.Merged)
	}
	return logs
}

// Request has the sources of a restore and the operator's choices.
type Request struct {
	// Named is the source that the operator has passed, or nil. Found are those in the realm's archive.
	Named *Source
	Found []*Source
	// History, unless 0 or api.CurrentHistory, excludes the other histories in Found.
	History api.HistoryID
	// AcceptsLoss reports whether a mirror of realm that cannot be restored is omitted instead of refused.
	AcceptsLoss func(realm string) bool
}

// Plan is the order in which to stage the sources.
type Plan struct {
	// Base has the longest merged order, and is staged first. It is nil if no source has one.
	Base       *Source
	Extensions []Extension
	// Checks are the marks, by Log.Name, that a source without HasMark was assumed to have. The staged logs must have them.
	Checks map[string][]event.Mark
	// Logs are the restored logs, the own one first. Omitted are those of which a source has events that the plan leaves out.
	Logs, Omitted []api.RestoredLog
	// ranges has the range of each of Logs.
	ranges []Log
}

// Extension adds the later events of a source without the merged order. Staging verifies that they continue the staged logs.
type Extension struct {
	Source *Source
	// Mirrors are indexes in Source.Mirrors. Each continues the current mirror of its realm, unless no earlier source has that realm.
	Mirrors []int
}
