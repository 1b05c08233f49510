package wire

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kolvana/realmlog/internal/codec"
)

// formatVersion is the first byte of every message, WAL record and entry payload.
const formatVersion = 1

func readVersion(reader *codec.Reader) error {
	switch version := reader.Byte(); {
	case version == 0:
		return codec.ErrMalformed
	case version > formatVersion:
		return fmt.Errorf("%w: consensus format version %d, supported %d", codec.ErrNewerFormat, version, formatVersion)
	}
	return nil
}

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func readUint64(reader *codec.Reader) uint64 {
	if raw := reader.Raw(8); raw != nil {
		return binary.LittleEndian.Uint64(raw)
	}
	return 0
}

func encodeJSON(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return data
}

func decodeJSON(data []byte, value any) error {
	if err := json.Unmarshal(data, value); err != nil {
		return fmt.Errorf("%w: %w", codec.ErrMalformed, err)
	}
	return nil
}

// appendOptional appends value as length-prefixed JSON, which is empty for nil.
func appendOptional[T any](buffer []byte, value *T) []byte {
	if value == nil {
		return append(buffer, 0)
	}
	return codec.AppendBytes(buffer, encodeJSON(value))
}

func readOptional[T any](reader *codec.Reader) *T {
	data := reader.Bytes()
	if len(data) == 0 {
		return nil
	}
	value := new(T)
	if decodeJSON(data, value) != nil {
		reader.Fail()
	}
	return value
}

// EncodeMembers returns the context of a Raft configuration change that results in members.
func EncodeMembers(members []Member) []byte { return encodeJSON(members) }

// DecodeMembers reverses EncodeMembers.
func DecodeMembers(data []byte) (members []Member, err error) {
	err = decodeJSON(data, &members)
	return members, err
}

// EstimateEntryBytes returns the approximate length of the encoding of entries.
func EstimateEntryBytes(entries []*raftpb.Entry) (total int) {
	const entryHeaderBytes = 8
	for _, entry := range entries {
		total += entryHeaderBytes + len(entry.GetData())
	}
	return total
}

// appendEntries appends entries, whose indexes must be consecutive.
func appendEntries(buffer []byte, entries []*raftpb.Entry) []byte {
	buffer = binary.AppendUvarint(slices.Grow(buffer, EstimateEntryBytes(entries)), uint64(len(entries)))
	if len(entries) > 0 {
		buffer = binary.AppendUvarint(buffer, entries[0].GetIndex())
	}
	for _, entry := range entries {
		buffer = binary.AppendUvarint(buffer, entry.GetTerm())
		buffer = codec.AppendBytes(append(buffer, byte(entry.GetType())), entry.GetData())
	}
	return buffer
}

func readEntries(reader *codec.Reader) []*raftpb.Entry {
	count := reader.Count()
	if count == 0 {
		return nil
	}
	firstIndex := reader.Uvarint()
	entries := make([]*raftpb.Entry, 0, count)
	for len(entries) < count && reader.Err() == nil {
		// One allocation holds the entry and the values that its fields point to.
		cell := &struct {
			entry       raftpb.Entry
			index, term uint64
			entryType   raftpb.EntryType
		}{index: firstIndex + uint64(len(entries)), term: reader.Uvarint(), entryType: raftpb.EntryType(reader.Byte())}
		cell.entry = raftpb.Entry{Index: &cell.index, Term: &cell.term, Type: &cell.entryType, Data: reader.Bytes()}
		if cell.entryType != raftpb.EntryNormal && cell.entryType != raftpb.EntryConfChange {
			reader.Fail()
		}
		entries = append(entries, &cell.entry)
	}
	return entries
}
