package api

import "time"

// PromoteRequest has the options of Maintenance.Promote.
type PromoteRequest struct {
	// Planned refuses the promotion unless the primary hands over every event. Force does not ask it to.
	Planned bool `json:"planned,omitempty"`
	Force   bool `json:"force,omitempty"`
	// Cancel promotes nothing, whatever Planned and Force are. It lets a primary continue that an incomplete planned switch has fenced.
	Cancel bool `json:"cancel,omitempty"`
	// DryRun returns the plan and changes nothing.
	DryRun bool `json:"dry_run"`
}

// Promotion describes the history in which a standby serves the realm that it has mirrored.
type Promotion struct {
	Realm string `json:"realm"`
	// ID is that of the new incarnation. It is empty in a dry run.
	ID string `json:"id"`
	// ParentPosition is the last position kept from the previous incarnation, and ParentTime its commit time.
	ParentPosition Position  `json:"parent_position"`
	ParentTime     time.Time `json:"parent_time"`
	// IsLossless is true if the primary has handed over every event of its current histories, or in a dry run, if it will be asked to. Omitted lists the fork archives that are not kept.
	IsLossless bool `json:"is_lossless"`
	// IsComplete is true once the nodes serve Realm. Until then, ParentPosition can still rise.
	IsComplete bool `json:"is_complete"`
	// Logs are the kept logs, that of Realm first. Omitted are those that the nodes no longer serve. Both are empty with IsComplete.
	Logs    []RestoredLog `json:"logs,omitempty"`
	Omitted []RestoredLog `json:"omitted,omitempty"`
}

// Ancestor is an earlier history of a realm, from which only promotions lead to the current one.
type Ancestor struct {
	History HistoryID `json:"history"`
	// IsWhole is true if each of those promotions was lossless.
	IsWhole bool `json:"whole"`
	// IsFirst is true for the history with which the realm was founded.
	IsFirst bool `json:"first"`
}

// Ancestors lists each Ancestor of a realm, the latest first.
type Ancestors []Ancestor

// Find returns the Ancestor with the given history, or the zero value.
func (a Ancestors) Find(history HistoryID) (_ Ancestor, found bool) {
	for _, ancestor := range a {
		if ancestor.History == history {
			return ancestor, true
		}
	}
	return Ancestor{}, false
}

// IsWhole reports whether the current history has every event of history.
func (a Ancestors) IsWhole(history HistoryID) bool {
	ancestor, _ := a.Find(history)
	return ancestor.IsWhole
}

// AreAllWhole reports whether the realm has changed its history, but only without a loss.
func (a Ancestors) AreAllWhole() bool {
	return len(a) > 0 && a[len(a)-1].IsFirst && a[len(a)-1].IsWhole
}
