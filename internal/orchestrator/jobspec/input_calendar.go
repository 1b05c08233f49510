package jobspec

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

var (
	// localFormats are those of the hours and minutes that any variable may have. compactFormats is keyed by variable.
	localFormats = []*timeFormat{
		newTimeFormat("%Y-%m-%dT%H"), newTimeFormat("%Y-%m-%dT%H%z"), newTimeFormat("%Y-%m-%dT%H:%M"), newTimeFormat("%Y-%m-%dT%H:%M%z"),
	}
	compactFormats = map[string][]*timeFormat{"hour": {newTimeFormat("%Y%m%d%H")}, "minute": {newTimeFormat("%Y%m%d%H%M")}}
	// intervalFormats are those in which a range itself counts.
	intervalFormats = []string{"%Y-%m", "%Y-%m-%d", "%Y-%m-%dT%H", "%Y-%m-%dT%H:%M"}
)

// inputCalendar is the partition.Calendar for one template of a job's inputs.
// It knows the values that depend on a time zone or on the job's format.
type inputCalendar struct {
	scope    InputScope
	template string
	clock    localClock
	// inputJob is nil until the template has been substituted once, and if no job of its partitions is known.
	inputJob *Spec
	// dependsOnZone is set once a result depends on clock or inputJob.
	dependsOnZone bool
}

func newInputCalendar(scope InputScope, template string) *inputCalendar {
	calendar := &inputCalendar{scope: scope, template: template, clock: localClock{time.UTC}}
	if scope.Job != nil {
		calendar.clock = scope.Job.clock
	}
	return calendar
}

// timeValue is the value of a variable as a time.
type timeValue struct {
	// format and local include the longer units of other variables, if the job's time has several.
	format *timeFormat
	local  time.Time
	// parts has the values of those variables, and partIndex selects this one.
	parts     []string
	partIndex int
}

// formatPart returns the variable's value at local, or "" if another variable would change too.
func (v timeValue) formatPart(local time.Time) string {
	parts := strings.Split(v.format.format(local), "/")
	value := parts[v.partIndex]
	if parts[v.partIndex] = v.parts[v.partIndex]; !slices.Equal(parts, v.parts) {
		return ""
	}
	return value
}

// findScale returns the job's scale if it has the variable name. Without a declared time, it is the one that the schedule implies.
func (c *inputCalendar) findScale(name string) *timeScale {
	job := c.scope.Job
	if job == nil || job.TimeZone() == "" {
		return nil
	}
	scales := job.getTimes().scales
	if len(scales) == 0 || !slices.Contains(scales[0].variables, name) {
		return nil
	}
	// A schedule's "%d/{01..04}" implies an hour, but may have any number.
	if job.scale == nil && len(scales[0].variables) > 1 && partFormats[name] == "" {
		return nil
	}
	return scales[0]
}

// parseValue reads the value of the variable name, first in the job's format.
func (c *inputCalendar) parseValue(name string) (value timeValue, isTime bool) {
	if scale := c.findScale(name); scale != nil {
		formats := strings.Split(scale.format.text, "/")
		ownFormat := formats[slices.Index(scale.variables, name)]
		var selected []string
		for index, variable := range scale.variables {
			if variable == name {
				value.partIndex = len(selected)
			} else if unit := findUnit(formats[index]); unit < 0 || unit >= findUnit(ownFormat) {
				continue
			}
			selected, value.parts = append(selected, formats[index]), append(value.parts, c.scope.Values[variable])
		}
		if findUnit(ownFormat) >= 0 {
			if value.format = scale.format; len(selected) < len(formats) {
				value.format = newTimeFormat(strings.Join(selected, "/"))
			}
			if value.local, isTime = value.format.parse(strings.Join(value.parts, "/")); isTime && value.format.isAbsolute() {
				return value, true
			}
		}
	}
	for _, format := range slices.Concat(localFormats, compactFormats[name]) {
		if local, isValid := format.parse(c.scope.Values[name]); isValid {
			return timeValue{format: format, local: local, parts: []string{c.scope.Values[name]}}, true
		}
	}
	return timeValue{}, false
}

// isPartOfOtherTime reports whether the template combines the variable name of value with another date than the partition's.
func (c *inputCalendar) isPartOfOtherTime(name string, value timeValue) bool {
	return len(value.parts) > 1 && slices.ContainsFunc(partition.ListShiftedVariables(c.template), func(other string) bool {
		return other != name && c.findScale(other) != nil
	})
}

// ShiftValue implements partition.Calendar.
func (c *inputCalendar) ShiftValue(reference partition.Reference) (shifted string, isKnown bool) {
	if value, isTime := c.parseValue(reference.Name); isTime && !c.isPartOfOtherTime(reference.Name, value) {
		shifted, isKnown = value.formatPart(c.shiftTime(reference, value, 0)), true
	} else if scale := c.findScale(reference.Name); scale != nil {
		// Two digits of a time count as they do in the variable that is named after their unit.
		for unitName, format := range partFormats {
			if format == strings.Split(scale.format.text, "/")[slices.Index(scale.variables, reference.Name)] {
				text, err := partition.Substitute(fmt.Sprintf("{%s%+d}", unitName, reference.Offset), map[string]string{unitName: reference.Value})
				if isKnown = true; err == nil {
					shifted = text
				}
			}
		}
	}
	// A carry fails only a want, because the sample's time is arbitrary.
	return shifted, isKnown && (shifted != "" || !c.scope.isSample)
}

// shiftTime adds the offset of reference to value. The parameter inward is 1 for the first bound of an interval,
// -1 for the last, and otherwise 0. A bound that the clock skips moves inward, so that adjacent intervals share no time.
func (c *inputCalendar) shiftTime(reference partition.Reference, value timeValue, inward int64) time.Time {
	format, count, scale := value.format, int64(reference.Offset), c.findScale(reference.Name)
	c.dependsOnZone = c.dependsOnZone || format.isWithinDay() || format.hasOffset()
	if scale == nil || !scale.exceedsHour() || !format.isWithinDay() {
		return format.shift(value.local, count, c.clock)
	}
	// The bounds of a period of over an hour are wall clock times, so the skipped ones count too.
	wallClock := stripOffset(value.local)
	if start := scale.truncateWallClock(wallClock); len(scale.listInstants(start)) == 0 && scale.readWallClock(scale.resolveWallClock(start)).Equal(wallClock) {
		wallClock = start
	}
	wallClock = format.unit.addTo(wallClock, count)
	if !format.occurs(wallClock, c.clock) {
		wallClock = c.resolveSkippedTime(wallClock, format, scale, count, inward)
	}
	if instants := c.clock.listInstants(wallClock); inward < 0 && len(instants) > 1 {
		return c.clock.attachOffset(wallClock, instants[1])
	}
	return c.clock.attachOffset(wallClock, c.clock.resolveWallClock(wallClock))
}

// resolveSkippedTime returns the reading that stands for wallClock, which the clock skips. Unless it is
// the bound of an interval, it stays in its period, which is that of the input's job if that is long too.
func (c *inputCalendar) resolveSkippedTime(wallClock time.Time, format *timeFormat, scale *timeScale, count, inward int64) time.Time {
	if inward != 0 {
		return format.skipGap(wallClock, inward, c.clock)
	}
	if c.inputJob.hasLongPeriods() {
		scale = c.inputJob.getTimes().scales[0]
	}
	start, direction := scale.truncateWallClock(wallClock), cmp.Or(min(max(count, -1), 1), 1)
	if start.Equal(wallClock) {
		return c.clock.readWallClock(c.clock.resolveWallClock(wallClock))
	}
	if next := format.skipGap(wallClock, direction, c.clock); scale.truncateWallClock(next).Equal(start) {
		return next
	}
	return format.skipGap(wallClock, -direction, c.clock)
}

// FormatInterval implements partition.Calendar.
func (c *inputCalendar) FormatInterval(first, last partition.Reference) (text string, isKnown bool) {
	value, isTime := c.parseValue(cmp.Or(first.Name, last.Name))
	if !isTime || c.isPartOfOtherTime(cmp.Or(first.Name, last.Name), value) {
		return "", false
	}
	start, hasStart := c.parseBound(first, value, 1)
	end, hasEnd := c.parseBound(last, value, -1)
	format := value.format
	if !format.hasOffset() || !format.isWithinDay() {
		start, end = stripOffset(start), stripOffset(end)
	}
	if !hasStart || !hasEnd || end.Before(start) || value.formatPart(start) == "" || value.formatPart(end) == "" {
		return "", false
	}
	if len(value.parts) > 1 || slices.Contains(intervalFormats, format.text) {
		return "{" + value.formatPart(start) + ".." + value.formatPart(end) + "}", !format.hasOffset()
	}
	// The range omits a skipped time, if the input's job has a zone. A longer list is refused as a whole.
	var values []string
	for count := int64(0); count <= api.MaxRunInputs; count++ {
		local := format.unit.addTo(start.UTC(), count)
		if local.After(end) {
			break
		} else if format.hasOffset() && format.isWithinDay() {
			local = local.In(c.clock.location)
		} else if format.hasOffset() {
			local = format.shift(local, 0, c.clock)
		}
		values = append(values, format.format(local))
	}
	if len(values) == 1 {
		return values[0], true
	}
	return "{" + strings.Join(values, ",") + "}", true
}

// parseBound returns the time of a bound in the format of model. The parameter inward is that of shiftTime.
func (c *inputCalendar) parseBound(bound partition.Reference, model timeValue, inward int64) (_ time.Time, isValid bool) {
	if value, isTime := c.parseValue(bound.Name); isTime {
		if c.dependsOnZone = c.dependsOnZone || value.format.hasOffset(); bound.Offset != 0 {
			value.local = c.shiftTime(bound, value, inward)
		}
		return value.local, value.format.text == model.format.text
	}
	parts := slices.Clone(model.parts)
	parts[model.partIndex] = bound.Value
	local, isValid := model.format.parse(strings.Join(parts, "/"))
	return model.format.shift(local, int64(bound.Offset), c.clock), isValid
}
