// Package benchmarks_test runs each benchmark at a small size. It checks what they report, not how fast the system is.
package benchmarks_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/bench"
	"github.com/kolvana/realmlog/test/harness"
)

const smallCatchup = "--sites=2 --ids=uuidv4 --events=5000 --streams=100 --rate=50 --hq-rate=50 --warmup=0 --baseline=1s --steady-state=1s --link-mbit-s=1 --rtt=40ms"

// startBenchmark splits words at spaces and passes each of pathArguments as it is.
func startBenchmark(t *testing.T, words string, pathArguments ...string) *harness.BackgroundCommand {
	harness.AcquireFleetSlot(t)
	directory := harness.CreateFleetDirectory(t)
	t.Cleanup(func() {
		entries, _ := os.ReadDir(directory)
		for _, entry := range entries {
			harness.CheckLogs(t, filepath.Join(directory, entry.Name()))
		}
	})
	arguments := append(strings.Fields("bench "+words), "--keep-data", "--data-dir", directory)
	return harness.StartCommand(t, append(arguments, pathArguments...)...)
}

func waitForResult[Result any](t *testing.T, command *harness.BackgroundCommand) (result Result) {
	t.Helper()
	output := command.WaitForExit()
	require.Zero(t, output.ExitCode, output.Stderr)
	require.NoError(t, json.Unmarshal([]byte(output.Stdout), &result))
	return result
}

func runBenchmark[Result any](t *testing.T, words string, pathArguments ...string) Result {
	t.Helper()
	return waitForResult[Result](t, startBenchmark(t, words, pathArguments...))
}

func TestAppendReportsLatencyAndUsage(t *testing.T) {
	t.Parallel()
	result := runBenchmark[bench.AppendResult](t, "append --nodes=3 --events=1000 --streams=50 --rate=100 --warmup=0 --duration=1s --sync-delay=10ms")
	require.Greater(t, result.VerifiedEvents, uint64(1000))
	require.GreaterOrEqual(t, result.Latency.P50, 10.0)
	require.Positive(t, result.AppendsPerSecond)
	require.Positive(t, result.Server.MaxRSSBytes)
	require.Positive(t, result.Disk.BytesPerNode)
}

func TestBenchmarksShareARunningRealmThroughBothInterfaces(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1}})
	for _, variant := range []string{"--interface=grpc", "--interface=http", "--interface=http --incompressible --payload-bytes=100"} {
		common := fmt.Sprintf(" --endpoint=%s --events=1500 --streams=150 %s", local.Node("hq-1").GRPCAddress, variant)
		for _, mode := range []string{"--subscription=realm --unconditional", "--subscription=stream"} {
			result := runBenchmark[bench.AppendResult](t, "append --warmup=0 --duration=200ms --concurrency=4 --subscribers=2 "+mode+common)
			require.Greater(t, result.VerifiedEvents, uint64(1500))
		}
		result := runBenchmark[bench.ReplayResult](t, "replay --consumers=2 --page-events=400 --stream-reads=10"+common)
		require.EqualValues(t, 1500, result.VerifiedEvents)
		require.EqualValues(t, 3000, result.Merged.EventCount)
		require.Less(t, result.Filtered.EventCount, result.EventCount)
		require.Greater(t, result.Filtered.EventCount, result.HotStream.EventCount)
		require.EqualValues(t, 20, result.StreamReads.Count)
	}
}

func TestFailoverReplacesTheLeader(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{bench.FaultKill, bench.FaultPause} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			result := runBenchmark[bench.FailoverResult](t, "failover --nodes=3 --rate=50 --rounds=1 --settle=300ms --fault="+fault)
			require.Greater(t, result.Elections, result.SpuriousElections)
			require.Greater(t, result.MaxOutageSeconds, 0.02)
			require.Positive(t, result.VerifiedEvents)
		})
	}
}

func TestPromotionVerifiesEverySite(t *testing.T) {
	t.Parallel()
	result := runBenchmark[bench.PromotionResult](t, "promotion --sites=1 --emulated-sites=1 --nodes=1 --hq-nodes=1 --events=1000 --rate=50 --baseline=300ms --outage=500ms")
	require.Greater(t, result.VerifiedEvents, uint64(2000))
	require.Positive(t, result.LackedEvents)
	require.Less(t, result.ReceivedEvents, result.LackedEvents+1000, "a site has sent its history again")
	require.Positive(t, result.ShippingSeconds)
}

func TestRestartVerifiesTheRebuiltNode(t *testing.T) {
	t.Parallel()
	result := runBenchmark[bench.RestartResult](t, "restart --nodes=3 --events=3000 --streams=1000 --rate=50 --baseline=300ms")
	require.Greater(t, result.VerifiedEvents, uint64(3000))
	for _, recovery := range []bench.Recovery{result.Restart, result.Rebuild, result.RealmRestart} {
		require.Positive(t, recovery.Seconds)
		require.Positive(t, recovery.PeakRSSBytes)
	}
}

func requireCatchupOverSlowLinks(t *testing.T, result bench.CatchupResult) {
	require.GreaterOrEqual(t, result.BacklogEvents, uint64(10_000))
	require.Greater(t, result.VerifiedEvents, uint64(10_000))
	// The 16 random bytes of each event ID alone need 0.64 s on the link.
	require.Greater(t, result.UplinkBytesPerEvent, 16.0)
	require.Greater(t, result.FastestSiteSeconds, 0.64)
	require.GreaterOrEqual(t, result.FreshnessP99, 20.0)
	require.Positive(t, result.WorstSite.P99During)
	require.Positive(t, result.HQ.P99During)
	require.Positive(t, result.StreamReadP50)
}

func TestCatchupWithLiveRuns(t *testing.T) {
	t.Parallel()
	seriesPath := filepath.Join(t.TempDir(), "series.csv")
	result := runBenchmark[bench.CatchupResult](t, "catchup --nodes=1 --hq-nodes=1 --runs=3 --workers=1 "+smallCatchup, "--series-file", seriesPath)
	requireCatchupOverSlowLinks(t, result)
	require.Equal(t, 6, result.LiveRuns)
	require.Zero(t, result.LostLeases)
	series, err := os.ReadFile(seriesPath)
	require.NoError(t, err)
	require.Regexp(t, `(?s)^second,backlog_events,.*\n1,\d+,`, string(series))
}

func TestCatchupWithFaultsViolatesTheGate(t *testing.T) {
	t.Parallel()
	result := runBenchmark[bench.CatchupResult](t, "catchup --nodes=3 --hq-nodes=3 --faults=hq-leader,flap,site-leaders --fault-delay=0 "+smallCatchup)
	requireCatchupOverSlowLinks(t, result)
	require.GreaterOrEqual(t, result.InjectedFaults, 3)
	require.GreaterOrEqual(t, result.Elections, uint64(2))
	require.False(t, result.GateHolds)
}

func TestCatchupWithStorageNodesAConsumerAndASlowNode(t *testing.T) {
	t.Parallel()
	result := runBenchmark[bench.CatchupResult](t, "catchup --nodes=1 --hq-nodes=1 --hq-storage-nodes=3 --consumers=1 --faults=hq-slow --fault-delay=0 "+smallCatchup)
	requireCatchupOverSlowLinks(t, result)
	require.Equal(t, 1, result.InjectedFaults)
	require.Positive(t, result.ReplayedSeconds)
}

func TestCatchupWithOneCommandPerMachine(t *testing.T) {
	t.Parallel()
	runCatchupRoles(t)
}

func TestCatchupWithGroupMembersOnSeparateMachines(t *testing.T) {
	t.Parallel()
	common := fmt.Sprintf(" --hq-hosts=127.0.0.1 --hq-base-port=%d --nodes=1 --consumers=2 --shard-by=origin %s", harness.ReservePorts(t, 4), smallCatchup)
	startBenchmark(t, "catchup hq-node --node-number=1"+common)
	var roles []*harness.BackgroundCommand
	for _, role := range []string{"consumers --local-consumers=1", "consumers --local-consumers=1", "site --site-number=1", "site --site-number=2", "hq-load"} {
		roles = append(roles, startBenchmark(t, "catchup "+role+common))
	}
	paths := saveCatchupParts(t, roles)
	require.Positive(t, runBenchmark[bench.CatchupResult](t, "catchup merge", paths...).ReplayedSeconds)
	require.Contains(t, startBenchmark(t, "catchup merge", paths[1:]...).WaitForExit().Stderr, "expected results of 2 consumers, but got 1")
}

// saveCatchupParts waits for each of roles and writes its output to a file.
func saveCatchupParts(t *testing.T, roles []*harness.BackgroundCommand) (paths []string) {
	for _, role := range roles {
		waitForResult[bench.CatchupPart](t, role)
		path := filepath.Join(t.TempDir(), "part.json")
		require.NoError(t, os.WriteFile(path, []byte("\uFEFF"+role.ReadOutput().Stdout+"\r\n"), 0o600))
		paths = append(paths, path)
	}
	return paths
}

func runCatchupRoles(t *testing.T, flags ...string) {
	common := fmt.Sprintf(" --hq-hosts=127.0.0.1,127.0.0.1,127.0.0.1 --hq-base-port=%d --nodes=1 --faults=hq-leader --fault-delay=0 %s", harness.ReservePorts(t, 12), smallCatchup)
	var hqNodes, roles []*harness.BackgroundCommand
	for _, role := range []string{"site --site-number=1", "site --site-number=2", "hq-load"} {
		roles = append(roles, startBenchmark(t, "catchup "+role+common, flags...))
		hqNodes = append(hqNodes, startBenchmark(t, fmt.Sprint("catchup hq-node --node-number=", len(roles), common), flags...))
	}
	paths := saveCatchupParts(t, roles)
	result := runBenchmark[bench.CatchupResult](t, "catchup merge", paths...)
	requireCatchupOverSlowLinks(t, result)
	require.Positive(t, result.Elections)
	require.Contains(t, startBenchmark(t, "catchup merge", paths[1:]...).WaitForExit().Stderr, "missing: [site-01]")
	require.Contains(t, startBenchmark(t, "catchup site --site-number=1"+common, flags...).WaitForExit().Stderr, "already mirrors")

	killedCount := 0
	for _, node := range hqNodes {
		if node.ReadOutput().Stdout == "" {
			node.SendSignal(syscall.SIGTERM)
		}
		if waitForResult[bench.HQNodeResult](t, node).WasKilled {
			killedCount++
		}
	}
	require.Equal(t, 1, killedCount)
}

func TestInvalidFlagsAreNamed(t *testing.T) {
	t.Parallel()
	for words, expected := range map[string]string{
		"append --streams=0":                      "--streams 0",
		"append --skew=NaN":                       "--skew NaN",
		"append --rate=-1":                        "--rate -1",
		"append --payload-bytes=2000000":          "--payload-bytes 2000000",
		"replay --interface=ftp":                  `--interface "ftp"`,
		"failover --nodes=2":                      "--nodes 2",
		"catchup --faults=hq-leader --hq-nodes=2": "without a majority",
		"catchup consumers --local-consumers=1":   "--local-consumers 1",
		"catchup site --site-number=1":            "--hq-hosts",
	} {
		output := harness.RunCommand(t, strings.Fields("bench "+words)...)
		require.NotZero(t, output.ExitCode, words)
		require.Contains(t, output.Stderr, expected)
		require.Empty(t, output.Stdout)
	}
}
