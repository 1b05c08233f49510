package archive

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// tableBlockBytes is the size of a block of a stream table before compression.
const tableBlockBytes = 64 << 10

// table describes a stream table, which says in which segments from after to last each stream has events.
// The object has compressed blocks of records, sorted by stream, and then the list of those blocks.
// Tables are derived: without one, a reader asks each segment.
type table struct {
	key         string
	after, last api.Position
	// segmentBytes is the size of the segments, and tailBytes that of the list of blocks.
	bytes, tailBytes, segmentBytes int64
}

func appendTable(buffer []byte, t table) []byte {
	return appendNumbers(bincodec.AppendBytes(buffer, t.key), int64(t.after), int64(t.last), t.bytes, t.tailBytes, t.segmentBytes)
}

func readTable(reader *bincodec.Reader) table {
	return table{key: reader.Text(), after: readPosition(reader), last: readPosition(reader), bytes: reader.Varint(), tailBytes: reader.Varint(), segmentBytes: reader.Varint()}
}

func readPosition(reader *bincodec.Reader) api.Position { return api.Position(reader.Varint()) }

// streamExtent is a run of segments that each have an event of a stream.
type streamExtent struct {
	after, last  api.Position
	firstVersion api.Version
}

type streamRecord struct {
	stream        string
	firstPosition api.Position
	extents       []streamExtent
}

// extend adds the extents of later.
func (r *streamRecord) extend(later streamRecord) {
	if last := &r.extents[len(r.extents)-1]; last.last == later.extents[0].after {
		last.last, later.extents = later.extents[0].last, later.extents[1:]
	}
	r.extents = append(r.extents, later.extents...)
}

type tableBlock struct {
	lastStream        string
	offset, byteCount int64
}

// The options are valid.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(2*tableBlockBytes))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxTableBytes))
		return decoder
	})
)

// tableEncoder takes records in the order of their streams.
type tableEncoder struct {
	data, pending []byte
	lastStream    string
	blocks        []tableBlock
}

func (e *tableEncoder) addRecord(record streamRecord) {
	e.pending = appendNumbers(bincodec.AppendBytes(e.pending, record.stream), int64(record.firstPosition), int64(len(record.extents)))
	var end api.Position
	for _, extent := range record.extents {
		e.pending = appendNumbers(e.pending, int64(extent.after-end), int64(extent.last-extent.after), int64(extent.firstVersion))
		end = extent.last
	}
	e.lastStream = record.stream
	if len(e.pending) >= tableBlockBytes {
		e.finishBlock()
	}
}

func (e *tableEncoder) finishBlock() {
	offset := len(e.data)
	e.data = getEncoder().EncodeAll(e.pending, e.data)
	e.blocks = append(e.blocks, tableBlock{lastStream: strings.Clone(e.lastStream), offset: int64(offset), byteCount: int64(len(e.data) - offset)})
	e.pending = e.pending[:0]
}

// finishTable returns the content of the object, and sets the sizes in described.
func (e *tableEncoder) finishTable(described *table) []byte {
	if len(e.pending) > 0 {
		e.finishBlock()
	}
	var payload []byte
	for _, block := range e.blocks {
		payload = appendNumbers(bincodec.AppendBytes(payload, block.lastStream), block.offset, block.byteCount)
	}
	tail := bincodec.EncodeEnvelope(formatVersion, payload)
	described.bytes, described.tailBytes = int64(len(e.data)+len(tail)), int64(len(tail))
	return append(e.data, tail...)
}

func decodeTableTail(data []byte) ([]tableBlock, error) {
	return decodeEnvelope(data, func(reader *bincodec.Reader) (blocks []tableBlock) {
		for reader.Len() > 0 {
			blocks = append(blocks, tableBlock{lastStream: reader.Text(), offset: reader.Varint(), byteCount: reader.Varint()})
		}
		return blocks
	})
}

func decodeTableBlock(compressed []byte) (records []streamRecord, _ error) {
	data, err := getDecoder().DecodeAll(compressed, nil)
	reader := bincodec.NewReader(data)
	for err == nil && reader.Len() > 0 {
		record := streamRecord{stream: reader.SharedText(), firstPosition: readPosition(reader)}
		var extent streamExtent
		for count := reader.Varint(); count > 0 && reader.Err() == nil; count-- {
			extent.after = extent.last + readPosition(reader)
			extent.last, extent.firstVersion = extent.after+readPosition(reader), api.Version(reader.Varint())
			record.extents = append(record.extents, extent)
		}
		records, err = append(records, record), reader.Err()
	}
	if err != nil || len(records) == 0 {
		return nil, fmt.Errorf("%w: unreadable block of a stream table", bincodec.ErrCorrupt)
	}
	return records, nil
}

// buildTable returns the table of one segment of log.
func buildTable(log *eventlog.Log, segment Entry, runStep func(func() error) error) (table, []byte, error) {
	built := table{after: segment.After.Position, last: segment.End.Position, segmentBytes: segment.Bytes}
	records, next := map[string]streamRecord{}, built.after+1
	addBlock := func(block *eventlog.Block) {
		for row := range block.Len() {
			if _, isKnown := records[block.Stream(row)]; !isKnown {
				stream, extent := strings.Clone(block.Stream(row)), streamExtent{after: built.after, last: built.last, firstVersion: block.Version(row)}
				records[stream] = streamRecord{stream: stream, firstPosition: next, extents: []streamExtent{extent}}
			}
			next++
		}
	}
	for next <= built.last {
		if err := runStep(func() error { return log.VisitBlock(next, eventlog.Headers, addBlock) }); err != nil {
			return built, nil, err
		}
	}
	var encoder tableEncoder
	for _, stream := range slices.Sorted(maps.Keys(records)) {
		encoder.addRecord(records[stream])
	}
	data := encoder.finishTable(&built)
	return built, data, nil
}

// tableScanner decodes a whole table, one block at a time.
type tableScanner struct {
	data    []byte
	blocks  []tableBlock
	records []streamRecord
	err     error
}

func newTableScanner(scanned table, data []byte) *tableScanner {
	if int64(len(data)) != scanned.bytes {
		return &tableScanner{err: fmt.Errorf("%w: stream table has %d bytes, expected %d", bincodec.ErrCorrupt, len(data), scanned.bytes)}
	}
	blocks, err := decodeTableTail(data[scanned.bytes-scanned.tailBytes:])
	return &tableScanner{data: data, blocks: blocks, err: err}
}

// hasRecord reports whether records has one, after it has decoded the next block if necessary.
func (s *tableScanner) hasRecord() bool {
	if len(s.records) == 0 && len(s.blocks) > 0 && s.err == nil {
		s.records, s.err = decodeTableBlock(s.data[s.blocks[0].offset:][:s.blocks[0].byteCount])
		s.blocks = s.blocks[1:]
	}
	return len(s.records) > 0
}

func (s *tableScanner) takeRecord() streamRecord {
	record := s.records[0]
	s.records = s.records[1:]
	return record
}

// mergeBlock adds about one block of the records of two consecutive tables, and reports whether both have ended.
func (e *tableEncoder) mergeBlock(earlier, later *tableScanner) (isDone bool) {
	for blockCount := len(e.blocks); len(e.blocks) == blockCount; {
		switch hasEarlier, hasLater := earlier.hasRecord(), later.hasRecord(); {
		case !hasEarlier && !hasLater:
			return true
		case !hasLater || hasEarlier && earlier.records[0].stream < later.records[0].stream:
			e.addRecord(earlier.takeRecord())
		case !hasEarlier || later.records[0].stream < earlier.records[0].stream:
			e.addRecord(later.takeRecord())
		default:
			record := earlier.takeRecord()
			record.extend(later.takeRecord())
			e.addRecord(record)
		}
	}
	return false
}
