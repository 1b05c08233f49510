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

// agedBackend is a trimmedBackend whose realm has its first local event at floorTime.
type agedBackend struct {
	trimmedBackend
	floorTime time.Time
}

func (b agedBackend) ReadEvents(_ context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	if !b.floorTime.Before(request.Filter.Since) {
		return api.EventPage{}, api.Errorf(api.CodeEventsDeleted, "the events since %v may be deleted", request.Filter.Since)
	}
	page := api.EventPage{Events: []api.Event{{Stream: request.Filter.StreamPrefix + "-2"}}, End: true}
	if b.firstLocal <= 5 {
		page.Events = append(page.Events, api.Event{Stream: request.Filter.StreamPrefix, Version: b.firstLocal})
	}
	return page, nil
}

func TestMaxAgeHidesDeletedEventsOnlyIfTheyAreCertainlyTooOld(t *testing.T) {
	for _, test := range []struct {
		floorAge             time.Duration
		firstLocal, expected api.Version
	}{{time.Hour, 3, 3}, {time.Hour, 6, 6}, {0, 3, 0}, {0, 6, 0}} {
		backend := agedBackend{trimmedBackend{firstLocal: test.firstLocal}, time.Now().Add(-test.floorAge)}
		call := &readCall{streamsServer: streamsServer{backend: backend}, ctx: t.Context()}
		firstVisible, err := call.findFirstSince("site/valve", 0, 6, time.Now().Add(-time.Minute))
		require.NoError(t, err)
		require.Equal(t, test.expected, firstVisible, "%+v", test)
	}
}

// cachedBackend is an agedBackend that still has the expired version 0 in a cache.
type cachedBackend struct{ agedBackend }

func (cachedBackend) BriefStatus(context.Context) (api.Status, error) {
	return api.Status{Clock: api.ClockStatus{Time: time.Now()}}, nil
}

func (b cachedBackend) ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	if request.ResolveFrom() == 0 {
		return api.StreamPage{LastVersion: 5, Events: []api.Event{{Stream: request.Stream, Time: time.Now().Add(-time.Hour)}}}, nil
	}
	return b.agedBackend.ReadStream(ctx, request)
}

func TestMaxAgeHidesADeletedEventThatIsStillReadable(t *testing.T) {
	server, backend := &countingReadServer{}, cachedBackend{agedBackend{trimmedBackend{firstLocal: 3}, time.Now()}}
	call := &readCall{streamsServer: streamsServer{backend: backend, names: "site"}, ctx: t.Context(), call: server, remainingCount: 1}
	firstVisible, err := call.applyMetadata("site/valve", streamMetadata{MaxAgeSeconds: 60})
	require.NoError(t, err)
	err = call.sendStream(&api.ReadStreamRequest{Stream: "site/valve"}, firstVisible)
	require.Zero(t, server.messageCount)
	require.Equal(t, api.CodeEventsDeleted, api.CodeOf(err))
}

func TestKnownIssueMirroredStreamWithLocalEventsIsReadableWithoutTheArchive(t *testing.T) {
	call := &readCall{streamsServer: streamsServer{backend: trimmedBackend{}, names: "hq"}, ctx: t.Context()}
	_, err := call.findFirstVisible(&api.ReadStreamRequest{Stream: "site/valve"})
	knownissue.ExpectFailure(t, err == nil, "only the archive tells a restarted node whether the stream has metadata")
}
