package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/kolvana/realmlog/internal/base/bincodec"
)

// The content of a file is a header sector, the records, and a trailer:
//
//	header:  envelope(salt[8], file number u64, file bytes u64)
//	record:  salt[8], CRC-32C of the rest u32, sequence u64, length u32, payload
//	trailer: a record with salt and checksum inverted, the last sequence and the summary as payload
//
// The salt is random for each use of a file. So neither a record left from an
// earlier use nor a payload that imitates a record is ever valid. Each record
// overwrites the trailer, so a valid trailer proves that no later one was synced.
const (
	saltBytes         = 8
	fileHeaderBytes   = 5 + saltBytes + 16
	recordHeaderBytes = saltBytes + 16
)

type salt [saltBytes]byte

func encodeFileHeader(version fileVersion, fileSalt salt, number uint64, size int64) []byte {
	payload := binary.LittleEndian.AppendUint64(fileSalt[:], number)
	return bincodec.EncodeEnvelope(byte(version), binary.LittleEndian.AppendUint64(payload, uint64(size)))
}

// framing distinguishes the records of one use of a file from its trailers. They differ in both fields,
// because a torn write can join the start of one to the rest of the other.
type framing struct {
	prefix       salt
	checksumMask uint32
}

func (s salt) recordFraming() framing { return framing{prefix: s} }

func (s salt) trailerFraming() framing {
	binary.LittleEndian.PutUint64(s[:], ^binary.LittleEndian.Uint64(s[:]))
	return framing{prefix: s, checksumMask: math.MaxUint32}
}

// decodeFileHeader checks the whole file with the given number.
func decodeFileHeader(file []byte, number uint64) (salt, fileVersion, error) {
	if len(file) < 2*sectorBytes {
		return salt{}, 0, fmt.Errorf("%w: the file has only %d bytes", bincodec.ErrCorrupt, len(file))
	}
	payload, err := bincodec.DecodeEnvelope(file[:fileHeaderBytes], byte(latestVersion))
	if err != nil {
		return salt{}, 0, err
	}
	storedNumber, size := binary.LittleEndian.Uint64(payload[saltBytes:]), binary.LittleEndian.Uint64(payload[saltBytes+8:])
	if storedNumber != number || size > uint64(len(file)) {
		return salt{}, 0, fmt.Errorf("%w: file %d with %d bytes has the header of file %d with %d bytes", bincodec.ErrCorrupt, number, len(file), storedNumber, size)
	}
	return salt(payload), fileVersion(file[fileHeaderBytes-len(payload)-1]), nil
}

func appendRecord(buffer []byte, kind framing, sequence Sequence, payload []byte) []byte {
	checksumOffset := len(buffer) + saltBytes
	buffer = append(append(buffer, kind.prefix[:]...), 0, 0, 0, 0)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(sequence))
	buffer = append(binary.LittleEndian.AppendUint32(buffer, uint32(len(payload))), payload...)
	binary.LittleEndian.PutUint32(buffer[checksumOffset:], bincodec.Checksum(buffer[checksumOffset+4:])^kind.checksumMask)
	return buffer
}

// appendTo appends r and the trailer.
func (r Record) appendTo(buffer []byte, fileSalt salt, sequence Sequence) []byte {
	return appendRecord(appendRecord(buffer, fileSalt.recordFraming(), sequence, r.Data), fileSalt.trailerFraming(), sequence, r.Summary)
}

// countBytes returns the length of what appendTo appends.
func (r Record) countBytes() int64 { return int64(2*recordHeaderBytes + len(r.Data) + len(r.Summary)) }

// decodeRecord returns the record at the start of data, if it is valid.
func decodeRecord(data []byte, kind framing) (sequence Sequence, payload []byte, valid bool) {
	if len(data) < recordHeaderBytes || salt(data) != kind.prefix {
		return 0, nil, false
	}
	end := recordHeaderBytes + int64(binary.LittleEndian.Uint32(data[saltBytes+12:]))
	if end > int64(len(data)) || binary.LittleEndian.Uint32(data[saltBytes:]) != bincodec.Checksum(data[saltBytes+4:end])^kind.checksumMask {
		return 0, nil, false
	}
	return Sequence(binary.LittleEndian.Uint64(data[saltBytes+4:])), data[recordHeaderBytes:end:end], true
}

// findRecord returns the first valid record that starts anywhere in data, and the data after it.
func findRecord(data []byte, kind framing) (sequence Sequence, payload, rest []byte, found bool) {
	for {
		offset := bytes.Index(data, kind.prefix[:])
		if offset < 0 {
			return 0, nil, nil, false
		}
		if sequence, payload, valid := decodeRecord(data[offset:], kind); valid {
			return sequence, payload, data[offset+recordHeaderBytes+len(payload):], true
		}
		data = data[offset+1:]
	}
}
