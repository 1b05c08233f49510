package grpcapi_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/wire"
)

// blockingBackend answers no unary append.
type blockingBackend struct {
	countingBackend
	blockedCount atomic.Int64
}

func (b *blockingBackend) Append(ctx context.Context, _ ...api.StreamAppend) ([]api.AppendResult, error) {
	b.blockedCount.Add(1)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestLargeRequestsShareABudgetThatDoesNotDelaySmallOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend, large := &blockingBackend{}, newRequest("a/b")
		large.Appends[0].Events = []*pb.NewEvent{{Data: make([]byte, api.MaxAppendBytes)}}
		store, failures := connectStandardClient(t, backend), make(chan error, 20)
		for len(failures) == 0 {
			require.Less(t, backend.blockedCount.Load(), int64(16))
			go func() {
				_, err := store.Append(t.Context(), large)
				failures <- err
			}()
			synctest.Wait()
		}
		require.Equal(t, api.CodeOverloaded, wire.FromStatusError(<-failures).Code)

		stream, err := store.AppendStream(t.Context())
		require.NoError(t, err)
		for _, request := range []*pb.AppendRequest{newRequest("a/small"), large} {
			require.NoError(t, stream.Send(&pb.AppendBatch{Requests: []*pb.AppendRequest{request}}))
		}
		synctest.Wait()
		require.EqualValues(t, 1, backend.callCount.Load())
		require.Equal(t, codes.Unavailable, status.Code(<-failures), "a reservation times out")
		synctest.Wait()
		require.EqualValues(t, 2, backend.callCount.Load())

		for range 16 {
			require.NoError(t, stream.Send(&pb.AppendBatch{Requests: []*pb.AppendRequest{large}}))
		}
		synctest.Wait()
		require.EqualValues(t, 18, backend.callCount.Load(), "each message releases the reservation of the previous one")
	})
}
