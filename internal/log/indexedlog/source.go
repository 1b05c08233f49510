package indexedlog

import (
	"sync"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/timeslice"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/index"
)

// indexSource implements index.Source.
type indexSource struct {
	*eventlog.Log
	columns eventlog.Columns
	hashID  func(stream, canonicalID string) uint64
}

func newIndexSource(events *eventlog.Log, options Options, idKey index.IDKey) *indexSource {
	source := &indexSource{Log: events, columns: eventlog.Headers, hashID: options.hashID}
	if options.IndexIDs {
		source.columns |= eventlog.IDs
	}
	if source.hashID == nil {
		source.hashID = idKey.HashID
	}
	return source
}

// clipName protects the index from an invalid event in another realm's log.
func clipName(name string) string { return name[:min(len(name), index.MaxNameBytes)] }

func (s *indexSource) appendEntry(entries []index.Entry, stream, eventType, id string, head Head) []index.Entry {
	entries = append(entries, index.Entry{Stream: clipName(stream), Type: clipName(eventType), Head: head})
	if s.columns&eventlog.IDs != 0 {
		entries[len(entries)-1].IDHash = s.hashID(stream, api.CanonicalEventID(id))
	}
	return entries
}

var entryPool = sync.Pool{New: func() any { return new([]index.Entry) }}

// useEntryBuffer lends an empty buffer to use, which returns it with what it has appended.
func useEntryBuffer(use func([]index.Entry) []index.Entry) {
	buffer := entryPool.Get().(*[]index.Entry)
	*buffer = use((*buffer)[:0])
	clear(*buffer)
	entryPool.Put(buffer)
}

func (s *indexSource) VisitEntries(first api.Position, visit func([]index.Entry)) error {
	return s.VisitBlock(first, s.columns, func(block *eventlog.Block) {
		useEntryBuffer(func(entries []index.Entry) []index.Entry {
			for row := int(first - block.First()); row < block.Len(); row++ {
				entries = s.appendEntry(entries, block.Stream(row), block.Type(row), block.ID(row), Head{Version: block.Version(row), Sealed: block.Seal(row)})
			}
			visit(entries)
			if len(entries) == block.Len() {
				timeslice.Yield()
			}
			return entries
		})
	})
}
