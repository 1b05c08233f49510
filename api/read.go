package api

import "time"

// ReadStreamRequest selects one page of a stream.
type ReadStreamRequest struct {
	Stream string
	// From is the first version returned. If it is nil, a forward read starts at 0
	// and a backward read at the last version, as it does from any later version.
	From     *Version
	Backward bool
	// Limit is at most MaxPageEvents; 0 means DefaultPageEvents. A page is also
	// cut after MaxPageBytes or before an unreachable deleted event, so a short page does not imply the end.
	Limit int
	// Stale reads the node's committed prefix without contacting a majority.
	Stale bool
	// Wait blocks a forward read until version From exists, instead of
	// returning an empty page or CodeNotFound.
	Wait bool
	// MinPosition blocks until the stream's realm is readable up to this position.
	MinPosition Position
	// History is that of the page, event or append result from which From was derived.
	// If it is 0, the Go client supplies the one that it has seen.
	History HistoryID
	// OmitsPriority ends the stream at the mirror, without the priority events that are ahead of it. A node sets it; it is not sent.
	OmitsPriority bool
	// ReadsEarlyResults continues a build stream beyond the mirror, even with OmitsPriority. A node sets it; it is not sent.
	ReadsEarlyResults bool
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
	// History is the latest history of the stream's realm, in which the versions of the page are valid.
	// If From is beyond the end of a mirror, nothing is verified yet, so it is the History of the request, which may be 0.
	History HistoryID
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
	// History is that of the page from which After was taken. With Realm it may be that of an
	// event or an append result, and After may then be a position.
	History HistoryID
	// Token is that of a page, and takes the place of After and History. After must be 0 or the Cursor of that page.
	Token Token
	// TokenFormat is that of the result. A realm of format version 2 returns only full tokens.
	TokenFormat TokenFormat
	// Priority selects the priority streams of all origins, including the events that are ahead of their mirrors.
	// They are in order per origin. Such a replay has no cursors, and resumes only by Token.
	Priority bool
	// ReuseBuffers lets an iterator overwrite the events of a page, and their strings
	// and payloads, once the body of the loop has returned. A long replay is then faster.
	ReuseBuffers bool
}

// Filter restricts a replay. The zero value matches every event.
type Filter struct {
	// StreamPrefix includes the realm, which may be a pattern of path.Match, as in "site-*/inventory/".
	StreamPrefix string
	// Origins, unless it is empty, matches the events of any of these realms or patterns.
	Origins []string
	// Types matches any of the listed event types.
	Types []string
	// Since is inclusive and Until is exclusive. A zero time is unbounded.
	Since, Until time.Time
	// Strict selects nothing. It ends the replay with CodePermissionDenied at a matching event that its user cannot read,
	// instead of omitting that. Named consumers and groups set it.
	Strict bool
	// RequiredPrefixes select nothing, and are ignored with Strict. A replay omits the streams that its user cannot read,
	// but is refused with CodePermissionDenied if any of those starts with one of these prefixes. Only gRPC sends them.
	RequiredPrefixes []string
	// Grants has the stream prefixes that the user can read, of which none starts with another, or nil for all.
	// The node sets it; it is not sent.
	Grants []string
}

// EventPage is one page of a replay. A page may be empty although End is false.
type EventPage struct {
	Events []Event
	// Cursor is the next request's After.
	Cursor Cursor
	// History is the one in which Cursor is valid: of the replayed realm, or of the answering realm in the merged order.
	History HistoryID
	// Token resumes the replay after this page. A backward replay has none.
	Token Token
	// End is true if no further event matched at the time of the read.
	End bool
	// UnverifiedOrigins has the realms whose mirror lacks the last event that Token names of them. The replay
	// returns no event of such a realm until its mirror has reached that position, and fails then if the event is lost.
	UnverifiedOrigins []string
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
	// ReadsEarlyResults is as in ReadStreamRequest. Prefix must then include a whole realm.
	ReadsEarlyResults bool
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
