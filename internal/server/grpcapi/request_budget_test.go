package grpcapi_test

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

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

// echoingBuilds answers ApplyJobs with as many jobs as it has received.
type echoingBuilds struct{ api.Builds }

func (echoingBuilds) ApplyJobs(_ context.Context, request api.ApplyJobsRequest) (api.JobList, error) {
	return api.JobList{Jobs: make([]api.JobInfo, len(request.Jobs))}, nil
}

// throttledConn writes at the rate of limiter, until ctx ends.
type throttledConn struct {
	net.Conn
	ctx     context.Context
	limiter *rate.Limiter
}

func (c throttledConn) Write(data []byte) (int, error) {
	_ = c.limiter.WaitN(c.ctx, len(data))
	return c.Conn.Write(data)
}

func connectThrottledClient(t *testing.T, listener *bufconn.Listener, bytesPerSecond rate.Limit) pb.StoreClient {
	return pb.NewStoreClient(dialServer(t, func(ctx context.Context) (net.Conn, error) {
		connection, err := listener.DialContext(ctx)
		return throttledConn{connection, t.Context(), rate.NewLimiter(bytesPerSecond, 64<<10)}, err
	}))
}

func newRequestOfSize(dataBytes int) *pb.AppendRequest {
	request := newRequest("a/b")
	request.Appends[0].Events = []*pb.NewEvent{{Data: make([]byte, dataBytes)}}
	return request
}

func TestLargeRequestsShareABudgetThatDoesNotDelaySmallOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend, large := &blockingBackend{}, newRequestOfSize(api.MaxAppendBytes)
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

func TestStreamBeyondTheWaitingLimitIsRefusedAfterItsEarlierAppendsAreAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waitingCount = 64
		backend := &blockingBackend{countingBackend: countingBackend{delayed: make(chan api.AppendCallback, 1)}}
		store := connectStandardClient(t, backend)
		ctx, releaseBudget := context.WithCancel(t.Context())
		for range 3 {
			go func() { _, _ = store.Append(ctx, newRequestOfSize(wire.MaxRequestBytes-1024)) }()
		}
		synctest.Wait()
		openStream := func(requests ...*pb.AppendRequest) pb.Store_AppendStreamClient {
			stream, err := store.AppendStream(t.Context())
			require.NoError(t, err)
			for _, request := range requests {
				require.NoError(t, stream.Send(&pb.AppendBatch{Requests: []*pb.AppendRequest{request}}))
			}
			synctest.Wait()
			return stream
		}
		for range waitingCount {
			openStream(newRequestOfSize(300 << 10))
		}
		refused := openStream(newRequest("a/delayed"), newRequestOfSize(300<<10))
		(<-backend.delayed)([]api.AppendResult{{Position: 7}}, nil)
		batch, err := refused.Recv()
		require.NoError(t, err)
		require.EqualValues(t, 7, batch.Outcomes[0].Results[0].Position)
		_, err = refused.Recv()
		require.Equal(t, codes.ResourceExhausted, status.Code(err))
		require.Equal(t, api.CodeOverloaded, wire.FromStatusError(err).Code)

		releaseBudget()
		synctest.Wait()
		require.EqualValues(t, 1+waitingCount, backend.callCount.Load())
	})
}

func TestStalledLargeRequestEndsEarlyButASlowOneCompletes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, startedAt := startServer(t, &countingBackend{}), time.Now()
		_, err := connectThrottledClient(t, listener, 1).Append(t.Context(), newRequestOfSize(1<<20))
		require.Equal(t, codes.Unavailable, status.Code(err))
		require.Equal(t, 10*time.Second, time.Since(startedAt))

		_, err = connectThrottledClient(t, listener, 16<<10).Append(t.Context(), newRequestOfSize(1<<20))
		require.Equal(t, codes.Aborted, status.Code(err), "the answer of the backend")
		require.Greater(t, time.Since(startedAt), time.Minute)
	})
}

func TestOversizedRequestsAreRefusedBeforeTheyAreDecoded(t *testing.T) {
	connection := dialServer(t, startServer(t, &countingBackend{}).DialContext)
	store, builds := pb.NewStoreClient(connection), pb.NewBuildsClient(connection)
	requireTooLarge := func(_ any, err error) {
		require.Equal(t, codes.InvalidArgument, status.Code(err))
		require.Equal(t, api.CodeTooLarge, wire.FromStatusError(err).Code)
	}
	requireTooLarge(store.Append(t.Context(), newRequestOfSize(wire.MaxRequestBytes)))
	requireTooLarge(store.Append(t.Context(), &pb.AppendRequest{Appends: slices.Repeat([]*pb.StreamAppend{{}}, wire.MaxNestedMessages+1)}))
	requireTooLarge(builds.ApplyJobs(t.Context(), &pb.ApplyJobsRequest{Jobs: slices.Repeat([]*pb.Job{{}}, wire.MaxNestedMessages+1)}))

	longText := strings.Repeat("a", wire.MaxSmallRequestBytes)
	_, err := store.ReadEvents(t.Context(), &pb.ReadEventsRequest{Realm: longText})
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
	list, err := builds.ApplyJobs(t.Context(), &pb.ApplyJobsRequest{Jobs: slices.Repeat([]*pb.Job{{Name: longText}}, 8)})
	require.NoError(t, err)
	require.Len(t, list.Jobs, 8)
}
