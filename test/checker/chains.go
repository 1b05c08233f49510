package checker

import (
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
)

// A restore can lose acknowledged events, so the final log is no reference for every earlier answer.
// A run with restores therefore has another load. Its writers extend *chains*: streams in which each append
// expects one particular predecessor. Its readers keep what they receive, and discard some only after a refusal.

// ChainEventType is the type of every event of a chain.
const ChainEventType = "Chained"

// Restore is one replacement of all disks of a realm, or one promotion of its standby.
type Restore struct {
	Realm string        `json:"realm"`
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`
	// RequiredPosition is the highest position that the operator saw in the backup, or in an unfiltered copy that answered.
	RequiredPosition api.Position `json:"required_position"`
	// EndedHistory is set for a promotion, whose End is when the old data centre was fenced. Events of other histories must be kept.
	EndedHistory api.HistoryID `json:"ended_history,omitzero"`
	// IsOutdated is true if the backup is older than another restore of any realm, so that abandoned events can return.
	IsOutdated bool `json:"is_outdated,omitzero"`
}

// ReceivedEvent identifies an event. Position and History are 0 if the interface does not return them.
type ReceivedEvent struct {
	Stream   string        `json:"stream"`
	Version  api.Version   `json:"version"`
	ID       string        `json:"id"`
	Position api.Position  `json:"position,omitzero"`
	History  api.HistoryID `json:"history,omitzero"`
}

// SummarizeReceivedEvent returns the recorded form of event.
func SummarizeReceivedEvent(event *api.Event) ReceivedEvent {
	return ReceivedEvent{Stream: strings.Clone(event.Stream), Version: event.Version, ID: formatUniqueID(event.ID, event.Type, event.Time), Position: event.Position, History: event.History}
}

// formatUniqueID adds the commit time to the ID of an event outside the chains, because nodes give the same IDs to their records in each history.
func formatUniqueID(id, eventType string, commitTime time.Time) string {
	if eventType == ChainEventType {
		return strings.Clone(id)
	}
	return id + "@" + commitTime.UTC().Format(time.RFC3339Nano)
}

// ChainAppend is an append of Event with the version and history of Predecessor as its condition.
type ChainAppend struct {
	Client      string        `json:"client"`
	Call        time.Duration `json:"call"`
	Return      time.Duration `json:"return"`
	Predecessor ReceivedEvent `json:"predecessor"`
	Event       ReceivedEvent `json:"event"`
	Error       *api.Error    `json:"error,omitzero"`
}

// Reader describes a client that follows one selection during the whole run.
type Reader struct {
	Interface string `json:"interface"`
	// Realm answers the reads.
	Realm string `json:"realm"`
	// Origin is empty for the merged order.
	Origin string `json:"origin,omitzero"`
	// IsFiltered is true if the reader selects only ChainEventType.
	IsFiltered bool `json:"is_filtered,omitzero"`
	// Chains are the streams that the reader must finally have whole. It must receive no other chain.
	Chains []string `json:"chains"`
	// IsExact is true if it may be refused only once it has received a lost event.
	IsExact bool `json:"is_exact,omitzero"`
	// IsGroup is true if it may receive events again, and continues after a refusal with tokens that it does not see.
	IsGroup bool `json:"is_group,omitzero"`
}

// ReaderStep has events that a reader received, or a refusal and the reader's reaction.
type ReaderStep struct {
	// Reader is an index of Manifest.Readers.
	Reader int             `json:"reader"`
	Return time.Duration   `json:"return"`
	Events []ReceivedEvent `json:"events,omitzero"`
	Error  *api.Error      `json:"error,omitzero"`
	// KeptCount, if set, is the count of events after which the reader continues. It has discarded the later ones.
	KeptCount *int `json:"kept_count,omitzero"`
	// LastSaved, if set, is the event after which a named consumer continues. It discards the later ones only if ConfirmsRestore.
	LastSaved       *ReceivedEvent `json:"last_saved,omitzero"`
	ConfirmsRestore bool           `json:"confirms_restore,omitzero"`
}

// CopiedOutput has the final outputs of a partition whose job copies its input, and of that input.
type CopiedOutput struct {
	Partition   string `json:"partition"`
	Output      string `json:"output"`
	InputOutput string `json:"input_output"`
}
