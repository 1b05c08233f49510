package machine

import (
	"encoding/binary"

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
func (l Lineage) Append(buffer []byte) []byte { return appendList(buffer, l, appendIncarnation) }

// ReadLineage reads what Lineage.Append wrote.
func ReadLineage(reader *codec.Reader) Lineage { return readList(reader, readIncarnation) }

func appendIncarnation(buffer []byte, incarnation Incarnation) []byte {
	buffer = codec.AppendBytes(codec.AppendBytes(buffer, incarnation.ID), incarnation.ParentID)
	return event.AppendMark(buffer, incarnation.Parent)
}

func readIncarnation(reader *codec.Reader) Incarnation {
	return Incarnation{ID: reader.Text(), ParentID: reader.Text(), Parent: event.ReadMark(reader)}
}

func appendList[T any](buffer []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(items)))
	for _, item := range items {
		buffer = appendItem(buffer, item)
	}
	return buffer
}

// readList reads what appendList wrote. An empty list is nil.
func readList[T any](reader *codec.Reader, readItem func(*codec.Reader) T) []T {
	var items []T
	for count := reader.Count(); count > 0 && reader.Err() == nil; count-- {
		items = append(items, readItem(reader))
	}
	return items
}
