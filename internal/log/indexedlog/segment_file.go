package indexedlog

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sort"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/index"
)

const (
	segmentFileVersion = 1
	// The table of packedFileVersion lists groups instead of blocks.
	packedFileVersion = 2
	tableLengthBytes  = 4
	// maxTailBytes exceeds the block table of index.MaxRunEvents blocks.
	maxTailBytes = 128 << 20
)

// SegmentInfo is what a reader of a segment file must know in advance.
type SegmentInfo struct {
	Segment
	// Bytes is the size of the file. Its last TailBytes have the block table and the root of the index.
	Bytes, TailBytes int64
}

// SegmentOptions select the form of a segment file.
type SegmentOptions struct {
	HasIndex bool
	// IsPacked nearly halves the events' bytes, and costs microseconds per event to write and to read.
	IsPacked bool
	// RunStep, unless nil, runs the packing of each group and the building of the index. It may block.
	RunStep func(step func() error) error
}

func (o SegmentOptions) runStep(build func() ([]byte, error)) (result []byte, _ error) {
	if o.RunStep == nil {
		return build()
	}
	err := o.RunStep(func() (err error) {
		result, err = build()
		return err
	})
	return result, err
}

// WriteSegment writes the events at positions, which must start a block, as one immutable
// file: the encoded blocks, an optional index run, and a table of the blocks.
// With an index, positions has at most index.MaxRunEvents events.
func WriteSegment(writer io.Writer, log *eventlog.Log, positions eventlog.Range, options SegmentOptions) (info SegmentInfo, err error) {
	info.After, err = log.FindBlockBoundary(positions.First - 1)
	if err != nil {
		return info, err
	}
	if info.After.Position+1 != positions.First || positions.First > positions.Last {
		return info, fmt.Errorf("%w: positions %v are empty or do not start a block", eventlog.ErrOutOfRange, positions)
	}
	var blockTable []byte
	version := byte(segmentFileVersion)
	if options.IsPacked {
		version = packedFileVersion
		blockTable, err = info.writeGroups(writer, log, positions.Last, options)
	} else {
		blockTable, err = info.writeBlocks(writer, log, positions.Last)
	}
	if err != nil {
		return info, err
	}
	var run []byte
	if options.HasIndex {
		run, err = options.runStep(func() ([]byte, error) {
			return index.BuildRun(newIndexSource(log, Options{}, index.IDKey{}), positions.First, info.End)
		})
		if err != nil {
			return info, err
		}
	}
	table := bincodec.EncodeEnvelope(version, append(event.AppendMark(event.AppendMark(nil, info.After), info.End), blockTable...))
	table = binary.LittleEndian.AppendUint32(table, uint32(len(table)))
	info.Bytes += int64(len(run) + len(table))
	info.TailBytes = int64(min(len(run), index.ReadAheadBytes*65/64) + len(table))
	_, err = writer.Write(append(run, table...))
	return info, err
}

// writeBlocks writes the blocks from After to last, sets End and Bytes, and returns the event count and length of each block.
func (info *SegmentInfo) writeBlocks(writer io.Writer, log *eventlog.Log, last api.Position) (blockTable []byte, err error) {
	var buffer []byte
	for info.End = info.After; info.End.Position < last; {
		buffer, _, err = log.Export(buffer[:0], eventlog.Range{First: info.End.Position + 1, Last: last}, eventlog.MaxFetchBytes)
		if err != nil {
			return nil, err
		}
		for data := buffer; len(data) > 0; {
			header, err := eventlog.ParseHeader(data)
			if err != nil {
				return nil, err
			}
			blockTable = appendTableItem(blockTable, header.Range(), header.Length)
			info.End, data = header.End, data[header.Length:]
		}
		if _, err := writer.Write(buffer); err != nil {
			return nil, err
		}
		info.Bytes += int64(len(buffer))
	}
	return blockTable, nil
}

func appendTableItem(table []byte, positions eventlog.Range, byteCount int) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(table, uint64(positions.Last+1-positions.First)), uint64(byteCount))
}

// SegmentFile is the SegmentReader of a result of WriteSegment. It is safe for concurrent
// use, and keeps TailBytes and 16 bytes per block in memory. It reports damage as bincodec.ErrCorrupt.
type SegmentFile struct {
	info   SegmentInfo
	file   tailCache
	blocks []blockEnd
	// run is nil if the file has no index.
	run      *index.DetachedRun
	isPacked bool
	cache    groupCache
}

// blockEnd has the last position of a block and the offset that follows it.
type blockEnd struct {
	position api.Position
	offset   int64
}

// tailCache answers the reads that lie within tail, which starts at tailOffset, from memory.
type tailCache struct {
	io.ReaderAt
	tail       []byte
	tailOffset int64
}

func (c tailCache) ReadAt(buffer []byte, offset int64) (int, error) {
	if start := offset - c.tailOffset; start >= 0 && start+int64(len(buffer)) <= int64(len(c.tail)) {
		return copy(buffer, c.tail[start:]), nil
	}
	count, err := c.ReaderAt.ReadAt(buffer, offset)
	if count == len(buffer) {
		return count, nil // io.ReaderAt may return io.EOF with the last byte.
	}
	return count, err
}

// OpenSegment opens a segment file with one read.
func (r *Resources) OpenSegment(file io.ReaderAt, info SegmentInfo) (*SegmentFile, error) {
	if info.TailBytes < tableLengthBytes || info.TailBytes > min(info.Bytes, maxTailBytes) {
		return nil, fmt.Errorf("%w: segment %v has %d bytes and a tail of %d", bincodec.ErrCorrupt, info.Range(), info.Bytes, info.TailBytes)
	}
	s := &SegmentFile{info: info, file: tailCache{ReaderAt: file, tailOffset: info.Bytes - info.TailBytes}}
	tail := make([]byte, info.TailBytes)
	if _, err := s.file.ReadAt(tail, s.file.tailOffset); err != nil {
		return nil, err
	}
	s.file.tail = tail
	tableEnd := info.TailBytes - tableLengthBytes
	tableStart := max(0, computeTableStart(tail))
	runEnd := s.file.tailOffset + tableStart
	if err := s.decodeTable(tail[tableStart:tableEnd], runEnd); err != nil {
		return nil, fmt.Errorf("block table of segment %v: %w", info.Range(), err)
	}
	if runStart := s.blocks[len(s.blocks)-1].offset; runStart < runEnd {
		run, err := index.OpenDetachedRun(r.indexes, io.NewSectionReader(s.file, runStart, runEnd-runStart), info.Range().First, info.End)
		if err != nil {
			return nil, err
		}
		s.run = &run
	}
	return s, nil
}

// computeTableStart returns the offset of the block table in tail. It is negative if the stored length is damaged.
func computeTableStart(tail []byte) int64 {
	tableEnd := len(tail) - tableLengthBytes
	return int64(tableEnd) - int64(binary.LittleEndian.Uint32(tail[tableEnd:]))
}

// decodeTable sets blocks, whose first item is the start of the segment.
func (s *SegmentFile) decodeTable(data []byte, maxOffset int64) error {
	payload, err := bincodec.DecodeEnvelope(data, packedFileVersion)
	if err != nil {
		return err
	}
	s.isPacked = bincodec.EnvelopeVersion(data) == packedFileVersion
	reader := bincodec.NewReader(payload)
	stored := Segment{After: event.ReadMark(reader), End: event.ReadMark(reader)}
	end := blockEnd{position: stored.After.Position}
	s.blocks = []blockEnd{end}
	for reader.Len() > 0 {
		end.position += api.Position(reader.Uvarint())
		end.offset += int64(min(reader.Uvarint(), eventlog.MaxEncodedBytes))
		s.blocks = append(s.blocks, end)
	}
	if reader.Err() != nil || stored != s.info.Segment || end.position != stored.End.Position || end.offset > maxOffset {
		return fmt.Errorf("%w: the file has the events from %v to %v", bincodec.ErrCorrupt, stored.After, stored.End)
	}
	return nil
}

func (s *SegmentFile) searchBlocks(position api.Position) int {
	return sort.Search(len(s.blocks), func(blockIndex int) bool { return s.blocks[blockIndex].position >= position })
}

// FindOffset returns the offset that follows the block of position, which must be in the segment.
func (s *SegmentFile) FindOffset(position api.Position) int64 {
	return s.blocks[s.searchBlocks(position)].offset
}

// ReadBlocks implements SegmentReader with one read.
func (s *SegmentFile) ReadBlocks(buffer []byte, positions eventlog.Range, maxBytes int) ([]byte, error) {
	if positions.First <= s.info.After.Position || positions.First > min(positions.Last, s.info.End.Position) {
		return buffer, fmt.Errorf("%w: positions %v of segment %v", eventlog.ErrOutOfRange, positions, s.info.Range())
	}
	if s.isPacked {
		return s.readPackedBlocks(buffer, positions, maxBytes)
	}
	lastIndex := s.searchBlocks(positions.First)
	offset := s.blocks[lastIndex-1].offset
	for _, next := range s.blocks[lastIndex+1:] {
		if next.position > positions.Last || next.offset-offset > int64(maxBytes) {
			break
		}
		lastIndex++
	}
	byteCount := int(s.blocks[lastIndex].offset - offset)
	extended := slices.Grow(buffer, byteCount)[:len(buffer)+byteCount]
	if _, err := s.file.ReadAt(extended[len(buffer):], offset); err != nil {
		return buffer, err
	}
	if s.blocks[lastIndex].position > positions.Last {
		return eventlog.AppendPrefix(buffer, extended[len(buffer):], positions.Last)
	}
	return extended, nil
}

// QueryIndex implements SegmentReader.
func (s *SegmentFile) QueryIndex(request index.Request) (index.Response, error) {
	if s.run == nil {
		return index.Response{}, fmt.Errorf("segment %v has no index", s.info.Range())
	}
	return s.run.QueryIndex(request)
}

// Verify reads the whole file. It checks that the events produce the segment's chain hash, and the checksums of the index.
func (s *SegmentFile) Verify() (err error) {
	if computeTableStart(s.file.tail) < 0 {
		return fmt.Errorf("%w: the length of the block table of segment %v exceeds its tail", bincodec.ErrCorrupt, s.info.Range())
	}
	var buffer []byte
	end := s.info.After
	for end.Position < s.info.End.Position {
		buffer, err = s.ReadBlocks(buffer[:0], eventlog.Range{First: end.Position + 1, Last: s.info.End.Position}, eventlog.MaxFetchBytes)
		if err != nil {
			return err
		}
		end, err = eventlog.VerifyBlocks(buffer, end)
		if err != nil {
			return fmt.Errorf("%w: segment %v: %w", bincodec.ErrCorrupt, s.info.Range(), err)
		}
	}
	if end != s.info.End {
		return fmt.Errorf("%w: segment ends at %v, expected %v", bincodec.ErrCorrupt, end, s.info.End)
	}
	if s.run == nil {
		return nil
	}
	return s.run.Verify()
}
