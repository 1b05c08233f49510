package machine_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

func TestBackwardReadDoesNotContinueOnALaggingNode(t *testing.T) {
	site, hq := machinetest.NewRealm(t, "site", 0), machinetest.NewRealm(t, ownRealm, 0)
	var lagging [][2]*machine.View
	for _, id := range []string{"a", "b", "c", "d"} {
		hq.Mirror(site, site.View().Position())
		lagging = append(lagging, [2]*machine.View{site.View(), hq.View()})
		site.Commit(machine.EncodeAppend(machinetest.NewAppend("site/log", id)))
	}
	hq.Mirror(site, site.View().Position())
	for index, current := range []*machine.View{site.View(), hq.View()} {
		stream := api.ReadStreamRequest{Stream: "site/log", Backward: true, Limit: 1, Stale: true}
		page, err := current.ReadStream(stream)
		require.NoError(t, err)
		stream.Advance(page)
		// Only the last view has the event that follows the first page.
		for eventCount, views := range lagging {
			expected := map[bool]api.Code{true: api.CodeUnavailable}[eventCount < 3]
			_, err := views[index].ReadStream(stream)
			assert.Equal(t, expected, api.CodeOf(err), "stream with %d events", eventCount)
			for _, realm := range []string{"site", ""} {
				replay := api.ReadEventsRequest{Realm: realm, Backward: true, Limit: 1, Stale: true}
				page, err := current.ReadEvents(replay)
				require.NoError(t, err)
				replay.Advance(page)
				_, err = views[index].ReadEvents(replay)
				assert.Equal(t, expected, api.CodeOf(err), "realm %q with %d events", realm, eventCount)
			}
		}
	}
}
