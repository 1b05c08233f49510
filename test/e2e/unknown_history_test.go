package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/harness"
)

// startFleetWithUnknownHistory returns a request with the token of a history of site-01 that no realm has any more, and the end of that history.
func startFleetWithUnknownHistory(t *testing.T) (restoreFleet, api.ReadEventsRequest, api.Position) {
	local, path := startRestoreFleet(t, 1), filepath.Join(t.TempDir(), "hq.backup")
	local.appendEvents("site-01", 100)
	lostEnd := local.WaitForMirror("hq", "site-01")
	page, err := local.NewClient("hq").ReadEvents(t.Context(), api.ReadEventsRequest{Realm: "site-01", Limit: 1000})
	require.NoError(t, err)
	local.requireSuccess("hq", "backup", "--realm", "hq", path)
	local.replaceAllDisks("site-01")
	local.replaceAllDisks("hq")
	local.runRestore("hq", path, "--yes", "--ignore-copies", "*")
	local.requireSuccess("site-01", "init")
	local.appendEvents("site-01", 10)
	require.Less(t, local.WaitForMirror("hq", "site-01"), lostEnd)
	return local, api.ReadEventsRequest{Realm: "site-01", Token: page.Token}, lostEnd
}

func waitForLostRange(t *testing.T, local restoreFleet, request api.ReadEventsRequest) *api.LostRange {
	var err error
	harness.WaitUntil(t, func(ctx context.Context) error {
		_, err = local.NewClient("hq").ReadEvents(ctx, request)
		if api.CodeOf(err) != api.CodeFailedPrecondition {
			return errors.Join(errors.New("the token is not refused"), err)
		}
		return nil
	})
	return api.AsError(err, api.CodeInternal).Lost
}

func TestTokenOfAHistoryThatTheLinkedOriginLacksIsRefused(t *testing.T) {
	local, request, lostEnd := startFleetWithUnknownHistory(t)
	require.Equal(t, &api.LostRange{Realm: "site-01", First: 1, Last: lostEnd}, waitForLostRange(t, local, request))
}

func TestTokenPassesNoUnverifiedEventWithoutALink(t *testing.T) {
	local, request, lostEnd := startFleetWithUnknownHistory(t)
	local.Stop(local.ListNodeNames("site-01")...)
	for _, name := range local.ListNodeNames("hq") {
		waitForLinkState(local.Fleet, name, "site-01", false)
	}
	store := newSingleAttemptClient(t, local.Fleet, "hq-1")
	_, err := store.ReadEvents(t.Context(), request)
	require.Equal(t, api.CodeUnavailable, api.CodeOf(err), "%v", err)

	request.Realm = ""
	page := requireAnswer(t, store.ReadEvents, request)
	require.Equal(t, []string{"site-01"}, page.UnverifiedOrigins)
	require.Contains(t, string(local.callHTTP(http.StatusOK, http.MethodGet, "hq-1", "/v1/events?token="+string(page.Token), "", nil)), `"unverified_origins":["site-01"]`)

	// A long replay is fetched as blocks, whose pages the client builds.
	writer := local.NewClient("hq")
	for index := range 60 {
		part := api.StreamAppend{Stream: "hq/long", ExpectedVersion: api.AnyVersion}
		for offset := range 1000 {
			part.Events = append(part.Events, api.NewEvent{ID: fmt.Sprint(index, "-", offset), Type: "Noted"})
		}
		_, err := appendUntilAnswered(t.Context(), writer, part)
		require.NoError(t, err)
	}
	for page, err := range api.ReplayPages(t.Context(), writer, request) {
		require.NoError(t, err)
		require.Equal(t, []string{"site-01"}, page.UnverifiedOrigins)
	}

	// The token has passed no event of the site, so the loss is reported once the link is back.
	request.Token = page.Token
	local.Restart("site-01-1")
	require.Equal(t, &api.LostRange{Realm: "site-01", First: 1, Last: lostEnd}, waitForLostRange(t, local, request))
}

func TestHistoryThatASilentLinkLacksIsNotCalledLost(t *testing.T) {
	local, request, _ := startFleetWithUnknownHistory(t)
	// Headquarters cannot tell this from a loss of the site, after which a restore has started that history.
	local.Pause("site-01-1")
	defer local.Resume("site-01-1")
	request.Realm = "" // Only the merged order is answered once the link has closed.
	store := newSingleAttemptClient(t, local.Fleet, "hq-1")
	harness.WaitUntil(t, func(ctx context.Context) error {
		_, err := store.ReadEvents(ctx, request)
		require.NotEqual(t, api.CodeFailedPrecondition, api.CodeOf(err), err)
		return err
	})
}
