package bench

import (
	"context"
	"fmt"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
)

// liveJob outlasts every benchmark and is not retried, so a run that is no longer live has lost its lease.
var liveJob = api.Job{Name: "bench-live", Partition: "bench-live/{index}", Command: []string{"sleep", "10000000"}, MaxAttempts: 1}

// startRuns returns once runCount runs of liveJob are running.
func (r *realm) startRuns(runCount int) error {
	if runCount == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(r.ctx, startTimeout)
	defer cancel()
	if _, err := r.client.ApplyJobs(ctx, api.ApplyJobsRequest{Jobs: []api.Job{liveJob}}); err != nil {
		return err
	}
	for index := range runCount {
		want := api.CreateWantRequest{ID: fmt.Sprintf("%s-%d", liveJob.Name, index), Partition: fmt.Sprintf("%s/%s/%d", r.name, liveJob.Name, index)}
		if _, err := r.client.CreateWant(ctx, want); err != nil {
			return err
		}
	}
	return fleet.Poll(ctx, func() error {
		runningCount, missingCount, err := r.countRuns(runCount)
		if err == nil && missingCount > 0 {
			return fmt.Errorf("%d of %d runs are running", runningCount, runCount)
		}
		return err
	})
}

// countRuns returns how many of the expectedCount runs of liveJob are running, and how many are not.
func (r *realm) countRuns(expectedCount int) (runningCount, missingCount int, err error) {
	request := api.BuildListRequest{Job: liveJob.Name, State: string(api.RunRunning), Limit: api.MaxBuildListLimit}
	for hasMore := expectedCount > 0; hasMore; hasMore = request.After != "" {
		page, err := r.client.ListRuns(r.ctx, request)
		if err != nil {
			return 0, 0, err
		}
		runningCount, request.After = runningCount+len(page.Runs), page.Next
	}
	return runningCount, expectedCount - runningCount, nil
}
