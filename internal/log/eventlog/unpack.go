package eventlog

import (
	"bytes"
	"fmt"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/timeslice"
	"github.com/kolvana/realmlog/internal/event"
)

// Unpacker reverses a Packer of the same Codec. The zero value is ready. It is not safe for concurrent use.
type Unpacker struct {
	Codec Codec
	// Encoding is that of the unpacked fragments.
	Encoding Encoding
	decoder  batchDecoder
	// hasher has consumed the last fragment and the tail before it, which follows hashedAfter.
	hasher      tailHasher
	hashedAfter event.Mark
}

// Tail returns the events after the last full block.
func (l *Log) Tail() *Block { return &l.state.Load().tail }

// packedBlock is a parsed result of Packer.Pack.
type packedBlock struct {
	eventCount            int
	isSealed, startsModel bool
	hash, batch           []byte
	dataHint              textHint
}

func (c Codec) parsePacked(data []byte, previous api.Position) (packedBlock, error) {
	reader := bincodec.NewReader(data)
	prefix := reader.Uvarint()
	packed := packedBlock{eventCount: int(min(prefix/packedCountUnit, blockEvents+1)), isSealed: prefix&packedIsSealed != 0, startsModel: prefix&packedStartsModel != 0}
	packed.hash = reader.Raw(len(Header{IsSealed: packed.isSealed}.slicePackedHash()))
	if packed.isSealed && c == LinkCodec {
		packed.dataHint = textHint(reader.Byte())
	}
	packed.batch = reader.Raw(reader.Len())
	if reader.Err() != nil || packed.eventCount == 0 || packed.eventCount > blockEvents || packed.dataHint > hintTemplates {
		return packed, fmt.Errorf("%w: malformed header of the packed block after position %d", bincodec.ErrCorrupt, previous)
	}
	return packed, nil
}

// PeekSealedEnd returns the mark that a packed sealed block after previous claims as its end. UnpackSealed verifies it.
func (c Codec) PeekSealedEnd(data []byte, previous event.Mark) (end event.Mark, err error) {
	packed, err := c.parsePacked(data, previous.Position)
	end.Position = previous.Position + api.Position(packed.eventCount)
	copy(end.Hash[:], packed.hash)
	return end, err
}

// Unpack appends to buffer the block or fragment that follows tail and was packed as data. It verifies the chain hash.
// A tail that is not empty must include the result of the previous call.
func (u *Unpacker) Unpack(buffer, data []byte, tail *Block) ([]byte, error) {
	if tail.Len() == 0 || tail.previous != u.hashedAfter || len(tail.rows) < u.hasher.hashedBytes {
		u.hasher = tailHasher{}
		u.hashedAfter = tail.previous
	}
	return u.unpackAfter(buffer, data, tail, &u.hasher, func() {})
}

// UnpackSealed is Unpack for a sealed block after previous. Unless it fails earlier, it calls releaseModel
// about halfway. From then on it does not use u, so another goroutine may unpack the next block.
func (u *Unpacker) UnpackSealed(buffer, data []byte, previous event.Mark, releaseModel func()) ([]byte, error) {
	return u.unpackAfter(buffer, data, &Block{previous: previous}, new(tailHasher), releaseModel)
}

func (u *Unpacker) unpackAfter(buffer, data []byte, tail *Block, hasher *tailHasher, releaseModel func()) ([]byte, error) {
	packed, err := u.Codec.parsePacked(data, tail.Last())
	if err != nil {
		return buffer, err
	}
	block := scratchBlocks.get()
	defer scratchBlocks.put(block)
	header, encoding := Header{Previous: hasher.computeMark(tail), IsSealed: packed.isSealed}, u.Encoding
	*block = Block{previous: header.Previous, rows: block.rows[:0], rowEnds: block.rowEnds[:0], columns: AllColumns}
	if err := u.decodeRows(tail, block, packed); err != nil {
		return buffer, fmt.Errorf("%w: packed block after position %d: %w", bincodec.ErrCorrupt, tail.Last(), err)
	}
	releaseModel()
	header.End = hasher.addContinuation(block)
	if !bytes.Equal(header.slicePackedHash(), packed.hash) {
		return buffer, fmt.Errorf("%w: events of packed block %v hash to %v, expected %x", bincodec.ErrCorrupt, header.Range(), header.End, packed.hash[:fragmentHashBytes])
	}
	if header.IsSealed && (tail.Len() > 0 || !block.isFullAt(block.Len())) {
		return buffer, fmt.Errorf("%w: packed block %v is sealed but not whole", bincodec.ErrCorrupt, header.Range())
	}
	if header.IsSealed {
		timeslice.Yield()
	}
	return encoding.encodeWithHint(buffer, block, header, packed.dataHint), nil
}

// decodeRows fills the empty block with the events of packed, which follow tail.
func (u *Unpacker) decodeRows(tail, block *Block, packed packedBlock) (err error) {
	if packed.startsModel {
		u.decoder = u.Codec.newDecoder()
	}
	if u.decoder == nil {
		return fmt.Errorf("its %d events continue an unknown model", packed.eventCount)
	}
	scratch := packScratches.get()
	defer scratch.release(packed.eventCount)
	scratch.arena, err = u.decoder.Decode(packed.batch, scratch.events[:packed.eventCount], scratch.arena[:0])
	if err != nil {
		return err
	}
	var view row
	for index := range packed.eventCount {
		if isBlockFull(tail.Len()+block.Len(), len(tail.rows)+len(block.rows)) {
			return fmt.Errorf("event %d follows the end of a block", index)
		}
		if err := view.setEvent(&scratch.events[index]); err != nil {
			return err
		}
		block.appendRow(&view)
	}
	return nil
}

// VerifyEvents makes the checks that AppendBlock adds with verifyChain to a sealed block that replaces no tail.
// It needs no log, so that several blocks can be verified at once.
func (h Header) VerifyEvents() error { return h.verifySealed(h.Previous) }
