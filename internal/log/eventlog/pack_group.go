package eventlog

import (
	"fmt"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
)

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
