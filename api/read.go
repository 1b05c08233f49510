package api

import "time"

// Generation identifies one history of a mirrored realm. It starts at 0 and rises
// with each resolved fork, after which a position or version can belong to another
// event. It is always 0 for the local realm and the merged order.
//
// A request with an earlier generation gets CodeFailedPrecondition, unless it reads
// forward and everything before its start is in the prefix that both histories share.
// So does a forward request without a generation that follows a replaced event.
type Generation uint64

// FoundingID is the random ID that `realmlog init` or `realmlog restore` gave the realm
// that answers a read. Positions, versions, cursors and generations can belong to other
// events after either command, so a request with another ID gets CodeFailedPrecondition.
type FoundingID string

// CurrentFounding in a request says that its start is a version or position of
// the current history, as from an append, although another history may have had it too.
const CurrentFounding FoundingID = "current"

// ReadStreamRequest selects one page of a stream.
type ReadStreamRequest struct {
	Stream string
	// From is the first version returned. If it is nil, a forward read starts at 0
	// and a backward read at the last version, as it does from any later version.
	From     *Version
	Backward bool
	// Limit is at most MaxPageEvents; 0 means DefaultPageEvents. A page is also
	// cut after MaxPageBytes, so a short page does not imply the end.
	Limit int
	// Stale reads the node's committed prefix without contacting a majority.
	Stale bool
	// Wait blocks a forward read until version From exists, instead of
	// returning an empty page or CodeNotFound.
	Wait bool
	// MinPosition blocks until the stream's realm is readable up to this position.
	MinPosition Position
	// Generation is that of the page from which From was derived. It is optional.
	Generation *Generation
	// FoundingID is that of the same page, or CurrentFounding. It is optional.
	FoundingID *FoundingID
}

// ResolveFrom returns From, or its default for the direction of the read.
func (r *ReadStreamRequest) ResolveFrom() Version {
	switch {
	case r.From != nil:
		return *r.From
	case r.Backward:
		return StreamEnd
	}
	return 0
}

// StreamEnd is a version past the end of every stream.
const StreamEnd Version = 1<<63 - 1

// StreamPage is one page of a stream.
type StreamPage struct {
	Events      []Event
	LastVersion Version
	Sealed      bool
	// Generation is the next request's Generation.
	Generation Generation
	// FoundingID is the next request's FoundingID.
	FoundingID FoundingID
	// Mirror says how current the page is. It is nil for the local realm.
	Mirror *MirrorStatus
}

// ReadEventsRequest selects one page of a replay.
type ReadEventsRequest struct {
	// Realm is the origin to replay by position; empty means the merged order.
	Realm string
	After Cursor
	// Backward returns the events with a cursor below After, newest first.
	// After 0 then starts at the head.
	Backward bool
	// Limit is as in ReadStreamRequest.
	Limit  int
	Filter Filter
	// Stale is as in ReadStreamRequest.
	Stale bool
	// Wait blocks a forward read until the page has an event or its Cursor exceeds After.
	Wait bool
	// MinPosition blocks until Realm is readable up to this position.
	MinPosition Position
	// Generation is that of the page from which After was taken. It is optional.
	Generation *Generation
	// FoundingID is that of the same page, or CurrentFounding. It is optional.
	FoundingID *FoundingID
}

// Filter restricts a replay. The zero value matches every event.
type Filter struct {
	// StreamPrefix includes the realm.
	StreamPrefix string
	// Types matches any of the listed event types.
	Types []string
	// Since is inclusive and Until is exclusive. A zero time is unbounded.
	Since, Until time.Time
}

// EventPage is one page of a replay. A page may be empty although End is false.
type EventPage struct {
	Events []Event
	// Cursor is the next request's After.
	Cursor Cursor
	// Generation is the next request's Generation.
	Generation Generation
	// FoundingID is the next request's FoundingID.
	FoundingID FoundingID
	// End is true if no further event matched at the time of the read.
	End bool
	// Mirror is set in the replay of one remote realm.
	Mirror *MirrorStatus
}

// ListStreamsRequest selects one page of stream names, in byte order.
type ListStreamsRequest struct {
	// Prefix includes the realm; empty lists all readable realms.
	Prefix string
	// After is the last name of the previous page.
	After string
	Limit int
	Stale bool
}

// StreamInfo describes the end of a stream.
type StreamInfo struct {
	Stream      string  `json:"stream"`
	LastVersion Version `json:"last_version"`
	Sealed      bool    `json:"sealed"`
}

// StreamList is one page of streams.
type StreamList struct {
	Streams []StreamInfo `json:"streams"`
	End     bool         `json:"end"`
}
