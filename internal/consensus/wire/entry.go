package wire

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/format"
)

// Payload is the data of a normal Raft entry: a time, followed by batches. The
// bootstrap entry has no batch.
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

// AppendPayloadHeader starts a Payload. Encoded batches follow it.
func AppendPayloadHeader(buffer []byte, version format.Version, commitTime time.Time) []byte {
	return binary.AppendVarint(append(buffer, byte(version)), commitTime.UnixMicro())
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

// DecodePayload decodes the data of a normal Raft entry.
func DecodePayload(data []byte) (Payload, error) {
	reader := bincodec.NewReader(data)
	version := format.Version(reader.Byte())
	if err := checkVersion(version, format.Newest); err != nil {
		return Payload{}, err
	}
	payload := Payload{Format: version, Time: time.UnixMicro(reader.Varint()).UTC()}
	for reader.Len() > 0 {
		batch := readBatchHeader(reader)
		payload.Batches, payload.Commands = append(payload.Batches, batch), slices.Grow(payload.Commands, batch.CommandCount)
		for range batch.CommandCount {
			payload.Commands = append(payload.Commands, reader.Bytes())
		}
	}
	return payload, reader.Finish()
}
