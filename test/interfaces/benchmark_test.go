package interfaces

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/workload"
	"github.com/kolvana/realmlog/test/harness"
)

// replayEventCount is the count of events, after the realm's first, that each replay reads.
const replayEventCount = 1_000_000

// benchmarkRealm is five nodes, used through their leader.
type benchmarkRealm struct {
	store       *client.Client
	node        httpNode
	grpcAddress string
	lastID      atomic.Int64
}

// BenchmarkInterfaces reports events/s through each interface, with sensor events.
func BenchmarkInterfaces(b *testing.B) {
	local := harness.Start(b, harness.Options{Shape: harness.Shape{HQNodes: 5}})
	leader := local.WaitForLeader("hq")
	realm := &benchmarkRealm{store: local.NewClient("hq"), node: httpNode(leader.HTTPAddress), grpcAddress: leader.GRPCAddress}
	path := writeSensorLines(b)
	startedAt := time.Now()
	require.Contains(b, local.RunCommand("hq", "append", "--file", path).Stdout, fmt.Sprint(replayEventCount, " events appended"))
	importSeconds := time.Since(startedAt).Seconds()
	b.Run("import/cli", func(b *testing.B) { b.ReportMetric(replayEventCount/importSeconds, "events/s") })
	for _, measurement := range []struct {
		name string
		run  func(*testing.B) (eventCount int)
	}{
		{"replay/client", realm.replayWithClient},
		{"replay/http", realm.replayWithHTTP},
		{"replay/sse", realm.replayWithServerSentEvents},
		{"replay/cli", realm.replayWithCLI},
		{"read/client", realm.readStreamWithClient},
		{"append/client", realm.appendWithClient},
		{"append/unary", realm.appendWithUnaryCalls},
		{"append/http", realm.appendWithHTTP},
		{"subscribers/client", realm.deliverToSubscribers},
	} {
		b.Run(measurement.name, func(b *testing.B) {
			eventCount := 0
			for b.Loop() {
				eventCount += measurement.run(b)
			}
			b.ReportMetric(float64(eventCount)/b.Elapsed().Seconds(), "events/s")
		})
	}
}

func writeSensorLines(b *testing.B) (path string) {
	random := rand.New(rand.NewPCG(1, 1))
	selector := workload.NewSensorSelector(random, 50_000)
	var lines []byte
	for range replayEventCount {
		sensor := int(selector.Uint64())
		event := workload.NewSensorEvent(random, sensor, time.Now())
		lines = fmt.Appendf(lines, `{"stream":"hq/%s","id":"%s","type":"%s","data":%s}`+"\n", workload.FormatSensorName(sensor), event.ID, event.Type, event.Data)
	}
	path = filepath.Join(b.TempDir(), "events.jsonl")
	require.NoError(b, os.WriteFile(path, lines, 0o600))
	return path
}

func (r *benchmarkRealm) replayWithClient(b *testing.B) (eventCount int) {
	for event, err := range api.ReplayEvents(b.Context(), r.store, api.ReadEventsRequest{After: 1}) {
		if eventCount++; err != nil || int(event.Position) != eventCount+1 {
			b.Fatalf("event %d has position %d: %v", eventCount, event.Position, err)
		}
	}
	require.Equal(b, replayEventCount, eventCount)
	return eventCount
}

func (r *benchmarkRealm) readStreamWithClient(b *testing.B) (eventCount int) {
	for event, err := range api.ReadStreamEvents(b.Context(), r.store, api.ReadStreamRequest{Stream: "hq/" + workload.FormatSensorName(0)}) {
		if err != nil || int(event.Version) != eventCount {
			b.Fatalf("event %d has version %d: %v", eventCount, event.Version, err)
		}
		eventCount++
	}
	return eventCount
}

// replayWithHTTP does not parse the events, so that it measures the node.
func (r *benchmarkRealm) replayWithHTTP(b *testing.B) (eventCount int) {
	for page := new(bytes.Buffer); !bytes.HasSuffix(page.Bytes(), []byte(`"end":true}`+"\n")); {
		page.Reset()
		response := r.node.send(b, http.MethodGet, fmt.Sprint("/v1/events?limit=10000&after=", eventCount+1), nil)
		_, err := page.ReadFrom(response.Body)
		require.NoError(b, err)
		require.NoError(b, response.Body.Close())
		require.Equal(b, http.StatusOK, response.StatusCode)
		eventCount += bytes.Count(page.Bytes(), []byte(`{"stream":`))
	}
	require.Equal(b, replayEventCount, eventCount)
	return eventCount
}

func (r *benchmarkRealm) replayWithServerSentEvents(b *testing.B) int {
	stream := r.node.subscribe(b, "/v1/events", "1")
	for range 3 * (replayEventCount - 1) {
		_, _ = stream.ReadSlice('\n')
	}
	line, err := stream.ReadString('\n')
	require.NoError(b, err)
	require.Equal(b, fmt.Sprintln("id:", replayEventCount+1), line)
	return replayEventCount
}

type lineCounter int

func (c *lineCounter) Write(text []byte) (int, error) {
	*c += lineCounter(bytes.Count(text, []byte("\n")))
	return len(text), nil
}

func (r *benchmarkRealm) replayWithCLI(b *testing.B) int {
	var lineCount lineCounter
	command := harness.NewCommand(b.Context(), b, "replay", "--json", "--after=1", "--endpoint", r.grpcAddress)
	command.Stdout = &lineCount
	require.NoError(b, command.Run())
	require.EqualValues(b, replayEventCount, lineCount)
	return replayEventCount
}

// appendConcurrently makes eventCount single-event appends to 50,000 streams from writerCount goroutines.
func (r *benchmarkRealm) appendConcurrently(b *testing.B, writerCount, eventCount int, appendEvent func(stream string, event api.NewEvent) error) int {
	template := workload.NewSensorEvent(rand.New(rand.NewPCG(1, 1)), 0, time.Now())
	var group errgroup.Group
	for range writerCount {
		group.Go(func() (err error) {
			for count := 0; err == nil && count < eventCount/writerCount; count++ {
				event, id := template, int(r.lastID.Add(1))
				event.ID = strconv.Itoa(id)
				err = appendEvent("hq/live-"+strconv.Itoa(id%50_000), event)
			}
			return err
		})
	}
	require.NoError(b, group.Wait())
	require.EqualValues(b, 1+replayEventCount+r.lastID.Load(), r.node.get(b, "/v1/events?direction=backward&limit=1").Events[0].Cursor)
	return eventCount
}

func (r *benchmarkRealm) appendThroughClient(stream string, event api.NewEvent) error {
	_, err := r.store.Append(context.Background(), api.StreamAppend{Stream: stream, ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{event}})
	return err
}

func (r *benchmarkRealm) appendWithClient(b *testing.B) int {
	return r.appendConcurrently(b, 4000, 1_000_000, r.appendThroughClient)
}

func (r *benchmarkRealm) appendWithUnaryCalls(b *testing.B) int {
	connection, err := grpc.NewClient(r.grpcAddress, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	require.NoError(b, err)
	defer connection.Close()
	return r.appendConcurrently(b, 1000, 100_000, func(stream string, event api.NewEvent) error {
		part := &pb.StreamAppend{Stream: stream, Expectation: pb.Expectation_EXPECTATION_ANY, Events: []*pb.NewEvent{{Id: event.ID, Type: event.Type, Data: event.Data}}}
		_, err := pb.NewStoreClient(connection).Append(b.Context(), &pb.AppendRequest{Appends: []*pb.StreamAppend{part}})
		return err
	})
}

func (r *benchmarkRealm) appendWithHTTP(b *testing.B) int {
	return r.appendConcurrently(b, 250, 100_000, func(stream string, event api.NewEvent) error {
		body := fmt.Sprintf(`{"expected_version":"any","events":[{"id":"%s","type":"%s","data":%s}]}`, event.ID, event.Type, event.Data)
		response, err := (&http.Client{Transport: transport}).Post("http://"+string(r.node)+"/v1/streams/"+stream, "application/json", strings.NewReader(body))
		if err != nil {
			return err
		}
		defer response.Body.Close()
		_, err = io.Copy(io.Discard, response.Body)
		return err
	})
}

// deliverToSubscribers returns the count of deliveries of live events to 1,000 subscribers.
func (r *benchmarkRealm) deliverToSubscribers(b *testing.B) int {
	const subscriberCount, eventCount = 1000, 2000
	head := api.Cursor(1 + replayEventCount + r.lastID.Load())
	var group errgroup.Group
	for range subscriberCount {
		group.Go(func() error {
			cursor := head
			for event, err := range api.SubscribeEvents(b.Context(), r.store, api.ReadEventsRequest{After: head}) {
				if cursor++; err != nil || event.Cursor != cursor {
					return fmt.Errorf("expected cursor %d, got %d: %w", cursor, event.Cursor, err)
				}
				if cursor == head+eventCount {
					break
				}
			}
			return nil
		})
	}
	r.appendConcurrently(b, 10, eventCount, r.appendThroughClient)
	require.NoError(b, group.Wait())
	return subscriberCount * eventCount
}
