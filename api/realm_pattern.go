package api

import (
	"fmt"
	"path"
	"slices"
)

// MatchRealm reports whether any of patterns, which have the syntax of path.Match, matches realm.
func MatchRealm(patterns []string, realm string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		// A filter can have thousands of names, so the first difference decides unless it is a wildcard.
		index := 0
		for index < len(pattern) && index < len(realm) && pattern[index] == realm[index] && !isWildcard(pattern[index]) {
			index++
		}
		if index == len(pattern) || !isWildcard(pattern[index]) {
			return index == len(pattern) && index == len(realm)
		}
		matches, _ := path.Match(pattern, realm)
		return matches
	})
}

func isWildcard(character byte) bool {
	return character == '*' || character == '?' || character == '[' || character == '\\'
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
