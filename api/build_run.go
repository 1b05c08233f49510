package api

import "time"

// RunState is the progress of a run.
type RunState string

// Run states.
const (
	RunScheduled RunState = "scheduled"
	RunRunning   RunState = "running"
	RunSucceeded RunState = "succeeded"
	RunFailed    RunState = "failed"
	RunCanceled  RunState = "canceled"
)

// IsTerminal reports whether the state can no longer change.
func (s RunState) IsTerminal() bool { return s != RunScheduled && s != RunRunning }

// Run is one attempt to build a partition on one worker.
type Run struct {
	ID        string   `json:"id"`
	Realm     string   `json:"realm"`
	Partition string   `json:"partition"`
	State     RunState `json:"state"`
	WantIDs   []string `json:"want_ids"`
	// WantIDsTruncated is true if the run was scheduled for more wants.
	WantIDsTruncated bool `json:"want_ids_truncated,omitempty"`
	// Job, JobRealm and JobVersion identify the definition that the run uses.
	Job        string     `json:"job"`
	JobRealm   string     `json:"job_realm"`
	JobVersion Version    `json:"job_version"`
	Command    []string   `json:"command"`
	Worker     string     `json:"worker"`
	Attempt    int        `json:"attempt"`
	Inputs     []Instance `json:"inputs,omitempty"`
	Output     *Output    `json:"output,omitempty"`
	// CodeVersion and Sources are those of the job's definition.
	CodeVersion string      `json:"code_version,omitempty"`
	Sources     []JobSource `json:"sources,omitempty"`
	// Reason classifies a failure or cancel, such as "exit_status", "timeout",
	// "lease_expired" or "missing_inputs".
	Reason          string    `json:"reason,omitempty"`
	Message         string    `json:"message,omitempty"`
	ScheduledAt     time.Time `json:"scheduled_at"`
	StartedAt       time.Time `json:"started_at,omitzero"`
	LastHeartbeatAt time.Time `json:"last_heartbeat_at,omitzero"`
	EndedAt         time.Time `json:"ended_at,omitzero"`
	// PendingDelivery is true while the realm of a live run has not answered a cancel by the local realm. Refusal says why it has refused one.
	PendingDelivery bool   `json:"pending_delivery,omitempty"`
	Refusal         string `json:"refusal,omitempty"`
}

// RunList is one page of runs, newest first within a realm: by their end in a list of a terminal state.
type RunList struct {
	Runs []Run  `json:"runs"`
	Next string `json:"next,omitempty"`
}

// RunLogsRequest selects the captured standard output and error of a run.
type RunLogsRequest struct {
	ID string `json:"id"`
	// From is the Next of the previous answer.
	From Version `json:"from,omitempty"`
	// Wait blocks until there is more text or the run has ended.
	Wait bool `json:"wait,omitempty"`
}

// RunLogs is captured output. Past MaxRunLogBytes, the middle is omitted.
type RunLogs struct {
	Data []byte  `json:"data_base64"`
	Next Version `json:"next"`
	// End is true if the run has ended and Data reaches the end of its log.
	End bool `json:"end"`
}

// WorkerState says whether a worker is given runs.
type WorkerState string

// Worker states.
const (
	WorkerReady    WorkerState = "ready"
	WorkerDraining WorkerState = "draining"
	// WorkerDrained is draining and has no live run.
	WorkerDrained WorkerState = "drained"
	// WorkerQuarantined fails jobs that succeed on other workers. It is given only
	// occasional probes and the runs that no other worker accepts.
	WorkerQuarantined WorkerState = "quarantined"
	// WorkerLost did not start a run, or renew a run or its registration, in time.
	WorkerLost    WorkerState = "lost"
	WorkerStopped WorkerState = "stopped"
)

// Worker is a process that executes runs.
type Worker struct {
	Name         string      `json:"name"`
	Realm        string      `json:"realm"`
	State        WorkerState `json:"state"`
	Slots        int         `json:"slots"`
	Labels       []string    `json:"labels,omitempty"`
	RegisteredAt time.Time   `json:"registered_at"`
	// LiveRunCount is nil for a worker of another realm.
	LiveRunCount *int `json:"live_run_count,omitempty"`
	// QuarantineReason is set during a quarantine, also if a drain or the loss of the worker decides State.
	QuarantineReason string `json:"quarantine_reason,omitempty"`
	// PendingDelivery is true while the worker's realm has not answered the last drain or resume by the local realm. Refusal says why it has refused that.
	PendingDelivery bool   `json:"pending_delivery,omitempty"`
	Refusal         string `json:"refusal,omitempty"`
	// PendingAction is "drain" or "resume" while PendingDelivery is true.
	PendingAction string `json:"pending_action,omitempty"`
}

// WorkerList is one page of workers, in name order.
type WorkerList struct {
	Workers []Worker `json:"workers"`
	Next    string   `json:"next,omitempty"`
}

// DrainWorkerRequest drains a worker. The setting survives the worker's restarts.
type DrainWorkerRequest struct {
	Name string `json:"name"`
	// Resume ends the drain and any quarantine.
	Resume bool `json:"resume,omitempty"`
}

// RenewWorkerRequest names a running worker of the local realm.
type RenewWorkerRequest struct {
	Name string `json:"name"`
}

// WorkerRenewal has the time until a worker's next call of RenewWorker.
type WorkerRenewal struct {
	Interval Duration `json:"interval"`
}
