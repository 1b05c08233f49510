package eventlog

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/kolvana/realmlog/internal/base/bincodec"
)

// A column of numbers starts with a byte that has the bits per value and these flags.
const (
	numbersBitCountMask = 0x1f
	// numbersDelta stores differences modulo the column's range, which suits counters and the fields of a clock.
	numbersDelta = 0x20
	// numbersPerStream omits each value that has a predecessor, because it is equal to that predecessor.
	numbersPerStream = 0x40
)

// noPredecessor marks a value that is the first of its stream in a column. Other
// entries of a predecessor list are the index of an earlier value of the same stream.
const noPredecessor = -1

func repeatsPerStream(values []uint32, predecessors []int16) bool {
	for index, predecessor := range predecessors {
		if predecessor != noPredecessor && values[index] != values[predecessor] {
			return false
		}
	}
	return true
}

// appendNumbers appends values, which are below 2^30 and which it overwrites, with a fixed count of bits each.
func appendNumbers(buffer []byte, values []uint32, predecessors []int16) []byte {
	var flags byte
	if repeatsPerStream(values, predecessors) {
		firstValues := values[:0]
		for index, predecessor := range predecessors {
			if predecessor == noPredecessor {
				firstValues = append(firstValues, values[index])
			}
		}
		values, flags = firstValues, selectFlag(len(firstValues) < len(values), numbersPerStream)
	}
	lowest, highest := uint32(math.MaxUint32), uint32(0)
	for _, value := range values {
		lowest, highest = min(lowest, value), max(highest, value)
	}
	modulus, bitCount := highest-lowest+1, bits.Len32(highest-lowest)
	deltaBitCount := countDeltaBits(values, modulus, bitCount)
	if deltaBitCount >= bitCount {
		return packBits(binary.AppendUvarint(append(buffer, flags|byte(bitCount)), uint64(lowest)), values, lowest, bitCount)
	}
	buffer = binary.AppendUvarint(append(buffer, flags|numbersDelta|byte(deltaBitCount)), uint64(lowest))
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(modulus)), uint64(values[0]-lowest))
	previous := values[0]
	for index, value := range values {
		values[index], previous = subtractModulo(value, previous, modulus), value
	}
	return packBits(buffer, values, 0, deltaBitCount)
}

func subtractModulo(value, previous, modulus uint32) uint32 {
	return min(value-previous, value-previous+modulus)
}

// countDeltaBits returns the bits of the largest difference. It stops early at maxBitCount.
func countDeltaBits(values []uint32, modulus uint32, maxBitCount int) (bitCount int) {
	for index := 1; index < len(values) && bitCount < maxBitCount; index++ {
		bitCount = max(bitCount, bits.Len32(subtractModulo(values[index], values[index-1], modulus)))
	}
	return bitCount
}

func packBits(buffer []byte, values []uint32, base uint32, bitCount int) []byte {
	end := len(buffer) + (len(values)*bitCount+7)/8
	var pending uint64
	pendingBits := 0
	for _, value := range values {
		pending |= uint64(value-base) << (pendingBits & 63)
		pendingBits += bitCount
		if pendingBits >= 32 {
			buffer, pending, pendingBits = binary.LittleEndian.AppendUint32(buffer, uint32(pending)), pending>>32, pendingBits-32
		}
	}
	return binary.LittleEndian.AppendUint32(buffer, uint32(pending))[:end]
}

func unpackBits(reader *bincodec.Reader, values []uint32, base uint32, bitCount uint) {
	// The padding allows an 8-byte load at every offset.
	var padded [4*blockEvents + 8]byte
	copy(padded[:], reader.Raw((len(values)*int(bitCount)+7)/8))
	mask, offset := uint32(1)<<bitCount-1, uint(0)
	for index := range values {
		values[index] = base + uint32(binary.LittleEndian.Uint64(padded[offset/8:])>>(offset%8))&mask
		offset += bitCount
	}
}

// readNumbers fills values with what appendNumbers wrote.
func readNumbers(reader *bincodec.Reader, values []uint32, predecessors []int16) {
	flags, lowest, storedCount := reader.Byte(), uint32(reader.Uvarint()), len(values)
	var sources [blockEvents]int16
	if flags&numbersPerStream != 0 {
		storedCount = 0
		for index, predecessor := range predecessors {
			if predecessor == noPredecessor {
				sources[index] = int16(storedCount)
				storedCount++
			} else {
				sources[index] = sources[predecessor]
			}
		}
	}
	stored, bitCount := values[:storedCount], uint(flags&numbersBitCountMask)
	if flags&numbersDelta == 0 {
		unpackBits(reader, stored, lowest, bitCount)
	} else {
		modulus, current := uint32(reader.Uvarint()), uint32(reader.Uvarint())
		unpackBits(reader, stored, 0, bitCount)
		for index, delta := range stored {
			current = min(current+delta, current+delta-modulus)
			stored[index] = lowest + current
		}
	}
	for index := len(values) - 1; index > 0 && storedCount < len(values); index-- {
		values[index] = values[sources[index]]
	}
}
