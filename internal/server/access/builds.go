package access

import (
	"cmp"
	"context"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/orchestrator"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

type builds struct {
	inner api.Builds
	realm string
}

// NewBuilds returns inner, the orchestrator of realm, limited to the grants of the principal in each call's context.
func NewBuilds(inner api.Builds, realm string) api.Builds { return builds{inner, realm} }

func (b builds) ApplyJobs(ctx context.Context, request api.ApplyJobsRequest) (api.JobList, error) {
	return callUnlessDenied(ctx, b.inner.ApplyJobs, request, b.requireItemAdmin(ctx, model.KindJob, ""))
}

func (b builds) DeleteJob(ctx context.Context, request api.JobRequest) (api.JobInfo, error) {
	return callUnlessDenied(ctx, b.inner.DeleteJob, request, b.requireItemAdmin(ctx, model.KindJob, ""))
}

func (b builds) GetJob(ctx context.Context, request api.JobRequest) (api.JobInfo, error) {
	return callUnlessDenied(ctx, b.inner.GetJob, request, b.requireItemRead(ctx, request.Name))
}

func (b builds) ListJobs(ctx context.Context, request api.BuildListRequest) (api.JobList, error) {
	return callUnlessDenied(ctx, b.inner.ListJobs, request, b.requireListRead(ctx, request))
}

func (b builds) CreateWant(ctx context.Context, request api.CreateWantRequest) (api.Want, error) {
	want, err := callUnlessDenied(ctx, b.inner.CreateWant, request, b.requireRequest(ctx, auth.RoleAppend, model.KindWant, request.Partition))
	return checkOwnerRead(ctx, want, want.Partition, err)
}

func (b builds) GetWant(ctx context.Context, request api.GetRequest) (api.Want, error) {
	want, err := callUnlessDenied(ctx, b.inner.GetWant, request, b.requireItemRead(ctx, request.ID))
	return checkOwnerRead(ctx, want, want.Partition, err)
}

func (b builds) CancelWant(ctx context.Context, request api.CancelRequest) (api.Want, error) {
	want, err := b.GetWant(ctx, api.GetRequest{ID: request.ID})
	return callUnlessDenied(ctx, b.inner.CancelWant, request, cmp.Or(err, b.requireRequest(ctx, auth.RoleAppend, model.KindWant, want.Partition)))
}

func (b builds) ExplainWant(ctx context.Context, request api.GetRequest) (api.WantExplanation, error) {
	explanation, err := callUnlessDenied(ctx, b.inner.ExplainWant, request, b.requireItemRead(ctx, request.ID))
	explanation.Blockers = omitUnreadable(ctx, explanation.Blockers, func(blocker api.Blocker) string { return blocker.Partition })
	return checkOwnerRead(ctx, explanation, explanation.Want.Partition, err)
}

func (b builds) ListWants(ctx context.Context, request api.BuildListRequest) (api.WantList, error) {
	list, err := callUnlessDenied(ctx, b.inner.ListWants, request, b.requireListRead(ctx, request))
	list.Wants = omitUnreadable(ctx, list.Wants, func(want api.Want) string { return want.Partition })
	return list, err
}

func (b builds) CreateBackfill(ctx context.Context, request api.CreateBackfillRequest) (api.Backfill, error) {
	backfill, err := callUnlessDenied(ctx, b.inner.CreateBackfill, request, b.requireRequest(ctx, auth.RoleAppend, model.KindBackfill, request.Partition))
	return checkOwnerRead(ctx, backfill, backfill.Partition, err)
}

func (b builds) GetBackfill(ctx context.Context, request api.GetRequest) (api.Backfill, error) {
	backfill, err := callUnlessDenied(ctx, b.inner.GetBackfill, request, b.requireItemRead(ctx, request.ID))
	return checkOwnerRead(ctx, backfill, backfill.Partition, err)
}

func (b builds) CancelBackfill(ctx context.Context, request api.CancelRequest) (api.Backfill, error) {
	backfill, err := b.GetBackfill(ctx, api.GetRequest{ID: request.ID})
	return callUnlessDenied(ctx, b.inner.CancelBackfill, request, cmp.Or(err, b.requireRequest(ctx, auth.RoleAppend, model.KindBackfill, backfill.Partition)))
}

func (b builds) ListBackfills(ctx context.Context, request api.BuildListRequest) (api.BackfillList, error) {
	list, err := callUnlessDenied(ctx, b.inner.ListBackfills, request, b.requireListRead(ctx, request))
	list.Backfills = omitUnreadable(ctx, list.Backfills, func(backfill api.Backfill) string { return backfill.Partition })
	return list, err
}

func (b builds) CreateTaint(ctx context.Context, request api.CreateTaintRequest) (api.Taint, error) {
	taint, err := callUnlessDenied(ctx, b.inner.CreateTaint, request, b.requireRequest(ctx, auth.RoleAdmin, model.KindTaint, request.Partition))
	return checkOwnerRead(ctx, taint, taint.Partition, err)
}

func (b builds) GetTaint(ctx context.Context, request api.GetRequest) (api.Taint, error) {
	taint, err := callUnlessDenied(ctx, b.inner.GetTaint, request, b.requireItemRead(ctx, request.ID))
	return checkOwnerRead(ctx, taint, selectTaintOwner(taint), err)
}

func (b builds) ListTaints(ctx context.Context, request api.BuildListRequest) (api.TaintList, error) {
	list, err := callUnlessDenied(ctx, b.inner.ListTaints, request, b.requireListRead(ctx, request))
	list.Taints = omitUnreadable(ctx, list.Taints, selectTaintOwner)
	return list, err
}

func (b builds) GetRun(ctx context.Context, request api.GetRequest) (api.Run, error) {
	return callUnlessDenied(ctx, b.inner.GetRun, request, b.requireRunRead(ctx, request.ID))
}

func (b builds) GetRunLogs(ctx context.Context, request api.RunLogsRequest) (api.RunLogs, error) {
	return callUnlessDenied(ctx, b.inner.GetRunLogs, request, b.requireRunRead(ctx, request.ID))
}

func (b builds) CancelRun(ctx context.Context, request api.CancelRequest) (api.Run, error) {
	return callUnlessDenied(ctx, b.inner.CancelRun, request, b.requireCommand(ctx, model.KindRun, orchestrator.QualifyRunID(request.ID)))
}

func (b builds) ListRuns(ctx context.Context, request api.BuildListRequest) (api.RunList, error) {
	return callUnlessDenied(ctx, b.inner.ListRuns, request, b.requireListRead(ctx, request))
}

func (b builds) GetPartition(ctx context.Context, request api.PartitionRequest) (api.Partition, error) {
	partition, err := callUnlessDenied(ctx, b.inner.GetPartition, request, requireBuildRead(ctx, request.Partition))
	partition.Consumers = omitUnreadable(ctx, partition.Consumers, func(instance api.Instance) string { return instance.Partition })
	return partition, err
}

func (b builds) ListPartitions(ctx context.Context, request api.BuildListRequest) (api.PartitionList, error) {
	request.Realm = orchestrator.ResolvePartitionListRealm(request)
	return callUnlessDenied(ctx, b.inner.ListPartitions, request, b.requireListRead(ctx, request))
}

func (b builds) GetOutput(ctx context.Context, request api.PartitionRequest) (api.OutputContent, error) {
	return callUnlessDenied(ctx, b.inner.GetOutput, request, requireBuildRead(ctx, request.Partition))
}

func (b builds) ListWorkers(ctx context.Context, request api.BuildListRequest) (api.WorkerList, error) {
	return callUnlessDenied(ctx, b.inner.ListWorkers, request, b.requireListRead(ctx, request))
}

func (b builds) DrainWorker(ctx context.Context, request api.DrainWorkerRequest) (api.Worker, error) {
	return callUnlessDenied(ctx, b.inner.DrainWorker, request, b.requireCommand(ctx, model.KindWorker, request.Name))
}

func (b builds) RebuildJob(ctx context.Context, request api.JobRequest) (api.JobInfo, error) {
	return callUnlessDenied(ctx, b.inner.RebuildJob, request, b.requireItemAdmin(ctx, model.KindJob, ""))
}

func (b builds) RenewWorker(ctx context.Context, request api.RenewWorkerRequest) (api.WorkerRenewal, error) {
	return callUnlessDenied(ctx, b.inner.RenewWorker, request, requireGrant(ctx, auth.RoleWorker, model.KindWorker.Stream(b.realm, request.Name)))
}

func (b builds) RollBackJob(ctx context.Context, request api.RollBackJobRequest) (api.JobInfo, error) {
	return callUnlessDenied(ctx, b.inner.RollBackJob, request, b.requireItemAdmin(ctx, model.KindJob, ""))
}

func (b builds) GetOperation(ctx context.Context, request api.GetOperationRequest) (api.Operation, error) {
	operation, err := callUnlessDenied(ctx, b.inner.GetOperation, request, b.requireItemRead(ctx, request.ID))
	return checkOwnerRead(ctx, operation, operation.Partition, err)
}

func (b builds) ListOperations(ctx context.Context, request api.BuildListRequest) (api.OperationList, error) {
	list, err := callUnlessDenied(ctx, b.inner.ListOperations, request, requireBuildRead(ctx, b.realm))
	list.Operations = omitUnreadable(ctx, list.Operations, func(operation api.Operation) string { return operation.Partition })
	return list, err
}
