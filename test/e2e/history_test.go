package e2e

import (
	"context"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/test/harness"
)

var forkedStreamFilter = api.Filter{StreamPrefix: forkedStream}

// replayIDs returns the IDs of the events up to the head, and moves request past them.
func replayIDs(t *testing.T, store api.Store, request *api.ReadEventsRequest) (ids []string, _ error) {
	for page, err := range api.ReplayPages(t.Context(), store, *request) {
		if err != nil {
			return ids, err
		}
		request.Advance(page)
		for _, event := range page.Events {
			ids = append(ids, event.ID)
		}
	}
	return ids, nil
}

func newConditionalAppend(expected api.Version, number int) api.StreamAppend {
	request := newNumberedAppend(forkedStream, number)
	request.ExpectedVersion = expected
	return request
}

func TestMergedOrderHasOneHistoryAfterAResolvedFork(t *testing.T) {
	local := startRestoreFleet(t, 1)
	local.appendBatch(0, 2)
	path := local.createBackup("site-01")
	lastAbandoned := local.appendBatch(100, 2).Position
	local.WaitForMirror("hq", "site-01")
	hq, passed := local.NewClient("hq"), api.ReadEventsRequest{Filter: forkedStreamFilter}
	ids, err := replayIDs(t, hq, &passed)
	require.NoError(t, err)
	require.Equal(t, []string{"0", "1", "100", "101"}, ids)

	local.restoreBackup("site-01", path)
	local.appendBatch(200, 3)
	local.WaitForStatus("hq-1", reportsFork)
	local.requireSuccess("hq", "fork", "resolve", "site-01", "--yes")
	for _, request := range []api.ReadEventsRequest{passed, {After: passed.After, Filter: forkedStreamFilter}} {
		_, err = replayIDs(t, hq, &request)
		assert.Regexp(t, `failed_precondition.* positions \d+ to `+strconv.Itoa(int(lastAbandoned))+` of realm "site-01".*"site-01-fork-1"`, err)
	}
	_, err = replayIDs(t, hq, &api.ReadEventsRequest{After: passed.After, Filter: api.Filter{Types: []string{"Other"}}})
	assert.NoError(t, err, "this reader has received no abandoned event")
	local.WaitForMirror("hq", "site-01")
	ids, err = replayIDs(t, hq, &api.ReadEventsRequest{Filter: forkedStreamFilter})
	require.NoError(t, err)
	require.Equal(t, []string{"0", "1", "200", "201", "202"}, ids)
}

func TestConsumerWhoseCursorWasRestoredDoesNotJoinTwoHistories(t *testing.T) {
	local := startRestoreFleet(t, 1)
	consumer := []string{"replay", "--json", "--stream-prefix", forkedStream, "--consumer=stock", "--realm=site-01"}
	remoteConsumer := []string{"replay", "--json", "--consumer=remote", "--realm=hq"}
	local.WaitForMirror("site-01", "hq")
	local.appendBatch(0, 1)
	local.requireSuccess("site-01", consumer...)
	local.requireSuccess("site-01", remoteConsumer...)
	local.WaitForMirror("hq", "site-01")
	local.Cut("site-01")
	local.appendBatch(100, 2)
	require.Contains(t, local.requireSuccess("site-01", consumer...), `"id":"101"`)

	local.replaceAllDisks("site-01")
	local.Heal("site-01")
	local.waitUntilSiteIsDisconnected()
	local.requireSuccess("site-01", "restore", local.formatMirrorFlag(), "--yes")
	local.appendBatch(200, 2)
	local.requireFailure("whether it has processed lost events", "site-01", consumer...)
	local.requireFailure("whether it has processed lost events", "site-01", append(consumer, "--history=current")...)
	require.Regexp(t, `^[^\n]*"id":"200"`, local.confirmRestore("site-01", consumer))
	require.Empty(t, local.requireSuccess("site-01", consumer...))
	require.NotContains(t, local.confirmRestore("site-01", remoteConsumer), "RealmCreated")
}

func TestClientRefusesLostVersionsWithoutBeingGivenAHistory(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"restore", "init"} {
		t.Run(command, func(t *testing.T) {
			local := startRestoreFleet(t, 1)
			local.appendBatch(0, 1)
			path := local.createBackup("site-01")
			// The clients learn version 1 from an append, a stream read and a replay, at the owner and at a mirror.
			clients := map[string]*client.Client{"writer": local.NewClient("site-01")}
			_, err := clients["writer"].Append(t.Context(), newConditionalAppend(0, 100))
			require.NoError(t, err)
			local.WaitForMirror("hq", "site-01")
			for _, realm := range []string{"site-01", "hq"} {
				clients[realm+" reader"], clients[realm+" replay"] = local.NewClient(realm), local.NewClient(realm)
				requireAnswer(t, clients[realm+" reader"].ReadStream, api.ReadStreamRequest{Stream: forkedStream})
				requireAnswer(t, clients[realm+" replay"].ReadEvents, api.ReadEventsRequest{})
			}

			if command == "restore" {
				local.restoreBackup("site-01", path)
			} else {
				local.replaceAllDisks("site-01")
				local.requireSuccess("site-01", "init")
				local.appendBatch(0, 1)
			}
			local.appendBatch(200, 1)
			local.WaitForStatus("hq-1", reportsFork)
			local.requireSuccess("hq", "fork", "resolve", "site-01", "--yes")
			local.WaitForMirror("hq", "site-01")
			local.waitForRoute("hq", "site-01")
			for name, store := range clients {
				_, err = store.ReadStream(t.Context(), api.ReadStreamRequest{Stream: forkedStream, From: new(api.Version(2))})
				assert.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err), "read of %s", name)
				_, err = forwardUntilAnswered(t.Context(), store, newConditionalAppend(1, 300))
				assert.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err), "append of %s", name)
			}

			lastVersion := api.Version(1)
			for name, store := range clients {
				if name == "site-01 replay" || name == "hq replay" {
					local.WaitForMirror("hq", "site-01")
					requireAnswer(t, store.ReadEvents, api.ReadEventsRequest{})
				} else {
					requireAnswer(t, store.ReadStream, api.ReadStreamRequest{Stream: forkedStream})
				}
				_, err = forwardUntilAnswered(t.Context(), store, newConditionalAppend(lastVersion, 400+int(lastVersion)))
				require.NoError(t, err, "%s has read the stream again", name)
				lastVersion++
			}
		})
	}
}

// waitForRoute waits until every node of realm forwards appends to owner.
func (f restoreFleet) waitForRoute(realm, owner string) {
	for _, name := range f.ListNodeNames(realm) {
		store := f.NewNodeClient(name)
		f.WaitForStatus(name, func(api.Status) bool {
			_, err := store.Append(f.t.Context(), api.StreamAppend{Stream: owner + "/probe", ExpectedVersion: api.AnyVersion})
			return err == nil
		})
	}
}

func TestClientReadsItsOwnForwardedAppends(t *testing.T) {
	local := startRestoreFleet(t, 1)
	local.waitForRoute("hq", "site-01")
	hq := local.NewClient("hq")
	for name, countResults := range map[string]func(stream string) int{
		"stream": func(stream string) int {
			return len(requireAnswer(t, hq.ReadStream, api.ReadStreamRequest{Stream: stream}).Events)
		},
		"realm": func(stream string) int {
			return len(requireAnswer(t, hq.ReadEvents, api.ReadEventsRequest{Realm: "site-01", Filter: api.Filter{StreamPrefix: stream}}).Events)
		},
		"merged": func(stream string) int {
			ids, err := replayIDs(t, hq, &api.ReadEventsRequest{Filter: api.Filter{Types: []string{stream}}})
			require.NoError(t, err)
			return len(ids)
		},
		"list": func(stream string) int {
			return len(requireAnswer(t, hq.ListStreams, api.ListStreamsRequest{Prefix: stream}).Streams)
		},
	} {
		for index := range 3 {
			stream := "site-01/" + name + strconv.Itoa(index)
			_, err := forwardUntilAnswered(t.Context(), hq, api.StreamAppend{Stream: stream, ExpectedVersion: api.NoStream, Events: []api.NewEvent{{ID: "1", Type: stream}}})
			require.NoError(t, err)
			require.Equal(t, 1, countResults(stream), stream)
		}
	}
}

func TestForwardedAppendThatExpectsALostVersionIsRefusedForAnOwnerOfTheRelease(t *testing.T) {
	local := startExportFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}, Executable: harness.FindReleaseBinary(t, format.V2)})
	local.ReplaceBinary(harness.BuildBinary(t), "hq-1")
	local.WaitForFormat("hq", format.Newest)
	prepareSuccessor := func(predecessorID string) api.StreamAppend {
		local.appendIDs("site-01", forkedStream, predecessorID)
		local.WaitForMirror("hq", "site-01")
		request := newAppendOfIDs(forkedStream, 0, "successor")
		request.ExpectedHistory = requireAnswer(t, local.NewClient("hq").ReadStream, api.ReadStreamRequest{Stream: forkedStream}).History
		return request
	}
	backup := local.createBackup("site-01")
	afterLost := prepareSuccessor("lost")
	local.restoreBackup("site-01", backup)
	local.WaitForStatus("hq-1", reportsFork)
	local.requireSuccess("hq", "fork", "resolve", "site-01", "--yes")
	afterCurrent := prepareSuccessor("current")

	_, err := appendUntilAnswered(t.Context(), local.NewClient("hq"), afterLost)
	require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err))
	harness.WaitUntil(t, func(ctx context.Context) error {
		_, err := local.NewClient("hq").Append(ctx, afterCurrent)
		return err
	})
}
