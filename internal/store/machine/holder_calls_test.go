package machine_test

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/placement"
	"github.com/kolvana/realmlog/internal/replay"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

const (
	spreadSiteCount = 40
	// outsideNode stores no mirror.
	outsideNode = "z"
)

var storageNodes = []string{"a", "b", "c", "d", "e"}

// spreadRealm mirrors sites on different copysets of storageNodes.
type spreadRealm struct {
	t         *testing.T
	sites     []*machinetest.Node
	nodes     map[string]*machinetest.Node
	deadNodes []string
	callCount atomic.Int64
	// responseBytes is the sum of the responses to all calls.
	responseBytes atomic.Int64
}

func newSpreadRealm(t *testing.T) *spreadRealm {
	r := &spreadRealm{t: t, nodes: map[string]*machinetest.Node{}}
	for _, name := range append(slices.Clone(storageNodes), outsideNode) {
		r.nodes[name] = machinetest.Open(t, machine.Config{Realm: "hq", Node: name, CallPeers: r.callPeers})
	}
	for index := range spreadSiteCount {
		r.sites = append(r.sites, machinetest.NewRealm(t, fmt.Sprint("site-", index), 0))
	}
	r.moveSites(0)
	r.advanceSites(1)
	return r
}

func (r *spreadRealm) callPeers(nodes placement.Copyset, request []byte) (_ []byte, failures error) {
	r.callCount.Add(1)
	for _, name := range nodes {
		if slices.Contains(r.deadNodes, name) {
			failures = errors.Join(failures, errors.New("the peer does not answer"))
			continue
		}
		response, err := r.nodes[name].ServeSegmentRequest(request)
		if err == nil {
			r.responseBytes.Add(int64(len(response)))
			return response, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

func (r *spreadRealm) commit(command []byte) {
	for _, node := range r.nodes {
		node.Commit(command)
		for _, site := range r.sites {
			_, _, err := node.ReconcileMirror(site.Realm)
			require.NoError(r.t, err)
		}
	}
}

// moveSites gives each site one of 20 copysets, which shift rotates.
func (r *spreadRealm) moveSites(shift int) {
	view := r.nodes[outsideNode].View()
	var changes []machine.CopysetChange
	for index, site := range r.sites {
		origin, _ := view.Origin(site.Realm)
		change := machine.CopysetChange{Origin: site.Realm, Epoch: origin.Placement.Epoch}
		for rank := range placement.CopyCount {
			change.Nodes = append(change.Nodes, storageNodes[(index+shift+rank*(1+index/len(storageNodes)%4))%len(storageNodes)])
		}
		changes = append(changes, change)
	}
	command, err := view.PlanCopysetChanges(changes)
	require.NoError(r.t, err)
	r.commit(command)
}

func (r *spreadRealm) advanceSites(eventCount int) {
	var watermarks []machine.Watermark
	for _, site := range r.sites {
		site.AppendEvents("live", eventCount)
		origin, _ := r.nodes[outsideNode].View().Origin(site.Realm)
		for _, name := range origin.Placement.Target().Nodes {
			log, _, err := r.nodes[name].ReconcileMirror(site.Realm)
			require.NoError(r.t, err)
			require.NoError(r.t, machinetest.CopyLog(site.OwnLog().EventLog(), log, site.OwnLog().End()))
		}
		watermark := site.NewWatermark(origin, site.OwnLog().End())
		watermark.Epoch = origin.Placement.Epoch
		watermarks = append(watermarks, watermark)
	}
	r.commit(machine.EncodeWatermarks(watermarks))
}

// readStart returns a request for the events after the present head.
func (r *spreadRealm) readStart() api.ReadEventsRequest {
	request := api.ReadEventsRequest{After: r.nodes["a"].View().Cursor(), Limit: api.MaxPageEvents, TokenFormat: api.TokenCompact}
	page, err := r.nodes["a"].View().ReadEvents(request)
	require.NoError(r.t, err)
	request.Advance(page)
	return request
}

func TestCallsOfALivePageFollowTheNodesAndNotTheOrigins(t *testing.T) {
	for _, deadNodes := range [][]string{nil, {"b"}, {"a", "b"}} {
		r := newSpreadRealm(t)
		start := r.readStart()
		r.advanceSites(7)
		expected, err := r.nodes["a"].View().ReadEvents(start)
		require.NoError(t, err)
		require.Len(t, expected.Events, 7*spreadSiteCount)

		r.deadNodes = deadNodes
		r.callCount.Store(0)
		page, err := r.nodes[outsideNode].View().ReadEvents(start)
		require.NoError(t, err)
		require.Equal(t, expected, page)
		// One series of calls loads the lineages, and one the events. Each dead node can add a round.
		require.LessOrEqual(t, int(r.callCount.Load()), 2*len(storageNodes)*(1+len(deadNodes)), "dead nodes %v", deadNodes)
	}
}

func TestPlanTakesOneCallPerNodeAndContinuesWhereMirrorsHaveMoved(t *testing.T) {
	r := newSpreadRealm(t)
	start := r.readStart()
	r.advanceSites(600)
	r.callCount.Store(0)
	plan, err := r.nodes[outsideNode].View().PlanReplay(replay.PlanRequest{Replay: start})
	require.NoError(t, err)
	require.Len(t, plan.Logs, spreadSiteCount)
	require.EqualValues(t, len(storageNodes), r.callCount.Load())

	r.moveSites(1)
	r.advanceSites(20)
	view := r.nodes[outsideNode].View()
	plan, err = view.PlanReplay(replay.PlanRequest{Replay: start})
	require.NoError(t, err)
	require.Equal(t, view.Cursor(), plan.Cursor)
	require.Equal(t, []string{"a", "b", "c"}, plan.Logs[0].Nodes)
	require.Equal(t, []replay.Holders{{First: 513, Nodes: []string{"b", "c", "d"}}}, plan.Logs[0].LaterHolders)

	expected := machinetest.Replay(t, r.nodes["a"].View().ReadEvents, start)
	r.deadNodes = []string{"b", "c"}
	for _, name := range []string{"a", outsideNode} {
		var events []api.Event
		for page := range replay.ReadPlannedPages(t.Context(), machinetest.Source{View: r.nodes[name].View(), MaxPlanEvents: 5000}, start) {
			events = append(events, page.Events...)
		}
		require.Equal(t, expected, events, "node %s", name)
	}
}

func TestFurtherGroupsEndBeforeARangeThatFails(t *testing.T) {
	hq, _ := newInterleavedRealm(t)
	request := newFetchRequest(hq, 10, 20)
	request.Further = []replay.FetchRequest{newFetchRequest(hq, 600, 610), newFetchRequest(hq, 30, 1<<30), newFetchRequest(hq, 30, 40)}
	group, err := hq.View().FetchGroup(request, nil)
	require.NoError(t, err)
	require.Len(t, group.Further, 1)
	require.EqualValues(t, 1024, group.Further[0].Last)
	require.Equal(t, request.History, group.Further[0].History)

	request.Further = slices.Repeat(request.Further[:1], replay.MaxFurtherRanges+1)
	require.Equal(t, api.CodeInvalidArgument, api.CodeOf(machine.ValidateFetchRequest(&request)))
	request.Further = slices.Repeat([]replay.FetchRequest{newFetchRequest(hq, 1, 10_000)}, replay.MaxFurtherRanges)
	group, err = hq.View().FetchGroup(request, nil)
	require.NoError(t, err)
	require.Less(t, len(group.Further), len(request.Further))
	require.LessOrEqual(t, group.CountBytes(), replay.MaxGroupBytes)
}
