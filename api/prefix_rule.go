package api

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// realmVariable in a prefix stands for the realm that a rule is applied to.
const realmVariable = "{realm}"

// PrefixRule gives other realms access to streams of one realm, the owner.
type PrefixRule struct {
	// Realms are path.Match patterns.
	Realms []string `json:"realms" yaml:"realms"`
	// Prefixes start with the owner's name, and may contain {realm}.
	Prefixes []string `json:"prefixes" yaml:"prefixes"`
}

// PrefixRules allow what any of them allows.
type PrefixRules []PrefixRule

// NewOpenRules returns the rules that allow every stream of owner to every realm.
func NewOpenRules(owner string) PrefixRules {
	return PrefixRules{{Realms: []string{"*"}, Prefixes: []string{owner + "/"}}}
}

// Validate checks the rules of the realm owner. A slash must follow {realm}, so that site-1 does not match site-10.
func (rules PrefixRules) Validate(owner string) error {
	for _, rule := range rules {
		if len(rule.Realms) == 0 || len(rule.Prefixes) == 0 {
			return errors.New("each rule needs realms and prefixes")
		}
		if err := ValidateRealmPatterns(rule.Realms); err != nil {
			return err
		}
		for _, prefix := range rule.Prefixes {
			if !strings.HasPrefix(prefix, owner+"/") || strings.ContainsAny(strings.ReplaceAll(prefix, realmVariable+"/", ""), "*{}") {
				return fmt.Errorf("prefix %q must start with %q and have no wildcard other than %q", prefix, owner+"/", realmVariable+"/")
			}
			if err := ValidateText("prefix", prefix, MaxStreamBytes); err != nil {
				return err
			}
		}
	}
	return nil
}

// ListPrefixes returns the sorted prefixes that the rules allow to realm.
func (rules PrefixRules) ListPrefixes(realm string) (prefixes []string) {
	for _, rule := range rules {
		if MatchRealm(rule.Realms, realm) {
			for _, prefix := range rule.Prefixes {
				prefixes = append(prefixes, strings.ReplaceAll(prefix, realmVariable, realm))
			}
		}
	}
	slices.Sort(prefixes)
	return slices.Compact(prefixes)
}

// Allows reports whether the rules allow to realm every stream that starts with name.
func (rules PrefixRules) Allows(realm, name string) bool {
	return slices.ContainsFunc(rules.ListPrefixes(realm), func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}
