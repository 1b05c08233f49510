// Package api defines the types, limits and errors that clients and nodes share.
package api

import (
	"encoding/binary"
	"strings"
	"time"
)

// Version numbers the events of one stream, from 0 and without gaps.
type Version int64

// Expected versions other than a number. NoStream is also the last version of
// a stream that has no events.
const (
	NoStream     Version = -1
	AnyVersion   Version = -2
	StreamExists Version = -3
)

// Position numbers the events of one realm, from 1 and without gaps.
type Position uint64

// Cursor is a point in a replay: a Position in the replay of one realm, and the
// count of events so far in the merged order. Cursor 0 precedes the first event.
// Each restore of the answering realm and each resolved fork adds a large random offset to the cursors
// of later events, so that one that follows a lost event gets CodeFailedPrecondition. A Token survives more.
type Cursor uint64

// NewEvent is an event to append.
type NewEvent struct {
	// ID is unique within the stream. A retry must reuse it.
	ID       string
	Type     string
	Data     []byte
	Metadata []byte
	// Binary marks Data as opaque bytes even if it is valid JSON.
	Binary bool
	// Seal closes the stream. Only the last event of a StreamAppend may set it.
	Seal bool
}

// Event is a stored event. Data and Metadata may share memory with a cache and
// must not be modified.
type Event struct {
	NewEvent
	// Stream is REALM/NAME.
	Stream   string
	Version  Version
	Position Position
	// History is the history of the event's realm in which it was written.
	History HistoryID
	// Cursor resumes the replay that returned this event. It is 0 in a stream read.
	Cursor Cursor
	// Time is the commit time in UTC. It never decreases within a realm.
	Time time.Time
	// EndsAppend is true for the last event of an atomic append.
	EndsAppend bool
}

// SplitStream returns the realm and the name of a REALM/NAME stream.
func SplitStream(stream string) (realm, name string) {
	realm, name, _ = strings.Cut(stream, "/")
	return realm, name
}

// CanonicalEventID returns the form in which event IDs are compared: a UUID in
// lower case, and any other ID unchanged.
func CanonicalEventID(id string) string {
	if len(id) != 36 {
		return id
	}
	// In a UUID, only upper-case letters lack bit 0x20. Testing each byte of a
	// random ID would mispredict a branch for most of them.
	const caseBits = 0x2020202020202020
	if caseBits&loadWord(id)&loadWord(id[8:])&loadWord(id[16:])&loadWord(id[24:])&loadWord(id[28:]) == caseBits {
		return id
	}
	for index := range len(id) {
		allowed := "0123456789abcdefABCDEF"
		if index == 8 || index == 13 || index == 18 || index == 23 {
			allowed = "-"
		}
		if strings.IndexByte(allowed, id[index]) < 0 {
			return id
		}
	}
	return strings.ToLower(id)
}

// loadWord returns the first 8 bytes of text.
func loadWord(text string) uint64 { return binary.LittleEndian.Uint64([]byte(text[:8])) }

// ConsumerStreamPrefix starts the NAME of each stream REALM/NAME that holds the cursor of a named consumer.
const ConsumerStreamPrefix = "consumer/"

// MQTTSessionPrefix starts the NAME of each stream REALM/NAME that holds the session of an MQTT client.
const MQTTSessionPrefix = "mqtt/session/"

// MetadataStreamSuffix follows the name of a stream in that of its KurrentDB metadata stream.
// So each prefix that selects a stream, as in a grant, also selects its metadata.
const MetadataStreamSuffix = "$$metadata"
