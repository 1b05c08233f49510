package client_test

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/budget"
)

func TestRetriesAfterTimeoutsStayInTheClientAndDelayNoOtherKindOfAppend(t *testing.T) {
	t.Parallel()
	const callerCount = 50
	var receivedCount, unknownCount atomic.Int64
	stallEnded := make(chan struct{})
	connection := startFakeRealm(t, "site", func(_ *fakeNode, appends []api.StreamAppend, done api.AppendCallback) {
		go func() {
			if appends[0].Stream == "site/a" {
				receivedCount.Add(1)
				<-stallEnded
			}
			done(make([]api.AppendResult, 1), nil)
		}()
	}).connectToLeaderOnly(t)
	appendTo := func(ctx context.Context, stream string) error {
		request := newAppend(api.AnyVersion, "1")
		request.Stream = stream
		_, err := connection.Append(ctx, request)
		return err
	}
	// Each round of callers times out 200 ms after the node has received the first round.
	for range 5 {
		ctx, cancel := context.WithCancel(t.Context())
		var callers sync.WaitGroup
		for range callerCount {
			callers.Go(func() {
				if api.CodeOf(appendTo(ctx, "site/a")) == api.CodeOutcomeUnknown {
					unknownCount.Add(1)
				}
			})
		}
		require.Eventually(t, func() bool { return receivedCount.Load() >= callerCount }, time.Minute, time.Millisecond)
		time.AfterFunc(200*time.Millisecond, cancel)
		callers.Wait()
	}
	require.NoError(t, appendTo(t.Context(), "site/build/run/1"))
	require.NoError(t, appendTo(t.Context(), "hq/a"))
	require.EqualValues(t, callerCount, unknownCount.Load(), "an append that was not sent is refused")

	close(stallEnded)
	require.NoError(t, appendTo(t.Context(), "site/a"))
	require.EqualValues(t, callerCount+1, receivedCount.Load())
}

func TestClientWhoseCallsAreAnsweredDoesNotPollTheStatus(t *testing.T) {
	t.Parallel()
	realm := startFakeRealm(t, "site", echoAppend)
	// On a loaded host an answer can be late, which justifies probes. Those of a slow connect can follow it.
	countJustifiedProbes := func(startedAt time.Time) int64 { return int64(time.Since(startedAt) / (80 * time.Millisecond)) }
	connectStart := time.Now()
	connection := realm.connectToLeader(t)
	initialCount, slowCount := realm.nodes[0].statusCallCount.Load(), countJustifiedProbes(connectStart)
	ticks := time.Tick(20 * time.Millisecond)
	for range 100 {
		startedAt := time.Now()
		<-ticks
		_, err := connection.Append(t.Context(), newAppend(api.AnyVersion, "1"))
		require.NoError(t, err)
		slowCount += countJustifiedProbes(startedAt)
	}
	require.LessOrEqual(t, realm.nodes[0].statusCallCount.Load()-initialCount, slowCount)
}

func TestHeartbeatOvertakesAnAppendThatWaitsForTheMemoryOfTheNode(t *testing.T) {
	t.Parallel()
	realm := startFakeRealm(t, "site", echoAppend)
	connection, memory := realm.connectToLeaderOnly(t), realm.nodes[0].budget
	other := memory.NewReservation(budget.LargeRequest, "other")
	require.NoError(t, other.TryReserve(64<<20))
	large, heartbeat, largeError := newAppend(api.AnyVersion, "1"), newAppend(api.AnyVersion, "2"), make(chan error, 1)
	large.Events[0].Data, heartbeat.Stream = make([]byte, api.MaxEventBytes), "site/build/run/1"
	go func() {
		_, err := connection.Append(t.Context(), large)
		largeError <- err
	}()
	require.Eventually(t, func() bool { return maps.Collect(memory.ListUsage())[budget.WaitingRequest] > 0 }, time.Minute, time.Millisecond)

	_, err := connection.Append(t.Context(), heartbeat)
	require.NoError(t, err)
	require.Empty(t, largeError)
	other.Release()
	require.NoError(t, <-largeError)
}
