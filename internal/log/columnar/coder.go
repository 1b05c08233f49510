package columnar

import "math/bits"

// probability estimates how often a flag is set. The zero value is one half.
type probability struct {
	// offset is the distance from one half, in units of 2^-16.
	offset      int16
	updateCount uint8
}

const (
	maxProbabilityOffset = 1<<15 - 8
	// maxUpdateCount is about the count of recent flags that a probability reflects.
	maxUpdateCount = 100
)

// updateWeights has the weight of a flag by updateCount, in units of 2^-15.
var updateWeights = func() (weights [256]int32) {
	for count := range weights {
		weights[count] = int32(1 << 16 / (2*count + 4))
	}
	return weights
}()

// coder is a binary arithmetic coder with a second stream for incompressible bits.
//
// It works in either direction, so that the model is written once: each method whose name starts
// with "code" writes and returns its argument when encoding, and ignores it and returns what it
// reads when decoding. Input is extended with zeros, so decoding never fails here.
type coder struct {
	isEncoding bool
	// point, which only decoding uses, lies between low and high.
	low, high, point uint32
	// modeled and raw are the output so far, or the remaining input.
	modeled, raw []byte
	rawBits      uint64
	rawBitCount  int
}

func (c *coder) startEncoding() {
	*c = coder{isEncoding: true, high: 1<<32 - 1}
}

func (c *coder) finishEncoding() {
	c.modeled = append(c.modeled, byte(c.low>>24)+1)
	if c.rawBitCount > 0 {
		c.raw = append(c.raw, byte(c.rawBits))
	}
}

func (c *coder) startDecoding(modeled, raw []byte) {
	*c = coder{high: 1<<32 - 1, modeled: modeled, raw: raw}
	for range 4 {
		c.point = c.point<<8 | uint32(takeByte(&c.modeled))
	}
}

func takeByte(input *[]byte) (result byte) {
	if len(*input) > 0 {
		result, *input = (*input)[0], (*input)[1:]
	}
	return result
}

func (c *coder) codeFlag(p *probability, flag bool) bool {
	middle := c.low + uint32(uint64(c.high-c.low)*uint64(int32(p.offset)+1<<15)>>16)
	if !c.isEncoding {
		flag = c.point <= middle
	}
	low, high, target := middle+1, c.high, int32(-maxProbabilityOffset)
	if flag {
		low, high, target = c.low, middle, maxProbabilityOffset
	}
	p.offset += int16((target - int32(p.offset)) * updateWeights[p.updateCount] >> 15)
	p.updateCount = min(p.updateCount+1, maxUpdateCount)
	for (low^high)>>24 == 0 {
		if c.isEncoding {
			c.modeled = append(c.modeled, byte(low>>24))
		} else {
			c.point = c.point<<8 | uint32(takeByte(&c.modeled))
		}
		low, high = low<<8, high<<8|0xff
	}
	c.low, c.high = low, high
	return flag
}

func convertFlag(flag bool) int {
	if flag {
		return 1
	}
	return 0
}

// codeSymbol codes a symbol below len(tree), which must be a power of 2.
func (c *coder) codeSymbol(tree []probability, symbol int) int {
	node := 1
	for mask := len(tree) >> 1; mask > 0; mask >>= 1 {
		node = node<<1 | convertFlag(c.codeFlag(&tree[node], symbol&mask != 0))
	}
	return node - len(tree)
}

// codeRaw codes the lowest bitCount bits of number without a model.
func (c *coder) codeRaw(number uint64, bitCount int) uint64 {
	if bitCount > 56 {
		return c.codeRaw(number, 32) | c.codeRaw(number>>32, bitCount-32)<<32
	}
	mask := uint64(1)<<bitCount - 1
	if c.isEncoding {
		c.rawBits |= number & mask << c.rawBitCount
		for c.rawBitCount += bitCount; c.rawBitCount >= 8; c.rawBitCount -= 8 {
			c.raw = append(c.raw, byte(c.rawBits))
			c.rawBits >>= 8
		}
		return number & mask
	}
	for ; c.rawBitCount < bitCount; c.rawBitCount += 8 {
		c.rawBits |= uint64(takeByte(&c.raw)) << c.rawBitCount
	}
	number = c.rawBits & mask
	c.rawBits >>= bitCount
	c.rawBitCount -= bitCount
	return number
}

const (
	integerContextCount = 8
	// longLength is the bit length from which an integer needs a second symbol for it.
	longLength = 7
	// modeledMantissaBits follow the leading 1 of an integer. Lower bits are raw.
	modeledMantissaBits = 3
)

// integerModel is the distribution of an integer: its bit length by context, and then its highest bits.
type integerModel struct {
	shortLengths [integerContextCount][longLength + 1]probability
	longLengths  [64]probability
	mantissas    [16][1 << modeledMantissaBits]probability
	signs        [3]probability
}

func (c *coder) codeUnsigned(model *integerModel, context int, number uint64) uint64 {
	actualLength := bits.Len64(number)
	length := c.codeSymbol(model.shortLengths[context][:], min(actualLength, longLength))
	mantissaIndex := length
	if length == longLength {
		length = min(longLength+c.codeSymbol(model.longLengths[:], actualLength-longLength), 64)
		mantissaIndex = 8 + length%8
	}
	if length < 2 {
		return uint64(length)
	}
	modeledCount := min(length-1, modeledMantissaBits)
	rawCount := length - 1 - modeledCount
	highBits := 1<<modeledCount | c.codeSymbol(model.mantissas[mantissaIndex][:1<<modeledCount], int(number>>rawCount))
	return uint64(highBits)<<rawCount | c.codeRaw(number, rawCount)
}

// codeSigned takes the sign of a related number, from -1 to 1, as relatedSign.
func (c *coder) codeSigned(model *integerModel, context, relatedSign int, number int64) int64 {
	magnitude := int64(c.codeUnsigned(model, context, computeMagnitude(number)))
	if magnitude != 0 && c.codeFlag(&model.signs[relatedSign+1], number < 0) {
		return -magnitude
	}
	return magnitude
}

func computeMagnitude(number int64) uint64 { return uint64(max(number, -number)) }

func countBits(number int64) int { return bits.Len64(computeMagnitude(number)) }
