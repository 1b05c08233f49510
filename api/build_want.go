package api

import "time"

// WantState is the progress of a want.
type WantState string

// Want states.
const (
	// WantPending needs a slot, the end of a retry delay, or delivery to the partition's realm.
	WantPending WantState = "pending"
	// WantWaiting needs inputs.
	WantWaiting   WantState = "waiting"
	WantRunning   WantState = "running"
	WantSatisfied WantState = "satisfied"
	WantFailed    WantState = "failed"
	WantCanceled  WantState = "canceled"
	WantExpired   WantState = "expired"
)

// IsTerminal reports whether the state can no longer change.
func (s WantState) IsTerminal() bool {
	return s == WantSatisfied || s == WantFailed || s == WantCanceled || s == WantExpired
}

// CreateWantRequest asks for one partition of any realm that mirrors the local one.
type CreateWantRequest struct {
	ID        string `json:"id,omitempty"`
	Partition string `json:"partition"`
	// Priority orders wants that compete for slots. Higher runs first.
	Priority int `json:"priority,omitempty"`
	// TTL expires the want if it has not ended that long after its creation; 0 is never.
	TTL Duration `json:"ttl,omitempty"`
}

// Want is a request for one partition.
type Want struct {
	ID string `json:"id"`
	// Realm stores the want.
	Realm     string    `json:"realm"`
	Partition string    `json:"partition"`
	State     WantState `json:"state"`
	// Source is "user", "schedule", "backfill", "input", "taint", "stale", "resume", "optional", "confirmation" or "remote".
	Source   string `json:"source"`
	Priority int    `json:"priority,omitempty"`
	// PendingDelivery is true until the partition's realm has answered the want, or its cancel.
	PendingDelivery bool `json:"pending_delivery,omitempty"`
	// CancelRequested is true if the want is canceled here and the partition's realm decides the outcome.
	CancelRequested bool `json:"cancel_requested,omitempty"`
	// RunID is the live run, or the run that ended the want.
	RunID string `json:"run_id,omitempty"`
	// Stale is true if the instance that satisfied the want may lack an earlier source event or input, or has another job version.
	Stale bool `json:"stale,omitempty"`
	// Unconfirmed is true if only another realm can evaluate a part of the lineage of that instance, and has not done so since the want.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
	// Message says why the want failed or was canceled, or why it is Stale or Unconfirmed.
	Message   string    `json:"message,omitempty"`
	CreatedAt time.Time `json:"created_at"`
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	EndedAt   time.Time `json:"ended_at,omitzero"`
	// Progress is set for an Operation.
	Progress *OperationProgress `json:"progress,omitempty"`
}

// WantList is one page of wants, newest first within a realm: by their end in a list of a terminal state.
type WantList struct {
	Wants []Want `json:"wants"`
	Next  string `json:"next,omitempty"`
}

// BlockerKind classifies a Blocker.
type BlockerKind string

// Blocker kinds.
const (
	BlockerInput       BlockerKind = "input"
	BlockerSlot        BlockerKind = "slot"
	BlockerWorker      BlockerKind = "no_worker"
	BlockerConcurrency BlockerKind = "concurrency_limit"
	BlockerRetry       BlockerKind = "retry_backoff"
	BlockerRunning     BlockerKind = "running"
	BlockerFailure     BlockerKind = "failed"
	BlockerNoJob       BlockerKind = "no_job"
	BlockerDelivery    BlockerKind = "pending_delivery"
	BlockerClock       BlockerKind = "clock"
	BlockerScheduler   BlockerKind = "scheduler"
)

// Blocker is one reason why a partition is not built.
type Blocker struct {
	Kind      BlockerKind `json:"kind"`
	Partition string      `json:"partition"`
	// Depth is 0 for the want's partition, 1 for its inputs, and so on.
	Depth   int    `json:"depth"`
	RunID   string `json:"run_id,omitempty"`
	Message string `json:"message"`
}

// WantExplanation lists the blockers of a want in depth-first order.
type WantExplanation struct {
	Want     Want      `json:"want"`
	Blockers []Blocker `json:"blockers"`
	// BlockersTruncated is true if there are more.
	BlockersTruncated bool `json:"blockers_truncated,omitempty"`
}

// BackfillState is the progress of a backfill.
type BackfillState string

// Backfill states.
const (
	// BackfillPending has not been answered by the partitions' realm.
	BackfillPending   BackfillState = "pending"
	BackfillRunning   BackfillState = "running"
	BackfillSucceeded BackfillState = "succeeded"
	// BackfillFailed has ended with a want that was not satisfied, or was not accepted by the partitions' realm.
	BackfillFailed   BackfillState = "failed"
	BackfillCanceled BackfillState = "canceled"
	// BackfillUnknown is for another realm's partitions, if that realm's record of it may be among lost events.
	BackfillUnknown BackfillState = "unknown"
	// BackfillPreview is the answer to a dry run.
	BackfillPreview BackfillState = "preview"
)

// IsTerminal reports whether the state can no longer change.
func (s BackfillState) IsTerminal() bool {
	return s != BackfillPending && s != BackfillRunning && s != BackfillUnknown
}

// CreateBackfillRequest asks for every partition of a range.
type CreateBackfillRequest struct {
	ID        string `json:"id,omitempty"`
	Partition string `json:"partition"`
	// Priority orders backfills among themselves. Any other want runs before them.
	Priority int `json:"priority,omitempty"`
	// MaxActive bounds the wants that have not ended, 256 if 0.
	MaxActive int  `json:"max_active,omitempty"`
	DryRun    bool `json:"dry_run,omitempty"`
}

// Backfill is a range of partitions that expands lazily into wants.
type Backfill struct {
	ID              string        `json:"id"`
	Realm           string        `json:"realm"`
	Partition       string        `json:"partition"`
	State           BackfillState `json:"state"`
	PendingDelivery bool          `json:"pending_delivery,omitempty"`
	FirstPartition  string        `json:"first_partition"`
	LastPartition   string        `json:"last_partition"`
	TotalCount      int           `json:"total_count"`
	// SatisfiedCount is, in a preview, the count of built partitions among the first MaxTaintPartitions.
	SatisfiedCount int       `json:"satisfied_count"`
	FailedCount    int       `json:"failed_count"`
	ActiveCount    int       `json:"active_count"`
	CreatedAt      time.Time `json:"created_at,omitzero"`
	EndedAt        time.Time `json:"ended_at,omitzero"`
	// Message says why the partitions' realm did not accept the backfill.
	Message string `json:"message,omitempty"`
	// Progress is set for an Operation.
	Progress *OperationProgress `json:"progress,omitempty"`
}

// BackfillList is one page of backfills, newest first within a realm.
type BackfillList struct {
	Backfills []Backfill `json:"backfills"`
	Next      string     `json:"next,omitempty"`
}
