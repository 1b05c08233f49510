package wire

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/format"
)

// payloadChecksumBytes is the length of the checksum that follows the time from format.V2 on.
const payloadChecksumBytes = 4

// Payload is the data of a normal Raft entry: a time and a checksum, followed by
// batches. The bootstrap entry has no batch.
type Payload struct {
	// Format is the realm's format version when the leader created the entry.
	Format  format.Version
	Time    time.Time
	Batches []Batch
	// Commands has the commands of all batches, in order.
	Commands [][]byte
}

// Batch identifies consecutive commands of one proposer. A batch without commands is a barrier.
type Batch struct {
	// Proposer is the boot nonce of the proposing node.
	Proposer     uint64
	Sequence     uint64
	CommandCount int
}

// AppendPayloadHeader starts a Payload. Encoded batches follow it, and SealPayload completes it.
func AppendPayloadHeader(buffer []byte, version format.Version, commitTime time.Time) []byte {
	buffer = binary.AppendVarint(append(buffer, byte(version)), commitTime.UnixMicro())
	if version >= format.V2 {
		buffer = append(buffer, make([]byte, payloadChecksumBytes)...)
	}
	return buffer
}

// computePayloadChecksum returns the checksum field of the encoded Payload data, and the value
// that it must have. The field is nil if data has none, or is of a newer format.
func computePayloadChecksum(data []byte) (field []byte, checksum uint32) {
	if len(data) == 0 || data[0] < byte(format.V2) || data[0] > byte(format.Newest) {
		return nil, 0
	}
	_, timeBytes := binary.Varint(data[1:])
	start := 1 + timeBytes
	if timeBytes <= 0 || len(data) < start+payloadChecksumBytes {
		return nil, 0 // DecodePayload refuses it.
	}
	return data[start:][:payloadChecksumBytes], bincodec.Checksum(data[:start]) ^ bincodec.Checksum(data[start+payloadChecksumBytes:])
}

// SealPayload stores the checksum of the encoded Payload data in it, and returns data.
func SealPayload(data []byte) []byte {
	if field, checksum := computePayloadChecksum(data); field != nil {
		binary.LittleEndian.PutUint32(field, checksum)
	}
	return data
}

// VerifyEntries returns bincodec.ErrCorrupt if one of entries has changed since its leader sealed it.
func VerifyEntries(entries ...*raftpb.Entry) error {
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryNormal {
			continue
		}
		if field, checksum := computePayloadChecksum(entry.GetData()); field != nil && binary.LittleEndian.Uint32(field) != checksum {
			return fmt.Errorf("%w: Raft entry %d does not match its checksum", bincodec.ErrCorrupt, entry.GetIndex())
		}
	}
	return nil
}

// ReadPayloadMicros returns the Time of an encoded Payload in Unix microseconds, without decoding its batches.
func ReadPayloadMicros(data []byte) (micros int64, hasTime bool) {
	micros, length := binary.Varint(data[min(1, len(data)):])
	return micros, length > 0
}

// AppendBatchHeader starts a batch. Each of its commands follows, written with bincodec.AppendBytes.
func AppendBatchHeader(buffer []byte, batch Batch) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, batch.Proposer)
	return appendUvarints(buffer, batch.Sequence, uint64(batch.CommandCount))
}

func readBatchHeader(reader *bincodec.Reader) Batch {
	return Batch{Proposer: readUint64(reader), Sequence: reader.Uvarint(), CommandCount: reader.Count()}
}

// DecodeBatch checks that data is exactly one batch and returns its header.
func DecodeBatch(data []byte) (Batch, error) {
	reader := bincodec.NewReader(data)
	batch := readBatchHeader(reader)
	for range batch.CommandCount {
		reader.Bytes()
	}
	return batch, reader.Finish()
}

// DecodePayload decodes the data of a normal Raft entry. VerifyEntries checks its checksum.
func DecodePayload(data []byte) (Payload, error) {
	reader := bincodec.NewReader(data)
	version := format.Version(reader.Byte())
	if err := checkVersion(version, format.Newest); err != nil {
		return Payload{}, err
	}
	payload := Payload{Format: version, Time: time.UnixMicro(reader.Varint()).UTC()}
	if version >= format.V2 {
		reader.Raw(payloadChecksumBytes)
	}
	for reader.Len() > 0 {
		batch := readBatchHeader(reader)
		payload.Batches, payload.Commands = append(payload.Batches, batch), slices.Grow(payload.Commands, batch.CommandCount)
		for range batch.CommandCount {
			payload.Commands = append(payload.Commands, reader.Bytes())
		}
	}
	return payload, reader.Finish()
}
