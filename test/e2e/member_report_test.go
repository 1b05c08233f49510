package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

func TestVerifyAndStatusReportAMemberAtWhoseAddressAnotherNodeAnswers(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1}})
	missing := local.Node("hq-1").Member()
	missing.Name = "hq-2"
	require.NoError(t, local.NewClient(fleet.HQ).AddMember(t.Context(), missing))

	result := local.RunCommand(fleet.HQ, "verify")
	require.NotZero(t, result.ExitCode)
	require.Regexp(t, `hq-2 .*node "hq-1" of realm "hq" answers`, result.Stdout)
	require.Regexp(t, `hq-2 .*unreachable`, local.RunCommand(fleet.HQ, "status").Stdout)
}

func TestMemberListIsRefusedByANodeWithoutALeader(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 3}})
	local.Kill("hq-2", "hq-3")
	local.WaitForStatus("hq-1", func(status api.Status) bool { return status.Leader == "" })

	result := harness.RunCommand(t, "member", "list", "--endpoint", local.Node("hq-1").GRPCAddress, "--no-discovery")
	require.NotZero(t, result.ExitCode)
	require.Contains(t, result.Stderr, "may be outdated")
}
