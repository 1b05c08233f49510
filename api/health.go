package api

import "time"

// HealthState summarizes a RealmHealth.
type HealthState string

// Health states. An unavailable realm accepts no appends. A realm without a link, or of format version 1, is unknown.
const (
	HealthHealthy     HealthState = "healthy"
	HealthDegraded    HealthState = "degraded"
	HealthUnavailable HealthState = "unavailable"
	HealthUnknown     HealthState = "unknown"
)

// RealmHealth is what a realm reports over its uplinks.
type RealmHealth struct {
	State HealthState `json:"state"`
	// Problems has the reasons for State, the most severe first.
	Problems []HealthProblem `json:"problems"`
	Nodes    []NodeHealth    `json:"nodes"`
	// ClockOffset is the realm's ClockStatus.SystemOffset.
	ClockOffset Duration `json:"clock_offset,omitzero"`
	// Forks names the realms whose mirrors have forked in the reporting realm.
	Forks  []string    `json:"forks,omitempty"`
	Builds BuildHealth `json:"builds,omitzero"`
}

// HealthProblem is one reason why a realm is not healthy.
type HealthProblem struct {
	// Kind is a fixed identifier, such as node_unreachable.
	Kind    string `json:"kind"`
	Message string `json:"message"`
	// InvitedNodeCount is set only for awaiting_nodes, in the status of the node itself.
	InvitedNodeCount uint32 `json:"invited_node_count,omitempty"`
}

// NodeHealth describes one member. The fields after Serving are zero unless it has answered.
type NodeHealth struct {
	Name      string `json:"name"`
	Learner   bool   `json:"learner,omitempty"`
	Reachable bool   `json:"reachable"`
	Serving   bool   `json:"serving"`

	Release   string    `json:"release,omitempty"`
	StartedAt time.Time `json:"started_at,omitzero"`
	// CertificateExpiry is zero without TLS.
	CertificateExpiry time.Time `json:"certificate_expiry,omitzero"`
	// DiskFreeBytes is rounded down by less than 1%.
	DiskFreeBytes uint64 `json:"disk_free_bytes,omitempty"`
	DiskFull      bool   `json:"disk_full,omitempty"`
	DiskSlow      bool   `json:"disk_slow,omitempty"`
	// Damaged is true while the node has data that its peers have not replaced, or discarded appends.
	Damaged bool `json:"damaged,omitempty"`
	// Problems is what the node has found wrong with its certificates or its enrollment.
	Problems []HealthProblem `json:"problems,omitempty"`
}

// MaxCountedFailedWants is the value of BuildHealth.FailedWants for that many or more.
const MaxCountedFailedWants = 100

// BuildHealth counts the workers and the problems of a realm's builds.
type BuildHealth struct {
	ReadyWorkers       uint64 `json:"ready_workers"`
	LostWorkers        uint64 `json:"lost_workers"`
	QuarantinedWorkers uint64 `json:"quarantined_workers"`
	// FailedWants have failed or expired in the last hour. OverdueWants have been active for over a day.
	FailedWants  uint64 `json:"failed_wants"`
	OverdueWants uint64 `json:"overdue_wants"`
}
