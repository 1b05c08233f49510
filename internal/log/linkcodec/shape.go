package linkcodec

import "github.com/zeebo/xxh3"

// A shape is a payload or an element of an array, with a marker for each leaf and for the content of each array.
// It keeps the keys, the punctuation and the spaces, and does not depend on the lengths of arrays.
const (
	markerLeaf = iota
	// markerElement is an unquoted leaf that is a whole element. Its index selects its column, as for coordinates.
	markerElement
	markerArray
	markerOpaque
	markerCount
)

const (
	// opaqueShape stands for a payload that is compressed with zstd instead.
	opaqueShape        = string(rune(markerOpaque))
	maxPayloadValues   = 4096
	maxArrayDepth      = 8
	maxColumnCount     = 512
	elementColumnCount = 4
	// arrayColumnFlag distinguishes the entry of an array's length from those of its elements' shapes.
	arrayColumnFlag = maxColumnCount
	pieceBytes      = 64
)

// piece is a literal and the marker that follows it.
type piece struct {
	literal []byte
	marker  byte
	// columns has one column, or for markerElement elementColumnCount.
	columns [elementColumnCount]*column
}

// shape is compiled if suffix is not nil.
type shape struct {
	pieces []piece
	suffix []byte
}

// findShape returns the compiled form of the last value of c.
func (m *model) findShape(c *column) *shape {
	index := int(c.last.index)
	if index < len(c.shapes) && index > 0 && c.shapes[index].suffix != nil {
		return &c.shapes[index]
	}
	compiled := m.compileShape(c.path, copyWithSpareCapacity(string(m.appendValue(nil, &c.last.value))))
	if index > 0 {
		addedCount := max(index+1-len(c.shapes), 0)
		c.shapes = append(c.shapes, make([]shape, addedCount)...)
		c.shapes[index] = *compiled
		m.retainedBytes += pieceBytes*(addedCount+2*len(compiled.pieces)) + int(uint16(c.last.number>>16))
	}
	return compiled
}

func (m *model) compileShape(path uint64, text []byte) *shape {
	compiled, parents, copiedEnd := new(shape), []uint64{path}, 0
	for offset := 0; offset < len(text) && m.require(len(compiled.pieces) <= maxPayloadValues); offset++ {
		parent := parents[len(parents)-1]
		switch character := text[offset]; {
		case character == '{':
			parents = append(parents, path)
		case character == '}':
			path, parents = parent, parents[:max(len(parents)-1, 1)]
		case character == '"':
			end := findStringEnd(viewString(text), offset)
			path, offset = xxh3.HashSeed(text[offset:end], parent), end-1
		case character < markerCount:
			added := piece{literal: text[copiedEnd:offset], marker: character}
			for index := range added.columns {
				added.columns[index] = m.findColumn(path + uint64(character)<<8 + 1 + uint64(index*convertFlag(character == markerElement)))
			}
			compiled.pieces, copiedEnd = append(compiled.pieces, added), offset+1
		}
	}
	compiled.suffix = text[copiedEnd:]
	return compiled
}

// findColumn lets paths share columns once there are maxColumnCount.
func (m *model) findColumn(path uint64) *column {
	c, found := m.columnsByPath[path]
	switch {
	case found:
		return c
	case len(m.columns) == maxColumnCount:
		return m.columns[maxColumnCount-1-path%(maxColumnCount/2)]
	}
	c = m.addColumn(uint64(mixHash(path)) << 32)
	m.columnsByPath[path] = c
	return c
}

// codeNode codes a payload, or the element at elementIndex of an array. A decoder appends it to the arena.
func (m *model) codeNode(shapeColumn *column, depth, elementIndex int) {
	if m.codeRecordValue(shapeColumn); shapeColumn.last.format == 0 && textLocation(shapeColumn.last.number) == 0 {
		// The zero value, which is the usual metadata, is in no dictionary.
		return
	}
	compiled := m.findShape(shapeColumn)
	for index := range compiled.pieces {
		next := &compiled.pieces[index]
		if !m.isEncoding {
			m.arena = appendText(m.arena, next.literal)
		}
		switch next.marker {
		case markerArray:
			m.codeArray(next.columns[0], depth+1)
		case markerOpaque:
			m.codeOpaque()
		default:
			c := next.columns[elementIndex%elementColumnCount]
			m.codeRecordValue(c)
			if !m.isEncoding {
				m.arena = m.appendValue(m.arena, &c.last.value)
			}
			if location := textLocation(c.last.number); c.last.format == 0 && location&locationIsIdentifier != 0 {
				m.history.addIdentifier(location)
			}
		}
		if !m.requireRoom() {
			return
		}
	}
	if !m.isEncoding {
		m.arena = appendText(m.arena, compiled.suffix)
	}
}

// arrayModel is the distribution of the lengths of an array.
type arrayModel struct {
	// lengths is indexed by the symbol of the reference's length.
	lengths [symbolCount]context
	latest  context
	long    integerModel
}

const (
	// A length from longLengthSymbol on follows as an integer, unless it equals the reference's.
	longLengthSymbol     = symbolCount - 2
	repeatedLengthSymbol = symbolCount - 1
)

func (m *model) codeArrayLength(model *arrayModel, referenceLength int) int {
	var length int
	if m.isEncoding {
		length = int(m.takeToken().hash)
	}
	symbol := min(length, longLengthSymbol) + convertFlag(length >= longLengthSymbol && length == referenceLength)
	switch symbol = m.codeRelated(&model.lengths[min(referenceLength, longLengthSymbol)], &model.latest, symbol); symbol {
	case longLengthSymbol:
		return m.codeCount(&model.long, 0, length, maxPayloadValues)
	case repeatedLengthSymbol:
		return referenceLength
	}
	return symbol
}

// codeArray takes the references of the elements from the same array in the reference event, whatever its length.
func (m *model) codeArray(c *column, depth int) {
	records, columnID := &m.records, c.last.columnID|arrayColumnFlag
	var elements record
	var referenceLength int
	if reference := records.takeReference(columnID); reference != nil {
		elements, referenceLength = record{records.reference.start, min(uint32(reference.step), records.reference.length)}, int(reference.number)
	}
	rest := record{records.reference.start + elements.length, records.reference.length - elements.length}
	length, start := m.codeArrayLength(&c.lengths, referenceLength), records.end
	records.addEntry(&entry{value: value{number: int64(length)}, columnID: columnID})
	records.reference = elements
	for index := 0; index < length && m.require(depth <= maxArrayDepth) && m.requireRoom(); index++ {
		if index > 0 && !m.isEncoding {
			m.arena = append(m.arena, ',')
		}
		m.codeNode(c, depth, min(index, elementColumnCount-1))
	}
	records.reference, records.locateEntry(start).step = rest, int32(records.end-start-1)
}

func (m *model) codeOpaque() {
	m.opaque = append(m.opaque, m.payload...)
	length := m.codeCount(&m.opaqueLengths, 0, len(m.payload), len(m.opaque))
	if !m.isEncoding {
		m.arena, m.opaque = append(m.arena, m.opaque[:length]...), m.opaque[length:]
	}
}
