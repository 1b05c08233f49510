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
	// Detail says why the node is not ready or refuses appends.
	Detail  string         `json:"detail,omitempty"`
	Release string         `json:"release"`
	Members []Member       `json:"members"`
	Mirrors []MirrorStatus `json:"mirrors"`
	Links   []LinkStatus   `json:"links"`
}

// Member is a node of a realm.
type Member struct {
	Name        string `json:"name" yaml:"name"`
	PeerAddress string `json:"peer_address" yaml:"peer_address"`
	GRPCAddress string `json:"grpc_address" yaml:"grpc_address"`
	HTTPAddress string `json:"http_address" yaml:"http_address"`
	Learner     bool   `json:"learner" yaml:"-"`
}

// MirrorStatus says how current the local copy of another realm's log is.
type MirrorStatus struct {
	Realm string `json:"realm"`
	// Position is the last position that this node can read without waiting.
	Position Position `json:"position"`
	// SourcePosition is the end of the origin's log at LastContact.
	SourcePosition Position `json:"source_position"`
	// LastContact is nil if the origin has not been heard from.
	LastContact *time.Time `json:"last_contact"`
	// EventsPerSecond is the recent growth of Position.
	EventsPerSecond float64 `json:"events_per_second"`
	// UnindexedEvents is the count of readable events that this node has yet to index. It is 0 except
	// during a catch-up. A read by stream or with a filter first indexes them.
	UnindexedEvents uint64 `json:"unindexed_events,omitempty"`
	// Fork describes the conflicting history that stopped this mirror, if any.
	Fork string `json:"fork,omitempty"`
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
}
