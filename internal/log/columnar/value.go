package columnar

import (
	"math"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"github.com/zeebo/xxh3"
)

type kind uint8

const (
	kindText kind = iota
	kindHexadecimal
	kindUUID
	kindDecimal
	// kindTimestamp has a T between the date and the time, and kindSpacedTimestamp a space.
	kindTimestamp
	kindSpacedTimestamp
	kindCount
)

func (k kind) isIdentifier() bool { return k == kindHexadecimal || k == kindUUID }

func (k kind) isNumeric() bool { return k >= kindDecimal }

// form is the spelling of a value, apart from its scale and text.
type form struct {
	kind     kind
	isQuoted bool
	// width is the count of digits before the point if they have leading zeros, and otherwise 0.
	width uint8
}

// value is a leaf of a payload, a shape, or the stream, type or ID of an event. Equal bytes parse to equal values.
type value struct {
	// For a numeric kind, text is empty or has what surrounds the number, with one hole.
	text string
	// number is in units of 10^-scale. For a timestamp it counts seconds since 1970.
	number int64
	form
	scale uint8
}

const (
	// hole marks the position of a number in a value's text, and of a leaf in a shape.
	hole = "\x00"

	minHexadecimalDigits = 8
	maxIdentifierBytes   = 64
	maxNumericBytes      = 96
	uuidBytes            = 36
	timestampBytes       = len("2006-01-02T15:04:05")
	maxScale             = 18
)

var powersOfTen = func() (powers [maxScale + 1]int64) {
	powers[0] = 1
	for exponent := 1; exponent < len(powers); exponent++ {
		powers[exponent] = 10 * powers[exponent-1]
	}
	return powers
}()

func viewString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

func (v *value) computeHash() uint64 {
	const oddMultiplier = 0x9e3779b97f4a7c15
	hash := (uint64(v.number)<<5 + uint64(v.scale)) * oddMultiplier
	if v.text != "" {
		hash ^= xxh3.HashString(v.text)
	}
	return hash
}

func isDigit(character byte) bool { return character-'0' < 10 }

// parseValue returns a value that renders as text, and may share its memory.
func parseValue(text string) (v value) {
	if len(text) >= 2 && text[0] == '"' && text[len(text)-1] == '"' {
		v.isQuoted, text = true, text[1:len(text)-1]
	}
	v.text = text
	switch {
	case len(text) == uuidBytes && hasUUIDPrefix(text):
		v.kind = kindUUID
	case len(text) >= minHexadecimalDigits && len(text) <= maxIdentifierBytes && measureHexadecimal(text) == len(text):
		v.kind = kindHexadecimal
	case len(text) <= maxNumericBytes:
		v.extractNumber()
	}
	return v
}

// extractNumber makes v numeric if its text has a timestamp, or few numbers, of which it takes the last long one.
func (v *value) extractNumber() {
	const maxNumberCount, lengthTolerance = 4, 2
	text, best := v.text, *v
	var bestStart, bestLength, numberCount int
	for offset := 0; offset < len(text) && best.kind < kindTimestamp; {
		if !isDigit(text[offset]) {
			if text[offset] == hole[0] {
				return
			}
			offset++
			continue
		}
		candidate := value{form: form{isQuoted: v.isQuoted}}
		length := candidate.parseTimestamp(text[offset:])
		if length == 0 {
			length = candidate.parseDecimal(text[offset:])
		}
		numberCount++
		isHexadecimal := offset+length < len(text) && measureHexadecimal(text[offset:]) >= minHexadecimalDigits
		if length == 0 || numberCount > maxNumberCount || isHexadecimal {
			return
		}
		if length+lengthTolerance >= bestLength {
			best, bestStart, bestLength = candidate, offset, length
		}
		offset += length
	}
	prefix, suffix := text[:bestStart], text[bestStart+bestLength:]
	if prefix == "-" && best.kind == kindDecimal && best.number != 0 {
		prefix, best.number = "", -best.number
	}
	if bestLength > 0 && len(prefix)+len(suffix) > 0 {
		best.text = prefix + hole + suffix
	}
	*v = best
}

// parseDecimal returns the length of the number at the start of text, or 0 if its integer part is too long.
func (v *value) parseDecimal(text string) (length int) {
	v.kind, v.number = kindDecimal, 0
	for ; length < len(text) && isDigit(text[length]); length++ {
		if v.number >= math.MaxInt64/10 || length > maxScale {
			return 0
		}
		v.number = 10*v.number + int64(text[length]-'0')
	}
	if length > 1 && text[0] == '0' {
		v.width = uint8(length)
	}
	return length + v.parseFraction(text[length:])
}

// parseFraction adds as many digits after a leading point as fit in v.number, and returns the length that it has used.
func (v *value) parseFraction(text string) (length int) {
	if text == "" || text[0] != '.' {
		return 0
	}
	for offset := 1; offset < len(text) && isDigit(text[offset]) && v.number < math.MaxInt64/10 && v.scale < maxScale; offset++ {
		v.number = 10*v.number + int64(text[offset]-'0')
		v.scale++
		length = offset + 1
	}
	return length
}

// parseTimestamp returns the length of the timestamp at the start of text, or 0.
func (v *value) parseTimestamp(text string) int {
	if len(text) < timestampBytes || text[4] != '-' || text[13] != ':' {
		return 0
	}
	readPair := func(offset int) int { return 10*int(text[offset]-'0') + int(text[offset+1]-'0') }
	seconds := time.Date(100*readPair(0)+readPair(2), time.Month(readPair(5)), readPair(8), readPair(11), readPair(14), readPair(17), 0, time.UTC).Unix()
	v.kind = kindTimestamp + kind(convertFlag(text[10] == ' '))
	var buffer [2 * timestampBytes]byte
	if seconds < 0 || string(appendTimestamp(buffer[:0], v.kind, seconds)) != text[:timestampBytes] {
		return 0
	}
	v.number = seconds
	return timestampBytes + v.parseFraction(text[timestampBytes:])
}

func appendTimestamp(buffer []byte, spelling kind, seconds int64) []byte {
	instant := time.Unix(seconds, 0).UTC()
	year, month, day := instant.Date()
	hour, minute, second := instant.Clock()
	separators := "--T::"
	if spelling == kindSpacedTimestamp {
		separators = "-- ::"
	}
	buffer = appendPadded(buffer, uint64(year), 4)
	for index, field := range [...]int{int(month), day, hour, minute, second} {
		buffer = append(buffer, separators[index], '0'+byte(field/10), '0'+byte(field%10))
	}
	return buffer
}

func appendPadded(buffer []byte, number uint64, width uint8) []byte {
	for exponent := min(int(width)-1, maxScale); exponent > 0 && number < uint64(powersOfTen[exponent]); exponent-- {
		buffer = append(buffer, '0')
	}
	return strconv.AppendUint(buffer, number, 10)
}

// appendTo reverses parseValue.
func (v *value) appendTo(buffer []byte) []byte {
	if v.isQuoted {
		buffer = append(buffer, '"')
	}
	switch {
	case !v.kind.isNumeric():
		buffer = append(buffer, v.text...)
	case v.text == "":
		buffer = v.appendNumber(buffer)
	default:
		prefix, suffix, _ := strings.Cut(v.text, hole)
		buffer = append(v.appendNumber(append(buffer, prefix...)), suffix...)
	}
	if v.isQuoted {
		buffer = append(buffer, '"')
	}
	return buffer
}

func (v *value) appendNumber(buffer []byte) []byte {
	if v.number < 0 {
		buffer = append(buffer, '-')
	}
	magnitude, unit := computeMagnitude(v.number), uint64(powersOfTen[v.scale])
	if v.kind == kindDecimal {
		buffer = appendPadded(buffer, magnitude/unit, v.width)
	} else {
		buffer = appendTimestamp(buffer, v.kind, int64(magnitude/unit))
	}
	if v.scale > 0 {
		buffer = appendPadded(append(buffer, '.'), magnitude%unit, v.scale)
	}
	return buffer
}
