package api

// StreamAppend is the part of an append that concerns one stream. Without
// Events it is a condition only.
type StreamAppend struct {
	Stream string
	// ExpectedVersion is the stream's last version, NoStream, StreamExists or AnyVersion.
	ExpectedVersion Version
	// ExpectedHistory is the History of the page, event or result from which a numeric
	// ExpectedVersion was taken. If it is 0, the Go client supplies the one that it has seen.
	ExpectedHistory HistoryID
	// SkipDuplicates stores the new Events and skips those that are stored, in any order, instead of refusing
	// the append. It requires AnyVersion. An ID with a different type, data or seal is still a conflict.
	SkipDuplicates bool
	Events         []NewEvent
}

// HasSkippingPart reports whether a part of appends has events and SkipDuplicates.
func HasSkippingPart(appends []StreamAppend) bool {
	for index := range appends {
		if appends[index].SkipDuplicates && len(appends[index].Events) > 0 {
			return true
		}
	}
	return false
}

// ParseOnDuplicate returns SkipDuplicates for a value of on_duplicate.
func ParseOnDuplicate(text string) (skipsDuplicates bool, _ error) {
	if text != "skip" && text != "refuse" {
		return false, Errorf(CodeInvalidArgument, `on_duplicate %.80q must be "skip" or "refuse"`, text)
	}
	return text == "skip", nil
}

// AppendResult is the outcome for one StreamAppend. For a condition,
// FirstVersion and LastVersion are the stream's last version and Position is 0.
type AppendResult struct {
	Stream       string  `json:"stream"`
	FirstVersion Version `json:"first_version"`
	LastVersion  Version `json:"last_version"`
	// Position is that of the event with LastVersion.
	Position Position `json:"position"`
	// History is the owner's latest history, in which these versions and Position are valid.
	History HistoryID `json:"history,omitempty"`
	// Duplicate is true if an earlier attempt stored the events.
	Duplicate bool `json:"duplicate"`
	// Events is parallel to the events of a part with SkipDuplicates, and otherwise nil. FirstVersion and
	// LastVersion are then their lowest and highest version, and Duplicate is true if all were skipped.
	Events []EventResult `json:"events,omitempty"`
}

// EventResult is the outcome for one event of a StreamAppend with SkipDuplicates.
type EventResult struct {
	Version Version `json:"version"`
	// Duplicate is true if the event was skipped.
	Duplicate bool `json:"duplicate"`
}

// AppendCallback receives the outcome of an asynchronous append exactly once:
// one result per StreamAppend, or an *Error. It must not block.
type AppendCallback func(results []AppendResult, err error)
