package indexedlog

import (
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/index"
)

// Lookup asks for the head of a stream and the presence of an event ID in it.
type Lookup = index.Lookup

// NewLookup returns an unanswered Lookup.
func (l *Log) NewLookup(stream, id string) Lookup {
	return index.NewLookup(stream, l.source.hashID(stream, api.CanonicalEventID(id)))
}

// LookUp is a shortcut for many calls of Head and FindEvent, as of position limit.
// It answers only what memory proves. Only the log's writer may call it.
func (l *Log) LookUp(lookups []Lookup, limit api.Position) {
	if limit != l.index.End() {
		return
	}
	for chunk := range slices.Chunk(lookups, index.MaxLookupCount) {
		l.index.LookUp(chunk)
	}
}
