package eventlog

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/kolvana/realmlog/internal/base/bincodec"
)

// Encodings of a column of byte strings.
const (
	// textPlain is all lengths, then all values.
	textPlain = iota
	// textUUID is a marker per value, 16 bytes for each lower-case UUID, then a column of the other values.
	textUUID
	// textTemplates is a count of templates, the template of each value if there are several, then each template.
	textTemplates
)

// textHint names the encoding that a column had at its origin, which spares another encoder the trials. Any value is safe.
type textHint uint8

const (
	hintNone textHint = iota
	hintPlain
	hintTemplates
)

const (
	uuidBytes     = 16
	uuidTextBytes = 36
)

// packHexDigits converts the 8 characters in word to 4 bytes. The result
// invalidBits is 0 only if all are lower-case hexadecimal digits.
func packHexDigits(word uint64) (packed uint32, invalidBits uint64) {
	const eachByte = 0x0101010101010101
	values := (word&(0x0f*eachByte) + word>>6&eachByte*9) & (0x0f * eachByte)
	// Only valid digits equal the text of their values.
	invalidBits = word ^ (values + '0'*eachByte + (values+6*eachByte)>>4&eachByte*('a'-'0'-10))
	values = (values<<4 | values>>8) & 0x00ff00ff00ff00ff
	values = (values | values>>8) & 0x0000ffff0000ffff
	return uint32(values | values>>16), invalidBits
}

// unpackHexDigits reverses packHexDigits.
func unpackHexDigits(packed uint32) uint64 {
	const eachByte = 0x0101010101010101
	values := (uint64(packed) | uint64(packed)<<16) & 0x0000ffff0000ffff
	values = (values | values<<8) & 0x00ff00ff00ff00ff
	values = (values>>4 | values<<8) & (0x0f * eachByte)
	return values + '0'*eachByte + (values+6*eachByte)>>4&eachByte*('a'-'0'-10)
}

// packUUID appends the 16 bytes of text if it is a lower-case UUID.
func packUUID(buffer, text []byte) ([]byte, bool) {
	if len(text) != uuidTextBytes || text[8] != '-' || text[13] != '-' || text[18] != '-' || text[23] != '-' {
		return buffer, false
	}
	order := binary.LittleEndian
	extended := buffer
	for _, word := range [...]uint64{
		order.Uint64(text), uint64(order.Uint32(text[9:])) | uint64(order.Uint32(text[14:]))<<32,
		uint64(order.Uint32(text[19:])) | uint64(order.Uint32(text[24:]))<<32, order.Uint64(text[28:]),
	} {
		packed, invalidBits := packHexDigits(word)
		if invalidBits != 0 {
			return buffer, false
		}
		extended = order.AppendUint32(extended, packed)
	}
	return extended, true
}

func appendUUIDText(buffer, packed []byte) []byte {
	order := binary.LittleEndian
	buffer = slices.Grow(buffer, uuidTextBytes)[:len(buffer)+uuidTextBytes]
	text := (*[uuidTextBytes]byte)(buffer[len(buffer)-uuidTextBytes:])
	second, third := unpackHexDigits(order.Uint32(packed[4:])), unpackHexDigits(order.Uint32(packed[8:]))
	order.PutUint64(text[:], unpackHexDigits(order.Uint32(packed)))
	order.PutUint32(text[9:], uint32(second))
	order.PutUint32(text[14:], uint32(second>>32))
	order.PutUint32(text[19:], uint32(third))
	order.PutUint32(text[24:], uint32(third>>32))
	order.PutUint64(text[28:], unpackHexDigits(order.Uint32(packed[12:])))
	text[8], text[13], text[18], text[23] = '-', '-', '-', '-'
	return buffer
}

// textEncoder encodes columns of at most blockEvents byte strings.
type textEncoder struct {
	templateEncoder
	compressor
}

// appendColumn appends values. runIndexes identifies the stream of each, or is nil.
func (e *textEncoder) appendColumn(buffer []byte, values [][]byte, runIndexes []uint16, hint textHint) []byte {
	if e.isPlain {
		return appendPlain(buffer, values)
	}
	start := len(buffer)
	buffer = append(append(buffer, textUUID), make([]byte, len(values))...)
	uuidCount := 0
	for index, value := range values {
		if len(value) != uuidTextBytes {
			continue
		}
		var isUUID bool
		buffer, isUUID = packUUID(buffer, value)
		if isUUID {
			buffer[start+1+index] = 1
			uuidCount++
		}
	}
	if uuidCount == 0 {
		return e.appendGeneral(buffer[:start], values, runIndexes, hint)
	}
	others := make([][]byte, 0, len(values)-uuidCount)
	for index, value := range values {
		if buffer[start+1+index] == 0 {
			others = append(others, value)
		}
	}
	return e.appendGeneral(buffer, others, nil, hint)
}

func (e *textEncoder) appendGeneral(buffer []byte, values [][]byte, runIndexes []uint16, hint textHint) []byte {
	if hint == hintPlain || len(values) < minTemplateValues || !e.assignTemplates(values) {
		return appendPlain(buffer, values)
	}
	start := len(buffer)
	buffer = e.appendTemplates(append(buffer, textTemplates), runIndexes)
	// Bit packing loses to zstd where long values repeat. A trial is worth its time only if much could be saved.
	const maxBytesWithoutTrial = 24
	end := len(buffer)
	if hint == hintTemplates || end-start <= len(values[0])+maxBytesWithoutTrial*len(values) {
		return buffer
	}
	buffer = appendPlain(buffer, values)
	if len(e.compress(buffer[start:end])) <= len(e.compress(buffer[end:])) {
		return buffer[:end]
	}
	return append(buffer[:start], buffer[end:]...)
}

func appendPlain(buffer []byte, values [][]byte) []byte {
	buffer = append(buffer, textPlain)
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, uint64(len(value)))
	}
	for _, value := range values {
		buffer = append(buffer, value...)
	}
	return buffer
}

// selection marks the values to decode. nil selects all.
type selection [blockEvents]bool

func (s *selection) includes(index int) bool { return s == nil || s[index] }

// textColumn is the destination of a decoded column.
type textColumn struct {
	values [][]byte
	// runIndexes must be what the encoder was given.
	runIndexes []uint16
	selected   *selection
}

// textDecoder decodes what textEncoder wrote. Values are valid until reset.
type textDecoder struct {
	templateDecoder
	arena []byte
	// borrowsInput lets plain values refer to the input, which must then stay valid as long as they do.
	borrowsInput bool
	// lastHint describes the last column.
	lastHint textHint
}

func (d *textDecoder) reset() { d.arena = d.arena[:0] }

// readColumn fills column, or fails reader.
func (d *textDecoder) readColumn(reader *bincodec.Reader, column textColumn) {
	if encoding := reader.Byte(); encoding != textUUID {
		d.readGeneral(reader, encoding, column)
		return
	}
	markers := reader.Raw(len(column.values))
	others := make([][]byte, bytes.Count(markers, []byte{0}))
	packed := reader.Raw(uuidBytes * (len(markers) - len(others)))
	d.readGeneral(reader, reader.Byte(), textColumn{values: others})
	if reader.Err() != nil {
		return
	}
	for index, marker := range markers {
		if marker == 0 {
			column.values[index], others = others[0], others[1:]
			continue
		}
		if column.selected.includes(index) {
			column.values[index] = d.extendArena(appendUUIDText(d.arena, packed[:uuidBytes]))
		}
		packed = packed[uuidBytes:]
	}
}

// extendArena adopts the result of an append to d.arena and returns the appended bytes.
func (d *textDecoder) extendArena(extended []byte) (value []byte) {
	value, d.arena = extended[len(d.arena):], extended
	return value
}

func (d *textDecoder) readGeneral(reader *bincodec.Reader, encoding byte, column textColumn) {
	d.lastHint = hintPlain + textHint(min(encoding, 1))
	switch encoding {
	case textPlain:
		d.readPlain(reader, column)
	case textTemplates:
		d.readTemplates(reader, column)
	default:
		reader.Fail()
	}
}

func (d *textDecoder) readPlain(reader *bincodec.Reader, column textColumn) {
	var lengths [blockEvents]int
	for index := range column.values {
		lengths[index] = reader.Count()
	}
	for index := range column.values {
		if value := reader.Raw(lengths[index]); d.borrowsInput {
			column.values[index] = value
		} else if column.selected.includes(index) {
			column.values[index] = d.extendArena(append(d.arena, value...))
		}
	}
}

func (d *textDecoder) readTemplates(reader *bincodec.Reader, column textColumn) {
	var storage [blockEvents]byte
	templateCount, assignments := reader.Byte(), storage[:len(column.values)]
	if templateCount != 1 {
		copy(assignments, reader.Raw(len(assignments)))
		if slices.Max(storage[:]) >= templateCount {
			reader.Fail()
		}
	}
	d.members.sortByTemplate(assignments)
	for templateIndex := range int(templateCount) {
		d.members.collectMembers(templateIndex, column.runIndexes)
		d.readSlots(reader)
		// Values without slots share one copy.
		value := d.extendArena(append(d.arena, d.suffix...))
		for member, index := range d.members.indexes {
			if !column.selected.includes(int(index)) {
				continue
			}
			if len(d.slots) > 0 {
				value = d.extendArena(d.appendValue(d.arena, member))
			}
			column.values[index] = value
		}
	}
}
