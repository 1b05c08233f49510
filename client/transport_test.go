package client_test

import (
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/protoconv"
)

// connectToHandler returns the client of a leader that passes every call but GetStatus and WatchRoute to handle.
func connectToHandler(t *testing.T, retryTimeout time.Duration, handle func(method string, stream grpc.ServerStream) error) *client.Client {
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		switch method, _ := grpc.MethodFromServerStream(stream); method {
		case pb.Store_GetStatus_FullMethodName:
			return stream.SendMsg(protoconv.ToMessage(api.Status{Realm: "site", Node: "node-0", State: api.StateLeader, Leader: "node-0", Ready: true}, &pb.Status{}))
		case pb.Routing_WatchRoute_FullMethodName:
			return status.Error(codes.Unimplemented, "as in the first release")
		default:
			return handle(method, stream)
		}
	}))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	connection := openClient(t, client.Config{Endpoints: []string{listener.Addr().String()}, RetryTimeout: retryTimeout})
	waitForNode(t, connection, "node-0")
	return connection
}

func TestReadThatFailsBetweenItsReplyAndItsStatusReturnsEachEventOnce(t *testing.T) {
	t.Parallel()
	var attemptCount atomic.Int64
	connection := connectToHandler(t, time.Hour, func(_ string, stream grpc.ServerStream) error {
		// This is also a valid EventPage and StreamList.
		err := stream.SendMsg(&pb.StreamPage{Events: []*pb.Event{{}}})
		if attemptCount.Add(1)%2 == 1 {
			return status.Error(codes.Unavailable, "the connection was lost")
		}
		return err
	})
	streamPage, err := connection.ReadStream(t.Context(), api.ReadStreamRequest{Stream: "site/a"})
	require.NoError(t, err)
	require.Len(t, streamPage.Events, 1)
	eventPage, err := connection.ReadEvents(t.Context(), api.ReadEventsRequest{})
	require.NoError(t, err)
	require.Len(t, eventPage.Events, 1)
	list, err := connection.ListStreams(t.Context(), api.ListStreamsRequest{})
	require.NoError(t, err)
	require.Len(t, list.Streams, 1)
}

func TestAppendStreamThatEndsForOverloadRefusesItsAppendsAndCancelsNoOtherCall(t *testing.T) {
	t.Parallel()
	initStarted, finishInit := make(chan struct{}), make(chan struct{})
	var streamCount atomic.Int64
	connection := connectToHandler(t, -1, func(method string, stream grpc.ServerStream) error {
		if method == pb.Admin_Init_FullMethodName {
			close(initStarted)
			<-finishInit
			return stream.SendMsg(&pb.AdminResponse{})
		}
		_, _ = stream.SendHeader(nil), stream.RecvMsg(&pb.AppendBatch{})
		return protoconv.ToStatusError(api.Errorf(api.CodeOverloaded, "stream %d", streamCount.Add(1)))
	})
	initErrors := make(chan error, 1)
	go func() { initErrors <- connection.Init(t.Context()) }()
	<-initStarted
	for _, message := range []string{"stream 1", "stream 2"} {
		_, err := connection.Append(t.Context(), newAppend(0, "1"))
		require.Equal(t, &api.Error{Code: api.CodeOverloaded, Message: message}, err)
	}
	close(finishInit)
	require.NoError(t, <-initErrors)
}

func TestOversizedReadRequestIsRefusedWithoutRetries(t *testing.T) {
	t.Parallel()
	connection := startFakeRealm(t, "site", nil).connectToLeader(t)
	request := api.ReadEventsRequest{Realm: strings.Repeat("a", protoconv.MaxSmallRequestBytes)}
	_, err := connection.ReadEvents(t.Context(), request)
	require.Equal(t, api.CodeTooLarge, api.CodeOf(err))
	var lastError error
	for _, lastError = range api.SubscribeEvents(t.Context(), connection, request) {
		break
	}
	require.Equal(t, api.CodeTooLarge, api.CodeOf(lastError))
}
