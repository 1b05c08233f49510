package jobspec

import (
	"cmp"
	"slices"
	"strings"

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
	// FindJob may be nil.
	FindJob JobFinder
	// MatchRealms returns the realms for a pattern such as "site-*".
	MatchRealms func(pattern string) ([]string, error)
	// isSample is true while a definition is validated. An empty input fails only a want, because a stored job may have one.
	isSample bool
}

// ExpandInputs returns the partitions that templates name.
// It continues after a transient error of FindJob, so that the reads of all realms start at once.
func (s InputScope) ExpandInputs(templates []string) (inputs []string, transientErr error) {
	for _, template := range templates {
		ranges, err := s.listRanges(template)
		if api.IsTransient(err) {
			transientErr = err
		} else if err != nil {
			return nil, err
		}
		for _, text := range ranges {
			names, err := s.parseRange(text)
			if api.IsTransient(err) {
				transientErr = err
				continue
			} else if err != nil {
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
	return inputs, transientErr
}

// listRanges returns one REALM/PATH range, or one per realm that the pattern in template matches.
// An offset counts in the time zone of the partitions that it leads to, or else in that of the job.
func (s InputScope) listRanges(template string) ([]string, error) {
	calendar := newInputCalendar(s, template)
	ranges, err := s.substituteRanges(template, calendar)
	if err != nil {
		return nil, err
	} else if !calendar.dependsOnZone {
		return ranges, nil
	}
	names, local := partition.SplitLocalTime(ranges[0])
	if sample, isValid := partition.NewSample(names); isValid {
		if calendar.inputJob, err = s.findJob(sample.Name); err != nil {
			return nil, err
		}
	}
	if zone := cmp.Or(local.Zone, calendar.inputJob.TimeZone()); zone != "" {
		if calendar.clock.location, err = timezone.Load(zone); err != nil {
			return nil, api.AsError(err, api.CodeInvalidArgument)
		}
	}
	return s.substituteRanges(template, calendar)
}

func (s InputScope) findJob(name string) (*Spec, error) {
	if s.FindJob == nil {
		return nil, nil
	}
	return s.FindJob(name)
}

// parseRange parses a result of listRanges.
func (s InputScope) parseRange(text string) (partition.Range, error) {
	if names, local := partition.SplitLocalTime(text); s.isSample && local.Zone == "" && strings.Contains(text, partition.OffsetVerb) {
		// The job of the input is unknown until a want.
		text = partition.LocalTime{Zone: "UTC"}.AppendTo(names)
	}
	text, err := AddIntervalUnits(text, s.findJob)
	if err == nil {
		text, err = LocalizeRange(text, s.findJob)
	}
	if err != nil {
		return partition.Range{}, err
	}
	return partition.ParseInputRange(text)
}

func (s InputScope) substituteRanges(template string, calendar *inputCalendar) (ranges []string, _ error) {
	text, err := partition.SubstituteTimes(template, s.Values, calendar)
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
	scope := InputScope{Realm: realm, MatchRealms: func(string) ([]string, error) { return nil, nil }}
	for _, template := range s.ListInputTemplates() {
		names, _ := scope.ExpandInputs([]string{template}) // A variable or a realm pattern is an error.
		inputs = append(inputs, names...)
	}
	return inputs
}
