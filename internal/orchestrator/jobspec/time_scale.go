package jobspec

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kolvana/realmlog/internal/orchestrator/partition"
	"github.com/kolvana/realmlog/internal/orchestrator/timezone"
)

const startLayout = "2006-01-02T15:04:05"

var (
	// defaultStart is a Monday that also starts a year.
	defaultStart = time.Date(2001, time.January, 1, 0, 0, 0, 0, time.UTC)
	periodSyntax = regexp.MustCompile(`^([1-9][0-9]{0,5})(s|m|h|d|w|mo|y)$`)
)

// timeScale is a valid api.JobTime. It divides the wall clock time of a zone into equal periods,
// and names each by the values of variables. findStart is the inverse of formatValues.
type timeScale struct {
	localClock
	variables []string
	format    *timeFormat
	period    step
	// start is a wall clock reading at which a period starts.
	start time.Time
}

// newUnitScale returns the scale whose period is the shortest unit of format.
func newUnitScale(variables []string, format string, clock localClock) *timeScale {
	compiled := newTimeFormat(format)
	return &timeScale{localClock: clock, variables: variables, format: compiled, period: compiled.unit, start: defaultStart}
}

// findPeriodStart returns the local time that names the period of instant.
func (s *timeScale) findPeriodStart(instant time.Time) time.Time {
	wallClock := s.truncateWallClock(s.readWallClock(instant))
	if !s.exceedsHour() {
		// With %z, each occurrence of a repeated hour has its own periods.
		return s.attachOffset(wallClock, instant)
	}
	return s.resolveWallClock(wallClock).In(s.location)
}

// truncateWallClock returns the reading at which the period of wallClock starts. The clock may skip it.
func (s *timeScale) truncateWallClock(wallClock time.Time) time.Time {
	return s.period.addTo(s.start, s.period.countFrom(s.start, wallClock))
}

func (s *timeScale) exceedsHour() bool { return s.period.months > 0 || s.period.seconds > 3600 }

// formatValues returns the values of the variables for the period of instant.
func (s *timeScale) formatValues(instant time.Time) map[string]string {
	values := make(map[string]string, len(s.variables))
	for index, value := range strings.Split(s.format.format(s.findPeriodStart(instant)), "/") {
		values[s.variables[index]] = value
	}
	return values
}

func (s *timeScale) joinValues(values map[string]string) string {
	parts := make([]string, len(s.variables))
	for index, name := range s.variables {
		parts[index] = values[name]
	}
	return strings.Join(parts, "/")
}

// findStart returns the first instant of the period that values name. It is the zero time if such a period recurs.
func (s *timeScale) findStart(values map[string]string) (start time.Time, isPeriod bool) {
	text := s.joinValues(values)
	local, isValid := s.format.parse(text)
	if !isValid || !s.format.isAbsolute() {
		return time.Time{}, isValid
	}
	if start = local; !s.format.hasOffset() {
		start = s.resolveWallClock(local)
	}
	// The unit is examined at both ends, because the clock may skip a part of it, and a period may start within it.
	lastSecond := start.Add(s.format.unit.addTo(stripOffset(local), 1).Sub(stripOffset(local)) - time.Second)
	return start, s.joinValues(s.formatValues(start)) == text || s.joinValues(s.formatValues(lastSecond)) == text
}

// selectLatest returns those of assignments that have the latest time up to instant.
func (s *timeScale) selectLatest(assignments []map[string]string, instant time.Time) (selected []map[string]string) {
	limit, _ := s.format.parse(s.joinValues(s.formatValues(instant)))
	var latest time.Time
	for _, values := range assignments {
		switch local, _ := s.format.parse(s.joinValues(values)); {
		case local.Equal(latest):
			selected = append(selected, values)
		case local.After(latest) && !local.After(limit):
			latest, selected = local, []map[string]string{values}
		}
	}
	return selected
}

// formatKey returns the key of a job file that declares s.
func (s *timeScale) formatKey() string {
	key := fmt.Sprintf("time: {variable: %q, format: %q", strings.Join(s.variables, "/"), s.format.text)
	for _, unit := range timeUnits {
		if count := (s.period.months + s.period.seconds) / (unit.months + unit.seconds); unit.multiply(count) == s.period {
			key += fmt.Sprintf(", period: %d%s", count, unit.suffix)
			break
		}
	}
	if !s.period.addTo(defaultStart, s.period.countFrom(defaultStart, s.start)).Equal(s.start) {
		key += fmt.Sprintf(", start: %q", s.start.Format(startLayout))
	}
	return key + "}"
}

// compileTime returns nil after an error.
func (v *validator) compileTime(spec *Spec) *timeScale {
	definition := *spec.Time
	variables := strings.Split(definition.Variable, "/")
	for index, name := range variables {
		if !slices.Contains(spec.Pattern.Variables(), name) || slices.Contains(variables[:index], name) {
			v.recordError("time.variable", fmt.Errorf("%.100q must be one of the variables %q, or several such as day/hour",
				definition.Variable, spec.Pattern.Variables()))
		}
	}
	v.recordError("time.format", validateTimeFormat(definition.Format, len(variables)))
	if spec.Schedule != nil {
		scheduleZone := cmp.Or(spec.Schedule.TimeZone, "UTC")
		if definition.Zone = cmp.Or(definition.Zone, scheduleZone); definition.Zone != scheduleZone {
			v.recordError("time.zone", fmt.Errorf("it differs from the schedule's; give that `time_zone: %.100s`", definition.Zone))
		}
	}
	location, err := timezone.Load(definition.Zone)
	v.recordError("time.zone", err)
	if v.err != nil {
		return nil
	}
	scale := newUnitScale(variables, definition.Format, localClock{location})
	v.recordError("time.period", scale.setPeriod(definition.Period))
	v.recordError("time.start", scale.setStart(definition.Start))
	if v.err != nil {
		return nil
	}
	return scale
}

func validateTimeFormat(format string, variableCount int) error {
	if findUnit(format) < 0 || strings.Count(format, "/") != variableCount-1 {
		return fmt.Errorf(`%.100q must have one part per variable, with the verbs %%Y %%m %%d %%H %%M %%S %%z, such as "%%Y-%%m-%%dT%%H"`, format)
	}
	return partition.ValidatePath(replaceVerbs(format, defaultStart, true))
}

func (s *timeScale) setPeriod(text string) error {
	if text == "" {
		return nil
	}
	groups := periodSyntax.FindStringSubmatch(text)
	if groups == nil {
		return fmt.Errorf("%.100q must be a count with the unit s, m, h, d, w, mo or y, such as 15m", text)
	}
	count, _ := strconv.ParseInt(groups[1], 10, 64) // The group has at most six digits.
	period := step{seconds: count * 7 * secondsPerDay}
	if index := slices.IndexFunc(timeUnits, func(unit timeUnit) bool { return unit.suffix == groups[2] }); index >= 0 {
		period = timeUnits[index].multiply(count)
	}
	unit := s.format.unit
	if unit.months > 0 && (period.months == 0 || period.months%unit.months != 0) || unit.seconds > 0 && period.seconds%unit.seconds != 0 {
		return fmt.Errorf("%s must be a multiple of the shortest unit of format %q", text, s.format.text)
	}
	s.period = period
	return nil
}

func (s *timeScale) setStart(text string) (err error) {
	if text == "" {
		return nil
	}
	if s.start, err = time.Parse(startLayout[:min(len(text), len(startLayout))], strings.Replace(text, " ", "T", 1)); err != nil {
		return fmt.Errorf("%.100q must be a local time such as 2027-01-03 or 2027-01-03T06:00", text)
	}
	if s.start.Second() != 0 && s.format.unit.seconds != 1 {
		return errors.New("only a format with %S can start within a minute")
	}
	if s.period.months > 0 && !s.start.Equal(time.Date(s.start.Year(), s.start.Month(), 1, 0, 0, 0, 0, time.UTC)) {
		return errors.New("a period of months must start with a month, such as 2027-02")
	}
	return nil
}
