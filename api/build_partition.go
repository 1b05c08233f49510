package api

import "time"

// PartitionState says whether a partition has a valid instance.
type PartitionState string

// Partition states.
const (
	// PartitionMissing has had no run, or its latest run was canceled or lacked inputs.
	PartitionMissing  PartitionState = "missing"
	PartitionBuilding PartitionState = "building"
	PartitionBuilt    PartitionState = "built"
	PartitionFailed   PartitionState = "failed"
	PartitionTainted  PartitionState = "tainted"
	// PartitionStale is built and usable, but lacks late events or inputs, or has another code version than its job.
	PartitionStale PartitionState = "stale"
)

// Instance is a partition as one successful run built it.
type Instance struct {
	Partition string `json:"partition"`
	RunID     string `json:"run_id"`
}

// Output describes the file that a run produced.
type Output struct {
	SizeBytes int64 `json:"size_bytes"`
	// SHA256 is in hexadecimal.
	SHA256 string `json:"sha256"`
	// URI locates an output that is not stored as events.
	URI string `json:"uri,omitempty"`
}

// OutputContent is the current output of a partition. Data is empty if the job
// wrote no output or if URI is set.
type OutputContent struct {
	Instance
	Output
	Data []byte `json:"data_base64"`
	// Outdated is the state of the partition, unless that is PartitionBuilt. Without LastGood it can only be PartitionStale.
	Outdated PartitionState `json:"outdated,omitempty"`
}

// PartitionRequest names a partition.
type PartitionRequest struct {
	Partition string `json:"partition"`
	// LastGood makes GetOutput return the output of the last successful run, also if it has been tainted.
	LastGood bool `json:"last_good,omitempty"`
}

// Partition is the state and lineage of a partition.
type Partition struct {
	Partition string         `json:"partition"`
	State     PartitionState `json:"state"`
	Job       string         `json:"job,omitempty"`
	// RunID is the latest run.
	RunID  string  `json:"run_id,omitempty"`
	Output *Output `json:"output,omitempty"`
	// CodeVersion is that of the job in the run RunID.
	CodeVersion string `json:"code_version,omitempty"`
	// OmittedInputs are the optional inputs that the current instance was built without.
	OmittedInputs []string `json:"omitted_inputs,omitempty"`
	// Unconfirmed is true if the instance can be stale or tainted for a cause that only another realm can see. A want asks that realm.
	// It is also true if a realm among its sources is cut off, or if the check of an output from before a restore or a promotion has not ended.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
	// Message says why the partition failed, is tainted or is stale, or that its inputs have several code versions.
	Message   string    `json:"message,omitempty"`
	UpdatedAt time.Time `json:"updated_at,omitzero"`
	// Inputs are the instances that the current instance was built from.
	Inputs []Instance `json:"inputs,omitempty"`
	// Consumers are the current instances built from this one, in its own realm
	// and the local realm, up to MaxBuildListLimit. A list leaves them out.
	Consumers []Instance `json:"consumers,omitempty"`
	// ConsumersTruncated is true if there are more.
	ConsumersTruncated bool `json:"consumers_truncated,omitempty"`
}

// PartitionList is one page of partitions, in name order.
type PartitionList struct {
	Partitions []Partition `json:"partitions"`
	Next       string      `json:"next,omitempty"`
}

// TaintState is the progress of a taint.
type TaintState string

// Taint states.
const (
	// TaintPending has not been applied by the partitions' realm.
	TaintPending TaintState = "pending"
	TaintApplied TaintState = "applied"
	// TaintFailed was refused by the partitions' realm, or abandoned there by an admin.
	TaintFailed TaintState = "failed"
	// TaintPreview is the answer to a dry run.
	TaintPreview TaintState = "preview"
)

// CreateTaintRequest invalidates the built instances of a partition or a range,
// and everything built from them.
type CreateTaintRequest struct {
	ID        string `json:"id,omitempty"`
	Partition string `json:"partition"`
	Reason    string `json:"reason,omitempty"`
	// NoRebuild leaves the tainted partitions unbuilt until a want names them.
	NoRebuild bool `json:"no_rebuild,omitempty"`
	DryRun    bool `json:"dry_run,omitempty"`
}

// Taint is an invalidation. One for local partitions is applied when CreateTaint returns.
type Taint struct {
	ID              string     `json:"id"`
	Realm           string     `json:"realm"`
	Partition       string     `json:"partition"`
	Reason          string     `json:"reason,omitempty"`
	State           TaintState `json:"state"`
	PendingDelivery bool       `json:"pending_delivery,omitempty"`
	// Partitions are those tainted in the realm of Partition, with the cascade.
	// Other realms taint theirs when they mirror it; a dry run includes the local
	// realm's. A list leaves them out.
	Partitions []string `json:"partitions"`
	// CanceledRuns are the live runs that build or read those, or a partition of the range. Their wants stay open.
	CanceledRuns []Instance `json:"canceled_runs,omitempty"`
	// PartitionsTruncated is true if either list would have more than MaxListedTaintPartitions.
	PartitionsTruncated bool      `json:"partitions_truncated,omitempty"`
	CreatedAt           time.Time `json:"created_at,omitzero"`
	// Message says why the taint failed.
	Message string `json:"message,omitempty"`
	// Progress is set for an Operation.
	Progress *OperationProgress `json:"progress,omitempty"`
}

// TaintList is one page of taints, newest first within a realm.
type TaintList struct {
	Taints []Taint `json:"taints"`
	Next   string  `json:"next,omitempty"`
}
