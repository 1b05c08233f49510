package auditing

import (
	"context"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/audit"
)

type builds struct {
	api.Builds
	trail *audit.Trail
}

// NewBuilds returns inner with its writes recorded in trail.
func NewBuilds(inner api.Builds, trail *audit.Trail) api.Builds { return builds{inner, trail} }

// ApplyJobs records only the names, because the job streams have the definitions.
func (b builds) ApplyJobs(ctx context.Context, request api.ApplyJobsRequest) (api.JobList, error) {
	names := make([]string, len(request.Jobs))
	for index := range request.Jobs {
		names[index] = request.Jobs[index].Name
	}
	options := request
	options.Jobs, options.Code = nil, nil
	action := audit.Action{Name: "job.apply", Target: strings.Join(names, ","), Details: map[string]any{"jobs": names, "options": options}}
	return callWithAction(ctx, skipDryRun(b.trail.Perform, request.DryRun), action, b.Builds.ApplyJobs, request)
}

func (b builds) DeleteJob(ctx context.Context, request api.JobRequest) (api.JobInfo, error) {
	return callRecorded(ctx, b.trail.Perform, "job.delete", request.Name, b.Builds.DeleteJob, request)
}

func (b builds) RebuildJob(ctx context.Context, request api.JobRequest) (api.JobInfo, error) {
	return callRecorded(ctx, b.trail.Perform, "job.rebuild", request.Name, b.Builds.RebuildJob, request)
}

func (b builds) RollBackJob(ctx context.Context, request api.RollBackJobRequest) (api.JobInfo, error) {
	return callRecorded(ctx, skipDryRun(b.trail.Perform, request.DryRun), "job.rollback", request.Name, b.Builds.RollBackJob, request)
}

func (b builds) CreateWant(ctx context.Context, request api.CreateWantRequest) (api.Want, error) {
	assignID(&request.ID)
	return callRecorded(ctx, b.trail.Perform, "want.create", request.Partition, b.Builds.CreateWant, request)
}

func (b builds) CancelWant(ctx context.Context, request api.CancelRequest) (api.Want, error) {
	return callRecorded(ctx, b.trail.Perform, "want.cancel", request.ID, b.Builds.CancelWant, request)
}

func (b builds) CancelRun(ctx context.Context, request api.CancelRequest) (api.Run, error) {
	return callRecorded(ctx, b.trail.Perform, "run.cancel", request.ID, b.Builds.CancelRun, request)
}

func (b builds) CreateTaint(ctx context.Context, request api.CreateTaintRequest) (api.Taint, error) {
	if !request.DryRun {
		assignID(&request.ID)
	}
	return callRecorded(ctx, skipDryRun(b.trail.Perform, request.DryRun), "taint.create", request.Partition, b.Builds.CreateTaint, request)
}

func (b builds) CreateBackfill(ctx context.Context, request api.CreateBackfillRequest) (api.Backfill, error) {
	if !request.DryRun {
		assignID(&request.ID)
	}
	return callRecorded(ctx, skipDryRun(b.trail.Perform, request.DryRun), "backfill.create", request.Partition, b.Builds.CreateBackfill, request)
}

func (b builds) CancelBackfill(ctx context.Context, request api.CancelRequest) (api.Backfill, error) {
	return callRecorded(ctx, b.trail.Perform, "backfill.cancel", request.ID, b.Builds.CancelBackfill, request)
}

func (b builds) DrainWorker(ctx context.Context, request api.DrainWorkerRequest) (api.Worker, error) {
	return callRecorded(ctx, b.trail.Perform, "worker.drain", request.Name, b.Builds.DrainWorker, request)
}
