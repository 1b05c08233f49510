package orchestrator

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

// floorStore ends a backward replay's page at floor, as a site does, and refuses one that starts in the deleted prefix.
type floorStore struct {
	api.Store
	floor api.Position
}

func (s floorStore) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	if request.Backward && request.After > 0 && api.Position(request.After) <= s.floor+1 {
		return api.EventPage{}, api.Errorf(api.CodeUnavailable, "the uplink is stalled")
	}
	page, err := s.Store.ReadEvents(ctx, request)
	if request.Backward && request.Filter.Since.IsZero() && api.Position(page.Cursor) <= s.floor {
		for len(page.Events) > 0 && page.Events[len(page.Events)-1].Position <= s.floor {
			page.Events = page.Events[:len(page.Events)-1]
		}
		page.Cursor, page.End = api.Cursor(s.floor+1), false
	}
	return page, err
}

func TestListHasEveryItemAboveTheFloorAfterAStepBackOfTheClock(t *testing.T) {
	runWithSteppedClock(t, func(t *testing.T, site *testRealm, clock *steppedClock) {
		site.applyJobs(newJob("a/{n}"))
		site.startWorker("w", 1)
		clock.setOffset(year)
		site.build("site/a/deleted")
		clock.setOffset(0)
		advanceTime(time.Minute)
		floor := api.Position(site.countEvents())
		site.settings.Store = offsetStore{floorStore{clock, floor}}
		site.settings.ReadListStart = func() api.Position { return floor + 1 }
		site.restartNode()
		older, newer := site.build("site/a/1"), site.build("site/a/2")

		require.Len(t, call(t, site.ListRuns, api.BuildListRequest{}).Runs, 2)
		request := api.BuildListRequest{Limit: 1}
		for _, expected := range []string{newer.ID, older.ID} {
			list := call(t, site.ListWants, request)
			require.Len(t, list.Wants, 1)
			require.Equal(t, expected, list.Wants[0].ID)
			request.After = list.Next
		}
		require.Empty(t, request.After)
	})
}
