package jobspec

import (
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// remoteInput matches the partitions of a template that starts with "@".
type remoteInput struct {
	// realmPattern is empty if template matches REALM/PATH, and otherwise template matches PATH.
	realmPattern string
	// template is for grants. In readTemplate, a variable that is not a time has any value but the name of another realm of the job.
	template, readTemplate partition.Template
}

// A value with a year outside these bounds is taken for a number.
const (
	minGrantedYear = 1900
	maxGrantedYear = 2199
)

// partFormats has, by variable, the format of two digits that completes another time variable, as in {day}/{hour}.
var partFormats = map[string]string{"month": "%m", "day": "%d", "hour": "%H", "minute": "%M"}

// listTimeFormats returns the formats of the variable name, or none unless it is declared as a time or named after a unit.
func (s *Spec) listTimeFormats(name string) (formats []string) {
	isDeclared := s.scale != nil && slices.Contains(s.scale.variables, name)
	if !isDeclared && namedFormats[name] == nil {
		return nil
	}
	for _, scale := range s.getTimes().scales {
		if index := slices.Index(scale.variables, name); index >= 0 {
			formats = append(formats, strings.Split(scale.format.text, "/")[index])
		}
	}
	if isDeclared {
		return formats
	}
	for _, format := range namedFormats[name] {
		formats = append(formats, format)
		if strings.Contains(format, "%H") {
			formats = append(formats, format+partition.OffsetVerb)
		}
	}
	return formats
}

// listTimeVariables returns the variables of template whose values are times.
func (s *Spec) listTimeVariables(template string) (variables []partition.TimeVariable) {
	names := slices.DeleteFunc(partition.ListReferences(template), func(name string) bool { return s.listTimeFormats(name) == nil })
	for _, name := range names {
		formats := s.listTimeFormats(name)
		if len(names) > 1 && s.scale == nil {
			formats = append(formats, partFormats[name])
		}
		variables = append(variables, newTimeVariable(name, formats))
	}
	return variables
}

func newTimeVariable(name string, formatTexts []string) partition.TimeVariable {
	var formats []*timeFormat
	var expressions []string
	for _, text := range formatTexts {
		if findUnit(text) >= 0 {
			format := newTimeFormat(text)
			formats = append(formats, format)
			expressions = append(expressions, strings.Trim(format.expression.String(), "^$"))
		}
	}
	return partition.TimeVariable{Name: name, Expression: strings.Join(expressions, "|"), IsValid: func(value string) bool {
		return slices.ContainsFunc(formats, func(format *timeFormat) bool {
			local, isValid := format.parse(value)
			return isValid && minGrantedYear <= local.Year() && local.Year() <= maxGrantedYear
		})
	}}
}

func (s *Spec) compileRemoteInputs() {
	for _, input := range s.ListInputTemplates() {
		text, isRemote := strings.CutPrefix(input, "@")
		realmPattern := ""
		if hasRealmPattern(input) {
			realmPattern, text = api.SplitStream(text)
		}
		template, err := partition.CompileTemplate(text, s.listTimeVariables(text))
		readTemplate, readErr := partition.CompileTemplate(text, s.listReadVariables(text))
		if isRemote && err == nil && readErr == nil {
			s.remoteInputs = append(s.remoteInputs, remoteInput{realmPattern, template, readTemplate})
		}
	}
}

// listReadVariables returns the variables of remoteInput.readTemplate. Template.Matches exempts the name of the reader.
func (s *Spec) listReadVariables(template string) (variables []partition.TimeVariable) {
	realms := slices.DeleteFunc(slices.Clone(s.Realms), func(pattern string) bool { return pattern == api.AllRealms })
	for _, name := range partition.ListReferences(template) {
		variables = append(variables, partition.TimeVariable{Name: name, Expression: "[^/]+", IsValid: func(value string) bool { return !api.MatchRealm(realms, value) }})
	}
	return variables
}

// DeclaresRemoteInput reports whether an input that starts with "@" entitles the realm reader to the partition name.
// The reader chooses the values of the variables, so only a valid time or its own name counts: any other value could
// select a partition that is meant for another realm.
func (s *Spec) DeclaresRemoteInput(reader, name string) bool {
	return s.matchRemoteInputs(name, func(input remoteInput, path string) bool { return input.template.Matches(reader, path) })
}

// MayReadRemoteInput reports whether a run of the realm reader is expected to have the partition name as a declared input. It grants nothing.
func (s *Spec) MayReadRemoteInput(reader, name string) bool {
	return s.matchRemoteInputs(name, func(input remoteInput, path string) bool {
		return input.template.Matches(reader, path) || input.readTemplate.Matches(reader, path)
	})
}

// matchRemoteInputs calls matchPath with each input for the realm of name, and with the part of name that its templates describe.
func (s *Spec) matchRemoteInputs(name string, matchPath func(input remoteInput, path string) bool) bool {
	s.remoteInputsOnce.Do(s.compileRemoteInputs)
	realm, path := api.SplitStream(name)
	return slices.ContainsFunc(s.remoteInputs, func(input remoteInput) bool {
		if input.realmPattern == "" {
			return matchPath(input, name)
		}
		return api.MatchRealm([]string{input.realmPattern}, realm) && matchPath(input, path)
	})
}
