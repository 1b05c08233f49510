// Package event has the internal representations of events and of points in a log.
package event

import (
	"encoding/binary"
	"fmt"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
)

// ChainHash identifies all events of a log up to a position.
type ChainHash [32]byte

// Mark is a position with its chain hash. The zero Mark is the end of an empty log.
type Mark struct {
	Position api.Position
	Hash     ChainHash
}

func (m Mark) String() string { return fmt.Sprintf("%d:%x", m.Position, m.Hash[:8]) }

// AppendMark appends the encoding of mark to buffer.
func AppendMark(buffer []byte, mark Mark) []byte {
	return append(binary.AppendUvarint(buffer, uint64(mark.Position)), mark.Hash[:]...)
}

// ReadMark reads what AppendMark wrote.
func ReadMark(reader *bincodec.Reader) Mark {
	mark := Mark{Position: api.Position(reader.Uvarint())}
	copy(mark.Hash[:], reader.Raw(len(mark.Hash)))
	return mark
}
