package linkcodec

import (
	"encoding/binary"
	"math/bits"
	"unsafe"
)

const (
	symbolCount = 16
	// A probability is a multiple of 2^-probabilityBits. Each symbol has at least minFrequency, and they share adaptiveTotal.
	probabilityBits = 15
	minFrequency    = 8
	adaptiveTotal   = 1<<probabilityBits - symbolCount*minFrequency
	// From maxUpdateCount on, a symbol has a weight of 1/128 in its distribution.
	maxUpdateCount = 100
	// Initial values of distribution.updateCount. A higher one adapts more slowly.
	inheritedUpdateCount = 3
	flatUpdateCount      = 12
	maxDistributionCount = 1<<16 - 1

	// A word has four lanes of 16 bits.
	eachLane     = 0x0001_0001_0001_0001
	laneHighBits = eachLane << 15
	// laneFloors has minFrequency times the index of each lane, and wordFloors is the increment for the next word.
	laneFloors = minFrequency * 0x0003_0002_0001_0000
	wordFloors = minFrequency * 4 * eachLane
)

// distribution has the cumulative frequency below each symbol, without minFrequency.
// It is searched and updated four lanes at a time and without a branch.
type distribution struct {
	words [4]uint64
	// total is the lane after the last one, and always adaptiveTotal.
	total       uint16
	updateCount uint16
}

// viewLanes requires a little-endian processor, which all supported ones are.
func (d *distribution) viewLanes() *[symbolCount + 1]uint16 {
	return (*[symbolCount + 1]uint16)(unsafe.Pointer(d))
}

// higherLanes has, for each symbol, the mask of the lanes above it.
var higherLanes = func() (masks [symbolCount][4]uint64) {
	for symbol := range masks {
		for lane := symbol + 1; lane < symbolCount; lane++ {
			masks[symbol][lane/4] |= 0xffff << (lane % 4 * 16)
		}
	}
	return masks
}()

// updateRate has the constants for a weight of 2^-shift, in each lane.
type updateRate struct{ shift, roundingBits, keptBits, increment uint64 }

var updateRates = func() (rates [128]updateRate) {
	for count := range rates {
		shift := uint64(min(bits.Len(uint(count*5/7+1)), 7))
		rates[count] = updateRate{shift, (1<<shift - 1) * eachLane, 0xffff >> shift * eachLane, adaptiveTotal >> shift * eachLane}
	}
	return rates
}()

// context is the index of a distribution. It is 0 until its first use, so that unused contexts cost two bytes.
type context uint16

// coder is a range coder of 16 symbols, with a second stream for incompressible bits.
//
// It works in either direction, so that the model is written once: each method whose name starts
// with "code" writes and returns its argument when encoding, and ignores it and returns what it
// reads when decoding. Input is extended with zeros, so decoding never fails here.
type coder struct {
	isEncoding bool
	// low is the start of the range when encoding, and the distance of the input from that start when decoding.
	low, width uint64
	// modeled is the output so far, or the remaining input. raw is the output so far, or the whole input.
	modeled, raw []byte
	// rawBitCount counts the bits in rawBits when encoding, and all consumed bits when decoding.
	rawBits     uint64
	rawBitCount uint
}

func (c *coder) startEncoding(modeled, raw []byte) {
	*c = coder{isEncoding: true, width: 1<<64 - 1, modeled: modeled, raw: raw}
}

func (c *coder) finishEncoding() {
	// The shortest output is the number in the range that has most trailing zeros.
	c.addToLow(-c.low & (1<<(bits.Len64(c.width)-1) - 1))
	c.modeled = binary.BigEndian.AppendUint64(c.modeled, c.low)
	for len(c.modeled) > 0 && c.modeled[len(c.modeled)-1] == 0 {
		c.modeled = c.modeled[:len(c.modeled)-1]
	}
	if c.rawBitCount > 0 {
		c.raw = append(c.raw, byte(c.rawBits))
	}
}

func (c *coder) startDecoding(modeled, raw []byte) {
	*c = coder{width: 1<<64 - 1, modeled: modeled, raw: raw}
	c.shiftWord()
	c.shiftWord()
}

func (c *coder) addToLow(increment uint64) {
	c.low += increment
	for index, hasCarry := len(c.modeled)-1, c.low < increment; hasCarry; index-- {
		c.modeled[index]++
		hasCarry = c.modeled[index] == 0
	}
}

// shiftWord writes or reads 32 bits.
func (c *coder) shiftWord() {
	var word [4]byte
	if c.isEncoding {
		c.modeled = binary.BigEndian.AppendUint32(c.modeled, uint32(c.low>>32))
	} else {
		c.modeled = c.modeled[copy(word[:], c.modeled):]
	}
	c.low = c.low<<32 | uint64(binary.BigEndian.Uint32(word[:]))
}

func newDistributions() []distribution {
	uniform := distribution{total: adaptiveTotal}
	for symbol := range symbolCount {
		uniform.viewLanes()[symbol] = uint16(symbol * adaptiveTotal / symbolCount)
	}
	return append(make([]distribution, 0, 256), uniform)
}

// addDistribution returns a copy of parent, which is uniform for 0. Beyond maxDistributionCount, contexts share the last one.
func (m *model) addDistribution(parent context, updateCount uint16) context {
	if len(m.distributions) <= maxDistributionCount {
		m.distributions = append(m.distributions, m.distributions[parent])
		m.distributions[len(m.distributions)-1].updateCount = updateCount
	}
	return context(len(m.distributions) - 1)
}

// codeRelated is codeSymbol for one of several similar contexts. A new one starts from the last that was used, which is *latest.
func (m *model) codeRelated(selected, latest *context, symbol int) int {
	if *selected == 0 {
		*selected = m.addDistribution(*latest, min(m.distributions[*latest].updateCount, inheritedUpdateCount))
	}
	*latest = *selected
	return m.codeSymbol(selected, symbol)
}

// codeFlat is codeSymbol for a context in which many symbols are about equally likely.
func (m *model) codeFlat(selected *context, symbol int) int {
	if *selected == 0 {
		*selected = m.addDistribution(0, flatUpdateCount)
	}
	return m.codeSymbol(selected, symbol)
}

// codeSymbol codes the lowest 4 bits of symbol.
func (m *model) codeSymbol(selected *context, symbol int) int {
	if *selected == 0 {
		*selected = m.addDistribution(0, 0)
	}
	d, unit := &m.distributions[*selected], m.width>>probabilityBits
	word0, word1, word2, word3 := d.words[0], d.words[1], d.words[2], d.words[3]
	if !m.isEncoding {
		// The high bit of a lane stays set if its symbol starts at or below the point.
		points := min(m.low/unit, 1<<probabilityBits-1)*eachLane + (laneHighBits - laneFloors)
		counts := (points-word0)&laneHighBits>>15 + (points-wordFloors-word1)&laneHighBits>>15 +
			(points-2*wordFloors-word2)&laneHighBits>>15 + (points-3*wordFloors-word3)&laneHighBits>>15
		symbol = int(counts*eachLane>>48) - 1
	}
	symbol &= symbolCount - 1
	start, end := uint64(d.viewLanes()[symbol]), uint64(d.viewLanes()[symbol+1])
	if offset := unit * (start + minFrequency*uint64(symbol)); m.isEncoding {
		m.addToLow(offset)
	} else {
		m.low -= offset
	}
	m.width = unit * (end - start + minFrequency)

	// Lanes above the symbol move toward adaptiveTotal, and the others toward 0.
	rate, masks := &updateRates[d.updateCount%128], &higherLanes[symbol]
	shift := rate.shift & 63
	d.words[0] = word0 + rate.increment&masks[0] - (word0+rate.roundingBits&^masks[0])>>shift&rate.keptBits
	d.words[1] = word1 + rate.increment&masks[1] - (word1+rate.roundingBits&^masks[1])>>shift&rate.keptBits
	d.words[2] = word2 + rate.increment&masks[2] - (word2+rate.roundingBits&^masks[2])>>shift&rate.keptBits
	d.words[3] = word3 + rate.increment&masks[3] - (word3+rate.roundingBits&^masks[3])>>shift&rate.keptBits
	d.updateCount = min(d.updateCount+1, maxUpdateCount)
	if m.width < 1<<32 {
		m.width <<= 32
		m.shiftWord()
	}
	return symbol
}

// maxRawBits is the most that one call of codeRaw takes.
const maxRawBits = 56

// codeRaw codes the lowest bitCount bits of number without a model.
func (c *coder) codeRaw(number uint64, bitCount uint) uint64 {
	mask := uint64(1)<<(bitCount&63) - 1
	if c.isEncoding {
		c.rawBits |= number & mask << (c.rawBitCount & 7)
		c.rawBitCount += bitCount
		c.raw = binary.LittleEndian.AppendUint64(c.raw, c.rawBits)[:uint(len(c.raw))+c.rawBitCount/8]
		c.rawBits, c.rawBitCount = c.rawBits>>(c.rawBitCount&56), c.rawBitCount&7
		return number & mask
	}
	offset, skippedBits := c.rawBitCount/8, c.rawBitCount%8
	c.rawBitCount += bitCount
	if offset+8 <= uint(len(c.raw)) {
		return binary.LittleEndian.Uint64(c.raw[offset:]) >> skippedBits & mask
	}
	var word [8]byte
	copy(word[:], c.raw[min(offset, uint(len(c.raw))):])
	return binary.LittleEndian.Uint64(word[:]) >> skippedBits & mask
}

func convertFlag(flag bool) int {
	if flag {
		return 1
	}
	return 0
}
