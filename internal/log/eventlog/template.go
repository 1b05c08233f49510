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
type memberList struct{ indexes, predecessors []int16 }

// collectMembers fills m. runIndexes identifies each value's stream, or is nil.
func (m *memberList) collectMembers(assignments []byte, templateIndex int, runIndexes []uint16) {
	m.indexes, m.predecessors = m.indexes[:0], m.predecessors[:0]
	var memberCounts [blockEvents]int16
	for index, assigned := range assignments {
		if int(assigned) != templateIndex {
			continue
		}
		m.indexes = append(m.indexes, int16(index))
		predecessor := int16(noPredecessor)
		if runIndexes != nil {
			predecessor, memberCounts[runIndexes[index]] = memberCounts[runIndexes[index]]-1, int16(len(m.indexes))
		}
		m.predecessors = append(m.predecessors, predecessor)
	}
}

type templateEncoder struct {
	templates   []template
	indexByKey  map[string]byte
	assignments []byte
	members     memberList
	text        []byte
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
			current = e.findTemplate(value)
			if !e.templates[current].matchValue(&e.padded) {
				e.templates[current].addValue(value)
			}
		}
		e.assignments = append(e.assignments, current)
	}
	return len(values) >= minTemplateValues*len(e.templates)
}

// findTemplate returns the index of the template of value, which it creates if necessary.
func (e *templateEncoder) findTemplate(value []byte) byte {
	key := e.text[:0]
	for offset := 0; offset < len(value); offset++ {
		character := value[offset]
		if isDigit(character) {
			_, digitCount := parseNumeral(value[offset:])
			character, offset = slotMarker, offset+digitCount-1
		}
		key = append(key, character)
	}
	e.text = key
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
	for index := range e.templates {
		if len(e.templates[index].slots) > 0 {
			e.members.collectMembers(e.assignments, index, runIndexes)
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
