package bench

import (
	"context"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"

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
	if err := r.forEachLiveWant(runCount, func(request api.CreateWantRequest) error { return r.createWant(ctx, request) }); err != nil {
		return err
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
	if expectedCount > 0 {
		runningCount, err = r.countRunsInState(string(api.RunRunning))
	}
	return runningCount, expectedCount - runningCount, err
}

// countRunsInState counts the runs of liveJob in the realm's scope.
func (r *realm) countRunsInState(state string) (runCount int, err error) {
	request := api.BuildListRequest{PartitionPrefix: r.newWantRequest(liveJob, "").Partition, State: state, Limit: api.MaxBuildListLimit}
	for hasMore := true; hasMore; hasMore = request.After != "" {
		page, err := r.client.ListRuns(r.ctx, request)
		if err != nil {
			return 0, err
		}
		runCount, request.After = runCount+len(page.Runs), page.Next
	}
	return runCount, nil
}

// formatKeyPrefix returns the realm's scope in a form that a want ID may contain.
func (r *realm) formatKeyPrefix() string { return strings.ReplaceAll(r.scope, "/", "-") }

// newWantRequest returns the want for the partition of job that key identifies in the realm's scope.
func (r *realm) newWantRequest(job api.Job, key any) api.CreateWantRequest {
	scopedKey := fmt.Sprint(r.formatKeyPrefix(), key)
	return api.CreateWantRequest{ID: job.Name + "-" + scopedKey, Partition: r.name + "/" + job.Name + "/" + scopedKey}
}

func (r *realm) createWant(ctx context.Context, request api.CreateWantRequest) error {
	_, err := r.client.CreateWant(ctx, request)
	return err
}

// forEachLiveWant calls send concurrently with each of runCount wants of liveJob, and returns the first error.
func (r *realm) forEachLiveWant(runCount int, send func(api.CreateWantRequest) error) error {
	const maxConcurrentRequests = 64
	var group errgroup.Group
	group.SetLimit(maxConcurrentRequests)
	for index := range runCount {
		group.Go(func() error { return send(r.newWantRequest(liveJob, index)) })
	}
	return group.Wait()
}
