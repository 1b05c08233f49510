package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/internal/bench/load"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/test/harness"
)

// listDrivers returns the gRPC and HTTP interfaces of a node.
func (f realmFixture) listDrivers(nodeName string) []load.Driver {
	return []load.Driver{load.NewStoreDriver(f.NewNodeClient(nodeName)), resumingDriver{load.NewHTTPDriver([]string{f.Node(nodeName).URL("")}, login.Credentials{})}}
}

// resumingDriver reconnects its subscriptions as an EventSource does.
type resumingDriver struct{ load.Driver }

func (d resumingDriver) ReadEvents(ctx context.Context, request api.ReadEventsRequest) iter.Seq2[api.Event, error] {
	return resumeSubscription(func() iter.Seq2[api.Event, error] { return d.Driver.ReadEvents(ctx, request) }, func(last api.Event) { request.After = last.Cursor })
}

func (d resumingDriver) ReadStream(ctx context.Context, request api.ReadStreamRequest) iter.Seq2[api.Event, error] {
	return resumeSubscription(func() iter.Seq2[api.Event, error] { return d.Driver.ReadStream(ctx, request) }, func(last api.Event) { request.From = new(last.Version + 1) })
}

// resumeSubscription calls open again after the documented ends of an HTTP subscription: a transient
// error, and data that its reader left unread for 5 minutes. It passes on any other end.
func resumeSubscription(open func() iter.Seq2[api.Event, error], advance func(api.Event)) iter.Seq2[api.Event, error] {
	return func(yield func(api.Event, error) bool) {
		for isResuming := true; isResuming; {
			var longestStall time.Duration
			isResuming = false
			for event, err := range open() {
				isResuming = api.IsTransient(err) || longestStall >= 5*time.Minute && errors.Is(err, io.ErrUnexpectedEOF)
				start := time.Now()
				if isResuming {
					break
				} else if !yield(event, err) {
					return
				}
				longestStall = max(longestStall, time.Since(start))
				advance(event)
			}
		}
	}
}

// subscribe returns a function that blocks until the next event. The first call opens the subscription.
func subscribe[Request any](t *testing.T, read func(context.Context, Request) iter.Seq2[api.Event, error], request Request) (receiveEvent func() api.Event) {
	ctx, cancel := context.WithCancel(t.Context())
	next, stop := iter.Pull2(read(ctx, request))
	t.Cleanup(stop)
	t.Cleanup(cancel)
	return func() api.Event {
		defer time.AfterFunc(harness.Timeout, cancel).Stop()
		event, err, isOpen := next()
		require.True(t, isOpen)
		require.NoError(t, err)
		return event
	}
}

func TestSubscriptionThatRacesTheCreationOfItsStreamReceivesVersionZero(t *testing.T) {
	realm := startRealm(t, harness.Options{})
	for _, name := range realm.ListNodeNames(fleet.HQ) {
		for round, driver := range slices.Repeat(realm.listDrivers(name), 20) {
			stream := fmt.Sprintf("hq/%s-%d", name, round)
			outcome := startAppend(t.Context(), realm.store, newAppendOfIDs(stream, api.NoStream, "a", "b"))
			first := subscribe(t, driver.ReadStream, api.ReadStreamRequest{Stream: stream, Wait: true})()
			require.NoError(t, (<-outcome).err)
			require.Equal(t, "a", first.ID)
			require.Zero(t, first.Version)
		}
	}
}

func TestSubscriptionResumesOnALaggingNodeWithoutAGapOrRepeat(t *testing.T) {
	realm := startRealm(t, harness.Options{})
	lagging := realm.ListFollowers(fleet.HQ)[0].Name
	require.NoError(t, realm.Realm(fleet.HQ).SetPeerLinks(lagging, linkproxy.Settings{RTTMilliseconds: 500}))
	for index, driver := range slices.Repeat(realm.listDrivers(lagging), 2) {
		stream := fmt.Sprintf("hq/orders-%d", index)
		seen := realm.requireAppend(newAppendOfIDs(stream, api.NoStream, "a", "b"))
		outcome := startAppend(t.Context(), realm.store, newAppendOfIDs(stream, seen.LastVersion, "c", "d"))
		receiveEvent := subscribe(t, driver.ReadEvents, api.ReadEventsRequest{After: api.Cursor(seen.Position), Wait: true})
		if index >= 2 {
			receiveEvent = subscribe(t, driver.ReadStream, api.ReadStreamRequest{Stream: stream, From: new(seen.LastVersion + 1), Wait: true})
		}
		require.Equal(t, []string{"c", "d"}, []string{receiveEvent().ID, receiveEvent().ID})
		require.NoError(t, (<-outcome).err)
		realm.requireAppend(newAppendOfIDs(stream, api.AnyVersion, "e"))
		require.Equal(t, "e", receiveEvent().ID)
	}
}

// fetchLiveHeapMebibytes returns the size of a node's heap after a garbage collection.
func fetchLiveHeapMebibytes(t *testing.T, node *fleet.Node) int {
	response, err := http.Get(node.URL("/debug/pprof/heap?gc=1&debug=1"))
	require.NoError(t, err)
	defer response.Body.Close()
	profile, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	byteCount, err := strconv.Atoi(string(regexp.MustCompile(`# HeapAlloc = (\d+)`).FindSubmatch(profile)[1]))
	require.NoError(t, err)
	return byteCount >> 20
}

func TestStalledSubscribersCostBoundedMemoryAndResumeWithoutAGap(t *testing.T) {
	t.Parallel()
	const burstMebibytes = 800
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1}})
	realm := realmFixture{Fleet: local, t: t, store: local.NewClient(fleet.HQ)}
	var subscribers []func() api.Event
	for _, driver := range realm.listDrivers("hq-1") {
		subscribers = append(subscribers,
			subscribe(t, driver.ReadEvents, api.ReadEventsRequest{After: 1, Wait: true}),
			subscribe(t, driver.ReadStream, api.ReadStreamRequest{Stream: "hq/filler", Wait: true}))
	}
	realm.appendMebibytes(1)
	for _, receiveEvent := range subscribers {
		require.Zero(t, receiveEvent().Version)
	}

	realm.appendMebibytes(burstMebibytes)
	heapMebibytes := fetchLiveHeapMebibytes(t, local.Node("hq-1"))
	t.Logf("live heap after the burst: %d MiB", heapMebibytes)
	require.Less(t, heapMebibytes, burstMebibytes/2)
	for version := range api.Version(burstMebibytes) {
		for _, receiveEvent := range subscribers {
			require.Equal(t, version+1, receiveEvent().Version)
		}
	}
}

func TestFilteredReplayResumesFromEveryCursorWithoutMissingAnEvent(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 3}})
	writers := []*recordingWriter{newRecordingWriter(t, local, fleet.HQ), newRecordingWriter(t, local, "site-01")}
	for round, writer := range slices.Repeat(writers, 8) {
		writer.appendEvents(round * 97)
		_, err := appendUntilAnswered(t.Context(), writer.store,
			newAppendOfIDs(writer.realm+"/alarm/frost", api.AnyVersion, fmt.Sprint("a", round), fmt.Sprint("b", round)),
			newNumberedAppend(writer.realm+"/alarm/heat", round), newNumberedAppend(writer.realm+"/alarms", round))
		require.NoError(t, err)
		local.WaitForMirror(fleet.HQ, writer.realm)
	}
	nodes := []api.Store{local.NewNodeClient("hq-1"), local.NewNodeClient("hq-2"), local.NewNodeClient("hq-3")}
	for _, request := range []api.ReadEventsRequest{
		{Filter: api.Filter{Types: []string{"Noted", "Numbered"}}},
		{Filter: api.Filter{StreamPrefix: "site-01/alarm/"}},
		{Realm: "site-01", Filter: api.Filter{StreamPrefix: "site-01/alarm", Types: []string{"Numbered"}}},
		{Realm: fleet.HQ, Filter: api.Filter{Types: []string{"Noted"}}},
	} {
		unfiltered := replayOnNode(t, local, "hq-1", api.ReadEventsRequest{Realm: request.Realm})
		matching := slices.DeleteFunc(unfiltered, func(event api.Event) bool {
			return !strings.HasPrefix(event.Stream, request.Filter.StreamPrefix) || request.Filter.Types != nil && !slices.Contains(request.Filter.Types, event.Type)
		})
		require.NotEmpty(t, matching)
		for request.Limit = 1; request.Limit <= 3; request.Limit++ {
			requireResumableReplay(t, nodes, request, matching)
		}
	}
}

// requireResumableReplay reads each page on the next of nodes, and the whole rest from the cursor of every page and event.
func requireResumableReplay(t *testing.T, nodes []api.Store, request api.ReadEventsRequest, remaining []api.Event) {
	requireRest := func(store api.Store, cursor api.Cursor) {
		rest := []api.Event{}
		for event, err := range api.ReplayEvents(t.Context(), store, api.ReadEventsRequest{Realm: request.Realm, Filter: request.Filter, After: cursor}) {
			require.NoError(t, err)
			rest = append(rest, event)
		}
		require.Equal(t, remaining, rest, "request %+v, resumed after %d", request, cursor)
	}
	for pageIndex, isAtEnd := 0, false; !isAtEnd; pageIndex++ {
		page, nextNode := requireAnswer(t, nodes[pageIndex%len(nodes)].ReadEvents, request), nodes[(pageIndex+1)%len(nodes)]
		for _, event := range page.Events {
			require.Equal(t, remaining[0], event)
			remaining = remaining[1:]
			requireRest(nextNode, event.Cursor)
		}
		requireRest(nextNode, page.Cursor)
		request.After, isAtEnd = page.Cursor, page.End
	}
	require.Empty(t, remaining)
}
