package bincodec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

var (
	// ErrCorrupt marks damage to stored data. Every storage package wraps it.
	ErrCorrupt = errors.New("corrupt data")
	// ErrNewerFormat marks intact data from a later release. It is never repaired or deleted.
	ErrNewerFormat = errors.New("format is newer than this release supports")
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Checksum returns the CRC-32C of data.
func Checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

// EncodeEnvelope returns the content of a small state file: a checksum, the
// format version and payload.
func EncodeEnvelope(version byte, payload []byte) []byte {
	data := append(append(make([]byte, 4, 5+len(payload)), version), payload...)
	binary.LittleEndian.PutUint32(data, Checksum(data[4:]))
	return data
}

// DecodeEnvelope returns the payload of data, ErrCorrupt, or ErrNewerFormat if
// its version exceeds maxVersion.
func DecodeEnvelope(data []byte, maxVersion byte) ([]byte, error) {
	if len(data) < 5 || binary.LittleEndian.Uint32(data) != Checksum(data[4:]) {
		return nil, fmt.Errorf("%w: checksum mismatch in %d bytes", ErrCorrupt, len(data))
	}
	if data[4] > maxVersion {
		return nil, fmt.Errorf("%w: version %d, supported %d", ErrNewerFormat, data[4], maxVersion)
	}
	return data[5:], nil
}

// EnvelopeVersion returns the format version of data, which DecodeEnvelope has accepted.
func EnvelopeVersion(data []byte) byte { return data[4] }
