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
	// maxZoneOffset exceeds the offset from UTC of every zone.
	maxZoneOffset = 24 * time.Hour
	// maxLocalTimeYears bounds the count of zone transitions that a range is checked against.
	maxLocalTimeYears = 200
	// maxAscendingRuns bounds the runs of ascending times in a range, because each is examined.
	maxAscendingRuns = 500_000
)

// localTimeSyntax matches a date with an hour and optional minutes, any part of
// which may be an interval. Its values are therefore in ascending order.
// It must not change: stored backfills and taints without a layout have the names that it gives.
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

// localTimes is the values of a part of a range that occur in a time zone.
type localTimes struct {
	values Range
	// digits locates the time in each of values.
	digits   []digitPosition
	location *time.Location
	// With repeatsTimes, a time that location repeats is included twice. hasLongPeriods is that of the LocalTime.
	repeatsTimes, hasLongPeriods bool
	spans                        []offsetSpan
	count                        int
}

// offsetSpan is consecutive values that have one offset from UTC.
type offsetSpan struct {
	// start is an index of localTimes, and valueStart the corresponding index of its values.
	start, valueStart int
	// shift is added to the values if the zone skips them.
	offset, shift time.Duration
}

// addValues adds the values that occur in the zone. Their times ascend within each run of runLength.
func (l *localTimes) addValues(runLength int) error {
	if l.values.count/runLength > maxAscendingRuns {
		return fmt.Errorf("has more than %d separate local times; use an interval such as {2027-01-01T00..2027-12-31T23}, or several ranges", maxAscendingRuns)
	}
	for start := 0; start < l.values.count; start += runLength {
		if err := l.addRun(start, start+runLength); err != nil {
			return err
		}
	}
	return nil
}

// addRun adds the values from runStart up to runEnd, whose times ascend, in time order.
func (l *localTimes) addRun(runStart, runEnd int) error {
	first, unit := l.readWallClock(runStart)
	last, _ := l.readWallClock(runEnd - 1)
	if last.Year()-first.Year() > maxLocalTimeYears {
		return fmt.Errorf("has local times of more than %d years", maxLocalTimeYears)
	}
	// findIndex returns the index of the first value that is not before wallClock.
	findIndex := func(wallClock time.Time) int {
		if !first.Before(wallClock) {
			return runStart
		} else if last.Before(wallClock) {
			return runEnd
		}
		return runStart + sort.Search(runEnd-runStart, func(index int) bool {
			reading, _ := l.readWallClock(runStart + index)
			return !reading.Before(wallClock)
		})
	}
	previousEnd := runStart
	for instant := first.Add(-maxZoneOffset); !instant.IsZero() && instant.Before(last.Add(maxZoneOffset)); {
		offset, previousOffset := timezone.ReadOffset(l.location, instant), timezone.ReadOffset(l.location, instant.Add(-time.Second))
		periodEnd := findPeriodEnd(l.location, instant)
		// An hour is included if any part of it occurs.
		start, end := findIndex(instant.Add(offset).Truncate(unit)), runEnd
		if !periodEnd.IsZero() {
			end = findIndex(periodEnd.Add(offset))
		}
		if !l.repeatsTimes || offset == previousOffset {
			start = max(start, previousEnd)
		}
		if l.hasLongPeriods && previousEnd < start {
			l.addSpan(offsetSpan{valueStart: previousEnd, offset: offset, shift: offset - previousOffset}, start)
			previousEnd = start
		}
		if start < end {
			l.addSpan(offsetSpan{valueStart: start, offset: offset}, end)
			previousEnd = end
		}
		instant = periodEnd
	}
	return nil
}

// addSpan adds the values from span.valueStart up to valueEnd. It extends the last span if that has the preceding values.
func (l *localTimes) addSpan(span offsetSpan, valueEnd int) {
	span.start = l.count
	l.count += valueEnd - span.valueStart
	if len(l.spans) > 0 {
		last := l.spans[len(l.spans)-1]
		if last.offset == span.offset && last.shift == span.shift && last.valueStart-last.start == span.valueStart-span.start {
			return
		}
	}
	l.spans = append(l.spans, span)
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
// A value of a list that is no time reads as one that every zone has.
func (l *localTimes) readWallClock(index int) (reading time.Time, unit time.Duration) {
	parts := l.values.listParts(index)
	var pairs [len("200601021504") / 2]int
	for digitIndex, digit := range l.digits {
		if part := parts[digit.part]; digit.offset >= len(part) || part[digit.offset] < '0' || part[digit.offset] > '9' {
			return time.Date(2001, time.January, 15, 12, 0, 0, 0, time.UTC), time.Minute
		}
		pairs[digitIndex/2] = 10*pairs[digitIndex/2] + int(parts[digit.part][digit.offset]-'0')
	}
	reading = time.Date(100*pairs[0]+pairs[1], time.Month(pairs[2]), pairs[3], pairs[4], pairs[5], 0, 0, time.UTC)
	if len(l.digits) == hourDigitCount {
		return reading, time.Hour
	}
	return reading, time.Minute
}

func (l *localTimes) findSpan(index int) offsetSpan {
	return l.spans[sort.Search(len(l.spans), func(spanIndex int) bool { return l.spans[spanIndex].start > index })-1]
}

func (l *localTimes) formatValue(index int) string {
	span := l.findSpan(index)
	valueIndex := span.valueStart + index - span.start
	parts := l.values.listParts(valueIndex)
	if span.shift != 0 {
		reading, _ := l.readWallClock(valueIndex)
		shifted := reading.Add(span.shift).Format("200601021504")
		for digitIndex, digit := range l.digits {
			parts[digit.part] = parts[digit.part][:digit.offset] + shifted[digitIndex:digitIndex+1] + parts[digit.part][digit.offset+1:]
		}
	}
	return strings.Join(parts, "")
}

func (l *localTimes) formatOffset(index int) string {
	return time.Unix(0, 0).In(time.FixedZone("", int(l.findSpan(index).offset/time.Second))).Format("-0700")
}

// splitZonedRange is splitRange for a range whose times are read as local says.
func splitZonedRange(text string, local LocalTime, maxCount int) (Range, error) {
	location, err := timezone.Load(local.Zone)
	if err != nil {
		return Range{}, fmt.Errorf("has an unknown time zone: %w", err)
	}
	hasOffset := strings.Contains(text, OffsetVerb)
	if local.Layout == "" && !localTimeSyntax.MatchString(text) {
		if hasOffset {
			return Range{}, errors.New("has %z, but no date with an hour such as 2027-01-01T{00..23}")
		}
		return splitRange(text, maxCount)
	}
	times := &localTimes{location: location, repeatsTimes: hasOffset && !local.HasLongPeriods, hasLongPeriods: local.HasLongPeriods}
	bounds, runLength, err := times.selectValues(text, local.Layout)
	if err == nil {
		err = times.addValues(runLength)
	}
	if err != nil || times.count == 0 {
		return Range{}, err
	}
	result, err := splitRange(text[:bounds[0]], maxCount)
	if err == nil {
		err = result.appendSequence(sequence{count: times.count, format: times.formatValue, times: times}, maxCount)
	}
	if err == nil {
		err = result.appendText(text[bounds[1]:], maxCount)
	}
	return result, err
}

// selectValues sets values and digits to the part of the range text that has the time. It returns the bounds of that part,
// and the length of the runs in which its times ascend.
func (l *localTimes) selectValues(text, layout string) (bounds [2]int, runLength int, err error) {
	if layout == "" {
		bounds = [2]int(localTimeSyntax.FindStringIndex(text))
		if l.values, err = splitRange(text[bounds[0]:bounds[1]], math.MaxInt32); err != nil {
			return bounds, 0, err
		}
		for index, part := range l.values.listParts(0) {
			for offset, character := range part {
				if '0' <= character && character <= '9' {
					l.digits = append(l.digits, digitPosition{index, offset})
				}
			}
		}
		return bounds, l.values.count, nil
	}
	sample, err := parseSample(text)
	if err == nil {
		l.digits, err = sample.locateDigits(layout)
	}
	if err != nil {
		return bounds, 0, err
	}
	bounds, l.digits = findTextBounds(text, l.digits)
	l.values, err = splitRange(text[bounds[0]:bounds[1]], math.MaxInt32)
	if count := len(l.values.sequences); count > 0 && l.values.sequences[count-1].ascendsInTime {
		return bounds, l.values.sequences[count-1].count, err
	}
	return bounds, 1, err
}
