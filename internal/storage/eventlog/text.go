package eventlog

import (
	"bytes"
	"encoding/binary"
	"strings"

	"github.com/kolvana/realmlog/internal/codec"
)

// Encodings of a column of byte strings.
const (
	// textPlain is all lengths, then all values.
	textPlain = iota
	// textUUID is a marker per value, 16 bytes for each lower-case UUID, then a column of the other values.
	textUUID
)

const (
	uuidBytes     = 16
	uuidTextBytes = 36
	hexDigits     = "0123456789abcdef"
)

// uuidDigitOffsets has the offset of each byte's digit pair in the text of a UUID.
var uuidDigitOffsets = [uuidBytes]uint8{0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34}

// hexValues maps a lower-case hexadecimal digit to its value and any other byte to 0xff.
var hexValues = func() (values [256]byte) {
	for index := range values {
		values[index] = byte(strings.IndexByte(hexDigits, byte(index)))
	}
	return values
}()

// packUUID appends the 16 bytes of text if it is a lower-case UUID.
func packUUID(buffer, text []byte) ([]byte, bool) {
	if len(text) != uuidTextBytes || text[8] != '-' || text[13] != '-' || text[18] != '-' || text[23] != '-' {
		return buffer, false
	}
	var packed [uuidBytes]byte
	var union byte
	for index, offset := range &uuidDigitOffsets {
		high, low := hexValues[text[offset]], hexValues[text[offset+1]]
		packed[index], union = high<<4|low, union|high|low
	}
	if union > 0xf {
		return buffer, false
	}
	return append(buffer, packed[:]...), true
}

func appendUUIDText(buffer, packed []byte) []byte {
	buffer = append(buffer, "00000000-0000-0000-0000-000000000000"...)
	text := buffer[len(buffer)-uuidTextBytes:]
	for index, value := range packed {
		offset := uuidDigitOffsets[index]
		text[offset], text[offset+1] = hexDigits[value>>4], hexDigits[value&0xf]
	}
	return buffer
}

// textEncoder encodes columns of at most blockEvents byte strings.
type textEncoder struct {
}

func (e *textEncoder) appendColumn(buffer []byte, values [][]byte) []byte {
	start := len(buffer)
	buffer = append(append(buffer, textUUID), make([]byte, len(values))...)
	uuidCount := 0
	for index, value := range values {
		var isUUID bool
		if buffer, isUUID = packUUID(buffer, value); isUUID {
			buffer[start+1+index] = 1
			uuidCount++
		}
	}
	if uuidCount == 0 {
		return e.appendGeneral(buffer[:start], values)
	}
	others := make([][]byte, 0, len(values)-uuidCount)
	for index, value := range values {
		if buffer[start+1+index] == 0 {
			others = append(others, value)
		}
	}
	return e.appendGeneral(buffer, others)
}

func (e *textEncoder) appendGeneral(buffer []byte, values [][]byte) []byte {
	return appendPlain(append(buffer, textPlain), values)
}

func appendPlain(buffer []byte, values [][]byte) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, uint64(len(value)))
	}
	for _, value := range values {
		buffer = append(buffer, value...)
	}
	return buffer
}

// textDecoder decodes what textEncoder wrote. Values are valid until reset.
type textDecoder struct {
	arena []byte
}

func (d *textDecoder) reset() { d.arena = d.arena[:0] }

// readColumn fills values, or fails reader.
func (d *textDecoder) readColumn(reader *codec.Reader, values [][]byte) {
	if encoding := reader.Byte(); encoding != textUUID {
		d.readGeneral(reader, encoding, values)
		return
	}
	markers := reader.Raw(len(values))
	for index, marker := range markers {
		if marker != 0 {
			d.arena = appendUUIDText(d.arena, reader.Raw(uuidBytes))
			values[index] = d.arena[len(d.arena)-uuidTextBytes:]
		}
	}
	others := make([][]byte, bytes.Count(markers, []byte{0}))
	d.readGeneral(reader, reader.Byte(), others)
	fillUnmarked(values, markers, others)
}

// fillUnmarked assigns others, in order, to the values whose marker is 0.
func fillUnmarked(values [][]byte, markers []byte, others [][]byte) {
	for index, marker := range markers {
		if marker == 0 {
			values[index], others = others[0], others[1:]
		}
	}
}

func (d *textDecoder) readGeneral(reader *codec.Reader, encoding byte, values [][]byte) {
	switch encoding {
	case textPlain:
		d.readPlain(reader, values)
	default:
		reader.Fail()
	}
}

func (d *textDecoder) readPlain(reader *codec.Reader, values [][]byte) {
	var lengths [blockEvents]int
	for index := range values {
		lengths[index] = reader.Count()
	}
	for index := range values {
		start := len(d.arena)
		d.arena = append(d.arena, reader.Raw(lengths[index])...)
		values[index] = d.arena[start:]
	}
}
