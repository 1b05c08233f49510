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
