package columnar

import (
	"cmp"
	"math"
)

// averageCost is a moving average of bit counts, in units of 1/costUnit.
type averageCost int32

const costUnit = 1 << 10

func (a *averageCost) add(bitCount int) { *a += (averageCost(bitCount)*costUnit - *a) >> 5 }

const (
	// baseCount counts the predictions of a number; see codeNumber.
	baseCount = 6
	// A number is an outlier if its precision differs from its column's by outlierDigits.
	outlierDigits = 3
	// coarseningCount consecutive numbers with a trailing zero lower a column's precision.
	coarseningCount = 24
)

// numberModel is the distribution of one column's new numbers.
//
// A number is coded as a multiple of 10^-precision, whatever its scale, so that
// 24 and 23.9 differ by 1, and so do 14.60 and 14.70.
type numberModel struct {
	differences integerModel
	baseCosts   [baseCount]averageCost
	// bestBase is the index of the lowest of baseCosts.
	bestBase int
	// unitExponent converts the difference of the two preceding numbers to this column, as from nanoseconds to milliseconds.
	unitExponent int

	precision, lastPrecision int
	isPrecisionUsual         probability
	precisions               [64]probability
	// coarserCount is used only by an encoder.
	coarserCount int

	isScaleMinimal  [2][3]probability
	isScaleRepeated probability
	scales          [32]probability
}

// shiftDigits returns number x 10^exponent, which may be truncated or overflow.
func shiftDigits(number int64, exponent int) int64 {
	if exponent >= 0 {
		return number * powersOfTen[min(exponent, maxScale)]
	}
	return number / powersOfTen[min(-exponent, maxScale)]
}

func (v *value) convertTo(precision int) int64 { return shiftDigits(v.number, precision-int(v.scale)) }

// findMinimalPrecision returns the lowest precision, not below floor, that can express number x 10^-precision.
func findMinimalPrecision(number int64, precision, floor int) int {
	for ; precision > floor && number%10 == 0; number /= 10 {
		precision--
	}
	return max(precision, floor)
}

func (n *numberModel) choosePrecision(v *value) int {
	if v.number == 0 {
		return n.precision
	}
	minimal := findMinimalPrecision(v.number, int(v.scale), -maxScale)
	n.coarserCount++
	if minimal >= n.precision {
		n.coarserCount = 0
		return minimal
	}
	overflows := computeMagnitude(v.number) > uint64(shiftDigits(math.MaxInt64, min(int(v.scale)-n.precision, 0)))
	// Round numbers are outliers only among numbers that have many unpredictable digits.
	isOutlier := minimal <= n.precision-outlierDigits && n.baseCosts[n.bestBase] > 12*costUnit
	switch {
	case overflows || isOutlier:
		return minimal
	case n.coarserCount >= coarseningCount:
		n.coarserCount = 0
		return n.precision - 1
	}
	return n.precision
}

func (m *model) codePrecision(n *numberModel, v *value) (precision int) {
	if m.isEncoding {
		precision = n.choosePrecision(v)
	}
	if m.codeFlag(&n.isPrecisionUsual, precision == n.precision) {
		precision = n.precision
	} else {
		precision = min(m.codeSymbol(n.precisions[:], precision+maxScale)-maxScale, maxScale)
	}
	if precision == n.lastPrecision || max(precision-n.precision, n.precision-precision) < outlierDigits {
		n.precision = precision
	}
	n.lastPrecision = precision
	return precision
}

// codeNumber codes the number and the scale of result, and sets its step and differenceBits.
func (m *model) codeNumber(c *column, reference, result *entry) {
	n := &c.numbers
	precision := m.codePrecision(n, &result.value)
	bases := [baseCount]int64{
		reference.convertTo(precision),
		shiftDigits(reference.number+int64(reference.step), precision-int(reference.scale)),
		c.last.convertTo(precision),
		shiftDigits(m.lastNumber, precision-int(m.lastScale)),
		shiftDigits(m.lastInterval, n.unitExponent),
		0,
	}
	base := bases[n.bestBase]
	context := min((2*int(reference.differenceBits)+m.lastDifferenceBits+1)/3, integerContextCount-1)
	difference := m.codeSigned(&n.differences, context, cmp.Compare(reference.step, 0), result.convertTo(precision)-base)
	multiple := base + difference
	n.unitExponent = (countBits(multiple) - countBits(m.lastInterval) - 5) / 10 * 3
	n.bestBase = 0
	for index, base := range bases {
		n.baseCosts[index].add(countBits(multiple - base))
		if n.baseCosts[index] < n.baseCosts[n.bestBase] {
			n.bestBase = index
		}
	}
	result.scale = m.codeScale(n, reference, uint8(findMinimalPrecision(multiple, precision, 0)), result.scale)
	result.number = shiftDigits(multiple, int(result.scale)-precision)
	result.step = int32(result.number - reference.convertTo(int(result.scale)))
	m.lastDifferenceBits = countBits(difference)
	result.differenceBits = uint8(m.lastDifferenceBits)
}

func (m *model) codeScale(n *numberModel, reference *entry, minimal, scale uint8) uint8 {
	isReferencePadded := reference.scale > 0 && reference.number%10 == 0
	switch {
	case m.codeFlag(&n.isScaleMinimal[convertFlag(isReferencePadded)][1+cmp.Compare(minimal, reference.scale)], scale == minimal):
		return minimal
	case m.codeFlag(&n.isScaleRepeated, scale == reference.scale):
		return reference.scale
	}
	return uint8(min(m.codeSymbol(n.scales[:], int(scale)), maxScale))
}
