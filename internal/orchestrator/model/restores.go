package model

import "github.com/kolvana/realmlog/api"

// realmRestored is the part of the data of an event of HistoryStream that describes the restored merged order.
type realmRestored struct {
	// MergedCount is 0 if the restore had no merged order. Otherwise the last RecoveredCount own events follow that order.
	MergedCount    api.Cursor   `json:"merged_count"`
	RecoveredCount api.Position `json:"recovered_count"`
}

// FindOrderedEnd returns the last own position that a restore has kept together with every mirrored event before it.
// The parameter restored is the event of HistoryStream for that restore.
func FindOrderedEnd(restored api.Event) api.Position {
	data, err := Decode[realmRestored](restored)
	if err != nil || data.MergedCount == 0 {
		return 0
	}
	return restored.Position - 1 - data.RecoveredCount
}

// FindHistoryAfter returns the first position of the current history of realm, and whether that follows position.
// It returns 0 and true if that is unreadable.
func (r Reader) FindHistoryAfter(realm string, position api.Position) (start api.Position, isLater bool) {
	first, found, _ := r.ReadEvent(HistoryStream(realm), api.StreamEnd)
	return first.Position, !found || first.Position >= position
}
