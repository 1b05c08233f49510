package e2e

import (
	"bytes"
	"context"
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

func TestRelayOfAnArchivedHistoryNeitherReplacesNorStopsTheMirror(t *testing.T) {
	t.Parallel()
	const directLink = "site-02:site-01"
	local := restoreFleet{t: t, Fleet: harness.Start(t, harness.Options{
		Shape: harness.Shape{Sites: 2, Nodes: 1, HQNodes: 1}, Mirrors: map[string][]string{"site-02": {"site-01"}},
		DirectLinks: []fleet.DirectLink{{From: "site-02", To: "site-01"}},
	})}
	local.appendEvents("site-01", 100)
	path := local.createBackup("site-01")
	local.appendEvents("site-01", 10)
	local.WaitForMirror("hq", "site-01")
	local.WaitForMirror("site-02", "site-01")
	local.Cut("site-01")
	local.restoreBackup("site-01", path)
	local.WaitForStatus("site-02-1", reportsFork)

	// cutUntilRelayIsRefused runs action while only headquarters, which has the old history, offers the origin.
	cutUntilRelayIsRefused := func(action func()) {
		countRefusals := func() int {
			log, _ := os.ReadFile(local.Node("site-02-1").LogPath)
			return bytes.Count(log, []byte("its history is archived here"))
		}
		initialCount := countRefusals()
		local.Cut(directLink)
		waitForLinkState(local.Fleet, "site-02-1", "site-01", false)
		action()
		harness.WaitUntil(t, func(context.Context) error {
			if countRefusals() == initialCount {
				return errors.New("site-02 has not refused the relay")
			}
			return nil
		})
		require.False(t, reportsFork(local.FetchStatus("site-02-1")))
		local.Heal(directLink)
		local.appendEvents("site-01", 1)
		local.requireMirrored("site-02", "site-01")
	}
	cutUntilRelayIsRefused(func() { local.requireSuccess("site-02", "fork", "resolve", "site-01", "--yes") })
	cutUntilRelayIsRefused(func() {})
}
