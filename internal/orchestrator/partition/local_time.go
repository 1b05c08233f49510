package partition

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"sort"
	"strings"
	"time"

	"github.com/kolvana/realmlog/internal/orchestrator/timezone"
)

const (
	// OffsetVerb in a range stands for the offset from UTC of the range's local time, such as +0100.
	OffsetVerb = "%z"
	// zoneSeparator precedes the name of the time zone at the end of a range.
	zoneSeparator = "@"
	// maxZoneOffset exceeds the offset from UTC of every zone.
	maxZoneOffset = 24 * time.Hour
	// maxLocalTimeYears bounds the count of zone transitions that a range is checked against.
	maxLocalTimeYears = 200
)

// localTimeSyntax matches a date with an hour and optional minutes, any part of
// which may be an interval. Its values are therefore in ascending order.
var localTimeSyntax = func() *regexp.Regexp {
	interval := func(value string) string { return `\{` + value + `\.\.` + value + `\}` }
	digits := func(count int) string {
		value := fmt.Sprintf(`\d{%d}`, count)
		return `(?:` + value + `|` + interval(value) + `)`
	}
	month := `(?:` + digits(4) + `[-/]` + digits(2) + `|` + interval(`\d{4}-\d\d`) + `)`
	day := `(?:` + month + `[-/]` + digits(2) + `|` + interval(`\d{4}-\d\d-\d\d`) + `|\d{8})`
	hour := `(?:` + day + `(?:[-T/_]|/[a-z]+=)` + digits(2) + `|` + interval(`\d{4}-\d\d-\d\dT\d\d`) + `)`
	return regexp.MustCompile(hour + `(?::` + digits(2) + `)?|` + interval(`\d{4}-\d\d-\d\dT\d\d:\d\d`))
}()

// WithZone returns the range text in the time zone called zone, unless text names a zone or zone is empty.
func WithZone(text, zone string) string {
	if zone == "" || HasZone(text) {
		return text
	}
	return text + zoneSeparator + zone
}

// InferZone returns the range text in the time zone that findZone returns for the first of its names.
func InferZone(text string, findZone func(name string) string) string {
	if !localTimeSyntax.MatchString(text) {
		return text
	}
	return WithZone(text, FindRangeZone(text, findZone))
}

// FindRangeZone returns the time zone that the range text names, or else that of findZone for the first of its names.
func FindRangeZone(text string, findZone func(name string) string) string {
	if _, zone, hasZone := strings.Cut(text, zoneSeparator); hasZone {
		return zone
	}
	names, err := splitRange(strings.ReplaceAll(text, OffsetVerb, "+0000"), math.MaxInt32)
	if err != nil {
		return ""
	}
	return findZone(names.At(0))
}

// HasZone reports whether the range text names a time zone.
func HasZone(text string) bool { return strings.Contains(text, zoneSeparator) }

// localTimes is the values of a match of localTimeSyntax that occur in a time zone, in time order.
type localTimes struct {
	values Range
	spans  []offsetSpan
	count  int
}

// offsetSpan is consecutive values that have one offset from UTC.
type offsetSpan struct {
	// start is an index of localTimes, and valueStart the corresponding index of its values.
	start, valueStart int
	offset            string
}

// parseLocalTimes omits the times that location skips. A time that it repeats
// is included twice if hasOffset is set, because the offset then distinguishes the two.
func parseLocalTimes(text string, location *time.Location, hasOffset bool) (*localTimes, error) {
	values, err := splitRange(text, math.MaxInt32)
	if err != nil {
		return nil, err
	}
	times := &localTimes{values: values}
	first, unit := times.readWallClock(0)
	last, _ := times.readWallClock(values.count - 1)
	if last.Year()-first.Year() > maxLocalTimeYears {
		return nil, fmt.Errorf("has local times of more than %d years", maxLocalTimeYears)
	}
	previousEnd := 0
	for instant := first.Add(-maxZoneOffset); !instant.IsZero() && instant.Before(last.Add(maxZoneOffset)); {
		offset := timezone.ReadOffset(location, instant)
		periodEnd := findPeriodEnd(location, instant)
		// An hour is included if any part of it occurs.
		start, end := times.findIndex(instant.Add(offset).Truncate(unit)), values.count
		if !periodEnd.IsZero() {
			end = times.findIndex(periodEnd.Add(offset))
		}
		if !hasOffset || offset == timezone.ReadOffset(location, instant.Add(-time.Second)) {
			start = max(start, previousEnd)
		}
		if start < end {
			times.spans = append(times.spans, offsetSpan{times.count, start, instant.In(location).Format("-0700")})
			times.count += end - start
			previousEnd = end
		}
		instant = periodEnd
	}
	return times, nil
}

// findPeriodEnd returns a time later than instant until which the offset of location is constant, or the zero time if it never changes.
func findPeriodEnd(location *time.Location, instant time.Time) time.Time {
	_, end := instant.In(location).ZoneBounds()
	if !end.IsZero() && !end.After(instant) {
		// Under a recurring rule, ZoneBounds ends every year after 365 days.
		return instant.Add(24 * time.Hour)
	}
	return end
}

// readWallClock returns the value at index as a reading expressed in UTC, and its resolution.
func (l *localTimes) readWallClock(index int) (reading time.Time, unit time.Duration) {
	var digits []int
	for _, character := range l.values.At(index) {
		if '0' <= character && character <= '9' {
			digits = append(digits, int(character-'0'))
		}
	}
	readPair := func(index int) int { return 10*digits[2*index] + digits[2*index+1] }
	reading = time.Date(100*readPair(0)+readPair(1), time.Month(readPair(2)), readPair(3), readPair(4), 0, 0, 0, time.UTC)
	if len(digits) == len("2006010215") {
		return reading, time.Hour
	}
	return reading.Add(time.Duration(readPair(5)) * time.Minute), time.Minute
}

// findIndex returns the index of the first value that is not before wallClock.
func (l *localTimes) findIndex(wallClock time.Time) int {
	return sort.Search(l.values.count, func(index int) bool {
		reading, _ := l.readWallClock(index)
		return !reading.Before(wallClock)
	})
}

func (l *localTimes) findSpan(index int) offsetSpan {
	return l.spans[sort.Search(len(l.spans), func(spanIndex int) bool { return l.spans[spanIndex].start > index })-1]
}

func (l *localTimes) formatValue(index int) string {
	span := l.findSpan(index)
	return l.values.At(span.valueStart + index - span.start)
}

func (l *localTimes) formatOffset(index int) string { return l.findSpan(index).offset }

// splitZonedRange is splitRange for a range whose first local time is in the time zone called zone.
func splitZonedRange(text, zone string, maxCount int) (Range, error) {
	location, err := timezone.Load(zone)
	if err != nil {
		return Range{}, fmt.Errorf("has an unknown time zone: %w", err)
	}
	bounds, hasOffset := localTimeSyntax.FindStringIndex(text), strings.Contains(text, OffsetVerb)
	if bounds == nil && hasOffset {
		return Range{}, errors.New("has %z, but no date with an hour such as 2027-01-01T{00..23}")
	}
	if bounds == nil {
		return splitRange(text, maxCount)
	}
	times, err := parseLocalTimes(text[bounds[0]:bounds[1]], location, hasOffset)
	if err != nil || times.count == 0 {
		return Range{}, err
	}
	result, err := splitRange(text[:bounds[0]], maxCount)
	if err == nil {
		err = result.appendSequence(sequence{count: times.count, format: times.formatValue, formatOffset: times.formatOffset}, maxCount)
	}
	if err == nil {
		err = result.appendText(text[bounds[1]:], maxCount)
	}
	return result, err
}
