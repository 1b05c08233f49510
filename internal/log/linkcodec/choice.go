package linkcodec

import (
	"math"
	"math/bits"
)

// Only an encoder makes choices, so this file is no part of the format.

const (
	maxDictionaryNumbers = 4095
	// A dictionary has at most trialEntries + entriesPerHit x its hits, so that unique values cost little memory.
	trialEntries  = 512
	entriesPerHit = 4
	// trialNumbers replaces that limit while differences are cheaper than the dictionary.
	trialNumbers = 64
	// maxNearDistance is the distance up to which recentIdentifiers is cheaper than a dictionary.
	maxNearDistance = 256
	// Short or decimal digits count as hexadecimal once the new values of their column had letters minHexadecimalScore times more often than not.
	minHexadecimalScore = 3
)

// choice has what an encoder has decided about the current value. It is zero at a decoder.
type choice struct {
	// source follows sourceChanged.
	source, changes int
	index, digest   uint16
	hash            uint64
	// text is the token without quotes.
	text     string
	distance int
	spelling
	setup      numberSetup
	difference int64
}

// columnStatistics is what an encoder has observed in a column.
type columnStatistics struct {
	indexesByHash map[uint64]uint16
	// hitCounts has the lookups that found each entry of the dictionary, and useCounts all its uses. Both omit the unused entry.
	hitCounts, useCounts []uint32
	knownCount           uint64
	// excessHits has, for each kind of candidate, how much more often it is right than the frequency of its value explains.
	excessHits            [4]float32
	changeRate            float32
	lookupCount, hitCount uint64
	// saving is what a plain number gains in the dictionary over being coded as a difference.
	saving           averageCost
	hexadecimalScore int
	// setups is indexed by model.isForeign.
	setups [2]setupStatistics
	// coarserCounts counts, by the hash of the stream, the consecutive numbers that did not need their precision.
	coarserCounts [32]uint8
}

func (s *columnStatistics) addEntry(hash uint64, index uint16) {
	if s.indexesByHash == nil {
		s.indexesByHash = map[uint64]uint16{}
	}
	s.indexesByHash[hash], s.hitCounts, s.useCounts = index, append(s.hitCounts, 0), append(s.useCounts, 0)
}

// matchesToken is the only test of equality, so no other choice can make an encoder lossy.
func (m *model) matchesToken(v *value, next *token) bool {
	return v.digest == next.digest && m.rendersAs(v, next.text)
}

func (m *model) rendersAs(v *value, text string) bool {
	m.rendered = m.appendValue(m.rendered[:0], v)
	return string(m.rendered) == text
}

// chooseSource returns the first symbol of next, and sets m.choice for the rest.
func (m *model) chooseSource(c *column, reference *entry, predicted *prediction, next *token) int {
	source, found := m.findCandidate(c, reference, predicted, next)
	if found == nil {
		source = m.chooseOtherSource(c, reference, next)
		if source == sourceDictionary {
			c.statistics.recordKnownValue(m.choice.index, c, reference, predicted)
		}
		return source
	}
	if source != sourceReference && source != sourceLast {
		c.statistics.hitCount++
	}
	if found.index != 0 && c.statistics.recordKnownValue(found.index, c, reference, predicted) {
		m.choice.index = found.index
		return sourceDictionary
	}
	return source
}

// findCandidate returns the first value that needs only its symbol and equals next, or nil.
func (m *model) findCandidate(c *column, reference *entry, predicted *prediction, next *token) (source int, found *value) {
	switch {
	case m.matchesToken(&reference.value, next):
		return sourceReference, &reference.value
	case predicted != nil && m.matchesToken(&predicted.values[0], next):
		return sourcePrediction, &predicted.values[0]
	case m.matchesToken(&c.last.value, next):
		return sourceLast, &c.last.value
	case predicted != nil && m.matchesToken(&predicted.values[1], next):
		return sourceAlternative, &predicted.values[1]
	case c.last.index != 0 && m.matchesToken(&c.findSuccessor().value, next):
		return sourceSuccessor, &c.findSuccessor().value
	}
	return 0, nil
}

// recordKnownValue counts a value of the dictionary, and reports whether the column's values seem independent of their
// candidates. The index alone is then cheaper, because the symbol of a candidate does not know that value's frequency.
func (s *columnStatistics) recordKnownValue(index uint16, c *column, reference *entry, predicted *prediction) (isIndependent bool) {
	const minCount, window, maxExcess = 128, 256, 0.08
	candidates := [len(s.excessHits)]uint16{reference.index, c.last.index, c.findSuccessor().index}
	if predicted != nil {
		candidates[3] = predicted.values[0].index
	}
	s.knownCount++
	isIndependent = s.knownCount > minCount && s.changeRate > 2*maxExcess
	unit := 1 / float32(s.knownCount)
	for rank, candidate := range candidates {
		if candidate != 0 {
			s.excessHits[rank] += (float32(convertFlag(candidate == index)) - unit*float32(s.useCounts[candidate-1]) - s.excessHits[rank]) / window
		}
		isIndependent = isIndependent && s.excessHits[rank] < maxExcess
	}
	s.changeRate += (float32(convertFlag(index != reference.index)) - s.changeRate) / window
	s.useCounts[index-1]++
	return isIndependent
}

// chooseOtherSource is chooseSource for a value that equals no candidate.
func (m *model) chooseOtherSource(c *column, reference *entry, next *token) int {
	chosen := &m.choice
	*chosen = choice{text: next.text, hash: next.hash, digest: next.digest}
	var quotes textLocation
	if unquoted, isQuoted := removeQuotes(next.text); isQuoted && !next.isShape {
		chosen.text, quotes = unquoted, locationIsQuoted
	}
	chosen.distance = m.identifiers.guessDistance(next.hash)
	isRecent := !next.isShape && chosen.text != "" && string(m.readText(m.identifiers.locate(chosen.distance))) == chosen.text
	var isKnown bool
	if !isRecent || chosen.distance > maxNearDistance {
		if isKnown = m.lookUpToken(c, next); chosen.index != 0 {
			return sourceDictionary
		}
	}
	switch {
	case isRecent:
		chosen.source = sourceRecent
	case next.isShape:
		chosen.source = sourceText
	default:
		chosen.source = m.chooseNewSource(c, reference, next.text)
	}
	if chosen.source > sourceNumber && quotes != c.quotes {
		chosen.changes |= changesQuotes
	}
	if !isKnown && (!isRecent || chosen.distance > maxNearDistance) && m.shouldAdd(c, next) {
		chosen.source = max(chosen.source, sourceNumber) + addsToDictionary
	}
	if chosen.changes != 0 {
		return sourceChanged
	}
	return chosen.source
}

// lookUpToken reports whether the dictionary has next, and sets m.choice.index if that is its cheapest source.
func (m *model) lookUpToken(c *column, next *token) (found bool) {
	s := c.statistics
	s.lookupCount++
	index := s.indexesByHash[next.hash]
	if index == 0 || !m.matchesToken(&c.dictionary[index].value, next) {
		return false
	}
	s.hitCount++
	s.hitCounts[index-1]++
	if c.dictionary[index].format == plainFormat {
		const lengthAndSignBits = 2
		differenceBits := int(s.setups[m.isForeign].costs[c.numbers.setups[m.isForeign].base]+costUnit/2) / costUnit
		s.saving.add(differenceBits + lengthAndSignBits + bits.Len32(s.hitCounts[index-1]) - bits.Len64(s.lookupCount))
		if s.saving <= 0 {
			return true
		}
	}
	m.choice.index = index
	return true
}

// shouldAdd reports whether to add the new value of m.choice to the dictionary.
func (m *model) shouldAdd(c *column, next *token) bool {
	s := c.statistics
	limit := min(trialEntries+entriesPerHit*s.hitCount, maxDictionaryEntries)
	switch {
	case next.isShape:
		limit = maxDictionaryEntries
	case m.choice.source > sourceNumber:
	case m.choice.source == sourceBase && m.choice.changes&changesFormat == 0 || m.numeral.kind == kindTimestamp && int(m.numeral.width) != dateBytes:
		return false
	case m.choice.format == plainFormat && s.saving <= 0:
		limit = trialNumbers
	default:
		limit = min(limit, maxDictionaryNumbers)
	}
	return uint64(len(c.dictionary)) <= limit
}

// chooseNewSource returns the source of a value that is coded in full. It tries the column's current formats first.
func (m *model) chooseNewSource(c *column, reference *entry, text string) int {
	s, chosen := c.statistics, &m.choice
	if classes := classifyInFormat(chosen.text, &m.formats[c.identifierFormat]); classes != 0 && s.acceptsIdentifier(classes, len(chosen.text)) {
		return sourceIdentifier
	}
	var replacement entry
	reference = c.numbers.selectNumericReference(reference, &replacement)
	chosen.format = reference.format
	isNumber := s.hexadecimalScore < minHexadecimalScore && m.numeral.parseInFormat(text, &m.formats[chosen.format])
	if !isNumber {
		if classes, digitCount := m.extractIdentifier(chosen.text); digitCount == 0 {
			s.hexadecimalScore = 0
		} else if s.acceptsIdentifier(classes, digitCount) {
			if chosen.format = m.findFormat(); chosen.format != 0 {
				chosen.changes = changesFormat
				return sourceIdentifier
			}
		}
		if isNumber = m.extractNumber(&m.numeral, text); isNumber {
			chosen.format = m.findFormat()
		}
	} else {
		s.hexadecimalScore = max(s.hexadecimalScore-1, 0)
	}
	if !isNumber || chosen.format == 0 {
		return sourceText
	}
	return m.chooseNumber(c, reference, text)
}

func (s *columnStatistics) acceptsIdentifier(classes uint8, digitCount int) bool {
	hasLetters := classes&classLetters != 0
	s.hexadecimalScore = min(max(s.hexadecimalScore+2*convertFlag(hasLetters)-1, 0), 3*minHexadecimalScore)
	return s.hexadecimalScore >= minHexadecimalScore || hasLetters && digitCount >= minHexadecimalDigits
}

// chooseNumber completes m.choice for m.numeral. It returns sourceText unless the result renders as text.
func (m *model) chooseNumber(c *column, reference *entry, text string) int {
	chosen, n := &m.choice, &c.numbers
	number := m.chooseSpelling(c.statistics, reference)
	formats := m.formats
	if int(chosen.format) == len(formats) {
		added, _ := parseDescriptor(viewString(m.descriptor))
		m.formats = append(m.formats, added)
	}
	isExact := m.rendersAs(&value{number: number, spelling: chosen.spelling}, text)
	m.formats = m.formats[:len(formats)]
	if !isExact {
		return sourceText
	}
	chosen.setup = m.chooseSetup(c, reference, number)
	chosen.changes = convertFlag(chosen.format != reference.format)*changesFormat | convertFlag(chosen.precision != reference.precision)*changesPrecision |
		convertFlag(chosen.minScale != reference.minScale)*changesMinScale | convertFlag(chosen.setup != n.setups[m.isForeign])*changesSetup
	if chosen.difference == 0 {
		return sourceBase
	}
	return sourceNumber
}

// chooseSpelling keeps the precision and the minScale of reference where it can, and returns m.numeral in the chosen precision.
// So 24 and 23.9 differ by 1, and so do 14.60 and 14.70.
func (m *model) chooseSpelling(s *columnStatistics, reference *entry) int64 {
	// coarseningCount consecutive numbers with a trailing zero lower the precision, and so does one with outlierDigits of them.
	const coarseningCount, outlierDigits = 16, 3
	chosen, number, needed := &m.choice, m.numeral.number, m.numeral.scale
	for ; needed > 0 && number%10 == 0; number /= 10 {
		needed--
	}
	chosen.precision, chosen.minScale = max(reference.precision, needed), min(reference.minScale, m.numeral.scale)
	if m.numeral.scale > needed {
		chosen.minScale = m.numeral.scale
	}
	switch count := &s.coarserCounts[m.streamHash%uint32(len(s.coarserCounts))]; {
	case number == 0:
	case needed == chosen.precision:
		*count = 0
	case computeMagnitude(number) > uint64(math.MaxInt64/powersOfTen[chosen.precision-needed]),
		needed+outlierDigits <= chosen.precision && reference.differenceBits > 3*outlierDigits && m.numeral.kind == kindDecimal:
		chosen.precision = needed
	case *count >= coarseningCount:
		*count, chosen.precision = coarseningCount/2, chosen.precision-1
	default:
		*count++
	}
	return convertPrecision(number, needed, chosen.precision)
}

// setupStatistics is the evidence for a numberSetup.
type setupStatistics struct {
	costs       [baseCount]averageCost
	numberCount uint32
	// divisor is the greatest common one of the last divisorCount differences.
	divisor      uint64
	divisorCount int
}

// chooseSetup also sets m.choice.difference.
func (m *model) chooseSetup(c *column, reference *entry, number int64) numberSetup {
	const learningCount, samplingInterval, divisorWindow = 256, 7, 32
	s, setup, precision := &c.statistics.setups[m.isForeign], c.numbers.setups[m.isForeign], m.choice.precision
	s.numberCount++
	if s.numberCount < learningCount || s.numberCount%samplingInterval == 0 {
		for base := range s.costs {
			cost := estimateCost(number - m.computeBase(base, &c.numbers, reference, precision))
			s.costs[base] += (cost - s.costs[base]) / averageCost(min(s.numberCount, 64))
		}
		// A change must be worth its own bits and the new learning.
		margin := averageCost(costUnit/8 + 4*costUnit/s.numberCount)
		for base, cost := range &s.costs {
			if cost+margin < s.costs[setup.base] {
				setup.base, margin = base, 0
			}
		}
	}
	difference := number - m.computeBase(setup.base, &c.numbers, reference, precision)
	if difference != 0 {
		s.divisor = computeDivisor(s.divisor, computeMagnitude(difference))
		s.divisorCount++
	}
	if unit := setup.unitExcess + 1; unit > 1 && difference%unit != 0 {
		// The negative count delays the next attempt.
		setup.unitExcess, s.divisorCount = int64(computeDivisor(uint64(unit), computeMagnitude(difference)))-1, -4*divisorWindow
	}
	if s.divisorCount == divisorWindow {
		setup.unitExcess, s.divisor, s.divisorCount = max(int64(s.divisor%(1<<63))-1, 0), 0, 0
	}
	m.choice.difference = difference / (setup.unitExcess + 1)
	return setup
}

// estimateCost returns about the logarithm of 1 plus the magnitude of difference.
func estimateCost(difference int64) averageCost {
	const mantissaBitCount, exponentBias = 23, 127
	return averageCost(math.Float32bits(float32(computeMagnitude(difference)>>1)*2+float32(1+difference&1))/(1<<mantissaBitCount/costUnit)) - exponentBias*costUnit
}

func computeDivisor(first, second uint64) uint64 {
	for first > 1 {
		first, second = second%first, first
	}
	if first == 1 {
		return 1
	}
	return second
}
