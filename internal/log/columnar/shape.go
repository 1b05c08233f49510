package columnar

import (
	"strings"

	"github.com/zeebo/xxh3"
)

// A shape is a payload with a hole for each leaf. It keeps the keys, the punctuation and the spaces.
const (
	// opaqueShape stands for a payload that is compressed with zstd instead.
	opaqueShape    = "\x01"
	maxLeafCount   = 1024
	maxColumnCount = 512
	// mapEntryBytes estimates the memory of an entry in one of the model's maps.
	mapEntryBytes = 40
)

var isPunctuation = func() (table [256]bool) {
	for _, character := range "{}[]:, \t\r\n" {
		table[character] = true
	}
	return table
}()

// findStringEnd returns the offset after the JSON string that starts at text[start], or len(text) if it does not end.
func findStringEnd(text string, start int) int {
	for offset := start + 1; offset < len(text); offset++ {
		switch text[offset] {
		case '"':
			return offset + 1
		case '\\':
			offset++
		}
	}
	return len(text)
}

// splitPayload appends the shape of payload to buffer, and that shape and the leaves to values. It needs
// no valid JSON: whatever is neither punctuation nor a string before a colon is a leaf.
func splitPayload(values []value, buffer []byte, payload string, isBinary bool) ([]value, []byte) {
	shapeIndex, shapeStart := len(values), len(buffer)
	values = append(values, value{text: opaqueShape})
	if isBinary && !strings.HasPrefix(payload, `{"`) || len(payload) > maxTextBytes || strings.Contains(payload, hole) {
		return values, buffer
	}
	copiedEnd := 0
	for end := 0; end < len(payload); {
		start := end
		end++
		switch {
		case isPunctuation[payload[start]]:
			continue
		case payload[start] == '"':
			end = findStringEnd(payload, start)
			if rest := payload[end:]; strings.HasPrefix(rest, ":") || strings.HasPrefix(rest, " :") {
				continue
			}
		default:
			for end < len(payload) && !isPunctuation[payload[end]] {
				end++
			}
		}
		if len(values)-shapeIndex > maxLeafCount {
			return values[:shapeIndex+1], buffer
		}
		values = append(values, parseValue(payload[start:end]))
		buffer = append(append(buffer, payload[copiedEnd:start]...), hole...)
		copiedEnd = end
	}
	buffer = append(buffer, payload[copiedEnd:]...)
	values[shapeIndex].text = viewString(buffer[shapeStart:])
	return values, buffer
}

// leaf is a hole of a shape.
type leaf struct {
	offset, columnID uint16
}

// findLeaves returns the holes of shape. The elements of an array share their columns.
func (m *model) findLeaves(shape string) []leaf {
	leaves, found := m.leavesByShape[shape]
	if found {
		return leaves
	}
	var path uint64
	parents := []uint64{0}
	for offset := 0; offset < len(shape) && m.require(len(leaves) <= maxLeafCount); offset++ {
		parent := parents[len(parents)-1]
		switch shape[offset] {
		case '{', '[':
			parents = append(parents, path)
		case '}', ']':
			path, parents = parent, parents[:max(len(parents)-1, 1)]
		case '"':
			end := findStringEnd(shape, offset)
			path, offset = xxh3.HashStringSeed(shape[offset:end], parent), end-1
		case hole[0]:
			leaves = append(leaves, leaf{uint16(offset), m.findColumnID(path)})
		}
	}
	m.leavesByShape[shape] = leaves
	m.retainedBytes += 2*mapEntryBytes + 8*len(leaves)
	return leaves
}

// findColumnID lets paths share columns once there are maxColumnCount.
func (m *model) findColumnID(path uint64) uint16 {
	id, found := m.columnIDsByPath[path]
	switch {
	case found:
		return id
	case len(m.columns) == maxColumnCount:
		return uint16(maxColumnCount - 1 - path%(maxColumnCount/2))
	}
	id = m.addColumn().id
	m.columnIDsByPath[path] = id
	return id
}
