package model

import (
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
)

// Event types. The data of each is the struct of the same name, unless a comment names another.
const (
	// TypeJobImported has an api.JobInfo.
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
	// TypeQuarantineChanged needs format version 2.
	TypeQuarantineChanged = "QuarantineChanged"
	// TypeAssignmentCreated and TypeAssignmentRevoked have an Assignment.
	TypeAssignmentCreated = "AssignmentCreated"
	TypeAssignmentRevoked = "AssignmentRevoked"

	TypeEpochStarted       = "EpochStarted"
	TypeLeaseClockAdvanced = "LeaseClockAdvanced"
	TypeMessageSent        = "MessageSent" // has a Message
	TypeStreamImported     = "StreamImported"
	TypeMirrorsDeclared    = "MirrorsDeclared"
	TypeCancelRecorded     = "CancelRecorded"
	// TypeOpenItemsListed needs format version 2.
	TypeOpenItemsListed = "OpenItemsListed"

	// The remaining types need format version 2. TypeJobDefinedV2 has a JobDefined
	// that a realm of version 1 would misread. Such a realm skips the job.
	TypeJobDefinedV2       = "JobDefinedV2"
	TypeCodeChunk          = "CodeChunk" // has bytes
	TypePartitionStale     = "PartitionStale"
	TypeStaleHandled       = "StaleHandled" // has the PartitionStale
	TypeSourcesScanned     = "SourcesScanned"
	TypeInstancesScanned   = "InstancesScanned"
	TypeTaintRefused       = "TaintRefused"
	TypeWantDeadlinePassed = "WantDeadlinePassed"
	TypeWorkerRenewed      = "WorkerRenewed" // has no fields
)

// Sources of a want.
const (
	SourceUser     = "user"
	SourceSchedule = "schedule"
	SourceBackfill = "backfill"
	SourceInput    = "input"
	SourceTaint    = "taint"
	SourceRemote   = "remote"
	// SourceStale requests the replacement of a stale instance.
	SourceStale = "stale"
	// SourceResume repeats a want that failed because of an input. SourceOptional requests an input that a run has omitted.
	SourceResume   = "resume"
	SourceOptional = "optional"
	// SourceConfirmation asks another realm whether its partition is current. See Confirmation.
	SourceConfirmation = "confirmation"
)

// Reasons why a run failed or was canceled.
const (
	ReasonExitStatus    = "exit_status"
	ReasonTimeout       = "timeout"
	ReasonLeaseExpired  = "lease_expired"
	ReasonLaunchFailed  = "launch_failed"
	ReasonInvalidResult = "invalid_result"
	ReasonMissingInputs = "missing_inputs"
	ReasonInputsDeleted = "inputs_deleted"
	ReasonNotStarted    = "not_started"
	ReasonWorkerStopped = "worker_stopped"
	ReasonTainted       = "tainted"
	ReasonNoWants       = "no_wants"
	ReasonRequested     = "requested"
	ReasonStreamSealed  = "stream_sealed"
	// ReasonStoreUnavailable cancels a run whose lease could not be renewed because the realm accepted no appends.
	ReasonStoreUnavailable = "store_unavailable"
)

// CatalogPublished has the version of each published job's stream, by job name.
type CatalogPublished struct {
	Jobs map[string]api.Version `json:"jobs"`
	// Canaries has the version of the canary of each job that has one. A realm of format version 2 ignores it.
	Canaries map[string]api.Version `json:"canaries,omitempty"`
}

// ScheduleFired records that the wants of every tick up to Tick exist or were skipped.
type ScheduleFired struct {
	Tick time.Time `json:"tick"`
	// FirstSkippedTick is set if catch_up has skipped the ticks from it until before Tick.
	FirstSkippedTick time.Time `json:"first_skipped_tick,omitzero"`
	// Error says why Tick names no valid partitions.
	Error string `json:"error,omitempty"`
}

// WantCreated is the first event of a want.
type WantCreated struct {
	Partition string `json:"partition"`
	Source    string `json:"source"`
	Priority  int    `json:"priority,omitempty"`
	// TTL counts from the commit time. A want that an earlier release has imported has ExpiresAt instead.
	TTL        api.Duration `json:"ttl,omitempty"`
	ExpiresAt  time.Time    `json:"expires_at,omitzero"`
	BackfillID string       `json:"backfill_id,omitempty"`
	// ConsumerBackfillID names the backfill whose cancel ends this want for an optional input or repetition. It needs format version 3.
	ConsumerBackfillID string `json:"consumer_backfill_id,omitempty"`
	// PrecedingRunID names the run in whose append this rebuild was requested. It does not keep that run alive. An earlier release ignores it.
	PrecedingRunID string `json:"preceding_run_id,omitempty"`
	// Background and MaxActive are those of the ResumptionCause of a repetition. An earlier release ignores them.
	Background bool `json:"background,omitempty"`
	MaxActive  int  `json:"max_active,omitempty"`
	// Tick is nil unless a tick has caused the want. A rebuild has that of the partition's last run instead.
	Tick *TickTrace `json:"tick,omitempty"`
	// InheritedRank is set for the want of a missing or omitted input.
	InheritedRank *Rank `json:"inherited_rank,omitempty"`
	// NeedsCurrent is true in the want for an input of a partition that has a want with NeedsCurrentInstance.
	NeedsCurrent bool `json:"needs_current,omitempty"`
	// SkipsConfirmation is true if only another realm's scheduler awaits the outcome, for a want without NeedsConfirmation.
	SkipsConfirmation bool `json:"skips_confirmation,omitempty"`
	// SearchedPosition is, in the want for another realm's input, the position up to which every late event had its mark.
	SearchedPosition api.Position `json:"searched_position,omitempty"`
	// DiscoveredInputs are those of the tainted instance that the want rebuilds.
	DiscoveredInputs []string `json:"discovered_inputs,omitempty"`
	// RequestedAt is the Request.Time of an imported want.
	RequestedAt time.Time `json:"requested_at,omitzero"`
	// BacklogEnd is the end of the requester's log at the import, as far as it was known.
	BacklogEnd api.Position `json:"backlog_end,omitempty"`
}

// WantDeadlinePassed says that the TTL of a want for another realm has ended on the requester's clock. It is in the want's
// stream in both realms, each time with a Deadline on the clock of that realm.
type WantDeadlinePassed struct {
	Deadline time.Time `json:"deadline"`
}

// FailureKind classifies the failure of a want that no run has caused.
type FailureKind string

// Kinds of failure. Any other failure has none.
const (
	FailureNoJob            FailureKind = "no_job"
	FailureCycle            FailureKind = "cycle"
	FailureUnresolvedInputs FailureKind = "unresolved_inputs"
	// FailureLostRecord says that the partition is built, but its record is in the lost prefix of a mirror.
	FailureLostRecord FailureKind = "lost_record"
)

// WantOutcome ends a want.
type WantOutcome struct {
	State   api.WantState `json:"state"`
	RunID   string        `json:"run_id,omitempty"`
	Message string        `json:"message,omitempty"`
	// Stale and Unconfirmed are as in api.Want.
	Stale       bool `json:"stale,omitempty"`
	Unconfirmed bool `json:"unconfirmed,omitempty"`
	// IsEvaluated marks the answer to another realm in which those two are set if they apply. A node of format version 2
	// sets none of the three, and does not read the marks of the requester's stale partitions.
	IsEvaluated bool `json:"evaluated,omitempty"`
	// FailedInput is the direct or indirect input that caused the failure.
	FailedInput string `json:"failed_input,omitempty"`
	// AwaitedInput is the direct one. Once it is built, the partition is requested again. It needs format version 2.
	AwaitedInput string `json:"awaited_input,omitempty"`
	// FailureKind is that of FailedInput, if there is one.
	FailureKind FailureKind `json:"failure_kind,omitempty"`
	// Superseded marks the end of an input's want that no consumer waits for.
	Superseded bool `json:"superseded,omitempty"`
}

// WantEnded is the data of the event that seals a want.
type WantEnded struct {
	WantOutcome
	// RealmTime is set if the want has failed or expired. After a step back of the clock, the commit time is ahead of it.
	RealmTime time.Time `json:"realm_time,omitzero"`
}

// Input is an instance that a run reads.
type Input struct {
	api.Instance
	// Version is that of the instance's record, on which the run's success is conditional if the input is local.
	// From format version 3 it is api.AnyVersion for a local input, whose replacement must not cancel the run.
	Version     api.Version `json:"version"`
	Output      *api.Output `json:"output,omitempty"`
	CodeVersion string      `json:"code_version,omitempty"`
	// job is set only in a Resolution.
	job string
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
	// OmittedInputs are the optional inputs that the run lacks. Warning becomes the Message of its instance.
	OmittedInputs []string `json:"omitted_inputs,omitempty"`
	Warning       string   `json:"warning,omitempty"`
	// OutputWorkers has, by local input with an output above api.MaxOutputBytes, the worker that wrote it, unless that run is deleted.
	OutputWorkers map[string]string `json:"output_workers,omitempty"`
	// WorkerUser registered Worker. If it is set, no other user with the worker role may write for the run.
	WorkerUser string `json:"worker_user,omitempty"`
	// CheckedPosition is that of the State in which no input was invalid.
	CheckedPosition api.Position `json:"checked_position,omitempty"`
	Trace
	// ReplacedInputs are those of Trace.Replaces, for the PartitionBuilding record. A realm of format version 2
	// reads only the last record of a partition when it searches a lineage for its own stale partitions.
	ReplacedInputs []api.Instance `json:"-"`
}

// RunOutcome ends a run.
type RunOutcome struct {
	// State follows from the event type.
	State   api.RunState `json:"-"`
	Reason  string       `json:"reason,omitempty"`
	Message string       `json:"message,omitempty"`
	Missing []string     `json:"missing,omitempty"`
	Output  *api.Output  `json:"output,omitempty"`
	// AbsentInputs are the inputs whose output the worker did not find in its output directory.
	AbsentInputs []string `json:"absent_inputs,omitempty"`
	// LostInputs are the inputs of which no node of their realm has some chunk.
	LostInputs []string `json:"lost_inputs,omitempty"`
	// TaintID names the taint whose step has canceled the run.
	TaintID string `json:"taint_id,omitempty"`
}

// NewRunFailure returns a failure with a formatted message.
func NewRunFailure(reason, format string, arguments ...any) RunOutcome {
	return RunOutcome{State: api.RunFailed, Reason: reason, Message: FormatMessage(format, arguments...)}
}

// NewTaintedOutcome returns the outcome of a run that builds or reads a partition that has been tainted meanwhile.
func NewTaintedOutcome(partition string) RunOutcome {
	return RunOutcome{State: api.RunCanceled, Reason: ReasonTainted, Message: FormatMessage("%s was tainted during the run", partition)}
}

// ConsumesAttempt reports whether the outcome counts toward the job's max_attempts, unless its worker is at fault.
func (o RunOutcome) ConsumesAttempt() bool {
	return o.State == api.RunFailed && o.Reason != ReasonMissingInputs && o.Reason != ReasonInputsDeleted && o.Reason != ReasonNotStarted
}

// mayDependOnInputs reports whether the job itself has failed. A failure to launch does not count: it can
// cause a taint of lost inputs, and two such consumers would then repeat each other without end.
func (o RunOutcome) mayDependOnInputs() bool {
	return o.Reason == ReasonExitStatus || o.Reason == ReasonTimeout || o.Reason == ReasonInvalidResult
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
	// CodeVersion and OmittedInputs are those of the run.
	CodeVersion   string   `json:"code_version,omitempty"`
	OmittedInputs []string `json:"omitted_inputs,omitempty"`
	// EndsWants is true if the run was canceled by request, or has failed in the last attempt. Unless its worker was at fault, no run follows for its wants.
	EndsWants bool `json:"ends_wants,omitempty"`
	// CheckedPosition and Trace are those of RunScheduled, in a PartitionBuilding event.
	CheckedPosition api.Position `json:"checked_position,omitempty"`
	Trace
	// TaintID, Cause and NoRebuild are those of the taint, in a PartitionTainted event.
	TaintID   string `json:"taint_id,omitempty"`
	Cause     Cause  `json:"cause,omitempty"`
	NoRebuild bool   `json:"no_rebuild,omitempty"`
}

// Cause says why the scheduler has created a taint. It is empty for any other taint, and at format version 2.
type Cause string

// Causes of a taint.
const (
	// CauseReplaced only announces that Instances have successors. It invalidates nothing.
	CauseReplaced Cause = "replaced"
	// CauseEarlyTick invalidates what was built for a tick that is still not due.
	CauseEarlyTick Cause = "early_tick"
)

// A realm of format version 2 recognizes the reason of a replacement by its first words, so those must not change.
// A reason reaches filtered mirrors, so it names no stream or partition.
const (
	ReplacedReason = "stale partitions have been rebuilt"
	LostReason     = "the output is lost, and a consumer needs it"
)

// TaintCreated is the first event of a taint. It names a range of partitions,
// a range of ticks, or instances that have been tainted or replaced.
type TaintCreated struct {
	Partition string         `json:"partition,omitempty"`
	Instances []api.Instance `json:"instances,omitempty"`
	Reason    string         `json:"reason,omitempty"`
	NoRebuild bool           `json:"no_rebuild,omitempty"`
	Cause     Cause          `json:"cause,omitempty"`
	// Ticks names the runs of the owner of Partition, or of the local realm, that those ticks have caused. It needs format version 3.
	Ticks *TickRange `json:"ticks,omitempty"`
	// ConfirmedPosition is, in a confirmation, the position of the local taint whose effect on another realm it confirms.
	ConfirmedPosition api.Position `json:"confirmed_position,omitempty"`
	// RequestedAt is the Request.Time of an imported taint.
	RequestedAt time.Time `json:"requested_at,omitzero"`
}

// TaintAdvanced is one step of the search that is described at Taint.
type TaintAdvanced struct {
	NextIndex int `json:"next_index"`
	// VisitedCount instances leave the front of the frontier, and Instances join its back.
	VisitedCount int            `json:"visited_count"`
	NextConsumer api.Version    `json:"next_consumer,omitempty"`
	Instances    []api.Instance `json:"instances,omitempty"`
	TaintCursor
}

// TaintCursor is the progress of a taint that only format version 3 has.
type TaintCursor struct {
	// NextPredecessor is an earlier instance of a tainted partition that has yet to join the frontier.
	NextPredecessor *InstanceRecord `json:"next_predecessor,omitempty"`
	// LastStream is the last partition stream that was compared with TaintCreated.Ticks.
	LastStream string `json:"last_stream,omitempty"`
}

// TaintRefused ends a taint of another realm before its first step.
type TaintRefused struct {
	Message string `json:"message"`
}

// BackfillCreated is the first event of a backfill.
type BackfillCreated struct {
	Partition string `json:"partition"`
	Priority  int    `json:"priority,omitempty"`
	MaxActive int    `json:"max_active,omitempty"`
	// RequestedAt is the Request.Time of an imported backfill.
	RequestedAt time.Time `json:"requested_at,omitzero"`
	// BacklogEnd is as in WantCreated.
	BacklogEnd api.Position `json:"backlog_end,omitempty"`
}

// BackfillProgress counts the wants of a backfill.
type BackfillProgress struct {
	CreatedCount   int `json:"created_count"`
	SatisfiedCount int `json:"satisfied_count"`
	FailedCount    int `json:"failed_count"`
	// Message says why the owner refused a backfill of another realm.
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
	// FormatVersion is 0 for a worker of version 1. Renews is true if it calls api.Builds.RenewWorker.
	FormatVersion format.Version `json:"format_version,omitempty"`
	Renews        bool           `json:"renews,omitempty"`
}

// RegistrationMetadata is the metadata of a WorkerRegistered event. The node that authenticated the worker adds it.
type RegistrationMetadata struct {
	User string `json:"user"`
}

// QuarantineChanged publishes why a worker is quarantined. Reason is empty once it no longer is.
type QuarantineChanged struct {
	Reason string `json:"reason"`
}

// Assignment tells a worker about a run.
type Assignment struct {
	RunID string `json:"run_id"`
}

// EpochStarted fences every earlier scheduler.
type EpochStarted struct {
	Node string `json:"node"`
	// ExaminesNewSources is true for a scheduler that searches the earlier events of a source that is added to a job.
	ExaminesNewSources bool `json:"examines_new_sources,omitempty"`
}

// LeaseClockAdvanced is described at Run.
type LeaseClockAdvanced struct {
	Elapsed api.Duration `json:"elapsed"`
}

// Message is a request or answer for another realm. ID is that of the want,
// taint or backfill in the requesting realm, and one other field is set.
type Message struct {
	ID             string              `json:"id"`
	Want           *WantCreated        `json:"want,omitempty"`
	CancelWant     *WantOutcome        `json:"cancel_want,omitempty"`
	WantOutcome    *WantOutcome        `json:"want_outcome,omitempty"`
	WantDeadline   *WantDeadlinePassed `json:"want_deadline,omitempty"`
	Taint          *TaintCreated       `json:"taint,omitempty"`
	Backfill       *BackfillCreated    `json:"backfill,omitempty"`
	CancelBackfill bool                `json:"cancel_backfill,omitempty"`
	Command        *Command            `json:"command,omitempty"`
}

// StreamImported has an ImportCursor, or the IDs of outgoing taints that have taken effect in their owner and here.
type StreamImported struct {
	ImportCursor
	AppliedTaints []string `json:"applied_taints,omitempty"`
}

// ImportCursor names the last event of another realm's Stream that has taken effect here.
type ImportCursor struct {
	Stream  string        `json:"stream"`
	Version api.Version   `json:"version"`
	Time    time.Time     `json:"time"`
	History api.HistoryID `json:"history,omitempty"`
	// EventID is empty in format version 1.
	EventID string `json:"event_id,omitempty"`
	// HistoryCount is the count of events that HistoryStream had in History, or 0 if that is unknown.
	HistoryCount int64 `json:"history_count,omitempty"`
	// Lineage is the result of Reader.ReadLineage for History. Only a cursor of an InvalidationStream has it, from format version 4.
	Lineage string `json:"lineage,omitempty"`
}

// Equal reports whether both cursors name the same event in the same history.
func (c ImportCursor) Equal(other ImportCursor) bool {
	c.Time, other.Time = c.Time.UTC(), other.Time.UTC()
	return c == other
}

// CancelRecorded is the data of CancelStream. An earlier release ignores it.
type CancelRecorded struct {
	// FailedBackfillID names a backfill that had ended, and whose repetitions the event cancels.
	FailedBackfillID string `json:"failed_backfill_id,omitempty"`
}

// MirrorsDeclared is the data of RelayedStream.
type MirrorsDeclared struct {
	Realms  []string `json:"realms"`
	Retired []string `json:"retired,omitempty"`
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
