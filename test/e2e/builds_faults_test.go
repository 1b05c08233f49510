package e2e

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/test/harness"
)

// Process IDs are reused, so these scripts identify a process by its ID and start time.
const (
	printIdentitiesScript = `for pid in $(cat "$TEST_DIRECTORY/a.pids"); do cut -d ' ' -f 1,22 /proc/$pid/stat 2> /dev/null || true; done`
	saveIdentitiesScript  = printIdentitiesScript + ` > "$TEST_DIRECTORY/identities"`
	listSurvivorsScript   = printIdentitiesScript + ` | { grep -Fxf "$TEST_DIRECTORY/identities" || [ $? = 1 ]; }`
)

// saveProcessTree waits for the first attempt of replacedJobScript, and requires that listSurvivorsScript finds all its processes.
func (b *buildClient) saveProcessTree() buildtest.ProcessTree {
	tree := buildtest.AwaitProcessTree(b.t, b.directory, "a")
	command := exec.CommandContext(b.t.Context(), "sh", "-ec", saveIdentitiesScript+"\n"+listSurvivorsScript)
	command.Env = append(command.Environ(), "TEST_DIRECTORY="+b.directory)
	survivors, err := command.Output()
	require.NoError(b.t, err)
	require.Equal(b.t, len(tree), strings.Count(string(survivors), "\n"))
	return tree
}

// replacedJobScript never ends in its first attempt. A later attempt lists the first one's surviving processes.
const replacedJobScript = `
if [ "$REALMLOG_ATTEMPT" != 1 ]; then
	` + listSurvivorsScript + ` > "$REALMLOG_OUTPUT"
	exit 0
fi` + buildtest.ProcessTreeScript + "wait"

func TestJobOfAFailedWorkerDiesBeforeItsReplacementStarts(t *testing.T) {
	t.Parallel()
	type action func(*harness.Fleet, ...string)
	for name, fault := range map[string]struct{ inject, undo action }{
		"isolated": {(*harness.Fleet).Blackhole, (*harness.Fleet).Heal},
		"paused":   {(*harness.Fleet).Pause, (*harness.Fleet).Resume},
		"killed":   {(*harness.Fleet).Kill, (*harness.Fleet).Restart},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 3, Workers: 2}, ProxyPeers: true, LeaseTimeout: expiringLeaseTimeout})
			hq := connectBuilds(t, local, "hq")
			hq.applyScript(replacedJobScript)
			hq.wantItem("a")
			hq.saveProcessTree()
			failedWorker := hq.readRuns()[0].Worker
			fault.inject(local, failedWorker)
			hq.awaitWant("a", api.WantSatisfied)
			survivors := callBuilds(t, hq.GetOutput, api.PartitionRequest{Partition: "hq/item/a"})
			require.NotEmpty(t, survivors.SHA256)
			require.Empty(t, string(survivors.Data))

			fault.undo(local, failedWorker)
			callBuilds(t, hq.DrainWorker, api.DrainWorkerRequest{Name: hq.readRuns()[1].Worker})
			hq.applyScript("true")
			hq.wantItem("b")
			require.Equal(t, failedWorker, hq.awaitOutcomes("lease_expired", "succeeded", "succeeded")[2].Worker)
		})
	}
}

func TestLateResultOfAPausedWorkerIsRefused(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 3, Workers: 1}, LeaseTimeout: expiringLeaseTimeout})
	hq := connectBuilds(t, local, "hq")
	hq.applyScript(buildtest.ProcessTreeScript + buildtest.AwaitReleaseScript + `printf $REALMLOG_ATTEMPT > "$REALMLOG_OUTPUT"`)
	hq.wantItem("a")
	tree := buildtest.AwaitProcessTree(t, hq.directory, "a")
	local.Pause("hq-worker-1")
	buildtest.ReleaseJobs(t, hq.directory)
	tree.AwaitExit(t)
	hq.awaitOutcomes("lease_expired")
	local.Resume("hq-worker-1")
	hq.awaitOutcomes("lease_expired", "succeeded")
	require.Equal(t, "2", string(callBuilds(t, hq.GetOutput, api.PartitionRequest{Partition: "hq/item/a"}).Data))
}

func TestJobsProcessGroupDiesWhenWorkerAndSupervisorAreKilledTogether(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1, Workers: 1}})
	hq := connectBuilds(t, local, "hq")
	hq.applyScript(`trap '' TERM HUP IO; sleep 300 & printf '%s\n' $PPID $$ $! > "$TEST_DIRECTORY/a.pids"; wait`)
	hq.wantItem("a")
	tree := buildtest.AwaitProcessTree(t, hq.directory, "a")
	// The pause keeps the worker from reacting to the exit of its supervisor.
	local.Pause("hq-worker-1")
	require.NoError(t, syscall.Kill(tree[0], syscall.SIGKILL))
	local.Kill("hq-worker-1")
	tree.AwaitExit(t)
}

func restartLeader(local *harness.Fleet, realm string) {
	leader := local.WaitForLeader(realm).Name
	local.Restart(leader)
	local.WaitForReady(local.ListNodeNames(realm)...)
}

func TestRunsOfADestroyedWorkerEndAcrossFailovers(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 3, Workers: 1}, LeaseTimeout: expiringLeaseTimeout})
	hq := connectBuilds(t, local, "hq")
	hq.applyScript(replacedJobScript)
	hq.wantItem("a")
	tree := hq.saveProcessTree()
	local.Kill("hq-worker-1")
	tree.AwaitExit(t)
	hq.wantItem("never-started")

	// Each scheduler is killed as soon as it has appended anything besides its epoch.
	progress := api.ReadEventsRequest{Realm: "hq", Wait: true, Filter: api.Filter{Types: []string{"LeaseClockAdvanced", "RunFailed"}}}
	require.True(t, buildtest.PollUntil(func() bool {
		restartLeader(local, "hq")
		progress.After = api.Cursor(local.FetchStatus("hq-1").Position)
		if !slices.Contains(hq.readRuns().ListOutcomes(), "live") {
			return true
		}
		return !buildtest.PollUntil(func() bool { return len(callBuilds(t, hq.ReadEvents, progress).Events) > 0 })
	}))
	hq.awaitOutcomes("lease_expired", "not_started")
}

func TestFlappingLeadersAndAStalledStoreCostNoLease(t *testing.T) {
	t.Parallel()
	const runCount = 200
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 3, Workers: 2}, WorkerSlots: runCount / 2, HeartbeatInterval: time.Second})
	hq := connectBuilds(t, local, "hq")
	unlock := buildtest.LockJobs(t, hq.directory)
	hq.applyScript(buildtest.AwaitUnlockScript)
	for index := range runCount {
		hq.wantItem(fmt.Sprint(index))
	}
	for heartbeatCount := range 5 {
		require.True(t, buildtest.PollUntil(func() bool {
			return !slices.ContainsFunc(hq.readRuns(), func(run *buildtest.Run) bool { return run.HeartbeatCount <= heartbeatCount })
		}))
		restartLeader(local, "hq")
	}
	local.Pause(local.ListNodeNames("hq")...)
	unlock(runCount)
	local.Resume(local.ListNodeNames("hq")...)
	hq.awaitOutcomes(slices.Repeat([]string{"succeeded"}, runCount)...)
}

func TestSteppingTheLeadersClockAffectsNoScheduleLeaseOrWant(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 3, Workers: 1}})
	hq, start := connectBuilds(t, local, "hq"), time.Now().Truncate(time.Second)
	hq.applyScript(buildtest.AwaitReleaseScript)
	callBuilds(t, hq.CreateWant, api.CreateWantRequest{ID: "a", Partition: "hq/item/a", TTL: api.Duration(time.Hour)})
	hq.awaitOutcomes("live")
	job := buildtest.NewShellJob("tick/{time}", "true", hq.directory)
	job.Schedule = &api.Schedule{Cron: "@every 1s", Partition: "tick/%Y-%m-%dT%H:%M:%S"}
	hq.applyJobs(job)
	for _, offset := range []time.Duration{365 * 24 * time.Hour, -365 * 24 * time.Hour} {
		runCount, leader := len(hq.readRuns()), local.WaitForLeader("hq").Name
		local.SetClockOffset(leader, offset)
		require.True(t, buildtest.PollUntil(func() bool { return len(hq.readRuns()) >= runCount+3 }))
		local.SetClockOffset(leader, 0)
	}
	buildtest.ReleaseJobs(t, hq.directory)
	hq.awaitWant("a", api.WantSatisfied)
	const layout = "hq/tick/2006-01-02T15:04:05"
	wants := callBuilds(t, hq.ListWants, api.BuildListRequest{PartitionPrefix: "hq/tick/", Limit: api.MaxBuildListLimit}).Wants
	newest, err := time.Parse(layout, wants[0].Partition)
	require.NoError(t, err)
	for index, want := range wants {
		tick := newest.Add(-time.Duration(index) * time.Second)
		require.Equal(t, tick.Format(layout), want.Partition)
		require.WithinRange(t, tick, start, time.Now().Add(time.Second))
	}
}

func TestBackfillBuildsEachPartitionOnceAcrossAPowerLoss(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 3, Workers: 2}})
	hq := connectBuilds(t, local, "hq")
	job := buildtest.NewShellJob("rollup/{hour}", `case $REALMLOG_PARAM_HOUR in 2026-01-16*) `+buildtest.AwaitReleaseScript+`;; esac`, hq.directory)
	job.Schedule = &api.Schedule{Cron: "@every 1s", Partition: "rollup/current-%H%M%S"}
	hq.applyJobs(job)
	callBuilds(t, hq.CreateBackfill, api.CreateBackfillRequest{ID: "january", Partition: "hq/rollup/{2026-01-01T00..2026-01-31T23}"})
	countRuns := func(prefix string, state api.RunState) int {
		return len(callBuilds(t, hq.ListRuns, api.BuildListRequest{PartitionPrefix: "hq/rollup/" + prefix, State: string(state), Limit: 1000}).Runs)
	}
	require.True(t, buildtest.PollUntil(func() bool { return countRuns("2026-01-16", api.RunRunning) == 18 }), "the backfill takes all but the reserved slots")
	currentCount := countRuns("current", api.RunSucceeded)
	local.Restart(local.ListNodeNames("hq")...)
	require.True(t, buildtest.PollUntil(func() bool { return countRuns("current", api.RunSucceeded) > currentCount+2 }), "scheduled runs are starved")

	buildtest.ReleaseJobs(t, hq.directory)
	require.Equal(t, 31*24, callBuilds(t, hq.GetBackfill, api.GetRequest{ID: "january", Wait: true}).SatisfiedCount)
	require.Len(t, slices.DeleteFunc(hq.readRuns(), func(run *buildtest.Run) bool { return strings.Contains(run.Partition, "current") }), 31*24)
}
