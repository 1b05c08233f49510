package api_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestCoveringPrefixesIncludeEverySelectedStream(t *testing.T) {
	streams := []string{"hq/stock/1", "hq/order/1", "site-1/stock/1", "site-1/order/1", "site-12/stock/1"}
	for _, prefix := range []string{"", "site", "site-1/", "site-1/stock/", "site-*/stock/", "*/order/", "site-?"} {
		for _, origins := range [][]string{nil, {"hq"}, {"site-*"}, {"s*", "hq"}, {"site-12*"}} {
			for _, replayed := range []string{"", "site-1"} {
				filter := api.Filter{StreamPrefix: prefix, Origins: origins}
				covering := filter.ListCoveringPrefixes(replayed)
				for _, stream := range streams {
					realm, _ := api.SplitStream(stream)
					resolved := filter.ResolveFor(realm)
					isSelected := (replayed == "" || replayed == realm) && filter.SelectsRealm(realm) && resolved.Matches(&api.Event{Stream: stream})
					isCovered := slices.ContainsFunc(covering, func(covered string) bool { return strings.HasPrefix(stream, covered) })
					require.True(t, isCovered || !isSelected, "%+v in %q: %q lacks %s", filter, replayed, covering, stream)
				}
			}
		}
	}
	filter := api.Filter{StreamPrefix: "site-*/stock/", Origins: []string{"site-1", "site-2"}}
	require.Equal(t, []string{"site-1/stock/", "site-2/stock/"}, filter.ListCoveringPrefixes(""))
}
