package linkcodec

import "math/bits"

const (
	integerContextCount = 16
	// escapeSymbol adds its own value to the next symbol of a length.
	escapeSymbol = symbolCount - 1
	// mantissaBits follow the leading 1 of an integer, and share a symbol with the sign. Lower bits are raw.
	mantissaBits = 3
)

// integerModel is the distribution of an integer: its bit length by context, and then its sign and highest bits.
type integerModel struct {
	lengths     [integerContextCount]context
	latest      context
	longLengths [4]context
	mantissas   [32]context
}

func computeMagnitude(number int64) uint64 { return uint64(max(number, -number)) }

func countBits(number int64) int { return bits.Len64(computeMagnitude(number)) }

func (m *model) codeInteger(model *integerModel, contextIndex int, number int64) int64 {
	actualLength := countBits(number)
	length := m.codeRelated(&model.lengths[contextIndex], &model.latest, min(actualLength, escapeSymbol))
	if length == 0 {
		return 0
	}
	for index := 0; index < len(model.longLengths) && length == (index+1)*escapeSymbol; index++ {
		length = min(length+m.codeSymbol(&model.longLengths[index], min(actualLength-length, escapeSymbol)), 64)
	}
	magnitude, modeledCount := computeMagnitude(number), uint(min(length-1, mantissaBits))
	rawCount, modeledMask := uint(length-1)-modeledCount, uint64(1)<<modeledCount-1
	mantissa := &model.mantissas[length%len(model.mantissas)]
	if *mantissa == 0 {
		*mantissa = m.addDistribution(0, uint16(2*modeledCount))
	}
	symbol := m.codeSymbol(mantissa, int(magnitude>>rawCount&modeledMask)<<1|convertFlag(number < 0))
	lowBits := m.codeRaw(magnitude, min(rawCount, maxRawBits))
	if rawCount > maxRawBits {
		lowBits |= m.codeRaw(magnitude>>maxRawBits, rawCount-maxRawBits) << maxRawBits
	}
	sign := -int64(symbol & 1)
	return int64((uint64(symbol>>1)&modeledMask+modeledMask+1)<<rawCount|lowBits) ^ sign - sign
}

// codeCount codes a count from 0 to limit.
func (m *model) codeCount(model *integerModel, contextIndex, count, limit int) int {
	decoded := uint64(m.codeInteger(model, contextIndex, int64(count)))
	if !m.require(decoded <= uint64(limit)) {
		return 0
	}
	return int(decoded)
}

const (
	// The first symbol of an index is the index itself below directIndexCount, then one of
	// the first groupCount groups of 16 indexes, and else says how many digits of 4 bits follow.
	directIndexCount = 8
	groupCount       = 4
	maxIndexDigits   = 4
)

// indexModel learns the frequency of each index of a table, as a tree with 16 children per node.
type indexModel struct {
	// roots is indexed by a related index, or 0 if that is high.
	roots  [directIndexCount]context
	latest context
	levels [maxIndexDigits][]context
}

// codeIndex codes an index from 0 to limit, which is below 2^16.
func (m *model) codeIndex(model *indexModel, relatedIndex, index, limit int) int {
	symbol := index
	if index >= groupCount*symbolCount {
		symbol = directIndexCount + groupCount + (bits.Len(uint(index))+3)/4 - 2
	} else if index >= directIndexCount {
		symbol = directIndexCount + index/symbolCount
	}
	decoded, digitCount := m.codeRelated(&model.roots[relatedIndex*convertFlag(relatedIndex < directIndexCount && limit < 2*directIndexCount)], &model.latest, symbol), 0
	if decoded >= directIndexCount+groupCount {
		decoded, digitCount = 0, min(decoded-directIndexCount-groupCount+2, maxIndexDigits)
	} else if decoded >= directIndexCount {
		decoded, digitCount = decoded-directIndexCount, 1
	}
	for level := digitCount - 1; level >= 0 && decoded<<(4*level+4) <= limit; level-- {
		nodes := &model.levels[level]
		if addedCount := decoded + 1 - len(*nodes); addedCount > 0 {
			*nodes = append(*nodes, make([]context, addedCount)...)
			m.retainedBytes += 4 * addedCount
		}
		decoded = decoded<<4 | m.codeFlat(&(*nodes)[decoded], index>>(4*level))
	}
	if !m.require(decoded <= limit) {
		return 0
	}
	return decoded
}
