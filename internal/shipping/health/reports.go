package health

import (
	"maps"
	"math/rand/v2"

	"github.com/kolvana/realmlog/api"
)

// Revision identifies one content of one ReportTable. The zero value is that of no table.
type Revision struct {
	Table  uint64 `json:"table"`
	Number uint64 `json:"number"`
}

// ReportChanges leads from an earlier revision to Revision if IsDelta is set. Otherwise it has all reports.
type ReportChanges struct {
	// Realms has nil for a report that was removed.
	Realms   map[string]*api.RealmHealth `json:"realms,omitempty"`
	Revision Revision                    `json:"revision,omitzero"`
	IsDelta  bool                        `json:"is_delta,omitempty"`
}

// Apply returns all reports after changes, which must answer the revision of c. It modifies neither.
func (c ReportChanges) Apply(changes ReportChanges) ReportChanges {
	if !changes.IsDelta {
		return changes
	}
	if len(changes.Realms) == 0 {
		return ReportChanges{Realms: c.Realms, Revision: changes.Revision}
	}
	realms := map[string]*api.RealmHealth{}
	maps.Copy(realms, c.Realms)
	maps.Copy(realms, changes.Realms)
	maps.DeleteFunc(realms, func(_ string, report *api.RealmHealth) bool { return report == nil })
	return ReportChanges{Realms: realms, Revision: changes.Revision}
}

// ReportTable has the reports that one node has received, so that its peers fetch only the changed ones. The zero value is empty.
type ReportTable struct {
	revision Revision
	// rows keeps removed reports too, so it has at most one row for each realm that has ever been linked.
	rows map[string]reportRow
}

type reportRow struct {
	report *api.RealmHealth
	number uint64
}

// Replace sets the content. A report is immutable, so another pointer is a change.
func (t *ReportTable) Replace(reports map[string]*api.RealmHealth) {
	if t.rows == nil {
		t.rows = map[string]reportRow{}
		t.revision.Table = rand.Uint64() | 1
	}
	t.revision.Number++
	for realm, row := range t.rows {
		if row.report != nil && reports[realm] == nil {
			t.rows[realm] = reportRow{number: t.revision.Number}
		}
	}
	for realm, report := range reports {
		if t.rows[realm].report != report {
			t.rows[realm] = reportRow{report: report, number: t.revision.Number}
		}
	}
}

// ListChanges returns what a peer with revision known lacks. It must follow Replace.
func (t *ReportTable) ListChanges(known Revision) ReportChanges {
	changes := ReportChanges{Realms: map[string]*api.RealmHealth{}, Revision: t.revision, IsDelta: known.Table == t.revision.Table}
	for realm, row := range t.rows {
		if changes.IsDelta && row.number > known.Number || !changes.IsDelta && row.report != nil {
			changes.Realms[realm] = row.report
		}
	}
	return changes
}
