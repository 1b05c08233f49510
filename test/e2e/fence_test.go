package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

func TestNodeThatDoesNotSeeTheLinkRefusesAFence(t *testing.T) {
	t.Parallel()
	local := restoreFleet{t: t, Fleet: harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 3}, ProxyPeers: true})}
	_, err := newSingleAttemptClient(t, local.Fleet, separateNodeFromLink(local.Fleet)).FenceMirror(t.Context(), api.FenceRequest{Realm: "site-01"})
	require.Contains(t, []api.Code{api.CodeUnavailable, api.CodeFailedPrecondition}, api.CodeOf(err), err)
	local.BlockPeers("hq")
	local.appendEvents("site-01", 10)
	local.requireMirrored("hq", "site-01")
}

func TestBothRealmsReportAFenceOfARunningSite(t *testing.T) {
	local := startRestoreFleet(t, 1)
	local.WaitForMirror("hq", "site-01")
	local.Cut("site-01")
	local.waitUntilSiteIsDisconnected()
	// A fence waits for a reconnection however old the last contact is.
	local.waitForEachNode("hq", func(status api.Status) bool {
		contact := fleet.FindLinkStatus(status, "site-01").LastContact
		return contact == nil || time.Since(*contact) > 2*time.Second
	})
	start := time.Now()
	requireAnswer(t, local.NewClient("hq").FenceMirror, api.FenceRequest{Realm: "site-01"})
	require.GreaterOrEqual(t, time.Since(start), 4*time.Second)
	local.Heal("site-01")
	local.WaitForStatus("site-01-1", isRejectedBy("hq"))
	local.waitForEachNode("hq", func(status api.Status) bool {
		return strings.Contains(fleet.FindMirrorStatus(status, "site-01").Fork, "fence")
	})
}
