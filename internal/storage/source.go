package storage

import (
	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/storage/eventlog"
	"github.com/kolvana/realmlog/internal/storage/index"
)

// indexSource implements index.Source.
type indexSource struct {
	*eventlog.Log
	columns eventlog.Columns
	hashID  func(stream, canonicalID string) uint64
}

func newIndexSource(events *eventlog.Log, options Options) *indexSource {
	source := &indexSource{Log: events, columns: eventlog.Headers, hashID: options.hashID}
	if options.IndexIDs {
		source.columns |= eventlog.IDs
	}
	if source.hashID == nil {
		source.hashID = index.HashID
	}
	return source
}

// clipName protects the index from an invalid event in another realm's log.
func clipName(name string) string { return name[:min(len(name), index.MaxNameBytes)] }

func (s *indexSource) appendEntry(entries []index.Entry, event *api.Event) []index.Entry {
	entry := index.Entry{Stream: clipName(event.Stream), Type: clipName(event.Type), Head: Head{Version: event.Version, Sealed: event.Seal}}
	if s.columns&eventlog.IDs != 0 {
		entry.IDHash = s.hashID(event.Stream, api.CanonicalEventID(event.ID))
	}
	return append(entries, entry)
}

func (s *indexSource) ReadEntries(first api.Position, entries []index.Entry) ([]index.Entry, error) {
	block, err := s.ReadBlock(first, s.columns)
	if err != nil {
		return nil, err
	}
	for eventIndex := int(first - block.First()); eventIndex < block.Len(); eventIndex++ {
		event := block.Event(eventIndex)
		entries = s.appendEntry(entries, &event)
	}
	return entries, nil
}
