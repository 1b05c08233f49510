package linkcodec

import "strings"

// Kinds of formats.
const (
	kindDecimal = 'd'
	// kindTimestamp is an ISO 8601 date with an optional time.
	kindTimestamp = 't'
	// kindHexadecimal and kindUUID are identifiers.
	kindHexadecimal = 'h'
	kindUUID        = 'u'
)

const (
	// hole marks the position of a number or a digit in a format, and of a leaf in a shape.
	hole = "\x00"
	// plainFormat is the index of the format of a JSON number. Index 0 is unused.
	plainFormat       = 1
	maxFormatCount    = 4096
	maxFormattedBytes = 256
	// A descriptor is a header, and the text with one hole, or for kindHexadecimal one per digit.
	descriptorHeaderBytes = 4
	formatBytes           = 256
)

// formatHeader is the start of a descriptor.
type formatHeader struct {
	kind byte
	// width is the least count of digits before the point, the length of a timestamp, or 1 for an identifier in upper case.
	width                        byte
	dateSeparator, timeSeparator byte
}

func (h formatHeader) appendTo(buffer []byte) []byte {
	return append(buffer, h.kind, h.width, h.dateSeparator, h.timeSeparator)
}

// format is the constant text around a number or an identifier.
type format struct {
	formatHeader
	prefix, suffix []byte
	// runs has the digits of kindHexadecimal, which has no prefix.
	runs []digitRun
}

// digitRun is a literal and the count of digits that follow it.
type digitRun struct {
	literal    []byte
	digitCount int
}

func (f *format) isNumeric() bool { return f.kind == kindDecimal || f.kind == kindTimestamp }

func parseDescriptor(descriptor string) (f format, isValid bool) {
	if len(descriptor) < descriptorHeaderBytes || len(descriptor) > descriptorHeaderBytes+maxFormattedBytes {
		return f, false
	}
	f.formatHeader = formatHeader{descriptor[0], descriptor[1], descriptor[2], descriptor[3]}
	text := copyWithSpareCapacity(descriptor[descriptorHeaderBytes:])
	for f.kind == kindHexadecimal {
		start := strings.Index(viewString(text), hole)
		if start < 0 {
			f.suffix = text
			return f, true
		}
		end := len(text) - len(strings.TrimLeft(viewString(text[start:]), hole))
		f.runs, text = append(f.runs, digitRun{text[:start], end - start}), text[end:]
	}
	start := strings.Index(viewString(text), hole)
	if start < 0 {
		return f, false
	}
	f.prefix, f.suffix = text[:start], text[start+1:]
	if width := int(f.width); f.kind == kindTimestamp {
		return f, width == dateBytes || width == minuteBytes || width == secondBytes
	}
	return f, f.kind == kindUUID || f.kind == kindDecimal && f.width <= maxScale+1
}

// addFormat returns the index of the new format, which is plainFormat for malformed input.
func (m *model) addFormat(descriptor string) uint16 {
	added, isValid := parseDescriptor(descriptor)
	if !m.require(isValid && len(m.formats) < maxFormatCount) {
		return plainFormat
	}
	m.formats = append(m.formats, added)
	m.retainedBytes += formatBytes + 2*len(descriptor) + 64*len(added.runs)
	index := uint16(len(m.formats) - 1)
	if m.isEncoding {
		m.formatIndexes[strings.Clone(descriptor)] = index
	}
	return index
}

// findFormat returns the index of the format of m.descriptor, which is len(m.formats) for a new one, or 0 if there are too many.
func (m *model) findFormat() uint16 {
	if index, found := m.formatIndexes[string(m.descriptor)]; found {
		return index
	}
	return uint16(len(m.formats) % maxFormatCount)
}

// codeFormat codes a result of findFormat. Index 0 stands for a new format, whose descriptor follows.
func (m *model) codeFormat(c *column, index uint16) uint16 {
	if known := m.codeIndex(&c.formats, 0, int(index)%len(m.formats), len(m.formats)-1); known != 0 {
		return uint16(known)
	}
	return m.addFormat(viewString(m.readText(m.codeText(&m.descriptors, viewString(m.descriptor)))))
}
