package orchestrator

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/jobcode"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func encodeJobCode(t *testing.T, content string) (archive []byte, hash string) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "build.sh"), []byte(content), 0o600))
	tree, err := jobcode.ReadDirectory(directory)
	require.NoError(t, err)
	archive, err = tree.Encode()
	require.NoError(t, err)
	return archive, tree.ComputeHash()
}

func TestDefaultVersionCoversWhatARunDependsOn(t *testing.T) {
	code, _ := encodeJobCode(t, "true")
	for name, test := range map[string]struct {
		change   func(*api.Job)
		code     []byte
		expected api.PartitionState
	}{
		"command": {change: func(job *api.Job) { job.Command = []string{"true", "30"} }, expected: api.PartitionStale},
		"env":     {change: func(job *api.Job) { job.Env = map[string]string{"LIMIT": "30"} }, expected: api.PartitionStale},
		"inputs":  {change: func(job *api.Job) { job.Inputs = []string{"zone/north"} }, expected: api.PartitionStale},
		"pattern": {change: func(job *api.Job) { job.Partition = "rollup/{other}" }, expected: api.PartitionStale},
		"code":    {change: func(*api.Job) {}, code: code, expected: api.PartitionStale},
		"optional inputs": {expected: api.PartitionStale, change: func(job *api.Job) {
			job.OptionalInputs, job.OptionalAfter = []string{"zone/west"}, api.Duration(time.Minute)
		}},
		"order of inputs": {change: func(job *api.Job) { job.Inputs = []string{"zone/south", "zone/north"} }, expected: api.PartitionBuilt},
		"operation": {expected: api.PartitionBuilt, change: func(job *api.Job) {
			job.Timeout, job.Priority, job.Secrets = api.Duration(time.Hour), 5, []string{"TOKEN"}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				site.startWorker("w", 4)
				job := newJob("rollup/{hour}", "zone/north", "zone/south")
				site.applyJobs(newJob("zone/{name}"), job)
				site.build("site/rollup/1")
				test.change(&job)
				call(t, site.ApplyJobs, api.ApplyJobsRequest{Jobs: []api.Job{job}, Code: test.code})
				require.Equal(t, test.expected, site.getPartition("site/rollup/1").State)

				call(t, site.RebuildJob, api.JobRequest{Name: "rollup"})
				site.requireIdle()
				require.Equal(t, api.PartitionBuilt, site.getPartition("site/rollup/1").State)
			})
		})
	}
}

func TestJobOfAnEarlierReleaseKeepsItsVersionUntilItsLogicChanges(t *testing.T) {
	code, hash := encodeJobCode(t, "true")
	for name, request := range map[string]api.ApplyJobsRequest{"without code": {}, "with code": {Code: code}} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				site.startWorker("w", 1)
				request.Jobs = []api.Job{newJob("rollup")}
				stored := request.Jobs[0]
				if request.Code != nil {
					stored.CodeHash = hash
				}
				batch := model.NewBatch("site", model.GenerateNonce())
				batch.Add(model.KindJob.Stream("site", "rollup"), api.NoStream, model.TypeJobDefinedV2, stored)
				_, err := site.store.Append(t.Context(), batch.Appends()...)
				require.NoError(t, err)
				site.build("site/rollup")
				requireStateAfterApply := func(expected api.PartitionState) api.JobInfo {
					applied := call(t, site.ApplyJobs, request).Jobs[0]
					require.Equal(t, expected, site.getPartition("site/rollup").State)
					return applied
				}
				require.Zero(t, requireStateAfterApply(api.PartitionBuilt).Version, "an unchanged definition was stored again")
				request.Jobs[0].Priority = 1
				requireStateAfterApply(api.PartitionBuilt)
				call(t, site.DeleteJob, api.JobRequest{Name: "rollup"})
				requireStateAfterApply(api.PartitionBuilt)
				request.Jobs[0].Command = []string{"true", "30"}
				requireStateAfterApply(api.PartitionStale)
			})
		})
	}
}

func TestJobLosesItsCodeOnlyOnRequest(t *testing.T) {
	code, hash := encodeJobCode(t, "true")
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		job := newJob("rollup")
		call(t, site.ApplyJobs, api.ApplyJobsRequest{Jobs: []api.Job{job}, Code: code})
		requireRefusal(t, site.ApplyJobs, api.ApplyJobsRequest{Jobs: []api.Job{job}}, api.CodeFailedPrecondition, "`code_hash: "+hash+"`")
		job.CodeHash = hash
		require.Zero(t, site.applyJobs(job)[0].Version, "an unchanged definition was stored again")
		job.CodeHash = api.NoCode
		require.Empty(t, site.applyJobs(job)[0].CodeHash)
	})
}
