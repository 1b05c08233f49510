package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/test/harness"
)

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
	local.Restart("hq-1")

	requireKeptEvents := func() {
		status := local.WaitForStatus(siteNode, func(status api.Status) bool {
			return strings.Contains(status.Storage.Blocker, "no deletion permit") || findStoredLog(status, placedSite).FirstLocalPosition > 1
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
			return problem.Kind == "retention_blocked"
		})
	})
	waitForHealth(api.HealthDegraded)
	local.Cut(placedSite)
	restartSite(store.MinRetentionBytes)
	requireKeptEvents()

	local.declareNewArchive()
	local.WaitForStatus("hq-1", func(status api.Status) bool { return len(status.Storage.Gaps) > 0 })

	// The site deletes its events only once headquarters has archived them again.
	local.Heal(placedSite)
	local.WaitForStatus(siteNode, func(status api.Status) bool { return findStoredLog(status, placedSite).FirstLocalPosition > 1 })
	require.Empty(t, local.FetchStatus("hq-1").Storage.Gaps)
	require.Greater(t, len(local.replay("hq-1", placedSite)), budgetEvents+budgetEvents/8)
	waitForHealth(api.HealthHealthy)
}
