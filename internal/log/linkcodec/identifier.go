package linkcodec

import (
	"encoding/binary"
	"math/bits"
)

const (
	minHexadecimalDigits  = 8
	uuidBytes, uuidDigits = 36, 32
	// maxIdentifierStoreBytes is the size at which the older half of the identifiers is dropped.
	maxIdentifierStoreBytes = 128 << 10
	recentIdentifierCount   = 1024
	// minSharedDigits is the shortest prefix that is taken from the column's previous identifier.
	minSharedDigits = 4
)

// parseDigits returns the number that has count hexadecimal digits from text[offset], at most 8. It returns 0 if text is empty.
func parseDigits(text string, offset, count int) uint64 {
	if text == "" {
		return 0
	}
	var padded [wordBytes]byte
	source := viewBytes(text[offset:])
	if len(source) < wordBytes {
		copy(padded[:], source)
		source = padded[:]
	}
	word := binary.BigEndian.Uint64(source) >> (8 * (wordBytes - count) & 63)
	word = word&(0x0f*eachByte) + word>>6&eachByte*9
	word = (word | word>>4) & 0x00ff00ff00ff00ff
	word = (word | word>>8) & 0x0000ffff0000ffff
	return uint64(uint32(word | word>>16))
}

// appendDigits appends the lowest count hexadecimal digits of number, from 1 to 8.
func appendDigits(buffer []byte, number uint64, count int, isUpper byte) []byte {
	word := number << (4 * (wordBytes - count) & 63) & 0xffffffff
	word = (word | word<<16) & 0x0000ffff0000ffff
	word = (word | word<<8) & 0x00ff00ff00ff00ff
	word = (word | word<<4) & (0x0f * eachByte)
	letters := (word + 6*eachByte) >> 4 & eachByte
	return appendWord(buffer, bits.ReverseBytes64(word+zeroDigits+letters*uint64('a'-'0'-10-isUpper&1*('a'-'A'))), count)
}

// codeDigits codes count hexadecimal digits from text[offset], and appends them to buffer.
func (c *coder) codeDigits(buffer []byte, text string, offset, count int, isUpper byte) []byte {
	for ; count > 0; offset, count = offset+wordBytes, count-wordBytes {
		partCount := min(count, wordBytes)
		buffer = appendDigits(buffer, c.codeRaw(parseDigits(text, offset, partCount), uint(4*partCount)), partCount, isUpper)
	}
	return buffer
}

// identifierModel is the distribution of the parts of a column's identifiers that are not random.
type identifierModel struct {
	// layouts has a UUID's version and variant as one of the symbols below.
	layouts context
	// times has the time of a UUIDv7 relative to the commit time or to the previous one.
	times                     integerModel
	ageCost, stepCost         averageCost
	lastAge, lastMilliseconds int64
	// sharedLengths has the length of the prefix that equals the last identifier, as in counters.
	sharedLengths   integerModel
	lastSharedCount int
	last            textLocation
}

const (
	layoutOther = iota
	layoutRandom
	layoutTimeOrdered
)

// codeUUID codes the UUID at the start of text, and appends it to buffer.
func (m *model) codeUUID(buffer []byte, model *identifierModel, text string, isUpper byte) []byte {
	const standardVariant = 2
	versions := [...]uint64{layoutRandom: 4, layoutTimeOrdered: 7}
	var first48, middle32, last48 uint64
	var layout int
	if m.isEncoding {
		first48, middle32 = parseDigits(text, 0, 8)<<16|parseDigits(text, 9, 4), parseDigits(text, 14, 4)<<16|parseDigits(text, 19, 4)
		last48 = parseDigits(text, 24, 4)<<32 | parseDigits(text, 28, 8)
		for candidate := layoutRandom; candidate < len(versions); candidate++ {
			if middle32>>28 == versions[candidate] && middle32>>14&3 == standardVariant {
				layout = candidate
			}
		}
	}
	layout = m.codeSymbol(&model.layouts, layout) % len(versions)
	if layout == layoutTimeOrdered {
		first48 = uint64(m.codeUUIDTime(model, int64(first48)))
	} else {
		first48 = m.codeRaw(first48, 48)
	}
	if layout == layoutOther {
		middle32 = m.codeRaw(middle32, 32)
	} else {
		random := m.codeRaw(middle32>>16<<14|middle32&0x3fff, 26)
		middle32 = versions[layout]<<28 | random>>14<<16 | standardVariant<<14 | random&0x3fff
	}
	last48 = m.codeRaw(last48, 48)
	buffer = appendDigits(buffer, first48>>16, 8, isUpper)
	for _, group := range [...]uint64{first48, middle32 >> 16, middle32, last48 >> 32} {
		buffer = appendDigits(append(buffer, '-'), group, 4, isUpper)
	}
	return appendDigits(buffer, last48, 8, isUpper)
}

func (m *model) codeUUIDTime(model *identifierModel, milliseconds int64) int64 {
	commitMilliseconds := m.clocks[clockCommit] / 1000
	base, usesStep := commitMilliseconds-model.lastAge, model.stepCost < model.ageCost
	if usesStep {
		base = model.lastMilliseconds
	}
	milliseconds = base + m.codeInteger(&model.times, convertFlag(usesStep), milliseconds-base)
	model.ageCost.add(countBits(milliseconds - commitMilliseconds + model.lastAge))
	model.stepCost.add(countBits(milliseconds - model.lastMilliseconds))
	model.lastAge, model.lastMilliseconds = commitMilliseconds-milliseconds, milliseconds
	m.clocks[clockUUID] = 1000 * milliseconds
	return milliseconds
}

// codeIdentifier codes text, which has the format f and is empty when decoding.
func (m *model) codeIdentifier(model *identifierModel, f *format, text string) textLocation {
	store := &m.stores[storeIdentifiers]
	store.dropOldText(maxIdentifierStoreBytes)
	start := len(store.bytes)
	if f.kind == kindUUID {
		store.bytes = m.codeUUID(appendText(store.bytes, f.prefix), model, text[min(len(f.prefix), len(text)):], f.width)
	} else {
		store.bytes = m.codeDigitRuns(store.bytes, model, f, text)
	}
	store.bytes = appendText(store.bytes, f.suffix)
	model.last = m.locateText(storeIdentifiers, start)
	return model.last
}

func (m *model) codeDigitRuns(buffer []byte, model *identifierModel, f *format, text string) []byte {
	previous, sharedCount, start := m.readText(model.last), 0, len(buffer)
	if m.isEncoding && len(f.runs) > 0 {
		sharedCount = measureCommonPrefix(text, viewString(previous))
		sharedCount *= convertFlag(sharedCount >= len(f.runs[0].literal)+minSharedDigits)
	}
	sharedCount = m.codeCount(&model.sharedLengths, countBits(int64(model.lastSharedCount)), sharedCount, len(previous))
	model.lastSharedCount = sharedCount
	for index := range f.runs {
		run := &f.runs[index]
		buffer = appendText(buffer, run.literal)
		digitCount := run.digitCount
		if offset := len(buffer) - start; offset < sharedCount {
			shared := previous[offset:min(sharedCount, offset+digitCount)]
			buffer, digitCount = append(buffer, shared...), digitCount-len(shared)
		}
		buffer = m.codeDigits(buffer, text, len(buffer)-start, digitCount, f.width)
	}
	return buffer
}

// recentIdentifiers has the last new identifiers of all columns, because one often refers to another's value.
type recentIdentifiers struct {
	locations [recentIdentifierCount]textLocation
	// end counts the additions, modulo 2^16.
	end uint16
	// endsByHash has the value of end before a text was added. Only an encoder has it.
	endsByHash []uint16
}

func (r *recentIdentifiers) add(location textLocation, hash uint64) {
	r.locations[r.end%recentIdentifierCount] = location
	if r.endsByHash != nil {
		r.endsByHash[hash%(4*recentIdentifierCount)] = r.end
	}
	r.end++
}

func (r *recentIdentifiers) locate(distance int) textLocation {
	return r.locations[(r.end-1-uint16(distance))%recentIdentifierCount]
}

// guessDistance returns the only distance at which the text of hash can be found.
func (r *recentIdentifiers) guessDistance(hash uint64) int {
	return int(r.end-1-r.endsByHash[hash%(4*recentIdentifierCount)]) % recentIdentifierCount
}
