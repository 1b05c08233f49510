package client_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/server/grpcapi"
)

// stalledMirror is a node whose mirrors receive nothing while isStalled is true.
type stalledMirror struct {
	*fakeNode
	isStalled atomic.Bool
}

func (m *stalledMirror) ReadEvents(_ context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	if request.MinPosition > 0 && m.isStalled.Load() {
		return api.EventPage{}, api.Errorf(api.CodeUnavailable, "the mirror is stalled")
	}
	return api.EventPage{End: true}, nil
}

func (m *stalledMirror) ReadStream(_ context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	if request.Stream == "site/unexported" {
		return api.StreamPage{}, api.Errorf(api.CodePermissionDenied, "the stream is not exported")
	}
	return api.StreamPage{}, nil
}

func TestUnmirroredAppendFailsOnlyTheReadsThatWouldOmitIt(t *testing.T) {
	var lastPosition atomic.Uint64
	realm := startFakeRealm(t, "hq", func(_ *fakeNode, _ []api.StreamAppend, done api.AppendCallback) {
		done([]api.AppendResult{{Position: api.Position(lastPosition.Add(1))}}, nil)
	})
	mirror := &stalledMirror{fakeNode: realm.nodes[0]}
	mirror.isStalled.Store(true)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpcapi.NewServer(grpcapi.Config{Backend: mirror, StatusChanged: realm.termChanged.Changed})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	store := openClient(t, client.Config{Endpoints: []string{listener.Addr().String()}, DisableDiscovery: true, RetryTimeout: 300 * time.Millisecond})
	appendTo := func(stream string) {
		_, err := store.Append(t.Context(), api.StreamAppend{Stream: stream, ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{{ID: "1", Type: "T"}}})
		require.NoError(t, err)
	}
	readCode := func(request api.ReadStreamRequest) api.Code {
		_, err := store.ReadStream(t.Context(), request)
		return api.CodeOf(err)
	}

	appendTo("site/unexported")
	_, err = store.ReadEvents(t.Context(), api.ReadEventsRequest{})
	require.NoError(t, err)

	appendTo("site/a")
	appendTo("site/unexported")
	appendTo("hq/a")
	require.Equal(t, api.CodeUnavailable, readCode(api.ReadStreamRequest{Stream: "site/a"}))
	for _, request := range []api.ReadStreamRequest{{Stream: "site/a", Stale: true}, {Stream: "site/ab"}, {Stream: "other/a"}, {Stream: "hq/a"}} {
		require.Empty(t, readCode(request), "%+v", request)
	}
	for _, filter := range []api.Filter{{}, {Origins: []string{"site"}}, {Origins: []string{"hq", "s*"}}, {StreamPrefix: "*/a"}} {
		_, err = store.ReadEvents(t.Context(), api.ReadEventsRequest{Filter: filter})
		require.Equal(t, api.CodeUnavailable, api.CodeOf(err), "%+v", filter)
	}
	_, err = store.ListStreams(t.Context(), api.ListStreamsRequest{})
	require.ErrorContains(t, err, "which this client has appended")
	for _, request := range []api.ReadEventsRequest{
		{Stale: true}, {Realm: "hq"}, {Filter: api.Filter{Origins: []string{"hq", "other"}}}, {Filter: api.Filter{StreamPrefix: "*/b"}},
	} {
		_, err = store.ReadEvents(t.Context(), request)
		require.NoError(t, err, "%+v", request)
	}

	const manyStreamCount = 4200
	for index := range manyStreamCount {
		appendTo(fmt.Sprint("site/", index))
	}
	last := api.ReadStreamRequest{Stream: fmt.Sprint("site/", manyStreamCount-1)}
	require.Equal(t, api.CodeUnavailable, readCode(last))
	mirror.isStalled.Store(false)
	require.Eventually(t, func() bool { return readCode(last) == "" }, time.Minute, time.Millisecond)
	mirror.isStalled.Store(true)
	require.Empty(t, readCode(api.ReadStreamRequest{Stream: "site/a"}), "the later position includes this one")
}
