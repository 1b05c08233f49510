package history

import (
	"encoding/binary"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
)

// Prefix is the events up to End of the log whose latest history is History. Unlike a chain hash, it also identifies them in a filtered copy.
type Prefix struct {
	History api.HistoryID
	End     api.Position
}

// Encode returns nil for an empty prefix.
func (p Prefix) Encode() []byte {
	if p.End == 0 {
		return nil
	}
	return binary.AppendUvarint(binary.AppendUvarint(nil, uint64(p.History)), uint64(p.End))
}

// ReadPrefix reads a result of Prefix.Encode that is not nil.
func ReadPrefix(reader *bincodec.Reader) Prefix {
	return Prefix{History: api.HistoryID(reader.Uvarint()), End: api.Position(reader.Uvarint())}
}
