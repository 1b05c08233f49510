package node

import (
	"context"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator"
	"github.com/kolvana/realmlog/internal/server/service"
)

// A standby has the addresses of a former or future primary. So it refuses each request whose names are
// relative to the node's realm: it would answer from, or store in, its own streams, which no promotion keeps.

// buildStandbyRefusal returns nil unless c is the result of ForRealm for a standby.
func (c Config) buildStandbyRefusal() func() error {
	if c.Failover == nil || c.Realm != c.Failover.Standby {
		return nil
	}
	return func() error {
		return api.Errorf(api.CodeUnavailable, "this data centre is the standby of realm %q; send the request to the other data centre", c.Failover.Primary)
	}
}

// standbyBackend refuses the state of named consumers and groups, without which none starts or continues.
type standbyBackend struct {
	service.Backend
	realm      string
	newRefusal func() error
}

func (b standbyBackend) ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	if strings.HasPrefix(request.Stream, b.realm+"/"+api.ConsumerStreamPrefix) {
		return api.StreamPage{LastVersion: api.NoStream}, b.newRefusal()
	}
	return b.Backend.ReadStream(ctx, request)
}

func (b standbyBackend) ListStreams(ctx context.Context, request api.ListStreamsRequest) (api.StreamList, error) {
	if strings.HasPrefix(request.Prefix, b.realm+"/"+api.ConsumerStreamPrefix) {
		return api.StreamList{}, b.newRefusal()
	}
	return b.Backend.ListStreams(ctx, request)
}

// standbyBuilds refuses to change jobs, wants, runs, taints and backfills, and to report one of the primary as not found.
type standbyBuilds struct {
	api.Builds
	newRefusal func() error
}

func (b standbyBuilds) ApplyJobs(context.Context, api.ApplyJobsRequest) (api.JobList, error) {
	return api.JobList{}, b.newRefusal()
}

func (b standbyBuilds) DeleteJob(context.Context, api.JobRequest) (api.JobInfo, error) {
	return api.JobInfo{}, b.newRefusal()
}

func (b standbyBuilds) RebuildJob(context.Context, api.JobRequest) (api.JobInfo, error) {
	return api.JobInfo{}, b.newRefusal()
}

func (b standbyBuilds) RollBackJob(context.Context, api.RollBackJobRequest) (api.JobInfo, error) {
	return api.JobInfo{}, b.newRefusal()
}

func (b standbyBuilds) CreateWant(context.Context, api.CreateWantRequest) (api.Want, error) {
	return api.Want{}, b.newRefusal()
}

func (b standbyBuilds) GetWant(context.Context, api.GetRequest) (api.Want, error) {
	return api.Want{}, b.newRefusal()
}

func (b standbyBuilds) CancelWant(context.Context, api.CancelRequest) (api.Want, error) {
	return api.Want{}, b.newRefusal()
}

func (b standbyBuilds) CancelRun(context.Context, api.CancelRequest) (api.Run, error) {
	return api.Run{}, b.newRefusal()
}

func (b standbyBuilds) CreateTaint(context.Context, api.CreateTaintRequest) (api.Taint, error) {
	return api.Taint{}, b.newRefusal()
}

func (b standbyBuilds) GetTaint(context.Context, api.GetRequest) (api.Taint, error) {
	return api.Taint{}, b.newRefusal()
}

func (b standbyBuilds) CreateBackfill(context.Context, api.CreateBackfillRequest) (api.Backfill, error) {
	return api.Backfill{}, b.newRefusal()
}

func (b standbyBuilds) GetBackfill(context.Context, api.GetRequest) (api.Backfill, error) {
	return api.Backfill{}, b.newRefusal()
}

func (b standbyBuilds) CancelBackfill(context.Context, api.CancelRequest) (api.Backfill, error) {
	return api.Backfill{}, b.newRefusal()
}

func (b standbyBuilds) GetOperation(context.Context, api.GetOperationRequest) (api.Operation, error) {
	return api.Operation{}, b.newRefusal()
}

func (b standbyBuilds) ExplainWant(context.Context, api.GetRequest) (api.WantExplanation, error) {
	return api.WantExplanation{}, b.newRefusal()
}

func (b standbyBuilds) ListOperations(context.Context, api.BuildListRequest) (api.OperationList, error) {
	return api.OperationList{}, b.newRefusal()
}

func (b standbyBuilds) GetJob(ctx context.Context, request api.JobRequest) (api.JobInfo, error) {
	return refuseNotFound(ctx, b, b.Builds.GetJob, request)
}

func (b standbyBuilds) GetRun(ctx context.Context, request api.GetRequest) (api.Run, error) {
	return refuseNotFound(ctx, b, b.Builds.GetRun, request)
}

func (b standbyBuilds) GetRunLogs(ctx context.Context, request api.RunLogsRequest) (api.RunLogs, error) {
	return refuseNotFound(ctx, b, b.Builds.GetRunLogs, request)
}

func (b standbyBuilds) ListPartitions(ctx context.Context, request api.BuildListRequest) (api.PartitionList, error) {
	request.Realm = orchestrator.ResolvePartitionListRealm(request)
	return listNamedRealm(ctx, b, b.Builds.ListPartitions, request)
}

func (b standbyBuilds) ListJobs(ctx context.Context, request api.BuildListRequest) (api.JobList, error) {
	return listNamedRealm(ctx, b, b.Builds.ListJobs, request)
}

func (b standbyBuilds) ListWants(ctx context.Context, request api.BuildListRequest) (api.WantList, error) {
	return listNamedRealm(ctx, b, b.Builds.ListWants, request)
}

func (b standbyBuilds) ListRuns(ctx context.Context, request api.BuildListRequest) (api.RunList, error) {
	return listNamedRealm(ctx, b, b.Builds.ListRuns, request)
}

func (b standbyBuilds) ListTaints(ctx context.Context, request api.BuildListRequest) (api.TaintList, error) {
	return listNamedRealm(ctx, b, b.Builds.ListTaints, request)
}

func (b standbyBuilds) ListBackfills(ctx context.Context, request api.BuildListRequest) (api.BackfillList, error) {
	return listNamedRealm(ctx, b, b.Builds.ListBackfills, request)
}

// listNamedRealm refuses a request without a Realm, whose empty list would pass for that of the primary.
func listNamedRealm[List any](ctx context.Context, b standbyBuilds, list func(context.Context, api.BuildListRequest) (List, error), request api.BuildListRequest) (empty List, _ error) {
	if request.Realm == "" {
		return empty, b.newRefusal()
	}
	return list(ctx, request)
}

// refuseNotFound serves the items that the mirrors have. The primary may have any other one.
func refuseNotFound[Request, Item any](ctx context.Context, b standbyBuilds, get func(context.Context, Request) (Item, error), request Request) (Item, error) {
	item, err := get(ctx, request)
	if api.CodeOf(err) == api.CodeNotFound {
		err = b.newRefusal()
	}
	return item, err
}
