package e2e

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/test/harness"
)

type longReplayFixture struct {
	*harness.Fleet
	t *testing.T
}

func startLongReplayFleet(t *testing.T, options harness.Options) longReplayFixture {
	t.Parallel()
	return longReplayFixture{harness.Start(t, options), t}
}

// appendThousands appends events of which 1 in 20 is in REALM/inventory/.
func (f longReplayFixture) appendThousands(count int, realms ...string) {
	stores := map[string]api.Store{}
	for _, realm := range realms {
		stores[realm] = f.NewClient(realm)
	}
	for _, realm := range slices.Repeat(realms, count) {
		appends := make([]api.StreamAppend, 100)
		for index := range appends {
			appends[index] = api.StreamAppend{Stream: fmt.Sprint(realm, "/sensor/", index), ExpectedVersion: api.AnyVersion}
			if index%20 == 0 {
				appends[index].Stream = fmt.Sprint(realm, "/inventory/", index)
			}
			for range 10 {
				appends[index].Events = append(appends[index].Events, api.NewEvent{ID: uuid.NewString(), Type: "Reading", Data: fmt.Appendf(nil, "%q", uuid.NewString())})
			}
		}
		_, err := appendUntilAnswered(f.t.Context(), stores[realm], appends...)
		require.NoError(f.t, err)
	}
}

// readSinglePages replays without blocks, because each call returns an ordinary page.
func (f longReplayFixture) readSinglePages(store api.Store, request api.ReadEventsRequest) (events []api.Event) {
	request.Limit = api.MaxPageEvents
	for {
		page := requireAnswer(f.t, store.ReadEvents, request)
		events = append(events, page.Events...)
		if !request.Advance(page) {
			return events
		}
	}
}

// requireReplay calls afterPage, unless it is nil, with the count of events so far.
func (f longReplayFixture) requireReplay(store api.Store, request api.ReadEventsRequest, expected []api.Event, afterPage func(eventCount int)) {
	eventCount := 0
	for page, err := range api.ReplayPages(f.t.Context(), store, request) {
		require.NoError(f.t, err)
		require.LessOrEqual(f.t, eventCount+len(page.Events), len(expected))
		for _, event := range page.Events {
			if expected[eventCount].History == 0 {
				event.History = 0 // The release reports none.
			}
			if !reflect.DeepEqual(expected[eventCount], event) {
				require.Equal(f.t, expected[eventCount], event)
			}
			eventCount++
		}
		if afterPage != nil {
			afterPage(eventCount)
		}
	}
	require.Equal(f.t, len(expected), eventCount)
}

func (f longReplayFixture) sumReplayBytes(encoding string, nodeNames ...string) float64 {
	return f.sumMetric(`realmlog_replay_bytes_total{encoding="`+encoding+`"}`, nodeNames...)
}

func (f longReplayFixture) sumMetric(series string, nodeNames ...string) (sum float64) {
	for _, name := range nodeNames {
		response, err := http.Get(f.Node(name).URL("/metrics"))
		require.NoError(f.t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(f.t, response.Body.Close())
		require.NoError(f.t, err)
		match := regexp.MustCompile(series + ` (\S+)`).FindSubmatch(body)
		require.NotNil(f.t, match)
		value, err := strconv.ParseFloat(string(match[1]), 64)
		require.NoError(f.t, err)
		sum += value
	}
	return sum
}

func selectStreams(events []api.Event, pattern string) []api.Event {
	streams := regexp.MustCompile(pattern)
	return slices.DeleteFunc(slices.Clone(events), func(event api.Event) bool { return !streams.MatchString(event.Stream) })
}

func TestLongReplayFetchesBlocksFromFollowers(t *testing.T) {
	f := startLongReplayFleet(t, harness.Options{Shape: harness.Shape{Sites: 2, Nodes: 1, HQNodes: 3}})
	store, nodes := f.NewClient("hq"), f.ListNodeNames("hq")
	f.appendThousands(12, "hq")
	f.requireReplay(store, api.ReadEventsRequest{Realm: "hq"}, f.readSinglePages(store, api.ReadEventsRequest{Realm: "hq"}), nil)
	require.Zero(t, f.sumReplayBytes("blocks", nodes...), "a short replay is one call")

	f.appendThousands(45, "site-01", "site-02")
	f.WaitForMirror("hq", "site-01")
	f.WaitForMirror("hq", "site-02")
	merged := f.readSinglePages(store, api.ReadEventsRequest{})
	var leaderBytes, totalBytes float64
	for _, selection := range []struct {
		request  api.ReadEventsRequest
		expected []api.Event
	}{
		{api.ReadEventsRequest{}, merged},
		{api.ReadEventsRequest{After: 20_001, ReuseBuffers: true, Stale: true}, merged[20_001:]},
		{api.ReadEventsRequest{Realm: "site-02"}, f.readSinglePages(store, api.ReadEventsRequest{Realm: "site-02"})},
		{api.ReadEventsRequest{Filter: api.Filter{Origins: []string{"hq", "site-02"}}}, selectStreams(merged, "^(hq|site-02)/")},
		{api.ReadEventsRequest{Filter: api.Filter{StreamPrefix: "site-*/sensor/"}}, selectStreams(merged, "^site-../sensor/")},
	} {
		// The share of the leader is defined only for a replay within one term.
		for isWithinTerm := false; !isWithinTerm; {
			leader := f.WaitForLeader("hq").Name
			before := f.FetchStatus(leader)
			initialLeaderBytes, initialBytes := f.sumReplayBytes("blocks", leader), f.sumReplayBytes("blocks", nodes...)
			f.requireReplay(store, selection.request, selection.expected, nil)
			fetchedBytes := f.sumReplayBytes("blocks", nodes...) - initialBytes
			require.Positive(t, fetchedBytes, "%+v", selection.request)
			if isWithinTerm = before.State == api.StateLeader && f.FetchStatus(leader).Term == before.Term; isWithinTerm {
				leaderBytes += f.sumReplayBytes("blocks", leader) - initialLeaderBytes
				totalBytes += fetchedBytes
			}
		}
	}
	// On a busy host, a few calls are repeated on the leader because both followers are late.
	require.Less(t, leaderBytes, totalBytes/4)

	result := f.RunCommand("hq", "replay", "--stream-prefix", "*/inventory/", "--origin", "site-*")
	require.Equal(t, len(selectStreams(merged, "^site-../inventory/")), strings.Count(result.Stdout, "\n"), result.Stderr)
}

func TestLongReplaySurvivesNodesThatDieStallOrLag(t *testing.T) {
	f := startLongReplayFleet(t, harness.Options{Shape: harness.Shape{HQNodes: 5}, ProxyPeers: true})
	lagging, store := f.ListFollowers("hq")[0], f.NewClient("hq")
	f.PartitionPeers("hq", lagging.Name)
	f.appendThousands(200, "hq")
	expected := f.readSinglePages(store, api.ReadEventsRequest{})
	followers := slices.DeleteFunc(f.ListFollowers("hq"), func(follower *fleet.Node) bool { return follower == lagging })
	faults := []func(){func() { f.Pause(followers[0].Name) }, func() { f.Kill(followers[1].Name) }}
	// Without a majority, only the replay's last page, which is linearizable, would have to wait.
	f.requireReplay(store, api.ReadEventsRequest{}, expected, func(eventCount int) {
		if eventCount == len(expected) {
			f.Resume(followers[0].Name)
		} else if len(faults) > 0 && eventCount > 6000 {
			faults[0]()
			faults = faults[1:]
		}
	})
	require.Zero(t, f.sumReplayBytes("blocks", lagging.Name))
	require.Positive(t, f.sumReplayBytes("blocks", followers[2].Name))
}

func TestSubscriptionAlternatesBetweenBlocksAndLiveEvents(t *testing.T) {
	f := startLongReplayFleet(t, harness.Options{Shape: harness.Shape{HQNodes: 1}})
	store := f.NewClient("hq")
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	var cursor, head api.Cursor
	var fetchedBytes []float64
	for event, err := range api.SubscribeEvents(ctx, store, api.ReadEventsRequest{}) {
		require.NoError(t, err)
		cursor++
		require.Equal(t, cursor, event.Cursor)
		if cursor < head {
			continue
		}
		fetchedBytes = append(fetchedBytes, f.sumReplayBytes("blocks", "hq-1"))
		if len(fetchedBytes) == 5 {
			break
		}
		// The subscriber does not read meanwhile, so the long backlogs exceed what the node can send ahead.
		f.appendThousands([]int{1, 100}[len(fetchedBytes)%2], "hq")
		head = f.FetchStatus("hq-1").Cursor
	}
	require.Len(t, slices.Compact(fetchedBytes), 3, "each long backlog is fetched as blocks, and no short one")
}

func TestLongReplayAndRealmPatternsWorkWithTheRelease(t *testing.T) {
	release := harness.FindReleaseBinary(t, format.V2)
	f := startLongReplayFleet(t, harness.Options{Shape: harness.Shape{HQNodes: 3}, Executable: release})
	f.appendThousands(40, "hq")
	store := f.NewClient("hq")
	expected := selectStreams(f.readSinglePages(store, api.ReadEventsRequest{}), "/sensor/")
	for _, name := range f.ListNodeNames("hq") {
		f.requireReplay(store, api.ReadEventsRequest{Filter: api.Filter{StreamPrefix: "*/sensor/"}}, expected, nil)
		f.requireReplay(store, api.ReadEventsRequest{Filter: api.Filter{Origins: []string{"site-*"}}}, nil, nil)
		f.ReplaceBinary(harness.BuildBinary(t), name)
		f.WaitForReady(f.ListNodeNames("hq")...)
		f.requireReplay(f.NewNodeClient(name), api.ReadEventsRequest{Filter: api.Filter{StreamPrefix: "*/sensor/"}}, expected, nil)
	}
	output, err := exec.CommandContext(t.Context(), release, "replay", "--endpoint", f.Node("hq-1").GRPCAddress, "--stream-prefix", "hq/sensor/").Output()
	require.NoError(t, err)
	require.Equal(t, len(expected), strings.Count(string(output), "\n"))
}
