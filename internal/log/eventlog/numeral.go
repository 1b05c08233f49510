package eventlog

import (
	"encoding/binary"
	"math/bits"
)

const (
	// maxSlotDigits is the longest number. A longer run of digits takes several slots.
	maxSlotDigits = 8
	// A numeral is a number shifted left by digitCountBits, plus its count of digits minus 1.
	digitCountBits = 3
	digitCountMask = 1<<digitCountBits - 1
)

// parseNumeral parses the leading digits of text, of which there may be none.
func parseNumeral(text []byte) (numeral uint32, digitCount int) {
	var word uint64
	if len(text) >= maxSlotDigits {
		word = binary.LittleEndian.Uint64(text)
	} else {
		for index, character := range text {
			word |= uint64(character) << (8 * index)
		}
	}
	digitCount = countLeadingDigits(word)
	return combineDigits(word, digitCount), digitCount
}

// countLeadingDigits returns the count of digits with which the little-endian text in word starts.
func countLeadingDigits(word uint64) int {
	// Each byte becomes its digit's value. The addition sets the high bit of a byte above 9.
	word ^= 0x3030303030303030
	return bits.TrailingZeros64((word+0x7676767676767676|word)&0x8080808080808080) >> 3
}

// countLeadingNonDigits returns the count of bytes before the first digit in word, which is 8 without one.
func countLeadingNonDigits(word uint64) int {
	word ^= 0x3030303030303030
	return bits.TrailingZeros64(^(word&0x7f7f7f7f7f7f7f7f+0x7676767676767676|word)&0x8080808080808080) >> 3
}

// combineDigits returns the numeral of the first digitCount bytes of word.
func combineDigits(word uint64, digitCount int) uint32 {
	// Combine adjacent digits into groups of 2, 4 and 8.
	word = word & 0x0f0f0f0f0f0f0f0f << (-8 * digitCount & 63)
	word = (word*10 + word>>8) & 0x00ff00ff00ff00ff
	word = (word*100 + word>>16) & 0x0000ffff0000ffff
	return uint32(word*10000+word>>32)<<digitCountBits | uint32(digitCount-1)
}

// digitGroups maps a number to the values of its four digits, the first in the lowest byte.
var digitGroups = func() (groups [10000]uint32) {
	for number := range uint32(len(groups)) {
		groups[number] = number/1000 | number/100%10<<8 | number/10%10<<16 | number%10<<24
	}
	return groups
}()

// formatNumber returns the text of number modulo 10^8, with leading zeros up to width digits, in little-endian order.
func formatNumber(number uint32, width int) (text uint64, digitCount int) {
	text = uint64(digitGroups[number/10000%10000]) | uint64(digitGroups[number%10000])<<32
	skippedDigits := min(bits.TrailingZeros64(text)>>3, maxSlotDigits-width)
	return (text | 0x3030303030303030) >> (8 * skippedDigits & 63), maxSlotDigits - skippedDigits
}

func splitNumeral(numeral uint32) (number uint32, digitCount int) {
	return numeral >> digitCountBits, int(numeral&digitCountMask) + 1
}

func appendNumeral(buffer []byte, numeral uint32) []byte {
	text, digitCount := formatNumber(splitNumeral(numeral))
	return binary.LittleEndian.AppendUint64(buffer, text)[:len(buffer)+digitCount]
}
