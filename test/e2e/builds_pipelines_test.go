package e2e

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/test/harness"
)

// writeJobDirectory returns a directory whose job item writes text in site-01.
func writeJobDirectory(t *testing.T, text string) string {
	directory := t.TempDir()
	for name, content := range map[string]string{
		"jobs.yaml": `jobs: [{name: item, partition: "item/{name}", command: [./run.sh], realms: [site-01]}]`,
		"run.sh":    "#!/bin/sh\nmv value.txt \"$REALMLOG_OUTPUT\"\n",
		"value.txt": text,
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o700))
	}
	return directory
}

func (b *buildClient) awaitPartition(name string, condition func(api.Partition) bool) {
	b.t.Helper()
	harness.WaitUntil(b.t, func(ctx context.Context) error {
		current, err := b.GetPartition(ctx, api.PartitionRequest{Partition: name})
		if err == nil && !condition(current) {
			err = fmt.Errorf("unexpected partition %+v", current)
		}
		return err
	})
}

func TestJobDirectoryReachesOnlyItsSitesAndRunsWhileCutOff(t *testing.T) {
	local := startRetentionFleet(t, harness.Shape{Sites: 2, Nodes: 1, HQNodes: 1, Workers: 1})
	hq, site := connectBuilds(t, local.Fleet, "hq"), connectBuilds(t, local.Fleet, "site-01")
	local.requireSuccess("hq", "job", "apply", writeJobDirectory(t, "first"))
	local.requireSuccess("hq", "job", "apply", writeJobDirectory(t, "first"))
	require.Zero(t, callBuilds(t, hq.GetJob, api.JobRequest{Name: "item"}).Version)
	hq.requireBuiltOutput("a", "site-01/item/a", "first")

	local.Cut("site-01")
	local.requireSuccess("hq", "job", "apply", writeJobDirectory(t, "second"))
	require.Contains(t, local.requireSuccess("hq", "partition", "list", "--realm", "*", "--state", "stale"), "site-01/item/a")
	local.requireSuccess("hq", "job", "rebuild", "item")
	site.requireBuiltOutput("b", "site-01/item/b", "first")
	local.deleteCurrentEvents("hq")
	local.Heal("site-01")
	job := callBuilds(t, hq.GetJob, api.JobRequest{Name: "item"})
	for _, name := range []string{"site-01/item/a", "site-01/item/b"} {
		hq.awaitPartition(name, func(current api.Partition) bool {
			return current.State == api.PartitionBuilt && current.CodeVersion == job.CodeVersion
		})
		require.Equal(t, "second", local.requireSuccess("hq", "partition", "cat", name))
	}
	local.WaitForMirror("site-02", "hq")
	for nodeName, expectedChunkCount := range map[string]int{"site-01-1": 2, "site-02-1": 0} {
		local.Stop(nodeName)
		chunks := slices.DeleteFunc(local.ReadStoredMirrors(nodeName, "hq"), func(event api.Event) bool { return !bytes.Contains(event.Data, []byte("value.txt")) })
		require.Len(t, chunks, expectedChunkCount, nodeName)
	}
}

func TestStalePartitionWaitsOnlyForDeletedSources(t *testing.T) {
	local := startRetentionFleet(t, harness.Shape{Sites: 1, Nodes: 3, HQNodes: 1, Workers: 1})
	site := connectBuilds(t, local.Fleet, placedSite)
	job := buildtest.NewShellJob("item/{name}", `printf built > "$REALMLOG_OUTPUT"`, site.directory)
	job.Sources, job.RebuildDelay = []api.JobSource{{StreamPrefix: "late/{name}/"}}, api.Duration(time.Millisecond)
	timed := job
	timed.Name, timed.Partition, timed.Sources = "timed", "timed/{day}", []api.JobSource{{StreamPrefix: "meter", TimeField: "at"}}
	site.applyJobs(job, timed)
	appendReading := func(streamName, day string) {
		reading := api.NewEvent{ID: api.NewID(), Type: "Reading", Data: fmt.Appendf(nil, `{"at": %q}`, day)}
		callBuilds(t, func(ctx context.Context, part api.StreamAppend) ([]api.AppendResult, error) {
			return site.Append(ctx, part)
		},
			api.StreamAppend{Stream: placedSite + "/" + streamName, ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{reading}})
	}
	appendReading("late/old/a", "")
	appendReading("meter", "2020-01-01")
	firstRunIDs := make(map[string]string)
	oldPaths, newPaths := []string{"/item/old", "/timed/2020-01-01"}, []string{"/item/new", "/timed/2200-01-01"}
	for _, path := range slices.Concat(oldPaths, newPaths) {
		site.requireBuiltOutput(api.NewID(), placedSite+path, "built")
		firstRunIDs[path] = callBuilds(t, site.GetPartition, api.PartitionRequest{Partition: placedSite + path}).RunID
	}
	awaitRebuilds := func(paths []string) {
		for _, path := range paths {
			site.awaitPartition(placedSite+path, func(current api.Partition) bool {
				return current.State == api.PartitionBuilt && current.RunID != firstRunIDs[path]
			})
		}
	}
	local.deleteCurrentEvents(placedSite)
	local.Cut(placedSite)
	local.Kill(local.WaitForLeader(placedSite).Name)
	appendReading("late/old/b", "")
	appendReading("late/new/b", "")
	appendReading("meter", "2020-01-01")
	appendReading("meter", "2200-01-01")
	awaitRebuilds(newPaths)
	for _, path := range oldPaths {
		site.awaitPartition(placedSite+path, func(current api.Partition) bool {
			return current.State == api.PartitionStale && strings.Contains(current.Message, "waits until its sources are readable")
		})
		require.Equal(t, firstRunIDs[path], callBuilds(t, site.GetPartition, api.PartitionRequest{Partition: placedSite + path}).RunID)
	}
	local.Heal(placedSite)
	awaitRebuilds(oldPaths)
}

func TestReportWithWildcardRelativeAndOptionalInputsIsRebuiltWhenASiteReturns(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 2, Nodes: 1, HQNodes: 1, Workers: 1}, HQExports: []string{}})
	hq := connectBuilds(t, local, "hq")
	prices := buildtest.NewShellJob("prices/{day}", `echo "$REALMLOG_PARAM_DAY" > "$REALMLOG_OUTPUT"`, hq.directory)
	forecast := buildtest.NewShellJob("forecast/{day}", `echo "$REALMLOG_REALM" $(cat "$REALMLOG_INPUT_DIR"/hq/prices/*) > "$REALMLOG_OUTPUT"`, hq.directory)
	forecast.Realms, forecast.Inputs = []string{"site-*"}, []string{"@hq/prices/{{day-2}..{day-1}}"}
	report := buildtest.NewShellJob("report/{day}", `cat "$REALMLOG_INPUT_DIR"/site-*/forecast/* "$REALMLOG_OMITTED_INPUTS" > "$REALMLOG_OUTPUT"`, hq.directory)
	report.OptionalInputs, report.OptionalAfter = []string{"@site-*/forecast/{day-1}"}, api.Duration(time.Second)
	hq.applyJobs(prices, forecast, report)
	local.WaitForMirror("hq", "site-02")
	local.Cut("site-02")

	const first, second = "site-01 2027-02-28 2027-03-01\n", "site-02 2027-02-28 2027-03-01\n"
	hq.requireBuiltOutput("forecast", "site-01/forecast/2027-03-02", first)
	hq.requireBuiltOutput("partial", "hq/report/2027-03-03", first+`["site-02/forecast/2027-03-02"]`)
	local.Kill("hq-1")
	local.Restart("hq-1")
	local.Heal("site-02")
	hq.awaitPartition("hq/report/2027-03-03", func(current api.Partition) bool { return len(current.Inputs) == 2 })
	hq.requireBuiltOutput("complete", "hq/report/2027-03-03", first+second+"[]")
}

func TestConsumerOfADeletedOutputWaitsForTheUplink(t *testing.T) {
	local := startRetentionFleet(t, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1, Workers: 1})
	site := connectBuilds(t, local.Fleet, placedSite)
	site.applySourceJob("old")
	site.requireBuiltOutput("source", placedSite+"/source/a", "old")
	consumer := buildtest.NewShellJob("item/{name}", `cat "$REALMLOG_INPUT_DIR"/*/*/* > "$REALMLOG_OUTPUT"`, site.directory)
	consumer.Inputs, consumer.MaxAttempts = []string{"source/{name}"}, 1
	site.applyJobs(consumer)
	local.deleteCurrentEvents(placedSite)
	local.Cut(placedSite)
	site.wantItem("a")
	site.awaitPartition(placedSite+"/item/a", func(current api.Partition) bool { return strings.Contains(current.Message, "retention has deleted") })
	local.Heal(placedSite)
	site.awaitWant("a", api.WantSatisfied)
}

func sendBuildRequest(t *testing.T, method, url, body string) (text string, header http.Header) {
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, string(content))
	return string(content), response.Header
}

func TestJobEnvironmentAndLastGoodOutputOutlastAKilledIdleWorker(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1, Workers: 1}, ConfigureNode: func(config *node.Config) {
		config.Builds.HeartbeatInterval, config.Builds.LeaseTimeout = time.Second, expiringLeaseTimeout
	}})
	hq, endpoint := connectBuilds(t, local, "hq"), "http://"+local.Node("hq-1").HTTPAddress
	hq.applyScript(`echo "$REALMLOG_HTTP_ENDPOINT $(mktemp)" > "$REALMLOG_OUTPUT"`)
	hq.wantItem("a")
	hq.awaitWant("a", api.WantSatisfied)
	output, _ := sendBuildRequest(t, http.MethodGet, endpoint+"/v1/outputs/hq/item/a", "")
	require.Equal(t, endpoint, strings.Fields(output)[0])
	require.True(t, buildtest.PollUntil(func() bool {
		_, err := os.Stat(strings.Fields(output)[1])
		return os.IsNotExist(err)
	}), "the job's temporary file was not deleted")

	local.Kill("hq-worker-1")
	require.True(t, buildtest.PollUntil(func() bool {
		return callBuilds(t, hq.ListWorkers, api.BuildListRequest{}).Workers[0].State == api.WorkerLost
	}), "the killed worker is not lost")

	sendBuildRequest(t, http.MethodPut, endpoint+"/v1/jobs/item", `{"partition": "item/{name}", "command": ["true"], "version": 2, "sources": [{"stream_prefix": "sensor/{name}/"}]}`)
	answer, _ := sendBuildRequest(t, http.MethodPost, endpoint+"/v1/jobs/item/rebuild", "")
	require.Contains(t, answer, `"code_version":"2"`)
	hq.awaitPartition("hq/item/a", func(current api.Partition) bool { return current.State == api.PartitionStale })
	callBuilds(t, hq.CreateTaint, api.CreateTaintRequest{Partition: "hq/item/a"})
	lastGood, header := sendBuildRequest(t, http.MethodGet, endpoint+"/v1/outputs/hq/item/a?last_good=true", "")
	require.Equal(t, output, lastGood)
	require.Equal(t, "tainted", header.Get("Realmlog-Outdated"))
	printed := local.RunCommand("hq", "partition", "cat", "hq/item/a", "--last-good")
	require.Equal(t, output, printed.Stdout)
	require.Contains(t, printed.Stderr, "the partition is tainted")
}
