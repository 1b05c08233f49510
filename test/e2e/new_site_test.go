package e2e

import (
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/test/harness"
)

func TestFirstTransferOfDeletedHistoryResumesAmongHiddenEventsAfterAllNodesAreKilled(t *testing.T) {
	const stream, hiddenAppendCount, appendEvents = "hq/config/images", 70, 1000
	local := startRetentionFleet(t, harness.Shape{Sites: 1, Nodes: 3, HQNodes: 1})
	headquarters, random := local.NewClient("hq"), rand.New(rand.NewPCG(1, 2))
	for index := range hiddenAppendCount + 1 {
		appended := api.StreamAppend{Stream: "hq/" + secret, ExpectedVersion: api.AnyVersion}
		for range appendEvents {
			appended.Events = append(appended.Events, api.NewEvent{ID: api.NewID(), Type: "Tick"})
		}
		if index == hiddenAppendCount {
			appended.Stream, appended.Events = stream, nil
			for range 100 {
				appended.Events = append(appended.Events, newIncompressibleEvent(random, 0, time.Time{}))
			}
		}
		_, err := appendUntilAnswered(t.Context(), headquarters, appended)
		require.NoError(t, err)
	}
	local.deleteCurrentEvents("hq")

	// A site that is restored without its mirror is a new subscriber, and its link can be slowed in advance.
	path := filepath.Join(t.TempDir(), "backup")
	local.requireSuccess(placedSite, "backup", "--realm", placedSite, path)
	local.replaceAllDisks(placedSite)
	local.SetLink(placedSite, linkproxy.Settings{DownloadMbitPerSecond: 0.1})
	local.runRestore(placedSite, path, "--yes")
	local.WaitForStatus(placedSite+"-1", func(status api.Status) bool { return fleet.FindReadablePosition(status, "hq") > 0 })
	names := append(local.ListNodeNames(placedSite), "hq-1")
	local.Kill(names...)
	local.SetLink(placedSite, linkproxy.Settings{})
	local.Restart(names...)
	exportFleet{local.restoreFleet}.requireExported(placedSite, stream)
	local.requireSuccess(placedSite, "verify")
}
