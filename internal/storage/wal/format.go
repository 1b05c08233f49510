package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/kolvana/realmlog/internal/codec"
)

// A file is a header sector followed by records:
//
//	header: envelope(salt[8], file number u64, allocated bytes u64)
//	record: salt[8], CRC-32C of the rest u32, sequence u64, length u32, payload
//
// The salt is random for each use of a file. So neither a record left from an
// earlier use nor a payload that imitates a record is ever valid.
const (
	formatVersion     = 1
	saltBytes         = 8
	fileHeaderBytes   = 5 + saltBytes + 16
	firstRecordOffset = 512
	recordHeaderBytes = saltBytes + 16
)

type salt [saltBytes]byte

func encodeFileHeader(fileSalt salt, number uint64, size int64) []byte {
	payload := binary.LittleEndian.AppendUint64(fileSalt[:], number)
	return codec.EncodeEnvelope(formatVersion, binary.LittleEndian.AppendUint64(payload, uint64(size)))
}

// decodeFileHeader checks the whole content of the file with the given number.
func decodeFileHeader(content []byte, number uint64) (salt, error) {
	if len(content) < firstRecordOffset {
		return salt{}, fmt.Errorf("%w: the file has only %d bytes", codec.ErrCorrupt, len(content))
	}
	payload, err := codec.DecodeEnvelope(content[:fileHeaderBytes], formatVersion)
	if err != nil {
		return salt{}, err
	}
	storedNumber, size := binary.LittleEndian.Uint64(payload[saltBytes:]), binary.LittleEndian.Uint64(payload[saltBytes+8:])
	if storedNumber != number || size > uint64(len(content)) {
		return salt{}, fmt.Errorf("%w: file %d with %d bytes has the header of file %d with %d bytes", codec.ErrCorrupt, number, len(content), storedNumber, size)
	}
	return salt(payload), nil
}

func encodeRecord(buffer []byte, fileSalt salt, sequence Sequence, payload []byte) []byte {
	buffer = append(append(buffer[:0], fileSalt[:]...), 0, 0, 0, 0)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(sequence))
	buffer = append(binary.LittleEndian.AppendUint32(buffer, uint32(len(payload))), payload...)
	binary.LittleEndian.PutUint32(buffer[saltBytes:], codec.Checksum(buffer[saltBytes+4:]))
	return buffer
}

// decodeRecord returns the record at the start of data, if it is valid.
func decodeRecord(data []byte, fileSalt salt) (sequence Sequence, payload []byte, valid bool) {
	if len(data) < recordHeaderBytes || salt(data) != fileSalt {
		return 0, nil, false
	}
	end := recordHeaderBytes + int(binary.LittleEndian.Uint32(data[saltBytes+12:]))
	if end > len(data) || binary.LittleEndian.Uint32(data[saltBytes:]) != codec.Checksum(data[saltBytes+4:end]) {
		return 0, nil, false
	}
	return Sequence(binary.LittleEndian.Uint64(data[saltBytes+4:])), data[recordHeaderBytes:end:end], true
}

// containsRecord reports whether a valid record starts anywhere in data.
func containsRecord(data []byte, fileSalt salt) bool {
	for {
		offset := bytes.Index(data, fileSalt[:])
		if offset < 0 {
			return false
		}
		if _, _, valid := decodeRecord(data[offset:], fileSalt); valid {
			return true
		}
		data = data[offset+1:]
	}
}
