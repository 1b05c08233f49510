package indexedlog

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

// checkLatest pages through the last events of a random prefix, at a random limit.
func (f *fixture) checkLatest() {
	visible := f.events[:drawItem(f.random, []int{len(f.events), f.random.IntN(len(f.events) + 1)})]
	request := LatestRequest{
		Prefix: drawItem(f.random, testPrefixes), After: drawItem(f.random, []string{"", drawStream(f.random)}), Limit: api.Position(len(visible)),
		MaxEvents: drawItem(f.random, []int{3, 20, api.MaxPageEvents}), MaxBytes: drawItem(f.random, []int{300, api.MaxPageBytes}),
		ListsRemotePositions: f.random.IntN(4) > 0,
	}
	lastEvents := map[string]api.Event{}
	for _, event := range visible {
		if strings.HasPrefix(event.Stream, request.Prefix) && event.Stream > request.After {
			lastEvents[event.Stream] = event
		}
	}
	var expected, actual []api.Event
	for _, stream := range slices.Sorted(maps.Keys(lastEvents)) {
		expected = append(expected, lastEvents[stream])
	}
	for {
		page, err := f.log.ReadLatest(request)
		require.NoError(f.t, err)
		require.LessOrEqual(f.t, len(page.Events), request.MaxEvents)
		if actual = append(actual, page.Events...); page.End {
			break
		}
		request.After = page.Events[len(page.Events)-1].Stream
	}
	f.requireEvents(expected, actual, request)
}

func TestLatestEventsMatchModel(t *testing.T) {
	t.Parallel()
	for seed, memtableEvents := range []int{40, 700, 0} {
		f := newFixture(t, uint64(seed), memtableEvents)
		for range 6 {
			f.appendEvents(400)
			for range 10 {
				f.checkLatest()
			}
			f.finishMaintenance()
		}
	}
}

func TestLatestEventsOfRemoteSegmentsMatchModel(t *testing.T) {
	t.Parallel()
	origin := newFixture(t, 1, 700, disableIDs)
	origin.appendEvents(7000)
	origin.finishMaintenance()
	sparse := newFixture(t, 1, 900, disableIDs, func(f *fixture) { f.options.Locator = origin.newLocator() })
	sparse.events = origin.events
	for range 40 {
		sparse.runSparseOperation(origin)
		sparse.checkLatest()
	}
}
