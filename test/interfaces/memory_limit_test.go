package interfaces

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/protoconv"
	"github.com/kolvana/realmlog/test/harness"
)

var loadDuration = flag.Duration("load-duration", 5*time.Second, "how long each load of BenchmarkMemoryLimit lasts")

const (
	limitedNodeCount = 3
	coldStreamCount  = 2_000_000
	// largeWriterCount callers each have an append of api.MaxAppendBytes in flight.
	largeWriterCount = 256
)

// limitedRealm is a realm in memory cgroups. All loads go to its leader.
type limitedRealm struct {
	b      *testing.B
	local  *harness.Fleet
	leader *fleet.Node
	// calls are each repeated by one goroutine.
	calls []func(context.Context, *rand.Rand) error
}

var memoryLoads = []struct {
	name    string
	prepare func(*limitedRealm)
}{
	{"cold-streams", (*limitedRealm).addColdStreamReaders},
	{"stalled-readers", (*limitedRealm).addStalledReaders},
	{"subscribers", (*limitedRealm).addSubscribers},
	{"peak", func(r *limitedRealm) { r.addWriters(4, 4096, dataSet{}) }},
	{"1MiB", func(r *limitedRealm) { r.addWriters(16, 16, dataSet{payloadBytes: api.MaxEventBytes}) }},
	{"8MiB-http", (*limitedRealm).addLargeHTTPWriters},
	{"8MiB-grpc", (*limitedRealm).addLargeUnaryWriters},
	{"8MiB-client", func(r *limitedRealm) { r.addClientWriters(largeWriterCount, newLargestAppend()) }},
}

// BenchmarkMemoryLimit reports the peak memory of nodes with 4 cores and 2 GiB under each
// load, and under all together. It fails if the kernel kills a node, or after an election.
func BenchmarkMemoryLimit(b *testing.B) {
	for _, load := range memoryLoads {
		b.Run(load.name, func(b *testing.B) { measureMemory(b, load.prepare) })
	}
	b.Run("together", func(b *testing.B) {
		measureMemory(b, func(r *limitedRealm) {
			for _, load := range memoryLoads {
				load.prepare(r)
			}
		})
	})
}

// BenchmarkManyLargeWriters is BenchmarkMemoryLimit for more gRPC clients than a node has memory for their flow control windows.
func BenchmarkManyLargeWriters(b *testing.B) {
	measureMemory(b, func(r *limitedRealm) { r.addClientWriters(2000, newLargestAppend()[:1]) })
}

func measureMemory(b *testing.B, prepare func(*limitedRealm)) {
	if *parentCgroup == "" {
		b.Skip("-memory-cgroup is not set")
	}
	cgroups := createNodeCgroups(b, limitedNodeCount)
	local := harness.Start(b, harness.Options{Shape: harness.Shape{HQNodes: limitedNodeCount}, HQNodeCores: limitedCoreCount, Executable: cgroups.writeLauncher(b)})
	defer cgroups.requireNoKill(b)
	r := &limitedRealm{b: b, local: local, leader: local.WaitForLeader("hq")}
	require.EqualValues(b, limitedMemoryBytes/2, r.readMetric("go_gc_gomemlimit_bytes"), "the heap limit that the node derives from its cgroup")
	term := r.readMetric("realmlog_term")
	prepare(r)
	require.NoError(b, r.repeatCalls())
	peakMiB := readPeakResidentBytes(b, local.Realm("hq").Nodes) >> 20
	require.Equal(b, term, r.readMetric("realmlog_term"), "the Raft term, with a peak of %d MiB", peakMiB)
	b.ReportMetric(float64(peakMiB), "peak-MiB")
	b.ReportMetric(0, "ns/op")
}

func (r *limitedRealm) readMetric(name string) (value float64) {
	_, rest, _ := strings.Cut(httpNode(r.leader.HTTPAddress).get(r.b, "/metrics").text, "\n"+name+" ")
	_, err := fmt.Sscan(rest, &value)
	require.NoError(r.b, err, name)
	return value
}

func (r *limitedRealm) repeatCalls() error {
	ctx, cancel := context.WithCancel(r.b.Context())
	defer time.AfterFunc(*loadDuration, cancel).Stop()
	group, ctx := errgroup.WithContext(ctx)
	var successCount, refusalCount atomic.Int64
	for _, call := range r.calls {
		group.Go(func() error {
			for random := newRandom(); ; {
				switch err := call(ctx, random); {
				case ctx.Err() != nil:
					return nil
				case err == nil:
					successCount.Add(1)
				case api.IsTransient(err):
					refusalCount.Add(1)
					_ = notify.Sleep(ctx, rand.N(500*time.Millisecond))
				default:
					return err
				}
			}
		})
	}
	err := group.Wait()
	r.b.ReportMetric(float64(successCount.Load()), "successes")
	r.b.ReportMetric(float64(refusalCount.Load()), "refusals")
	return err
}

func (r *limitedRealm) addCallers(count int, call func(context.Context, *rand.Rand) error) {
	for range count {
		r.calls = append(r.calls, call)
	}
}

func (r *limitedRealm) addWriters(clientCount, writersPerClient int, data dataSet) {
	for range clientCount {
		store := r.local.NewClient("hq")
		r.addCallers(writersPerClient, func(ctx context.Context, random *rand.Rand) error {
			sensor := random.IntN(coldStreamCount)
			return appendBatch(ctx, store, map[string][]api.NewEvent{formatSensorStream("hq", sensor): {data.newEvent(random, sensor)}})
		})
	}
}

func (r *limitedRealm) addColdStreamReaders() {
	const eventCount = coldStreamCount / 9 * 10
	history := benchmarkRealm{dataSet: dataSet{hasColdStreams: true}, b: r.b, local: r.local, sensors: make([]idSet, eventCount)}
	history.fillRealm("hq", eventCount)
	store := r.local.NewClient("hq")
	r.addCallers(64, func(ctx context.Context, random *rand.Rand) error {
		_, err := store.ReadStream(ctx, api.ReadStreamRequest{Stream: formatSensorStream("hq", random.IntN(eventCount)|1)})
		return err
	})
}

func (r *limitedRealm) addSubscribers() {
	r.addWriters(1, 16, dataSet{})
	store, request := r.local.NewClient("hq"), api.ReadEventsRequest{After: httpNode(r.leader.HTTPAddress).readHead(r.b), Wait: true}
	r.addCallers(1000, func(ctx context.Context, _ *rand.Rand) (err error) {
		for _, err = range store.StreamEvents(ctx, request) {
			if err != nil {
				break
			}
		}
		return err
	})
}

func (r *limitedRealm) addStalledReaders() {
	require.NoError(r.b, appendBatch(r.b.Context(), r.local.NewClient("hq"), map[string][]api.NewEvent{"hq/large": newLargestAppend()}))
	for range 128 {
		connection := dialWithSmallWindow(r.b, r.leader.GRPCAddress)
		r.addCallers(8, func(ctx context.Context, _ *rand.Rand) error {
			// The call fails if the node has evicted the connection.
			_, _ = pb.NewStoreClient(connection).SubscribeStream(ctx, &pb.ReadStreamRequest{Stream: "hq/large"})
			<-ctx.Done()
			return nil
		})
	}
}

func newLargestAppend() (events []api.NewEvent) {
	for range api.MaxAppendBytes / api.MaxEventBytes {
		events = append(events, dataSet{payloadBytes: api.MaxEventBytes}.newEvent(newRandom(), 0))
	}
	return events
}

func (r *limitedRealm) addLargeHTTPWriters() {
	var objects [][]byte
	for _, event := range newLargestAppend() {
		objects = append(objects, appendEventFields(nil, event))
	}
	body := slices.Concat([]byte(`{"expected_version":"any","events":[{`), bytes.Join(objects, []byte("},{")), []byte("}]}"))
	through := connections{node: r.leader, http: &http.Client{Transport: transport}}
	r.addCallers(largeWriterCount, func(ctx context.Context, _ *rand.Rand) error {
		if err := through.callHTTP(ctx, http.MethodPost, "/v1/streams/hq/"+uuid.NewString(), "*/*", body, discardBody); err != nil {
			// A client that is still sending can see a refusal as a closed connection.
			return api.AsError(err, api.CodeOverloaded)
		}
		return nil
	})
}

func (r *limitedRealm) addLargeUnaryWriters() {
	var events []*pb.NewEvent
	for _, event := range newLargestAppend() {
		events = append(events, &pb.NewEvent{Id: event.ID, Type: event.Type, Data: event.Data, Binary: true})
	}
	for range 16 {
		stub := pb.NewStoreClient(dialWithSmallWindow(r.b, r.leader.GRPCAddress))
		r.addCallers(largeWriterCount/16, func(ctx context.Context, _ *rand.Rand) error {
			_, err := stub.Append(ctx, &pb.AppendRequest{Appends: []*pb.StreamAppend{{Stream: "hq/" + uuid.NewString(), Expectation: pb.Expectation_EXPECTATION_ANY, Events: events}}})
			if refusal := protoconv.FromStatusError(err); refusal != nil {
				return refusal
			}
			return err
		})
	}
}

func (r *limitedRealm) addClientWriters(clientCount int, events []api.NewEvent) {
	for range clientCount {
		store := r.local.NewClient("hq")
		r.addCallers(1, func(ctx context.Context, _ *rand.Rand) error {
			return appendBatch(ctx, store, map[string][]api.NewEvent{"hq/" + uuid.NewString(): events})
		})
	}
}
