package index

import (
	"math/bits"
	"os"
)

const (
	// filterBitsPerKey gives about 1% false positives. See journal/event-id-index.md.
	filterBitsPerKey = 10
	// smallRunBitsPerKey gives about 0.2%.
	smallRunBitsPerKey = 14
	maxSmallRunEvents  = 1 << 23
	filterBlockWords   = 8
)

// filter is a split-block Bloom filter: a key sets one bit in each word of one
// 64-byte block. The block number rises with the hash, so adding sorted hashes
// writes memory sequentially, and adjacent blocks can be combined. The zero
// filter is not resident, and excludes no key.
type filter struct{ region[uint64] }

func (f *filter) isResident() bool { return len(f.items) > 0 }

// probe is a hash with its bit pattern, computed once for all filters.
type probe struct {
	hash  uint64
	masks [filterBlockWords]uint64
}

// computePattern returns one byte for each word of a block. Its low 6 bits select a bit.
func computePattern(hash uint64) uint64 {
	high, low := bits.Mul64(hash^0x2d358dccaa6c78a5, 0x9e3779b97f4a7c15)
	return high ^ low
}

func (p *probe) setHash(hash uint64) {
	pattern := computePattern(hash)
	p.hash = hash
	for wordIndex := range p.masks {
		p.masks[wordIndex] = 1 << (pattern & 63)
		pattern >>= 8
	}
}

func countFilterBlocks(keyCount, bitsPerKey int) int {
	return keyCount*bitsPerKey/(64*filterBlockWords) + 1
}

// countIDFilterBlocks is part of the file format. A false positive costs the
// same in every run, so small runs, where bits are cheap, get more of them.
func countIDFilterBlocks(eventCount int) int {
	if eventCount <= maxSmallRunEvents {
		return countFilterBlocks(eventCount, smallRunBitsPerKey)
	}
	return countFilterBlocks(eventCount, filterBitsPerKey)
}

func newFilter(blockCount int) filter {
	result := filter{allocateRegion[uint64](blockCount * filterBlockWords)}
	// A page that is read before it is written, as in add, faults twice.
	for wordIndex := 0; wordIndex < len(result.items); wordIndex += os.Getpagesize() / 8 {
		result.items[wordIndex] = 0
	}
	return result
}

// maxShrinkFactor is the largest factor by which shrink reduces a filter.
const maxShrinkFactor = 24

// newShrinkableFilter returns a filter for at most keyCount keys on which shrink can be called.
func newShrinkableFilter(keyCount int) filter {
	return newFilter((countFilterBlocks(keyCount, filterBitsPerKey)/maxShrinkFactor + 1) * maxShrinkFactor)
}

// selectOffset returns the index of the first word of the block of hash.
func (f *filter) selectOffset(hash uint64) uint64 {
	blockIndex, _ := bits.Mul64(hash, uint64(len(f.items)/filterBlockWords))
	return blockIndex * filterBlockWords
}

func (f *filter) selectBlock(hash uint64) *[filterBlockWords]uint64 {
	return (*[filterBlockWords]uint64)(f.items[f.selectOffset(hash):])
}

// add ignores the bits of each hash that are not in mask.
func (f *filter) add(hashes []uint64, mask uint64) {
	for _, hash := range hashes {
		block, pattern := f.selectBlock(hash&mask), computePattern(hash&mask)
		block[0] |= 1 << (pattern & 63)
		block[1] |= 1 << (pattern >> 8 & 63)
		block[2] |= 1 << (pattern >> 16 & 63)
		block[3] |= 1 << (pattern >> 24 & 63)
		block[4] |= 1 << (pattern >> 32 & 63)
		block[5] |= 1 << (pattern >> 40 & 63)
		block[6] |= 1 << (pattern >> 48 & 63)
		block[7] |= 1 << (pattern >> 56 & 63)
	}
}

func (f *filter) addIDEntries(entries []uint64) { f.add(entries, ^uint64(idOffsetMask)) }

func (f *filter) mayContain(p *probe) bool {
	if !f.isResident() {
		return true
	}
	b, m := f.selectBlock(p.hash), &p.masks
	return m[0]&^b[0]|m[1]&^b[1]|m[2]&^b[2]|m[3]&^b[3]|m[4]&^b[4]|m[5]&^b[5]|m[6]&^b[6]|m[7]&^b[7] == 0
}

// shrink reduces the filter to about the size that its actual keyCount needs.
func (f *filter) shrink(keyCount int) {
	blockCount := len(f.items) / filterBlockWords
	factor := min(maxShrinkFactor, blockCount/countFilterBlocks(keyCount, filterBitsPerKey))
	for factor > 1 && blockCount%factor != 0 {
		factor--
	}
	if factor <= 1 {
		return
	}
	smaller := newFilter(blockCount / factor)
	for wordIndex, word := range f.items {
		smaller.items[wordIndex/filterBlockWords/factor*filterBlockWords+wordIndex%filterBlockWords] |= word
	}
	f.free()
	*f = smaller
}
