package machinetest

import (
	"context"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/replay"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// Source is a view as a replay.Source that plans a backlog of any length.
type Source struct {
	View          *machine.View
	MaxPlanEvents uint64
	Grants        replay.Grants
}

// PlanReplay implements replay.Source.
func (s Source) PlanReplay(_ context.Context, request replay.PlanRequest) (replay.Plan, error) {
	request.MinEvents, request.MaxEvents, request.Grants = 0, s.MaxPlanEvents, s.Grants
	return s.View.PlanReplay(request)
}

// FetchGroup implements replay.Source.
func (s Source) FetchGroup(_ context.Context, request replay.FetchRequest) (replay.Group, error) {
	request.Grants = s.Grants
	return s.View.FetchGroup(request, nil)
}

// RequirePlannedReplay requires that the planned pages of a forward request have the granted events of expected,
// and the tokens of ordinary pages. It reads an ordinary page of one event wherever source has no plan, and returns their count.
func RequirePlannedReplay(t require.TestingT, source Source, request api.ReadEventsRequest, expected []api.Event) (ordinaryPageCount int) {
	isDenied := func(event api.Event) bool { return !source.Grants.AllowsAll(event.Stream) }
	expected = slices.DeleteFunc(slices.Clone(expected), isDenied)
	takePage := func(page api.EventPage) {
		require.LessOrEqual(t, len(page.Events), len(expected))
		if len(page.Events) > 0 {
			require.Equal(t, expected[:len(page.Events)], page.Events)
		}
		expected = expected[len(page.Events):]
		request.Advance(page)
	}
	for isEnd := request.Backward; !isEnd; ordinaryPageCount++ {
		single := request
		single.Limit = 1
		page, err := source.View.ReadEvents(single)
		require.NoError(t, err)
		page.Events, isEnd = slices.DeleteFunc(page.Events, isDenied), page.End
		takePage(page)
		for page := range replay.ReadPlannedPages(context.Background(), source, request) {
			require.True(t, request.Limit == 0 || len(page.Events) <= request.Limit)
			if source.Grants == nil {
				requireOrdinaryPoints(t, source.View, request, page)
			}
			takePage(page)
		}
	}
	require.True(t, request.Backward || len(expected) == 0, "%d events are missing", len(expected))
	return ordinaryPageCount
}

// requireOrdinaryPoints compares the token of planned, which follows request, with that of ordinary pages with the same events.
func requireOrdinaryPoints(t require.TestingT, view *machine.View, request api.ReadEventsRequest, planned api.EventPage) {
	for request.Limit = len(planned.Events); request.Limit > 0; {
		page, err := view.ReadEvents(request)
		require.NoError(t, err)
		request.Advance(page)
		request.Limit -= len(page.Events)
	}
	expected, err := history.DecodeToken(request.Token)
	require.NoError(t, err)
	expected.History, expected.Cursor = planned.History, planned.Cursor
	require.Equal(t, expected.Encode(), planned.Token)
}
