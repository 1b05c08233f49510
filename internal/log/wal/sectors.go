package wal

import (
	"encoding/binary"
	"slices"

	"github.com/kolvana/realmlog/internal/base/bincodec"
)

// A file is an array of sectors, each of which ends with its own checksum. A disk writes a sector
// atomically, and a file gets its name only once all its sectors are valid. So a torn write leaves
// a mixture of valid old and valid new sectors, and an invalid sector is always damage.
//
// The content of a file is the concatenation of its sectors without their checksums.
// An offset in this package refers to the content unless its name has "file", and a size to the file.
const (
	sectorBytes        = 512
	sectorContentBytes = sectorBytes - 4
)

// fileVersion is the format version of a file.
type fileVersion byte

const (
	// legacyVersion has no sector checksums. Its trailers are optional.
	legacyVersion fileVersion = 1
	latestVersion fileVersion = 2
)

// unitBytes returns the content bytes of a sector, which is also the offset of the first record.
func (v fileVersion) unitBytes() int64 {
	if v == legacyVersion {
		return sectorBytes
	}
	return sectorContentBytes
}

func (v fileVersion) countSectors(contentBytes int64) int64 {
	return (contentBytes + v.unitBytes() - 1) / v.unitBytes()
}

// computeSectorChecksum includes index, so that a sector at another offset is invalid. A sector of zeroes is invalid at every offset.
func computeSectorChecksum(sector []byte, index int64) uint32 {
	return bincodec.Checksum(sector[:sectorContentBytes]) ^ uint32(index)
}

// encodeSectors turns content, which starts at the sector firstIndex, into whole sectors in place. It pads with zeroes.
func (v fileVersion) encodeSectors(content []byte, firstIndex int64) []byte {
	contentBytes, sectorCount := len(content), int(v.countSectors(int64(len(content))))
	encoded := slices.Grow(content, sectorCount*sectorBytes-contentBytes)[:sectorCount*sectorBytes]
	if v == legacyVersion {
		clear(encoded[contentBytes:])
		return encoded
	}
	for index := sectorCount - 1; index >= 0; index-- {
		sector, start := encoded[index*sectorBytes:][:sectorBytes], index*sectorContentBytes
		copiedBytes := copy(sector, encoded[start:min(start+sectorContentBytes, contentBytes)])
		clear(sector[copiedBytes:])
		binary.LittleEndian.PutUint32(sector[sectorContentBytes:], computeSectorChecksum(sector, firstIndex+int64(index)))
	}
	return encoded
}

// decodeSectors turns a whole file into its content in place. The last invalid sector ends at damageEnd, which is 0 if there is none.
func decodeSectors(file []byte) (content []byte, damageEnd int) {
	content = file[:0]
	for index := range len(file) / sectorBytes {
		sector := file[index*sectorBytes:][:sectorBytes]
		if binary.LittleEndian.Uint32(sector[sectorContentBytes:]) != computeSectorChecksum(sector, int64(index)) {
			damageEnd = len(content) + sectorContentBytes
		}
		content = append(content, sector[:sectorContentBytes]...)
	}
	return content, damageEnd
}
