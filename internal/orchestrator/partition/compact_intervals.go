package partition

import (
	"regexp"
	"strings"
)

// An interval of compact times looks like one of numbers, so it names its unit: {20270131..20270201:day}. That needs format version 4.

const unitSeparator = ":"

var (
	numberIntervalSyntax  = regexp.MustCompile(`\{(\d{6,12})\.\.(\d{6,12})\}`)
	compactIntervalSyntax = regexp.MustCompile(`\{(\d+)\.\.(\d+:(?:month|day|hour|minute))\}`)
)

func parseCompactInterval(firstText, lastText string) (sequence, bool) {
	lastText, unitName, _ := strings.Cut(lastText, unitSeparator)
	unit := numericTimeUnits[unitName]
	if unit.layout == "" {
		return sequence{}, false
	}
	return parseTimeInterval(firstText, lastText, []timeUnit{{unit.layout, unit.seconds}})
}

// AddIntervalUnits returns the range text with the result of findUnit in each interval of numbers whose count that unit changes.
// The function findUnit gets the first value of an interval, and returns "" unless that is a time.
func AddIntervalUnits(text string, findUnit func(first string) string) string {
	return numberIntervalSyntax.ReplaceAllStringFunc(text, func(interval string) string {
		bounds := numberIntervalSyntax.FindStringSubmatch(interval)
		lastWithUnit := bounds[2] + unitSeparator + findUnit(bounds[1])
		numbers, _ := parseIntegerInterval(bounds[1], bounds[2]) // numberIntervalSyntax admits only numbers.
		if times, isValid := parseCompactInterval(bounds[1], lastWithUnit); !isValid || times.count == numbers.count || times.count < 1 {
			return interval
		}
		return "{" + bounds[1] + ".." + lastWithUnit + "}"
	})
}

// HasCompactInterval reports whether an interval of the range text names its unit.
func HasCompactInterval(text string) bool { return compactIntervalSyntax.MatchString(text) }

// ListCompactIntervals returns the range text with a list, which every format version reads, for each interval that names its unit.
func ListCompactIntervals(text string) (_ string, fits bool) {
	text = compactIntervalSyntax.ReplaceAllStringFunc(text, func(interval string) string {
		bounds := compactIntervalSyntax.FindStringSubmatch(interval)
		times, _ := parseCompactInterval(bounds[1], bounds[2]) // An invalid interval has no values.
		values := make([]string, min(max(times.count, 0), maxRangeBytes))
		for index := range values {
			values[index] = times.format(index)
		}
		if len(values) == 1 {
			return values[0]
		}
		return "{" + strings.Join(values, ",") + "}"
	})
	return text, len(text) <= maxRangeBytes
}
