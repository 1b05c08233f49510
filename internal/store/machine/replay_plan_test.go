package machine_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/replay"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

// newInterleavedRealm returns a realm whose merged order has runs that are shorter and longer than a block.
func newInterleavedRealm(t *testing.T) (hq, site *machinetest.Node) {
	hq, site = machinetest.NewRealm(t, ownRealm, 5), machinetest.NewRealm(t, "site", 12_000)
	other := machinetest.NewRealm(t, "site-2", 4000)
	for index, position := range []api.Position{3, 7, 40, 511, 513, 1024, 1030, 2500, 11_000} {
		hq.Mirror(site, position)
		hq.AppendEvents(fmt.Sprint("own", index), 1+20*index)
		hq.Mirror(other, api.Position(index+1)+position/3)
	}
	return hq, site
}

func newFetchRequest(node *machinetest.Node, first, last api.Position) replay.FetchRequest {
	page, _ := node.View().ReadEvents(api.ReadEventsRequest{Realm: "site", Limit: 1})
	return replay.FetchRequest{Log: "site", First: first, Last: last, History: page.History, Encodings: []replay.Encoding{replay.EncodingBlocks, replay.EncodingSelection}}
}

func fetchEvents(t *testing.T, node *machinetest.Node, request replay.FetchRequest) (replay.Encoding, []api.Event) {
	group, err := node.View().FetchGroup(request, nil)
	require.NoError(t, err)
	events, err := group.DecodeEvents()
	require.NoError(t, err)
	require.NotEmpty(t, events)
	return group.Encoding, events
}

func TestPlansReplayEverythingAfterTheFirstPage(t *testing.T) {
	hq, _ := newInterleavedRealm(t)
	for _, request := range []api.ReadEventsRequest{
		{}, {ReuseBuffers: true, Limit: 100}, {Realm: "site", After: 600}, {Filter: api.Filter{Origins: []string{"hq", "site-2"}}},
		{Filter: api.Filter{StreamPrefix: "site*/sensor-3"}}, {Filter: api.Filter{StreamPrefix: "*/sensor"}, ReuseBuffers: true},
	} {
		expected := machinetest.Replay(t, hq.View().ReadEvents, request)
		require.Greater(t, len(expected), 1000)
		for _, grants := range []replay.Grants{nil, {"site/sensor-3", "site/sensor-5", "site-2/"}} {
			require.Equal(t, 2, machinetest.RequirePlannedReplay(t, machinetest.Source{View: hq.View(), Grants: grants}, request, expected), "%+v", request)
		}
	}
}

func TestGroupsOfLargeEventsAreBoundedAndContinued(t *testing.T) {
	site := machinetest.NewRealm(t, "site", 5)
	for index := range 60 {
		appends := machinetest.NewAppend(fmt.Sprint("site/large-", index%2), fmt.Sprint(index))
		appends[0].Events[0].Data, appends[0].Events[0].Binary = make([]byte, 100<<10), true
		_, _ = rand.Read(appends[0].Events[0].Data)
		require.NoError(t, site.Commit(machine.EncodeAppend(appends))[0].Err)
	}
	expected := machinetest.Replay(t, site.View().ReadEvents, api.ReadEventsRequest{})
	for _, grants := range []replay.Grants{nil, {"site/large-1"}} {
		request := newFetchRequest(site, 1, site.View().Position())
		request.Grants = grants
		group, err := site.View().FetchGroup(request, nil)
		require.NoError(t, err)
		require.Less(t, len(group.Data), replay.MaxGroupBytes*3/2)
		require.Equal(t, 2, machinetest.RequirePlannedReplay(t, machinetest.Source{View: site.View(), Grants: grants}, api.ReadEventsRequest{ReuseBuffers: true}, expected))
	}
}

func TestGroupHasNothingBeyondTheGrantsOrTheWatermark(t *testing.T) {
	hq, site := newInterleavedRealm(t)
	hq.Receive(site, 12_000)
	request := newFetchRequest(hq, 9000, 11_000)
	encoding, events := fetchEvents(t, hq, request)
	require.Equal(t, replay.EncodingBlocks, encoding)
	require.EqualValues(t, 11_000, events[len(events)-1].Position)

	request.Grants = replay.Grants{"hq/", "site/sensor-3", "site-"}
	_, events = fetchEvents(t, hq, request)
	for _, event := range events {
		require.True(t, strings.HasPrefix(event.Stream, "site/sensor-3"), event.Stream)
	}
}

func TestEncodingFollowsTheSelectivityAndTheReader(t *testing.T) {
	hq, _ := newInterleavedRealm(t)
	request := newFetchRequest(hq, 100, 9000)
	for prefix, expected := range map[string]replay.Encoding{"site/sensor-": replay.EncodingBlocks, "site/sensor-3": replay.EncodingSelection} {
		request.Filter.StreamPrefix = prefix
		encoding, _ := fetchEvents(t, hq, request)
		require.Equal(t, expected, encoding)
	}
	request.Filter, request.Encodings = api.Filter{}, []replay.Encoding{"future", replay.EncodingSelection}
	encoding, _ := fetchEvents(t, hq, request)
	require.Equal(t, replay.EncodingSelection, encoding)
	request.Encodings = request.Encodings[:1]
	require.Equal(t, api.CodeInvalidArgument, api.CodeOf(machine.ValidateFetchRequest(&request)))
}

func TestNodeRefusesWhatAnotherStateHasPlanned(t *testing.T) {
	hq, site := newInterleavedRealm(t)
	hq.Receive(site, 12_000)
	request := newFetchRequest(hq, 10_000, 11_001)
	_, err := hq.View().FetchGroup(request, nil)
	require.Equal(t, api.CodeUnavailable, api.CodeOf(err))
	request.Last, request.History = 11_000, request.History+1<<20
	_, err = hq.View().FetchGroup(request, nil)
	require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err))

	page, err := hq.View().ReadEvents(api.ReadEventsRequest{Limit: 1})
	require.NoError(t, err)
	_, err = hq.View().PlanReplay(replay.PlanRequest{Replay: api.ReadEventsRequest{Token: page.Token}, MinHead: uint64(hq.View().Cursor()) + 1})
	require.Equal(t, api.CodeUnavailable, api.CodeOf(err))
}
