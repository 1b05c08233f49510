package index

import (
	"encoding/binary"
	"math/bits"
)

const (
	firstKeyBytes = 8
	minDeltaBytes = 4
	// maxPageEntries is the most ID entries that a page can hold.
	maxPageEntries = 1 + (pagePayloadBytes-firstKeyBytes)/minDeltaBytes
)

// idLayout is the encoding of the ID pages of one run.
//
// A key is an ID entry without the unused bits of its block index. A page has its
// first key in full, and then the deltas between the sorted keys in slots of
// deltaBytes. A slot that holds the escape value adds to the key without ending
// an entry, which encodes large deltas and pads the page.
//
// A run with more events has more blocks, so its mean delta depends only on the
// events per block. With 512 of them it is 2^29, and a slot has 4 bytes. See journal/index-size.md.
type idLayout struct {
	blockBits  uint
	deltaBytes int
	escape     uint64
}

func (f *footer) computeIDLayout() idLayout {
	blockBits := uint(bits.Len(uint(f.blockCount - 1)))
	meanDelta := (uint64(1)<<(idHashBits+blockBits) - 1) / uint64(f.countEvents())
	// With one spare bit, escapes take less space than another byte in each slot.
	deltaBytes := max(minDeltaBytes, bits.Len64(meanDelta)/8+1)
	return idLayout{blockBits: blockBits, deltaBytes: deltaBytes, escape: 1<<(8*deltaBytes) - 1}
}

func (l idLayout) packKey(entry uint64) uint64 {
	return entry>>idOffsetBits<<(l.blockBits&63) | entry&idOffsetMask
}

func (l idLayout) unpackKey(key uint64) uint64 {
	return key>>(l.blockBits&63)<<idOffsetBits | key&(1<<(l.blockBits&63)-1)
}

// decodePage returns the entries of page in buffer, with blockShift added to their block indexes.
func (l idLayout) decodePage(buffer *[maxPageEntries]uint64, page *[pageBytes]byte, blockShift uint64) []uint64 {
	key, count := binary.LittleEndian.Uint64(page[:]), 1
	buffer[0] = l.unpackKey(key) + blockShift
	for offset := firstKeyBytes; offset+l.deltaBytes <= pagePayloadBytes; offset += l.deltaBytes {
		delta := binary.LittleEndian.Uint64(page[offset:offset+8]) & l.escape
		key += delta
		if delta != l.escape {
			buffer[count] = l.unpackKey(key) + blockShift
			count++
		}
	}
	return buffer[:count]
}

// appendBlockIndexes appends the block index of each entry of page that has hash.
func (l idLayout) appendBlockIndexes(blockIndexes []int, page *[pageBytes]byte, hash uint64) []int {
	lowest := l.packKey(hash)
	highest := lowest | (1<<l.blockBits - 1)
	key, delta := binary.LittleEndian.Uint64(page[:]), uint64(0)
	for offset := firstKeyBytes; key <= highest; offset += l.deltaBytes {
		if key >= lowest && delta != l.escape {
			blockIndexes = append(blockIndexes, int(key-lowest))
		}
		if offset+l.deltaBytes > pagePayloadBytes {
			break
		}
		delta = binary.LittleEndian.Uint64(page[offset:offset+8]) & l.escape
		key += delta
	}
	return blockIndexes
}

// idWriter writes the ID pages of a run and collects their fences.
type idWriter struct {
	idLayout
	pages  *pageWriter
	fences []uint64
	// page has offset bytes of an incomplete page, whose last entry has previousKey.
	page        [pageBytes]byte
	offset      int
	previousKey uint64
}

// addEntries requires ascending entries.
func (w *idWriter) addEntries(entries []uint64) {
	for len(entries) > 0 {
		if w.offset == 0 {
			w.fences, w.previousKey, w.offset = append(w.fences, entries[0]), w.packKey(entries[0]), firstKeyBytes
			binary.LittleEndian.PutUint64(w.page[:], w.previousKey)
			entries = entries[1:]
		}
		entries = entries[w.fillPage(entries):]
		if len(entries) > 0 {
			w.finishPage()
		}
	}
}

// fillPage adds the leading entries that fit in the page and returns their count.
func (w *idWriter) fillPage(entries []uint64) int {
	layout, offset, previousKey := w.idLayout, w.offset, w.previousKey
	count := 0
	for ; count < len(entries) && offset+layout.deltaBytes <= pagePayloadBytes; offset += layout.deltaBytes {
		key := layout.packKey(entries[count])
		delta := key - previousKey
		if delta >= layout.escape {
			binary.LittleEndian.PutUint64(w.page[offset:offset+8], layout.escape)
			previousKey += layout.escape
			continue
		}
		binary.LittleEndian.PutUint64(w.page[offset:offset+8], delta)
		previousKey = key
		count++
	}
	w.offset, w.previousKey = offset, previousKey
	return count
}

// finishPage pads the incomplete page with escapes and writes it.
func (w *idWriter) finishPage() {
	for ; w.offset < pagePayloadBytes; w.offset++ {
		w.page[w.offset] = 0xff
	}
	w.pages.writePage(w.page[:pagePayloadBytes])
	w.offset = 0
}
