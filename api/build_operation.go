package api

import (
	"strings"
	"time"
)

// MaxOperationRealms bounds the realms of an Operation, whose requests are one atomic append.
const MaxOperationRealms = 4_500

// MaxOperationIDBytes bounds the ID of an Operation. The ID of each of its requests is that, a colon and an index.
const MaxOperationIDBytes = MaxBuildIDBytes - 5

// realmPatternCharacters start a wildcard or a range in the realm of a partition.
const realmPatternCharacters = "*?[{"

// SplitRealmPattern reports whether the realm of partitions is a pattern such as site-* or a range such as site-{01..40}.
// If it is, every realm that it names starts with prefix.
func SplitRealmPattern(partitions string) (prefix string, isPattern bool) {
	realm, _ := SplitStream(partitions)
	if index := strings.IndexAny(realm, realmPatternCharacters); index >= 0 {
		return realm[:index], true
	}
	return "", false
}

// OperationState is the progress of an Operation, or of its request for one realm.
type OperationState string

// Operation states.
const (
	// OperationPending has not reached its realm, which may be cut off.
	OperationPending   OperationState = "pending"
	OperationRunning   OperationState = "running"
	OperationSucceeded OperationState = "succeeded"
	// OperationFailed includes a want that has expired.
	OperationFailed   OperationState = "failed"
	OperationCanceled OperationState = "canceled"
	// OperationUnknown is for a realm whose records cannot be read now, or have been deleted.
	OperationUnknown OperationState = "unknown"
)

// OperationProgress counts the realms of an Operation by their state.
type OperationProgress struct {
	RealmCount     int `json:"realm_count"`
	PendingCount   int `json:"pending_count"`
	RunningCount   int `json:"running_count"`
	SucceededCount int `json:"succeeded_count"`
	FailedCount    int `json:"failed_count"`
	CanceledCount  int `json:"canceled_count"`
	UnknownCount   int `json:"unknown_count"`
}

// Operation is a want, backfill or taint whose partitions start with a realm pattern. It consists of one
// ordinary request for each other realm that matched at its creation and was not retired.
type Operation struct {
	ID    string `json:"id"`
	Realm string `json:"realm"`
	// Kind is "want", "backfill" or "taint".
	Kind      string    `json:"kind"`
	Partition string    `json:"partition"`
	CreatedAt time.Time `json:"created_at"`
	// State, Progress, EndedAt and Requests are not set in a list. State is pending or running until every request has ended.
	State    OperationState     `json:"state,omitempty"`
	Progress *OperationProgress `json:"progress,omitempty"`
	EndedAt  time.Time          `json:"ended_at,omitzero"`
	// Requests is one page, in the order of the realms' names.
	Requests []OperationRequest `json:"requests,omitempty"`
	Next     string             `json:"next,omitempty"`
}

// OperationRequest is the want, backfill or taint of an Operation for one realm.
type OperationRequest struct {
	Realm string `json:"realm"`
	// ID is empty if the realm cannot receive requests.
	ID      string         `json:"id,omitempty"`
	State   OperationState `json:"state"`
	Message string         `json:"message,omitempty"`
	// TotalCount and the next three count the partitions of a backfill.
	TotalCount     int `json:"total_count,omitempty"`
	SatisfiedCount int `json:"satisfied_count,omitempty"`
	FailedCount    int `json:"failed_count,omitempty"`
	ActiveCount    int `json:"active_count,omitempty"`
	// Stale and Unconfirmed are those of a want.
	Stale       bool      `json:"stale,omitempty"`
	Unconfirmed bool      `json:"unconfirmed,omitempty"`
	EndedAt     time.Time `json:"ended_at,omitzero"`
}

// GetOperationRequest selects an Operation and one page of its requests.
type GetOperationRequest struct {
	ID    string         `json:"id"`
	State OperationState `json:"state,omitempty"`
	// After is the Next of the previous page.
	After string `json:"after,omitempty"`
	Limit int    `json:"limit,omitempty"`
}

// OperationList is one page of operations, newest first.
type OperationList struct {
	Operations []Operation `json:"operations"`
	Next       string      `json:"next,omitempty"`
}
