package eventlog

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/kolvana/realmlog/internal/base/bincodec"
)

const (
	minTemplateValues     = 4
	maxTemplateValueBytes = 2048
	// slotMarker stands for a slot in a template's key. It cannot occur elsewhere, because it is a digit.
	slotMarker = '0'
)

// A slot starts with a byte: the width from 1 to maxSlotDigits to which its numbers are padded with zeros, or one of these.
const (
	slotsEnd = 0
	// slotNumerals is for a slot with inconsistent padding. It stores numerals instead of numbers.
	slotNumerals = maxSlotDigits + 1
)

// memberList has the values of a column that use one template.
type memberList struct {
	indexes, predecessors []int16
	// sorted has the indexes of all values by template, and ends the end of each template's in it.
	sorted [blockEvents]int16
	ends   [256]int16
	// memberCounts is zero between calls.
	memberCounts [blockEvents]int16
}

// sortByTemplate precedes collectMembers. The parameter assignments has the template of each value.
func (m *memberList) sortByTemplate(assignments []byte) {
	clear(m.ends[:])
	for _, assigned := range assignments {
		m.ends[assigned]++
	}
	var start int16
	for index := 0; int(start) < len(assignments); index++ {
		m.ends[index], start = start, start+m.ends[index]
	}
	for index, assigned := range assignments {
		m.sorted[m.ends[assigned]] = int16(index)
		m.ends[assigned]++
	}
}

// collectMembers fills m.indexes and m.predecessors. runIndexes identifies each value's stream, or is nil.
func (m *memberList) collectMembers(templateIndex int, runIndexes []uint16) {
	var start int16
	if templateIndex > 0 {
		start = m.ends[templateIndex-1]
	}
	// The end of a template after the last used one is 0.
	m.indexes, m.predecessors = m.sorted[start:max(start, m.ends[templateIndex])], m.predecessors[:0]
	if runIndexes == nil {
		for range m.indexes {
			m.predecessors = append(m.predecessors, noPredecessor)
		}
		return
	}
	for member, index := range m.indexes {
		count := &m.memberCounts[runIndexes[index]]
		m.predecessors, *count = append(m.predecessors, *count-1), int16(member+1)
	}
	for _, index := range m.indexes {
		m.memberCounts[runIndexes[index]] = 0
	}
}

type templateEncoder struct {
	templates   []template
	indexByKey  map[string]byte
	assignments []byte
	members     memberList
	key         [paddedOffsetMask + 8]byte
	padded      paddedValue
}

// assignTemplates groups values by template. It returns false, early, if they do not share few templates.
func (e *templateEncoder) assignTemplates(values [][]byte) bool {
	e.templates, e.assignments, e.indexByKey = e.templates[:0], e.assignments[:0], map[string]byte{}
	var current byte
	for index, value := range values {
		if maxTemplates := 8 + index/8; len(value) > maxTemplateValueBytes || len(e.templates) > maxTemplates {
			return false
		}
		e.padded.setValue(value)
		if index == 0 || !e.templates[current].matchValue(&e.padded) {
			current = e.findTemplate()
			if !e.templates[current].matchValue(&e.padded) {
				e.templates[current].addValue(value)
			}
		}
		e.assignments = append(e.assignments, current)
	}
	return len(values) >= minTemplateValues*len(e.templates)
}

// findTemplate returns the index of the template of e.padded, which it creates if necessary.
func (e *templateEncoder) findTemplate() byte {
	offset, keyLength := 0, 0
	for offset < e.padded.length {
		word := e.padded.loadWord(offset)
		binary.LittleEndian.PutUint64(e.key[keyLength&paddedOffsetMask:], word)
		literalCount := countLeadingNonDigits(word)
		offset, keyLength = offset+literalCount, keyLength+literalCount
		if literalCount < 8 && offset < e.padded.length {
			e.key[keyLength&paddedOffsetMask] = slotMarker
			offset, keyLength = offset+countLeadingDigits(e.padded.loadWord(offset)), keyLength+1
		}
	}
	key := e.key[:keyLength-(offset-e.padded.length)]
	index, found := e.indexByKey[string(key)]
	if !found {
		index = byte(len(e.templates))
		e.templates, e.indexByKey[string(key)] = slices.Grow(e.templates, 1)[:index+1], index
		e.templates[index].reset(slices.Clone(key))
	}
	return index
}

// appendTemplates appends the values of the last successful assignTemplates.
func (e *templateEncoder) appendTemplates(buffer []byte, runIndexes []uint16) []byte {
	buffer = append(buffer, byte(len(e.templates)))
	if len(e.templates) > 1 {
		buffer = append(buffer, e.assignments...)
	}
	e.members.sortByTemplate(e.assignments)
	for index := range e.templates {
		if len(e.templates[index].slots) > 0 {
			e.members.collectMembers(index, runIndexes)
		}
		buffer = e.appendSlots(buffer, &e.templates[index])
	}
	return buffer
}

// appendSlots appends literals and columns alternately. A slot with one value becomes part of the literal.
func (e *templateEncoder) appendSlots(buffer []byte, source *template) []byte {
	source.visitVaryingSlots(func(text []byte, slot *templateSlot) {
		buffer = bincodec.AppendBytes(buffer, text)
		if slot != nil {
			column := slot.numerals[:source.valueCount]
			buffer = appendNumbers(append(buffer, removeDigitCounts(column)), column, e.members.predecessors)
		}
	})
	return append(buffer, slotsEnd)
}

// removeDigitCounts converts numerals to numbers and returns their common
// padded width, or leaves them and returns slotNumerals.
func removeDigitCounts(numerals []uint32) byte {
	lowestUnpadded := [maxSlotDigits]uint32{0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7}
	// Bit n of each mask stands for numerals of n+1 digits.
	var lengths, paddedLengths uint32
	for _, numeral := range numerals {
		lengthBit := numeral & digitCountMask
		lengths |= 1 << lengthBit
		paddedLengths |= (numeral>>digitCountBits - lowestUnpadded[lengthBit]) >> 31 << lengthBit
	}
	width := bits.TrailingZeros32(lengths) + 1
	if paddedLengths>>width != 0 {
		return slotNumerals
	}
	for index := range numerals {
		numerals[index] >>= digitCountBits
	}
	return byte(width)
}

// shortLiteralBytes is the length that is copied without a function call.
const shortLiteralBytes = 32

type decodedSlot struct {
	literalPrefix [shortLiteralBytes]byte
	literal       []byte
	width         int
	numbers       [blockEvents]uint32
}

type templateDecoder struct {
	members       memberList
	slots         []decodedSlot
	suffix        []byte
	maxValueBytes int
}

// readSlots reads what appendSlots wrote. It limits the size of each value.
func (d *templateDecoder) readSlots(reader *bincodec.Reader) {
	d.slots = d.slots[:0]
	for minValueBytes := 0; ; {
		literal, width := reader.Bytes(), int(reader.Byte())
		minValueBytes += len(literal) + min(width, 1)
		if minValueBytes > maxTemplateValueBytes || width > slotNumerals {
			reader.Fail()
			literal, width = nil, slotsEnd
		}
		if width == slotsEnd {
			d.suffix, d.maxValueBytes = literal, minValueBytes+maxSlotDigits*len(d.slots)
			return
		}
		d.slots = slices.Grow(d.slots, 1)[:len(d.slots)+1]
		slot := &d.slots[len(d.slots)-1]
		slot.literal, slot.width = literal, width
		copy(slot.literalPrefix[:], literal)
		readNumbers(reader, slot.numbers[:len(d.members.indexes)], d.members.predecessors)
	}
}

func (d *templateDecoder) appendValue(buffer []byte, member int) []byte {
	end := len(buffer)
	buffer = slices.Grow(buffer, d.maxValueBytes+shortLiteralBytes)
	buffer = buffer[:cap(buffer)]
	for index := range d.slots {
		slot := &d.slots[index]
		prefix := slot.literalPrefix
		*(*[shortLiteralBytes]byte)(buffer[end:]) = prefix
		if len(slot.literal) > shortLiteralBytes {
			copy(buffer[end:], slot.literal)
		}
		end += len(slot.literal)
		number, width := slot.numbers[member], slot.width
		if width == slotNumerals {
			number, width = splitNumeral(number)
		}
		text, digitCount := formatNumber(number, width)
		binary.LittleEndian.PutUint64(buffer[end:], text)
		end += digitCount
	}
	return append(buffer[:end], d.suffix...)
}
