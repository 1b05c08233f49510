package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/test/harness"
)

func TestPartitionPrefixKeepsPendingRequestsOfTheConnectedRealm(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1, Sites: 1, Nodes: 1}})
	local.WaitForMirror("hq", "site-01")
	local.Cut("site-01")
	for _, kind := range []string{"want", "taint", "backfill"} {
		created := local.RunCommand("hq", kind, "create", "site-01/forecast/1", "--id", "saturday")
		require.Zero(t, created.ExitCode, created.Stderr)
		require.Contains(t, local.RunCommand("hq", kind, "list", "--partition-prefix", "site-01/").Stdout, "saturday", kind)
	}
}
