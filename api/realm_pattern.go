package api

import (
	"fmt"
	"path"
	"slices"
)

// MatchRealm reports whether any of patterns, which have the syntax of path.Match, matches realm.
func MatchRealm(patterns []string, realm string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		matches, _ := path.Match(pattern, realm)
		return matches
	})
}

// ValidateRealmPatterns checks the syntax of patterns for MatchRealm.
func ValidateRealmPatterns(patterns []string) error {
	for _, pattern := range patterns {
		if _, err := path.Match(pattern, ""); err != nil {
			return fmt.Errorf("pattern %q: %w", pattern, err)
		}
	}
	return nil
}
