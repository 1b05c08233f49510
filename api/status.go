package api

import "time"

// NodeState is a node's role in its realm.
type NodeState string

// Node states.
const (
	StateLeader     NodeState = "leader"
	StateFollower   NodeState = "follower"
	StateCandidate  NodeState = "candidate"
	StateRecovering NodeState = "recovering"
)

// Status is one node's view of itself, its realm and its links.
type Status struct {
	Realm  string    `json:"realm"`
	Node   string    `json:"node"`
	State  NodeState `json:"state"`
	Leader string    `json:"leader"`
	Term   uint64    `json:"term"`
	// Position is the end of the realm's own log on this node.
	Position Position `json:"position"`
	// Cursor is the end of the merged order on this node.
	Cursor Cursor `json:"cursor"`
	Ready  bool   `json:"ready"`
	// AwaitsAdoption is true while the realm waits for Admin.Adopt.
	AwaitsAdoption bool `json:"awaits_adoption,omitempty"`
	// Detail says why the node is not ready or refuses appends.
	Detail  string         `json:"detail,omitempty"`
	Release string         `json:"release"`
	Members []Member       `json:"members"`
	Mirrors []MirrorStatus `json:"mirrors"`
	Links   []LinkStatus   `json:"links"`
	// NextAfter is the StatusRequest.After of the next page, or empty on the last.
	NextAfter string `json:"next_after,omitempty"`
	// FormatVersion is the format version that the realm has committed, and MaxFormatVersion the highest
	// that this node supports. A node that supports only version 1 reports neither.
	FormatVersion    int `json:"format_version"`
	MaxFormatVersion int `json:"max_format_version"`
	// DiscardedAppends counts the appends that this node had committed, but the realm's log lacks. See `realmlog discarded`.
	DiscardedAppends uint64 `json:"discarded_appends,omitempty"`
	// Placement is nil unless the realm keeps a mirror on only some of its nodes.
	Placement *PlacementStatus `json:"placement,omitempty"`
	// Failover is nil unless the realm is a standby or has one.
	Failover *FailoverStatus `json:"failover,omitempty"`
	// Ancestors is empty unless a promotion has started the realm's history.
	Ancestors Ancestors `json:"ancestors,omitempty"`
	// User is the name of the calling user. It is empty without authentication.
	User string `json:"user,omitempty"`
	// ReadPrefixes are those that the calling user may read. They are omitted if it may read every stream, or none.
	ReadPrefixes []string `json:"read_prefixes,omitempty"`
	// Problems is as in NodeHealth.
	Problems []HealthProblem `json:"problems,omitempty"`
	// Clock is zero in the status of a node that supports only format version 1.
	Clock ClockStatus `json:"clock,omitzero"`
	// Storage is measured in the background, so it is some seconds old.
	Storage StorageStatus `json:"storage,omitzero"`
}

// StorageStatus describes the disk use of a node, and the archive.
type StorageStatus struct {
	// UsedBytes is the size of the events and their indexes. BudgetBytes is 0 without a limit.
	UsedBytes   int64 `json:"used_bytes"`
	BudgetBytes int64 `json:"budget_bytes,omitempty"`
	// Blocker says why the node keeps events beyond its budget.
	Blocker string `json:"blocker,omitempty"`
	// DaysUntilFull extrapolates the growth of the last day. It is nil without growth, or if the budget will end it.
	DaysUntilFull *float64 `json:"days_until_full"`
	// ArchiveError is set on the leader while its uploads fail.
	ArchiveError string `json:"archive_error,omitempty"`
	// RestorePointAgeSeconds is the period of own events that a restore from the archive could lose now, and
	// MirrorsArchiveAgeSeconds that of mirrored events. They and ArchiveIntervalSeconds are set on the leader.
	RestorePointAgeSeconds   float64 `json:"restore_point_age_seconds,omitempty"`
	MirrorsArchiveAgeSeconds float64 `json:"mirrors_archive_age_seconds,omitempty"`
	ArchiveIntervalSeconds   float64 `json:"archive_interval_seconds,omitempty"`
	// Gaps are the deleted ranges that the archive has lost.
	Gaps []Gap `json:"gaps,omitempty"`
	// Logs has the logs of which a part is archived or deleted.
	Logs []StoredLog `json:"logs,omitempty"`
}

// StoredLog says where the events of the own log or of a mirror are.
type StoredLog struct {
	Name string `json:"name"`
	// FirstLocalPosition is the first position that the nodes of this realm keep.
	FirstLocalPosition Position `json:"first_local_position"`
	// ArchivedPosition is the last position that a restore from the archive would have.
	ArchivedPosition Position `json:"archived_position"`
}

// PlacementStatus describes the segments that a realm keeps on three of its nodes.
type PlacementStatus struct {
	Segments uint64 `json:"segments"`
	// UnderReplicatedSegments have a node that is unreachable, without a quorum, stalled, damaged or still copying. UnderReplicatedEvents is their length.
	UnderReplicatedSegments uint64          `json:"under_replicated_segments"`
	UnderReplicatedEvents   uint64          `json:"under_replicated_events"`
	Nodes                   []NodePlacement `json:"nodes"`
}

// NodePlacement is the share of one member in the placed segments.
type NodePlacement struct {
	Name   string `json:"name"`
	Events uint64 `json:"events"`
	// Draining is true while the member gives up its segments, to be removed.
	Draining bool `json:"draining,omitempty"`
}

// Member is a node of a realm.
type Member struct {
	Name        string `json:"name" yaml:"name"`
	PeerAddress string `json:"peer_address" yaml:"peer_address"`
	GRPCAddress string `json:"grpc_address" yaml:"grpc_address"`
	HTTPAddress string `json:"http_address" yaml:"http_address"`
	Learner     bool   `json:"learner" yaml:"-"`
	// Reachable is true in a Status if the answering node has heard from the member in the last 2.5 s.
	// Serving is true if the member has then been caught up and in contact with a leader.
	Reachable bool `json:"reachable" yaml:"-"`
	Serving   bool `json:"serving" yaml:"-"`
	// Storage marks a learner that is never promoted. It holds segments of mirrors, carries links and answers every request.
	Storage bool `json:"storage,omitempty" yaml:"storage,omitempty"`
}

// MirrorStatus says how current the local copy of another realm's log is.
type MirrorStatus struct {
	Realm string `json:"realm"`
	// Position is the last position that this node can read without waiting.
	Position Position `json:"position"`
	// PriorityPosition is set while priority streams are readable beyond Position, up to this one. Their events
	// above Position are not in the merged order yet, and the rest of an append over several streams may be missing.
	PriorityPosition Position `json:"priority_position,omitempty"`
	// SourcePosition is the end of the origin's log at LastContact.
	SourcePosition Position `json:"source_position"`
	// LastContact is nil if the origin has not been heard from.
	LastContact *time.Time `json:"last_contact"`
	// EventsPerSecond is the recent growth of Position.
	EventsPerSecond float64 `json:"events_per_second"`
	// UnindexedEvents is the count of readable events that this node has yet to index. It is 0 except
	// during a catch-up. A read by stream or with a filter first indexes them.
	UnindexedEvents uint64 `json:"unindexed_events,omitempty"`
	// Primary is the node that receives the newest segment of a placed mirror.
	Primary string `json:"primary,omitempty"`
	// Filtered is true if the copy lacks events that the origin has not exported to the local realm.
	Filtered bool `json:"filtered,omitempty"`
	// Retired is true if no link to the origin is expected. Status.Links then has it only while it is connected.
	Retired bool `json:"retired,omitempty"`
	// Fork describes the conflicting history that stopped this mirror, if any.
	Fork string `json:"fork,omitempty"`
	// Health is set in a Status, but not in a page.
	Health *RealmHealth `json:"health,omitempty"`
}

// CountBacklog returns the count of events that the origin has reported and this node cannot read yet.
func (m MirrorStatus) CountBacklog() uint64 {
	return uint64(max(m.SourcePosition, m.Position) - m.Position)
}

// EstimateDrainSeconds returns the time in which those events arrive at the recent rate, or nil if the mirror is not growing.
func (m MirrorStatus) EstimateDrainSeconds() *float64 {
	if m.EventsPerSecond < 1 {
		return nil
	}
	return new(float64(m.CountBacklog()) / m.EventsPerSecond)
}

// LinkStatus describes the link between the local realm and another realm.
type LinkStatus struct {
	Realm       string     `json:"realm"`
	Connected   bool       `json:"connected"`
	LastContact *time.Time `json:"last_contact"`
	// ConfirmedPosition is how much of the local realm's log Realm has committed.
	ConfirmedPosition Position `json:"confirmed_position"`
	// Backlog is the count of local events after ConfirmedPosition.
	Backlog uint64 `json:"backlog"`
	// EventsPerSecond is the recent growth of ConfirmedPosition.
	EventsPerSecond float64 `json:"events_per_second"`
	// DrainSeconds is the estimated time until Backlog is 0; nil if it is not shrinking.
	DrainSeconds *float64 `json:"drain_seconds"`
	// Node and RemoteNode are the nodes at the two ends while the link is connected.
	Node       string `json:"node,omitempty"`
	RemoteNode string `json:"remote_node,omitempty"`
	// FormatVersion is the lower of the format versions of the two realms while the link is connected.
	FormatVersion int `json:"format_version,omitempty"`
	// RejectsHistory is true while Realm answers but takes no local events, because it mirrors another history of the local realm.
	RejectsHistory bool `json:"rejects_history,omitempty"`
}

// CanServe reports whether the node is ready and knows a leader, without which it refuses appends and default reads.
func (s Status) CanServe() bool { return s.Ready && s.Leader != "" }
