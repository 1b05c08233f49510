package archive

import (
	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/index"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
)

// blockTableFactor is the memory of an open segment file per byte of its tail, at most.
const blockTableFactor = 2

// Locator is the indexedlog.Locator and the index.Directory of one archived log.
type Locator struct {
	reader *Reader
	log    Log
}

// OpenLog returns the Locator of log. It does no I/O.
func (r *Reader) OpenLog(log Log) Locator { return Locator{reader: r, log: log} }

// End implements indexedlog.Locator.
func (l Locator) End() api.Position { return l.log.End().Position }

// Locate implements indexedlog.Locator. A piece has no index.
func (l Locator) Locate(position api.Position) (eventlog.Range, indexedlog.SegmentReader, error) {
	if position <= l.log.Catalog.End.Position {
		segment, err := l.reader.findUsedSegment(l.log.Catalog, position)
		return segment.used.Range(), segmentReader{Locator: l, entry: segment.Entry}, err
	}
	entry, err := l.findEntry(position)
	return entry.Range(), segmentReader{Locator: l, entry: entry}, err
}

func (l Locator) findEntry(position api.Position) (Entry, error) {
	if position <= l.log.Catalog.End.Position {
		return l.reader.FindSegment(l.log.Catalog, position)
	}
	// The last piece with position has its whole block.
	found, err := Entry{}, eventlog.ErrOutOfRange
	for _, piece := range l.log.pieces {
		if piece.After.Position < position && position <= piece.End.Position {
			found, err = piece, nil
		}
	}
	return found, err
}

// segmentReader implements indexedlog.SegmentReader.
type segmentReader struct {
	Locator
	entry Entry
}

func (r *Reader) openSegment(entry Entry) (*indexedlog.SegmentFile, error) {
	return loadCached(r, cacheKey{object: entry.Key, offset: entry.offset}, func() (*indexedlog.SegmentFile, int64, error) {
		file, err := r.resources.OpenSegment(objectFile{reader: r, entry: entry}, entry.SegmentInfo)
		return file, blockTableFactor * entry.TailBytes, err
	})
}

func (s segmentReader) ReadBlocks(buffer []byte, positions eventlog.Range, maxBytes int) ([]byte, error) {
	file, err := s.reader.openSegment(s.entry)
	extended := buffer
	if err == nil {
		extended, err = file.ReadBlocks(buffer, positions, maxBytes)
	}
	var header eventlog.Header
	for data := extended[len(buffer):]; err == nil && len(data) > 0; data = data[header.Length:] {
		header, err = eventlog.ParseHeader(data)
	}
	if err != nil {
		return buffer, s.reader.evictAfterError(s.entry.Key, err)
	}
	if byteCount := len(extended) - len(buffer); byteCount > header.Length && s.reader.readAheadSlots != nil {
		s.readAhead(s.entry, file.FindOffset(header.End.Position), s.reader.chooseChunkCount(s.entry, byteCount))
	}
	return extended, nil
}

func (s segmentReader) QueryIndex(request index.Request) (response index.Response, _ error) {
	file, err := s.reader.openSegment(s.entry)
	if err == nil {
		response, err = file.QueryIndex(request)
	}
	return response, s.reader.evictAfterError(s.entry.Key, err)
}
