package linkcodec

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"time"
	"unsafe"
)

// value is a leaf of a payload, a shape, or the stream, type or ID of an event. It has no pointer, so copies are cheap.
// The zero value is the empty text.
type value struct {
	// number is in units of 10^-precision. If format is 0, it is a textLocation instead.
	number int64
	spelling
	// index is that in the column's dictionary, or 0.
	index uint16
	// digest is that of the token. Only an encoder has it.
	digest uint16
}

// spelling says how a number is written.
type spelling struct {
	// format is an index in model.formats.
	format uint16
	// Trailing zeros are removed, or added, to approach minScale digits after the point.
	precision, minScale uint8
}

func (v *value) equals(other *value) bool {
	return v.number == other.number && v.spelling == other.spelling
}

// Stores of text.
const (
	storeDictionary = iota
	storeHistory
	storeIdentifiers
	storeCount = 4
)

// textLocation has, from the lowest bit, a store (2 bits), two flags, a length (at bit 16) and an offset (at bit 32).
type textLocation int64

const (
	locationIsQuoted textLocation = storeCount << iota
	locationIsIdentifier
)

// textStore has recent text. Offsets count all bytes that it ever had, modulo 2^32.
type textStore struct {
	bytes        []byte
	droppedBytes uint32
}

// dropOldText keeps half of maxBytes once s has more than that, and reports whether it has dropped any.
func (s *textStore) dropOldText(maxBytes int) bool {
	if len(s.bytes) <= maxBytes {
		return false
	}
	count := len(s.bytes) - maxBytes/2
	s.bytes, s.droppedBytes = append(s.bytes[:0], s.bytes[count:]...), s.droppedBytes+uint32(count)
	return true
}

// locateText returns the location of the bytes from start to the end of a store.
func (m *model) locateText(storeIndex, start int) textLocation {
	s := &m.stores[storeIndex]
	return textLocation(s.droppedBytes+uint32(start))<<32 | textLocation(len(s.bytes)-start)<<16 | textLocation(storeIndex)
}

// readText returns the text at location without quotes, or nothing if it has been dropped.
func (m *model) readText(location textLocation) []byte {
	s := &m.stores[location&(storeCount-1)]
	start := uint64(uint32(location>>32) - s.droppedBytes)
	end := start + uint64(uint16(location>>16))
	if end > uint64(len(s.bytes)) {
		return nil
	}
	return s.bytes[start:end]
}

func viewString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

func viewBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }

const (
	wordBytes = 8
	// shortTextBytes are copied without a call.
	shortTextBytes = 32
	eachByte       = 0x0101010101010101
	zeroDigits     = '0' * eachByte
	maxScale       = 18
)

// appendText is append. It is faster for a short text that has spare capacity.
func appendText(buffer, text []byte) []byte {
	length := len(buffer)
	if len(text) > shortTextBytes || min(cap(text), cap(buffer)-length) < shortTextBytes {
		return append(buffer, text...)
	}
	copied := *(*[shortTextBytes]byte)(text[:shortTextBytes])
	*(*[shortTextBytes]byte)(buffer[length : length+shortTextBytes]) = copied
	return buffer[:length+len(text)]
}

// copyWithSpareCapacity returns an argument for appendText.
func copyWithSpareCapacity(text string) []byte {
	return append(make([]byte, 0, len(text)+shortTextBytes), text...)
}

// appendWord appends the first count bytes of the little-endian word.
func appendWord(buffer []byte, word uint64, count int) []byte {
	return binary.LittleEndian.AppendUint64(buffer, word)[:len(buffer)+count]
}

// appendValue appends the token of v.
func (m *model) appendValue(buffer []byte, v *value) []byte {
	if v.format == 0 {
		location := textLocation(v.number)
		if location&locationIsQuoted == 0 {
			return appendText(buffer, m.readText(location))
		}
		return append(appendText(append(buffer, '"'), m.readText(location)), '"')
	}
	if v.format == plainFormat {
		return appendDecimal(buffer, v, 1)
	}
	f := &m.formats[v.format]
	buffer = appendText(buffer, f.prefix)
	if f.kind == kindTimestamp {
		buffer = m.appendTimestamp(buffer, v, f)
	} else {
		buffer = appendDecimal(buffer, v, max(int(f.width), 1))
	}
	return appendText(buffer, f.suffix)
}

// spreadDigits returns the values of the 8 digits of a number below 10^8, the first in the lowest byte.
func spreadDigits(number uint32) uint64 {
	word := uint64(number/10000) | uint64(number%10000)<<32
	hundreds := word * 5243 >> 19 & 0x0000007f_0000007f
	word = hundreds | (word-100*hundreds)<<16
	tens := word * 103 >> 10 & 0x000f_000f_000f_000f
	return tens | (word-10*tens)<<8
}

// appendDecimal writes at least width digits before the point.
func appendDecimal(buffer []byte, v *value, width int) []byte {
	if v.number < 0 {
		buffer = append(buffer, '-')
	}
	magnitude, precision := computeMagnitude(v.number), int(v.precision)
	if magnitude >= 1e8 || precision+width > wordBytes || v.minScale > wordBytes {
		return appendLongDecimal(buffer, magnitude, v.spelling, width)
	}
	word := spreadDigits(uint32(magnitude))
	skippedCount := min(bits.TrailingZeros64(word)/8, wordBytes-precision-width)
	buffer = appendWord(buffer, word>>(8*skippedCount&63)|zeroDigits, wordBytes-precision-skippedCount)
	scale := max(precision-bits.LeadingZeros64(word)/8, int(v.minScale))
	buffer = append(buffer, '.')[:len(buffer)+min(scale, 1)]
	return appendWord(buffer, word>>uint(8*(wordBytes-precision))|zeroDigits, scale)
}

// appendLongDecimal is the general case of appendDecimal.
func appendLongDecimal(buffer []byte, magnitude uint64, s spelling, width int) []byte {
	// The number ends at offset end. Zeros pad it on both sides.
	const end = 5 * wordBytes
	var digits [end + 3*wordBytes + shortTextBytes]byte
	words := [...]uint64{2: spreadDigits(uint32(magnitude / 1e16)), 3: spreadDigits(uint32(magnitude / 1e8 % 1e8)), 4: spreadDigits(uint32(magnitude % 1e8)), 7: 0}
	start := end
	for index, word := range slices.Backward(words[:]) {
		binary.LittleEndian.PutUint64(digits[wordBytes*index:], word|zeroDigits)
		if word != 0 {
			start = wordBytes*index + bits.TrailingZeros64(word)/8
		}
	}
	point, scale := end-int(s.precision), int(max(s.precision, s.minScale))
	for scale > int(s.minScale) && digits[point+scale-1] == '0' {
		scale--
	}
	buffer = appendText(buffer, digits[min(start, point-width):point])
	if scale == 0 {
		return buffer
	}
	return appendText(append(buffer, '.'), digits[point:point+scale])
}

// Lengths of a timestamp without a fraction. Its number counts days, minutes or seconds since 1970.
const (
	dateBytes    = len("2006-01-02")
	minuteBytes  = len("2006-01-02T15:04")
	secondBytes  = len("2006-01-02T15:04:05")
	secondsInDay = 86_400
)

func countUnitSeconds(timestampBytes int) uint64 {
	switch timestampBytes {
	case dateBytes:
		return secondsInDay
	case minuteBytes:
		return 60
	}
	return 1
}

// cachedDate has the digits of the date that is dayCount-1 days after 1970-01-01.
type cachedDate struct{ dayCount, digits uint64 }

func (m *model) appendTimestamp(buffer []byte, v *value, f *format) []byte {
	magnitude, unit := computeMagnitude(v.number), uint64(powersOfTen[v.precision])
	seconds := magnitude / unit * countUnitSeconds(int(f.width))
	dayCount, clock := seconds/secondsInDay+1, uint32(seconds%secondsInDay)
	date := &m.dates[dayCount%uint64(len(m.dates))]
	if date.dayCount != dayCount {
		year, month, day := time.Unix(int64(seconds%(1<<38)), 0).UTC().Date()
		*date = cachedDate{dayCount, spreadDigits(uint32(year%10000*10000+int(month)*100+day)) | zeroDigits}
	}
	end, dateSeparator := len(buffer)+int(f.width), uint64(f.dateSeparator)
	buffer = appendWord(buffer, date.digits&0xffffffff|dateSeparator<<32|date.digits>>32&0xffff<<40|dateSeparator<<56, wordBytes)
	buffer = appendWord(buffer, date.digits>>48|uint64(f.timeSeparator)<<16, 3)
	digits := (spreadDigits(clock/3600*10000+clock/60%60*100+clock%60) | zeroDigits) >> 16
	buffer = appendWord(buffer, digits&0xffff|':'<<16|digits>>16&0xffff<<24|':'<<40|digits>>32<<48, wordBytes)[:end]
	if v.precision|v.minScale == 0 {
		return buffer
	}
	// The fraction is written as 0.x over the last digit.
	lastDigit := buffer[end-1]
	buffer = appendDecimal(buffer[:end-1], &value{number: int64(magnitude % unit), spelling: v.spelling}, 1)
	buffer[end-1] = lastDigit
	return buffer
}

var powersOfTen = func() (powers [maxScale + 1]int64) {
	powers[0] = 1
	for exponent := 1; exponent < len(powers); exponent++ {
		powers[exponent] = 10 * powers[exponent-1]
	}
	return powers
}()

// convertPrecision returns number, which has precision from, in precision to. The result may be truncated or overflow.
func convertPrecision(number int64, from, to uint8) int64 {
	if to >= from {
		return number * powersOfTen[to-from]
	}
	return number / powersOfTen[from-to]
}
