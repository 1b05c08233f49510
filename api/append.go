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
	Events          []NewEvent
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
}

// AppendCallback receives the outcome of an asynchronous append exactly once:
// one result per StreamAppend, or an *Error. It must not block.
type AppendCallback func(results []AppendResult, err error)
