package grpcapi_test

import (
	"context"
	"maps"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/server/grpcapi"
)

func TestMetadataOfAWaitingCallIsCharged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := budget.New(budget.DefaultCapacity)
		connection := dialServer(t, startServerWithBudget(t, &countingBackend{}, memory).DialContext)
		ctx := metadata.AppendToOutgoingContext(t.Context(), "padding", strings.Repeat("x", 60<<10))
		_, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, pb.Store_ReadStream_FullMethodName)
		require.NoError(t, err)
		synctest.Wait()
		require.Greater(t, maps.Collect(memory.ListUsage())[budget.Call], int64(60<<10))
	})
}

func TestUnaryCallIsAuthenticatedBeforeItsMessageAndEndsWithItsCredentials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend, listener, revokers := &countingBackend{}, bufconn.Listen(64<<10), make(chan func(), 1)
		server := grpcapi.NewServer(grpcapi.Config{Backend: backend}, grpc.ChainUnaryInterceptor(
			func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
				ctx, revoke := context.WithCancel(ctx)
				revokers <- revoke
				return handle(ctx, request)
			}))
		go func() { _ = server.Serve(budget.New(budget.DefaultCapacity).WrapListener(listener, 1)) }()
		defer server.Stop()
		call, err := dialServer(t, listener.DialContext).NewStream(t.Context(), &grpc.StreamDesc{}, pb.Store_ReadEvents_FullMethodName)
		require.NoError(t, err)
		synctest.Wait()
		require.Len(t, revokers, 1)
		(<-revokers)()
		require.NoError(t, call.SendMsg(&pb.ReadEventsRequest{}))
		require.Equal(t, codes.Unavailable, status.Code(call.RecvMsg(&pb.ReadEventsRequest{})))
		require.Zero(t, backend.callCount.Load())
	})
}

// largeBuilds answers with a list and a log of 200 KiB.
type largeBuilds struct{ api.Builds }

func (largeBuilds) ListWants(context.Context, api.BuildListRequest) (api.WantList, error) {
	return api.WantList{Wants: []api.Want{{Message: strings.Repeat("x", 200<<10)}}}, nil
}

func (largeBuilds) GetRunLogs(context.Context, api.RunLogsRequest) (api.RunLogs, error) {
	return api.RunLogs{Data: make([]byte, 200<<10)}, nil
}

func TestUnreadListsAndLogsCountAgainstTheReadBudget(t *testing.T) {
	for _, method := range []string{pb.Builds_ListWants_FullMethodName, pb.Builds_GetRunLogs_FullMethodName} {
		synctest.Test(t, func(t *testing.T) {
			memory, listener := budget.New(budget.DefaultCapacity), bufconn.Listen(64<<10)
			server := grpcapi.NewServer(grpcapi.Config{Backend: &countingBackend{}, Builds: largeBuilds{}})
			go func() { _ = server.Serve(memory.WrapListener(listener, 1)) }()
			defer server.Stop()
			call, err := dialServer(t, listener.DialContext).NewStream(t.Context(), &grpc.StreamDesc{}, method)
			require.NoError(t, err)
			require.NoError(t, call.SendMsg(&emptypb.Empty{}))
			synctest.Wait()
			require.GreaterOrEqual(t, maps.Collect(memory.ListUsage())[budget.Read], int64(200<<10), method)
			require.NoError(t, call.RecvMsg(&emptypb.Empty{}))
			synctest.Wait()
			require.Zero(t, maps.Collect(memory.ListUsage())[budget.Read])
		})
	}
}
