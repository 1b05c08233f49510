package grpcapi_test

import (
	"context"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/protoconv"
	"github.com/kolvana/realmlog/internal/server/grpcapi"
	"github.com/kolvana/realmlog/internal/server/service"
)

// countingBackend has an endless log. It answers an append at once, except that
// it passes the callback of one to the stream "a/delayed" to delayed.
type countingBackend struct {
	service.Backend
	callCount atomic.Int64
	delayed   chan api.AppendCallback
}

func (b *countingBackend) Append(_ context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error) {
	return nil, &api.Error{Code: api.CodeWrongExpectedVersion, Stream: appends[0].Stream, CurrentVersion: new(api.Version(0))}
}

func (b *countingBackend) AppendAsync(_ context.Context, requests []event.AppendRequest, done event.OutcomeHandler) {
	for _, request := range requests {
		if b.callCount.Add(1); request.Appends[0].Stream == "a/delayed" {
			b.delayed <- done.BindTag(request.Tag)
		} else {
			done(request.Tag, []api.AppendResult{{Position: 7}}, nil)
		}
	}
}

func (b *countingBackend) ReadEvents(_ context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	b.callCount.Add(1)
	return api.EventPage{Events: []api.Event{{NewEvent: api.NewEvent{Data: make([]byte, 256<<10)}}}, Cursor: request.After + 1}, nil
}

// connectStandardClient returns a client with gRPC's own codec, as in another language.
func connectStandardClient(t *testing.T, backend service.Backend) pb.StoreClient {
	return pb.NewStoreClient(dialServer(t, startServer(t, backend).DialContext))
}

func startServer(t *testing.T, backend service.Backend) *bufconn.Listener {
	return startServerWithBudget(t, backend, budget.New(budget.DefaultCapacity))
}

func startServerWithBudget(t *testing.T, backend service.Backend, memory *budget.Budget) *bufconn.Listener {
	listener := bufconn.Listen(64 << 10)
	server := grpcapi.NewServer(grpcapi.Config{Backend: backend, Builds: echoingBuilds{}, Admission: service.Admission{CheckNode: func() error { return nil }, CountRefusals: func(int) {}}})
	go func() { _ = server.Serve(memory.WrapListener(listener, 100)) }()
	t.Cleanup(server.Stop)
	return listener
}

func dialServer(t *testing.T, dial func(context.Context) (net.Conn, error)) *grpc.ClientConn {
	connection, err := grpc.NewClient("passthrough:///memory", grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return dial(ctx) }))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func newRequest(stream string) *pb.AppendRequest {
	return &pb.AppendRequest{Appends: []*pb.StreamAppend{{Stream: stream, Expectation: pb.Expectation_EXPECTATION_NO_STREAM}}}
}

func TestUnaryRefusalHasStatusCodeAndDetails(t *testing.T) {
	_, err := connectStandardClient(t, &countingBackend{}).Append(t.Context(), newRequest("a/b"))
	require.Equal(t, codes.Aborted, status.Code(err))
	require.Equal(t, &api.Error{Code: api.CodeWrongExpectedVersion, Stream: "a/b", CurrentVersion: new(api.Version(0))}, protoconv.FromStatusError(err))
}

func TestAppendsOfOneBatchHaveIndependentOutcomesAlsoAfterHalfClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend := &countingBackend{delayed: make(chan api.AppendCallback, 1)}
		stream, err := connectStandardClient(t, backend).AppendStream(t.Context())
		require.NoError(t, err)
		withoutExpectation := &pb.AppendRequest{Appends: []*pb.StreamAppend{{Stream: "a/b"}}}
		require.NoError(t, stream.Send(&pb.AppendBatch{Requests: []*pb.AppendRequest{newRequest("a/delayed"), withoutExpectation}}))
		require.NoError(t, stream.Send(&pb.AppendBatch{Requests: []*pb.AppendRequest{newRequest("a/b")}}))
		require.NoError(t, stream.CloseSend())

		outcomes := map[uint64]*pb.AppendOutcome{}
		for len(outcomes) < 3 {
			if len(outcomes) == 2 {
				(<-backend.delayed)(nil, io.ErrClosedPipe)
			}
			batch, err := stream.Recv()
			require.NoError(t, err)
			for _, outcome := range batch.Outcomes {
				outcomes[outcome.Sequence] = outcome
			}
		}
		require.EqualValues(t, api.CodeOutcomeUnknown, outcomes[0].Error.Code)
		require.EqualValues(t, api.CodeInvalidArgument, outcomes[1].Error.Code)
		require.EqualValues(t, 7, outcomes[2].Results[0].Position)
		_, err = stream.Recv()
		require.ErrorIs(t, err, io.EOF)
	})
}

func TestDelayedBatchIsRefusedOnlyBehindManyUnansweredAppends(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const unansweredCount = 2000
		backend := &countingBackend{delayed: make(chan api.AppendCallback, unansweredCount)}
		stream, err := connectStandardClient(t, backend).AppendStream(t.Context())
		require.NoError(t, err)
		appendAfterDelay := func(queueDelayMilliseconds uint32) *pb.AppendOutcome {
			require.NoError(t, stream.Send(&pb.AppendBatch{Requests: []*pb.AppendRequest{newRequest("a/b")}, QueueDelayMs: queueDelayMilliseconds}))
			batch, err := stream.Recv()
			require.NoError(t, err)
			return batch.Outcomes[0]
		}
		require.Nil(t, appendAfterDelay(5000).Error)
		require.NoError(t, stream.Send(&pb.AppendBatch{Requests: slices.Repeat([]*pb.AppendRequest{newRequest("a/delayed")}, unansweredCount)}))
		refused := appendAfterDelay(5000)
		require.EqualValues(t, api.CodeOverloaded, refused.GetError().GetCode())
		require.EqualValues(t, unansweredCount+1, refused.Sequence)
		accepted := appendAfterDelay(1)
		require.Nil(t, accepted.Error)
		require.EqualValues(t, unansweredCount+2, accepted.Sequence)
		require.EqualValues(t, unansweredCount+2, backend.callCount.Load())
	})
}

func TestClientThatReadsNoOutcomesIsThrottled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchCount, batchSize = 120, 1000
		backend := &countingBackend{}
		stream, err := connectStandardClient(t, backend).AppendStream(t.Context())
		require.NoError(t, err)
		go func() {
			for range batchCount {
				_ = stream.Send(&pb.AppendBatch{Requests: slices.Repeat([]*pb.AppendRequest{newRequest("a/b")}, batchSize)})
			}
		}()
		synctest.Wait()
		require.Less(t, backend.callCount.Load(), int64(batchCount*batchSize))
		for outcomeCount := 0; outcomeCount < batchCount*batchSize; {
			batch, err := stream.Recv()
			require.NoError(t, err)
			outcomeCount += len(batch.Outcomes)
		}
	})
}

func TestStalledSubscriberHoldsFewPagesAndResumesWithoutGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend := &countingBackend{}
		stream, err := connectStandardClient(t, backend).SubscribeEvents(t.Context(), &pb.ReadEventsRequest{Wait: true})
		require.NoError(t, err)
		synctest.Wait()
		require.LessOrEqual(t, backend.callCount.Load(), int64(3))
		for cursor := range 20 {
			page, err := stream.Recv()
			require.NoError(t, err)
			require.EqualValues(t, cursor+1, page.Cursor)
		}
	})
}
