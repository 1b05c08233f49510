package linkcodec

const (
	// recordRingEntries bounds the values of past events that are kept as references.
	recordRingEntries = 1 << 15
	minRingEntries    = 256
	maxRecordEntries  = 1 + 2*maxPayloadValues
	// recentRecordCount events can replace the stream's previous one as the reference.
	recentRecordCount = symbolCount - 1
	// alignmentEntries is how far a reference is searched for a column, since shapes differ.
	alignmentEntries = 6
)

// record locates the entries of one event: its type, and the shapes, array lengths and leaves of its metadata and data.
type record struct{ start, length uint32 }

// recordRing has the entries of the last events.
type recordRing struct {
	// The length of entries is a power of 2.
	entries []entry
	// end counts the added entries and eventCount the records, both modulo 2^32.
	end, eventCount uint32
	recent          [recentRecordCount + 1]record
	// reference is the part of the current event's reference that has not been used.
	reference record
}

func (r *recordRing) locateEntry(number uint32) *entry {
	return &r.entries[number&uint32(len(r.entries)-1)]
}

func (r *recordRing) addEntry(added *entry) {
	if r.end == uint32(len(r.entries)) && r.end < recordRingEntries {
		r.entries = append(make([]entry, 0, 2*r.end), r.entries...)[:2*r.end]
	}
	*r.locateEntry(r.end) = *added
	r.end++
}

// finishRecord returns the record of the entries from start.
func (r *recordRing) finishRecord(start uint32) record {
	finished := record{start, r.end - start}
	r.recent[r.eventCount%uint32(len(r.recent))] = finished
	r.eventCount++
	return finished
}

// selectReference makes candidate the reference if its entries remain until the current event is complete, and otherwise leaves none.
func (r *recordRing) selectReference(candidate record) (isAvailable bool) {
	if r.end-candidate.start > recordRingEntries-maxRecordEntries {
		candidate = record{}
	}
	r.reference = candidate
	return candidate.length > 0
}

// findRecent returns the record of the event that is lag events old.
func (r *recordRing) findRecent(lag int) record {
	return r.recent[(r.eventCount-uint32(lag))%uint32(len(r.recent))]
}

// takeReference returns the next entry of a column in r.reference, or nil.
func (r *recordRing) takeReference(columnID uint16) *entry {
	for offset, skippedCount := uint32(0), 0; offset < r.reference.length && skippedCount < alignmentEntries; offset, skippedCount = offset+1, skippedCount+1 {
		candidate := r.locateEntry(r.reference.start + offset)
		if candidate.columnID == columnID {
			r.reference = record{r.reference.start + offset + 1, r.reference.length - offset - 1}
			return candidate
		}
		if candidate.columnID&arrayColumnFlag != 0 {
			offset += uint32(candidate.step)
		}
	}
	return nil
}

// estimateBits estimates the cost of tokens with the reference candidate. It stops counting at limit.
func (r *recordRing) estimateBits(tokens []token, candidate record, limit int) (bitCount int) {
	const changedBits, dissimilarBits = 4, 3
	for index := 0; index < len(tokens) && bitCount < limit; index++ {
		if index >= int(candidate.length) {
			return bitCount + (changedBits+dissimilarBits)*(len(tokens)-index)
		}
		difference := tokens[index].digest ^ r.locateEntry(candidate.start+uint32(index)).digest
		bitCount += changedBits*convertFlag(difference != 0) + dissimilarBits*convertFlag(difference>>8 != 0)
	}
	return bitCount
}

// referenceSearch finds better references than the stream's previous event, as when one stream has the readings of several devices.
type referenceSearch struct{ saving averageCost }

// chooseLag returns the argument of findRecent for the best reference, or 0 to keep r.reference.
func (s *referenceSearch) chooseLag(r *recordRing, tokens []token) (bestLag int) {
	const minSavedBits, samplingInterval = 12, 17
	isUseful := s.saving > minSavedBits*costUnit
	if !isUseful && r.eventCount%samplingInterval != 0 || int(r.reference.length) != len(tokens) && !isUseful {
		return 0
	}
	defaultBits := r.estimateBits(tokens, r.reference, 1<<16)
	bestBits := defaultBits
	for lag := 1; lag <= recentRecordCount; lag++ {
		if candidate := r.findRecent(lag); int(candidate.length) == len(tokens) {
			if bitCount := r.estimateBits(tokens, candidate, bestBits); bitCount < bestBits {
				bestLag, bestBits = lag, bitCount
			}
		}
	}
	// Each column remembers the previous event anyway.
	s.saving.add(min(defaultBits, r.estimateBits(tokens, r.findRecent(1), defaultBits)) - bestBits)
	if !isUseful {
		return 0
	}
	return bestLag
}
