package e2e

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

// compactionMebibytes of appends make every node take a checkpoint and drop the Raft entries before them.
const compactionMebibytes = 100

// realmFixture is a fleet of one five-node realm, hq, whose peers can be separated.
type realmFixture struct {
	*harness.Fleet
	t     *testing.T
	store api.Store
}

func startRealm(t *testing.T, options harness.Options) realmFixture {
	t.Helper()
	t.Parallel()
	options.HQNodes, options.ProxyPeers = 5, true
	local := harness.Start(t, options)
	return realmFixture{Fleet: local, t: t, store: local.NewClient(fleet.HQ)}
}

func newAppendOfIDs(stream string, expectedVersion api.Version, ids ...string) api.StreamAppend {
	request := api.StreamAppend{Stream: stream, ExpectedVersion: expectedVersion}
	for _, id := range ids {
		request.Events = append(request.Events, api.NewEvent{ID: id, Type: "Noted", Data: fmt.Appendf(nil, "%q", id)})
	}
	return request
}

// callUntilAnswered repeats call while the realm is unavailable or the outcome is unknown.
func callUntilAnswered[Result any](ctx context.Context, call func(context.Context) (Result, error)) (result Result, err error) {
	ctx, cancel := context.WithTimeout(ctx, harness.Timeout)
	defer cancel()
	_ = fleet.Poll(ctx, func() error {
		if result, err = call(ctx); api.IsTransient(err) || api.CodeOf(err) == api.CodeOutcomeUnknown {
			return err
		}
		return nil
	})
	return result, err
}

func appendUntilAnswered(ctx context.Context, store api.Store, appends ...api.StreamAppend) ([]api.AppendResult, error) {
	return callUntilAnswered(ctx, func(ctx context.Context) ([]api.AppendResult, error) { return store.Append(ctx, appends...) })
}

// requireAnswer returns the result of an idempotent API method.
func requireAnswer[Request, Result any](t testing.TB, method func(context.Context, Request) (Result, error), request Request) Result {
	t.Helper()
	result, err := callUntilAnswered(t.Context(), func(ctx context.Context) (Result, error) { return method(ctx, request) })
	require.NoError(t, err)
	return result
}

func (f realmFixture) requireAppend(request api.StreamAppend) api.AppendResult {
	f.t.Helper()
	results, err := appendUntilAnswered(f.t.Context(), f.store, request)
	require.NoError(f.t, err)
	return results[0]
}

// requireDuplicateOnEveryNode checks that each active node answers request with the versions of original.
func (f realmFixture) requireDuplicateOnEveryNode(request api.StreamAppend, original api.AppendResult) {
	f.t.Helper()
	original.Duplicate = true
	for _, node := range append(f.ListFollowers(fleet.HQ), f.WaitForLeader(fleet.HQ)) {
		results, err := appendUntilAnswered(f.t.Context(), f.NewNodeClient(node.Name), request)
		require.NoError(f.t, err, "node %s", node.Name)
		require.Equal(f.t, []api.AppendResult{original}, results, "node %s", node.Name)
	}
}

func (f realmFixture) requireEventIDs(stream string, expectedIDs ...string) {
	f.t.Helper()
	require.Equal(f.t, expectedIDs, listEventIDs(requireAnswer(f.t, f.store.ReadStream, api.ReadStreamRequest{Stream: stream}).Events))
}

func listEventIDs(events []api.Event) (ids []string) {
	for _, event := range events {
		ids = append(ids, event.ID)
	}
	return ids
}

// appendMebibytes appends count compressible events of 1 MiB to the stream hq/filler.
func (f realmFixture) appendMebibytes(count int) {
	f.t.Helper()
	data := make([]byte, api.MaxEventBytes)
	for range count {
		f.requireAppend(api.StreamAppend{
			Stream: "hq/filler", ExpectedVersion: api.AnyVersion,
			Events: []api.NewEvent{{ID: uuid.NewString(), Type: "Filler", Data: data, Binary: true}},
		})
	}
}

// waitForSuccessor returns the leader once it is not former, which may be unable to answer.
func (f realmFixture) waitForSuccessor(former *fleet.Node) (successor *fleet.Node) {
	f.t.Helper()
	harness.WaitUntil(f.t, func(ctx context.Context) (err error) {
		if successor, err = f.Realm(fleet.HQ).WaitForLeader(ctx); successor == former {
			return fmt.Errorf("node %s is still the leader", former.Name)
		}
		return err
	})
	return successor
}

func (f realmFixture) countSnapshotInstalls(nodeName string) int {
	f.t.Helper()
	content, err := os.ReadFile(f.Node(nodeName).LogPath)
	require.NoError(f.t, err)
	return strings.Count(string(content), "installing a snapshot")
}

func replayOnNode(t testing.TB, local *harness.Fleet, nodeName string, request api.ReadEventsRequest) (events []api.Event) {
	t.Helper()
	local.WaitForReady(nodeName)
	for page, err := range api.ReplayPages(t.Context(), local.NewNodeClient(nodeName), request) {
		require.NoError(t, err, "node %s", nodeName)
		events = append(events, page.Events...)
	}
	return events
}
