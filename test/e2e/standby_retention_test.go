package e2e

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/test/harness"
)

func TestRestoreFromAStandbyHasTheEventsThatHeadquartersHadDeleted(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	local := startArchiveFleet(t, harness.Options{Shape: harness.Shape{HQNodes: 1}, ArchiveURL: "file://" + directory, HQExports: []string{"hq/"}})
	order := newNumberedAppend("hq/orders", 1)
	_, err := appendUntilAnswered(t.Context(), local.NewClient("hq"), order)
	require.NoError(t, err)
	local.deleteCurrentEvents("hq")
	local.WaitForMirror(placedSite, "hq")

	local.Kill("hq-1")
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Mkdir(directory, 0o700))
	local.replaceAllDisks("hq")
	waitForLinkState(local.Fleet, placedSite+"-1", "hq", false)
	local.requireFailure("mount its filesystem", "hq", "restore", "--from-mirror", local.Node(placedSite+"-1").GRPCAddress, "--yes")
	local.runRestore("hq", "--from-mirror", local.Node(placedSite+"-1").GRPCAddress, "--yes", "--ignore-archive")
	page := requireAnswer(t, local.NewClient("hq").ReadStream, api.ReadStreamRequest{Stream: order.Stream})
	require.Equal(t, order.Events[0].ID, page.Events[0].ID)
}

func TestStandbyExtendsTheMirrorsOfARestorePoint(t *testing.T) {
	t.Parallel()
	const standby, closed = "site-01", "site-02"
	options := harness.Options{Shape: harness.Shape{Sites: 2, Nodes: 1, HQNodes: 1}, HQExports: []string{"hq/"}, Mirrors: map[string][]string{standby: {closed}}}
	for _, usesLink := range []bool{false, true} {
		t.Run(fmt.Sprint("over a link: ", usesLink), func(t *testing.T) {
			options.ArchiveURL = "file://" + t.TempDir()
			local := archiveFleet{restoreFleet: restoreFleet{t: t, Fleet: harness.Start(t, options)}, url: options.ArchiveURL}
			local.appendEvents(closed, 700)
			local.WaitForStatus("hq-1", func(status api.Status) bool { return findStoredLog(status, closed).ArchivedPosition > 700 })
			earlierURL := local.copyArchive()
			local.appendEvents(closed, 900)
			expected := listEventIDs(local.requireMirrored(standby, closed))
			local.Wipe(closed + "-1")
			local.requireMirrored(standby, "hq")

			local.EditConfig(func(config *node.Config) { config.Archive.URL = earlierURL }, "hq-1")
			local.replaceAllDisks("hq")
			waitForLinkState(local.Fleet, standby+"-1", "hq", false)
			source := "--from-mirror=" + local.Node(standby+"-1").GRPCAddress
			if usesLink {
				source = "--from-archive=" + earlierURL
			}
			require.True(t, local.runRestore("hq", source, "--yes").UsesArchive)
			require.Equal(t, expected, listEventIDs(local.replay("hq-1", closed)))
			require.Subset(t, listEventIDs(local.replay("hq-1", "")), expected)
			local.WaitForStatus("hq-1", func(status api.Status) bool {
				return int(findStoredLog(status, closed).ArchivedPosition) == len(expected)
			})
		})
	}
}

func TestPromotedStandbyGivesUpTheOtherDataCentre(t *testing.T) {
	t.Parallel()
	local := startArchiveFleet(t, harness.Options{
		Shape: harness.Shape{HQNodes: 3, HasStandby: true}, TLS: true, ArchiveURL: "file://" + t.TempDir(), RetentionBytes: store.MinRetentionBytes,
	})
	local.WaitForMirror(fleet.Standby, "hq")
	local.Kill(local.ListNodeNames("hq")...)
	exportFleet{local.restoreFleet}.promote(fleet.Standby, "--force")
	local.WaitForMirror(fleet.Standby, placedSite)
	for _, name := range local.ListNodeNames(fleet.Standby) {
		local.EditConfig(func(config *node.Config) { config.Failover.Addresses = []string{} }, name)
		local.Stop(name)
		local.Restart(name)
		local.WaitForReady(name)
		require.Nil(t, local.FetchStatus(name).Failover)
	}
	local.writer.appendEvents(budgetEvents + budgetEvents/8)
	local.WaitForStatus(placedSite+"-1", func(status api.Status) bool { return findStoredLog(status, placedSite).FirstLocalPosition > 1 })

	// An empty node starts as the standby.
	local.Wipe("standby-2")
	local.Restart("standby-2")
	local.WaitForStatus("standby-2", func(status api.Status) bool { return status.Realm == "hq" })
	require.Equal(t, listEventIDs(local.replay("standby-1", "hq"))[0], listEventIDs(local.replay("standby-2", "hq"))[0])

	// No site can tell the old headquarters of the promotion.
	local.Kill(placedSite + "-1")
	local.Restart(local.ListNodeNames("hq")...)
	local.WaitForStatus("hq-1", func(status api.Status) bool { return status.Realm == fleet.Standby })
}
