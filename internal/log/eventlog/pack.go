package eventlog

import (
	"encoding/binary"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/columnar"
	"github.com/kolvana/realmlog/internal/log/linkcodec"
)

// Codec selects the package that packs events.
type Codec uint8

const (
	// ColumnarCodec is for archives, and for links of format version 2.
	ColumnarCodec Codec = iota
	// LinkCodec is for links from format version 3 on.
	LinkCodec
)

type batchEncoder interface {
	Encode(buffer []byte, events []api.Event) []byte
}

type batchDecoder interface {
	Decode(data []byte, events []api.Event, arena []byte) ([]byte, error)
}

func (c Codec) newEncoder() batchEncoder {
	if c == LinkCodec {
		return new(linkcodec.Encoder)
	}
	return new(columnar.Encoder)
}

func (c Codec) newDecoder() batchDecoder {
	if c == LinkCodec {
		return new(linkcodec.Decoder)
	}
	return new(columnar.Decoder)
}

// A packed block is a block or fragment in the encoding of a Codec. It has its event count and these flags
// in one number, its end hash, for a sealed block of LinkCodec a textHint for its data, and the batch.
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
	Codec   Codec
	encoder batchEncoder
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
	var hint textHint
	scratch.arena, hint, err = header.decodeEvents(scratch.events[:count], scratch.arena[:0])
	if err != nil {
		return buffer, false, err
	}
	flags := selectFlag(header.IsSealed, packedIsSealed) | selectFlag(p.encoder == nil, packedStartsModel)
	if p.encoder == nil {
		p.encoder = p.Codec.newEncoder()
	}
	packed := binary.AppendUvarint(buffer, uint64(count*packedCountUnit)|uint64(flags))
	packed = append(packed, header.slicePackedHash()...)
	if header.IsSealed && p.Codec == LinkCodec {
		packed = append(packed, byte(hint))
	}
	packed = p.encoder.Encode(packed, scratch.events[:count])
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
