package linkcodec

import "math"

// entry is a coded value, with what helps to predict the next one of its stream.
type entry struct {
	value
	// step is the change from the reference. For the first entry of a record or an array it counts the entries that belong to it.
	step     int32
	columnID uint16
	// repeats has one bit for this value and each of its predecessors, which is set if it equaled its reference.
	repeats        uint8
	differenceBits uint8
}

// A value starts with one symbol, which says where it is found.
const (
	// sourceReference is this column's value in a similar event, usually the stream's previous one.
	sourceReference = iota
	// sourcePrediction and sourceAlternative have followed the model's key before, as a price follows an article.
	sourcePrediction
	sourceAlternative
	// sourceLast is the column's last value, and sourceSuccessor the one that has replaced that before.
	sourceLast
	sourceSuccessor
	sourceDictionary
	// sourceBase is a new number that equals its base.
	sourceBase
	// These four are followed by the value. With addsToDictionary they give the next four symbols.
	sourceNumber
	sourceIdentifier
	sourceText
	// sourceRecent is an identifier that any column has had recently.
	sourceRecent
	addsToDictionary = sourceRecent - sourceBase
	// sourceChanged precedes the source of a new value, which is then followed by a mask of changes.
	sourceChanged = symbolCount - 1
)

// Changes before a number, and before another new value.
const (
	changesFormat = 1 << iota
	changesPrecision
	changesMinScale
	changesSetup
	changesQuotes = changesPrecision
)

// prediction has the last two values of a column that followed one key.
type prediction struct {
	values [2]value
	// confidence is 0 without a value, and otherwise 1 more than the consecutive hits of the first, up to maxConfidence.
	confidence uint8
	// columnID keeps a collision of keys from supplying an index of another column's dictionary.
	columnID uint16
}

const (
	maxConfidence        = 3
	maxPredictionSlots   = 1 << 14
	maxDictionaryEntries = 1<<16 - 1
	// A column uses predictions for all keys if they supply more than minPredictionHits of its changed values, and
	// for the first trialValueCount of each trialInterval values. Otherwise it uses them for one in keySamplingInterval keys.
	minPredictionHits              = costUnit / 4
	trialValueCount, trialInterval = 512, 1 << 14
	keySamplingInterval            = 16
	// These estimates of memory must not depend on the architecture, because they decide when a model is reset.
	columnBytes          = 3 << 10
	dictionaryEntryBytes = 64
)

type dictionaryEntry struct {
	value
	// successor is the index of the value that last replaced this one in the column.
	successor uint16
}

// column is the model of the values at one JSON path.
type column struct {
	last entry
	// dictionary starts with an unused entry.
	dictionary     []dictionaryEntry
	valueCount     uint32
	predictionHits averageCost
	latestSource   context
	// identifierFormat and quotes apply to the next identifier and to the next text or identifier.
	identifierFormat uint16
	quotes           textLocation
	numbers          numberModel
	// sources is indexed by the state of the prediction, model.isForeign, the reference's repeats and the model's repeats.
	sources [2 + 2*maxConfidence][2][8][4]context

	changedSources context
	// changes has the masks before numbers, and those before other values.
	changes          [2]context
	indexes, formats indexModel
	recentDistances  integerModel
	identifiers      identifierModel
	// texts is nil until it is needed.
	texts *textModel

	// A column of shapes has them compiled by dictionary index, and the lengths of the arrays whose elements they describe.
	shapes  []shape
	path    uint64
	lengths arrayModel

	// statistics is nil at a decoder.
	statistics *columnStatistics
}

func (m *model) addColumn(path uint64) *column {
	c := &column{last: entry{columnID: uint16(len(m.columns))}, dictionary: make([]dictionaryEntry, 1), identifierFormat: plainFormat, path: path}
	c.numbers.last.format = plainFormat
	if m.isEncoding {
		c.statistics = new(columnStatistics)
	}
	m.columns = append(m.columns, c)
	m.retainedBytes += columnBytes
	return c
}

// codeValue codes next, which is nil when decoding, and makes it c.last.
func (m *model) codeValue(c *column, reference *entry, next *token) {
	var predicted *prediction
	var predictionState int
	c.valueCount++
	if c.predictionHits > minPredictionHits || c.valueCount%trialInterval < trialValueCount || m.key < math.MaxUint32/keySamplingInterval {
		predicted, _ = m.predictions.findOrAdd(m.key + 2*uint32(c.last.columnID))
		if predicted.columnID != c.last.columnID {
			*predicted = prediction{columnID: c.last.columnID}
		}
		predictionState = 1 + int(predicted.confidence)
		if predicted.confidence > 0 && predicted.values[0].equals(&reference.value) {
			predictionState += maxConfidence
		}
	}
	var source int
	if m.isEncoding {
		source = m.chooseSource(c, reference, predicted, next)
	}
	source = m.codeRelated(&c.sources[predictionState][m.isForeign&1][reference.repeats%8][m.repeats%4], &c.latestSource, source)
	isRepeated := uint8(convertFlag(source == sourceReference))
	repeats := reference.repeats<<1 | isRepeated
	if source == sourceReference {
		c.last.value, c.last.step, c.last.differenceBits = reference.value, 0, 0
	} else {
		m.codeChangedValue(c, reference, predicted, source)
	}
	c.last.repeats, m.repeats = repeats, m.repeats<<1|isRepeated
	if predicted != nil {
		predicted.update(&c.last.value)
	}
	if c.last.format != 0 {
		m.previousNumbers[0], m.previousNumbers[1] = c.last.value, m.previousNumbers[0]
	}
	// A value that repeats rarely says as much as one that has changed.
	if (isRepeated == 0 || repeats%16 == 1) && m.isName(&c.last.value, source) {
		m.key = mixHash((uint64(c.last.number)*maxFormatCount+uint64(c.last.format))*maxColumnCount + uint64(c.last.columnID))
	}
}

// isName reports whether v, which was found at source, probably names something.
func (m *model) isName(v *value, source int) bool {
	if v.format != 0 {
		return v.format != plainFormat && m.formats[v.format].kind == kindDecimal
	}
	return v.index != 0 && (textLocation(v.number)&locationIsIdentifier == 0 || source <= sourceDictionary)
}

func (p *prediction) update(actual *value) {
	if p.confidence > 0 && p.values[0].equals(actual) {
		p.confidence = min(p.confidence+1, maxConfidence)
	} else {
		p.values[0], p.values[1], p.confidence = *actual, p.values[0], 1
	}
}

func (m *model) codeChangedValue(c *column, reference *entry, predicted *prediction, source int) {
	result := entry{columnID: c.last.columnID}
	switch source {
	case sourcePrediction, sourceAlternative:
		if m.require(predicted != nil) {
			result.value = predicted.values[source-sourcePrediction]
		}
	case sourceLast:
		result.value = c.last.value
	case sourceSuccessor:
		result.value = c.findSuccessor().value
	case sourceDictionary:
		result.value = c.dictionary[m.codeIndex(&c.indexes, int(reference.index), int(m.choice.index), len(c.dictionary)-1)].value
	default:
		m.codeNewValue(c, reference, source, &result)
	}
	if source <= sourceDictionary && result.format != 0 && reference.format != 0 {
		result.step = int32(result.number - convertPrecision(reference.number, reference.precision, result.precision))
	}
	if predicted != nil {
		c.predictionHits.add(convertFlag(source <= sourceAlternative))
	}
	if previous := c.last.index; previous != 0 && previous != result.index {
		c.dictionary[previous].successor = result.index
	}
	c.last = result
}

func (c *column) findSuccessor() *dictionaryEntry {
	return &c.dictionary[c.dictionary[c.last.index].successor]
}

func (m *model) codeNewValue(c *column, reference *entry, source int, result *entry) {
	hasChanges := source == sourceChanged
	if hasChanges {
		source = m.codeSymbol(&c.changedSources, m.choice.source)
	}
	isAdded := source > sourceRecent
	if isAdded {
		source -= addsToDictionary
	}
	result.digest = m.choice.digest
	if source <= sourceNumber {
		var replacement entry
		reference = c.numbers.selectNumericReference(reference, &replacement)
		result.spelling = reference.spelling
		if hasChanges {
			m.codeNumberChanges(c, result)
		}
		m.codeNumber(&c.numbers, reference, result, source == sourceBase)
	} else {
		result.number = int64(m.codeNewText(c, source, hasChanges))
	}
	if isAdded {
		m.addToDictionary(c, &result.value)
	}
}

func (m *model) codeNewText(c *column, source int, hasChanges bool) (location textLocation) {
	if hasChanges {
		changes := m.codeSymbol(&c.changes[1], m.choice.changes)
		if changes&changesFormat != 0 {
			c.identifierFormat = m.codeFormat(c, m.choice.format)
		}
		if changes&changesQuotes != 0 {
			c.quotes ^= locationIsQuoted
		}
	}
	switch source {
	case sourceText:
		if c.texts == nil {
			c.texts = new(textModel)
			m.retainedBytes += textModelBytes
		}
		return m.codeText(c.texts, m.choice.text) | c.quotes
	case sourceIdentifier:
		location = m.codeIdentifier(&c.identifiers, &m.formats[c.identifierFormat], m.choice.text)
	default:
		location = m.identifiers.locate(m.codeCount(&c.recentDistances, 0, m.choice.distance, recentIdentifierCount-1))
	}
	m.identifiers.add(location, m.choice.hash)
	return location | locationIsIdentifier | c.quotes
}

func (m *model) addToDictionary(c *column, v *value) {
	if !m.require(len(c.dictionary) <= maxDictionaryEntries) {
		return
	}
	if location := textLocation(v.number); v.format == 0 {
		store := &m.stores[storeDictionary]
		start := len(store.bytes)
		store.bytes = append(store.bytes, m.readText(location)...)
		v.number = int64(m.locateText(storeDictionary, start) | location&(locationIsQuoted|locationIsIdentifier))
	}
	v.index = uint16(len(c.dictionary))
	c.dictionary = append(c.dictionary, dictionaryEntry{value: *v})
	m.retainedBytes += dictionaryEntryBytes
	if m.isEncoding {
		c.statistics.addEntry(m.choice.hash, v.index)
	}
}
