package wire

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/format"
)

// formatVersion is the first byte of every message and WAL record.
const formatVersion = 1

func readVersion(reader *bincodec.Reader) error { return checkVersion(reader.Byte(), formatVersion) }

func checkVersion[Version ~uint8](version, maxVersion Version) error {
	switch {
	case version == 0:
		return bincodec.ErrMalformed
	case version > maxVersion:
		return fmt.Errorf("%w: consensus format version %d, supported %d", bincodec.ErrNewerFormat, version, maxVersion)
	}
	return nil
}

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func readUint64(reader *bincodec.Reader) uint64 {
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
		return fmt.Errorf("%w: %w", bincodec.ErrMalformed, err)
	}
	return nil
}

// appendOptional appends value as length-prefixed JSON, which is empty for nil.
func appendOptional[T any](buffer []byte, value *T) []byte {
	if value == nil {
		return append(buffer, 0)
	}
	return bincodec.AppendBytes(buffer, encodeJSON(value))
}

func readOptional[T any](reader *bincodec.Reader) *T {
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

// EncodeMembership returns the context of a Raft configuration change that results in the Members and
// Format of membership. In format.V1 it is an array. A release that expects one stops at a later version.
func EncodeMembership(membership Membership) []byte {
	if membership.Format < format.V2 {
		return encodeJSON(membership.Members)
	}
	return encodeJSON(membership)
}

// DecodeMembership reverses EncodeMembership.
func DecodeMembership(data []byte) (membership Membership, err error) {
	if bytes.HasPrefix(data, []byte("{")) {
		err = decodeJSON(data, &membership)
	} else {
		err = decodeJSON(data, &membership.Members)
	}
	return membership, cmp.Or(err, checkVersion(membership.FormatVersion(), format.Newest))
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
		buffer = bincodec.AppendBytes(append(buffer, byte(entry.GetType())), entry.GetData())
	}
	return buffer
}

func readEntries(reader *bincodec.Reader) []*raftpb.Entry {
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
