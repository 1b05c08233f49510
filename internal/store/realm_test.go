package store

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/base/socket"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
	"github.com/kolvana/realmlog/internal/transport"
)

const (
	testRealmName = "hq"
	testTimeout   = 2 * time.Minute
	pollInterval  = 10 * time.Millisecond
)

func TestMain(m *testing.M) {
	if os.Getenv("REALMLOG_TEST_LOG") == "" {
		slog.SetDefault(slog.New(slog.DiscardHandler))
	}
	m.Run()
}

// testRealm is five stores in one process, on loopback sockets and filesystems in memory.
type testRealm struct {
	t         *testing.T
	nodes     []*testNode
	members   []api.Member
	configure func(*Config)
	// listenAddresses has the current socket address of each running node, by name.
	listenAddresses sync.Map
}

type testNode struct {
	*Store
	realm *testRealm
	name  string
	disk  *vfs.Memory
	// shutDown stops the node if it runs, and returns the result of Run.
	shutDown func() error
}

// startEmptyRealm starts nodes that are not bootstrapped. The parameter configure may be nil.
func startEmptyRealm(t *testing.T, configure func(*Config)) *testRealm {
	return startEmptyNodes(t, 5, configure)
}

func startEmptyNodes(t *testing.T, count int, configure func(*Config)) *testRealm {
	r := &testRealm{t: t, configure: configure}
	for index := range count {
		name := fmt.Sprintf("%s-%d", testRealmName, index+1)
		r.members = append(r.members, api.Member{Name: name, PeerAddress: name})
		r.nodes = append(r.nodes, &testNode{realm: r, name: name, disk: vfs.NewMemory()})
	}
	for _, node := range r.nodes {
		node.start()
		t.Cleanup(func() { assert.NoError(t, node.shutDown()) })
	}
	return r
}

func startRealm(t *testing.T, configure func(*Config)) *testRealm { return startNodes(t, 5, configure) }

func startNodes(t *testing.T, count int, configure func(*Config)) *testRealm {
	r := startEmptyNodes(t, count, configure)
	// On a starved host a member can miss the deadline of init, whose error says to repeat it.
	waitUntil(t, "init has succeeded", func() bool {
		return r.nodes[0].Init(t.Context()) == nil || r.nodes[0].Consensus().Status().Bootstrapped
	})
	r.waitUntilEqual()
	return r
}

func useFrequentCheckpoints(config *Config) { config.Consensus.CheckpointEntries = 8 }

func (n *testNode) newConfig() (Config, *transport.Endpoint) {
	endpoint := &transport.Endpoint{
		Local: transport.Identity{Realm: testRealmName, Node: n.name},
		DialSocket: func(ctx context.Context, name string) (net.Conn, error) {
			if address, isRunning := n.realm.listenAddresses.Load(name); isRunning {
				return socket.Dial(ctx, address.(string))
			}
			return nil, fmt.Errorf("node %s is not running", name)
		},
	}
	config := Config{
		RetentionPolicy: model.RetentionPolicy{},
		FS:              n.disk, Directory: "data", Realm: testRealmName, Node: n.name, Members: n.realm.members, Network: endpoint,
		Consensus: consensus.Config{GracePeriod: time.Second}, ScrubInterval: time.Hour,
	}
	if n.realm.configure != nil {
		n.realm.configure(&config)
	}
	endpoint.Local.Realm = config.Realm
	return config, endpoint
}

func (n *testNode) start() {
	config, endpoint := n.newConfig()
	store, err := Open(config)
	require.NoError(n.realm.t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(n.realm.t, err)
	n.realm.listenAddresses.Store(n.name, listener.Addr().String())
	ctx, cancel := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	var runErr error
	tasks.Go(func() { _ = endpoint.Serve(ctx, listener) })
	tasks.Go(func() { runErr = store.Run(ctx) })
	n.Store, n.shutDown = store, func() error {
		n.realm.listenAddresses.Delete(n.name)
		cancel()
		tasks.Wait()
		return runErr
	}
}

// restart stops the node, calls whileDown and starts the node again.
func (n *testNode) restart(whileDown func()) {
	require.NoError(n.realm.t, n.shutDown())
	whileDown()
	n.start()
}

func (n *testNode) tryAppend(appends []api.StreamAppend) (results []api.AppendResult, err error) {
	done := make(chan struct{})
	n.Append(appends, func(appendResults []api.AppendResult, appendErr error) {
		results, err = appendResults, appendErr
		close(done)
	})
	<-done
	return results, err
}

func isRetriable(err error) bool {
	return api.IsTransient(err) || api.CodeOf(err) == api.CodeOutcomeUnknown
}

// retryCall repeats call while a client would: after a transient error or an unknown outcome.
func retryCall[T any](t *testing.T, call func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	for {
		result, err := call(ctx)
		if !isRetriable(err) || notify.Sleep(ctx, pollInterval) != nil {
			return result, err
		}
	}
}

// retryCommand is retryCall for a call without a result.
func retryCommand(t *testing.T, command func(context.Context) error) error {
	_, err := retryCall(t, func(ctx context.Context) (any, error) { return nil, command(ctx) })
	return err
}

func (n *testNode) appendWithRetries(appends []api.StreamAppend) ([]api.AppendResult, error) {
	return retryCall(n.realm.t, func(context.Context) ([]api.AppendResult, error) { return n.tryAppend(appends) })
}

func (n *testNode) appendEvent(stream, id string) api.AppendResult {
	results, err := n.appendWithRetries(machinetest.NewAppend(stream, id))
	require.NoError(n.realm.t, err)
	return results[0]
}

// appendBatches makes batchCount appends of 100 events.
func (n *testNode) appendBatches(idPrefix string, batchCount int) {
	for batch := range batchCount {
		part := api.StreamAppend{Stream: fmt.Sprintf("hq/batch-%d", batch%7), ExpectedVersion: api.AnyVersion}
		for index := range 100 {
			part.Events = append(part.Events, machinetest.NewAppend(part.Stream, fmt.Sprintf("%s-%d-%d", idPrefix, batch, index))[0].Events...)
		}
		_, err := n.appendWithRetries([]api.StreamAppend{part})
		require.NoError(n.realm.t, err)
	}
}

func (n *testNode) readEvents(request api.ReadEventsRequest) (api.EventPage, error) {
	return retryCall(n.realm.t, func(ctx context.Context) (api.EventPage, error) { return n.ReadEvents(ctx, request) })
}

func (n *testNode) readStream(request api.ReadStreamRequest) (api.StreamPage, error) {
	return retryCall(n.realm.t, func(ctx context.Context) (api.StreamPage, error) { return n.ReadStream(ctx, request) })
}

func (n *testNode) replay(request api.ReadEventsRequest) []api.Event {
	return machinetest.Replay(n.realm.t, n.readEvents, request)
}

// receiveMirror does the copying that shipping does in production.
func (n *testNode) receiveMirror(origin *machinetest.Node) {
	log, _, err := n.ReconcileMirror(origin.Realm)
	require.NoError(n.realm.t, err)
	require.NoError(n.realm.t, machinetest.CopyLog(origin.OwnLog().EventLog(), log, origin.View().Position()))
	_, err = log.Sync()
	require.NoError(n.realm.t, err)
}

// mirrorOrigin copies all events of origin to holders, and commits the watermark on the first of them.
func mirrorOrigin(origin *machinetest.Node, holders ...*testNode) {
	for _, holder := range holders {
		holder.receiveMirror(origin)
	}
	proposer := holders[0]
	current, _ := proposer.Origin(origin.Realm)
	require.NoError(proposer.realm.t, retryCommand(proposer.realm.t, func(ctx context.Context) error {
		return proposer.CommitWatermarks(ctx, []Watermark{origin.NewWatermark(current, origin.View().Position())})
	}))
}

// commitConflict records a fork of the first mirror of site.
func (n *testNode) commitConflict() {
	require.NoError(n.realm.t, retryCommand(n.realm.t, func(ctx context.Context) error {
		return n.CommitFork(ctx, "site", 0, "conflict", Lineage{{ID: "other"}})
	}))
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, pollInterval, description)
}

// waitUntilEqual waits until all nodes are ready and have the same merged order.
func (r *testRealm) waitUntilEqual() {
	r.t.Helper()
	waitUntil(r.t, "all nodes are ready at one cursor", func() bool {
		return !slices.ContainsFunc(r.nodes, func(node *testNode) bool {
			status := node.Status()
			return !status.Ready || status.Cursor != r.nodes[0].Status().Cursor
		})
	})
}

// retryIfStalled repeats an attempt that fails after comparisonTimeout or longer, because a probe may then have timed out.
// The caller asserts the result of the last one.
func (r *testRealm) retryIfStalled(attempt func() (hasSucceeded bool)) {
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); {
		r.waitUntilEqual()
		if start := time.Now(); attempt() || time.Since(start) < comparisonTimeout {
			return
		}
	}
}

func (r *testRealm) waitForLeader() (leader *testNode) {
	waitUntil(r.t, "a node leads", func() bool {
		for _, node := range r.nodes {
			if node.Status().State == api.StateLeader {
				leader = node
			}
		}
		return leader != nil
	})
	return leader
}

// startCall runs call on a goroutine, and returns a function that waits for its result.
func startCall[T any](t *testing.T, call func() (T, error)) func() T {
	var result T
	var err error
	var task sync.WaitGroup
	task.Go(func() { result, err = call() })
	return func() T {
		task.Wait()
		require.NoError(t, err)
		return result
	}
}
