package e2e

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/test/harness"
)

// duplicateSite is the fleet's name for a second site whose configuration also says site-01.
const duplicateSite = "site-02"

func isRejectedBy(remoteRealm string) func(api.Status) bool {
	return func(status api.Status) bool { return fleet.FindLinkStatus(status, remoteRealm).RejectsHistory }
}

func (f restoreFleet) waitForEachNode(realm string, condition func(api.Status) bool) {
	f.t.Helper()
	for _, name := range f.ListNodeNames(realm) {
		f.WaitForStatus(name, condition)
	}
}

// startDuplicateSite bootstraps duplicateSite by init, by restoring a current backup of site-01, or on a copy of its disk.
func (f restoreFleet) startDuplicateSite(bootstrapMethod string) {
	editConfig(f.t, f.Node(duplicateSite+"-1").ConfigPath, func(config *node.Config) {
		config.Realm, config.RemoteAppends = "site-01", api.NewOpenRules("site-01")
		config.Node, config.Members[0].Name = "site-01-1", "site-01-1"
	})
	f.replaceAllDisks(duplicateSite)
	switch bootstrapMethod {
	case "init":
		f.requireSuccess(duplicateSite, "init")
	case "restore":
		path := filepath.Join(f.t.TempDir(), "site.backup")
		f.requireSuccess("site-01", "backup", path)
		f.requireSuccess(duplicateSite, "restore", path, "--yes")
	case "copy":
		f.Cut(duplicateSite)
		f.Stop("site-01-1")
		f.ReplaceData(duplicateSite+"-1", f.CopyData("site-01-1"))
		f.RestartAndAdopt("site-01-1", duplicateSite+"-1")
		for number, site := range []string{"site-01", duplicateSite} {
			_, err := f.NewClient(site).Append(f.t.Context(), newNumberedAppend("site-01/diverged", number))
			require.NoError(f.t, err)
		}
		f.WaitForMirror("hq", "site-01")
		f.Heal(duplicateSite)
	}
}

func editConfig(t *testing.T, path string, edit func(*node.Config)) {
	var config node.Config
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, yaml.Unmarshal(data, &config))
	edit(&config)
	data, err = yaml.Marshal(config)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, data, 0o600))
}

// requireForwardsReach appends to stream through every node of headquarters, and checks that site has the events.
func (f restoreFleet) requireForwardsReach(site, stream string) {
	f.t.Helper()
	names := f.ListNodeNames("hq")
	for index, name := range names {
		waitForLinkState(f.Fleet, name, "site-01", true)
		_, err := forwardUntilAnswered(f.t.Context(), f.NewNodeClient(name), newNumberedAppend(stream, index))
		require.NoError(f.t, err)
	}
	page, err := f.NewClient(site).ReadStream(f.t.Context(), api.ReadStreamRequest{Stream: stream})
	require.NoError(f.t, err)
	require.Len(f.t, page.Events, len(names))
}

func TestSecondSiteWithTheSameNameGetsNoAppendsAndStopsNoMirror(t *testing.T) {
	t.Parallel()
	for _, bootstrapMethod := range []string{"init", "restore", "copy"} {
		t.Run(bootstrapMethod, func(t *testing.T) {
			t.Parallel()
			local := restoreFleet{Fleet: harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 2, Nodes: 1, HQNodes: 3}}), t: t}
			hasNoFork := func(status api.Status) bool { return !reportsFork(status) }
			local.appendEvents("site-01", 100)
			local.WaitForMirror("hq", "site-01")
			local.startDuplicateSite(bootstrapMethod)
			local.waitForEachNode("hq", reportsFork)
			local.requireForwardsReach("site-01", "site-01/while-both-run")
			local.WaitForMirror("hq", "site-01")
			local.WaitForStatus(duplicateSite+"-1", isRejectedBy("hq"))
			require.False(t, isRejectedBy("hq")(local.FetchStatus("site-01-1")))
			local.requireFailure("has not forked", "hq", "fork", "resolve", "site-01", "--yes")

			local.Cut("site-01")
			local.waitUntilForkIsResolvable()
			for _, name := range local.ListNodeNames("hq") {
				waitForLinkState(local.Fleet, name, "site-01", false)
				_, err := newSingleAttemptClient(t, local.Fleet, name).Append(t.Context(), newNumberedAppend("site-01/while-cut-off", 1))
				require.Equal(t, api.CodeOwnerUnreachable, api.CodeOf(err))
			}
			local.Cut(duplicateSite)
			local.Heal("site-01")
			local.waitForEachNode("hq", hasNoFork)
			local.requireForwardsReach("site-01", "site-01/after-return")
			firstHistory := local.requireMirrored("hq", "site-01")

			// Once the operator has chosen the second history, the first one is ignored.
			local.Cut("site-01")
			local.Heal(duplicateSite)
			local.waitUntilForkIsResolvable()
			local.requireSuccess("hq", "fork", "resolve", "site-01", "--yes")
			local.requireForwardsReach(duplicateSite, "site-01/after-resolution")
			local.Heal("site-01")
			local.WaitForStatus("site-01-1", isRejectedBy("hq"))
			local.requireForwardsReach(duplicateSite, "site-01/while-both-run-again")
			require.Len(t, local.replay("hq-1", "site-01-fork-1"), len(firstHistory))
		})
	}
}

func (f restoreFleet) waitUntilForkIsResolvable() {
	hq := f.NewClient("hq")
	harness.WaitUntil(f.t, func(ctx context.Context) error {
		_, err := hq.ResolveFork(ctx, api.ResolveForkRequest{Realm: "site-01", DryRun: true})
		return err
	})
}

func TestRelayOfTheOldHistoryDoesNotEndAFork(t *testing.T) {
	t.Parallel()
	local := restoreFleet{t: t, Fleet: harness.Start(t, harness.Options{
		Shape: harness.Shape{Sites: 2, Nodes: 1, HQNodes: 1}, Mirrors: map[string][]string{"site-02": {"site-01"}},
		DirectLinks: []fleet.DirectLink{{From: "site-02", To: "site-01"}},
	})}
	local.appendEvents("site-01", 100)
	mirroringRealms := []string{"site-02", "hq"}
	for _, realm := range mirroringRealms {
		local.WaitForMirror(realm, "site-01")
	}
	local.replaceAllDisks("site-01")
	local.requireSuccess("site-01", "init")
	for _, realm := range mirroringRealms {
		local.WaitForStatus(realm+"-1", reportsFork)
		local.WaitForStatus("site-01-1", isRejectedBy(realm))
	}
	local.Cut("site-02:site-01")
	local.Restart("site-02-1")
	local.appendEvents("hq", 1)
	local.WaitForMirror("site-02", "hq")
	waitForLinkState(local.Fleet, "site-02-1", "hq", true)
	local.requireSuccess("site-02", "fork", "resolve", "site-01", "--dry-run")
}
