package e2e

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/test/harness"
)

// startBackedUpHeadquarters returns a fleet and the path of a backup that lists each of its sites.
func startBackedUpHeadquarters(t *testing.T, options harness.Options) (restoreFleet, string) {
	local, path := restoreFleet{Fleet: harness.Start(t, options), t: t}, filepath.Join(t.TempDir(), "hq.backup")
	local.appendEvents("hq", 200)
	local.requireSuccess("hq", "backup", path)
	return local, path
}

func (f restoreFleet) runRestore(realm string, arguments ...string) (incarnation api.Incarnation) {
	f.t.Helper()
	output := f.requireSuccess(realm, append([]string{"restore", "--json"}, arguments...)...)
	require.NoError(f.t, json.Unmarshal([]byte(output), &incarnation))
	return incarnation
}

func TestRestoreOfHeadquartersUsesTheLongestCopyAndNamesAbsentSites(t *testing.T) {
	t.Parallel()
	local, path := startBackedUpHeadquarters(t, harness.Options{Shape: harness.Shape{Sites: 3, Nodes: 1, HQNodes: 3}})
	local.appendEvents("hq", 30)
	shorterEnd := local.WaitForMirror("site-01", "hq")
	local.Cut("site-01")
	local.appendEvents("hq", 1200)
	order, err := local.NewClient("hq").Append(t.Context(), newNumberedAppend("hq/orders", 1))
	require.NoError(t, err)
	longestEnd, expected := local.WaitForMirror("site-02", "hq"), formatEventLines(local.replay("site-02-1", "hq"))
	local.Cut("site-02")
	local.appendEvents("hq", 5)
	local.WaitForMirror("site-03", "hq")
	local.Cut("site-03")
	local.replaceAllDisks("hq")
	local.Heal("site-01", "site-02")

	incarnation := local.runRestore("hq", path, "--yes")
	require.Equal(t, longestEnd, incarnation.ParentPosition)
	require.Equal(t, []api.LogCopy{
		{Realm: "site-02", Position: longestEnd, State: api.CopyUsed},
		{Realm: "site-01", Position: shorterEnd, State: api.CopyNotLonger},
		{Realm: "site-03", State: api.CopyNoAnswer},
	}, incarnation.Copies)
	require.Equal(t, expected, formatEventLines(local.replay("hq-3", "hq"))[:longestEnd])
	retry, err := local.NewClient("hq").Append(t.Context(), newNumberedAppend("hq/orders", 1))
	require.NoError(t, err)
	require.True(t, retry[0].Duplicate)
	require.Equal(t, order[0].Position, retry[0].Position)
	local.requireMirrored("site-01", "hq")
	local.requireMirrored("site-02", "hq")

	local.Heal("site-03")
	local.waitForEachNode("hq", isRejectedBy("site-03"))
	status := local.requireSuccess("hq", "status")
	require.Contains(t, status, "site-03 rejects this history of hq")
	require.NotRegexp(t, "site-0[12] rejects", status)
}

func TestRestoreOfASiteFromAFileAddsTheEventsAtHeadquarters(t *testing.T) {
	local, path := startRestoreFleet(t, 3), filepath.Join(t.TempDir(), "site.backup")
	local.appendEvents("site-01", 100)
	local.requireSuccess("site-01", "backup", path)
	backupEnd := local.WaitForMirror("hq", "site-01")
	local.appendEvents("site-01", 700)
	mirrorEnd := local.WaitForMirror("hq", "site-01")
	local.replaceAllDisks("site-01")

	require.Equal(t, backupEnd, local.runRestore("site-01", path, "--dry-run", "--ignore-copies", "hq").ParentPosition)
	require.Contains(t, local.requireSuccess("site-01", "restore", path, "--dry-run"), fmt.Sprintf("events up to position %d come from hq", mirrorEnd))
	require.Equal(t, mirrorEnd, local.runRestore("site-01", path, "--yes").ParentPosition)
	local.appendEvents("site-01", 10)
	local.requireMirrored("hq", "site-01")
}

func TestRestoreFromAMirrorPrefersALongerCopyOfAThirdRealm(t *testing.T) {
	t.Parallel()
	local := restoreFleet{t: t, Fleet: harness.Start(t, harness.Options{
		Shape: harness.Shape{Sites: 2, Nodes: 1, HQNodes: 1}, DirectLinks: []fleet.DirectLink{{From: "site-01", To: "site-02"}},
	})}
	local.Cut("site-01")
	local.appendEvents("site-01", 100)
	longestEnd := local.WaitForMirror("site-02", "site-01")
	local.replaceAllDisks("site-01")
	local.Heal("site-01")
	local.waitUntilSiteIsDisconnected()
	require.Equal(t, longestEnd, local.runRestore("site-01", local.formatMirrorFlag(), "--yes").ParentPosition)
	local.requireMirrored("hq", "site-01")
	local.requireMirrored("site-02", "site-01")
}

func TestRestoreReportsALongerFilteredCopyAndDoesNotUseIt(t *testing.T) {
	t.Parallel()
	const standby, site = "site-01", "site-02"
	local, path := startBackedUpHeadquarters(t, harness.Options{Shape: harness.Shape{Sites: 2, Nodes: 1, HQNodes: 1}, ConfigureNode: func(config *node.Config) {
		if config.Realm == "hq" {
			config.Exports = api.PrefixRules{{Realms: []string{standby}, Prefixes: []string{"hq/"}}, {Realms: []string{site}, Prefixes: []string{"hq/orders"}}}
		}
	}})
	local.appendEvents("hq", 30)
	standbyEnd := local.WaitForMirror(standby, "hq")
	local.Cut(standby)
	_, err := local.NewClient("hq").Append(t.Context(), newNumberedAppend("hq/orders", 1))
	require.NoError(t, err)
	filteredEnd := local.WaitForMirror(site, "hq")
	local.replaceAllDisks("hq")
	local.Heal(standby)

	incarnation := local.runRestore("hq", path, "--yes")
	require.Equal(t, standbyEnd, incarnation.ParentPosition)
	require.Equal(t, []api.LogCopy{{Realm: site, Position: filteredEnd, State: api.CopyFiltered}, {Realm: standby, Position: standbyEnd, State: api.CopyUsed}}, incarnation.Copies)
	local.WaitForStatus("hq-1", isRejectedBy(site))
	local.WaitForStatus(site+"-1", reportsFork)
	local.requireSuccess(site, "fork", "resolve", "hq", "--yes")
	require.Contains(t, local.requireSuccess(site, "read", "hq-fork-1/orders"), "Numbered")
	waitForLinkState(local.Fleet, site+"-1", "hq", true)
	local.requireMirrored(standby, "hq")
}

func TestRestoreResumesACopyAfterABrokenLinkAndSkipsAConflictingOne(t *testing.T) {
	t.Parallel()
	local, path := startBackedUpHeadquarters(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}})
	local.appendEvents("hq", 30_000)
	mirrorEnd := local.WaitForMirror("site-01", "hq")
	local.replaceAllDisks("hq")
	local.SetLink("site-01", linkproxy.Settings{UploadMbitPerSecond: 1})
	startBytes := local.Link("site-01").Status().UploadBytes
	restore := harness.StartCommand(t, "restore", "--endpoint", local.Node("hq-1").GRPCAddress, path, "--yes")
	require.Eventually(t, func() bool { return local.Link("site-01").Status().UploadBytes > startBytes+100_000 }, harness.Timeout, time.Millisecond)
	local.Cut("site-01")
	local.SetLink("site-01", linkproxy.Settings{})
	result := restore.WaitForExit()
	require.Contains(t, result.Stdout, fmt.Sprintf("restored realm hq to position %d ", mirrorEnd), result.Stderr)

	local.replaceAllDisks("hq")
	local.requireSuccess("hq", "restore", path, "--yes", "--ignore-copies", "*")
	local.requireSuccess("hq", "backup", path, "--overwrite")
	local.replaceAllDisks("hq")
	for _, mode := range []string{"--dry-run", "--yes"} {
		incarnation := local.runRestore("hq", path, mode)
		require.Less(t, incarnation.ParentPosition, mirrorEnd)
		require.Equal(t, api.CopyConflicting, incarnation.Copies[0].State)
	}
}

func TestMergedCursorAfterTheBackupIsRefusedAlthoughACopyExtendsTheLog(t *testing.T) {
	t.Parallel()
	local, path := startBackedUpHeadquarters(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}})
	local.appendEvents("site-01", 10)
	local.WaitForMirror("hq", "site-01")
	merged := local.replay("hq-1", "")
	local.appendEvents("hq", 30)
	mirrorEnd := local.WaitForMirror("site-01", "hq")
	local.replaceAllDisks("hq")
	require.Equal(t, mirrorEnd, local.runRestore("hq", path, "--yes").ParentPosition)
	// The 30 own events now precede the site's 10, so this cursor would skip some of them.
	_, err := local.NewClient("hq").ReadEvents(t.Context(), api.ReadEventsRequest{After: merged[len(merged)-1].Cursor})
	require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err))
}

func TestRestoreDoesNotTakeANodeWithoutAMajorityForItsRealm(t *testing.T) {
	t.Parallel()
	local, path := startBackedUpHeadquarters(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 3, HQNodes: 1}, ProxyPeers: true})
	local.WaitForMirror("site-01", "hq")
	local.PartitionPeers("site-01", "site-01-3")
	local.WaitForStatus("site-01-3", func(status api.Status) bool {
		return !slices.ContainsFunc(status.Members, func(member api.Member) bool { return member.Serving })
	})
	local.appendEvents("hq", 100)
	end := local.FetchStatus("hq-1").Position
	local.WaitForStatus("site-01-1", func(status api.Status) bool { return len(status.Mirrors) > 0 && status.Mirrors[0].Position >= end })
	local.Stop("site-01-1", "site-01-2")
	local.replaceAllDisks("hq")

	copies := local.runRestore("hq", path, "--dry-run").Copies
	require.Contains(t, copies, api.LogCopy{Realm: "site-01", State: api.CopyNoAnswer})
	require.False(t, slices.ContainsFunc(copies, func(found api.LogCopy) bool { return found.State == api.CopyNotLonger }))

	local.Restart("site-01-1", "site-01-2")
	local.WaitForReady("site-01-1", "site-01-2")
	require.GreaterOrEqual(t, local.runRestore("hq", path, "--yes").ParentPosition, end)
}

func TestRestorePrefersTheMajorityToAnIsolatedNodeWithAReplacedHistory(t *testing.T) {
	t.Parallel()
	local, path := startBackedUpHeadquarters(t, harness.Options{Shape: harness.Shape{Sites: 2, Nodes: 3, HQNodes: 1}, ProxyPeers: true})
	// Each search waits for this site, and so hears both sides of the other one.
	local.Stop("site-02-1", "site-02-2", "site-02-3")
	local.appendEvents("hq", 500)
	local.WaitForMirror("site-01", "hq")
	local.PartitionPeers("site-01", "site-01-3")
	local.WaitForStatus("site-01-3", func(status api.Status) bool {
		return !slices.ContainsFunc(status.Members, func(member api.Member) bool { return member.Serving })
	})
	local.replaceAllDisks("hq")
	local.runRestore("hq", path, "--yes", "--ignore-copies", "*")
	local.WaitForStatus("site-01-1", reportsFork)
	local.requireSuccess("site-01", "fork", "resolve", "hq", "--yes")
	local.appendEvents("hq", 20)
	expected := formatEventLines(local.replay("hq-1", "hq"))
	for _, name := range []string{"site-01-1", "site-01-2"} {
		local.WaitForStatus(name, func(status api.Status) bool {
			return !reportsFork(status) && len(status.Mirrors) > 0 && int(status.Mirrors[0].Position) >= len(expected)
		})
	}

	local.replaceAllDisks("hq")
	local.runRestore("hq", path, "--yes")
	require.Equal(t, expected, formatEventLines(local.replay("hq-1", "hq"))[:len(expected)])
}
