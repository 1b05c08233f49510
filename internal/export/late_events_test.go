package export_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/replay"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// viewSource is a replay.Source that plans a replay of any length.
type viewSource struct{ view *machine.View }

func (s viewSource) PlanReplay(_ context.Context, request replay.PlanRequest) (replay.Plan, error) {
	request.MinEvents = 1
	return s.view.PlanReplay(request)
}

func (s viewSource) FetchGroup(_ context.Context, request replay.FetchRequest) (replay.Group, error) {
	return s.view.FetchGroup(request, nil)
}

func TestTimeFiltersSelectLateEventsByTheirCommitTimes(t *testing.T) {
	hq := newOrigin(t, machine.Config{})
	site := hq.newReceiver(siteConfig, "id")
	hq.electLeader("hq/public")
	for _, prefixes := range [][]string{{"hq/public"}, {"hq/public", "hq/late"}} {
		// The second round has enough late events for a fetch of stored blocks.
		for range 3 {
			hq.commitAppends(hq.newAppend("hq/public"))
			hq.appendEvents("hq/late", 100)
		}
		site.catchUp()
		hq.electLeader(prefixes...)
	}
	site.catchUp()

	for _, realm := range []string{"", "hq"} {
		request := api.ReadEventsRequest{Realm: realm, Limit: 50, Filter: api.Filter{Types: []string{"Reading"}}}
		all := site.Replay(request)
		require.Len(t, all, 2*3*101)
		bounds := []time.Time{{}, all[1].Time, all[3].Time, all[5].Time, hq.now}
		for _, request.Filter.Since = range bounds {
			for _, request.Filter.Until = range bounds {
				expected := slices.DeleteFunc(slices.Clone(all), func(stored api.Event) bool { return !request.Filter.Matches(&stored) })
				request.Backward = false
				require.Equal(t, listCursors(expected), listCursors(site.Replay(request)), "%+v", request)
				require.Equal(t, listCursors(expected), listCursors(site.replayBlocks(request)), "%+v", request)
				request.Backward = true
				slices.Reverse(expected)
				require.Equal(t, listCursors(expected), listCursors(site.Replay(request)), "%+v", request)
			}
		}
	}
}

// replayBlocks returns the result of request as a long replay does.
func (r *receiver) replayBlocks(request api.ReadEventsRequest) (events []api.Event) {
	first, err := r.View().ReadEvents(api.ReadEventsRequest{Realm: request.Realm, Limit: 1})
	require.NoError(r.origin.t, err)
	request.Token = first.Token
	for page := range replay.ReadPlannedPages(context.Background(), viewSource{r.View()}, request) {
		events = append(events, page.Events...)
	}
	return events
}

func listCursors(events []api.Event) (cursors []api.Cursor) {
	for _, stored := range events {
		cursors = append(cursors, stored.Cursor)
	}
	return cursors
}

func TestLateEventOfAStreamReadGetsItsCursorInTheMergedOrder(t *testing.T) {
	hq := newOrigin(t, machine.Config{})
	site := hq.newReceiver(siteConfig, "id")
	for _, prefixes := range [][]string{{"hq/public"}, {"hq/public", "hq/late"}} {
		hq.electLeader(prefixes...)
		for range 3 {
			hq.commitAppends(hq.newAppend("hq/late"))
		}
		site.catchUp()
	}
	page, err := site.View().ReadStream(api.ReadStreamRequest{Stream: "hq/late"})
	require.NoError(t, err)
	require.Len(t, page.Events, 6)
	require.NoError(t, site.View().AssignCursors("hq", page.Events))
	require.Equal(t, listCursors(site.Replay(api.ReadEventsRequest{Filter: api.Filter{StreamPrefix: "hq/late"}})), listCursors(page.Events))
}
