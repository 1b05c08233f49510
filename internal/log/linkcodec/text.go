package linkcodec

import (
	"encoding/binary"
	"math/bits"
	"strings"
)

// New text is a sequence of steps, as in LZ77.
const (
	stepEnd = iota
	stepLiteral
	stepMatch
	// stepResume is a match at the distance of the last long one, as after a changed field in a message.
	stepResume
	// stepIdentifier copies one of the last identifiers, as when a message quotes another field.
	stepIdentifier
	stepUUID
	stepLowerDigits
	stepUpperDigits
	stepKindCount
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
	literalBits    = 5
	textModelBytes = 512
	byteClassCount = 64
)

type step struct{ kind, length, distance int }

// textModel is the distribution of one column's new text.
type textModel struct {
	// steps is indexed by the kinds of the two previous ones.
	steps  [stepKindCount][stepKindCount]context
	latest [stepKindCount]context
	// The context of lengths is the kind of the step.
	lengths, distances integerModel
	uuids              identifierModel
	lastDigitCount     int
	// lastStart is the offset of the column's last text in the history.
	lastStart uint32
}

// textHistory is what all columns have learned from their new text, which is in storeHistory.
type textHistory struct {
	// literals has, by the result of classifyByte for the previous byte, the contexts of the low 4 bits and then that of the high ones.
	literals [byteClassCount][symbolCount + 1]context
	latest   [symbolCount + 1]context
	// identifiers has the last ones in payloads, the newest first.
	identifiers [4]textLocation
	// Only an encoder has hash chains. heads and previous have offsets in the store's bytes, plus 1.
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
		return byteClassCount - 1
	}
	return character - '@'
}

func (h *textHistory) addIdentifier(location textLocation) {
	h.identifiers = [...]textLocation{location, h.identifiers[0], h.identifiers[1], h.identifiers[2]}
}

func (m *model) codeLiteral(history []byte, literal byte) byte {
	var class byte
	if len(history) > 0 {
		class = classifyByte(history[len(history)-1])
	}
	contexts, latest := &m.history.literals[class], &m.history.latest
	high := m.codeRelated(&contexts[symbolCount], &latest[symbolCount], int(literal>>4))
	return byte(high<<4 | m.codeRelated(&contexts[high], &latest[high], int(literal)))
}

// codeText adds text, which is ignored when decoding, to the history.
func (m *model) codeText(model *textModel, text string) textLocation {
	store := &m.stores[storeHistory]
	if store.dropOldText(maxHistoryBytes) {
		m.history.heads, m.history.previous = nil, m.history.previous[:0]
	}
	start := len(store.bytes)
	var next step
	var lastKind, earlierKind, lastAge int
	resumeDistance := int(min(store.droppedBytes+uint32(start)-model.lastStart, uint32(start)))
	model.lastStart = store.droppedBytes + uint32(start)
	for !m.isMalformed {
		if m.isEncoding {
			text = text[next.length:]
			next = m.chooseStep(text, resumeDistance)
		}
		next.kind = m.codeRelated(&model.steps[earlierKind][lastKind], &model.latest[lastKind], next.kind) % stepKindCount
		earlierKind, lastKind = lastKind, next.kind
		previousEnd := len(store.bytes)
		switch next.kind {
		case stepEnd:
			return m.locateText(storeHistory, start)
		case stepLiteral:
			var literal [1]byte
			copy(literal[:], text)
			store.bytes = append(store.bytes, m.codeLiteral(store.bytes, literal[0]))
		case stepMatch:
			distance := m.codeCount(&model.distances, 0, next.distance, len(store.bytes))
			if m.codeMatch(model, next, distance) >= longMatchBytes {
				resumeDistance = distance
			}
		case stepResume:
			m.codeMatch(model, next, resumeDistance)
		case stepIdentifier:
			lastAge = m.codeCount(&model.distances, 1+lastAge, next.distance, len(m.history.identifiers)-1)
			store.bytes = append(store.bytes, m.readText(m.history.identifiers[lastAge])...)
		case stepUUID:
			store.bytes = m.codeUUID(store.bytes, &model.uuids, text, 0)
		default:
			// A repeated length is coded as 0.
			if count := m.codeCount(&model.lengths, next.kind, next.length*convertFlag(next.length != model.lastDigitCount), maxTextBytes); count > 0 {
				model.lastDigitCount = count
			}
			store.bytes = m.codeDigits(store.bytes, text, 0, model.lastDigitCount, byte(next.kind-stepLowerDigits))
		}
		m.require(len(store.bytes) > previousEnd && len(store.bytes)-start <= maxTextBytes)
	}
	return 0
}

// codeMatch codes and returns the length of match, and copies its bytes.
func (m *model) codeMatch(model *textModel, match step, distance int) int {
	store := &m.stores[storeHistory]
	length := m.codeCount(&model.lengths, match.kind, match.length, distance)
	store.bytes = append(store.bytes, store.bytes[len(store.bytes)-distance:][:length]...)
	return length
}

// The rest of this file is used only by an encoder.

func hashPrefix(text []byte) uint32 {
	return binary.LittleEndian.Uint32(text) * 0x9e3779b1 >> (32 - matchHashBits)
}

// findIdentifier returns the step for a recent identifier with which text starts.
func (m *model) findIdentifier(text string) (_ step, found bool) {
	for age, location := range m.history.identifiers {
		if identifier := m.readText(location); len(identifier) >= minMatchBytes && strings.HasPrefix(text, viewString(identifier)) {
			return step{stepIdentifier, len(identifier), age}, true
		}
	}
	return step{}, false
}

func (h *textHistory) updateChains(history []byte) {
	if h.heads == nil {
		h.heads = new([1 << matchHashBits]uint32)
	}
	for offset := len(h.previous); offset+minMatchBytes <= len(history); offset++ {
		head := &h.heads[hashPrefix(history[offset:])]
		h.previous = append(h.previous, *head)
		*head = uint32(offset + 1)
	}
}

func measureCommonPrefix(first, second string) (length int) {
	limit := min(len(first), len(second))
	for length+wordBytes <= limit && first[length:length+wordBytes] == second[length:length+wordBytes] {
		length += wordBytes
	}
	for length < limit && first[length] == second[length] {
		length++
	}
	return length
}

var literalStep = step{kind: stepLiteral, length: 1}

// chooseStep returns the step for the start of text. It prefers a literal to a short match if a better one follows.
func (m *model) chooseStep(text string, resumeDistance int) step {
	if text == "" {
		return step{kind: stepEnd}
	}
	best, saving := m.findBestStep(text, resumeDistance)
	if best.kind == stepMatch && best.length < 4*longMatchBytes {
		if _, laterSaving := m.findBestStep(text[1:], max(resumeDistance-1, 0)); laterSaving > saving+literalBits {
			return literalStep
		}
	}
	// A match can include the first digits of an identifier by chance.
	for length := best.length - 1; length > max(best.length-3, 0) && best.kind <= stepResume; length-- {
		if _, found := m.findIdentifier(text[length:]); found {
			best.length = length
			break
		}
	}
	return best
}

// findBestStep returns the step for the start of text that saves most bits over literals.
func (m *model) findBestStep(text string, resumeDistance int) (best step, bestSaving int) {
	const lengthBits = 7
	best = literalStep
	consider := func(candidate step, bitCount int) {
		if saving := literalBits*candidate.length - bitCount; saving > bestSaving {
			best, bestSaving = candidate, saving
		}
	}
	h, history := &m.history, viewString(m.stores[storeHistory].bytes)
	consider(step{stepResume, measureCommonPrefix(text, history[len(history)-resumeDistance:]), resumeDistance}, lengthBits)
	if len(text) < minMatchBytes {
		return best, bestSaving
	}
	if identifier, found := m.findIdentifier(text); found {
		consider(identifier, 0)
		return best, bestSaving
	}
	h.updateChains(viewBytes(history))
	for next, probeCount := h.heads[hashPrefix(viewBytes(text))], 0; next != 0 && probeCount < maxMatchProbes && best.length < len(text); next, probeCount = h.previous[next-1], probeCount+1 {
		if source := history[next-1:]; best.length < len(source) && source[best.length] == text[best.length] {
			consider(step{stepMatch, measureCommonPrefix(text, source), len(source)}, lengthBits+3+bits.Len(uint(len(source))))
		}
	}
	if isInCase(classifyUUID(text), 0) {
		consider(step{kind: stepUUID, length: uuidBytes}, 128)
	} else if length, isUpper := measureHexadecimal(text); length >= minHexadecimalDigits {
		consider(step{kind: stepLowerDigits + int(isUpper), length: length}, 4*length+1)
	}
	return best, bestSaving
}
