// Package retention defines what an application on the store's events, such as the build orchestrator, keeps when the
// store deletes a prefix of a log. The store never interprets the application's streams or state.
package retention

import (
	"math"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
)

// KeepAll is the count of kept events that keeps a whole stream.
const KeepAll api.Version = math.MaxInt64

// Policy governs the streams of each realm that start with its StreamPrefix.
type Policy interface {
	// StreamPrefix returns the prefix of the application's streams in realm.
	StreamPrefix(realm string) string
	// SplitSerial returns the series and number under which a checkpoint may omit stream, and the stream whose
	// existence shows that it is not omitted. The evaluation of appends depends on it, so its results must never change.
	SplitSerial(stream string) (anchor, series string, number uint64)
	// NewSelector starts the selection for one deletion from the own log.
	NewSelector(deletion Deletion) (Selector, error)
}

// Deletion describes the prefix of the own log that is about to be deleted.
type Deletion struct {
	Realm string
	// Format is the realm's format version. Every node that supports it must be able to decode the new state.
	Format format.Version
	// PreviousState is the result of Selector.EncodeState in the previous deletion, or empty.
	PreviousState []byte
	// ReadHead reports whether the prefix seals stream, and whether stream has later events.
	ReadHead func(stream string) (isSealed, hasLaterEvents bool, _ error)
}

// MirrorDeletion describes the prefix of the mirror of Origin that is about to be deleted.
type MirrorDeletion struct {
	Origin string
	// Floor is the last position of the prefix.
	Floor api.Position
	// ReadStream and VisitStreams read the mirror, also after Floor.
	ReadStream   func(api.ReadStreamRequest) (api.StreamPage, error)
	VisitStreams func(prefix string, visit func(stream string) error) error
}

// Counter selects the events that a checkpoint keeps of the application's streams in one log.
type Counter interface {
	// CountKeptEvents returns how many of the last deleted events of stream stay readable. Unless that is 0, so does its first event.
	CountKeptEvents(stream string) (api.Version, error)
}

// Selector selects what the application needs from one Deletion. It first receives, in order, the application's events
// after Position up to the end of the append in which the prefix ends.
type Selector interface {
	Counter
	// Position returns the last position that the state includes.
	Position() api.Position
	// ApplyEvent adds event to the state.
	ApplyEvent(event api.Event)
	// SelectMirrorEvents is called instead of the methods below, and of Counter, if the state includes the whole own log.
	SelectMirrorEvents(mirror MirrorDeletion) (Counter, error)
	// FindEndedSerial returns the series and number of Policy.SplitSerial if the checkpoint may omit stream, and otherwise an empty series.
	FindEndedSerial(stream string) (series string, number uint64, _ error)
	// EncodeState returns the state, which the store replicates as opaque bytes. It must contain its own version.
	EncodeState() ([]byte, error)
}
