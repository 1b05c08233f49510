package client_test

import (
	"context"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/event/workload"
	"github.com/kolvana/realmlog/internal/server/grpcapi"
	"github.com/kolvana/realmlog/internal/server/service"
)

// constantBackend answers without a store, so that benchmarks measure the protocol alone.
type constantBackend struct {
	service.Backend
	events  []api.Event
	results []api.AppendResult
}

func (b constantBackend) ReadStatus(ctx context.Context, _ api.StatusRequest) (api.Status, error) {
	return b.BriefStatus(ctx)
}

func (b constantBackend) BriefStatus(context.Context) (api.Status, error) {
	return api.Status{Realm: "site-01", State: api.StateLeader}, nil
}

func (b constantBackend) AppendAsync(_ context.Context, requests []event.AppendRequest, done event.OutcomeHandler) {
	for _, request := range requests {
		done(request.Tag, b.results, nil)
	}
}

func (b constantBackend) ReadEvents(_ context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	return api.EventPage{Events: slices.Clone(b.events), Cursor: request.After + api.Cursor(len(b.events))}, nil
}

func connectToConstantBackend(b *testing.B) (*client.Client, api.StreamAppend) {
	backend := constantBackend{results: []api.AppendResult{{FirstVersion: 1000, LastVersion: 1000, Position: 1 << 24}}}
	random := rand.New(rand.NewPCG(1, 1))
	for index := range api.DefaultPageEvents {
		backend.events = append(backend.events, api.Event{
			NewEvent: workload.NewSensorEvent(random, index, time.Now()), Stream: "site-01/" + workload.FormatSensorName(index),
			Version: 1000, Position: 1 << 24, Cursor: 1 << 24, Time: time.Now(), EndsAppend: true,
		})
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	server := grpcapi.NewServer(grpcapi.Config{Backend: backend})
	go func() { _ = server.Serve(listener) }()
	b.Cleanup(server.Stop)
	connection, err := client.New(client.Config{Endpoints: []string{listener.Addr().String()}})
	require.NoError(b, err)
	b.Cleanup(func() { _ = connection.Close() })
	return connection, api.StreamAppend{Stream: backend.events[0].Stream, Events: []api.NewEvent{backend.events[0].NewEvent}}
}

// measureCPU reports the CPU time of client and server together when its result is called.
func measureCPU(b *testing.B) func() {
	readNanoseconds := func() int64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	start := readNanoseconds()
	b.ReportAllocs()
	b.ResetTimer()
	return func() { b.ReportMetric(float64(readNanoseconds()-start)/float64(b.N), "cpu-ns/op") }
}

func BenchmarkConcurrentAppends(b *testing.B) {
	connection, request := connectToConstantBackend(b)
	b.SetParallelism(2048 / runtime.GOMAXPROCS(0))
	defer measureCPU(b)()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			if _, err := connection.Append(b.Context(), request); err != nil {
				b.Error(err)
			}
		}
	})
}

func BenchmarkSequentialAppends(b *testing.B) {
	connection, request := connectToConstantBackend(b)
	defer measureCPU(b)()
	for range b.N {
		_, err := connection.Append(b.Context(), request)
		require.NoError(b, err)
	}
}

func BenchmarkReplayedEvents(b *testing.B) {
	connection, _ := connectToConstantBackend(b)
	for name, store := range map[string]api.Store{"streaming": connection, "unary": struct{ api.Store }{connection}} {
		b.Run(name, func(b *testing.B) {
			defer measureCPU(b)()
			for page, err := range api.ReplayPages(b.Context(), store, api.ReadEventsRequest{}) {
				require.NoError(b, err)
				if page.Cursor >= api.Cursor(b.N) {
					return
				}
			}
		})
	}
}
