package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/test/harness"
)

// fleetTotalJobFile counts the readings of one day at all sites.
const fleetTotalJobFile = `jobs:
  - name: total
    partition: "total/{day}"
    time: {variable: day, format: "%%Y-%%m-%%d"}
    sources: [{stream_prefix: "@site-*/sensor/", time_field: at}]
    rebuild_delay: 200ms
    command:
      - sh
      - -ec
      - '"$0" replay --stream-prefix "site-*/sensor/" > events; grep -c "${REALMLOG_PARAM_DAY}T09" events > "$REALMLOG_OUTPUT" || true'
      - %s
`

// sourceFleet has a job at headquarters that reads the streams of two sites.
type sourceFleet struct {
	restoreFleet
	hq *buildClient
}

func startSourceFleet(t *testing.T, prepare func(*harness.Fleet)) sourceFleet {
	t.Parallel()
	local := restoreFleet{harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 2, Nodes: 1, HQNodes: 3, Workers: 1}}), t}
	prepare(local.Fleet)
	local.WaitForFormat("hq", format.Newest)
	jobFile := filepath.Join(t.TempDir(), "jobs.yaml")
	require.NoError(t, os.WriteFile(jobFile, fmt.Appendf(nil, fleetTotalJobFile, harness.BuildBinary(t)), 0o600))
	local.requireSuccess("hq", "job", "apply", jobFile)
	return sourceFleet{local, connectBuilds(t, local.Fleet, "hq")}
}

func (f sourceFleet) appendReadings(site, day string, count int) {
	events := make([]api.NewEvent, count)
	for index := range events {
		events[index] = api.NewEvent{ID: api.NewID(), Type: "Reading", Data: fmt.Appendf(nil, `{"at": "%sT09:30:00Z"}`, day)}
	}
	_, err := f.NewClient(site).Append(f.t.Context(), api.StreamAppend{Stream: site + "/sensor/1", ExpectedVersion: api.AnyVersion, Events: events})
	require.NoError(f.t, err)
}

// requireTotal checks the output that satisfies a new want.
func (f sourceFleet) requireTotal(day string, expected int) {
	f.t.Helper()
	f.requireSuccess("hq", "want", "create", "hq/total/"+day, "--wait")
	require.Equal(f.t, fmt.Sprintln(expected), f.requireSuccess("hq", "partition", "cat", "hq/total/"+day))
}

// waitForTotal waits for a rebuild that no want has requested.
func (f sourceFleet) waitForTotal(day string, expected int) {
	f.t.Helper()
	var actual string
	require.True(f.t, buildtest.PollUntil(func() bool {
		actual = strings.TrimSpace(f.RunCommand("hq", "partition", "cat", "hq/total/"+day).Stdout)
		return actual == fmt.Sprint(expected)
	}), "the total of %s is %q instead of %d", day, actual, expected)
}

func TestAggregateAtHeadquartersIsRebuiltWhenSitesDeliverLateEvents(t *testing.T) {
	local := startSourceFleet(t, func(local *harness.Fleet) { local.Cut("site-02") })
	local.appendReadings("site-01", "2022-02-01", 2)
	local.appendReadings("site-01", "2022-02-02", 3)
	local.WaitForMirror("hq", "site-01")
	local.requireTotal("2022-02-01", 2)
	local.requireTotal("2022-02-02", 3)

	for range 5 {
		local.appendReadings("site-02", "2022-02-02", 1000)
	}
	local.Heal("site-02")
	local.waitForTotal("2022-02-02", 5003)

	local.Cut("site-01")
	local.appendReadings("site-01", "2022-02-02", 1)
	leader := local.WaitForLeader("hq").Name
	local.Kill(leader)
	local.Heal("site-01")
	local.WaitForMirror("hq", "site-01")
	local.requireTotal("2022-02-02", 5004)
	require.Len(t, local.hq.readRuns().ForPartition("hq/total/2022-02-01"), 1)
}

func TestAggregateLosesTheEventsThatAResolvedForkAbandons(t *testing.T) {
	local, path := startSourceFleet(t, func(*harness.Fleet) {}), filepath.Join(t.TempDir(), "site.backup")
	local.appendReadings("site-01", "2022-02-01", 1)
	local.appendReadings("site-01", "2022-02-02", 2)
	local.requireSuccess("site-01", "backup", path)
	local.appendReadings("site-01", "2022-02-02", 5)
	local.WaitForMirror("hq", "site-01")
	for day, total := range map[string]int{"2022-02-01": 1, "2022-02-02": 7, "2022-02-03": 0} {
		local.requireTotal(day, total)
	}

	local.replaceAllDisks("site-01")
	local.requireSuccess("site-01", "restore", path, "--yes", "--ignore-copies", "*")
	local.appendReadings("site-01", "2022-02-03", 4)
	local.WaitForStatus("hq-1", reportsFork)
	local.requireSuccess("hq", "fork", "resolve", "site-01", "--yes")
	local.waitForTotal("2022-02-02", 2)
	local.waitForTotal("2022-02-03", 4)

	local.Kill(local.WaitForLeader("hq").Name)
	local.requireTotal("2022-02-02", 2)
	require.Len(t, local.hq.readRuns().ForPartition("hq/total/2022-02-01"), 1)
}

func TestAggregateOfRestoredHeadquartersGetsTheEventsThatItsBackupLacks(t *testing.T) {
	for name, flags := range map[string][]string{"with mirrors": nil, "without mirrors": {"--realm", "hq"}} {
		t.Run(name, func(t *testing.T) {
			local, path := startSourceFleet(t, func(*harness.Fleet) {}), filepath.Join(t.TempDir(), "hq.backup")
			local.appendReadings("site-01", "2022-02-01", 2)
			local.appendReadings("site-02", "2022-02-02", 3)
			local.WaitForMirror("hq", "site-01")
			local.requireTotal("2022-02-01", 2)
			local.requireSuccess("hq", append([]string{"backup", path}, flags...)...)
			local.appendReadings("site-01", "2022-02-01", 4)
			local.waitForTotal("2022-02-01", 6)

			local.Cut("site-01", "site-02")
			local.appendReadings("site-02", "2022-02-02", 1)
			local.Stop("hq-worker-1")
			local.replaceAllDisks("hq")
			local.requireSuccess("hq", "restore", path, "--yes", "--ignore-copies", "*")
			local.Restart("hq-worker-1")
			local.requireSuccess("hq", "want", "create", "hq/total/2022-02-02", "--wait")
			local.Heal("site-01", "site-02")
			local.waitForTotal("2022-02-01", 6)
			local.waitForTotal("2022-02-02", 4)
		})
	}
}

func TestAggregateLosesTheEventsThatARestoreOfBothRealmsHasLost(t *testing.T) {
	for name, test := range map[string]struct {
		flags           []string
		earlierRunCount int
	}{"with mirrors": {nil, 1}, "without mirrors": {[]string{"--realm", "hq"}, 2}} {
		t.Run(name, func(t *testing.T) {
			local := startSourceFleet(t, func(*harness.Fleet) {})
			hqPath, sitePath := filepath.Join(t.TempDir(), "hq.backup"), filepath.Join(t.TempDir(), "site.backup")
			local.requireTotal("2022-02-01", 0)
			local.requireSuccess("site-01", "backup", sitePath)
			local.requireSuccess("hq", append([]string{"backup", hqPath}, test.flags...)...)
			local.appendReadings("site-01", "2022-02-02", 4)
			local.WaitForMirror("hq", "site-01")
			local.requireTotal("2022-02-02", 4)
			// The restore takes that run from this copy of the own log.
			local.WaitForMirror("site-02", "hq")

			local.Cut("site-01")
			local.replaceAllDisks("site-01")
			local.requireSuccess("site-01", "restore", sitePath, "--yes", "--ignore-copies", "*")
			local.Stop("hq-worker-1")
			local.replaceAllDisks("hq")
			local.requireSuccess("hq", "restore", hqPath, "--yes", "--ignore-copies", "site-01")
			require.NotRegexp(t, `state +built`, local.requireSuccess("hq", "partition", "show", "hq/total/2022-02-02"))
			local.Restart("hq-worker-1")
			local.Heal("site-01")
			local.waitForTotal("2022-02-02", 0)

			local.Kill(local.WaitForLeader("hq").Name)
			local.requireTotal("2022-02-01", 0)
			local.requireTotal("2022-02-02", 0)
			require.Len(t, local.hq.readRuns().ForPartition("hq/total/2022-02-01"), test.earlierRunCount)
		})
	}
}

func TestJobsOfTheReleaseStayCurrentAndGainNewKeysRealmByRealm(t *testing.T) {
	t.Parallel()
	local := restoreFleet{harness.Start(t, harness.Options{
		Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1, Workers: 1}, Executable: harness.FindReleaseBinary(t, format.V2),
	}), t}
	upgradeRealm := func(realm string) {
		local.ReplaceBinary(harness.BuildBinary(t), realm+"-1", realm+"-worker-1")
		local.WaitForFormat(realm, format.Newest)
	}
	hq, site := connectBuilds(t, local.Fleet, "hq"), connectBuilds(t, local.Fleet, "site-01")
	plain := api.Job{Name: "plain", Partition: "plain", Command: []string{"true"}, Realms: []string{"site-*"}}
	// The release maps a reading of 09:30 to the shift of 06:00.
	shifts := api.Job{
		Name: "shifts", Partition: "shifts/{shift}", Command: []string{"sh", "-c", `echo $REALMLOG_RUN_ID > "$REALMLOG_OUTPUT"`},
		Realms: plain.Realms, RebuildDelay: api.Duration(time.Millisecond), Sources: []api.JobSource{{StreamPrefix: "sensor/", TimeField: "at"}},
		Schedule: &api.Schedule{Cron: "0 6,14,20 2 2 *", Partition: "shifts/%Y-%m-%dT%H"},
	}
	hq.applyJobs(plain, shifts)
	buildPartitions := func() (runIDs []string) {
		for _, name := range []string{"site-01/plain", "site-01/shifts/2022-02-02T06"} {
			local.requireSuccess("hq", "want", "create", name, "--wait")
			built := callBuilds(t, site.GetPartition, api.PartitionRequest{Partition: name})
			require.Equal(t, api.PartitionBuilt, built.State, built.Message)
			runIDs = append(runIDs, built.RunID)
		}
		return runIDs
	}
	runIDs := buildPartitions()

	upgradeRealm("hq")
	local.WaitForMirror("hq", "site-01")
	hq.applyJobs(plain)
	require.Equal(t, runIDs, buildPartitions())
	_, err := hq.ApplyJobs(t.Context(), api.ApplyJobsRequest{Jobs: []api.Job{shifts}})
	require.ErrorContains(t, err, `add `+"`"+`time: {variable: "shift"`)
	shifts.Time = &api.JobTime{Variable: "shift", Format: "%Y-%m-%dT%H"}
	_, err = hq.ApplyJobs(t.Context(), api.ApplyJobsRequest{Jobs: []api.Job{shifts}})
	require.ErrorContains(t, err, `upgrade every node of realm "site-01"`)
	plain.Secrets = []string{"DATABASE_PASSWORD"}
	hq.applyJobs(plain)
	require.Equal(t, runIDs, buildPartitions())

	upgradeRealm("site-01")
	require.True(t, buildtest.PollUntil(func() bool {
		return len(callBuilds(t, site.GetJob, api.JobRequest{Name: "plain"}).Secrets) == 1
	}), "the site has not imported the secrets")
	require.Equal(t, runIDs, buildPartitions())
	sourceFleet{restoreFleet: local}.appendReadings("site-01", "2022-02-02", 1)
	require.NotEqual(t, runIDs[1], buildPartitions()[1])
}
