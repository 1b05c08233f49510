package grpcapi_test

import (
	"context"
	"maps"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/protoconv"
)

func TestEndedStreamIsChargedItsWindowUntilItsAnswersAreSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend, memory := &countingBackend{delayed: make(chan api.AppendCallback, 1)}, budget.New(budget.DefaultCapacity)
		connection := dialServer(t, startServerWithBudget(t, backend, memory).DialContext)
		countWindows := func() int64 {
			synctest.Wait()
			return maps.Collect(memory.ListUsage())[budget.Call] / budget.LargeWindowBytes
		}
		openStream := func(ctx context.Context) pb.Store_AppendStreamClient {
			stream, err := pb.NewStoreClient(connection).AppendStream(ctx, grpc.ForceCodecV2(protoconv.Codec{}))
			require.NoError(t, err)
			return stream
		}
		// The answer exceeds the client's window, and a malformed message then ends the call.
		endStream := func(stream pb.Store_AppendStreamClient) {
			require.NoError(t, stream.Send(&pb.AppendBatch{Requests: []*pb.AppendRequest{newRequest("a/delayed")}}))
			(<-backend.delayed)(slices.Repeat([]api.AppendResult{{Position: 1 << 60}}, 8000), nil)
			require.NoError(t, stream.SendMsg(protoconv.Encoded{0xff}))
			synctest.Wait()
		}
		ctx, cancel := context.WithCancel(t.Context())
		stream := openStream(t.Context())
		endStream(stream)
		endStream(openStream(ctx))
		require.EqualValues(t, 2, countWindows())
		cancel()
		require.EqualValues(t, 1, countWindows())
		_, err := stream.Recv()
		require.NoError(t, err)
		require.Zero(t, countWindows())

		// One client may fill half of the 256 MiB for calls.
		var streams []pb.Store_AppendStreamClient
		for range 130 {
			streams = append(streams, openStream(t.Context()))
		}
		for ; connection.GetState() == connectivity.Ready; streams = streams[1:] {
			require.NotEmpty(t, streams, "the connection is still open")
			endStream(streams[0])
		}
		require.Less(t, len(streams), 10)
		require.Zero(t, countWindows())
	})
}
