package e2e

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/test/harness"
)

// The command prints only cursors. In the new order, one of them could precede events that it has already printed.
func TestFollowingCommandEndsWhenARestoreLosesItsMergedOrder(t *testing.T) {
	local := startRestoreFleet(t, 1)
	path := local.createBackup("hq")
	local.appendBatch(100, 1)
	follower := harness.StartCommand(t, "replay", "--follow", "--json", "--type=Ordered", "--limit=2", "--endpoint", local.Node("hq-1").GRPCAddress)
	require.Eventually(t, func() bool { return strings.Contains(follower.ReadOutput().Stdout, `"id":"100"`) }, harness.Timeout, 10*time.Millisecond)

	follower.SendSignal(syscall.SIGSTOP)
	local.restoreBackup("hq", path)
	local.appendBatch(200, 1)
	local.WaitForMirror("hq", "site-01")
	follower.SendSignal(syscall.SIGCONT)
	result := follower.WaitForExit()
	require.Contains(t, result.Stderr, "failed_precondition")
	require.NotContains(t, result.Stdout, `"id":"200"`)
}
