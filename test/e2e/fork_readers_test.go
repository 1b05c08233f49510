package e2e

import (
	"bufio"
	"context"
	"encoding/json"
	"iter"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/test/harness"
)

const (
	forkedStream = "site-01/orders"
	// Both histories of forkedStream have forkedEventCount events, of which they share sharedEventCount.
	sharedEventCount, forkedEventCount = 3, 8
)

func (f restoreFleet) appendRange(first, count int) {
	store := f.NewClient("site-01")
	for index := range count {
		_, err := store.Append(f.t.Context(), newNumberedAppend(forkedStream, first+index))
		require.NoError(f.t, err)
	}
}

// forkSite leaves headquarters with an unresolved fork of the site.
func (f restoreFleet) forkSite() {
	path := filepath.Join(f.t.TempDir(), "site.backup")
	f.appendRange(0, sharedEventCount)
	f.requireSuccess("site-01", "backup", path)
	f.appendRange(100, forkedEventCount-sharedEventCount)
	f.WaitForMirror("hq", "site-01")
	f.replaceAllDisks("site-01")
	f.requireSuccess("site-01", "restore", path, "--yes", "--ignore-copies", "*")
	f.appendRange(200, forkedEventCount-sharedEventCount)
	f.WaitForStatus("hq-1", reportsFork)
}

// stallReader receives count events. The returned function receives the next one.
func stallReader(t *testing.T, events iter.Seq2[api.Event, error], count int) func() (api.Event, error) {
	next, stop := iter.Pull2(events)
	t.Cleanup(stop)
	receive := func() (api.Event, error) {
		event, err, isReceived := next()
		require.True(t, isReceived)
		return event, err
	}
	for range count {
		_, err := receive()
		require.NoError(t, err)
	}
	return receive
}

func TestReaderBetweenPagesContinuesAfterAResolvedForkOnlyInTheSharedPrefix(t *testing.T) {
	local := startRestoreFleet(t, 1)
	local.forkSite()
	// The wrapper hides the client's streaming methods, which read ahead.
	store := struct{ api.Store }{local.NewClient("hq")}
	var diverged, shared []func() (api.Event, error)
	for _, events := range []iter.Seq2[api.Event, error]{
		api.ReadStreamEvents(t.Context(), store, api.ReadStreamRequest{Stream: forkedStream, Limit: 1}),
		api.ReplayEvents(t.Context(), store, api.ReadEventsRequest{Realm: "site-01", Limit: 1, Filter: api.Filter{StreamPrefix: forkedStream}}),
	} {
		diverged = append(diverged, stallReader(t, events, sharedEventCount+1))
		shared = append(shared, stallReader(t, events, sharedEventCount))
	}
	diverged = append(diverged,
		stallReader(t, api.ReadStreamEvents(t.Context(), store, api.ReadStreamRequest{Stream: forkedStream, From: new(api.StreamEnd), Backward: true, Limit: 1}), 1),
		stallReader(t, api.ReplayEvents(t.Context(), store, api.ReadEventsRequest{Realm: "site-01", Backward: true, Limit: 1}), 1))

	local.requireSuccess("hq", "fork", "resolve", "site-01", "--yes")
	local.requireMirrored("hq", "site-01")
	for index, next := range diverged {
		event, err := next()
		require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err), "reader %d received event %q", index, event.ID)
		require.ErrorContains(t, err, "site-01-fork-1")
	}
	for _, next := range shared {
		event, err := next()
		require.NoError(t, err)
		require.Equal(t, newNumberedAppend(forkedStream, 200).Events[0].ID, event.ID)
	}
}

// stallAfterFirstPage receives one page. The returned function returns the error that follows it.
func stallAfterFirstPage[Page any](t *testing.T, pages iter.Seq2[Page, error]) func() error {
	next, stop := iter.Pull2(pages)
	t.Cleanup(stop)
	receive := func() error {
		_, err, _ := next()
		return err
	}
	require.NoError(t, receive())
	return receive
}

func TestSubscriptionThatReconnectsAfterAResolvedForkIsRefused(t *testing.T) {
	local := startRestoreFleet(t, 1)
	local.forkSite()
	link := linkproxy.New()
	defer link.Close()
	address, err := link.AddRoute("", local.Node("hq-1").GRPCAddress)
	require.NoError(t, err)
	store, err := client.New(client.Config{Endpoints: []string{address}, DisableDiscovery: true})
	require.NoError(t, err)
	defer store.Close()
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	head := api.Cursor(len(local.replay("hq-1", "site-01")))
	// Those that start at the head receive no event.
	subscriptions := []func() error{
		stallAfterFirstPage(t, api.ReplayPages(ctx, store, api.ReadEventsRequest{Realm: "site-01", Wait: true})),
		stallAfterFirstPage(t, api.ReplayPages(ctx, store, api.ReadEventsRequest{Realm: "site-01", Wait: true, After: head})),
		stallAfterFirstPage(t, api.ReadStreamPages(ctx, store, api.ReadStreamRequest{Stream: forkedStream, Wait: true})),
		stallAfterFirstPage(t, api.ReadStreamPages(ctx, store, api.ReadStreamRequest{Stream: forkedStream, Wait: true, From: new(api.Version(forkedEventCount))})),
	}
	local.requireSuccess("hq", "replay", "--realm", "site-01", "--consumer", "opened")
	consumer, err := client.OpenConsumer(ctx, store, "opened", api.ReadEventsRequest{Realm: "site-01", Wait: true})
	require.NoError(t, err)

	require.NoError(t, link.SetState(linkproxy.StateCut))
	local.requireSuccess("hq", "fork", "resolve", "site-01", "--yes")
	local.requireMirrored("hq", "site-01")
	require.NoError(t, link.SetSettings(linkproxy.Settings{}))
	for index, receive := range subscriptions {
		require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(receive()), "subscription %d", index)
	}
	for _, err = range consumer.ReadPages(ctx) {
		break
	}
	require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err))
	require.NoError(t, consumer.Close())
}

// readFirstSubscriptionLine returns the first line of the answer to a resumed HTTP subscription.
func (f restoreFleet) readFirstSubscriptionLine(path, lastEventID string) string {
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodGet, "http://"+f.Node("hq-1").HTTPAddress+path, nil)
	require.NoError(f.t, err)
	request.Header.Set("Accept", "text/event-stream")
	request.Header.Set("Last-Event-ID", lastEventID)
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	line, _ := bufio.NewReader(response.Body).ReadString('\n')
	return line
}

func TestHTTPAndCommandsContinueAfterAResolvedForkOnlyWithTheNewHistory(t *testing.T) {
	const replayPath, streamPath = "/v1/events?realm=site-01", "/v1/streams/" + forkedStream
	local := startRestoreFleet(t, 1)
	local.forkSite()
	type page struct {
		Events  []struct{ Position int }
		Cursor  json.Number
		History string
	}
	readPage := func(parameters string, expectedPosition int) (read page) {
		require.NoError(t, json.Unmarshal(local.callHTTP(http.StatusOK, http.MethodGet, "hq-1", replayPath+"&limit=1"+parameters, "", nil), &read))
		require.Equal(t, expectedPosition, read.Events[0].Position)
		return read
	}
	oldHistory := readPage("&after=6", 7).History
	require.Equal(t, "id: 7-"+oldHistory+"\n", local.readFirstSubscriptionLine(streamPath, "6"))
	require.Regexp(t, "^id: 7-", local.readFirstSubscriptionLine(streamPath, "6-5f3a9c1e"), "an id of format version 1")

	local.requireSuccess("hq", "fork", "resolve", "site-01", "--yes")
	local.requireMirrored("hq", "site-01")
	current := readPage("&after=6&history=current", 7)
	readPage("&after=6&history="+current.History, 7)
	readPage("&after="+current.Cursor.String(), 8)
	readPage("&after=1&history="+oldHistory, 2)
	for _, path := range []string{replayPath + "&after=6", streamPath + "?from=6"} {
		for _, parameter := range []string{"", "&history=" + oldHistory} {
			require.Contains(t, string(local.callHTTP(http.StatusConflict, http.MethodGet, "hq-1", path+parameter, "", nil)), `"archive":"site-01-fork-1"`)
		}
		local.callHTTP(http.StatusBadRequest, http.MethodGet, "hq-1", path+"&history=1", "", nil)
	}
	for _, path := range []string{replayPath, streamPath} {
		for _, lost := range []string{"6", "6-" + oldHistory} {
			require.Contains(t, local.readFirstSubscriptionLine(path, lost), api.CodeFailedPrecondition)
		}
		require.Equal(t, "id: 2-"+oldHistory+"\n", local.readFirstSubscriptionLine(path, "1"))
		require.Regexp(t, `^id: \d+-`+current.History, local.readFirstSubscriptionLine(path, "6-"+current.History))
		for _, malformed := range []string{"1-", "-6", "x-6", "1-2-3", "1:6"} {
			require.Contains(t, local.readFirstSubscriptionLine(path, malformed), api.CodeInvalidArgument)
		}
	}
	local.requireFailure("site-01-fork-1", "hq", "replay", "--realm", "site-01", "--after", "6", "--history", oldHistory)
	local.requireFailure("site-01-fork-1", "hq", "read", forkedStream, "--from", "6", "--history", oldHistory)
	local.requireSuccess("hq", "read", forkedStream, "--from", "6", "--history", current.History)
}

func TestRelayedMirrorKeepsTheSharedPrefixOfAFork(t *testing.T) {
	t.Parallel()
	local := restoreFleet{t: t, Fleet: harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 2, Nodes: 1, HQNodes: 1}, Mirrors: map[string][]string{"site-02": {"site-01"}}})}
	local.appendEvents("site-01", 100)
	path := local.createBackup("site-01")
	local.appendEvents("site-01", 10)
	local.WaitForMirror("site-02", "site-01")
	local.restoreBackup("site-01", path)
	local.waitUntilForkIsResolvable()

	// The relay starts a transfer while it has only the shared prefix, and so the old lineage.
	local.Cut("site-01")
	local.requireSuccess("hq", "fork", "resolve", "site-01", "--yes")
	local.Heal("site-01")
	local.WaitForStatus("site-02-1", reportsFork)
	resolution := requireAnswer(t, local.NewClient("site-02").ResolveFork, api.ResolveForkRequest{Realm: "site-01"})
	require.EqualValues(t, 101, resolution.SharedPosition)
}
