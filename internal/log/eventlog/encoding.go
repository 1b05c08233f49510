package eventlog

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/timeslice"
	"github.com/kolvana/realmlog/internal/event"
)

// MaxEncodedBytes bounds the size of one encoded block or fragment.
const MaxEncodedBytes = 4 << 20

// An encoded block starts with a checksum, blockMagic, the format version and
// its total length. Every format version keeps this prefix.
const (
	formatVersion = 1
	blockMagic    = "\xb1RL"
	magicOffset   = 4
	versionOffset = 7
	lengthOffset  = 8
	prefixBytes   = 12
)

// Header describes an encoded block or fragment.
type Header struct {
	// Previous is the mark before the first event, and End the mark of the last.
	Previous, End event.Mark
	// IsSealed is true for a whole block and false for a fragment: a part of a
	// block, encoded for transfer and never stored.
	IsSealed bool
	// Length is the size of the encoding in bytes.
	Length int

	sections []byte
}

// Encoding selects how a fragment is encoded. All have one format, and a sealed block is always Compressed.
type Encoding uint8

const (
	// Compressed is for fragments that cross a link or are kept.
	Compressed Encoding = iota
	// Plain copies each column as it is. For a live batch that takes a small part of the time, and about four times the bytes.
	Plain
)

func encodeBlock(buffer []byte, block *Block, header Header) []byte {
	return Compressed.encode(buffer, block, header)
}

// encode appends the encoding of the events of block that follow header.Previous.
func (e Encoding) encode(buffer []byte, block *Block, header Header) []byte {
	return e.encodeWithHint(buffer, block, header, hintNone)
}

func (e Encoding) encodeWithHint(buffer []byte, block *Block, header Header, dataHint textHint) []byte {
	start := len(buffer)
	buffer = append(buffer, make([]byte, prefixBytes)...)
	buffer = bincodec.AppendBool(event.AppendMark(event.AppendMark(buffer, header.Previous), header.End), header.IsSealed)
	buffer = encodeSections(buffer, block, int(header.Previous.Position-block.previous.Position), e == Plain && !header.IsSealed, dataHint)
	raw := buffer[start:]
	copy(raw[magicOffset:], blockMagic)
	raw[versionOffset] = formatVersion
	binary.LittleEndian.PutUint32(raw[lengthOffset:], uint32(len(raw)))
	binary.LittleEndian.PutUint32(raw, bincodec.Checksum(raw[magicOffset:]))
	return buffer
}

// ParseHeader verifies the checksum of the block or fragment at the start of
// data and returns its header. It fails with bincodec.ErrCorrupt or bincodec.ErrNewerFormat.
func ParseHeader(data []byte) (Header, error) { return parseStoredHeader(data, 0) }

// PeekLength returns how many bytes ParseHeader needs for the block of which data
// is a prefix, as far as that prefix tells. The result is at most MaxEncodedBytes.
func PeekLength(data []byte) int {
	if len(data) < prefixBytes {
		return prefixBytes
	}
	return min(max(int(binary.LittleEndian.Uint32(data[lengthOffset:])), prefixBytes), MaxEncodedBytes)
}

// toggleOffsetMask converts a block between its transferred form and the form
// stored at a file offset. With the offset in the checksum, a scan never
// accepts a block that is only the payload of an event in a damaged block.
func toggleOffsetMask(raw []byte, offset int64) {
	binary.LittleEndian.PutUint32(raw, binary.LittleEndian.Uint32(raw)^uint32(offset))
}

func parseStoredHeader(data []byte, offset int64) (Header, error) {
	if len(data) < prefixBytes || string(data[magicOffset:versionOffset]) != blockMagic {
		return Header{}, fmt.Errorf("%w: block prefix is missing", bincodec.ErrCorrupt)
	}
	length := int(binary.LittleEndian.Uint32(data[lengthOffset:]))
	if length < prefixBytes || length > min(len(data), MaxEncodedBytes) ||
		binary.LittleEndian.Uint32(data)^uint32(offset) != bincodec.Checksum(data[magicOffset:length]) {
		return Header{}, fmt.Errorf("%w: checksum mismatch in a block of %d bytes", bincodec.ErrCorrupt, length)
	}
	if version := data[versionOffset]; version > formatVersion {
		return Header{}, fmt.Errorf("%w: block version %d, supported %d", bincodec.ErrNewerFormat, version, formatVersion)
	}
	reader := bincodec.NewReader(data[prefixBytes:length])
	header := Header{Previous: event.ReadMark(reader), End: event.ReadMark(reader), IsSealed: reader.Bool(), Length: length}
	header.sections = reader.Raw(reader.Len())
	previous, end := header.Previous.Position, header.End.Position
	if reader.Err() != nil || end <= previous || end-previous > blockEvents || end > math.MaxInt64 {
		return Header{}, fmt.Errorf("%w: malformed header of block %v", bincodec.ErrCorrupt, header.Range())
	}
	return header, nil
}

// parseSingleHeader is ParseHeader for data that must have no trailing bytes.
func parseSingleHeader(raw []byte) (Header, error) {
	header, err := ParseHeader(raw)
	if err == nil && header.Length != len(raw) {
		err = fmt.Errorf("%w: block %v has %d trailing bytes", bincodec.ErrCorrupt, header.Range(), len(raw)-header.Length)
	}
	return header, err
}

// Range returns the positions of the encoded events.
func (h Header) Range() Range { return Range{First: h.Previous.Position + 1, Last: h.End.Position} }

// decodeInto replaces the content of block, reusing its memory.
func (h Header) decodeInto(block *Block, columns Columns) error {
	return h.decodeSelected(block, columns, nil)
}

// decodeSelected is decodeInto for some events. Their rows are adjacent, so block reports wrong positions.
func (h Header) decodeSelected(block *Block, columns Columns, selected *selection) error {
	block.previous, block.columns = h.Previous, columns|Headers
	if err := decodeSections(block, h.sections, int(h.End.Position-h.Previous.Position), selected); err != nil {
		return fmt.Errorf("%w: block %v: %w", bincodec.ErrCorrupt, h.Range(), err)
	}
	return nil
}

var scratchBlocks pool[Block]

// verifySealed checks that the events form exactly one block, hash to h.End and
// pass through known, a mark from h.Previous to h.End.
func (h Header) verifySealed(known event.Mark) error {
	block := scratchBlocks.get()
	defer scratchBlocks.put(block)
	if err := h.decodeInto(block, AllColumns); err != nil {
		return err
	}
	timeslice.Yield()
	defer timeslice.Yield()
	if !h.IsSealed || !block.isFullAt(block.Len()) || block.isFullAt(block.Len()-1) {
		return fmt.Errorf("%w: block %v does not end at a block boundary", bincodec.ErrCorrupt, h.Range())
	}
	if actual := block.computeMark(); actual != h.End {
		return fmt.Errorf("%w: events of block %v hash to %v, expected %v", bincodec.ErrCorrupt, h.Range(), actual, h.End)
	}
	return checkChain(block.slicePrefix(known.Position).computeMark(), known)
}
