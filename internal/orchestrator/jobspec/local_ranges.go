package jobspec

import (
	"cmp"
	"regexp"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// This file decides which digits of a range's names are a local time. The job of the names says so.
// They are searched in the text only for a job that does not declare its time, or if the range has %z or a zone.

// JobFinder returns the job of a REALM/PATH name, or nil if none is known.
type JobFinder func(name string) (*Spec, error)

var (
	// hourDigitsSyntax matches a text that has as many digits as a date with an hour.
	hourDigitsSyntax  = regexp.MustCompile(`(?:\d\D*){10}`)
	numberStartSyntax = regexp.MustCompile(`\d+`)
	// localHourSyntax matches a text that starts with a date and an hour. Its groups are the fields from the year to the minute.
	localHourSyntax = regexp.MustCompile(strings.ReplaceAll(`^((?:19|2\d)\d\d)SEPARATOR(0[1-9]|1[0-2])SEPARATOR(0[1-9]|[12]\d|3[01])`+
		`(?:T|SEPARATOR)([01]\d|2[0-3])(?::?([0-5]\d)(?:\d\d)?)?(?:\D|$)`, "SEPARATOR", `(?:[-/_]|/[a-z]+=)?`))
)

// LocalizeRange returns the range text with the partition.LocalTime of its names, if they have an hour in a known time zone.
func LocalizeRange(text string, findJob JobFinder) (string, error) {
	names, local := partition.SplitLocalTime(text)
	if local.Layout != "" || !hourDigitsSyntax.MatchString(names) {
		return text, nil
	}
	sample, isValid := partition.NewSample(names)
	if !isValid || !hourDigitsSyntax.MatchString(sample.Name) {
		return text, nil
	}
	job, err := findJob(sample.Name)
	isExplicit := local.Zone != "" || strings.Contains(names, partition.OffsetVerb)
	if local.Zone = cmp.Or(local.Zone, job.TimeZone()); err != nil || local.Zone == "" {
		return text, err
	}
	if local.Zone == "UTC" && !isExplicit {
		return text, nil // It has every time once.
	}
	_, path := api.SplitStream(sample.Name)
	if local.Layout = job.findLayout(path); local.Layout == "" && isExplicit {
		local.Layout = searchLayout(path)
	}
	if local.Layout == "" {
		return text, nil
	}
	if job != nil && (job.scale != nil || sample.ListsHours(local.Layout)) {
		local.HasLongPeriods = job.hasLongPeriods()
	}
	if local.HasLongPeriods && job.scale == nil && !isExplicit {
		// Such a job has a partition for any name, also for a period whose start is skipped.
		return text, nil
	}
	return local.AppendTo(names), nil
}

// localizeOwnRange is LocalizeRange for partitions of s.
func (s *Spec) localizeOwnRange(text string) string {
	localized, _ := LocalizeRange(text, func(string) (*Spec, error) { return s, nil }) // Its only error is that of the function.
	return localized
}

// parseOwnRange parses a range of partitions of s, which a tick or an event selects.
func (s *Spec) parseOwnRange(text string) (partition.Range, error) {
	return partition.ParseRange(s.localizeOwnRange(text), maxTickPartitions)
}

// hasLongPeriods reports whether s, which may be nil, has a time or a schedule with periods of over an hour.
func (s *Spec) hasLongPeriods() bool {
	return s.TimeZone() != "" && len(s.getTimes().scales) > 0 && s.getTimes().scales[0].exceedsHour()
}

// findLayout returns the partition.LocalTime.Layout of path, or "" unless the partitions of s, which may be nil, have an hour.
func (s *Spec) findLayout(path string) string {
	if s.TimeZone() == "" {
		return ""
	}
	values, matches := s.Pattern.Match(path)
	if s.scale != nil {
		return s.formatLayout(s.scale, values)
	}
	hasHourVerb := strings.Contains(s.Schedule.Partition, "%H")
	if scales := s.getTimes().scales; hasHourVerb && len(scales) > 0 {
		if layout := s.formatLayout(scales[0], values); layout != "" {
			return layout
		}
	}
	// A number after the date can be anything, such as a compartment, unless the job marks it as an hour.
	layout := searchLayout(path)
	if hasHourVerb || strings.Contains(layout, "T%H") || strings.Contains(s.Schedule.Partition, "{00..23}") {
		return layout
	}
	if hour := values["hour"]; matches && hour != "" {
		values["hour"] = strings.Repeat("%", len(hour))
		if index := strings.Index(strings.Replace(layout, "%Y", "%Y..", 1), "%H"); index >= 0 && s.Pattern.Format(values)[index] == '%' {
			return layout
		}
	}
	return ""
}

// formatLayout returns the path of values with the format of scale in place of its time, or "" unless that is a date with an hour.
func (s *Spec) formatLayout(scale *timeScale, values map[string]string) string {
	if !scale.format.isAbsolute() || !scale.format.isWithinDay() || !scale.format.expression.MatchString(scale.joinValues(values)) {
		return ""
	}
	for index, format := range strings.Split(scale.format.text, "/") {
		values[scale.variables[index]] = format
	}
	return s.Pattern.Format(values)
}

// searchLayout returns path with verbs in place of a valid date and hour, or "". It prefers the first in which "T" precedes the hour.
func searchLayout(path string) (layout string) {
	for _, number := range numberStartSyntax.FindAllStringIndex(path, -1) {
		bounds := localHourSyntax.FindStringSubmatchIndex(path[number[0]:])
		if bounds == nil {
			continue
		}
		candidate := path
		for field := len(bounds)/2 - 1; field > 0; field-- {
			if start := bounds[2*field]; start >= 0 {
				candidate = candidate[:number[0]+start] + timeUnits[field-1].verb + candidate[number[0]+bounds[2*field+1]:]
			}
		}
		if strings.Contains(candidate, "T%H") {
			return candidate
		}
		layout = cmp.Or(layout, candidate)
	}
	return layout
}
