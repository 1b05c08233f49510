package e2e

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/test/harness"
)

func TestRetryIsADuplicateAfterAMillionEventsAndARestartOfAllNodes(t *testing.T) {
	realm := startRealm(t, harness.Options{})
	request := newAppendOfIDs("hq/orders", api.AnyVersion, "first")
	original := realm.requireAppend(request)
	const laterEventCount = 1_000_000
	realm.appendSmallEvents("hq/orders", laterEventCount)
	realm.Restart(realm.ListNodeNames(fleet.HQ)...)
	realm.requireDuplicateOnEveryNode(request, original)
	require.EqualValues(t, laterEventCount, requireAnswer(t, realm.store.ReadStream, api.ReadStreamRequest{Stream: "hq/orders"}).LastVersion)
}

func TestStoredEventIDIsNeverStoredAgain(t *testing.T) {
	realm := startRealm(t, harness.Options{})
	original := realm.requireAppend(newAppendOfIDs("hq/orders", api.NoStream, "stored"))
	currentVersion := realm.requireAppend(newAppendOfIDs("hq/orders", 0, "later")).LastVersion
	for _, expectedVersion := range []api.Version{currentVersion, 0, 7, api.AnyVersion, api.StreamExists, api.NoStream} {
		realm.requireDuplicateOnEveryNode(newAppendOfIDs("hq/orders", expectedVersion, "stored"), original)
		for _, appends := range [][]api.StreamAppend{
			{newAppendOfIDs("hq/orders", expectedVersion, "new", "stored")},
			{newAppendOfIDs("hq/orders", expectedVersion, "stored", "new")},
			{newAppendOfIDs("hq/orders", expectedVersion, "later", "stored")},
			{newAppendOfIDs("hq/other", api.AnyVersion, "new"), newAppendOfIDs("hq/orders", expectedVersion, "stored")},
		} {
			_, err := appendUntilAnswered(t.Context(), realm.store, appends...)
			require.Equal(t, api.CodeEventIDConflict, api.CodeOf(err), "%+v", appends)
		}
	}
	require.Equal(t, []string{"stored", "later"}, listEventIDs(replayOnNode(t, realm.Fleet, "hq-1", api.ReadEventsRequest{After: 1})))
}

// connectThroughLink returns a connected client that never retries, and the link between it and the node.
func connectThroughLink(t *testing.T, node *fleet.Node) (*client.Client, *linkproxy.Link) {
	link := linkproxy.New()
	t.Cleanup(link.Close)
	address, err := link.AddRoute("", node.GRPCAddress)
	require.NoError(t, err)
	store, err := client.New(client.Config{Endpoints: []string{address}, DisableDiscovery: true, RetryTimeout: -1})
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	_, err = appendUntilAnswered(t.Context(), store, newAppendOfIDs("hq/connections", api.AnyVersion, address))
	require.NoError(t, err)
	return store, link
}

type appendOutcome struct {
	results []api.AppendResult
	err     error
}

func startAppend(ctx context.Context, store api.Store, request api.StreamAppend) <-chan appendOutcome {
	outcome := make(chan appendOutcome, 1)
	go func() {
		results, err := store.Append(ctx, request)
		outcome <- appendOutcome{results, err}
	}()
	return outcome
}

func TestRetryOfALostAcknowledgementIsADuplicateAfterAFailoverAndASnapshot(t *testing.T) {
	realm := startRealm(t, harness.Options{})
	lagging := realm.ListFollowers(fleet.HQ)[0]
	realm.Kill(lagging.Name)
	leader, request := realm.WaitForLeader(fleet.HQ), newAppendOfIDs("hq/orders", api.AnyVersion, "a", "b")
	store, link := connectThroughLink(t, leader)
	require.NoError(t, link.SetSettings(linkproxy.Settings{State: linkproxy.StateBlackhole, Direction: linkproxy.DirectionDownload}))
	outcome := startAppend(t.Context(), store, request)
	stored := requireAnswer(t, realm.store.ReadStream, api.ReadStreamRequest{Stream: "hq/orders", Wait: true})
	require.NoError(t, link.SetState(linkproxy.StateCut))
	require.Equal(t, api.CodeOutcomeUnknown, api.CodeOf((<-outcome).err))
	original := api.AppendResult{Stream: "hq/orders", LastVersion: 1, Position: stored.Events[1].Position, History: stored.Events[1].History}

	realm.Kill(leader.Name)
	realm.requireDuplicateOnEveryNode(request, original)

	realm.appendMebibytes(compactionMebibytes)
	realm.Restart(lagging.Name, leader.Name)
	realm.requireDuplicateOnEveryNode(request, original)
	require.Positive(t, realm.countSnapshotInstalls(lagging.Name))
	realm.requireEventIDs("hq/orders", "a", "b")
}

func TestRequestThatArrivesAfterItsRetryWritesNothing(t *testing.T) {
	realm := startRealm(t, harness.Options{})
	follower := realm.ListFollowers(fleet.HQ)[0]
	realm.Pause(follower.Name)
	readRetried := sendHTTPRequest(t, follower, "/v1/streams/hq/orders", `{"expected_version": "any", "events": [{"id": "a", "type": "Noted", "data": "a"}]}`)
	readAbandoned := sendHTTPRequest(t, follower, "/v1/streams/hq/orders", `{"expected_version": 0, "events": [{"id": "abandoned", "type": "Noted"}]}`)
	original := realm.requireAppend(newAppendOfIDs("hq/orders", api.AnyVersion, "a"))
	realm.requireAppend(newAppendOfIDs("hq/orders", 0, "b"))
	realm.Resume(follower.Name)

	original.Duplicate = true
	require.Equal(t, original, readRetried().AppendResult)
	require.Equal(t, api.CodeWrongExpectedVersion, readAbandoned().Error.Code)
	realm.requireEventIDs("hq/orders", "a", "b")
}

func TestExactlyOneOfManyWritersWinsAnExpectedVersion(t *testing.T) {
	realm := startRealm(t, harness.Options{})
	var stores []api.Store
	for _, name := range realm.ListNodeNames(fleet.HQ) {
		stores = append(stores, realm.NewNodeClient(name), realm.NewNodeClient(name))
	}
	var winners []string
	for version := api.NoStream; version < 20; version++ {
		var writers sync.WaitGroup
		failures := make([]error, 100)
		for index := range failures {
			writers.Go(func() {
				_, failures[index] = appendUntilAnswered(t.Context(), stores[index%len(stores)], newAppendOfIDs("hq/contested", version, fmt.Sprint(version, index)))
			})
		}
		writers.Wait()
		for index, err := range failures {
			if err == nil {
				winners = append(winners, fmt.Sprint(version, index))
				continue
			}
			require.Equal(t, api.CodeWrongExpectedVersion, api.CodeOf(err), err)
			require.Equal(t, version+1, *api.AsError(err, "").CurrentVersion)
		}
		require.Len(t, winners, int(version)+2)
	}
	realm.requireEventIDs("hq/contested", winners...)
}
