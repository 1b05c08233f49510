package columnar

const (
	// recordRingEntries bounds the values of past events that are kept as references.
	recordRingEntries = 1 << 15
	minRingEntries    = recordRingEntries >> 8
	maxRecordEntries  = 1 + 2*(2+maxLeafCount)
	// recentRecordCount events can replace the stream's previous one as the reference.
	recentRecordCount = 16
	// alignmentEntries is how far a reference is searched for a column, since shapes differ.
	alignmentEntries = 6
)

// record locates the entries of one event: its type, and the shape and leaves of its metadata and of its data.
type record struct{ start, length uint32 }

// recordRing has the entries of the last events.
type recordRing struct {
	entries []entry
	// end counts the added entries and eventCount the records, both modulo 2^32.
	end, eventCount uint32
	recent          [recentRecordCount]record
	// reference is the part of the current event's reference that has not been used.
	reference record
}

func (r *recordRing) locateEntry(number uint32) *entry { return &r.entries[number%recordRingEntries] }

func (r *recordRing) addEntry(added *entry) {
	if len(r.entries) < recordRingEntries {
		if count := len(r.entries); count == cap(r.entries) {
			// The growth of append would exceed the ring by a quarter.
			r.entries = append(make([]entry, 0, max(2*count, minRingEntries)), r.entries...)
		}
		r.entries = append(r.entries, *added)
	} else {
		*r.locateEntry(r.end) = *added
	}
	r.end++
}

// finishRecord returns the record of the entries from start.
func (r *recordRing) finishRecord(start uint32) record {
	finished := record{start, r.end - start}
	r.recent[r.eventCount%recentRecordCount] = finished
	r.eventCount++
	return finished
}

// hasRecord reports whether the entries of old remain until the current event is complete.
func (r *recordRing) hasRecord(old record) bool {
	return old.length > 0 && r.end-old.start <= recordRingEntries-maxRecordEntries
}

// findRecent returns the record of the event that is lag events old, or an empty one.
func (r *recordRing) findRecent(lag int) record {
	if recent := r.recent[(r.eventCount-uint32(lag))%recentRecordCount]; r.hasRecord(recent) {
		return recent
	}
	return record{}
}

// takeReference returns the next entry of c in r.reference, or else the last one of c.
func (r *recordRing) takeReference(c *column) *entry {
	for skippedCount := range min(r.reference.length, alignmentEntries) {
		if candidate := r.locateEntry(r.reference.start + skippedCount); candidate.columnID == c.id {
			r.reference = record{r.reference.start + skippedCount + 1, r.reference.length - skippedCount - 1}
			return candidate
		}
	}
	return &c.last
}

// estimateBits estimates the cost of values with the reference candidate. It stops counting at limit.
func (r *recordRing) estimateBits(values []value, candidate record, limit int) (bitCount int) {
	const changedTextBits, changedNumberBits = 6, 2
	for index := 0; index < len(values) && bitCount < limit; index++ {
		if index >= int(candidate.length) {
			return bitCount + changedTextBits*(len(values)-index)
		}
		current, old := &values[index], r.locateEntry(candidate.start+uint32(index))
		if current.text != old.text {
			bitCount += changedTextBits
		} else if difference := current.number - old.convertTo(int(current.scale)); difference != 0 && current.kind == kindDecimal {
			bitCount += changedNumberBits + countBits(difference)
		}
	}
	return bitCount
}

// referenceSearch finds better references than the stream's previous event, as when one stream has the readings of several devices.
type referenceSearch struct{ saving averageCost }

// chooseLag returns the argument of findRecent for the best reference, or 0 to keep r.reference.
func (s *referenceSearch) chooseLag(r *recordRing, values []value) (bestLag int) {
	const minSavedBits, samplingInterval = 16, 17
	isUseful := s.saving > minSavedBits*costUnit
	if !isUseful && r.eventCount%samplingInterval != 0 {
		return 0
	}
	defaultBits := r.estimateBits(values, r.reference, 1<<16)
	bestBits := defaultBits
	for lag := 1; lag <= recentRecordCount; lag++ {
		if candidate := r.findRecent(lag); int(candidate.length) == len(values) {
			if bitCount := r.estimateBits(values, candidate, bestBits); bitCount < bestBits {
				bestLag, bestBits = lag, bitCount
			}
		}
	}
	// Each column remembers the previous event anyway.
	s.saving.add(min(defaultBits, r.estimateBits(values, r.findRecent(1), defaultBits)) - bestBits)
	if !isUseful {
		return 0
	}
	return bestLag
}
