package e2e

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/protoconv"
	"github.com/kolvana/realmlog/test/harness"
)

// overloadRecorder has the outcome of each attempt to create a stream.
type overloadRecorder struct {
	// wasAcknowledged maps a stream to true, or to false after a refusal. It omits unknown outcomes.
	wasAcknowledged sync.Map
	overloadedCount atomic.Int64
	isStopped       atomic.Bool
}

// runWriter appends through writer, and reads each acknowledged event through reader.
func (r *overloadRecorder) runWriter(ctx context.Context, writerIndex int, writer pb.StoreClient, reader api.Store) error {
	for index := 0; !r.isStopped.Load() && ctx.Err() == nil; index++ {
		request := &pb.StreamAppend{
			Stream: fmt.Sprintf("hq/%d/%d", writerIndex, index), Expectation: pb.Expectation_EXPECTATION_ANY,
			Events: []*pb.NewEvent{{Id: "0", Type: "Numbered", Data: make([]byte, 16<<10), Binary: true}},
		}
		_, err := writer.Append(ctx, &pb.AppendRequest{Appends: []*pb.StreamAppend{request}})
		if answer := protoconv.FromStatusError(err); answer != nil {
			err = answer
		} else if err != nil {
			err = api.AsError(err, api.CodeOutcomeUnknown)
		}
		switch api.CodeOf(err) {
		case api.CodeOutcomeUnknown:
		case api.CodeOverloaded, api.CodeUnavailable:
			r.wasAcknowledged.Store(request.Stream, false)
			if api.CodeOf(err) == api.CodeOverloaded {
				r.overloadedCount.Add(1)
			}
			time.Sleep(50 * time.Millisecond)
		default:
			r.wasAcknowledged.Store(request.Stream, true)
			if err == nil && writerIndex%16 == 0 {
				_, err = reader.ReadStream(ctx, api.ReadStreamRequest{Stream: request.Stream})
			}
			if err != nil && !api.IsTransient(err) {
				return err
			}
		}
	}
	return nil
}

func TestAppendsRefusedUnderLastingOverloadAreAbsentAfterAFailover(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 3}})
	var stores []api.Store
	// The Go client would reduce its load after the first refusals. Unary calls do not.
	var stubs []pb.StoreClient
	for _, name := range local.ListNodeNames("hq") {
		stores = append(stores, newSingleAttemptClient(t, local, name))
		connection, err := grpc.NewClient(local.Node(name).GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.WaitForReady(true)))
		require.NoError(t, err)
		defer connection.Close()
		stubs = append(stubs, pb.NewStoreClient(connection))
	}
	var recorder overloadRecorder
	writers, ctx := errgroup.WithContext(t.Context())
	setSyncDelays := func(delay time.Duration) {
		for _, name := range local.ListNodeNames("hq") {
			local.SetSyncDelay(name, delay)
		}
	}
	setSyncDelays(100 * time.Millisecond)
	// Each node gets 8 MiB, far below its fixed limits, so only the latency target causes refusals.
	for index := range 3 * 512 {
		writers.Go(func() error { return recorder.runWriter(ctx, index, stubs[index%3], stores[(index+1)%3]) })
	}
	startedAt := time.Now()
	harness.WaitUntil(t, func(context.Context) error {
		// A constant delay would become the nodes' usual latency.
		setSyncDelays(100*time.Millisecond + time.Since(startedAt)%(8*time.Second)/8)
		if recorder.overloadedCount.Load() < 1000 && ctx.Err() == nil {
			return errors.New("fewer than 1000 appends were refused as overloaded")
		}
		return nil
	})
	local.Restart(local.WaitForLeader("hq").Name)
	local.WaitForReady(local.ListNodeNames("hq")...)
	recorder.isStopped.Store(true)
	setSyncDelays(0)
	require.NoError(t, writers.Wait())

	isStored := map[string]bool{}
	for event, err := range api.ReplayEvents(t.Context(), local.NewClient("hq"), api.ReadEventsRequest{}) {
		require.NoError(t, err)
		isStored[event.Stream] = true
	}
	for stream, wasAcknowledged := range recorder.wasAcknowledged.Range {
		require.Equal(t, wasAcknowledged, isStored[stream.(string)], stream)
	}
	t.Logf("%d appends were stored and %d refused as overloaded", len(isStored), recorder.overloadedCount.Load())
}
