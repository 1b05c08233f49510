package benchmarks_test

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/bench"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/test/harness"
)

const smallEmulation = "--emulated-sites=5 --large-sites=1 --large-factor=2 --nodes=1 --events=2000 --streams=100 --rate=50 --hq-rate=20 " +
	"--warmup=0 --baseline=1s --steady-state=1s --link-mbit-s=2 --rtt=20ms --hq-exports=hq/sites/{realm}/"

func requireEmulatedCatchup(t *testing.T, result bench.CatchupResult, realSiteCount int) {
	t.Helper()
	require.GreaterOrEqual(t, result.BacklogEvents, uint64(2000*(6+realSiteCount)))
	require.GreaterOrEqual(t, result.Digests[""].Count, uint64(2000*(6+realSiteCount)))
	require.GreaterOrEqual(t, result.VerifiedEvents, result.Digests[""].Count)
	require.Equal(t, 5, result.Phases.Reconnect.SiteCount)
	require.Equal(t, 5+realSiteCount, result.Phases.Committed.SiteCount)
	require.LessOrEqual(t, result.Phases.Reconnect.Last, result.Phases.Committed.Last)
	require.Equal(t, result.CatchupSeconds, result.Phases.Committed.Last)
	require.Positive(t, result.DeadlineRatio)
}

func TestCatchupOfEmulatedAndRealSitesWithTLS(t *testing.T) {
	t.Parallel()
	result := runBenchmark[bench.CatchupResult](t, "catchup --sites=1 --hq-nodes=1 --tls --consumers=1 --runs=1 --workers=1 --want-rate=2 --idle=1s "+smallEmulation)
	requireEmulatedCatchup(t, result, 1)
	require.Equal(t, 6, result.Phases.Consumer.SiteCount)
	require.Positive(t, result.WantsBefore.Count+result.WantsDuring.Count)
}

func TestLargeFleetCatchesUpWhileANodeFails(t *testing.T) {
	t.Parallel()
	result := runBenchmark[bench.CatchupResult](t, "catchup --sites=0 --emulated-sites=66 --nodes=1 --hq-nodes=3 --hq-storage-nodes=1 --events=100 --streams=10 "+
		"--rate=1 --hq-rate=1 --warmup=0 --baseline=1s --steady-state=1s --hq-exports=hq/sites/{realm}/ --faults=hq-follower --fault-delay=0s")
	require.Equal(t, 66, result.Phases.Committed.SiteCount)
	require.GreaterOrEqual(t, result.VerifiedEvents, uint64(66*100))
	require.Len(t, result.HQNodeBytes, 4)
}

func TestEmulatorsOnSeparateMachinesCatchUpWithTheRelease(t *testing.T) {
	t.Parallel()
	common := fmt.Sprintf(" --hq-hosts=127.0.0.1 --hq-base-port=%d --sites=0 --emulators=2 %s", harness.ReservePorts(t, 4), smallEmulation)
	hqNode := startBenchmark(t, "catchup hq-node --node-number=1"+common, "--node-binary", harness.FindReleaseBinary(t, format.V2))
	var roles []*harness.BackgroundCommand
	for _, role := range []string{"emulator --emulator-number=1", "emulator --emulator-number=2", "hq-load"} {
		roles = append(roles, startBenchmark(t, "catchup "+role+common))
	}
	paths := saveCatchupParts(t, roles)
	hqNode.SendSignal(syscall.SIGTERM)
	require.NotEmpty(t, waitForResult[bench.HQNodeResult](t, hqNode).HQNodes[0].Samples)
	nodePath := filepath.Join(t.TempDir(), "node.json")
	require.NoError(t, os.WriteFile(nodePath, []byte(hqNode.ReadOutput().Stdout), 0o600))

	requireEmulatedCatchup(t, runBenchmark[bench.CatchupResult](t, "catchup merge", append([]string{nodePath}, paths...)...), 0)
	require.Contains(t, startBenchmark(t, "catchup merge", paths[1:]...).WaitForExit().Stderr, "missing: [emulator-1]")
}
