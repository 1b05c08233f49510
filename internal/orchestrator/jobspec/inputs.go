package jobspec

import (
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
	"github.com/kolvana/realmlog/internal/orchestrator/timezone"
)

// InputScope is what the expansion of a partition's inputs depends on.
type InputScope struct {
	// Job, Realm and Values are those of the partition. Job may be nil.
	Job    *Spec
	Realm  string
	Values map[string]string
	// FindZone returns the time zone of a partition's name, or "".
	FindZone func(name string) string
	// MatchRealms returns the realms for a pattern such as "site-*".
	MatchRealms func(pattern string) ([]string, error)
	// isSample is true while a definition is validated. An empty input fails only a want, because a stored job may have one.
	isSample bool
}

// ExpandInputs returns the partitions that templates name.
func (s InputScope) ExpandInputs(templates []string) (inputs []string, _ error) {
	for _, template := range templates {
		ranges, err := s.listRanges(template)
		if err != nil {
			return nil, err
		}
		for _, text := range ranges {
			names, err := partition.ParseRange(partition.InferZone(text, s.FindZone), api.MaxRunInputs)
			if err != nil {
				return nil, err
			}
			if names.Len() == 0 && !s.isSample {
				return nil, api.Errorf(api.CodeInvalidArgument, "%q gives %q, which has only local times that its time zone skips", template, text)
			}
			inputs = slices.AppendSeq(inputs, names.All())
			if len(inputs) > api.MaxRunInputs {
				return nil, api.Errorf(api.CodeInvalidArgument, "the job has more than %d inputs", api.MaxRunInputs)
			}
		}
	}
	return inputs, nil
}

// listRanges returns one REALM/PATH range, or one per realm that the pattern in template matches.
// An offset counts in the time zone of the partitions that it leads to, or else in that of the job.
func (s InputScope) listRanges(template string) ([]string, error) {
	shifter := timeShifter{clock: localClock{time.UTC}}
	if s.Job != nil {
		shifter = timeShifter{clock: s.Job.clock, job: s.Job}
	}
	ranges, err := s.substituteRanges(template, &shifter)
	if err != nil || !shifter.hasShifted {
		return ranges, err
	}
	if zone := partition.FindRangeZone(ranges[0], s.FindZone); zone != "" {
		if shifter.clock.location, err = timezone.Load(zone); err != nil {
			return nil, api.AsError(err, api.CodeInvalidArgument)
		}
	}
	return s.substituteRanges(template, &shifter)
}

func (s InputScope) substituteRanges(template string, shifter *timeShifter) (ranges []string, _ error) {
	text, err := partition.SubstituteTimes(template, s.Values, shifter.shiftValue)
	if err != nil {
		return nil, api.AsError(err, api.CodeInvalidArgument)
	}
	text, isRemote := strings.CutPrefix(text, "@")
	if !isRemote {
		text = s.Realm + "/" + text
	}
	if !hasRealmPattern(template) {
		return []string{text}, nil
	}
	pattern, path := api.SplitStream(text)
	if err := validateRealmGlob(pattern); err != nil {
		return nil, api.AsError(err, api.CodeInvalidArgument)
	}
	realms, err := s.MatchRealms(pattern)
	if err == nil && len(realms) == 0 {
		err = api.Errorf(api.CodeInvalidArgument, "realm %q mirrors no realm that matches %q", s.Realm, pattern)
	}
	for _, realm := range realms {
		ranges = append(ranges, realm+"/"+path)
	}
	return ranges, err
}

var (
	// localFormats are those of the hours and minutes that any variable may have. compactFormats is keyed by variable.
	localFormats = []*timeFormat{
		newTimeFormat("%Y-%m-%dT%H"), newTimeFormat("%Y-%m-%dT%H%z"), newTimeFormat("%Y-%m-%dT%H:%M"), newTimeFormat("%Y-%m-%dT%H:%M%z"),
	}
	compactFormats = map[string][]*timeFormat{"hour": {newTimeFormat("%Y%m%d%H")}, "minute": {newTimeFormat("%Y%m%d%H%M")}}
)

// timeShifter computes the offsets that depend on a time zone or on a declared format.
type timeShifter struct {
	clock localClock
	// job may be nil.
	job        *Spec
	hasShifted bool
}

// shiftValue is a partition.ShiftFunc.
func (s *timeShifter) shiftValue(name, value string, offset int) (shifted string, isTime bool) {
	formats := slices.Concat(localFormats, compactFormats[name])
	if s.job != nil && s.job.scale != nil && slices.Equal(s.job.scale.variables, []string{name}) && s.job.scale.format.isAbsolute() {
		formats = slices.Insert(formats, 0, s.job.scale.format)
	}
	for _, format := range formats {
		if local, isValid := format.parse(value); isValid {
			s.hasShifted = true
			return format.shift(local, int64(offset), s.clock, s.followsWallClock(name)), true
		}
	}
	return "", false
}

// followsWallClock reports whether the variable name starts a period of over an hour, whose bounds are wall clock times.
func (s *timeShifter) followsWallClock(name string) bool {
	if s.job == nil || s.clock.location == time.UTC {
		return false
	}
	scales := s.job.getTimes().scales
	return len(scales) > 0 && slices.Contains(scales[0].variables, name) && scales[0].exceedsHour()
}

func hasRealmPattern(template string) bool {
	return strings.HasPrefix(template, "@") && strings.ContainsAny(partition.Realm(template), "*?[")
}

// HasRealmPattern reports whether a required or optional input matches realms by a pattern.
func (s *Spec) HasRealmPattern() bool {
	return slices.ContainsFunc(s.Inputs, hasRealmPattern) || slices.ContainsFunc(s.OptionalInputs, hasRealmPattern)
}

// ListInputTemplates returns the required and the optional inputs.
func (s *Spec) ListInputTemplates() []string { return slices.Concat(s.Inputs, s.OptionalInputs) }

// ListConstantInputs returns the declared inputs in realm that depend on no variable, so that every partition of the job has them.
func (s *Spec) ListConstantInputs(realm string) (inputs []string) {
	scope := InputScope{Realm: realm, FindZone: func(string) string { return "" }, MatchRealms: func(string) ([]string, error) { return nil, nil }}
	for _, template := range s.ListInputTemplates() {
		names, _ := scope.ExpandInputs([]string{template}) // A variable or a realm pattern is an error.
		inputs = append(inputs, names...)
	}
	return inputs
}
