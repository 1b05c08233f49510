package columnar

import (
	"encoding/binary"
	"math/bits"
	"strings"
)

// New text is a sequence of operations, as in LZ77.
const (
	operationEnd = iota
	operationLiteral
	operationMatch
	// operationResume is a match at the distance of the last long one, as after a changed field in a message.
	operationResume
	operationHexadecimal
	operationUUID
	// operationIdentifier copies one of the last identifiers, as when a message quotes another field.
	operationIdentifier
)

const (
	maxTextBytes = 1<<16 - 1
	// maxHistoryBytes is the size at which the older half of the history is dropped.
	maxHistoryBytes = 256 << 10
	minMatchBytes   = 4
	longMatchBytes  = 8
	matchHashBits   = 14
	maxMatchProbes  = 64
	// literalBits estimates the cost of a literal.
	literalBits = 5
)

type operation struct{ kind, length, distance int }

// textModel is the distribution of one column's new text and identifiers.
type textModel struct {
	// operations is indexed by the kinds of the two previous ones.
	operations [8][8][8]probability
	// The context of lengths is the kind of the operation.
	lengths, distances integerModel
	uuid               uuidModel
	isLengthRepeated   probability
	lastDigitCount     int
	// lastStart is the value of model.textBytes before the column's last text.
	lastStart int
}

// textHistory is the recent new text of all columns.
type textHistory struct {
	bytes []byte
	// literals is indexed by the result of classifyByte for the previous byte.
	literals [64]*[256]probability
	// identifiers has the last ones in payloads, the newest first.
	identifiers [4]string
	// Only an encoder has hash chains. heads and previous have offsets in bytes, plus 1.
	heads    *[1 << matchHashBits]uint32
	previous []uint32
}

func classifyByte(character byte) byte {
	switch {
	case isDigit(character):
		return 0
	case character < '@':
		return 27 + character%5
	case character > 0x7f:
		return 63
	}
	return character - '@'
}

func (h *textHistory) selectLiterals() []probability {
	var class byte
	if len(h.bytes) > 0 {
		class = classifyByte(h.bytes[len(h.bytes)-1])
	}
	if h.literals[class] == nil {
		h.literals[class] = new([256]probability)
	}
	return h.literals[class][:]
}

func hashPrefix(text string) uint32 {
	return binary.LittleEndian.Uint32([]byte(text[:minMatchBytes])) * 0x9e3779b1 >> (32 - matchHashBits)
}

func (h *textHistory) addIdentifier(text string) {
	copy(h.identifiers[1:], h.identifiers[:])
	h.identifiers[0] = text
}

// findIdentifier returns the index of the identifier with which text starts.
func (h *textHistory) findIdentifier(text string) (age int, found bool) {
	for age := range h.identifiers {
		if identifier := h.identifiers[age]; identifier != "" && strings.HasPrefix(text, identifier) {
			return age, true
		}
	}
	return 0, false
}

func (h *textHistory) dropOldText() {
	if len(h.bytes) > maxHistoryBytes {
		h.bytes = append(h.bytes[:0], h.bytes[len(h.bytes)-maxHistoryBytes/2:]...)
		h.heads, h.previous = nil, h.previous[:0]
	}
}

func (h *textHistory) updateChains() {
	if h.heads == nil {
		h.heads = new([1 << matchHashBits]uint32)
	}
	for offset := len(h.previous); offset+minMatchBytes <= len(h.bytes); offset++ {
		head := &h.heads[hashPrefix(viewString(h.bytes[offset:]))]
		h.previous = append(h.previous, *head)
		*head = uint32(offset + 1)
	}
}

func (h *textHistory) measureMatch(text string, distance int) (length int) {
	source := viewString(h.bytes[len(h.bytes)-distance:])
	limit := min(len(text), len(source))
	for length+8 <= limit && source[length:length+8] == text[length:length+8] {
		length += 8
	}
	for length < limit && source[length] == text[length] {
		length++
	}
	return length
}

var literalOperation = operation{kind: operationLiteral, length: 1}

// chooseOperation returns the operation for the start of text. It prefers a literal to a short match if a better one follows.
func (h *textHistory) chooseOperation(text string, resumeDistance int) operation {
	if text == "" {
		return operation{kind: operationEnd}
	}
	best, saving := h.findBestOperation(text, resumeDistance)
	if best.kind == operationMatch && best.length < 4*longMatchBytes {
		if _, laterSaving := h.findBestOperation(text[1:], max(resumeDistance-1, 0)); laterSaving > saving+literalBits {
			return literalOperation
		}
	}
	// A match can include the first digits of an identifier by chance.
	for length := best.length - 1; length > max(best.length-3, 0) && best.kind <= operationResume; length-- {
		if _, found := h.findIdentifier(text[length:]); found {
			best.length = length
			break
		}
	}
	return best
}

// findBestOperation returns the operation for the start of text that saves most bits over literals.
func (h *textHistory) findBestOperation(text string, resumeDistance int) (best operation, bestSaving int) {
	best = literalOperation
	consider := func(candidate operation, bitCount int) {
		if saving := literalBits*candidate.length - bitCount; saving > bestSaving {
			best, bestSaving = candidate, saving
		}
	}
	const lengthBits = 7
	consider(operation{operationResume, h.measureMatch(text, resumeDistance), resumeDistance}, lengthBits)
	if len(text) < minMatchBytes {
		return best, bestSaving
	}
	if age, found := h.findIdentifier(text); found {
		consider(operation{operationIdentifier, len(h.identifiers[age]), age}, 0)
		return best, bestSaving
	}
	h.updateChains()
	for next, probeCount := h.heads[hashPrefix(text)], 0; next != 0 && probeCount < maxMatchProbes && best.length < len(text); next, probeCount = h.previous[next-1], probeCount+1 {
		distance := len(h.bytes) + 1 - int(next)
		if best.length < distance && h.bytes[int(next)-1+best.length] == text[best.length] {
			consider(operation{operationMatch, h.measureMatch(text, distance), distance}, lengthBits+3+bits.Len(uint(distance)))
		}
	}
	if hasUUIDPrefix(text) {
		consider(operation{kind: operationUUID, length: uuidBytes}, 128)
	} else if length := measureHexadecimal(text); length >= minHexadecimalDigits {
		consider(operation{kind: operationHexadecimal, length: length}, 4*length+1)
	}
	return best, bestSaving
}

// codeDigitCount returns at most maxTextBytes.
func (m *model) codeDigitCount(model *textModel, digitCount int) int {
	if !m.codeFlag(&model.isLengthRepeated, digitCount == model.lastDigitCount) {
		model.lastDigitCount = m.codeCount(&model.lengths, operationHexadecimal, digitCount, maxTextBytes)
	}
	return model.lastDigitCount
}

// codeIdentifier returns a copy of text.
func (m *model) codeIdentifier(model *textModel, spelling kind, text string) string {
	var buffer [maxIdentifierBytes]byte
	if spelling == kindUUID {
		return string(m.codeUUID(buffer[:0], &model.uuid, text))
	}
	return string(m.codeHexadecimal(buffer[:0], text, min(m.codeDigitCount(model, len(text)), maxIdentifierBytes)))
}

// codeText returns a copy of text, which must be empty when decoding.
func (m *model) codeText(model *textModel, text string) string {
	h := &m.history
	h.dropOldText()
	start := len(h.bytes)
	var next operation
	var lastKind, earlierKind, lastAge int
	resumeDistance := min(m.textBytes-model.lastStart, start)
	model.lastStart = m.textBytes
	for !m.isMalformed {
		if m.isEncoding {
			text = text[next.length:]
			next = h.chooseOperation(text, resumeDistance)
		}
		next.kind = m.codeSymbol(model.operations[earlierKind][lastKind][:], next.kind)
		earlierKind, lastKind = lastKind, next.kind
		previousEnd := len(h.bytes)
		switch next.kind {
		case operationEnd:
			m.textBytes += len(h.bytes) - start
			return string(h.bytes[start:])
		case operationLiteral:
			var literal [1]byte
			copy(literal[:], text)
			h.bytes = append(h.bytes, byte(m.codeSymbol(h.selectLiterals(), int(literal[0]))))
		case operationMatch:
			distance := m.codeCount(&model.distances, 0, next.distance, len(h.bytes))
			if m.codeMatch(model, next, distance) >= longMatchBytes {
				resumeDistance = distance
			}
		case operationResume:
			m.codeMatch(model, next, resumeDistance)
		case operationHexadecimal:
			h.bytes = m.codeHexadecimal(h.bytes, text, m.codeDigitCount(model, next.length))
		case operationIdentifier:
			age := m.codeCount(&model.distances, 1+lastAge, next.distance, len(h.identifiers)-1)
			h.bytes, lastAge = append(h.bytes, h.identifiers[age]...), age
		case operationUUID:
			h.bytes = m.codeUUID(h.bytes, &model.uuid, text)
		}
		m.require(len(h.bytes) > previousEnd && len(h.bytes)-start <= maxTextBytes)
	}
	return ""
}

// codeMatch codes and returns the length of match, and copies its bytes.
func (m *model) codeMatch(model *textModel, match operation, distance int) int {
	h := &m.history
	length := m.codeCount(&model.lengths, match.kind, match.length, distance)
	h.bytes = append(h.bytes, h.bytes[len(h.bytes)-distance:][:length]...)
	return length
}
