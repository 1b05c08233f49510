package columnar

import "slices"

// entry is a coded value, with what helps to predict the next one of its stream.
type entry struct {
	value
	columnID uint16
	index    dictionaryIndex
	// step is the change from the reference, in units of the value's scale.
	step int32
	// repeats has one bit for this value and each of its predecessors, which is set if it equaled its reference.
	repeats        uint8
	differenceBits uint8
}

// prediction has the last two values of a column that followed one key.
type prediction struct {
	indexes [2]dictionaryIndex
	// confidence counts the consecutive hits of the first index, up to maxConfidence.
	confidence uint8
}

const (
	maxConfidence      = 2
	maxPredictionCount = 28_000
	// maxNearDistance is the distance up to which recentIdentifiers is cheaper than a dictionary.
	maxNearDistance = 256
	// These estimates of memory must not depend on the architecture, because they decide when a model is reset.
	columnBytes    = 4 << 10
	textModelBytes = 7 << 10
)

// column is the model of the values at one JSON path. A value is coded as the first of these that has it:
//
//  1. the reference, which is this column's value in a similar event, usually the stream's previous one;
//  2. the column's last value;
//  3. the prediction for the model's key, as a price follows from an article, or the last value's successor;
//  4. the dictionary;
//  5. a new number, identifier or text.
type column struct {
	id         uint16
	last       entry
	dictionary dictionary
	numbers    numberModel
	// texts is nil until it is needed.
	texts *textModel
	// predictionHits is the share of the values that differ from their reference for which the prediction was right.
	predictionHits averageCost

	// isReference is indexed by the reference's repeats, the model's repeats and the result of comparePrediction.
	isReference     [8][4][2 * (maxConfidence + 2)]probability
	isLast          [2]probability
	isPredicted     [3][2][maxConfidence + 1]probability
	isInDictionary  [2]probability
	isAdded         probability
	isRecent        [2]probability
	recentDistances integerModel
	isFormRepeated  [kindCount]probability
	isQuoted        probability
	kinds           [8]probability
	widths          [32]probability
}

func (m *model) addColumn() *column {
	c := &column{id: uint16(len(m.columns))}
	m.columns = append(m.columns, c)
	m.retainedBytes += columnBytes
	return c
}

func (m *model) loadTextModel(c *column) *textModel {
	if c.texts == nil {
		c.texts = new(textModel)
		m.retainedBytes += textModelBytes
	}
	return c.texts
}

func (p prediction) comparePrediction(reference dictionaryIndex) int {
	if p.indexes[0] == 0 {
		return 1
	}
	return 2 + 2*int(p.confidence) + convertFlag(p.indexes[0] == reference)
}

func (m *model) updatePrediction(key uint32, old prediction, index dictionaryIndex) {
	updated := prediction{indexes: [2]dictionaryIndex{index, old.indexes[0]}}
	if old.indexes[0] == index {
		updated = prediction{old.indexes, min(old.confidence+1, maxConfidence)}
	}
	if len(m.predictions) >= maxPredictionCount {
		clear(m.predictions)
	}
	if updated != old {
		m.predictions[key] = updated
	}
}

// codeValue codes v, which must be zero when decoding, and returns the new c.last.
func (m *model) codeValue(c *column, reference *entry, v *value) *entry {
	predictionKey := m.key*maxColumnCount + uint32(c.id)
	var predicted prediction
	var comparison int
	// A lookup costs more than all else, so it precedes the first flag only where it has been useful.
	isPredictable := c.predictionHits > costUnit/4
	if isPredictable {
		predicted = m.predictions[predictionKey]
		comparison = predicted.comparePrediction(reference.index)
	}
	isRepeated := m.codeFlag(&c.isReference[reference.repeats%8][m.repeats%4][comparison], m.isEncoding && *v == reference.value)
	repeats := reference.repeats<<1 | uint8(convertFlag(isRepeated))
	if isRepeated {
		c.last = entry{value: reference.value, index: reference.index}
	} else {
		if !isPredictable && c.last.index|reference.index != 0 {
			predicted = m.predictions[predictionKey]
		}
		result := entry{value: *v}
		m.codeChangedValue(c, reference, predicted, &result)
		if c.last.index != 0 && c.last.index != result.index {
			c.dictionary.successors[c.last.index-1] = result.index
		}
		c.last = result
		c.predictionHits.add(convertFlag(result.index != 0 && result.index == predicted.indexes[0]))
	}
	// A value that repeats rarely says as much as one that has changed.
	if !isRepeated || repeats%16 == 1 {
		m.updateKey(c)
	}
	c.last.columnID, c.last.repeats = c.id, repeats
	m.repeats = m.repeats<<1 | repeats&1
	if c.last.index != 0 && (isPredictable || !isRepeated) {
		m.updatePrediction(predictionKey, predicted, c.last.index)
	}
	if c.last.kind.isNumeric() {
		m.lastInterval = int64(computeMagnitude(c.last.number - m.lastNumber))
		m.lastNumber, m.lastScale = c.last.number, c.last.scale
	}
	return &c.last
}

// updateKey makes the last value of c the model's key, if that value names something.
func (m *model) updateKey(c *column) {
	last := &c.last
	isName := last.index != 0 && last.kind == kindText
	isCode := last.kind == kindDecimal && (last.isQuoted || last.text != "")
	if isName || isCode {
		m.key = uint32(((uint64(last.number)<<16+uint64(last.index))*maxColumnCount + uint64(c.id)) * 0x9e3779b97f4a7c15 >> 32)
	}
}

func (m *model) codeChangedValue(c *column, reference *entry, predicted prediction, result *entry) {
	if c.last.value != reference.value {
		m.wasLast = m.codeFlag(&c.isLast[convertFlag(m.wasLast)], result.value == c.last.value)
		if m.wasLast {
			result.value, result.index = c.last.value, c.last.index
			result.step = int32(result.number - reference.convertTo(int(result.scale)))
			return
		}
	}
	candidates := [3]dictionaryIndex{predicted.indexes[0], predicted.indexes[1]}
	if c.last.index != 0 {
		candidates[2] = c.dictionary.successors[c.last.index-1]
	}
	for rank, index := range candidates {
		if index == 0 || index == reference.index || index == c.last.index || slices.Contains(candidates[:rank], index) {
			continue
		}
		candidate := &c.dictionary.values[index-1]
		if m.codeFlag(&c.isPredicted[rank][convertFlag(index == candidates[2])][predicted.confidence], result.value == *candidate) {
			result.value, result.index = *candidate, index
			c.dictionary.hitCount++
			return
		}
	}
	var choice encodingChoice
	if m.isEncoding {
		choice = m.chooseEncoding(c, &result.value)
	}
	if m.codeFlag(&c.isInDictionary[convertFlag(predicted.indexes[0] == 0)], choice.index != 0) {
		result.index = m.codeIndex(&c.dictionary, choice.index)
		if result.index != 0 {
			result.value = c.dictionary.values[result.index-1]
		}
		return
	}
	m.codeNewValue(c, reference, choice, result)
	if m.codeFlag(&c.isAdded, choice.shouldAdd) {
		result.index = m.addToDictionary(&c.dictionary, &result.value, choice.hash)
	}
}

// encodingChoice has what only an encoder can know about a value.
type encodingChoice struct {
	hash                uint64
	index               dictionaryIndex
	shouldAdd, isRecent bool
	distance            int
}

func (m *model) chooseEncoding(c *column, v *value) (choice encodingChoice) {
	choice.hash = v.computeHash()
	if v.kind.isIdentifier() {
		choice.distance, choice.isRecent = m.identifiers.findDistance(v.text, choice.hash)
	}
	if !choice.isRecent || choice.distance > maxNearDistance {
		choice.index, choice.shouldAdd = c.dictionary.chooseIndex(v, choice.hash, int(c.numbers.baseCosts[c.numbers.bestBase]+costUnit/2)/costUnit)
	}
	return choice
}

func (m *model) codeNewValue(c *column, reference *entry, choice encodingChoice, result *entry) {
	m.codeForm(c, reference, result)
	switch {
	case result.kind.isNumeric():
		m.codeNumber(c, reference, result)
	case result.kind == kindText:
		result.text = m.codeText(m.loadTextModel(c), result.text)
	default:
		m.wasRecent = m.codeFlag(&c.isRecent[convertFlag(m.wasRecent)], choice.isRecent)
		if m.wasRecent {
			result.text = m.identifiers.readText(m.codeCount(&c.recentDistances, 0, choice.distance, recentIdentifierCount))
		} else {
			result.text = m.codeIdentifier(m.loadTextModel(c), result.kind, result.text)
		}
		m.identifiers.add(result.text, choice.hash)
	}
}

// codeForm codes the form of result, and the text around its number.
func (m *model) codeForm(c *column, reference, result *entry) {
	isRepeated := result.form == reference.form && (!result.kind.isNumeric() || result.text == reference.text)
	if m.codeFlag(&c.isFormRepeated[reference.kind], isRepeated) {
		result.form = reference.form
		if result.kind.isNumeric() {
			result.text = reference.text
		}
		return
	}
	result.kind = min(kind(m.codeSymbol(c.kinds[:], int(result.kind))), kindCount-1)
	result.isQuoted = m.codeFlag(&c.isQuoted, result.isQuoted)
	if result.kind.isNumeric() && m.require(c != m.affixColumn) {
		result.width = uint8(m.codeSymbol(c.widths[:], int(result.width)))
		key := m.key
		result.text = m.codeValue(m.affixColumn, &entry{}, &value{text: result.text}).text
		m.key = key
	}
}
