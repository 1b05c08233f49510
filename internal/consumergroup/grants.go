package consumergroup

import (
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
)

// checkGrants refuses a user who cannot read everything that the first member could. A replay omits
// unreadable events, so that member would move the tokens of its shards past events that nobody has received.
func (g *group) checkGrants(s *state) error {
	if missing, isMissing := FindMissingGrant(s.settings, g.status.ReadPrefixes); isMissing {
		return api.Errorf(api.CodePermissionDenied, "group %q receives streams with the prefix %q, for which this user lacks a read grant", g.name, missing)
	}
	return g.checkAddedGrants(s)
}

// FindMissingGrant returns a prefix that settings select and readPrefixes, as in api.Status, do not cover.
func FindMissingGrant(settings *api.GroupSettings, readPrefixes []string) (prefix string, isMissing bool) {
	for _, required := range ListRequiredPrefixes(settings) {
		if len(readPrefixes) > 0 && !slices.ContainsFunc(readPrefixes, func(granted string) bool { return strings.HasPrefix(required, granted) }) {
			return required, true
		}
	}
	return "", false
}

// ListRequiredPrefixes returns what the filter selects of settings.ReadPrefixes, apart from the state of consumers.
func ListRequiredPrefixes(settings *api.GroupSettings) []string {
	filter := settings.Filter()
	var originPrefixes []string
	for _, pattern := range settings.Origins {
		originPrefixes = append(originPrefixes, (&api.Filter{StreamPrefix: pattern + "/"}).LiteralPrefix())
	}
	required := intersectPrefixes(intersectPrefixes([]string{filter.LiteralPrefix()}, originPrefixes), settings.ReadPrefixes)
	return slices.DeleteFunc(required, func(prefix string) bool {
		realm, name, hasRealm := strings.Cut(prefix, "/")
		isUnselected := hasRealm && (!filter.SelectsRealm(realm) || len(intersectPrefixes([]string{prefix}, []string{filter.ResolveFor(realm).StreamPrefix})) == 0)
		return isUnselected || strings.HasPrefix(name, api.ConsumerStreamPrefix)
	})
}

// intersectPrefixes returns the parts of prefixes that start with one of limits. Without limits it returns prefixes.
func intersectPrefixes(prefixes, limits []string) (common []string) {
	if len(limits) == 0 {
		return prefixes
	}
	for _, prefix := range prefixes {
		for _, limit := range limits {
			if strings.HasPrefix(prefix, limit) || strings.HasPrefix(limit, prefix) {
				common = append(common, max(prefix, limit))
			}
		}
	}
	return common
}
