package linkcodec

import (
	"math"
	"strings"
	"time"
)

// Only an encoder parses, so this file is no part of the format.

const maxNumericBytes = 96

// numeral is a number as it is written.
type numeral struct {
	formatHeader
	// number is in units of 10^-scale.
	number int64
	scale  uint8
}

func isDigit(character byte) bool { return character-'0' < 10 }

// parseDecimal returns the length of the number at the start of text, or 0 if there is none or its integer part is too long.
func (n *numeral) parseDecimal(text string) (length int) {
	*n = numeral{formatHeader: formatHeader{kind: kindDecimal}}
	for ; length < len(text) && isDigit(text[length]); length++ {
		if n.number >= math.MaxInt64/10 || length > maxScale {
			return 0
		}
		n.number = 10*n.number + int64(text[length]-'0')
	}
	if length == 0 {
		return 0
	}
	if length > 1 && text[0] == '0' {
		n.width = uint8(length)
	}
	return length + n.parseFraction(text[length:])
}

// parseFraction adds as many digits after a leading point as fit in n.number, and returns the length that it has used.
func (n *numeral) parseFraction(text string) (length int) {
	if text == "" || text[0] != '.' {
		return 0
	}
	for offset := 1; offset < len(text) && isDigit(text[offset]) && n.number < math.MaxInt64/10 && n.scale < maxScale; offset++ {
		n.number = 10*n.number + int64(text[offset]-'0')
		n.scale++
		length = offset + 1
	}
	return length
}

// parseTimestamp returns the length of the timestamp at the start of text, or 0. The caller verifies that it renders as text.
func (n *numeral) parseTimestamp(text string) int {
	if len(text) < dateBytes || text[4] != '-' && text[4] != '/' || text[7] != text[4] {
		return 0
	}
	*n = numeral{formatHeader: formatHeader{kind: kindTimestamp, width: byte(dateBytes), dateSeparator: text[4]}}
	readPair := func(offset int) int { return 10*int(text[offset]-'0') + int(text[offset+1]-'0') }
	var clock int
	if len(text) >= minuteBytes && text[13] == ':' {
		n.width, n.timeSeparator, clock = byte(minuteBytes), text[dateBytes], 3600*readPair(11)+60*readPair(14)
		if len(text) >= secondBytes && text[minuteBytes] == ':' {
			n.width, clock = byte(secondBytes), clock+readPair(17)
		}
	}
	year, month, day := 100*readPair(0)+readPair(2), readPair(5), readPair(8)
	if year < 1970 || year > 9999 || month > 12 || day > 31 {
		return 0
	}
	n.number = time.Date(year, time.Month(month), day, 0, 0, clock, 0, time.UTC).Unix() / int64(countUnitSeconds(int(n.width)))
	return int(n.width) + n.parseFraction(text[n.width:])
}

func isSignable(prefix string) bool { return prefix == "" || prefix == `"` }

// cutAffixes returns the text between the prefix and the suffix of f.
func cutAffixes(text string, f *format) (inner string, found bool) {
	inner, found = strings.CutPrefix(text, viewString(f.prefix))
	if !found {
		return "", false
	}
	return strings.CutSuffix(inner, viewString(f.suffix))
}

// parseInFormat reports whether text is a number in f.
func (n *numeral) parseInFormat(text string, f *format) bool {
	text, found := cutAffixes(text, f)
	if !found || text == "" {
		return false
	}
	if f.kind == kindTimestamp {
		return n.parseTimestamp(text) == len(text) && n.formatHeader == f.formatHeader
	}
	isNegative := text[0] == '-' && len(text) > 1 && isSignable(viewString(f.prefix))
	text = text[convertFlag(isNegative):]
	if n.parseDecimal(text) != len(text) || n.width != f.width && (n.width != 0 || len(text) < int(f.width)) {
		return false
	}
	if isNegative {
		n.number = -n.number
	}
	return !isNegative || n.number != 0
}

// extractNumber reports whether text has a timestamp, or few numbers, of which it takes the last long one. It sets m.descriptor.
func (m *model) extractNumber(best *numeral, text string) bool {
	const maxNumberCount, lengthTolerance = 4, 2
	if len(text) > maxNumericBytes || strings.Contains(text, hole) {
		return false
	}
	*best = numeral{}
	var bestStart, bestLength, numberCount int
	for offset := 0; offset < len(text) && best.kind != kindTimestamp; {
		if !isDigit(text[offset]) {
			offset++
			continue
		}
		var candidate numeral
		length := candidate.parseTimestamp(text[offset:])
		if length == 0 {
			length = candidate.parseDecimal(text[offset:])
		}
		numberCount++
		if hexadecimalCount, _ := measureHexadecimal(text[offset:]); length == 0 || numberCount > maxNumberCount || hexadecimalCount >= minHexadecimalDigits {
			return false
		}
		if length+lengthTolerance >= bestLength {
			*best, bestStart, bestLength = candidate, offset, length
		}
		offset += length
	}
	prefix := text[:bestStart]
	if unsigned, hasSign := strings.CutSuffix(prefix, "-"); hasSign && isSignable(unsigned) && best.kind == kindDecimal && best.number != 0 {
		prefix, best.number = unsigned, -best.number
	}
	m.descriptor = append(append(append(best.appendTo(m.descriptor[:0]), prefix...), hole...), text[bestStart+bestLength:]...)
	return bestLength > 0
}

// Classes of characters.
const (
	classDigit = 1 << iota
	classLowerHexadecimal
	classUpperHexadecimal
	classOtherLetter
	classOther
	classLetters = classLowerHexadecimal | classUpperHexadecimal
)

var characterClasses = func() (classes [256]uint8) {
	for index := range classes {
		switch character := byte(index); {
		case isDigit(character):
			classes[index] = classDigit
		case character-'a' < 6:
			classes[index] = classLowerHexadecimal
		case character-'A' < 6:
			classes[index] = classUpperHexadecimal
		case character|0x20-'a' < 26:
			classes[index] = classOtherLetter
		default:
			classes[index] = classOther
		}
	}
	return classes
}()

func combineClasses(text string) (classes uint8) {
	for index := range len(text) {
		classes |= characterClasses[text[index]]
	}
	return classes
}

// isInCase reports whether classes has only hexadecimal digits, in upper case if isUpper is 1 and else in lower case.
func isInCase(classes uint8, isUpper byte) bool {
	return classes&^(classDigit|classLowerHexadecimal<<isUpper) == 0
}

func findCase(classes uint8) (isUpper byte) {
	return byte(convertFlag(classes&classUpperHexadecimal != 0))
}

// measureHexadecimal returns the count of hexadecimal digits of one case at the start of text, or 0 if the first
// maxNumericBytes are decimal. Without that limit, each step in a long decimal text would scan all of its rest.
func measureHexadecimal(text string) (count int, isUpper byte) {
	var classes uint8
	for ; count < len(text) && (count < maxNumericBytes || classes&classLetters != 0); count++ {
		next := classes | characterClasses[text[count]]
		if !isInCase(next, findCase(next)) {
			break
		}
		classes = next
	}
	return count * convertFlag(classes&classLetters != 0), findCase(classes)
}

// classifyUUID returns the classes of the digits of the UUID at the start of text, or classOther.
func classifyUUID(text string) uint8 {
	if len(text) < uuidBytes || text[8] != '-' || text[13] != '-' || text[18] != '-' || text[23] != '-' {
		return classOther
	}
	return combineClasses(text[:8]) | combineClasses(text[9:13]) | combineClasses(text[14:18]) | combineClasses(text[19:23]) | combineClasses(text[24:uuidBytes])
}

// classifyInFormat returns the classes of the digits of text if it is an identifier in f, and otherwise 0.
func classifyInFormat(text string, f *format) (classes uint8) {
	if f.kind == kindUUID {
		if inner, found := cutAffixes(text, f); found && len(inner) == uuidBytes {
			classes, text = classifyUUID(inner), viewString(f.suffix)
		}
	}
	for _, run := range f.runs {
		rest, found := strings.CutPrefix(text, viewString(run.literal))
		if !found || len(rest) < run.digitCount {
			return 0
		}
		classes, text = classes|combineClasses(rest[:run.digitCount]), rest[run.digitCount:]
	}
	if text != viewString(f.suffix) || !isInCase(classes, f.width) {
		return 0
	}
	return classes
}

// extractIdentifier returns the classes and the count of the hexadecimal digits in text, and sets m.descriptor. The digits
// are a UUID, the long runs in a short literal, or all of text apart from separators. The count is 0 if there are none.
func (m *model) extractIdentifier(text string) (classes uint8, digitCount int) {
	const maxLiteralBytes = 24
	if len(text) > maxFormattedBytes || strings.Contains(text, hole) || strings.Contains(text, " ") {
		return 0, 0
	}
	for offset := 0; offset+uuidBytes <= len(text) && len(text) <= uuidBytes+maxLiteralBytes; offset++ {
		if classes := classifyUUID(text[offset:]); isInCase(classes, findCase(classes)) {
			m.descriptor = formatHeader{kind: kindUUID, width: findCase(classes)}.appendTo(m.descriptor[:0])
			m.descriptor = append(append(append(m.descriptor, text[:offset]...), hole...), text[offset+uuidBytes:]...)
			return classes | classLetters, uuidDigits
		}
	}
	classes, digitCount = m.maskDigitRuns(text, minHexadecimalDigits)
	if digitCount == 0 || len(text)-digitCount > maxLiteralBytes {
		classes, digitCount = m.maskDigitRuns(text, 1)
		if strings.Trim(strings.TrimPrefix(viewString(m.descriptor[descriptorHeaderBytes:]), "0x"), hole+":-#") != "" {
			return 0, 0
		}
	}
	return classes, digitCount * convertFlag(isInCase(classes, findCase(classes)))
}

// maskDigitRuns sets m.descriptor to text with holes for each word that consists of at least minDigitCount hexadecimal digits.
func (m *model) maskDigitRuns(text string, minDigitCount int) (classes uint8, digitCount int) {
	m.descriptor = append(formatHeader{kind: kindHexadecimal}.appendTo(m.descriptor[:0]), text...)
	for start := 0; start < len(text); {
		if strings.HasPrefix(text[start:], "0x") {
			start += len("0x")
		}
		var wordClasses uint8
		end := start
		for ; end < len(text) && characterClasses[text[end]] != classOther; end++ {
			wordClasses |= characterClasses[text[end]]
		}
		if end-start >= minDigitCount && wordClasses&classOtherLetter == 0 {
			classes, digitCount = classes|wordClasses, digitCount+end-start
			clear(m.descriptor[descriptorHeaderBytes:][start:end])
		}
		start = end + 1
	}
	m.descriptor[1] = findCase(classes)
	return classes, digitCount
}
