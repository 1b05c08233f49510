package model

import (
	"time"

	"github.com/kolvana/realmlog/api"
)

// Event types. The data of each is the struct of the same name, unless a comment names another.
const (
	// TypeJobDefined has an api.Job, and TypeJobImported an api.JobInfo.
	TypeJobDefined       = "JobDefined"
	TypeJobImported      = "JobImported"
	TypeJobDeleted       = "JobDeleted"
	TypeCatalogPublished = "CatalogPublished"
	TypeScheduleFired    = "ScheduleFired"

	TypeWantCreated = "WantCreated"
	// TypeWantCancelRequested and the four terminal types have a WantOutcome.
	TypeWantCancelRequested = "WantCancelRequested"
	TypeWantSatisfied       = "WantSatisfied"
	TypeWantFailed          = "WantFailed"
	TypeWantCanceled        = "WantCanceled"
	TypeWantExpired         = "WantExpired"

	TypeRunScheduled = "RunScheduled"
	TypeRunStarted   = "RunStarted"
	TypeRunHeartbeat = "RunHeartbeat"
	// The three terminal types have a RunOutcome.
	TypeRunSucceeded = "RunSucceeded"
	TypeRunFailed    = "RunFailed"
	TypeRunCanceled  = "RunCanceled"
	// TypeOutputChunk and TypeLogChunk have bytes.
	TypeOutputChunk = "OutputChunk"
	TypeLogChunk    = "LogChunk"
	// TypeInstanceConsumed has the api.Instance of the consumer.
	TypeInstanceConsumed = "InstanceConsumed"

	// The five partition types have a PartitionRecord.
	TypePartitionBuilding = "PartitionBuilding"
	TypePartitionBuilt    = "PartitionBuilt"
	TypePartitionFailed   = "PartitionFailed"
	TypePartitionReleased = "PartitionReleased"
	TypePartitionTainted  = "PartitionTainted"

	TypeTaintCreated     = "TaintCreated"
	TypeTaintAdvanced    = "TaintAdvanced"
	TypeTaintApplied     = "TaintApplied"
	TypeInstancesTainted = "InstancesTainted" // has a TaintCreated

	TypeBackfillCreated = "BackfillCreated"
	// TypeBackfillAdvanced and the three terminal types have a BackfillProgress.
	TypeBackfillAdvanced        = "BackfillAdvanced"
	TypeBackfillSucceeded       = "BackfillSucceeded"
	TypeBackfillFailed          = "BackfillFailed"
	TypeBackfillCanceled        = "BackfillCanceled"
	TypeBackfillCancelRequested = "BackfillCancelRequested"

	TypeWorkerRegistered = "WorkerRegistered"
	// TypeWorkerLost and TypeWorkerStopped have a WorkerProcess, as does TypeRunStarted.
	TypeWorkerLost    = "WorkerLost"
	TypeWorkerStopped = "WorkerStopped"
	TypeWorkerDrained = "WorkerDrained"
	TypeWorkerResumed = "WorkerResumed"
	// TypeAssignmentCreated and TypeAssignmentRevoked have an Assignment.
	TypeAssignmentCreated = "AssignmentCreated"
	TypeAssignmentRevoked = "AssignmentRevoked"

	TypeEpochStarted       = "EpochStarted"
	TypeLeaseClockAdvanced = "LeaseClockAdvanced"
	TypeMessageSent        = "MessageSent" // has a Message
	TypeStreamImported     = "StreamImported"
	TypeMirrorsDeclared    = "MirrorsDeclared"
)

// Sources of a want.
const (
	SourceUser     = "user"
	SourceSchedule = "schedule"
	SourceBackfill = "backfill"
	SourceInput    = "input"
	SourceTaint    = "taint"
	SourceRemote   = "remote"
)

// Reasons why a run failed or was canceled.
const (
	ReasonExitStatus    = "exit_status"
	ReasonTimeout       = "timeout"
	ReasonLeaseExpired  = "lease_expired"
	ReasonLaunchFailed  = "launch_failed"
	ReasonInvalidResult = "invalid_result"
	ReasonMissingInputs = "missing_inputs"
	ReasonNotStarted    = "not_started"
	ReasonWorkerStopped = "worker_stopped"
	ReasonTainted       = "tainted"
	ReasonNoWants       = "no_wants"
	ReasonRequested     = "requested"
)

// CatalogPublished has the version of each published job's stream, by job name.
type CatalogPublished struct {
	Jobs map[string]api.Version `json:"jobs"`
}

// ScheduleFired records that the wants of every tick up to Tick exist or were skipped.
type ScheduleFired struct {
	Tick time.Time `json:"tick"`
}

// WantCreated is the first event of a want.
type WantCreated struct {
	Partition string `json:"partition"`
	Source    string `json:"source"`
	Priority  int    `json:"priority,omitempty"`
	// TTL counts from the commit time. An imported want has ExpiresAt instead.
	TTL        api.Duration `json:"ttl,omitempty"`
	ExpiresAt  time.Time    `json:"expires_at,omitzero"`
	BackfillID string       `json:"backfill_id,omitempty"`
	// InheritedRank is set for the want of a missing input.
	InheritedRank *Rank `json:"inherited_rank,omitempty"`
	// DiscoveredInputs are those of the tainted instance that the want rebuilds.
	DiscoveredInputs []string `json:"discovered_inputs,omitempty"`
}

// WantOutcome ends a want.
type WantOutcome struct {
	State   api.WantState `json:"state"`
	RunID   string        `json:"run_id,omitempty"`
	Message string        `json:"message,omitempty"`
	// FailedInput is the direct or indirect input that caused the failure.
	FailedInput string `json:"failed_input,omitempty"`
	// Superseded marks the cancel of an input's want by its own parent.
	Superseded bool `json:"superseded,omitempty"`
}

// Input is an instance that a run reads.
type Input struct {
	api.Instance
	// Version is that of the partition stream when the run was scheduled.
	Version api.Version `json:"version"`
	Output  *api.Output `json:"output,omitempty"`
}

// RunScheduled is the first event of a run, and has everything that its worker needs.
type RunScheduled struct {
	Partition         string            `json:"partition"`
	WantIDs           []string          `json:"want_ids"`
	WantIDsTruncated  bool              `json:"want_ids_truncated,omitempty"`
	Worker            string            `json:"worker"`
	Attempt           int               `json:"attempt"`
	Job               api.JobInfo       `json:"job"`
	Parameters        map[string]string `json:"parameters,omitempty"`
	Inputs            []Input           `json:"inputs,omitempty"`
	DiscoveredInputs  []string          `json:"discovered_inputs,omitempty"`
	Background        bool              `json:"background,omitempty"`
	HeartbeatInterval api.Duration      `json:"heartbeat_interval"`
	LeaseTimeout      api.Duration      `json:"lease_timeout"`
}

// RunOutcome ends a run.
type RunOutcome struct {
	// State follows from the event type.
	State   api.RunState `json:"-"`
	Reason  string       `json:"reason,omitempty"`
	Message string       `json:"message,omitempty"`
	Missing []string     `json:"missing,omitempty"`
	Output  *api.Output  `json:"output,omitempty"`
}

// NewRunFailure returns a failure with a formatted message.
func NewRunFailure(reason, format string, arguments ...any) RunOutcome {
	return RunOutcome{State: api.RunFailed, Reason: reason, Message: FormatMessage(format, arguments...)}
}

// NewTaintedOutcome returns the outcome of a run that builds or reads a partition that has been tainted meanwhile.
func NewTaintedOutcome(partition string) RunOutcome {
	return RunOutcome{State: api.RunCanceled, Reason: ReasonTainted, Message: FormatMessage("%s was tainted during the run", partition)}
}

// ConsumesAttempt reports whether the outcome counts toward the job's max_attempts.
func (o RunOutcome) ConsumesAttempt() bool {
	return o.State == api.RunFailed && o.Reason != ReasonMissingInputs && o.Reason != ReasonNotStarted
}

// PartitionRecord is the whole state of a partition, so a reader needs only the last one.
type PartitionRecord struct {
	RunID   string         `json:"run_id"`
	Job     string         `json:"job"`
	Output  *api.Output    `json:"output,omitempty"`
	Inputs  []api.Instance `json:"inputs,omitempty"`
	Message string         `json:"message,omitempty"`
	// DiscoveredInputs are the inputs that runs have reported as missing.
	DiscoveredInputs []string `json:"discovered_inputs,omitempty"`
}

// TaintCreated is the first event of a taint. It names a range of partitions,
// or instances that another realm has tainted.
type TaintCreated struct {
	Partition string         `json:"partition,omitempty"`
	Instances []api.Instance `json:"instances,omitempty"`
	Reason    string         `json:"reason,omitempty"`
	NoRebuild bool           `json:"no_rebuild,omitempty"`
}

// TaintAdvanced is one step of the cascade described at Taint.
type TaintAdvanced struct {
	NextIndex int `json:"next_index"`
	// VisitedCount instances leave the front of the frontier, and Instances join its back.
	VisitedCount int            `json:"visited_count"`
	NextConsumer api.Version    `json:"next_consumer,omitempty"`
	Instances    []api.Instance `json:"instances,omitempty"`
}

// BackfillCreated is the first event of a backfill.
type BackfillCreated struct {
	Partition string `json:"partition"`
	Priority  int    `json:"priority,omitempty"`
	MaxActive int    `json:"max_active,omitempty"`
}

// BackfillProgress counts the wants of a backfill.
type BackfillProgress struct {
	CreatedCount   int `json:"created_count"`
	SatisfiedCount int `json:"satisfied_count"`
	FailedCount    int `json:"failed_count"`
	// Message says why a backfill of another realm failed without creating a want.
	Message string `json:"message,omitempty"`
}

// CountActive returns the count of wants that have not ended.
func (p BackfillProgress) CountActive() int { return p.CreatedCount - p.SatisfiedCount - p.FailedCount }

// WorkerProcess identifies one process among those that have used a worker's name.
type WorkerProcess struct {
	Nonce string `json:"nonce"`
}

// WorkerRegistered offers a worker's slots.
type WorkerRegistered struct {
	WorkerProcess
	Slots  int      `json:"slots"`
	Labels []string `json:"labels,omitempty"`
}

// Assignment tells a worker about a run.
type Assignment struct {
	RunID string `json:"run_id"`
}

// EpochStarted fences every earlier scheduler.
type EpochStarted struct {
	Node string `json:"node"`
}

// LeaseClockAdvanced is described at Run.
type LeaseClockAdvanced struct {
	Elapsed api.Duration `json:"elapsed"`
}

// Message is a request or answer for another realm. ID is that of the want,
// taint or backfill in the requesting realm, and one other field is set.
type Message struct {
	ID             string           `json:"id"`
	Want           *WantCreated     `json:"want,omitempty"`
	CancelWant     *WantOutcome     `json:"cancel_want,omitempty"`
	WantOutcome    *WantOutcome     `json:"want_outcome,omitempty"`
	Taint          *TaintCreated    `json:"taint,omitempty"`
	Backfill       *BackfillCreated `json:"backfill,omitempty"`
	CancelBackfill bool             `json:"cancel_backfill,omitempty"`
}

// StreamImported names the last event of another realm's Stream that has taken effect here.
type StreamImported struct {
	Stream     string         `json:"stream"`
	Version    api.Version    `json:"version"`
	Time       time.Time      `json:"time"`
	Generation api.Generation `json:"generation,omitempty"`
}

// MirrorsDeclared is the data of RelayedStream.
type MirrorsDeclared struct {
	Realms []string `json:"realms"`
}

// StateTypes relates states to the types of the events that cause them, one to one.
type StateTypes[State comparable] map[State]string

// FindState returns the state that eventType causes.
func (t StateTypes[State]) FindState(eventType string) (state State, found bool) {
	for candidate, candidateType := range t {
		if candidateType == eventType {
			return candidate, true
		}
	}
	return state, false
}

// The terminal event types, and the partition event types.
var (
	WantEndTypes = StateTypes[api.WantState]{
		api.WantSatisfied: TypeWantSatisfied, api.WantFailed: TypeWantFailed,
		api.WantCanceled: TypeWantCanceled, api.WantExpired: TypeWantExpired,
	}
	RunEndTypes = StateTypes[api.RunState]{
		api.RunSucceeded: TypeRunSucceeded, api.RunFailed: TypeRunFailed, api.RunCanceled: TypeRunCanceled,
	}
	BackfillEndTypes = StateTypes[api.BackfillState]{
		api.BackfillSucceeded: TypeBackfillSucceeded, api.BackfillFailed: TypeBackfillFailed, api.BackfillCanceled: TypeBackfillCanceled,
	}
	PartitionTypes = StateTypes[api.PartitionState]{
		api.PartitionBuilding: TypePartitionBuilding, api.PartitionBuilt: TypePartitionBuilt, api.PartitionFailed: TypePartitionFailed,
		api.PartitionMissing: TypePartitionReleased, api.PartitionTainted: TypePartitionTainted,
	}
)
