package client_test

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
)

func newAppend(expectedVersion api.Version, id string) api.StreamAppend {
	return api.StreamAppend{Stream: "site/a", ExpectedVersion: expectedVersion, Events: []api.NewEvent{{ID: id, Type: "T"}}}
}

// echoAppend answers with the event's numeric ID as the version and the node's index as the position.
func echoAppend(node *fakeNode, appends []api.StreamAppend, done api.AppendCallback) {
	number, err := strconv.Atoi(appends[0].Events[0].ID)
	go done([]api.AppendResult{{LastVersion: api.Version(number), Position: api.Position(node.index)}}, err)
}

func TestClientFindsTheLeaderFromAnyFormOfAddress(t *testing.T) {
	t.Parallel()
	follower := startFakeRealm(t, "site", nil).members[1]
	for _, endpoint := range []string{follower.GRPCAddress, follower.HTTPAddress, "http://" + follower.HTTPAddress + "/", "http://" + follower.GRPCAddress} {
		waitForNode(t, openClient(t, client.Config{Endpoints: []string{endpoint}}), "node-0")
		status, err := openClient(t, client.Config{Endpoints: []string{endpoint}, DisableDiscovery: true}).Status(t.Context())
		require.NoError(t, err)
		require.Equal(t, follower.Name, status.Node)
	}
}

func TestHTTPEndpointIsNotDialedAgainWhileItsNodeIsReady(t *testing.T) {
	t.Parallel()
	realm := startFakeRealm(t, "site", nil)
	follower := realm.nodes[1]
	connection := openClient(t, client.Config{Endpoints: []string{realm.members[1].HTTPAddress}, DisableDiscovery: true, RetryTimeout: -1})
	waitForNode(t, connection, "node-1")
	countConnectionsAfterProbes := func() int64 {
		expectedCount := follower.statusCallCount.Load() + 2
		require.Eventually(t, func() bool {
			// The node refuses this read, which causes a probe.
			_, _ = connection.ReadEvents(t.Context(), api.ReadEventsRequest{})
			return follower.statusCallCount.Load() >= expectedCount
		}, time.Minute, 10*time.Millisecond)
		return follower.httpConnectionCount.Load()
	}
	initialCount := countConnectionsAfterProbes()
	require.Equal(t, initialCount, countConnectionsAfterProbes())
}

func TestHTTPEndpointIsNotDialedAgainWithDefaultRetries(t *testing.T) {
	t.Parallel()
	realm := startFakeRealm(t, "site", nil)
	follower := realm.nodes[1]
	connection := openClient(t, client.Config{Endpoints: []string{realm.members[1].HTTPAddress}, DisableDiscovery: true})
	waitForNode(t, connection, "node-1")
	countConnectionsAfterProbes := func() int64 {
		// An idle client sends no probe, so its first one follows an idle period.
		time.Sleep(2 * time.Second)
		expectedCount := follower.statusCallCount.Load() + 2
		require.Eventually(t, func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, _ = connection.ReadEvents(ctx, api.ReadEventsRequest{})
			return follower.statusCallCount.Load() >= expectedCount
		}, time.Minute, 10*time.Millisecond)
		return follower.httpConnectionCount.Load()
	}
	initialCount := countConnectionsAfterProbes()
	require.Equal(t, initialCount, countConnectionsAfterProbes())
}

func TestInvalidConfigurationsAreRefused(t *testing.T) {
	for _, config := range []client.Config{
		{},
		{Endpoints: []string{"localhost"}},
		{Endpoints: []string{"ftp://localhost:1"}},
		{Endpoints: []string{"https://user:secret@localhost:1"}},
		{Endpoints: []string{"localhost:1"}, Token: "secret"},
	} {
		_, err := client.New(config)
		require.Equal(t, api.CodeInvalidArgument, api.CodeOf(err), config.Endpoints)
		require.NotContains(t, err.Error(), "secret")
	}
}

func TestEndpointsOfTwoRealmsAreRefused(t *testing.T) {
	t.Parallel()
	endpoints := []string{startFakeRealm(t, "site", nil).members[1].GRPCAddress, startFakeRealm(t, "hq", nil).members[1].GRPCAddress}
	// A survey does not wait long for a second answer, so one client may see only one realm.
	require.Eventually(t, func() bool {
		return api.CodeOf(openClient(t, client.Config{Endpoints: endpoints}).Connect(t.Context())) == api.CodeInvalidArgument
	}, time.Minute, 10*time.Millisecond)
}

func TestConcurrentAppendsGetTheirOwnResultsAcrossLeaderChangesAndResets(t *testing.T) {
	t.Parallel()
	realm := startFakeRealm(t, "site", echoAppend)
	connection := realm.connectToLeader(t)
	var (
		group      sync.WaitGroup
		lastNumber atomic.Int64
		isStopped  atomic.Bool
	)
	for writer := range 50 {
		group.Go(func() {
			for !isStopped.Load() {
				number := lastNumber.Add(1)
				request := newAppend(api.AnyVersion, strconv.FormatInt(number, 10))
				request.Events[0].Data = make([]byte, writer*writer*30)
				results, err := connection.Append(t.Context(), request)
				if !assert.NoError(t, err) || !assert.EqualValues(t, number, results[0].LastVersion) {
					return
				}
			}
		})
	}
	for term := range 4 {
		state := []linkproxy.State{linkproxy.StateUp, linkproxy.StateCut}[term%2]
		require.NoError(t, realm.nodes[term%3].link.SetState(state))
		waitForNode(t, connection, realm.advanceTerm())
		require.NoError(t, realm.nodes[term%3].link.SetState(linkproxy.StateUp))
	}
	isStopped.Store(true)
	group.Wait()
}

func TestAppendInFlightMovesFromAFailedLeaderToItsSuccessor(t *testing.T) {
	t.Parallel()
	for _, state := range []linkproxy.State{linkproxy.StateCut, linkproxy.StateBlackhole} {
		realm := startFakeRealm(t, "site", func(node *fakeNode, appends []api.StreamAppend, done api.AppendCallback) {
			if node.index == 0 {
				assert.NoError(t, node.link.SetState(state))
				node.realm.term.Store(1)
			} else {
				echoAppend(node, appends, done)
			}
		})
		results, err := realm.connectToLeader(t).Append(t.Context(), newAppend(0, "42"))
		require.NoError(t, err)
		require.EqualValues(t, 42, results[0].LastVersion)
		require.Equal(t, "site/a", results[0].Stream)
	}
}

func TestClientUsesAFollowerWhileOnlyItCannotReachTheLeader(t *testing.T) {
	t.Parallel()
	realm := startFakeRealm(t, "site", echoAppend)
	connection := realm.connectToLeader(t)
	require.NoError(t, realm.nodes[0].link.SetState(linkproxy.StateBlackhole))
	results, err := connection.Append(t.Context(), newAppend(0, "1"))
	require.NoError(t, err)
	require.NotZero(t, results[0].Position)
	require.NoError(t, realm.nodes[0].link.SetState(linkproxy.StateUp))
	waitForNode(t, connection, "node-0")
}

func TestClientThatMayNotUseTheLeaderLeavesAFullFollower(t *testing.T) {
	t.Parallel()
	realm := startFakeRealm(t, "site", echoAppend)
	connection := openClient(t, client.Config{Endpoints: []string{realm.members[1].GRPCAddress, realm.members[2].GRPCAddress}, DisableDiscovery: true})
	for _, fullIndex := range []int{1, 2} {
		realm.nodes[fullIndex].isFull.Store(true)
		realm.nodes[3-fullIndex].isFull.Store(false)
		realm.termChanged.Broadcast()
		waitForNode(t, connection, realm.members[3-fullIndex].Name)
	}
}

func TestRefusalAfterAnUnknownOutcomeIsReportedOnlyIfItIsPermanent(t *testing.T) {
	t.Parallel()
	const wrongVersion, unknown = api.CodeWrongExpectedVersion, api.CodeOutcomeUnknown
	for _, test := range []struct {
		expectedVersion, currentVersion api.Version
		answers                         []api.Code
		expected                        api.Code
	}{
		{0, 0, []api.Code{api.CodeOwnerUnreachable}, api.CodeOwnerUnreachable},
		{0, 0, []api.Code{api.CodeOverloaded, api.CodeUnavailable, api.CodePermissionDenied}, api.CodePermissionDenied},
		{5, 4, []api.Code{wrongVersion}, wrongVersion},
		{0, 0, []api.Code{unknown, api.CodeOwnerUnreachable}, unknown},
		{0, 0, []api.Code{unknown, api.CodeUnavailable, api.CodePermissionDenied}, unknown},
		{0, 0, []api.Code{unknown, api.CodeStreamSealed}, api.CodeStreamSealed},
		{0, 0, []api.Code{unknown, api.CodeEventIDConflict}, api.CodeEventIDConflict},
		{5, 6, []api.Code{unknown, wrongVersion}, wrongVersion},
		{api.NoStream, 0, []api.Code{unknown, wrongVersion}, wrongVersion},
		{5, 4, []api.Code{unknown, wrongVersion}, unknown},
		{api.StreamExists, api.NoStream, []api.Code{unknown, wrongVersion}, unknown},
	} {
		var attemptCount atomic.Int64
		realm := startFakeRealm(t, "site", func(_ *fakeNode, _ []api.StreamAppend, done api.AppendCallback) {
			done(nil, &api.Error{Code: test.answers[attemptCount.Add(1)-1], Stream: "site/a", CurrentVersion: &test.currentVersion})
		})
		_, err := realm.connectToLeaderOnly(t).Append(t.Context(), newAppend(test.expectedVersion, "1"))
		require.Equal(t, test.expected, api.CodeOf(err), test)
		require.EqualValues(t, len(test.answers), attemptCount.Load(), test)
	}
}

func TestAppendIsUnknownOnlyIfItMayHaveReachedANode(t *testing.T) {
	t.Parallel()
	realm := startFakeRealm(t, "site", func(node *fakeNode, _ []api.StreamAppend, _ api.AppendCallback) {
		assert.NoError(t, node.link.SetState(linkproxy.StateCut))
	})
	connection := openClient(t, client.Config{Endpoints: []string{realm.members[0].GRPCAddress}, DisableDiscovery: true, RetryTimeout: 100 * time.Millisecond})
	waitForNode(t, connection, "node-0")
	for _, expected := range []api.Code{api.CodeOutcomeUnknown, api.CodeUnavailable} {
		_, err := connection.Append(t.Context(), newAppend(0, "1"))
		require.Equal(t, expected, api.CodeOf(err), err)
	}
}

func TestCancelAndCloseEndAnUnansweredAppend(t *testing.T) {
	t.Parallel()
	interruptions := make(chan func(), 1)
	connection := startFakeRealm(t, "site", func(*fakeNode, []api.StreamAppend, api.AppendCallback) { (<-interruptions)() }).connectToLeaderOnly(t)
	ctx, cancel := context.WithCancel(t.Context())
	interruptions <- cancel
	for _, expected := range []api.Code{api.CodeOutcomeUnknown, api.CodeUnavailable} {
		_, err := connection.Append(ctx, newAppend(0, "1"))
		require.Equal(t, expected, api.CodeOf(err))
		require.ErrorIs(t, err, context.Canceled)
	}
	interruptions <- func() { _ = connection.Close() }
	for _, expected := range []api.Code{api.CodeOutcomeUnknown, api.CodeFailedPrecondition} {
		_, err := connection.Append(t.Context(), newAppend(0, "1"))
		require.Equal(t, expected, api.CodeOf(err))
	}
}
