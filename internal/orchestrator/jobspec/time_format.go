package jobspec

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

const secondsPerDay = 24 * 3600

// step is a length of wall clock time. One of its fields is 0.
type step struct{ months, seconds int64 }

// countFrom returns how many whole steps lead from origin to wallClock. With months, origin must start a month.
func (s step) countFrom(origin, wallClock time.Time) int64 {
	distance, length := wallClock.Unix()-origin.Unix(), s.seconds
	if s.months > 0 {
		distance, length = int64(12*(wallClock.Year()-origin.Year())+int(wallClock.Month()-origin.Month())), s.months
	}
	if distance < 0 {
		distance -= length - 1
	}
	return distance / length
}

func (s step) addTo(wallClock time.Time, count int64) time.Time {
	return time.Unix(wallClock.AddDate(0, int(count*s.months), 0).Unix()+count*s.seconds, 0).UTC()
}

func (s step) multiply(count int64) step { return step{count * s.months, count * s.seconds} }

// timeUnit is a field of a time.
type timeUnit struct {
	verb, layout, suffix string
	step
}

// timeUnits is ordered from the longest unit to the shortest, as the arguments of time.Date are.
var timeUnits = []timeUnit{
	{"%Y", "2006", "y", step{months: 12}}, {"%m", "01", "mo", step{months: 1}}, {"%d", "02", "d", step{seconds: secondsPerDay}},
	{"%H", "15", "h", step{seconds: 3600}}, {"%M", "04", "m", step{seconds: 60}}, {"%S", "05", "s", step{seconds: 1}},
}

const offsetLayout = "-0700"

var verbSyntax = regexp.MustCompile(`%[YmdHMSz]`)

// replaceVerbs returns template with the fields of local. Unless includesOffset is true, it leaves %z.
func replaceVerbs(template string, local time.Time, includesOffset bool) string {
	return verbSyntax.ReplaceAllStringFunc(template, func(verb string) string {
		if index := findUnit(verb); index >= 0 {
			return local.Format(timeUnits[index].layout)
		} else if includesOffset {
			return local.Format(offsetLayout)
		}
		return verb
	})
}

// findUnit returns the index in timeUnits of the shortest unit in template, or -1.
func findUnit(template string) int {
	for index, unit := range slices.Backward(timeUnits) {
		if strings.Contains(template, unit.verb) {
			return index
		}
	}
	return -1
}

// timeFormat is a text with at least one verb of timeUnits.
type timeFormat struct {
	text       string
	unit       step
	verbs      []string
	expression *regexp.Regexp
}

func newTimeFormat(text string) *timeFormat {
	expression := verbSyntax.ReplaceAllStringFunc(regexp.QuoteMeta(text), func(verb string) string {
		if verb == partition.OffsetVerb {
			return `([-+]\d{4})`
		}
		return fmt.Sprintf(`(\d{%d})`, len(timeUnits[findUnit(verb)].layout))
	})
	return &timeFormat{
		text: text, unit: timeUnits[findUnit(text)].step, verbs: verbSyntax.FindAllString(text, -1),
		expression: regexp.MustCompile("^" + expression + "$"),
	}
}

func (f *timeFormat) format(local time.Time) string { return replaceVerbs(f.text, local, true) }

// parse returns the time in value, with the offset of its %z or else in UTC. Without %Y, the year is 2000.
func (f *timeFormat) parse(value string) (local time.Time, isValid bool) {
	groups := f.expression.FindStringSubmatch(value)
	if groups == nil {
		return local, false
	}
	fields, location := []int{2000, 1, 1, 0, 0, 0}, time.UTC
	for index, verb := range f.verbs {
		if unit := findUnit(verb); unit >= 0 {
			fields[unit], _ = strconv.Atoi(groups[index+1]) // The group has only digits.
		} else if parsed, err := time.ParseInLocation(offsetLayout, groups[index+1], time.UTC); err == nil {
			location = parsed.Location()
		}
	}
	local = time.Date(fields[0], time.Month(fields[1]), fields[2], fields[3], fields[4], fields[5], 0, location)
	return local, f.format(local) == value
}

func (f *timeFormat) hasOffset() bool { return slices.Contains(f.verbs, partition.OffsetVerb) }

// isAbsolute reports whether the format has each unit from the year to its shortest, so that no value recurs.
func (f *timeFormat) isAbsolute() bool {
	return !slices.ContainsFunc(timeUnits[:findUnit(f.text)], func(unit timeUnit) bool { return !slices.Contains(f.verbs, unit.verb) })
}

// isWithinDay reports whether the shortest unit of the format is shorter than a day.
func (f *timeFormat) isWithinDay() bool { return f.unit.months == 0 && f.unit.seconds < secondsPerDay }

// occurs reports whether clock has any part of the unit that starts at wallClock.
func (f *timeFormat) occurs(wallClock time.Time, clock localClock) bool {
	return len(clock.listInstants(wallClock))+len(clock.listInstants(f.unit.addTo(wallClock, 1).Add(-time.Second))) > 0
}

// skipGap returns the first unit from wallClock on, in direction, that clock has.
func (f *timeFormat) skipGap(wallClock time.Time, direction int64, clock localClock) time.Time {
	for !f.occurs(wallClock, clock) {
		wallClock = f.unit.addTo(wallClock, direction)
	}
	return wallClock
}

// shift returns the time that is count units from local, a result of parse. It passes over the times that clock skips.
func (f *timeFormat) shift(local time.Time, count int64, clock localClock) time.Time {
	if f.isWithinDay() && f.hasOffset() {
		return f.unit.addTo(local.UTC(), count).In(clock.location)
	}
	wallClock, direction := stripOffset(local), min(max(count, -1), 1)
	if !f.isWithinDay() {
		wallClock, count = f.unit.addTo(wallClock, count), 0
	}
	for ; count != 0; count -= direction {
		wallClock = f.skipGap(f.unit.addTo(wallClock, direction), direction, clock)
	}
	return clock.attachOffset(wallClock, clock.resolveWallClock(wallClock))
}
