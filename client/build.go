package client

import (
	"cmp"
	"context"
	"slices"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/format"
)

// ApplyJobs implements api.Builds.
func (c *Client) ApplyJobs(ctx context.Context, request api.ApplyJobsRequest) (api.JobList, error) {
	if len(request.CanaryRealms) > 0 || slices.ContainsFunc(request.Jobs, func(job api.Job) bool { return job.Time != nil || len(job.Secrets) > 0 }) {
		status, err := c.ReadStatus(ctx, api.StatusRequest{Brief: true})
		// A node of an earlier release would store the jobs without the fields that it does not know.
		if err == nil && status.FormatVersion < int(format.V3) {
			err = api.Errorf(api.CodeFailedPrecondition,
				"canary_realms and a job's time and secrets need format version %d; upgrade every node of realm %q", format.V3, status.Realm)
		}
		if err != nil {
			return api.JobList{}, err
		}
	}
	return invokeConverted[api.JobList](ctx, c, idempotentWrite, pb.Builds_ApplyJobs_FullMethodName, request, &pb.ApplyJobsRequest{}, &pb.JobList{})
}

// DeleteJob implements api.Builds.
func (c *Client) DeleteJob(ctx context.Context, request api.JobRequest) (api.JobInfo, error) {
	return invokeConverted[api.JobInfo](ctx, c, idempotentWrite, pb.Builds_DeleteJob_FullMethodName, request, &pb.JobRequest{}, &pb.JobInfo{})
}

// GetJob implements api.Builds.
func (c *Client) GetJob(ctx context.Context, request api.JobRequest) (api.JobInfo, error) {
	return invokeConverted[api.JobInfo](ctx, c, readCall, pb.Builds_GetJob_FullMethodName, request, &pb.JobRequest{}, &pb.JobInfo{})
}

// ListJobs implements api.Builds.
func (c *Client) ListJobs(ctx context.Context, request api.BuildListRequest) (api.JobList, error) {
	return invokeConverted[api.JobList](ctx, c, readCall, pb.Builds_ListJobs_FullMethodName, request, &pb.BuildListRequest{}, &pb.JobList{})
}

// CreateWant implements api.Builds.
func (c *Client) CreateWant(ctx context.Context, request api.CreateWantRequest) (api.Want, error) {
	request.ID = cmp.Or(request.ID, api.NewID())
	return invokeConverted[api.Want](ctx, c, idempotentWrite, pb.Builds_CreateWant_FullMethodName, request, &pb.CreateWantRequest{}, &pb.Want{})
}

// GetWant implements api.Builds.
func (c *Client) GetWant(ctx context.Context, request api.GetRequest) (api.Want, error) {
	return invokeConverted[api.Want](ctx, c, readCall, pb.Builds_GetWant_FullMethodName, request, &pb.GetRequest{}, &pb.Want{})
}

// CancelWant implements api.Builds.
func (c *Client) CancelWant(ctx context.Context, request api.CancelRequest) (api.Want, error) {
	return invokeConverted[api.Want](ctx, c, idempotentWrite, pb.Builds_CancelWant_FullMethodName, request, &pb.CancelRequest{}, &pb.Want{})
}

// ExplainWant implements api.Builds.
func (c *Client) ExplainWant(ctx context.Context, request api.GetRequest) (api.WantExplanation, error) {
	return invokeConverted[api.WantExplanation](ctx, c, readCall, pb.Builds_ExplainWant_FullMethodName, request, &pb.GetRequest{}, &pb.WantExplanation{})
}

// ListWants implements api.Builds.
func (c *Client) ListWants(ctx context.Context, request api.BuildListRequest) (api.WantList, error) {
	return invokeConverted[api.WantList](ctx, c, readCall, pb.Builds_ListWants_FullMethodName, request, &pb.BuildListRequest{}, &pb.WantList{})
}

// GetRun implements api.Builds.
func (c *Client) GetRun(ctx context.Context, request api.GetRequest) (api.Run, error) {
	return invokeConverted[api.Run](ctx, c, readCall, pb.Builds_GetRun_FullMethodName, request, &pb.GetRequest{}, &pb.Run{})
}

// GetRunLogs implements api.Builds.
func (c *Client) GetRunLogs(ctx context.Context, request api.RunLogsRequest) (api.RunLogs, error) {
	return invokeConverted[api.RunLogs](ctx, c, readCall, pb.Builds_GetRunLogs_FullMethodName, request, &pb.RunLogsRequest{}, &pb.RunLogs{})
}

// CancelRun implements api.Builds.
func (c *Client) CancelRun(ctx context.Context, request api.CancelRequest) (api.Run, error) {
	return invokeConverted[api.Run](ctx, c, idempotentWrite, pb.Builds_CancelRun_FullMethodName, request, &pb.CancelRequest{}, &pb.Run{})
}

// ListRuns implements api.Builds.
func (c *Client) ListRuns(ctx context.Context, request api.BuildListRequest) (api.RunList, error) {
	return invokeConverted[api.RunList](ctx, c, readCall, pb.Builds_ListRuns_FullMethodName, request, &pb.BuildListRequest{}, &pb.RunList{})
}

// GetPartition implements api.Builds.
func (c *Client) GetPartition(ctx context.Context, request api.PartitionRequest) (api.Partition, error) {
	return invokeConverted[api.Partition](ctx, c, readCall, pb.Builds_GetPartition_FullMethodName, request, &pb.PartitionRequest{}, &pb.Partition{})
}

// ListPartitions implements api.Builds.
func (c *Client) ListPartitions(ctx context.Context, request api.BuildListRequest) (api.PartitionList, error) {
	return invokeConverted[api.PartitionList](ctx, c, readCall, pb.Builds_ListPartitions_FullMethodName, request, &pb.BuildListRequest{}, &pb.PartitionList{})
}

// GetOutput implements api.Builds.
func (c *Client) GetOutput(ctx context.Context, request api.PartitionRequest) (api.OutputContent, error) {
	return invokeConverted[api.OutputContent](ctx, c, readCall, pb.Builds_GetOutput_FullMethodName, request, &pb.PartitionRequest{}, &pb.OutputContent{})
}

// CreateTaint implements api.Builds.
func (c *Client) CreateTaint(ctx context.Context, request api.CreateTaintRequest) (api.Taint, error) {
	request.ID = cmp.Or(request.ID, api.NewID())
	return invokeConverted[api.Taint](ctx, c, idempotentWrite, pb.Builds_CreateTaint_FullMethodName, request, &pb.CreateTaintRequest{}, &pb.Taint{})
}

// GetTaint implements api.Builds.
func (c *Client) GetTaint(ctx context.Context, request api.GetRequest) (api.Taint, error) {
	return invokeConverted[api.Taint](ctx, c, readCall, pb.Builds_GetTaint_FullMethodName, request, &pb.GetRequest{}, &pb.Taint{})
}

// ListTaints implements api.Builds.
func (c *Client) ListTaints(ctx context.Context, request api.BuildListRequest) (api.TaintList, error) {
	return invokeConverted[api.TaintList](ctx, c, readCall, pb.Builds_ListTaints_FullMethodName, request, &pb.BuildListRequest{}, &pb.TaintList{})
}

// CreateBackfill implements api.Builds.
func (c *Client) CreateBackfill(ctx context.Context, request api.CreateBackfillRequest) (api.Backfill, error) {
	request.ID = cmp.Or(request.ID, api.NewID())
	return invokeConverted[api.Backfill](ctx, c, idempotentWrite, pb.Builds_CreateBackfill_FullMethodName, request, &pb.CreateBackfillRequest{}, &pb.Backfill{})
}

// GetBackfill implements api.Builds.
func (c *Client) GetBackfill(ctx context.Context, request api.GetRequest) (api.Backfill, error) {
	return invokeConverted[api.Backfill](ctx, c, readCall, pb.Builds_GetBackfill_FullMethodName, request, &pb.GetRequest{}, &pb.Backfill{})
}

// CancelBackfill implements api.Builds.
func (c *Client) CancelBackfill(ctx context.Context, request api.CancelRequest) (api.Backfill, error) {
	return invokeConverted[api.Backfill](ctx, c, idempotentWrite, pb.Builds_CancelBackfill_FullMethodName, request, &pb.CancelRequest{}, &pb.Backfill{})
}

// ListBackfills implements api.Builds.
func (c *Client) ListBackfills(ctx context.Context, request api.BuildListRequest) (api.BackfillList, error) {
	return invokeConverted[api.BackfillList](ctx, c, readCall, pb.Builds_ListBackfills_FullMethodName, request, &pb.BuildListRequest{}, &pb.BackfillList{})
}

// ListWorkers implements api.Builds.
func (c *Client) ListWorkers(ctx context.Context, request api.BuildListRequest) (api.WorkerList, error) {
	return invokeConverted[api.WorkerList](ctx, c, readCall, pb.Builds_ListWorkers_FullMethodName, request, &pb.BuildListRequest{}, &pb.WorkerList{})
}

// DrainWorker implements api.Builds.
func (c *Client) DrainWorker(ctx context.Context, request api.DrainWorkerRequest) (api.Worker, error) {
	return invokeConverted[api.Worker](ctx, c, idempotentWrite, pb.Builds_DrainWorker_FullMethodName, request, &pb.DrainWorkerRequest{}, &pb.Worker{})
}

// RebuildJob implements api.Builds.
func (c *Client) RebuildJob(ctx context.Context, request api.JobRequest) (api.JobInfo, error) {
	return invokeConverted[api.JobInfo](ctx, c, idempotentWrite, pb.Builds_RebuildJob_FullMethodName, request, &pb.JobRequest{}, &pb.JobInfo{})
}

// RenewWorker implements api.Builds.
func (c *Client) RenewWorker(ctx context.Context, request api.RenewWorkerRequest) (api.WorkerRenewal, error) {
	return invokeConverted[api.WorkerRenewal](ctx, c, idempotentWrite, pb.Builds_RenewWorker_FullMethodName, request, &pb.RenewWorkerRequest{}, &pb.WorkerRenewal{})
}

// RollBackJob implements api.Builds.
func (c *Client) RollBackJob(ctx context.Context, request api.RollBackJobRequest) (api.JobInfo, error) {
	request.ID = cmp.Or(request.ID, api.NewID())
	return invokeConverted[api.JobInfo](ctx, c, idempotentWrite, pb.Builds_RollBackJob_FullMethodName, request, &pb.RollBackJobRequest{}, &pb.JobInfo{})
}

// GetOperation implements api.Builds.
func (c *Client) GetOperation(ctx context.Context, request api.GetOperationRequest) (api.Operation, error) {
	return invokeConverted[api.Operation](ctx, c, readCall, pb.Builds_GetOperation_FullMethodName, request, &pb.GetOperationRequest{}, &pb.Operation{})
}

// ListOperations implements api.Builds.
func (c *Client) ListOperations(ctx context.Context, request api.BuildListRequest) (api.OperationList, error) {
	return invokeConverted[api.OperationList](ctx, c, readCall, pb.Builds_ListOperations_FullMethodName, request, &pb.BuildListRequest{}, &pb.OperationList{})
}
