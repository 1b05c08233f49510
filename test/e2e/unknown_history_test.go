package e2e

import (
	"context"
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/harness"
)

func TestTokenOfAHistoryThatTheLinkedOriginLacksIsRefused(t *testing.T) {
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

	harness.WaitUntil(t, func(ctx context.Context) error {
		_, err = local.NewClient("hq").ReadEvents(ctx, api.ReadEventsRequest{Realm: "site-01", Token: page.Token})
		if api.CodeOf(err) != api.CodeFailedPrecondition {
			return errors.Join(errors.New("the token is not refused"), err)
		}
		return nil
	})
	require.Equal(t, &api.LostRange{Realm: "site-01", First: 1, Last: lostEnd}, api.AsError(err, api.CodeInternal).Lost)
}
