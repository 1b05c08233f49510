package eventlog

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/timeslice"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/columnar"
)

// A packed block is a block or fragment in the encoding of package columnar. It has
// its event count and these flags in one number, its end hash, and the columnar batch.
const (
	packedIsSealed = 1 << iota
	// packedStartsModel marks a block that does not depend on earlier ones.
	packedStartsModel
	packedCountUnit
)

// fragmentHashBytes is the part of the end hash that a packed fragment has. The receiver
// computes all of it, and 32 bytes would be a tenth of a live batch.
const fragmentHashBytes = 8

func (h Header) slicePackedHash() []byte {
	if h.IsSealed {
		return h.End.Hash[:]
	}
	return h.End.Hash[:fragmentHashBytes]
}

const (
	// maxSkippedBlocks bounds the blocks that a Packer does not try after one that has hardly shrunk.
	maxSkippedBlocks = 63
	// learningBlocks may shrink little because the model is new.
	learningBlocks = 4
)

type packScratch struct {
	events [blockEvents]api.Event
	arena  []byte
}

var packScratches pool[packScratch]

func (s *packScratch) release(eventCount int) {
	clear(s.events[:eventCount])
	packScratches.put(s)
}

// Packer packs blocks for one Unpacker, which must get all that were packed, in order. They
// need not be consecutive. The zero value is ready. It is not safe for concurrent use.
type Packer struct {
	encoder *columnar.Encoder
	// poorBlockCount counts the consecutive blocks that have hardly shrunk. nextSkipCount doubles with each.
	poorBlockCount, skipCount, nextSkipCount int
}

// Pack appends the packed form of the block of header to buffer, if that is smaller than the block.
func (p *Packer) Pack(buffer []byte, header Header) (_ []byte, isPacked bool, err error) {
	// A small fragment gains even if whole blocks do not, because of its header and its templates.
	if p.skipCount > 0 && header.IsSealed {
		p.skipCount--
		return buffer, false, nil
	}
	scratch, count := packScratches.get(), int(header.End.Position-header.Previous.Position)
	defer scratch.release(count)
	scratch.arena, err = header.DecodeEvents(scratch.events[:count], scratch.arena[:0])
	if err != nil {
		return buffer, false, err
	}
	flags := selectFlag(header.IsSealed, packedIsSealed) | selectFlag(p.encoder == nil, packedStartsModel)
	if p.encoder == nil {
		p.encoder = new(columnar.Encoder)
	}
	packed := binary.AppendUvarint(buffer, uint64(count*packedCountUnit)|uint64(flags))
	packed = p.encoder.Encode(append(packed, header.slicePackedHash()...), scratch.events[:count])
	if len(packed)-len(buffer) >= header.Length {
		p.encoder = nil
		p.skipBlocks()
		return buffer, false, nil
	}
	p.recordSaving(len(packed)-len(buffer), header.Length)
	return packed, true, nil
}

// recordSaving skips blocks once packing has saved too little to be worth its time.
func (p *Packer) recordSaving(packedBytes, storedBytes int) {
	p.poorBlockCount++
	if packedBytes <= storedBytes*7/8 {
		p.poorBlockCount, p.nextSkipCount = 0, 0
	} else if p.poorBlockCount > learningBlocks {
		p.skipBlocks()
	}
}

func (p *Packer) skipBlocks() {
	p.skipCount, p.nextSkipCount = p.nextSkipCount, min(2*p.nextSkipCount+1, maxSkippedBlocks)
}

// IsPackedBlockSealed reports whether the non-empty result of Pack is a sealed block.
func IsPackedBlockSealed(packed []byte) bool { return packed[0]&packedIsSealed != 0 }

// Unpacker reverses a Packer. The zero value is ready. It is not safe for concurrent use.
type Unpacker struct{ decoder *columnar.Decoder }

// Tail returns the events after the last full block.
func (l *Log) Tail() *Block { return &l.state.Load().tail }

// Unpack appends to buffer the block or fragment that follows tail and was packed as data. It verifies the chain hash.
func (u *Unpacker) Unpack(buffer, data []byte, tail *Block) ([]byte, error) {
	reader := bincodec.NewReader(data)
	prefix := reader.Uvarint()
	count, header := prefix/packedCountUnit, Header{IsSealed: prefix&packedIsSealed != 0}
	expectedHash := reader.Raw(len(header.slicePackedHash()))
	if prefix&packedStartsModel != 0 {
		u.decoder = new(columnar.Decoder)
	}
	if reader.Err() != nil || count == 0 || count > blockEvents || u.decoder == nil {
		return buffer, fmt.Errorf("%w: malformed header of the packed block after position %d", bincodec.ErrCorrupt, tail.Last())
	}
	block := scratchBlocks.get()
	defer scratchBlocks.put(block)
	*block = Block{previous: tail.previous, rows: append(block.rows[:0], tail.rows...), rowEnds: append(block.rowEnds[:0], tail.rowEnds...), columns: AllColumns}
	var hasher tailHasher
	header.Previous = hasher.computeMark(block)
	if err := u.decodeRows(block, reader.Raw(reader.Len()), int(count)); err != nil {
		return buffer, fmt.Errorf("%w: packed block after position %d: %w", bincodec.ErrCorrupt, tail.Last(), err)
	}
	header.End = hasher.computeMark(block)
	if !bytes.Equal(header.slicePackedHash(), expectedHash) {
		return buffer, fmt.Errorf("%w: events of packed block %v hash to %v, expected %x", bincodec.ErrCorrupt, header.Range(), header.End, expectedHash[:fragmentHashBytes])
	}
	if header.IsSealed && (tail.Len() > 0 || !block.isFullAt(block.Len())) {
		return buffer, fmt.Errorf("%w: packed block %v is sealed but not whole", bincodec.ErrCorrupt, header.Range())
	}
	timeslice.Yield()
	return encodeBlock(buffer, block, header), nil
}

func (u *Unpacker) decodeRows(block *Block, batch []byte, count int) (err error) {
	scratch := packScratches.get()
	defer scratch.release(count)
	scratch.arena, err = u.decoder.Decode(batch, scratch.events[:count], scratch.arena[:0])
	if err != nil {
		return err
	}
	var view row
	for index := range count {
		if block.isFullAt(block.Len()) {
			return fmt.Errorf("event %d follows the end of a block", index)
		}
		if err := view.setEvent(&scratch.events[index]); err != nil {
			return err
		}
		block.appendRow(&view)
	}
	return nil
}

// PackBlocks appends consecutive blocks, of which the last may be the start of one, to buffer as one self-contained group.
// A group is the mark before its first block, and then each block, packed or verbatim, after a number
// that is its packed length or 0.
func PackBlocks(buffer, blocks []byte) ([]byte, error) {
	var packer Packer
	var packed []byte
	var end event.Mark
	for offset := 0; offset < len(blocks); {
		header, err := ParseHeader(blocks[offset:])
		if err != nil {
			return buffer, err
		}
		if offset == 0 {
			buffer, end = event.AppendMark(buffer, header.Previous), header.Previous
		}
		if !header.IsSealed && offset+header.Length < len(blocks) || header.Previous != end {
			return buffer, fmt.Errorf("%w: %v is not the sealed block after position %d", ErrOutOfRange, header.Range(), end.Position)
		}
		var isPacked bool
		packed, isPacked, err = packer.Pack(packed[:0], header)
		if err != nil {
			return buffer, err
		}
		buffer = bincodec.AppendBytes(buffer, packed)
		if !isPacked {
			buffer = append(buffer, blocks[offset:][:header.Length]...)
		}
		offset, end = offset+header.Length, header.End
	}
	return buffer, nil
}

// UnpackBlocks appends the blocks of a group from PackBlocks to buffer.
func UnpackBlocks(buffer, group []byte) ([]byte, error) {
	var unpacker Unpacker
	reader := bincodec.NewReader(group)
	for end := event.ReadMark(reader); reader.Len() > 0; {
		start := len(buffer)
		var err error
		if packed := reader.Bytes(); len(packed) > 0 {
			buffer, err = unpacker.Unpack(buffer, packed, &Block{previous: end})
		} else {
			buffer = append(buffer, reader.Raw(PeekLength(group[len(group)-reader.Len():]))...)
		}
		if err != nil {
			return buffer, err
		}
		header, err := parseSingleHeader(buffer[start:])
		if err != nil {
			return buffer, err
		}
		if header.Previous != end {
			return buffer, fmt.Errorf("%w: block %v of a group does not follow %v", bincodec.ErrCorrupt, header.Range(), end)
		}
		end = header.End
	}
	if reader.Err() != nil {
		return buffer, fmt.Errorf("%w: group of %d bytes has no first mark", bincodec.ErrCorrupt, len(group))
	}
	return buffer, nil
}
