package machine_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

// advanceSites gives the nodes a, b and c eventCount new events of each site, and commits their watermarks.
func (r *placedRealm) advanceSites(sites []*machinetest.Node, eventCount int) {
	var watermarks []machine.Watermark
	for _, site := range sites {
		site.AppendEvents("live", eventCount)
		for _, name := range []string{"a", "b", "c"} {
			log, _, err := r.nodes[name].ReconcileMirror(site.Realm)
			require.NoError(r.t, err)
			require.NoError(r.t, machinetest.CopyLog(site.OwnLog().EventLog(), log, site.OwnLog().End()))
		}
		origin, _ := r.nodes["a"].View().Origin(site.Realm)
		watermarks = append(watermarks, site.NewWatermark(origin, site.OwnLog().End()))
	}
	r.commit(machine.EncodeWatermarks(watermarks))
}

func TestLivePageOutsideTheCopysetTakesOneRequestForAllOrigins(t *testing.T) {
	r := newPlacedRealm(t)
	var sites []*machinetest.Node
	for index := range 5 {
		site := machinetest.NewRealm(t, fmt.Sprint("site-", index), 500)
		sites = append(sites, site)
		command, err := r.nodes["a"].View().PlanCopysetChanges([]machine.CopysetChange{{Origin: site.Realm, Nodes: []string{"a", "b", "c"}}})
		require.NoError(t, err)
		r.commit(command)
	}
	requireSamePage := func(request api.ReadEventsRequest) (callCount int64) {
		expected, err := r.nodes["a"].View().ReadEvents(request)
		require.NoError(t, err)
		require.NotEmpty(t, expected.Events)
		r.callCount.Store(0)
		page, err := r.nodes["d"].View().ReadEvents(request)
		require.NoError(t, err)
		require.Equal(t, expected, page, "%+v", request)
		return r.callCount.Load()
	}
	// The first range of each site starts its lineage, so its holders decline it.
	start := r.nodes["a"].View().Cursor()
	r.advanceSites(sites, 1)
	require.Greater(t, requireSamePage(api.ReadEventsRequest{After: start, Limit: 3000}), int64(len(sites)))

	for _, filter := range []api.Filter{{}, {StreamPrefix: "*/sensor-1"}, {Types: []string{"Reading"}}, {Origins: []string{"site-1", "site-3"}}} {
		start = r.nodes["a"].View().Cursor()
		r.advanceSites(sites, 7)
		r.advanceSites(sites, 7)
		require.EqualValues(t, 1, requireSamePage(api.ReadEventsRequest{After: start, Filter: filter}), "%+v", filter)
		requireSamePage(api.ReadEventsRequest{After: start, Filter: filter, Limit: 3})
	}
}

func TestStalePageEndsOnlyAtAMissingEventAfterItsStart(t *testing.T) {
	hq := machinetest.NewRealm(t, ownRealm, 1)
	missing, present := machinetest.NewRealm(t, "missing", 10), machinetest.NewRealm(t, "present", 10)
	start := hq.View().Cursor()
	hq.CommitWatermark(missing, 5)
	hq.Mirror(present, 5)
	hq.CommitWatermark(present, 8)
	for after, expectedCount := range map[api.Cursor]int{start: 0, start + 4: 0, start + 5: 5, start + 7: 3, start + 10: 0} {
		page, err := hq.View().ReadEvents(api.ReadEventsRequest{After: after, Stale: true})
		require.NoError(t, err)
		require.Len(t, page.Events, expectedCount, "after %d", after)
		require.Equal(t, after+api.Cursor(expectedCount), page.Cursor)
	}
	for limit, isEnd := range map[int]bool{4: false, 5: true, 6: true} {
		page, err := hq.View().ReadEvents(api.ReadEventsRequest{After: start + 5, Stale: true, Limit: limit})
		require.NoError(t, err)
		require.Len(t, page.Events, min(limit, 5))
		require.Equal(t, isEnd, page.End, "limit %d", limit)
	}
}
