// Package history has the lineage of a realm's log, and the token that resumes a replay.
// Nodes and the client share it.
package history

import (
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/kolvana/realmlog/api"
)

// branchBits is the width of the low part of an ID, which only a mirror sets; see DeriveBranchID.
const (
	branchBits = 8
	branchMask = 1<<branchBits - 1
)

// Unbounded is the end of the latest history of a log.
const Unbounded api.Position = math.MaxUint64

// DeriveID returns the ID of the history that starts with the event realmEventID of REALM/$realm.
// Applications store the result, so the derivation must never change.
func DeriveID(realmEventID string) api.HistoryID {
	return api.HistoryID(xxh3.HashString(realmEventID) << branchBits)
}

// DeriveBranchID returns a mirror's ID for the events that an origin wrote in history id after all of
// its disks were rolled back. The origin cannot detect that, so it started no history.
// The parameter forkCount is the count of resolved forks of that origin.
func DeriveBranchID(id api.HistoryID, forkCount uint64) api.HistoryID {
	return RemoveBranch(id) | api.HistoryID(1+forkCount%branchMask)
}

// DeriveAliasID returns the ID of history id in the stream reads after the loss of priority events with the given index.
// It counts down through the upper half of the branches, which DeriveBranchID reaches only after 127 forks.
func DeriveAliasID(id api.HistoryID, lossIndex int) api.HistoryID {
	return RemoveBranch(id) | api.HistoryID(branchMask-lossIndex%(1<<(branchBits-1)))
}

// RemoveBranch returns the ID by which the origin knows history id.
func RemoveBranch(id api.HistoryID) api.HistoryID { return id &^ branchMask }

// isBranch reports whether id is a result of DeriveBranchID.
func isBranch(id api.HistoryID) bool { return IsSpecific(id) && id != RemoveBranch(id) }

// ExtractHash returns the 56 random bits of id.
func ExtractHash(id api.HistoryID) uint64 { return uint64(id >> branchBits) }

// IsSpecific reports whether id names one history, unlike 0 and api.CurrentHistory.
func IsSpecific(id api.HistoryID) bool { return id > api.CurrentHistory }

// Start is a history with the position of its first event.
type Start struct {
	ID    api.HistoryID
	First api.Position
}

// Lineage lists the histories of a log by rising First. Each ends before the next.
type Lineage []Start

// Latest returns the last history, or 0 for an empty log.
func (l Lineage) Latest() api.HistoryID { return l.FindHistory(Unbounded) }

// Truncate returns the lineage of the log up to position end. It shares the memory of l.
func (l Lineage) Truncate(end api.Position) Lineage {
	for len(l) > 0 && l[len(l)-1].First > end {
		l = l[:len(l)-1]
	}
	return slices.Clip(l)
}

// FindHistory returns the history of the event at position, or 0 for position 0.
func (l Lineage) FindHistory(position api.Position) api.HistoryID {
	if prefix := l.Truncate(position); len(prefix) > 0 {
		return prefix[len(prefix)-1].ID
	}
	return 0
}

// FindEnd returns the last position that the log shares with history id: Unbounded for the
// latest history, and 0 for one that is not in the lineage.
func (l Lineage) FindEnd(id api.HistoryID) api.Position {
	end := Unbounded
	for _, start := range slices.Backward(l) {
		if start.ID == id {
			return end
		}
		end = start.First - 1
	}
	return 0
}

// AssignHistories sets the History of events, which are of the log of l.
func (l Lineage) AssignHistories(events []api.Event) {
	for index := range events {
		events[index].History = l.FindHistory(events[index].Position)
	}
}
