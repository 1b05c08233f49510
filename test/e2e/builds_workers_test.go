package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/test/harness"
)

// revokedJobScript is replacedJobScript for a first run that ends without using an attempt.
const revokedJobScript = `
if [ -e "$TEST_DIRECTORY/identities" ]; then
	` + listSurvivorsScript + ` > "$REALMLOG_OUTPUT"
	exit 0
fi` + buildtest.ProcessTreeScript + "wait"

func TestJobOfARevokedRunDiesBeforeItsSuccessorStarts(t *testing.T) {
	t.Parallel()
	for revocation, revokeRun := range map[string]func(*buildClient){
		"taint": func(hq *buildClient) {
			callBuilds(hq.t, hq.CreateTaint, api.CreateTaintRequest{Partition: "hq/item/a"})
		},
		"cancel": func(hq *buildClient) {
			callBuilds(hq.t, hq.CancelWant, api.CancelRequest{ID: "a"})
			hq.awaitOutcomes("no_wants")
		},
	} {
		// A reachable worker must confirm the exit, because its lease outlasts the test.
		for condition, leaseTimeout := range map[string]time.Duration{"isolated": expiringLeaseTimeout, "reachable": 24 * time.Hour} {
			t.Run(revocation+"/"+condition, func(t *testing.T) {
				t.Parallel()
				local := harness.Start(t, harness.Options{
					Shape: harness.Shape{HQNodes: 1, Workers: 2}, ProxyPeers: true, LeaseTimeout: leaseTimeout, HeartbeatInterval: leaseTimeout / 6,
				})
				hq := connectBuilds(t, local, "hq")
				hq.applyScript(revokedJobScript)
				hq.wantItem("a")
				hq.saveProcessTree()
				firstWorker := hq.readRuns()[0].Worker
				callBuilds(t, hq.DrainWorker, api.DrainWorkerRequest{Name: firstWorker})
				if condition == "isolated" {
					local.Blackhole(firstWorker)
				}
				revokeRun(hq)
				callBuilds(t, hq.CreateWant, api.CreateWantRequest{ID: "again", Partition: "hq/item/a"})
				hq.requireNoSurvivors("again")
				runs := hq.readRuns()
				t.Logf("the successor was scheduled after %v", runs[1].Scheduled.Time.Sub(runs[0].Ended.Time))
			})
		}
	}
}

func startWorker(t *testing.T, local *harness.Fleet, workDirectory string, flags ...string) *harness.BackgroundCommand {
	arguments := []string{"worker", "--slots=2", "--work-dir", workDirectory, "--endpoint", local.Node("hq-1").GRPCAddress}
	return harness.StartCommand(t, append(arguments, flags...)...)
}

// awaitWorkers returns the names of the workers in state, once there are count of them.
func (b *buildClient) awaitWorkers(state string, count int) (names []string) {
	b.t.Helper()
	buildtest.PollUntil(func() bool {
		names = nil
		for _, worker := range callBuilds(b.t, b.ListWorkers, api.BuildListRequest{State: state}).Workers {
			names = append(names, worker.Name)
		}
		return len(names) == count
	})
	require.Len(b.t, names, count)
	return names
}

func TestBrokenWorkerFailsNoWantAndIsQuarantinedUntilItIsResumed(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1, Workers: 2}, WorkerSlots: 2})
	hq, workDirectory := connectBuilds(t, local, "hq"), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(workDirectory, "defect"), nil, 0o600))
	startWorker(t, local, workDirectory, "--name=broken")
	hq.awaitWorkers("ready", 3)
	hq.applyScript(`[ ! -e ../../defect ] || exit 127; sleep 0.5`)
	callBuilds(t, hq.CreateBackfill, api.CreateBackfillRequest{ID: "all", Partition: "hq/item/{1..40}"})
	require.Equal(t, 40, callBuilds(t, hq.GetBackfill, api.GetRequest{ID: "all", Wait: true}).SatisfiedCount)
	require.Regexp(t, `broken +hq +quarantined .*job item succeeds on other workers.*exit status 127`, local.RunCommand("hq", "worker", "list").Stdout)

	require.NoError(t, os.Remove(filepath.Join(workDirectory, "defect")))
	require.Zero(t, local.RunCommand("hq", "worker", "resume", "broken").ExitCode)
	hq.wantItem("repaired")
	hq.awaitWant("repaired", api.WantSatisfied)
	require.Equal(t, "broken", hq.readRuns().ForPartition("hq/item/repaired")[0].Worker)
}

func TestWorkersWithOneHostNameAllWorkAndKeepTheirNames(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1}})
	hq := connectBuilds(t, local, "hq")
	hq.applyScript(`echo >> "$TEST_DIRECTORY/started"` + buildtest.AwaitReleaseScript)
	for index := range 6 {
		hq.wantItem(fmt.Sprint(index))
	}
	// Each clone starts while both slots of every earlier one are running jobs.
	clones := make(map[string]*harness.BackgroundCommand)
	for range 3 {
		workDirectory := t.TempDir()
		clones[workDirectory] = startWorker(t, local, workDirectory)
		hq.awaitWorkers("ready", len(clones))
		require.True(t, buildtest.PollUntil(func() bool {
			lines, _ := os.ReadFile(filepath.Join(hq.directory, "started"))
			return strings.Count(string(lines), "\n") == 2*len(clones)
		}))
	}
	buildtest.ReleaseJobs(t, hq.directory)
	hq.awaitOutcomes(slices.Repeat([]string{"succeeded"}, 6)...)

	names := hq.awaitWorkers("ready", 3)
	for workDirectory, clone := range clones {
		clone.SendSignal(syscall.SIGTERM)
		require.Zero(t, clone.WaitForExit().ExitCode)
		hq.awaitWorkers("ready", 2)
		startWorker(t, local, workDirectory)
		require.Equal(t, names, hq.awaitWorkers("ready", 3))
	}
}

func TestJobDiesWithItsLeaseWhileWorkerAndSupervisorAreStopped(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1, Workers: 2}, LeaseTimeout: expiringLeaseTimeout})
	hq := connectBuilds(t, local, "hq")
	hq.applyScript(`printf $PPID > "$TEST_DIRECTORY/supervisor"` + replacedJobScript)
	hq.wantItem("a")
	hq.saveProcessTree()
	text, err := os.ReadFile(filepath.Join(hq.directory, "supervisor"))
	require.NoError(t, err)
	pid, err := strconv.Atoi(string(text))
	require.NoError(t, err)
	supervisor, err := os.FindProcess(pid)
	require.NoError(t, err)
	local.Pause(hq.readRuns()[0].Worker)
	require.NoError(t, supervisor.Signal(syscall.SIGSTOP))
	defer func() { _ = supervisor.Signal(syscall.SIGCONT) }()
	hq.requireNoSurvivors("a")
}

// requireNoSurvivors waits for a want of item/a, and requires that its run found no process of the first run.
func (b *buildClient) requireNoSurvivors(wantID string) {
	b.t.Helper()
	b.awaitWant(wantID, api.WantSatisfied)
	survivors := callBuilds(b.t, b.GetOutput, api.PartitionRequest{Partition: b.realm + "/item/a"})
	require.NotEmpty(b.t, survivors.SHA256)
	require.Empty(b.t, string(survivors.Data))
}
