package jobspec

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

const (
	maxSourceCount = 16
	// maxUndelimitedVariables bounds the ways in which one stream can match a stream_prefix.
	maxUndelimitedVariables = 2
	// maxUnixSeconds is in the year 5138. A larger number has a finer unit.
	maxUnixSeconds = 1e11
)

// unixTimeSyntax has the lengths of seconds, milliseconds, microseconds and nanoseconds between 2001 and 2286.
var unixTimeSyntax = regexp.MustCompile(`^[0-9]{10}([0-9]{3}){0,3}(\.[0-9]+)?$`)

// timeTemplates has the formats of the variables whose names state their unit.
var timeTemplates = map[string]string{"month": "%Y-%m", "day": "%Y-%m-%d", "hour": "%Y-%m-%dT%H", "minute": "%Y-%m-%dT%H:%M"}

// compactTemplates has the other formats that such a variable may have if neither the source nor a schedule gives one.
var compactTemplates = map[string][]string{"month": {"%Y%m"}, "day": {"%Y%m%d"}, "hour": {"%Y%m%d%H", "%Y%m%dT%H"}, "minute": {"%Y%m%d%H%M", "%Y%m%dT%H%M"}}

// Source is a valid api.JobSource.
type Source struct {
	api.JobSource
	// literals has one element more than variables, and they alternate in StreamPrefix.
	literals, variables []string
	// pathTemplate is the explicit or default Partition. It is empty without a TimeField.
	pathTemplate, timeZone string
	location               *time.Location
	// compactPaths are the alternatives to a pathTemplate that follows from a variable's name.
	compactPaths []string
	// jobPattern is the partition pattern of the job.
	jobPattern string
	// scheduledJob is set if pathTemplate is that of its schedule.
	scheduledJob *Spec
	// periodJob is set if pathTemplate is explicit, and the job has a schedule.
	periodJob *Spec
	// getScheduledUnits is set with periodJob, and caches the result of listScheduledUnits.
	getScheduledUnits func() (unitStep, map[string]bool)
	// timeVariable is set if the schedule has constants for its unit, as in "%Y-%m-%dT{06..18}". timeTemplate is its format.
	timeVariable, timeTemplate string
	// constantUnits are those of the path of scheduledJob.
	constantUnits []constantUnit
}

func (v *validator) compileSources(spec *Spec) {
	if len(spec.Job.Sources) > maxSourceCount {
		v.recordError("sources", fmt.Errorf("there are %d; the limit is %d", len(spec.Job.Sources), maxSourceCount))
	}
	for index, definition := range spec.Job.Sources {
		key, source := fmt.Sprintf("sources.%d.", index), &Source{JobSource: definition, location: time.UTC, jobPattern: spec.Partition}
		source.literals, source.variables = partition.SplitTemplate(definition.StreamPrefix)
		v.recordError(key+"stream_prefix", source.validatePrefix(spec.Pattern))
		if definition.TimeField != "" && v.err == nil {
			v.recordError(key+"partition", source.compilePathTemplate(spec))
		} else if definition.Partition != "" {
			v.recordError(key+"partition", errors.New("it needs a time_field"))
		}
		spec.Sources = append(spec.Sources, source)
	}
}

func (s *Source) validatePrefix(pattern *partition.Pattern) error {
	if s.literals[0] == "" || strings.ContainsAny(s.literals[0][:1], "@/") || strings.ContainsAny(strings.Join(s.literals, ""), "{}*") {
		return fmt.Errorf(`%.255q must be a prefix of the realm's own streams that starts with literal text, such as "sensor/{hour}/", without a realm, range or wildcard`, s.StreamPrefix)
	}
	undelimitedCount := 0
	for index, name := range s.variables {
		if !slices.Contains(pattern.Variables(), name) || slices.Contains(s.variables[:index], name) {
			return fmt.Errorf("{%s} must be a variable of the partition pattern, and occur once", name)
		}
		if !strings.HasPrefix(s.literals[index+1], "/") {
			undelimitedCount++
		}
	}
	if undelimitedCount > maxUndelimitedVariables {
		return fmt.Errorf(`%d variables are not followed by "/"; the limit is %d`, undelimitedCount, maxUndelimitedVariables)
	}
	return api.ValidateText("stream_prefix", s.StreamPrefix, api.MaxStreamBytes)
}

func (s *Source) compilePathTemplate(spec *Spec) error {
	if spec.Ticks != nil {
		s.timeZone, s.location = spec.Schedule.TimeZone, spec.Ticks.location
	}
	unbound := slices.DeleteFunc(slices.Clone(spec.Pattern.Variables()), func(name string) bool { return slices.Contains(s.variables, name) })
	switch {
	case s.Partition != "":
		s.pathTemplate = s.Partition
		if spec.Ticks != nil {
			s.periodJob, s.getScheduledUnits = spec, sync.OnceValues(s.listScheduledUnits)
		}
	case len(unbound) == 0:
		s.pathTemplate = spec.Partition
	case spec.Ticks != nil:
		s.pathTemplate, s.scheduledJob = spec.Schedule.Partition, spec
		s.compileTimeVariable(spec.Pattern)
		s.constantUnits = listConstantUnits(s.pathTemplate)
	case len(unbound) == 1 && timeTemplates[unbound[0]] != "" && !slices.ContainsFunc(s.variables, func(name string) bool { return timeTemplates[name] != "" }):
		s.pathTemplate = strings.Replace(spec.Partition, "{"+unbound[0]+"}", timeTemplates[unbound[0]], 1)
		for _, template := range compactTemplates[unbound[0]] {
			s.compactPaths = append(s.compactPaths, strings.Replace(spec.Partition, "{"+unbound[0]+"}", template, 1))
		}
	default:
		return fmt.Errorf(`the format of {%s} is unknown; give the partition of an event's time, such as "rollup/%%Y-%%m-%%dT%%H"`, unbound[0])
	}
	sample := make(map[string]string)
	for _, name := range s.variables {
		sample[name] = "0"
	}
	names, err := s.ExpandPartitions("realm", sample, time.Unix(1_800_000_000, 0))
	for _, name := range names {
		if _, matches := spec.Pattern.Match(strings.TrimPrefix(name, "realm/")); !matches {
			return fmt.Errorf("%.255q does not match the job's pattern %q", s.pathTemplate, spec.Partition)
		}
	}
	return err
}

// compileTimeVariable sets timeVariable if pattern has one variable with a unit, and neither the stream nor pathTemplate determines it.
func (s *Source) compileTimeVariable(pattern *partition.Pattern) {
	names := slices.DeleteFunc(slices.Clone(pattern.Variables()), func(name string) bool { return timeTemplates[name] == "" })
	if len(names) != 1 || slices.Contains(s.variables, names[0]) {
		return
	}
	template := timeTemplates[names[0]]
	if unitVerb := template[strings.LastIndex(template, "%"):]; strings.Contains(s.pathTemplate, unitVerb) {
		return
	}
	s.timeVariable, s.timeTemplate = names[0], template
	if strings.Contains(s.pathTemplate, partition.OffsetVerb) {
		s.timeTemplate += partition.OffsetVerb
	}
}

func (s *Source) listPathTemplates() []string {
	return append([]string{s.pathTemplate}, s.compactPaths...)
}

// LiteralPrefix returns StreamPrefix up to its first variable.
func (s *Source) LiteralPrefix() string { return s.literals[0] }

// MatchStream returns each assignment of the variables for which StreamPrefix is a prefix of name, which has no realm.
// It omits those with a value that no partition can have, such as one that ends within a character.
func (s *Source) MatchStream(name string) (assignments []map[string]string) {
	values := make(map[string]string)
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

// ReadEventTime returns the value of TimeField in the JSON data of an event: RFC 3339 text, or a Unix time in seconds or a finer unit.
func (s *Source) ReadEventTime(data []byte) (_ time.Time, isValid bool) {
	for key := range strings.SplitSeq(s.TimeField, ".") {
		var fields map[string]json.RawMessage
		_ = json.Unmarshal(data, &fields) // Anything but an object has no fields.
		data = fields[key]
	}
	var value any
	_ = json.Unmarshal(data, &value) // A missing field leaves nil.
	// The import of a CSV file stores a Unix time as text.
	if text, isText := value.(string); isText && unixTimeSyntax.MatchString(text) {
		value, _ = strconv.ParseFloat(text, 64)
	}
	switch value := value.(type) {
	case float64:
		for value > maxUnixSeconds {
			value /= 1000
		}
		return time.Unix(int64(value), 0), value >= 0
	case string:
		for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05", time.DateOnly} {
			if parsed, err := time.ParseInLocation(layout, strings.ToUpper(strings.Replace(value, " ", "T", 1)), s.location); err == nil {
				return parsed, true
			}
		}
	}
	return time.Time{}, false
}

// ExpandPartitions returns the partitions of an event that has eventTime and whose stream has values. It requires a TimeField.
func (s *Source) ExpandPartitions(realm string, values map[string]string, eventTime time.Time) (names []string, _ error) {
	var paths []string
	for _, pathTemplate := range s.listPathTemplates() {
		template, err := partition.Substitute(pathTemplate, values)
		if err != nil {
			return nil, err
		}
		if s.periodJob != nil {
			paths = s.listExplicitPaths(template, eventTime)
		} else {
			paths = append(paths, s.formatTemplate(template, eventTime))
		}
	}
	if s.scheduledJob != nil {
		paths = s.scheduledJob.Ticks.listPeriodPaths(eventTime)
	}
	for _, path := range paths {
		expanded, err := partition.ParseRange(partition.WithZone(realm+"/"+path, s.timeZone), maxTickPartitions)
		if err != nil {
			return nil, err
		}
		for name := range expanded.All() {
			names = append(names, s.replaceValues(name, values))
		}
	}
	if s.timeVariable != "" {
		timeValues := map[string]string{s.timeVariable: s.formatTemplate(s.timeTemplate, eventTime)}
		for _, name := range slices.Clone(names) {
			names = append(names, s.replaceValues(name, timeValues))
		}
	}
	names = append(names, s.expandConstantUnits(realm, values, eventTime)...)
	slices.Sort(names)
	return slices.Compact(names), nil
}

// expandConstantUnits returns the partitions of an event that have the format of the schedule, but need not be scheduled.
func (s *Source) expandConstantUnits(realm string, values map[string]string, eventTime time.Time) (names []string) {
	for _, unit := range s.constantUnits {
		// An invalid range is empty. Its number is not a unit of time.
		expanded, _ := partition.ParseRange(partition.WithZone(realm+"/"+s.formatUnitPath(unit, eventTime), s.timeZone), maxTickPartitions)
		for name := range expanded.All() {
			if _, matches := s.scheduledJob.Pattern.Match(strings.TrimPrefix(name, realm+"/")); matches {
				names = append(names, s.replaceValues(name, values))
			}
		}
	}
	return names
}

// FormatTime returns a text that is equal for the times that select the same partitions.
func (s *Source) FormatTime(eventTime time.Time) string {
	text := s.formatTemplate(s.pathTemplate, eventTime) + s.formatTemplate(s.timeTemplate, eventTime)
	if s.periodJob != nil {
		text += s.periodJob.Ticks.formatPath(eventTime)
	}
	if len(s.constantUnits) > 0 {
		text += s.formatTemplate(s.constantUnits[0].verb, eventTime)
	}
	return text
}

func (s *Source) formatTemplate(template string, eventTime time.Time) string {
	formatter := Ticks{definition: api.Schedule{Partition: template, TimeZone: s.timeZone}, location: s.location}
	return formatter.formatPath(eventTime)
}

// replaceValues substitutes values for those of a partition that the schedule has named.
func (s *Source) replaceValues(name string, values map[string]string) string {
	if s.scheduledJob == nil || len(values) == 0 {
		return name
	}
	return s.scheduledJob.replaceValues(name, values)
}

func (s *Spec) replaceValues(name string, values map[string]string) string {
	realm, path := api.SplitStream(name)
	if merged, matches := s.Pattern.Match(path); matches {
		maps.Copy(merged, values)
		path, _ = partition.Substitute(s.Partition, merged) // merged has every variable of the pattern.
	}
	return realm + "/" + path
}

// NewFilter returns the filter for the events that the partition of realm with values is built from.
// With a TimeField, it assumes that no event is committed before its own time.
func (s *Source) NewFilter(realm string, values map[string]string) api.Filter {
	prefix, _ := partition.Substitute(s.StreamPrefix, values) // Compile has checked the variables.
	filter := api.Filter{StreamPrefix: realm + "/" + prefix, Since: s.findPartitionStart(values)}
	for _, value := range values {
		for _, layout := range []string{"2006-01", time.DateOnly, "2006-01-02T15"} {
			start, err := time.ParseInLocation(layout, value[:min(len(value), len(layout))], s.location)
			if err == nil && s.TimeField != "" && start.After(filter.Since) {
				filter.Since = start
			}
		}
	}
	return filter
}
