package jobspec

import (
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// This file converts a job that has a time_field, but does not declare its time.

const (
	// The probes of a schedule cover two years, and each hour of the week.
	probeCount    = 500
	probeInterval = 35*time.Hour + 7*time.Minute
)

// namedFormats has the formats of the variables whose names state their unit. No value has two of them.
var namedFormats = map[string][]string{
	"month":  {"%Y-%m", "%Y%m"},
	"day":    {"%Y-%m-%d", "%Y%m%d"},
	"hour":   {"%Y-%m-%dT%H", "%Y%m%d%H", "%Y%m%dT%H"},
	"minute": {"%Y-%m-%dT%H:%M", "%Y%m%d%H%M", "%Y%m%dT%H%M"},
}

var (
	braceSyntax = regexp.MustCompile(`\{[^{}]*\}`)
	// enumeratedUnitSyntax matches the numbers after a verb, as in %dT{00..23}.
	enumeratedUnitSyntax = regexp.MustCompile(`(%[YmdHM])([-T_:]?)(\{\d\d(?:\.\.\d\d|(?:,\d\d)+)\})`)
	// formatSamples differ in each field, and the fields of one sample differ from each other.
	formatSamples = [2]time.Time{
		time.Date(2027, 11, 28, 13, 47, 59, 0, time.FixedZone("", 3600)), time.Date(1938, 2, 19, 4, 36, 21, 0, time.FixedZone("", 9000)),
	}
)

// jobTimes says which partitions of a job cover a time.
type jobTimes struct {
	// scales has the declared scale, or else one for each format and period that a partition may have.
	scales []*timeScale
	// isAmbiguous is true if the schedule's partitions are not equal periods. The first scale is then a guess.
	isAmbiguous bool
	// followsTicks is true if a time also belongs to the partitions of the schedule's nearest ticks.
	followsTicks bool
	// constantUnits and namedUnitScale, which may be nil, select the unscheduled partitions that scales do not have.
	constantUnits  []constantUnit
	namedUnitScale *timeScale
}

func (s *Spec) convertTimes() jobTimes {
	if s.scale != nil {
		return jobTimes{scales: []*timeScale{s.scale}}
	}
	if s.Ticks == nil {
		return jobTimes{scales: s.listNamedScales()}
	}
	times := jobTimes{
		isAmbiguous: true, followsTicks: true,
		constantUnits: listConstantUnits(s.Schedule.Partition), namedUnitScale: s.newNamedUnitScale(),
	}
	template, numbers := replaceEnumeratedUnit(s.Schedule.Partition)
	unitScale := deriveScale(template, s.Pattern, s.clock)
	if unitScale == nil {
		return times
	}
	scale := *unitScale
	isRegular := s.Ticks.measurePeriod(&scale, numbers)
	// A schedule names a period of several hours differently when the clock skips or repeats its start.
	dependsOnZone := s.clock.location != time.UTC && scale.exceedsHour() && scale.period != scale.format.unit
	// A client can also request a partition between two scheduled ones.
	times.scales = []*timeScale{&scale, unitScale}
	times.isAmbiguous, times.followsTicks = !isRegular, !isRegular || dependsOnZone
	if isRegular && len(numbers) > 0 {
		times.constantUnits = nil // unitScale has each value of the enumerated unit.
	}
	return times
}

// findNamedVariable returns "" unless exactly one variable is named after a unit.
func (s *Spec) findNamedVariable() string {
	names := slices.DeleteFunc(slices.Clone(s.Pattern.Variables()), func(name string) bool { return namedFormats[name] == nil })
	if len(names) != 1 {
		return ""
	}
	return names[0]
}

// listNamedScales returns a scale for each format of the variable that is named after a unit.
func (s *Spec) listNamedScales() (scales []*timeScale) {
	name := s.findNamedVariable()
	for _, format := range namedFormats[name] {
		scales = append(scales, newUnitScale([]string{name}, format, s.clock))
	}
	return scales
}

// checkTimeIsKnown returns a *FieldError with the key to add if a source needs the job's time, and that is ambiguous.
// It is not part of Compile, because an earlier release may have stored such a job.
func (s *Spec) checkTimeIsKnown() error {
	if !slices.ContainsFunc(s.Sources, (*Source).needsJobTime) || !s.getTimes().isAmbiguous {
		return nil
	}
	return &FieldError{s.Name, "schedule", "its partitions are not equal, consecutive periods, so the partition of an event's " +
		"time_field is ambiguous; " + s.suggestTime(s.getTimes().scales)}
}

// suggestTime returns the advice to declare the first of scales, or else a guess.
func (s *Spec) suggestTime(scales []*timeScale) string {
	variables := s.Pattern.Variables()
	guess := newUnitScale(variables[len(variables)-1:], namedFormats["hour"][0], s.clock)
	return fmt.Sprintf("add `%s`, with the format and period of the job's partitions, or give the source a partition",
		slices.Concat(scales, s.listNamedScales(), []*timeScale{guess})[0].formatKey())
}

// replaceEnumeratedUnit replaces the numbers that follow the shortest verb of template by the verb of the next unit.
func replaceEnumeratedUnit(template string) (_ string, numbers []int64) {
	unit := findUnit(template)
	for _, groups := range enumeratedUnitSyntax.FindAllStringSubmatch(template, -1) {
		if findUnit(groups[1]) != unit {
			continue
		}
		names, _ := partition.ParseRange("realm/"+groups[3], maxTickPartitions) // An invalid range is empty.
		for name := range names.All() {
			number, _ := strconv.ParseInt(strings.TrimPrefix(name, "realm/"), 10, 64) // It has two digits.
			numbers = append(numbers, number)
		}
		slices.Sort(numbers)
		return strings.Replace(template, groups[0], groups[1]+groups[2]+timeUnits[unit+1].verb, 1), slices.Compact(numbers)
	}
	return template, nil
}

// deriveScale returns the unit scale of the variables that the verbs of a path's template determine, or nil.
func deriveScale(template string, pattern *partition.Pattern, clock localClock) *timeScale {
	template, _, _ = strings.Cut(template, "@")
	if verbSyntax.MatchString(strings.Join(braceSyntax.FindAllString(template, -1), "")) {
		return nil
	}
	var scale *timeScale
	// A variable with both a time and a list, as in {north,south}-%Y, has no single format.
	for _, selectName := range []func(partition.Range) string{
		func(names partition.Range) string { return names.At(0) },
		func(names partition.Range) string { return names.At(names.Len() - 1) },
	} {
		var samples [2]map[string]string
		for index, instant := range formatSamples {
			names, err := partition.ParseRange("realm/"+replaceVerbs(template, instant, true), maxTickPartitions)
			if err != nil {
				return nil
			}
			samples[index], _ = pattern.Match(strings.TrimPrefix(selectName(names), "realm/"))
		}
		variables, format := compareSamples(pattern.Variables(), samples)
		if findUnit(format) < 0 || scale != nil && scale.format.text != format {
			return nil
		}
		scale = newUnitScale(variables, format, clock)
	}
	return scale
}

// compareSamples returns those of names that have other values for the two formatSamples, and their format.
func compareSamples(names []string, samples [2]map[string]string) (variables []string, format string) {
	var formats []string
	for _, name := range names {
		first, second := samples[0][name], samples[1][name]
		if len(first) != len(second) {
			return nil, ""
		} else if first != second {
			variables = append(variables, name)
			formats = append(formats, restoreVerbs(first, second))
		}
	}
	return variables, strings.Join(formats, "/")
}

// restoreVerbs returns the format that gives first and second, which have equal lengths, for the formatSamples.
func restoreVerbs(first, second string) string {
	if first == "" {
		return ""
	}
	for _, verb := range []string{"%z", "%Y", "%m", "%d", "%H", "%M", "%S"} {
		firstRest, hasFirst := strings.CutPrefix(first, replaceVerbs(verb, formatSamples[0], true))
		secondRest, hasSecond := strings.CutPrefix(second, replaceVerbs(verb, formatSamples[1], true))
		if hasFirst && hasSecond {
			return verb + restoreVerbs(firstRest, secondRest)
		}
	}
	return first[:1] + restoreVerbs(first[1:], second[1:])
}

// measurePeriod gives the unit scale the longest period at which all the schedule's partitions start, and reports whether each has it.
// Each tick builds one partition per element of numbers, if there are any.
func (t *Ticks) measurePeriod(scale *timeScale, numbers []int64) (isRegular bool) {
	unit, month := scale.format.unit, step{months: 1}
	if len(numbers) == 0 {
		gap, start, isRegular := t.measureGap(unit)
		scale.period, scale.start = unit.multiply(gap), start
		// Months have unequal lengths in a format with days.
		isMonthStart := func(wallClock time.Time) bool {
			return month.addTo(defaultStart, month.countFrom(defaultStart, wallClock)).Equal(wallClock)
		}
		if !isRegular && unit.months == 0 && isMonthStart(start) && isMonthStart(unit.addTo(defaultStart, t.findNextUnit(unit, unit.countFrom(defaultStart, start)+1))) {
			gap, _, isRegular = t.measureGap(month)
			scale.period = month.multiply(gap)
		}
		return isRegular
	}
	cycle := timeUnits[findUnit(scale.format.text)-1].step
	cycleGap, cycleStart, isRegular := t.measureGap(cycle)
	if unit.months > 0 || unit.seconds == secondsPerDay {
		cycleStart = unit.addTo(cycleStart, -1) // Months and days count from 1.
	}
	scale.start = unit.addTo(cycleStart, numbers[0])
	var gap int64
	for _, number := range numbers {
		gap = computeCommonDivisor(gap, number-numbers[0])
	}
	scale.period = unit.multiply(max(gap, 1))
	return isRegular && cycleGap == 1 && scale.period.multiply(int64(len(numbers))) == cycle
}

func computeCommonDivisor(first, second int64) int64 {
	return new(big.Int).GCD(nil, nil, big.NewInt(first), big.NewInt(second)).Int64()
}

// findNextUnit returns the first unit from index on that has the partition time of a tick. Units count from defaultStart.
func (t *Ticks) findNextUnit(unit step, index int64) int64 {
	wallTicks, offset := *t, time.Duration(t.definition.Offset)
	wallTicks.location = time.UTC
	tick := wallTicks.FindNext(unit.addTo(defaultStart, index).Add(-offset - time.Second))
	return unit.countFrom(defaultStart, tick.Add(offset))
}

// measureGap returns the count of units that divides the distance of any two partition times, and the start of one such unit.
// The schedule is regular if it has a partition at each multiple.
func (t *Ticks) measureGap(unit step) (gap int64, start time.Time, isRegular bool) {
	origin := time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)
	first := t.findNextUnit(unit, unit.countFrom(defaultStart, origin))
	var longestGap int64
	for count := range probeCount {
		probe := unit.countFrom(defaultStart, origin.Add(time.Duration(count)*probeInterval))
		next := t.findNextUnit(unit, probe)
		nextGap := t.findNextUnit(unit, next+1) - next
		gap = computeCommonDivisor(gap, computeCommonDivisor(nextGap, next-first))
		longestGap = max(longestGap, nextGap, next-probe+1)
	}
	return max(gap, 1), unit.addTo(defaultStart, first), longestGap == gap
}
