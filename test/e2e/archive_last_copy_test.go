package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/test/harness"
)

// acceptLoss lets sites delete the events that the archive has lost.
func (f archiveFleet) acceptLoss() {
	require.NoError(f.t, os.WriteFile(filepath.Join(strings.TrimPrefix(f.url, "file://"), "accept-loss"), nil, 0o600))
}

func TestSiteKeepsTheEventsThatHeadquartersHasLostWithItsArchive(t *testing.T) {
	const siteNode = placedSite + "-1"
	local := startRetentionFleet(t, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1})
	restartSite := func(maxBytes int64) {
		local.Stop(siteNode)
		local.EditConfig(func(config *node.Config) { config.Retention.MaxBytes = maxBytes }, siteNode)
		local.Restart(siteNode)
	}
	restartSite(0)
	writer := newRecordingWriter(t, local.Fleet, placedSite)
	writer.newEvent = newIncompressibleEvent
	writer.appendEvents(budgetEvents + budgetEvents/8)
	local.WaitForStatus("hq-1", func(status api.Status) bool { return findStoredLog(status, placedSite).FirstLocalPosition > 1 })
	local.waitUntilWithinBudget()
	local.Stop("hq-1")
	local.unmountArchive()
	require.NoError(t, os.WriteFile(filepath.Join(strings.TrimPrefix(local.url, "file://"), "new-archive"), nil, 0o600))
	local.Restart("hq-1")
	local.appendEvents(placedSite, 1)
	local.waitUntilArchived()

	requireKeptEvents := func() {
		status := local.WaitForStatus(siteNode, func(status api.Status) bool {
			return strings.Contains(status.Storage.Blocker, "accept-loss") || findStoredLog(status, placedSite).FirstLocalPosition > 1
		})
		require.EqualValues(t, 1, findStoredLog(status, placedSite).FirstLocalPosition)
	}
	waitForHealth := func(expected api.HealthState) {
		local.WaitForStatus("hq-1", func(status api.Status) bool {
			return len(status.Mirrors) > 0 && status.Mirrors[0].Health.State == expected
		})
	}
	restartSite(store.MinRetentionBytes)
	requireKeptEvents()
	local.WaitForStatus("hq-1", func(status api.Status) bool {
		return len(status.Mirrors) > 0 && slices.ContainsFunc(status.Mirrors[0].Health.Problems, func(problem api.HealthProblem) bool {
			return problem.Kind == "retention_blocked" && strings.Contains(problem.Message, "accept-loss")
		})
	})
	waitForHealth(api.HealthDegraded)
	local.Cut(placedSite)
	restartSite(store.MinRetentionBytes)
	requireKeptEvents()

	local.Heal(placedSite)
	local.acceptLoss()
	local.WaitForStatus(siteNode, func(status api.Status) bool { return findStoredLog(status, placedSite).FirstLocalPosition > 1 })
	waitForHealth(api.HealthHealthy)
}
