package machine

import (
	"cmp"
	"strings"

	"github.com/kolvana/realmlog/api"
)

// resolveFilter returns the filter for the source, and the indexedlog.RangeRequest.Prefixes that restrict it to the grants.
// The search then finds no unreadable event, so the cursor, token and end of a page do not show whether one matches.
// A strict replay must find those events. The result isReadable is false if no selected stream of the source is granted.
func (s *scan) resolveFilter() (filter api.Filter, prefixes []string, isReadable bool) {
	filter = s.request.Filter.ResolveFor(s.realm)
	filter.Grants = nil
	if s.request.Filter.Grants == nil {
		return filter, nil, true
	}
	// The replay of an archive follows the grants of the archive, although its events have the name of their origin.
	grantedRealm := cmp.Or(s.request.Realm, s.realm)
	_, name := api.SplitStream(filter.StreamPrefix)
	scope := grantedRealm + "/" + name
	for _, granted := range s.view.selectGrants(s.realm, s.request.Filter.Grants) {
		if strings.HasPrefix(scope, granted) {
			return filter, nil, true
		}
		if strings.HasPrefix(granted, scope) {
			prefixes = append(prefixes, replaceRealm(granted, grantedRealm, s.realm))
		}
	}
	switch {
	case filter.Strict:
		return filter, nil, len(prefixes) > 0 || name == ""
	case len(prefixes) == 1:
		filter.StreamPrefix = prefixes[0]
		return filter, nil, true
	}
	filter.StreamPrefix = s.realm + "/" + name
	return filter, prefixes, len(prefixes) > 0
}

// skipUnreadable ends the scan. It refuses a strict replay without a search, whose result would show which hidden streams exist.
func (s *scan) skipUnreadable() error {
	if filter := &s.request.Filter; filter.Strict {
		return api.Errorf(api.CodePermissionDenied, "stream_prefix %q selects realm %q, in which the user can read no such stream, and a consumer, "+
			"group or strict replay omits no event; grant every stream that the filter selects, or use a narrower filter", filter.StreamPrefix, s.realm)
	}
	s.first = s.last + 1
	return nil
}
