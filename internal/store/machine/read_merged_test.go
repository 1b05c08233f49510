package machine_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

// advanceSitesWithPayloads commits eventCount incompressible events of each site, interleaved one by one.
func (r *spreadRealm) advanceSitesWithPayloads(eventCount, eventBytes int) {
	for index := range eventCount {
		for _, site := range r.sites {
			appends := machinetest.NewAppend(site.Realm+"/camera", fmt.Sprint("frame-", index))
			added := &appends[0].Events[0]
			added.Type, added.Data, added.Binary = "Frame", make([]byte, eventBytes), true
			_, _ = rand.Read(added.Data)
			require.NoError(r.t, site.Commit(machine.EncodeAppend(appends))[0].Err)
		}
		r.advanceSites(0)
	}
}

func TestMergedPageFetchesAFewPagesWhateverTheCountOfOrigins(t *testing.T) {
	const eventBytes, pageBytes = 260 << 10, 1 << 20
	for _, isBackward := range []bool{false, true} {
		r := newSpreadRealm(t)
		request := r.readStart()
		r.advanceSitesWithPayloads(1, eventBytes)
		if isBackward {
			request = api.ReadEventsRequest{Backward: true}
		}
		r.responseBytes.Store(0)
		page, err := r.nodes[outsideNode].View().ReadEventsWithin(request, pageBytes)
		require.NoError(t, err)
		require.Len(t, page.Events, 4)
		// The page, the chunks that are read ahead, and those that were in progress at that limit.
		require.Less(t, int(r.responseBytes.Load()), (4+6+8+1)*eventBytes, "backward=%t", isBackward)
	}
}

func TestMergedPagesOmitNoEventOfADiscardedChunk(t *testing.T) {
	// A chunk with the only match of its origin also ends the scan.
	for _, eventCount := range []int{1, 3} {
		requireEqualPagedReplays(t, eventCount)
	}
}

func requireEqualPagedReplays(t *testing.T, eventCount int) {
	const eventBytes = 1000
	r := newSpreadRealm(t)
	r.advanceSitesWithPayloads(eventCount, eventBytes)
	r.advanceSites(1)
	for _, request := range []api.ReadEventsRequest{{}, {Backward: true}, {Filter: api.Filter{Types: []string{"Frame"}}}, {Filter: api.Filter{Types: []string{"Frame"}}, Backward: true}} {
		expected := r.nodes["a"].Replay(request)
		require.Len(t, slices.DeleteFunc(slices.Clone(expected), func(event api.Event) bool { return event.Type != "Frame" }), eventCount*spreadSiteCount)
		for _, node := range []string{"a", outsideNode} {
			readPage := func(request api.ReadEventsRequest) (api.EventPage, error) {
				return r.nodes[node].View().ReadEventsWithin(request, 5*eventBytes)
			}
			require.Equal(t, expected, machinetest.Replay(t, readPage, request), "node %s, %+v", node, request)
		}
	}
}
