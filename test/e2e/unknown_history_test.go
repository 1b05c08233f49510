package e2e

import (
	"context"
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/knownissue"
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

func TestTokenOfAHistoryThatTheLinkedOriginLacksIsRefused(t *testing.T) {
	local, request, lostEnd := startFleetWithUnknownHistory(t)
	var err error
	harness.WaitUntil(t, func(ctx context.Context) error {
		_, err = local.NewClient("hq").ReadEvents(ctx, request)
		if api.CodeOf(err) != api.CodeFailedPrecondition {
			return errors.Join(errors.New("the token is not refused"), err)
		}
		return nil
	})
	require.Equal(t, &api.LostRange{Realm: "site-01", First: 1, Last: lostEnd}, api.AsError(err, api.CodeInternal).Lost)
}

func TestKnownIssueTokenOfAnUnknownHistoryIsRefusedWithoutALink(t *testing.T) {
	local, request, _ := startFleetWithUnknownHistory(t)
	local.Stop(local.ListNodeNames("site-01")...)
	for _, name := range local.ListNodeNames("hq") {
		waitForLinkState(local.Fleet, name, "site-01", false)
	}
	page, err := local.NewClient("hq").ReadEvents(t.Context(), request)
	knownissue.ExpectFailure(t, err != nil || len(page.Events) > 0, "without a link, a token of an unknown history gets neither the site's events nor a refusal")
}

func TestHistoryThatASilentLinkLacksIsNotCalledLost(t *testing.T) {
	local, request, _ := startFleetWithUnknownHistory(t)
	// Headquarters cannot tell this from a loss of the site, after which a restore has started that history.
	local.Pause("site-01-1")
	defer local.Resume("site-01-1")
	store := newSingleAttemptClient(t, local.Fleet, "hq-1")
	harness.WaitUntil(t, func(ctx context.Context) error {
		_, err := store.ReadEvents(ctx, request)
		require.NotEqual(t, api.CodeFailedPrecondition, api.CodeOf(err), err)
		return err
	})
}
