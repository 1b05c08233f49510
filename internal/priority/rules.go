// Package priority has the events that a realm receives ahead of the ordered log of an origin.
//
// While a mirror lags, its origin also sends the events of the priority streams, from the watermark on. The receiving realm stores
// them as a chain of immutable batches, each of which names its predecessor by hash, and commits the head of the chain as a Mark.
//
//   - The chain of a Mark has every event of its prefixes from the watermark to its end, all of the mirror's latest history.
//     So the mirror followed by the chain is a prefix of each priority stream.
//   - Readers see only committed marks, and a mark is replaced only by one that shows at least the same events, unless the
//     origin has lost them. So a read after a read barrier never moves backwards.
//   - A mark is replaced or removed only once its origin or the mirror is known to have its end. Otherwise it becomes one of the Losses.
//   - A batch is identified by its content, so any copy is valid. Copies decide only whether a read is available.
//
// The package starts no goroutine and reads no clock.
package priority

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
)

// maxPrefixCount bounds the prefixes of all rules.
const maxPrefixCount = 256

// Rules select the priority streams of other realms. Each prefix starts with {realm}/ or with the name of one realm.
type Rules api.PrefixRules

// Validate returns an error that names the first invalid value.
func (r Rules) Validate() error {
	prefixCount := 0
	for _, rule := range r {
		if len(rule.Realms) == 0 || len(rule.Prefixes) == 0 {
			return fmt.Errorf("each rule needs realms and prefixes, but one has realms %q and prefixes %q", rule.Realms, rule.Prefixes)
		}
		if err := api.ValidateRealmPatterns(rule.Realms); err != nil {
			return err
		}
		for _, prefix := range rule.Prefixes {
			if err := validatePrefix(prefix, rule.Realms); err != nil {
				return err
			}
		}
		prefixCount += len(rule.Prefixes)
	}
	if prefixCount > maxPrefixCount {
		return fmt.Errorf("the rules have %d prefixes; the limit is %d", prefixCount, maxPrefixCount)
	}
	return nil
}

func validatePrefix(prefix string, realms []string) error {
	realm, name, hasSlash := strings.Cut(prefix, "/")
	isSelected := realm == "{realm}" || api.ValidateRealm(realm) == nil && api.MatchRealm(realms, realm)
	if !hasSlash || !isSelected || strings.ContainsAny(name, "*{}") {
		return fmt.Errorf("prefix %q must start with {realm}/ or with a realm that matches %q, and have no wildcard", prefix, realms)
	}
	if IsReserved(prefix) {
		return fmt.Errorf("prefix %q selects only system or build streams; the results of wants have priority without a rule", prefix)
	}
	return api.ValidateText("prefix", prefix, api.MaxStreamBytes)
}

// ListPrefixes returns the prefixes of the priority streams of origin.
func (r Rules) ListPrefixes(origin string) Prefixes {
	return NewPrefixes(origin, api.PrefixRules(r).ListPrefixes(origin))
}

// Prefixes are sorted stream prefixes of one realm, of which none starts with another.
type Prefixes []string

// NewPrefixes returns the Prefixes that select the same streams of origin as any of lists.
func NewPrefixes(origin string, lists ...[]string) (prefixes Prefixes) {
	for _, prefix := range slices.Sorted(slices.Values(slices.Concat(lists...))) {
		isRedundant := len(prefixes) > 0 && strings.HasPrefix(prefix, prefixes[len(prefixes)-1])
		if !isRedundant && strings.HasPrefix(prefix, origin+"/") {
			prefixes = append(prefixes, prefix)
		}
	}
	return prefixes
}

// IsReserved reports whether stream is a system or build stream. Their readers relate several streams by position.
func IsReserved(stream string) bool {
	_, name := api.SplitStream(stream)
	return strings.HasPrefix(name, "$") || strings.HasPrefix(name, "build/")
}

func (p Prefixes) hasPrefixOf(name string) bool {
	return slices.ContainsFunc(p, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

// Selects reports whether the chain with these prefixes has stream.
func (p Prefixes) Selects(stream string) bool {
	return p.hasPrefixOf(stream) && IsReserved(stream) == p.areOfBuilds()
}

// Covers reports whether p selects every stream that other selects.
func (p Prefixes) Covers(other Prefixes) bool {
	return !slices.ContainsFunc(other, func(prefix string) bool { return !p.hasPrefixOf(prefix) })
}

// Restrict returns the prefixes of the streams of p that have one of grants, as in api.Filter.Grants. The result is not nil.
func (p Prefixes) Restrict(grants []string) Prefixes {
	restricted := Prefixes{}
	for _, prefix := range p {
		if grants == nil || Prefixes(grants).hasPrefixOf(prefix) {
			restricted = append(restricted, prefix)
			continue
		}
		for _, granted := range grants {
			if strings.HasPrefix(granted, prefix) {
				restricted = append(restricted, granted)
			}
		}
	}
	return restricted
}
