package api

import (
	"path"
	"slices"
	"strings"
	"time"
)

// wildcards are the special characters of path.Match. No realm name has one.
const wildcards = `*?[\`

// LiteralPrefix returns StreamPrefix up to the first wildcard in its realm. Every selected stream starts with it.
func (f *Filter) LiteralPrefix() string {
	realm, _ := SplitStream(f.StreamPrefix)
	if index := strings.IndexAny(realm, wildcards); index >= 0 {
		return realm[:index]
	}
	return f.StreamPrefix
}

// HasRealmPatterns reports whether f has Origins, or a wildcard in the realm of StreamPrefix.
func (f *Filter) HasRealmPatterns() bool {
	return len(f.Origins) > 0 || f.LiteralPrefix() != f.StreamPrefix
}

// SelectsRealm reports whether f can match an event of realm.
func (f *Filter) SelectsRealm(realm string) bool {
	if len(f.Origins) > 0 && !MatchRealm(f.Origins, realm) {
		return false
	}
	pattern, _, isComplete := strings.Cut(f.StreamPrefix, "/")
	if !strings.ContainsAny(pattern, wildcards) {
		return pattern == realm || !isComplete && strings.HasPrefix(realm, pattern)
	}
	if !isComplete {
		pattern += "*"
	}
	matches, _ := path.Match(pattern, realm)
	return matches
}

// ListCoveringPrefixes returns prefixes without wildcards, one of which starts every stream that f selects in a replay of realm.
// The parameter realm is empty for the merged order.
func (f *Filter) ListCoveringPrefixes(realm string) []string {
	origins := f.Origins
	if realm != "" {
		origins = []string{realm}
	}
	if len(origins) == 0 {
		return []string{f.LiteralPrefix()}
	}
	prefixes := make([]string, len(origins))
	for index, origin := range origins {
		prefixes[index] = (&Filter{StreamPrefix: origin + "/"}).LiteralPrefix()
		if _, name := SplitStream(f.StreamPrefix); prefixes[index] == origin+"/" {
			prefixes[index] += name
		} else if literal := f.LiteralPrefix(); strings.HasPrefix(literal, prefixes[index]) {
			prefixes[index] = literal
		}
	}
	return prefixes
}

// ResolveFor returns a filter without realm patterns that matches the same events of realm, which f must select.
// Its StreamPrefix is empty if that of f has all streams of realm.
func (f *Filter) ResolveFor(realm string) Filter {
	resolved := *f
	resolved.Origins = nil
	if prefixRealm, name := SplitStream(f.StreamPrefix); name == "" {
		resolved.StreamPrefix = ""
	} else if prefixRealm != realm {
		resolved.StreamPrefix = realm + "/" + name
	}
	return resolved
}

// IsZero reports whether f matches every event.
func (f *Filter) IsZero() bool {
	return f.StreamPrefix == "" && len(f.Origins) == 0 && len(f.Types) == 0 && f.Since.IsZero() && f.Until.IsZero() && f.Grants == nil
}

// EndsBeforeEveryEvent reports whether Until precedes 1970, and so every commit time.
func (f *Filter) EndsBeforeEveryEvent() bool { return !f.Until.IsZero() && f.Until.Unix() < 0 }

// NormalizeTimeBound returns the Since or Until for an explicit bound. That can be the zero time, which would mean no bound.
func NormalizeTimeBound(bound time.Time) time.Time {
	if bound.IsZero() {
		return bound.Add(time.Microsecond)
	}
	return bound
}

// Matches reports whether event satisfies f, which must be a result of ResolveFor for the realm of event.
func (f *Filter) Matches(event *Event) bool {
	return strings.HasPrefix(event.Stream, f.StreamPrefix) && (len(f.Types) == 0 || slices.Contains(f.Types, event.Type)) &&
		(f.Since.IsZero() || !event.Time.Before(f.Since)) && (f.Until.IsZero() || event.Time.Before(f.Until))
}
