package e2e

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/test/harness"
)

// requireLatest compares the pages of request on a node with the replays of origins, which must not grow under its prefix.
func (f restoreFleet) requireLatest(nodeName string, request api.ReadLatestRequest, origins ...string) (expected []api.Event) {
	f.t.Helper()
	lastEvents := map[string]api.Event{}
	for _, origin := range origins {
		filter := (&api.Filter{StreamPrefix: request.StreamPrefix}).ResolveFor(origin)
		for _, stored := range f.replay(nodeName, origin) {
			if stored.Cursor = 0; filter.Matches(&stored) && stored.Stream > request.After {
				lastEvents[stored.Stream] = stored
			}
		}
	}
	for _, stream := range slices.Sorted(maps.Keys(lastEvents)) {
		expected = append(expected, lastEvents[stream])
	}
	require.NotEmpty(f.t, expected)
	var actual []api.Event
	for page, err := range api.ReadLatestPages(f.t.Context(), f.NewNodeClient(nodeName), request) {
		require.NoError(f.t, err)
		actual = append(actual, page.Events...)
	}
	require.Equal(f.t, expected, actual, "node %s, request %+v", nodeName, request)
	return expected
}

// appendRound appends an event to each of the first streamCount streams of prefix.
func (f restoreFleet) appendRound(prefix string, streamCount, round int) {
	var parts []api.StreamAppend
	for index := range streamCount {
		parts = append(parts, newNumberedAppend(fmt.Sprint(prefix, index), round))
	}
	realm, _ := api.SplitStream(prefix)
	_, err := appendUntilAnswered(f.t.Context(), f.NewClient(realm), parts...)
	require.NoError(f.t, err)
}

func TestLatestEventsSpanRealmsAndPlacedMirrorsThroughEveryInterface(t *testing.T) {
	t.Parallel()
	f := restoreFleet{t: t, Fleet: harness.Start(t, harness.Options{
		Shape: harness.Shape{Sites: 2, Nodes: 1, HQNodes: 4}, ConfigureNode: placeEveryMirror, HQExports: []string{"hq/gauge/1"},
	})}
	f.appendRound("site-01/gauge/", 60, 0)
	holders, others := f.findCopyset(newRecordingWriter(t, f.Fleet, placedSite))
	for round, realm := range []string{"site-01", "site-02", "hq", "site-01"} {
		f.appendRound(realm+"/gauge/", 40-10*round, 1+round)
	}
	f.WaitForMirror("hq", "site-01")
	f.WaitForMirror("hq", "site-02")
	f.WaitForMirror("site-01", "hq")

	var all []api.Event
	for _, name := range []string{holders[0], others[0]} {
		for _, limit := range []int{7, 20, 0} {
			all = f.requireLatest(name, api.ReadLatestRequest{StreamPrefix: "*/gauge/", Limit: limit}, "hq", "site-01", "site-02")
		}
		f.requireLatest(name, api.ReadLatestRequest{StreamPrefix: "site-*/gauge/1", After: "site-01/gauge/15"}, "site-01", "site-02")
	}
	require.Len(t, f.requireLatest("site-01-1", api.ReadLatestRequest{StreamPrefix: "hq/gauge/"}, "hq"), 11, "only the exported streams")
	for prefix, expected := range map[string]api.Code{"hq/secret/": api.CodePermissionDenied, "absent/": api.CodeUnknownRealm, "[/a": api.CodeInvalidArgument} {
		_, err := f.NewClient("site-01").ReadLatest(t.Context(), api.ReadLatestRequest{StreamPrefix: prefix})
		require.Equal(t, expected, api.CodeOf(err), prefix)
	}

	lines := strings.Split(strings.TrimSpace(f.requireSuccess("hq", "latest", "*/gauge/")), "\n")
	require.Len(t, lines, len(all))
	require.Contains(t, lines[len(all)-1], all[len(all)-1].Stream+"@0")
	var answer struct {
		Events []struct{ Stream, ID string }
		End    bool
	}
	url := f.Node("hq-1").URL("/v1/latest?stream_prefix=site-*/gauge/&after=site-01/gauge/9&limit=1")
	require.NoError(t, fleet.CallJSON(t.Context(), http.DefaultClient, http.MethodGet, url, nil, &answer))
	require.Equal(t, "{Events:[{Stream:site-02/gauge/0 ID:2}] End:false}", fmt.Sprintf("%+v", answer))
}

func TestLatestEventsIncludeArchivedAndDeletedOnes(t *testing.T) {
	t.Parallel()
	f := archiveFleet{restoreFleet: restoreFleet{t: t, Fleet: harness.Start(t, harness.Options{
		Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}, ArchiveURL: "file://" + t.TempDir(), RetentionBytes: store.MinRetentionBytes,
		ConfigureNode: func(config *node.Config) {
			if config.Archive.URL != "" {
				config.Archive.Interval = time.Second
			}
		},
	})}}
	f.appendRound("site-01/gauge/", 30, 0)
	f.appendRound("site-01/gauge/", 20, 1)
	end := f.FetchStatus("site-01-1").Position
	f.deleteCurrentEvents(placedSite)
	harness.WaitUntil(t, func(context.Context) error {
		if stored := findStoredLog(f.FetchStatus("hq-1"), placedSite); stored.FirstLocalPosition <= end {
			return fmt.Errorf("headquarters still has position %d: %+v", end, stored)
		}
		return nil
	})
	f.appendRound("site-01/gauge/", 10, 2)
	f.WaitForMirror("hq", placedSite)
	for _, name := range []string{"hq-1", "site-01-1"} {
		require.Len(t, f.requireLatest(name, api.ReadLatestRequest{StreamPrefix: "site-01/gauge/", Limit: 12}, placedSite), 30)
	}
}
