package access_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/server/access"
	"github.com/kolvana/realmlog/internal/server/service"
)

// archiveBackend returns the events of a fork's archive, which keep the name of their origin.
type archiveBackend struct{ service.Backend }

func (archiveBackend) ReadEvents(context.Context, api.ReadEventsRequest) (api.EventPage, error) {
	return api.EventPage{Events: []api.Event{{Stream: "site/salary"}, {Stream: "site/stock"}}}, nil
}

func TestReplayOfAnArchiveFollowsTheGrantsOfTheArchive(t *testing.T) {
	ctx := auth.WithPrincipal(t.Context(), &auth.Principal{Name: "auditor", Grants: []auth.Grant{{Role: auth.RoleRead, Prefix: "site-fork-1/stock"}}})
	page, err := access.NewBackend(archiveBackend{}).ReadEvents(ctx, api.ReadEventsRequest{Realm: "site-fork-1"})
	require.NoError(t, err)
	require.Equal(t, []api.Event{{Stream: "site/stock"}}, page.Events)
}

// systemBackend has one event in each of systemStreams.
type systemBackend struct{ service.Backend }

var systemStreams = []string{"site/$checkpoint", "site/$checkpoint/pages", "site/$enrollment"}

func listSystemEvents(after string) (events []api.Event) {
	for _, stream := range systemStreams {
		if stream > after {
			events = append(events, api.Event{Stream: stream})
		}
	}
	return events
}

func (systemBackend) ReadStream(context.Context, api.ReadStreamRequest) (api.StreamPage, error) {
	return api.StreamPage{}, nil
}

func (systemBackend) ReadEvents(context.Context, api.ReadEventsRequest) (api.EventPage, error) {
	return api.EventPage{Events: listSystemEvents("")}, nil
}

func (systemBackend) ReadLatest(_ context.Context, request api.ReadLatestRequest) (api.LatestPage, error) {
	events := listSystemEvents(request.After)
	return api.LatestPage{Events: events[:1], End: len(events) == 1}, nil
}

func TestCheckpointPagesNeedAGrantForTheWholeRealm(t *testing.T) {
	for prefix, isGranted := range map[string]bool{"site/$": false, "site/": true} {
		ctx := auth.WithPrincipal(t.Context(), &auth.Principal{Name: "auditor", Grants: []auth.Grant{{Role: auth.RoleRead, Prefix: prefix}}})
		backend, expected := access.NewBackend(systemBackend{}), listSystemEvents("")
		if !isGranted {
			expected = []api.Event{expected[0], expected[2]}
		}
		_, err := backend.ReadStream(ctx, api.ReadStreamRequest{Stream: systemStreams[1]})
		require.Equal(t, isGranted, err == nil)
		page, err := backend.ReadEvents(ctx, api.ReadEventsRequest{Realm: "site"})
		require.NoError(t, err)
		require.Equal(t, expected, page.Events)
		latest, err := backend.ReadLatest(ctx, api.ReadLatestRequest{StreamPrefix: "site/", After: systemStreams[0]})
		require.NoError(t, err)
		require.Equal(t, expected[1:2], latest.Events)
	}
}
