package linkcodec

import (
	"strings"

	"github.com/zeebo/xxh3"
)

// token is the text of a value that an encoder has yet to code, or the length of an array.
type token struct {
	text string
	// hash is that of the text without quotes, or the length of an array.
	hash uint64
	// digest has a hash of the text, below one of its length and first characters, which similar numbers share.
	digest  uint16
	isShape bool
}

func removeQuotes(text string) (_ string, isQuoted bool) {
	if len(text) >= 2 && text[0] == '"' && text[len(text)-1] == '"' {
		return text[1 : len(text)-1], true
	}
	return text, false
}

func newToken(text string, isShape bool) token {
	if text == "" {
		// It has the digest of the zero value.
		return token{isShape: isShape}
	}
	unquoted, _ := removeQuotes(text)
	hash := xxh3.HashString(unquoted)
	return token{text, hash, uint16(len(text)*37+int(text[0])*11+int(text[min(1, len(text)-1)]))<<8 | uint16(hash>>56), isShape}
}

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

// splitter splits payloads into tokens. It needs no valid JSON: whatever is neither punctuation nor a string before a colon is a leaf.
type splitter struct {
	tokens []token
	// shapes has the text of the finished shapes, and openShapes that of the current one at each depth.
	shapes     []byte
	openShapes [maxArrayDepth + 1][]byte
}

// splitPayload adds the tokens of payload, or opaqueShape alone.
func (s *splitter) splitPayload(payload string, isBinary bool) {
	start, shapeStart := len(s.tokens), len(s.shapes)
	if (!isBinary || strings.HasPrefix(payload, `{"`)) && len(payload) <= maxTextBytes && !hasMarker(payload) {
		if s.splitNode(payload, 0, 0); len(s.tokens)-start <= maxPayloadValues && len(s.shapes)-shapeStart <= maxTextBytes {
			return
		}
	}
	s.tokens = append(s.tokens[:start], newToken(opaqueShape, true))
}

func hasMarker(payload string) bool {
	for marker := range byte(markerCount) {
		if strings.IndexByte(payload, marker) >= 0 {
			return true
		}
	}
	return false
}

// splitNode adds the shape and the leaves of the payload, or above depth 0 of the array element at offset. It returns their end.
func (s *splitter) splitNode(payload string, offset, depth int) int {
	shapeIndex, shape, copiedEnd, nestingCount := len(s.tokens), s.openShapes[depth][:0], offset, 0
	s.tokens = append(s.tokens, token{})
	for offset < len(payload) {
		start, character, marker := offset, payload[offset], byte(markerLeaf)
		if (character == ',' || character == ']') && depth > 0 && nestingCount == 0 {
			break
		}
		offset++
		switch {
		case character == '"':
			offset = findStringEnd(payload, start)
			if rest := payload[offset:]; strings.HasPrefix(rest, ":") || strings.HasPrefix(rest, " :") {
				continue
			}
		case !isPunctuation[character]:
			for offset < len(payload) && !isPunctuation[payload[offset]] {
				offset++
			}
			if depth > 0 && nestingCount == 0 {
				marker = markerElement
			}
		case character == '[' && depth < maxArrayDepth:
			shape = append(append(shape, payload[copiedEnd:offset]...), markerArray)
			copiedEnd = s.splitArray(payload, offset, depth+1)
			offset = min(copiedEnd+len("]"), len(payload))
			continue
		default:
			nestingCount += convertFlag(character == '{' || character == '[') - convertFlag(character == '}' || character == ']')
			continue
		}
		s.tokens = append(s.tokens, newToken(payload[start:offset], false))
		shape, copiedEnd = append(append(shape, payload[copiedEnd:start]...), marker), offset
	}
	s.openShapes[depth] = shape
	start := len(s.shapes)
	s.shapes = append(append(s.shapes, shape...), payload[copiedEnd:offset]...)
	s.tokens[shapeIndex] = newToken(viewString(s.shapes[start:]), true)
	return offset
}

// splitArray adds the length and the elements of the array whose content starts at offset, and returns the end of that content.
func (s *splitter) splitArray(payload string, offset, depth int) int {
	lengthIndex := len(s.tokens)
	s.tokens = append(s.tokens, token{})
	if offset == len(payload) || payload[offset] == ']' {
		return offset
	}
	for {
		s.tokens[lengthIndex].hash++
		offset = s.splitNode(payload, offset, depth)
		if offset == len(payload) || payload[offset] == ']' {
			return offset
		}
		offset += len(",")
	}
}
