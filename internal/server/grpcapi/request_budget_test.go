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
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/protoconv"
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
			time.Sleep(budget.MaxRequestWait)
			synctest.Wait()
		}
		require.Equal(t, api.CodeOverloaded, protoconv.FromStatusError(<-failures).Code)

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
		// One client may fill half of the 128 MiB for waiting requests.
		const waitingCount = 64
		backend := &blockingBackend{countingBackend: countingBackend{delayed: make(chan api.AppendCallback, 1)}}
		store := connectStandardClient(t, backend)
		ctx, releaseBudget := context.WithCancel(t.Context())
		for range 2 {
			go func() { _, _ = store.Append(ctx, newRequestOfSize(protoconv.MaxRequestBytes-1024)) }()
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
		require.Equal(t, api.CodeOverloaded, protoconv.FromStatusError(err).Code)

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
	synctest.Test(t, func(t *testing.T) {
		connection := dialServer(t, startServer(t, &countingBackend{}).DialContext)
		store, builds := pb.NewStoreClient(connection), pb.NewBuildsClient(connection)
		requireTooLarge := func(_ any, err error) {
			require.Equal(t, codes.InvalidArgument, status.Code(err))
			require.Equal(t, api.CodeTooLarge, protoconv.FromStatusError(err).Code)
		}
		requireTooLarge(store.Append(t.Context(), newRequestOfSize(protoconv.MaxRequestBytes)))
		requireTooLarge(store.Append(t.Context(), &pb.AppendRequest{Appends: slices.Repeat([]*pb.StreamAppend{{}}, protoconv.MaxNestedMessages+1)}))
		requireTooLarge(builds.ApplyJobs(t.Context(), &pb.ApplyJobsRequest{Jobs: slices.Repeat([]*pb.Job{{}}, protoconv.MaxNestedMessages+1)}))

		longText := strings.Repeat("a", protoconv.MaxSmallRequestBytes)
		_, err := store.ReadEvents(t.Context(), &pb.ReadEventsRequest{Realm: longText})
		require.Equal(t, codes.ResourceExhausted, status.Code(err))
		list, err := builds.ApplyJobs(t.Context(), &pb.ApplyJobsRequest{Jobs: slices.Repeat([]*pb.Job{{Name: longText}}, 8)})
		require.NoError(t, err)
		require.Len(t, list.Jobs, 8)
	})
}

// countingConn adds what it has written to writtenBytes.
type countingConn struct {
	net.Conn
	writtenBytes *atomic.Int64
}

func (c countingConn) Write(data []byte) (int, error) {
	c.writtenBytes.Add(int64(len(data)))
	return c.Conn.Write(data)
}

func TestNodeReceivesOnlyAWindowOfEachRequestThatItHasNoMemoryFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = 50
		var writtenBytes atomic.Int64
		listener := startServer(t, &blockingBackend{})
		// These take the large windows.
		for range 32 {
			connection, err := listener.Dial()
			require.NoError(t, err)
			defer connection.Close()
		}
		store := pb.NewStoreClient(dialServer(t, func(ctx context.Context) (net.Conn, error) {
			connection, err := listener.DialContext(ctx)
			return countingConn{connection, &writtenBytes}, err
		}))
		for range 3 {
			go func() { _, _ = store.Append(t.Context(), newRequestOfSize(protoconv.MaxRequestBytes-1024)) }()
		}
		request, read := newRequestOfSize(900<<10), &pb.ReadEventsRequest{Realm: strings.Repeat("a", 900<<10)}
		for name, call := range map[string]func(){
			"Append":          func() { _, _ = store.Append(t.Context(), request) },
			"ReadEvents":      func() { _, _ = store.ReadEvents(t.Context(), read) },
			"SubscribeEvents": func() { _, _ = store.SubscribeEvents(t.Context(), read) },
			"AppendStream": func() {
				if stream, err := store.AppendStream(t.Context()); err == nil {
					_ = stream.Send(&pb.AppendBatch{Requests: []*pb.AppendRequest{request}})
				}
			},
		} {
			synctest.Wait()
			writtenBytes.Store(0)
			for range callCount {
				go call()
			}
			synctest.Wait()
			require.InEpsilon(t, callCount*budget.SmallWindowBytes, writtenBytes.Load(), 0.01, name)
		}
	})
}

func TestCallWithOneRequestIsRefusedIfFurtherBytesFollow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend := &blockingBackend{}
		connection := dialServer(t, startServer(t, backend).DialContext)
		stream, err := connection.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true}, pb.Store_Append_FullMethodName)
		require.NoError(t, err)
		require.NoError(t, stream.SendMsg(newRequest("a/first")))
		require.NoError(t, stream.SendMsg(newRequest("a/second")))
		synctest.Wait()
		require.Zero(t, backend.blockedCount.Load(), "calls that hold an unread message")
		require.Equal(t, codes.InvalidArgument, status.Code(stream.RecvMsg(new(pb.AppendResponse))))
	})
}
