package machine_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

// mirrorSites returns headquarters with two events of each of siteCount sites.
func mirrorSites(t testing.TB, siteCount int) *machinetest.Node {
	hq := machinetest.NewRealm(t, ownRealm, 1)
	for index := range siteCount {
		hq.Mirror(machinetest.NewRealm(t, fmt.Sprintf("site-%04d", index), 1), 2)
	}
	return hq
}

func TestAutoTokenBecomesCompactBeyondItsLimit(t *testing.T) {
	view := mirrorSites(t, api.MaxAutoTokenOrigins+20).View()
	auto, full := api.ReadEventsRequest{Limit: 50, TokenFormat: api.TokenAuto}, api.ReadEventsRequest{Limit: 50}
	for hasMore := true; hasMore; {
		expected, err := view.ReadEvents(full)
		require.NoError(t, err)
		page, err := view.ReadEvents(auto)
		require.NoError(t, err)
		require.Equal(t, expected.Events, page.Events)
		token, err := history.DecodeToken(expected.Token)
		require.NoError(t, err)
		if len(token.Points) <= api.MaxAutoTokenOrigins {
			require.Equal(t, expected.Token, page.Token)
		} else {
			require.Less(t, len(page.Token), 40)
		}
		auto.Advance(page)
		hasMore = full.Advance(expected)
	}
	for name, request := range map[string]api.ReadEventsRequest{
		"expanded":        {Token: auto.Token},
		"long full token": {Token: full.Token, TokenFormat: api.TokenAuto},
	} {
		page, err := view.ReadEvents(request)
		require.NoError(t, err, name)
		require.Equal(t, full.Token, page.Token, name)
	}
	_, err := view.ReadEvents(api.ReadEventsRequest{Realm: "site-0000", Token: auto.Token})
	require.ErrorContains(t, err, "resumes only the merged order")
	_, err = view.ReadEvents(api.ReadEventsRequest{TokenFormat: "short"})
	require.Equal(t, api.CodeInvalidArgument, api.CodeOf(err))
}

func BenchmarkMergedPageOf3000Origins(b *testing.B) {
	hq := mirrorSites(b, 3000)
	for _, tokenFormat := range []api.TokenFormat{api.TokenFull, api.TokenCompact} {
		// The pages are the last 200 events and the empty one after them.
		for _, eventCount := range []api.Cursor{200, 0} {
			b.Run(fmt.Sprintf("%s/events=%d", tokenFormat, eventCount), func(b *testing.B) {
				request := api.ReadEventsRequest{Stale: true, After: hq.View().Cursor() - eventCount - 1, Limit: 1, TokenFormat: tokenFormat}
				start, err := hq.View().ReadEvents(request)
				require.NoError(b, err)
				request.Advance(start)
				request.Limit = 0
				b.ReportAllocs()
				for b.Loop() {
					page, err := hq.View().ReadEvents(request)
					require.NoError(b, err)
					require.Len(b, page.Events, int(eventCount))
				}
				b.ReportMetric(float64(len(start.Token)), "token-bytes")
			})
		}
	}
}
