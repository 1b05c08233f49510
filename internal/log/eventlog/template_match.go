package eventlog

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// template is the text that values have in common apart from decimal numbers.
//
// Events of one type are mostly the same keys around different numbers. A
// general compressor pays for a match between any two numbers and codes their
// digits one by one. Here the text is stored once per block and each number
// position, a slot, becomes a bit-packed column. This needs no knowledge of
// JSON, and reproduces any bytes exactly.
//
// Many slots, such as those of a date, have one number in a whole block. So a
// slot is compared as text until a value differs in it, and only then parsed.
type template struct {
	slots []templateSlot
	// suffix is the text after the last slot.
	suffix     []byte
	valueCount int
	// steps matches the values that differ from the recorded ones only in varying slots.
	steps []matchStep
	// text is scratch memory.
	text []byte
}

type templateSlot struct {
	// literal is the text before the slot.
	literal []byte
	// numerals has one item while all values agree, and otherwise one for each value.
	numerals []uint32
}

const (
	stepWordCount = 3
	stepBytes     = 8 * stepWordCount
	// paddedOffsetMask bounds an offset in a paddedValue.
	paddedOffsetMask = 2*maxTemplateValueBytes - 1
)

// matchStep compares length bytes under masks with words, and then parses a numeral for slot, unless that is nil.
type matchStep struct {
	words, masks [stepWordCount]uint64
	length       int
	slot         *templateSlot
}

// paddedValue is a copy of a value, from which words are loaded without bounds checks.
type paddedValue struct {
	length int
	text   [paddedOffsetMask + stepBytes]byte
}

func (p *paddedValue) setValue(value []byte) {
	p.length = copy(p.text[:], value)
	p.text[p.length] = 0 // This ends a final number.
}

func (p *paddedValue) loadWord(offset int) uint64 {
	return binary.LittleEndian.Uint64((*[8]byte)(p.text[offset&paddedOffsetMask:])[:])
}

// reset makes t the template of key, which it keeps, without values.
func (t *template) reset(key []byte) {
	slotCount := bytes.Count(key, []byte{slotMarker})
	t.slots, t.valueCount, t.steps = slices.Grow(t.slots[:0], slotCount)[:slotCount], 0, t.steps[:0]
	for index := range t.slots {
		slot := &t.slots[index]
		slot.literal, key, _ = bytes.Cut(key, []byte{slotMarker})
		slot.numerals = slot.numerals[:0]
	}
	t.suffix = key
}

// matchValue records the numerals of value if it matches t.steps.
func (t *template) matchValue(value *paddedValue) bool {
	offset := 0
	for index := range t.steps {
		step, text := &t.steps[index], (*[stepBytes]byte)(value.text[offset&paddedOffsetMask:])
		if (binary.LittleEndian.Uint64(text[:])^step.words[0])&step.masks[0]|
			(binary.LittleEndian.Uint64(text[8:])^step.words[1])&step.masks[1]|
			(binary.LittleEndian.Uint64(text[16:])^step.words[2])&step.masks[2] != 0 {
			return false
		}
		offset += step.length
		if step.slot == nil {
			continue
		}
		word := value.loadWord(offset)
		digitCount := countLeadingDigits(word)
		if digitCount == 0 {
			return false
		}
		// A value that fails later leaves an extra numeral, which the next one overwrites.
		step.slot.numerals = step.slot.numerals[:t.valueCount]
		step.slot.numerals = append(step.slot.numerals, combineDigits(word, digitCount))
		offset += digitCount
	}
	if offset != value.length || t.valueCount == 0 {
		return false
	}
	t.valueCount++
	return true
}

// addValue records the numerals of a value that has the key of t, and rebuilds t.steps.
func (t *template) addValue(value []byte) {
	for index := range t.slots {
		slot := &t.slots[index]
		numeral, digitCount := parseNumeral(value[len(slot.literal):])
		value = value[len(slot.literal)+digitCount:]
		if len(slot.numerals) == 1 && slot.numerals[0] == numeral {
			continue
		}
		for len(slot.numerals) < t.valueCount {
			slot.numerals = append(slot.numerals, slot.numerals[0])
		}
		slot.numerals = append(slot.numerals[:t.valueCount], numeral)
	}
	t.valueCount++
	t.steps = t.steps[:0]
	t.visitVaryingSlots(t.addSteps)
}

// visitVaryingSlots calls visit with each slot in which values differ and the text
// since the previous such slot, and last with the remaining text and nil.
func (t *template) visitVaryingSlots(visit func(text []byte, slot *templateSlot)) {
	text := t.text[:0]
	for index := range t.slots {
		slot := &t.slots[index]
		text = append(text, slot.literal...)
		if len(slot.numerals) == 1 {
			text = appendNumeral(text, slot.numerals[0])
		} else {
			visit(text, slot)
			text = text[:0]
		}
	}
	t.text = append(text, t.suffix...)
	visit(t.text, nil)
}

func (t *template) addSteps(text []byte, slot *templateSlot) {
	for isFirst := true; isFirst || len(text) > 0; isFirst = false {
		var padded [stepBytes]byte
		step := matchStep{length: copy(padded[:], text)}
		for index := range stepWordCount {
			step.words[index] = binary.LittleEndian.Uint64(padded[8*index:])
			step.masks[index] = 1<<(8*max(0, step.length-8*index)) - 1
		}
		t.steps, text = append(t.steps, step), text[step.length:]
	}
	t.steps[len(t.steps)-1].slot = slot
}
