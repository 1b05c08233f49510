package columnar

import "math/bits"

const (
	maxDictionaryTexts   = 1<<16 - 1
	maxDictionaryNumbers = 4095
	// A dictionary has at most trialEntries + entriesPerHit x its hits, so that unique values cost little memory.
	trialEntries  = 512
	entriesPerHit = 4
	// trialNumbers replaces that limit while differences are cheaper than the dictionary.
	trialNumbers = 64
	// dictionaryEntryBytes estimates the memory of an entry at an encoder, without its text.
	dictionaryEntryBytes = 72
)

// dictionaryIndex counts from 1. It is 0 for a value that is not in the dictionary.
type dictionaryIndex uint16

// dictionary has values of one column, and learns their frequencies.
type dictionary struct {
	values []value
	// successors has, for each of values, the one that last replaced it in the column.
	successors []dictionaryIndex
	// An index is coded as its bit length, and then with trees[2^(length-1):2^length].
	lengths [16]probability
	trees   []probability

	// Only an encoder uses the other fields. hitCounts is parallel to values.
	indexesByHash         map[uint64]dictionaryIndex
	hitCounts             []uint32
	lookupCount, hitCount uint64
	// saving is what an unquoted number gains over being coded as a difference.
	saving averageCost
}

// chooseIndex returns the index with which to encode v, or else whether to add v. The parameter
// differenceBits is the usual length of a difference in the column.
func (d *dictionary) chooseIndex(v *value, hash uint64, differenceBits int) (index dictionaryIndex, shouldAdd bool) {
	if v.kind >= kindTimestamp {
		return 0, false
	}
	index = d.indexesByHash[hash]
	d.lookupCount++
	isQuantity := v.kind == kindDecimal && !v.isQuoted && v.text == ""
	if index == 0 || d.values[index-1] != *v {
		limit := min(trialEntries+entriesPerHit*d.hitCount, maxDictionaryTexts)
		if v.kind == kindDecimal {
			limit = min(limit, maxDictionaryNumbers)
		}
		if isQuantity && d.saving <= 0 {
			limit = trialNumbers
		}
		return 0, uint64(len(d.values)) < limit
	}
	d.hitCount++
	d.hitCounts[index-1]++
	if isQuantity {
		const lengthAndSignBits = 2
		d.saving.add(differenceBits + lengthAndSignBits + bits.Len32(d.hitCounts[index-1]) - bits.Len64(d.lookupCount))
		if d.saving <= 0 {
			return 0, false
		}
	}
	return index, false
}

func (m *model) addToDictionary(d *dictionary, v *value, hash uint64) dictionaryIndex {
	if !m.require(len(d.values) < maxDictionaryTexts) {
		return 0
	}
	d.values, d.successors = append(d.values, *v), append(d.successors, 0)
	d.trees = append(d.trees, make([]probability, 1<<bits.Len(uint(len(d.values)))-len(d.trees))...)
	m.retainedBytes += dictionaryEntryBytes + min(len(v.text), maxIdentifierBytes)
	index := dictionaryIndex(len(d.values))
	if m.isEncoding {
		if d.indexesByHash == nil {
			d.indexesByHash = map[uint64]dictionaryIndex{}
		}
		d.indexesByHash[hash] = index
		d.hitCounts = append(d.hitCounts, 0)
	}
	return index
}

// codeIndex returns 0 only for malformed input.
func (m *model) codeIndex(d *dictionary, index dictionaryIndex) dictionaryIndex {
	first := 1 << m.codeSymbol(d.lengths[:], bits.Len16(uint16(index))-1)
	if !m.require(first <= len(d.values)) {
		return 0
	}
	decoded := first + m.codeSymbol(d.trees[first:2*first], int(index))
	if !m.require(decoded <= len(d.values)) {
		return 0
	}
	return dictionaryIndex(decoded)
}

const recentIdentifierCount = 1024

// recentIdentifiers has the last identifiers of all columns, because one often refers to another's value.
type recentIdentifiers struct {
	texts [recentIdentifierCount]string
	// end counts the additions, modulo 2^16.
	end uint16
	// endsByHash has the value of end before a text was added. Only an encoder uses it.
	endsByHash [4 * recentIdentifierCount]uint16
}

func (r *recentIdentifiers) add(text string, hash uint64) {
	r.texts[r.end%recentIdentifierCount] = text
	r.endsByHash[hash%uint64(len(r.endsByHash))] = r.end
	r.end++
}

func (r *recentIdentifiers) readText(distance int) string {
	return r.texts[(r.end-1-uint16(distance))%recentIdentifierCount]
}

func (r *recentIdentifiers) findDistance(text string, hash uint64) (distance int, found bool) {
	distance = int(r.end-1-r.endsByHash[hash%uint64(len(r.endsByHash))]) % recentIdentifierCount
	return distance, r.readText(distance) == text
}
