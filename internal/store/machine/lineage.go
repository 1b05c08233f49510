package machine

import (
	"github.com/kolvana/realmlog/internal/codec"
	"github.com/kolvana/realmlog/internal/event"
)

// Incarnation is the part of a realm's log from its creation, or from a restore, to the next restore.
type Incarnation struct {
	// ID is random. The ID of the first incarnation is the realm ID.
	ID string
	// ParentID and Parent say where a restore left the previous incarnation.
	// Both are zero in the first incarnation.
	ParentID string
	Parent   event.Mark
}

// Lineage lists the incarnations of a log, oldest first.
type Lineage []Incarnation

// Append appends the encoding of the lineage to buffer.
func (l Lineage) Append(buffer []byte) []byte { return codec.AppendList(buffer, l, appendIncarnation) }

// ReadLineage reads what Lineage.Append wrote.
func ReadLineage(reader *codec.Reader) Lineage { return codec.ReadList(reader, readIncarnation) }

func appendIncarnation(buffer []byte, incarnation Incarnation) []byte {
	buffer = codec.AppendBytes(codec.AppendBytes(buffer, incarnation.ID), incarnation.ParentID)
	return event.AppendMark(buffer, incarnation.Parent)
}

func readIncarnation(reader *codec.Reader) Incarnation {
	return Incarnation{ID: reader.Text(), ParentID: reader.Text(), Parent: event.ReadMark(reader)}
}
