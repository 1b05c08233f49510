package linkcodec

// averageCost is a moving average of bit counts, in units of 1/costUnit.
type averageCost int32

const costUnit = 1 << 10

func (a *averageCost) add(bitCount int) { *a += (averageCost(bitCount)*costUnit - *a) >> 5 }

// A number is coded as its difference from one of these. The encoder selects it, so a decoder computes only one.
const (
	baseReference = iota
	// baseTrend continues the reference's last change, and baseSmoothed reverts half of it.
	baseTrend
	baseSmoothed
	// baseLast and baseMean are from the column's earlier numbers.
	baseLast
	baseMean
	baseZero
	// basePrevious is the last number of any column, and baseSecondPrevious the one before it.
	basePrevious
	baseSecondPrevious
	// baseInterval is the distance of those two, as for a duration. The next two divide it by 10^3 and 10^6.
	baseInterval
	baseIntervalThousands
	baseIntervalMillions
	// These advance the column's last number by the time that has passed on a clock.
	baseCommitClock
	baseUUIDClock
	baseCount
)

// Clocks of a model, in microseconds.
const (
	clockCommit = iota
	// clockUUID is the time of the last UUIDv7.
	clockUUID
	clockCount
)

// numberSetup says that a number is a base plus a multiple of unitExcess + 1.
type numberSetup struct {
	base       int
	unitExcess int64
}

// numberModel is the distribution of one column's new numbers.
type numberModel struct {
	// last is the column's last new number, and lastClocks the model's clocks at that time.
	last       value
	lastClocks [clockCount]int64
	// sum is meanWeight times the moving average.
	sum int64
	// setups and differences are indexed by model.isForeign.
	setups      [2]numberSetup
	differences [2]integerModel
	// settings has the fields of a changed spelling or setup.
	settings integerModel
}

const meanWeight = 16

// convertClock converts micros to seconds, milliseconds, microseconds or nanoseconds, whichever example has as a time since 1970.
func convertClock(micros, example int64) int64 {
	switch {
	case example >= 1e17:
		return micros * 1e3
	case example >= 1e14:
		return micros
	case example >= 1e11:
		return micros / 1e3
	}
	return micros / 1e6
}

func (m *model) computeBase(base int, n *numberModel, reference *entry, precision uint8) int64 {
	switch base {
	case baseReference:
		return convertPrecision(reference.number, reference.precision, precision)
	case baseTrend:
		return convertPrecision(reference.number+int64(reference.step), reference.precision, precision)
	case baseSmoothed:
		return convertPrecision(reference.number-int64(reference.step/2), reference.precision, precision)
	case baseLast:
		return convertPrecision(n.last.number, n.last.precision, precision)
	case baseMean:
		return convertPrecision(n.sum/meanWeight, n.last.precision, precision)
	case basePrevious, baseSecondPrevious:
		previous := &m.previousNumbers[base-basePrevious]
		return convertPrecision(previous.number, previous.precision, precision)
	case baseInterval, baseIntervalThousands, baseIntervalMillions:
		return int64(computeMagnitude(m.previousNumbers[0].number-m.previousNumbers[1].number)) / powersOfTen[3*(base-baseInterval)]
	case baseCommitClock, baseUUIDClock:
		last := convertPrecision(n.last.number, n.last.precision, precision)
		return last + convertClock(m.clocks[base-baseCommitClock], last) - convertClock(n.lastClocks[base-baseCommitClock], last)
	}
	return 0
}

// selectNumericReference returns reference if it is a number, and otherwise the column's last one in replacement.
func (n *numberModel) selectNumericReference(reference, replacement *entry) *entry {
	if reference.format != 0 {
		return reference
	}
	replacement.value = n.last
	return replacement
}

// codeNumberChanges codes the fields in which the spelling of result and the setup differ from those of the reference.
func (m *model) codeNumberChanges(c *column, result *entry) {
	n, chosen := &c.numbers, &m.choice
	changes := m.codeSymbol(&c.changes[0], chosen.changes)
	if changes&changesFormat != 0 {
		if index := m.codeFormat(c, chosen.format); m.require(m.formats[index].isNumeric()) {
			result.format = index
		}
	}
	if changes&changesPrecision != 0 {
		result.precision = uint8(m.codeCount(&n.settings, min(int(result.precision), 7), int(chosen.precision), maxScale))
	}
	if changes&changesMinScale != 0 {
		result.minScale = uint8(m.codeCount(&n.settings, 8+min(int(result.minScale), 3), int(chosen.minScale), maxScale))
	}
	if changes&changesSetup != 0 {
		n.setups[m.isForeign] = numberSetup{m.codeCount(&n.settings, 12, chosen.setup.base, baseCount-1), m.codeInteger(&n.settings, 13, chosen.setup.unitExcess)}
	}
}

// codeNumber codes m.choice.number into result, which has its spelling. The parameter isBase says that it equals its base.
func (m *model) codeNumber(n *numberModel, reference, result *entry, isBase bool) {
	setup := &n.setups[m.isForeign]
	result.number = m.computeBase(setup.base, n, reference, result.precision)
	var difference int64
	if !isBase {
		// The sign is relative to that of the reference's last change.
		sign := int64(reference.step>>31) | 1
		contextIndex := min((2*int(reference.differenceBits)+m.lastDifferenceBits+1)/3, integerContextCount-1)
		difference = sign * m.codeInteger(&n.differences[m.isForeign], contextIndex, sign*m.choice.difference)
		result.number += difference * (setup.unitExcess + 1)
	}
	result.step = int32(result.number - convertPrecision(reference.number, reference.precision, result.precision))
	m.lastDifferenceBits = countBits(difference)
	result.differenceBits = uint8(m.lastDifferenceBits)
	n.sum = convertPrecision(n.sum, n.last.precision, result.precision)
	n.sum += result.number - n.sum/meanWeight
	n.last, n.lastClocks = result.value, m.clocks
}
