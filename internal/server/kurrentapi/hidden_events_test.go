package kurrentapi

import (
	"context"
	"testing"
	"time"

	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/streams"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/internal/server/service"
)

// trimmedBackend has one stream with the versions 0 to 5, which were committed now. Those below firstLocal are deleted and unreachable.
type trimmedBackend struct {
	service.Backend
	firstLocal api.Version
}

func (trimmedBackend) AssignCursors(context.Context, string, []api.Event) error { return nil }

func (b trimmedBackend) ReadStream(_ context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	page, from := api.StreamPage{LastVersion: 5}, request.ResolveFrom()
	if request.Backward {
		from = min(from, page.LastVersion)
	}
	switch {
	case isMetadataStream(request.Stream):
		return api.StreamPage{}, api.Errorf(api.CodeUnavailable, "the stream tables are in the unreachable archive")
	case from < b.firstLocal:
		return api.StreamPage{}, api.Errorf(api.CodeEventsDeleted, "version %d is deleted", from)
	case from <= page.LastVersion:
		page.Events = []api.Event{{Stream: request.Stream, Version: from, Time: time.Now()}}
	}
	return page, nil
}

type countingReadServer struct {
	streams.Streams_ReadServer
	messageCount int
}

func (s *countingReadServer) SendMsg(any) error {
	s.messageCount++
	return nil
}

func TestBackwardReadNeedsNoDeletedEventThatMetadataHides(t *testing.T) {
	for _, test := range []struct {
		from, firstLocal, firstVisible api.Version
		expectedCount                  int
		expectedCode                   api.Code
	}{
		{api.StreamEnd, 3, 3, 3, ""},
		{2, 3, 3, 0, ""},
		{api.StreamEnd, 6, 6, 0, ""},
		{api.StreamEnd, 3, 2, 3, api.CodeEventsDeleted},
		{api.StreamEnd, 6, 5, 0, api.CodeEventsDeleted},
	} {
		server := &countingReadServer{}
		call := &readCall{
			streamsServer: streamsServer{backend: trimmedBackend{firstLocal: test.firstLocal}, names: "site"},
			ctx:           t.Context(), call: server, isBackward: true, remainingCount: 100,
		}
		err := call.sendStream(&api.ReadStreamRequest{Stream: "site/valve", From: &test.from, Backward: true}, test.firstVisible)
		require.Equal(t, test.expectedCode, api.CodeOf(err), "%+v", test)
		require.Equal(t, test.expectedCount, server.messageCount, "%+v", test)
	}
}

func TestKnownIssueMaxAgeHidesDeletedEventsThatDirectlyPrecedeAVisibleOne(t *testing.T) {
	call := &readCall{streamsServer: streamsServer{backend: trimmedBackend{firstLocal: 3}}, ctx: t.Context()}
	firstVisible, err := call.findFirstSince("site/valve", 0, 6, time.Now().Add(-time.Minute))
	require.NoError(t, err)
	knownissue.ExpectFailure(t, firstVisible == 3, "the store reports no time for deleted events, so they count as visible")
}

func TestKnownIssueMirroredStreamWithLocalEventsIsReadableWithoutTheArchive(t *testing.T) {
	call := &readCall{streamsServer: streamsServer{backend: trimmedBackend{}, names: "hq"}, ctx: t.Context()}
	_, err := call.findFirstVisible(&api.ReadStreamRequest{Stream: "site/valve"})
	knownissue.ExpectFailure(t, err == nil, "only the archive tells a restarted node whether the stream has metadata")
}
