package jobspec

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

const (
	maxSourceCount = 16
	// maxUndelimitedVariables bounds the ways in which one stream can match a stream_prefix.
	maxUndelimitedVariables = 2
)

// Source is a valid api.JobSource.
type Source struct {
	api.JobSource
	job *Spec
	// realmPattern is empty unless StreamPrefix starts with "@". It is "*" if realmVariable is set.
	realmPattern, realmVariable string
	// literals has one element more than variables, and they alternate in the part of StreamPrefix after the realm.
	literals, variables []string
}

func (v *validator) compileSources(spec *Spec) {
	if len(spec.Job.Sources) > maxSourceCount {
		v.recordError("sources", fmt.Errorf("there are %d; the limit is %d", len(spec.Job.Sources), maxSourceCount))
	}
	for index, definition := range spec.Job.Sources {
		key, source := fmt.Sprintf("sources.%d.", index), &Source{JobSource: definition, job: spec}
		v.recordError(key+"stream_prefix", source.parsePrefix())
		if definition.TimeField == "" && definition.Partition != "" {
			v.recordError(key+"partition", errors.New("it needs a time_field"))
		} else if definition.Partition != "" && v.err == nil {
			v.recordError(key+"partition", source.validatePartition())
		} else if source.needsJobTime() && v.err == nil && spec.Ticks == nil && len(spec.getTimes().scales) == 0 {
			v.recordError(key+"time_field", errors.New("the job's time is unknown; "+spec.suggestTime(nil)))
		}
		spec.Sources = append(spec.Sources, source)
	}
}

// SelectRealmPattern returns the pattern of the mirrored realms whose events can concern the partition with values, or "".
func (s *Source) SelectRealmPattern(values map[string]string) string {
	if s.realmPattern != "" {
		return cmp.Or(values[s.realmVariable], s.realmPattern)
	}
	if realm, _, hasRealm := strings.Cut(s.literals[0], "/"); hasRealm && api.ValidateRealm(realm) == nil {
		return realm
	}
	return ""
}

func (s *Source) parsePrefix() error {
	prefix, hasRealm := strings.CutPrefix(s.StreamPrefix, "@")
	if hasRealm {
		s.realmPattern, prefix = api.SplitStream(prefix)
		if _, variables := partition.SplitTemplate(s.realmPattern); len(variables) == 1 && s.realmPattern == "{"+variables[0]+"}" {
			s.realmPattern, s.realmVariable = "*", variables[0]
		} else if err := validateRealmGlob(s.realmPattern); err != nil {
			return err
		}
	}
	s.literals, s.variables = partition.SplitTemplate(prefix)
	if s.literals[0] == "" || strings.ContainsAny(s.literals[0][:1], "@/") || strings.ContainsAny(strings.Join(s.literals, ""), "{}*") {
		return fmt.Errorf(`%.255q must be a prefix such as "sensor/{hour}/" or "@site-*/sensor/"; `+
			`after any realm it starts with literal text, and has no range or wildcard`, s.StreamPrefix)
	}
	names := s.listVariables()
	for index, name := range names {
		if !slices.Contains(s.job.Pattern.Variables(), name) || slices.Contains(names[:index], name) {
			return fmt.Errorf("{%s} must be a variable of the partition pattern, and occur once", name)
		}
	}
	undelimited := slices.DeleteFunc(slices.Clone(s.literals[1:]), func(literal string) bool { return strings.HasPrefix(literal, "/") })
	if len(undelimited) > maxUndelimitedVariables {
		return fmt.Errorf(`%d variables are not followed by "/"; the limit is %d`, len(undelimited), maxUndelimitedVariables)
	}
	return api.ValidateText("stream_prefix", s.StreamPrefix, api.MaxStreamBytes)
}

// checkSourcesAreTracked refuses the build streams, in which a rebuild would itself be a late event.
func (s *Spec) checkSourcesAreTracked() error {
	for index, source := range s.Sources {
		if strings.HasPrefix(source.literals[0], "build/") {
			return &FieldError{s.Name, fmt.Sprintf("sources.%d.stream_prefix", index), "build streams are not tracked; name a partition in inputs"}
		}
	}
	return nil
}

// listVariables returns the variables that the name of a stream determines.
func (s *Source) listVariables() []string {
	if s.realmVariable == "" {
		return s.variables
	}
	return append([]string{s.realmVariable}, s.variables...)
}

// needsJobTime reports whether the job's time selects the partitions of an event.
func (s *Source) needsJobTime() bool {
	return s.TimeField != "" && s.Partition == "" && len(s.listVariables()) < len(s.job.Pattern.Variables())
}

// newSampleTemplate returns Partition with a sample for each variable.
func (s *Source) newSampleTemplate() (string, error) {
	sample := make(map[string]string)
	for _, name := range s.listVariables() {
		sample[name] = "0"
	}
	return partition.Substitute(s.Partition, sample)
}

func (s *Source) validatePartition() error {
	template, err := s.newSampleTemplate()
	if err == nil {
		_, err = s.job.expandValues(replaceVerbs(template, time.Unix(1_800_000_000, 0).In(s.job.clock.location), true))
	}
	return err
}

// expandValues returns the values of the variables for each path of a range.
func (s *Spec) expandValues(paths string) (assignments []map[string]string, _ error) {
	names, err := s.parseOwnRange("realm/" + paths)
	for name := range names.All() {
		values, matches := s.Pattern.Match(strings.TrimPrefix(name, "realm/"))
		if !matches {
			return nil, fmt.Errorf("%.255q does not match the job's pattern %q", paths, s.Partition)
		}
		assignments = append(assignments, values)
	}
	return assignments, err
}

// LiteralPrefix returns StreamPrefix up to its first variable after the realm. A variable for the realm becomes "*".
func (s *Source) LiteralPrefix() string {
	if s.realmPattern == "" {
		return s.literals[0]
	}
	return "@" + s.realmPattern + "/" + s.literals[0]
}

// MatchStream returns each assignment of the variables for which the source of a job in realm has the REALM/NAME stream.
// It omits those with a value that no partition can have, such as one that ends within a character.
//
// A prefix without "@" is that of the realm's own streams. If it starts with another realm's name, it has those streams too.
func (s *Source) MatchStream(realm, stream string) (assignments []map[string]string) {
	values := make(map[string]string)
	origin, name := api.SplitStream(stream)
	switch {
	case s.realmVariable != "":
		values[s.realmVariable] = origin
	case s.realmPattern == "" && origin != realm:
		name = stream
	case s.realmPattern != "" && !api.MatchRealm([]string{s.realmPattern}, origin):
		return nil
	}
	var matchFrom func(index int, rest string)
	matchFrom = func(index int, rest string) {
		rest, matches := strings.CutPrefix(rest, s.literals[index])
		if matches && index == len(s.variables) {
			assignments = append(assignments, maps.Clone(values))
			return
		}
		for length := 1; matches && length <= len(rest) && rest[length-1] != '/'; length++ {
			if strings.HasPrefix(rest[length:], s.literals[index+1]) && partition.ValidatePath(rest[:length]) == nil {
				values[s.variables[index]] = rest[:length]
				matchFrom(index+1, rest[length:])
			}
		}
	}
	matchFrom(0, name)
	return assignments
}

// TruncateTime returns a time that is equal for two events only if they select the same partitions.
func (s *Source) TruncateTime(eventTime time.Time) time.Time {
	templates := s.Partition + "%M" // Offsets from UTC are whole minutes.
	if s.job.Schedule != nil {
		templates += s.job.Schedule.Partition
	}
	if scale := s.job.scale; scale != nil {
		templates += scale.format.text
	}
	return eventTime.Truncate(time.Duration(timeUnits[findUnit(templates)].seconds) * time.Second)
}

// ListAssignments returns the partitions of an event whose stream has streamValues, and whose TimeField has eventTime.
// Each element stands for the partitions that have its values, with any value of the other variables.
func (s *Source) ListAssignments(streamValues map[string]string, eventTime time.Time) (assignments []map[string]string) {
	switch {
	case s.Partition != "":
		assignments = s.listOwnAssignments(streamValues, eventTime)
	case s.needsJobTime():
		for _, scale := range s.job.getTimes().scales {
			assignments = append(assignments, scale.formatValues(eventTime))
		}
	default:
		return []map[string]string{streamValues}
	}
	if s.job.getTimes().followsTicks {
		assignments = append(assignments, s.listScheduledAssignments(eventTime)...)
	}
	if s.needsJobTime() {
		assignments = append(assignments, s.job.listNamedUnitAssignments(assignments, eventTime)...)
		assignments = append(assignments, s.job.listConstantUnitAssignments(eventTime)...)
	}
	for _, values := range assignments {
		maps.Copy(values, streamValues)
	}
	return assignments
}

// listOwnAssignments expands Partition for eventTime. If that is between two of the job's periods, it adds the earlier one.
func (s *Source) listOwnAssignments(streamValues map[string]string, eventTime time.Time) []map[string]string {
	template, _ := partition.Substitute(s.Partition, streamValues) // Compile has checked the variables.
	formatter := Ticks{definition: api.Schedule{Partition: template, TimeZone: s.job.TimeZone()}, job: s.job, localClock: s.job.clock}
	path := formatter.formatPath(eventTime)
	assignments, _ := s.job.expandValues(path) // No partition has an invalid name.
	times := s.job.getTimes()
	if times.isAmbiguous && len(s.job.Ticks.listPeriodPaths(eventTime)) > 1 {
		ticks := *s.job.Ticks
		ticks.definition.Partition = template
		for _, earlierPath := range ticks.listPeriodPaths(eventTime)[1:] {
			earlier, _ := s.job.expandValues(earlierPath)
			assignments = append(assignments, earlier...)
		}
	}
	if len(times.scales) == 0 || times.isAmbiguous {
		return assignments
	}
	if len(times.constantUnits) > 0 && strings.Contains(template, times.constantUnits[0].verb) {
		// The schedule has a constant in place of a verb of template, as "%dT06" has for "%dT%H".
		assignments = append(assignments, times.scales[0].formatValues(eventTime))
	}
	if times.scales[0].period == times.scales[0].format.unit {
		return assignments
	}
	start := times.scales[0].findPeriodStart(eventTime)
	nextStart := s.job.clock.resolveWallClock(times.scales[0].period.addTo(stripOffset(start), 1))
	if path == formatter.formatPath(nextStart) {
		return assignments
	}
	earlier, _ := s.job.expandValues(formatter.formatPath(start))
	return append(assignments, earlier...)
}

// listScheduledAssignments returns the partitions of the schedule's ticks around eventTime. With a Partition, it is only the latest before it.
func (s *Source) listScheduledAssignments(eventTime time.Time) (assignments []map[string]string) {
	var expanded []map[string]string
	for _, path := range s.job.Ticks.listPeriodPaths(eventTime) {
		expanded, _ = s.job.expandValues(path) // No partition has an invalid name.
		assignments = append(assignments, expanded...)
	}
	if scales := s.job.getTimes().scales; s.Partition != "" && len(scales) > 0 {
		return scales[len(scales)-1].selectLatest(expanded, eventTime)
	}
	return assignments
}

// NewFilter returns the filter for the events that the partition of realm with values is built from.
// With a TimeField, it assumes that no event is committed before its own time.
func (s *Source) NewFilter(realm string, values map[string]string) api.Filter {
	prefix, _ := partition.Substitute(s.StreamPrefix, values) // Compile has checked the variables.
	filter := api.Filter{StreamPrefix: strings.TrimPrefix(prefix, "@")}
	if s.realmPattern == "" {
		filter.StreamPrefix = realm + "/" + prefix
	}
	if s.TimeField == "" {
		return filter
	}
	scales := s.job.getTimes().scales
	if template, _ := s.newSampleTemplate(); template != "" {
		scales = []*timeScale{deriveScale(template, s.job.Pattern, s.job.clock)}
	}
	for _, scale := range scales {
		if scale == nil {
			continue
		}
		if start, isPeriod := scale.findStart(values); isPeriod {
			filter.Since = start
		}
	}
	return filter
}

// CheckPath returns an error unless path, which must match the pattern, has unique values that late events can select.
func (s *Spec) CheckPath(path string) error {
	if err := s.Pattern.CheckUniqueMatch(path); err != nil {
		return err
	}
	if s.scale == nil && (!slices.ContainsFunc(s.Sources, (*Source).needsJobTime) || s.getTimes().followsTicks) {
		return nil
	}
	values, _ := s.Pattern.Match(path)
	scales := s.getTimes().scales
	for _, scale := range scales {
		if _, isPeriod := scale.findStart(values); isPeriod {
			return nil
		}
	}
	if s.isUnscheduledPeriod(values) {
		return nil
	}
	if s.scale != nil {
		return fmt.Errorf("%q is not the start of a period of `%s` in %s", s.scale.joinValues(values), s.scale.formatKey(), s.TimeZone())
	}
	return fmt.Errorf("no late event would select %q; %s", scales[0].joinValues(values), s.suggestTime(scales))
}
