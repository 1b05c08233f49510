package api

import "context"

// Builds is the build orchestrator as an application sees it. The Go client
// implements it over gRPC, and every node implements it in process. Methods are
// safe for concurrent use, return *Error, and see every earlier acknowledged write.
//
// A partition is REALM/PATH. A partition range is a partition with brace
// expressions: {00..23}, {2027-01-01..2027-01-31}, {2027-01-01T00..2027-01-07T23},
// {2027-01..2027-12} or {a,b,c}.
//
// A want, backfill or taint whose REALM is a pattern such as site-*, or a range, is an Operation.
// The methods of its kind accept its ID, and return the sum of its requests.
//
// A want, run or backfill is named by its ID in the local realm, and by
// REALM/ID in any realm. An ID never contains a slash, and a run ID is found in
// any realm without the prefix.
//
// A request with an ID is idempotent, and a node generates an empty ID. So a
// client that retries after CodeOutcomeUnknown sets the ID first. Every other
// write is idempotent by itself.
type Builds interface {
	// ApplyJobs atomically creates or replaces the definitions of jobs.
	ApplyJobs(ctx context.Context, request ApplyJobsRequest) (JobList, error)
	DeleteJob(ctx context.Context, request JobRequest) (JobInfo, error)
	// RebuildJob makes every realm that runs a job rebuild its instances of other code versions, with their consumers.
	RebuildJob(ctx context.Context, request JobRequest) (JobInfo, error)
	// RollBackJob ends the canary of a job. If it has none, it restores the definition that preceded the current one.
	RollBackJob(ctx context.Context, request RollBackJobRequest) (JobInfo, error)
	GetJob(ctx context.Context, request JobRequest) (JobInfo, error)
	// ListJobs lists the jobs that a realm has published or has imported from trusted realms.
	ListJobs(ctx context.Context, request BuildListRequest) (JobList, error)

	CreateWant(ctx context.Context, request CreateWantRequest) (Want, error)
	GetWant(ctx context.Context, request GetRequest) (Want, error)
	CancelWant(ctx context.Context, request CancelRequest) (Want, error)
	// ExplainWant names what keeps a want from being satisfied.
	ExplainWant(ctx context.Context, request GetRequest) (WantExplanation, error)
	ListWants(ctx context.Context, request BuildListRequest) (WantList, error)

	GetRun(ctx context.Context, request GetRequest) (Run, error)
	GetRunLogs(ctx context.Context, request RunLogsRequest) (RunLogs, error)
	// CancelRun cancels a run and the wants that wait for it. Another realm must trust the local one.
	CancelRun(ctx context.Context, request CancelRequest) (Run, error)
	ListRuns(ctx context.Context, request BuildListRequest) (RunList, error)

	GetPartition(ctx context.Context, request PartitionRequest) (Partition, error)
	ListPartitions(ctx context.Context, request BuildListRequest) (PartitionList, error)
	// GetOutput returns the output of a built partition: up to MaxOutputBytes in one message.
	GetOutput(ctx context.Context, request PartitionRequest) (OutputContent, error)

	CreateTaint(ctx context.Context, request CreateTaintRequest) (Taint, error)
	GetTaint(ctx context.Context, request GetRequest) (Taint, error)
	ListTaints(ctx context.Context, request BuildListRequest) (TaintList, error)

	CreateBackfill(ctx context.Context, request CreateBackfillRequest) (Backfill, error)
	GetBackfill(ctx context.Context, request GetRequest) (Backfill, error)
	CancelBackfill(ctx context.Context, request CancelRequest) (Backfill, error)
	ListBackfills(ctx context.Context, request BuildListRequest) (BackfillList, error)

	// GetOperation returns the progress, by realm, of a want, backfill or taint for a realm pattern.
	GetOperation(ctx context.Context, request GetOperationRequest) (Operation, error)
	ListOperations(ctx context.Context, request BuildListRequest) (OperationList, error)

	ListWorkers(ctx context.Context, request BuildListRequest) (WorkerList, error)
	// DrainWorker stops or resumes the assignment of new runs to a worker, NAME or REALM/NAME. Another realm must trust the local one.
	DrainWorker(ctx context.Context, request DrainWorkerRequest) (Worker, error)
	// RenewWorker is called by a worker, so that it does not count as lost while it is idle.
	RenewWorker(ctx context.Context, request RenewWorkerRequest) (WorkerRenewal, error)
}

// Limits of the build orchestrator.
const (
	// MaxBuildIDBytes bounds the ID of a want, taint or backfill, and the name of a job or worker.
	MaxBuildIDBytes = 80
	// MaxPartitionPathBytes bounds the PATH of a partition.
	MaxPartitionPathBytes = 160
	// MaxOutputBytes bounds an output that is stored as events.
	MaxOutputBytes = 16 << 20
	// MaxJobCodeBytes bounds the archive of a job's directory.
	MaxJobCodeBytes = 6 << 20
	// MaxRunLogBytes bounds the captured standard output and error of a run.
	MaxRunLogBytes = 256 << 10
	// MaxRunInputs bounds the inputs of one run.
	MaxRunInputs = 4_000
	// MaxDiscoveredInputs bounds those of them that the job has reported as missing.
	MaxDiscoveredInputs = 2_000
	// MaxTaintPartitions bounds the partitions that the range of a taint names.
	MaxTaintPartitions = 10_000
	// MaxListedTaintPartitions bounds Taint.Partitions. The cascade itself has no bound.
	MaxListedTaintPartitions = 50_000
	// MaxBackfillPartitions bounds the partitions that the range of a backfill names.
	MaxBackfillPartitions = 10_000_000
	// DefaultBuildListLimit and MaxBuildListLimit bound a page of a list.
	DefaultBuildListLimit = 100
	MaxBuildListLimit     = 1_000
)

// GetRequest names a want, run, taint or backfill.
type GetRequest struct {
	ID string `json:"id"`
	// Wait blocks until the state is terminal.
	Wait bool `json:"wait,omitempty"`
}

// CancelRequest cancels a want, run or backfill. One that has ended is returned unchanged.
type CancelRequest struct {
	ID     string `json:"id"`
	Reason string `json:"reason,omitempty"`
}

// AllRealms is the BuildListRequest.Realm that selects the local realm and every mirrored realm.
const AllRealms = "*"

// BuildListRequest selects one page of a list. A filter that does not apply to
// the listed kind is refused.
type BuildListRequest struct {
	// Realm is the local realm if empty, a mirrored realm, or AllRealms.
	Realm string `json:"realm,omitempty"`
	// State is one state of the listed kind, or StateActive.
	State string `json:"state,omitempty"`
	// Job filters runs and partitions.
	Job string `json:"job,omitempty"`
	// Source filters wants.
	Source string `json:"source,omitempty"`
	// PartitionPrefix includes the realm.
	PartitionPrefix string `json:"partition_prefix,omitempty"`
	// After is the Next of the previous page. A page may be short or empty although Next is set.
	After string `json:"after,omitempty"`
	Limit int    `json:"limit,omitempty"`
}

// StateActive is the BuildListRequest.State that selects the wants, runs or backfills that have not ended.
const StateActive = "active"
