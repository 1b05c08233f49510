package chunkstore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/chunktree"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/transport"
)

// testRealm connects its nodes with pipes, and has no links.
type testRealm struct {
	Links
	t          *testing.T
	log        *buildtest.Store
	nodes      []*Store
	handlers   sync.Map
	spareBytes atomic.Uint64
}

type testNetwork struct {
	*testRealm
	node string
}

func (n testNetwork) Handle(_ transport.Channel, handler transport.Handler) {
	n.handlers.Store(n.node, handler)
}

func (n testNetwork) Dial(_ context.Context, _ string, expected transport.Identity, _ transport.Channel) (*transport.Conn, error) {
	handler, found := n.handlers.Load(expected.Node)
	if !found {
		return nil, errors.New("the node is down")
	}
	dialed, accepted := net.Pipe()
	go handler.(transport.Handler)(n.t.Context(), &transport.Conn{Conn: accepted})
	return &transport.Conn{Conn: dialed}, nil
}

func (*testRealm) FindLinkNode(string) (string, bool) { return "", false }

func (*testRealm) FindRelay(string) (string, bool) { return "", false }

func (*testRealm) MayReadPartition(string, string) (bool, error) { return true, nil }

func newTestRealm(t *testing.T, nodeCount int) *testRealm {
	r := &testRealm{t: t, log: buildtest.NewStore(t, "hq", time.Now)}
	r.spareBytes.Store(1 << 40)
	var members []api.Member
	for index := range nodeCount {
		name := fmt.Sprint("node-", index)
		members = append(members, api.Member{Name: name})
		node := New(Config{
			Realm: "hq", Node: name, Directory: t.TempDir(), Log: r.log, Peers: testNetwork{r, name}, Links: r,
			ListMembers: func() []api.Member { return members }, CountSpareBytes: r.spareBytes.Load,
		})
		t.Cleanup(node.stop)
		r.nodes = append(r.nodes, node)
	}
	return r
}

func (r *testRealm) commitBatch(fill func(*model.Batch)) {
	batch := model.NewBatch("hq", model.GenerateNonce())
	fill(batch)
	_, err := r.log.Append(r.t.Context(), batch.Appends()...)
	require.NoError(r.t, err)
}

var testRoot = chunktree.Hash([]byte("root"))

var testRun = model.RunScheduled{Partition: "hq/model", Job: api.JobInfo{Job: api.Job{Name: "model"}}}

func (r *testRealm) startRun(id string, chunks ...string) api.Instance {
	r.commitBatch(func(batch *model.Batch) {
		batch.AddEvent(model.KindRun.Stream("hq", id), api.NoStream, api.NewEvent{Type: model.TypeRunScheduled, Data: model.Encode(testRun)})
		batch.AddEvent(model.PartitionStream(testRun.Partition), api.AnyVersion, api.NewEvent{Type: model.TypePartitionBuilding, Data: model.Encode(model.PartitionRecord{RunID: id})})
	})
	for _, chunk := range chunks {
		require.True(r.t, buildtest.PollUntil(func() bool { return r.writeChunk(id, chunk) == nil }))
	}
	return api.Instance{Partition: testRun.Partition, RunID: id}
}

func (r *testRealm) writeChunk(id, chunk string) error {
	_, err := r.nodes[0].WriteChunk(r.t.Context(), api.WriteChunkRequest{RunID: id, Data: []byte(chunk)})
	return err
}

func (r *testRealm) endRun(instance api.Instance, state api.RunState) {
	r.commitBatch(func(batch *model.Batch) {
		batch.EndRun(instance.RunID, &testRun, api.StreamExists, model.RunOutcome{State: state, Output: &api.Output{URI: api.ChunkTree{Root: testRoot}.FormatURI(testRoot)}})
	})
}

func (r *testRealm) readChunk(nodeIndex int, instance api.Instance, chunk string) error {
	read, err := r.nodes[nodeIndex].ReadChunk(r.t.Context(), api.ChunkRequest{Partition: instance.Partition, RunID: instance.RunID, Path: []string{chunktree.Hash([]byte(chunk))}})
	if err == nil {
		require.Equal(r.t, chunk, string(read.Data))
	}
	return err
}

func TestOnlyReplacedAndFailedOutputsAreDeleted(t *testing.T) {
	r := newTestRealm(t, 1)
	replaced := r.startRun("hq.1", "shared", "replaced")
	r.endRun(replaced, api.RunSucceeded)
	current := r.startRun("hq.2", "shared", "current")
	r.endRun(current, api.RunSucceeded)
	r.endRun(r.startRun("hq.3", "shared", "failed"), api.RunFailed)
	live := r.startRun("hq.4", "live")
	require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(r.writeChunk("hq.3", "late")))

	node, now := r.nodes[0], time.Now()
	times := node.maintainInstances(t.Context(), nil, now)
	require.NoError(t, r.readChunk(0, replaced, "replaced"))
	times = node.maintainInstances(t.Context(), times, now.Add(2*cacheRetention))
	require.ElementsMatch(t, []api.Instance{replaced, current, live}, node.disk.listInstances(), "a read postpones the deletion")
	node.maintainInstances(t.Context(), times, now.Add(2*cacheRetention+replacedRetention))
	require.ElementsMatch(t, []api.Instance{current, live}, node.disk.listInstances())
	for _, chunk := range []string{"replaced", "failed"} {
		require.Equal(t, api.CodeNotFound, api.CodeOf(r.readChunk(0, replaced, chunk)))
	}
	require.NoError(t, errors.Join(r.readChunk(0, current, "shared"), r.readChunk(0, current, "current"), r.readChunk(0, live, "live")))
}

func TestOtherRealmWaitsForAnOutputUnlessItIsLost(t *testing.T) {
	r := newTestRealm(t, 1)
	replaced := r.startRun("hq.1")
	r.endRun(replaced, api.RunSucceeded)
	lost := r.startRun("hq.2")
	r.endRun(lost, api.RunSucceeded)
	site := New(Config{Realm: "site", Directory: t.TempDir(), Peers: testNetwork{r, "site"}})
	t.Cleanup(site.stop)
	for instance, expectsWait := range map[api.Instance]bool{replaced: true, lost: false} {
		input := model.Input{Instance: instance, Output: &api.Output{URI: api.ChunkTree{Root: testRoot}.FormatURI(testRoot)}}
		require.True(t, site.AwaitsOutput(input))
		_, err := exchangeMessages(newRequest(0, instance, testRoot), func(message []byte) ([]byte, error) {
			return r.nodes[0].ServeLink(t.Context(), "site", message), nil
		})
		require.Error(t, err)
		site.prefetcher.recordResult(site.prefetcher.states[instance], err, false)
		require.Equal(t, expectsWait, site.AwaitsOutput(input), "%v", err)
	}
}

func TestChunksStopAboveTheReserve(t *testing.T) {
	r := newTestRealm(t, 1)
	r.spareBytes.Store(minSpareBytes + 10)
	r.startRun("hq.1", "123456")
	require.Equal(t, api.CodeDiskFull, api.CodeOf(r.writeChunk("hq.1", "abcdef")), "the sample does not include the first chunk yet")
	r.startRun("hq.2", "123456") // A shared chunk takes no space.
}

func TestChunkIsLostOnlyIfTheSilentNodesCannotHaveAllCopies(t *testing.T) {
	r := newTestRealm(t, 3)
	instance := r.startRun("hq.1")
	r.handlers.Delete("node-1")
	r.handlers.Delete("node-2")
	require.Equal(t, api.CodeUnavailable, api.CodeOf(r.readChunk(0, instance, "chunk")))
	require.Equal(t, api.CodeUnavailable, api.CodeOf(r.writeChunk(instance.RunID, "other")), "one copy is not enough")
	require.True(t, buildtest.PollUntil(func() bool { return api.CodeOf(r.readChunk(1, instance, "chunk")) == api.CodeNotFound }))
}

func TestRepairOutlastsSeededDiskFaults(t *testing.T) {
	r, random := newTestRealm(t, 3), rand.New(rand.NewPCG(1, 2))
	chunks := []string{"a", "b", "c", "d", "e", "f"}
	instance := r.startRun("hq.1", chunks...)
	r.endRun(instance, api.RunSucceeded)
	for range 10 {
		faulty := r.nodes[random.IntN(len(r.nodes))].disk
		if random.IntN(2) == 0 {
			require.NoError(t, os.RemoveAll(faulty.directory))
		}
		for _, hash := range faulty.listChunks(instance) {
			require.NoError(t, os.WriteFile(faulty.resolveInstance(instance, hash), []byte("damaged"), 0o600))
		}
		for _, chunk := range chunks {
			nodeIndex := random.IntN(len(r.nodes))
			require.True(t, buildtest.PollUntil(func() bool { return r.readChunk(nodeIndex, instance, chunk) == nil }))
		}
		require.True(t, buildtest.PollUntil(func() bool {
			copyCounts := map[string]int{}
			for _, node := range r.nodes {
				node.maintainInstances(t.Context(), nil, time.Now())
				for _, hash := range node.disk.listChunks(instance) {
					if _, found, _ := readVerified(node.disk.resolveInstance(instance, hash), hash); found {
						copyCounts[hash]++
					}
				}
			}
			for _, chunk := range chunks {
				if copyCounts[chunktree.Hash([]byte(chunk))] < 2 {
					return false
				}
			}
			return true
		}))
	}
}
