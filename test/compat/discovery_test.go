package compat_test

import (
	"slices"
	"testing"

	"github.com/kurrent-io/KurrentDB-Client-Go/kurrentdb"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/harness"
)

func TestNewClientsThatPreferFollowersAvoidDeadNodes(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 5}})
	followers := local.ListFollowers("hq")
	deadNames := []string{followers[0].Name, followers[1].Name}
	local.Kill(deadNames...)
	for _, name := range local.ListNodeNames("hq") {
		if !slices.Contains(deadNames, name) {
			local.WaitForStatus(name, func(status api.Status) bool {
				return !slices.ContainsFunc(status.Members, func(member api.Member) bool { return member.Reachable == slices.Contains(deadNames, member.Name) })
			})
		}
	}
	for range 20 {
		// Further attempts would hide that the first selected a dead node.
		config, err := kurrentdb.ParseConnectionString("kurrentdb://" + followers[2].GRPCAddress + "," + followers[3].GRPCAddress +
			"?tls=false&nodePreference=follower&maxDiscoverAttempts=1&gossipTimeout=120")
		require.NoError(t, err)
		config.Logger = kurrentdb.NoopLogging()
		client, err := kurrentdb.NewClient(config)
		require.NoError(t, err)
		connection{client, t, t.Context()}.appendEvents("door", newEvents("Opened")...)
		require.NoError(t, client.Close())
	}
}
