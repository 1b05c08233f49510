package jobspec

import (
	"regexp"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// InputScope is what the expansion of a partition's inputs depends on.
type InputScope struct {
	// Realm and Values are those of the partition.
	Realm  string
	Values map[string]string
	// FindZone returns the time zone of a partition's name, or "".
	FindZone func(name string) string
	// MatchRealms returns the realms for a pattern such as "site-*".
	MatchRealms func(pattern string) ([]string, error)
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
			inputs = slices.AppendSeq(inputs, names.All())
			if len(inputs) > api.MaxRunInputs {
				return nil, api.Errorf(api.CodeInvalidArgument, "the job has more than %d inputs", api.MaxRunInputs)
			}
		}
	}
	return inputs, nil
}

// listRanges returns one REALM/PATH range, or one per realm that the pattern in template matches.
func (s InputScope) listRanges(template string) (ranges []string, _ error) {
	text, err := partition.Substitute(template, s.Values)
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
	scope := InputScope{Realm: realm, FindZone: func(string) string { return "" }, MatchRealms: func(string) ([]string, error) { return nil, nil }}
	for _, template := range s.ListInputTemplates() {
		names, _ := scope.ExpandInputs([]string{template}) // A variable or a realm pattern is an error.
		inputs = append(inputs, names...)
	}
	return inputs
}

// remoteInput matches the partitions of a template that starts with "@".
type remoteInput struct {
	// realmPattern is empty if expression matches REALM/PATH, and otherwise expression matches PATH.
	realmPattern string
	expression   *regexp.Regexp
}

func (s *Spec) compileRemoteInputs() {
	for _, template := range s.ListInputTemplates() {
		text, isRemote := strings.CutPrefix(template, "@")
		realmPattern := ""
		if hasRealmPattern(template) {
			realmPattern, text = api.SplitStream(text)
		}
		if expression, err := partition.CompileTemplate(text); isRemote && err == nil {
			s.remoteInputs = append(s.remoteInputs, remoteInput{realmPattern, expression})
		}
	}
}

// DeclaresRemoteInput reports whether an input that starts with "@" has the partition name for some values of the variables.
func (s *Spec) DeclaresRemoteInput(name string) bool {
	s.remoteInputsOnce.Do(s.compileRemoteInputs)
	realm, path := api.SplitStream(name)
	return slices.ContainsFunc(s.remoteInputs, func(input remoteInput) bool {
		if input.realmPattern == "" {
			return input.expression.MatchString(name)
		}
		return api.MatchRealm([]string{input.realmPattern}, realm) && input.expression.MatchString(path)
	})
}

// NeedsFormatV2 reports whether a node of format version 1 would misread the definition.
func (s *Spec) NeedsFormatV2() bool {
	return s.HasV2Keys() || s.needsBoundSamples || slices.ContainsFunc(s.Inputs, partition.HasOffset) || slices.ContainsFunc(s.Inputs, hasRealmPattern)
}
