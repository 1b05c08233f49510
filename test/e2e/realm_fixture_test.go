package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/checker"
	"github.com/kolvana/realmlog/test/checker/traffic"
	"github.com/kolvana/realmlog/test/harness"
)

// compactionMebibytes of appends make every node take a checkpoint and drop the Raft entries before them.
const compactionMebibytes = 100

// realmFixture is a fleet of one five-node realm, hq, whose peers can be separated.
type realmFixture struct {
	*harness.Fleet
	t     *testing.T
	store *client.Client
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

// forwardUntilAnswered is appendUntilAnswered for streams of another realm. It also repeats the append while a link moves.
func forwardUntilAnswered(ctx context.Context, store api.Store, appends ...api.StreamAppend) (results []api.AppendResult, err error) {
	ctx, cancel := context.WithTimeout(ctx, harness.Timeout)
	defer cancel()
	_ = fleet.Poll(ctx, func() error {
		if results, err = appendUntilAnswered(ctx, store, appends...); api.CodeOf(err) == api.CodeOwnerUnreachable {
			return err
		}
		return nil
	})
	return results, err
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
	for _, name := range f.listNamesFromLeader() {
		results, err := appendUntilAnswered(f.t.Context(), f.NewNodeClient(name), request)
		require.NoError(f.t, err, "node %s", name)
		require.Equal(f.t, []api.AppendResult{original}, results, "node %s", name)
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

// appendSmallEvents appends eventCount events, a multiple of 2,000, whose IDs are their numbers.
func (f realmFixture) appendSmallEvents(stream string, eventCount int) {
	f.t.Helper()
	ids := make([]string, 2000)
	for firstNumber := 0; firstNumber < eventCount; firstNumber += len(ids) {
		for index := range ids {
			ids[index] = fmt.Sprint(firstNumber + index)
		}
		f.requireAppend(newAppendOfIDs(stream, api.AnyVersion, ids...))
	}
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

// logRecord has the fields of a node's log lines that tests read.
type logRecord struct {
	Message string       `json:"msg"`
	Leader  string       `json:"leader"`
	End     api.Position `json:"end"`
}

func (f realmFixture) listLogRecords(nodeName, message string) (records []logRecord) {
	f.t.Helper()
	content, err := os.ReadFile(f.Node(nodeName).LogPath)
	require.NoError(f.t, err)
	for line := range bytes.Lines(content) {
		if record := (logRecord{}); json.Unmarshal(line, &record) == nil && record.Message == message {
			records = append(records, record)
		}
	}
	return records
}

func (f realmFixture) countSnapshotInstalls(nodeName string) int {
	return len(f.listLogRecords(nodeName, "installing a snapshot"))
}

// startCheckedLoad sends recorded requests to the named nodes, or to all if none is
// named. The returned function ends them and checks every answer against the promises.
func (f realmFixture) startCheckedLoad(nodeNames ...string) (requirePromises func()) {
	f.t.Helper()
	config := traffic.Config{Workload: traffic.Workload{OperationsPerSecond: 100, BatchEvents: 4}, Directory: f.t.TempDir()}
	for _, node := range f.Realm(fleet.HQ).Nodes {
		if nodeNames == nil || slices.Contains(nodeNames, node.Name) {
			config.HTTPAddresses = append(config.HTTPAddresses, node.HTTPAddress)
		}
	}
	ctx, cancel := context.WithTimeout(f.t.Context(), harness.Timeout)
	defer cancel()
	session, err := traffic.Start(ctx, config)
	require.NoError(f.t, err)
	finish := sync.OnceValues(func() (*checker.Report, error) {
		return session.Finish(f.t.Context(), harness.Timeout, checker.DefaultLimits)
	})
	f.t.Cleanup(func() { _, _ = finish() })
	require.NoError(f.t, session.WaitForAcknowledgement(ctx, fleet.HQ))
	return func() {
		f.t.Helper()
		report, err := finish()
		require.NoError(f.t, err)
		require.NoError(f.t, report.Err())
	}
}

// requireProgress appends a new event to the stream hq/progress and returns its version.
func (f realmFixture) requireProgress() api.Version {
	f.t.Helper()
	return f.requireAppend(newAppendOfIDs("hq/progress", api.AnyVersion, uuid.NewString())).LastVersion
}

// listNamesFromLeader returns the names of the active nodes, the leader's first.
func (f realmFixture) listNamesFromLeader() []string {
	f.t.Helper()
	names := []string{f.WaitForLeader(fleet.HQ).Name}
	for _, node := range f.Realm(fleet.HQ).ListNodes() {
		if node.IsActive() && node.Name != names[0] {
			names = append(names, node.Name)
		}
	}
	return names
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
