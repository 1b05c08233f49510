// Package checker checks a recorded history of requests and answers against the
// promises in docs/guarantees.md. Of the product it imports only package api.
//
// A history is a directory with a Manifest and, for each realm, one file per
// Section. The reference for every answer is the log that the owning realm has
// after the faults have ended. Each appended event names its Operation in its
// metadata, so that log also says which attempts took effect.
//
// Operations are streamed from disk. Memory is about 100 bytes per event of the
// realms being checked, and 41 bytes per event of the others.
package checker

import (
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/hoststall"
)

// Manifest describes a run. Every time.Duration in a history that denotes an
// instant counts from Start on the recorder's monotonic clock.
type Manifest struct {
	// Scope is the path element after the realm in the run's streams and partitions.
	Scope   string        `json:"scope"`
	Start   time.Time     `json:"start"`
	LoadEnd time.Duration `json:"load_end"`
	Realms  []Realm       `json:"realms"`
	// Links is empty if the topology is unknown.
	Links  []Link  `json:"links"`
	Faults []Fault `json:"faults"`
	// HasAllFaults is true if the run had no other faults than Faults.
	HasAllFaults bool `json:"has_all_faults,omitzero"`
	// CPUShortages has, with HasAllFaults, the times at which threads may have waited for a core.
	CPUShortages []time.Duration `json:"cpu_shortages,omitzero"`
	// HostStalls has, with HasAllFaults, the periods that the host has withheld from its processes.
	HostStalls hoststall.Stalls `json:"host_stalls,omitzero"`
	// GrantedPrefixes select the streams that the user of a restricted Operation may read and append to.
	GrantedPrefixes []string `json:"granted_prefixes,omitzero"`
	// Exports has, by origin, the only prefixes that other realms receive. They do not change, and the run has no builds.
	Exports map[string][]string `json:"exports,omitzero"`
	// PriorityPrefixes has, by reading realm, the prefixes of the priority streams of the realms that dial it, without "REALM/". They do not change.
	PriorityPrefixes map[string][]string `json:"priority_prefixes,omitzero"`
	// HasRetention is true if nodes delete old events.
	HasRetention bool `json:"has_retention,omitzero"`
	// Readers is set if the load consists of chains instead of groups. Only such a run has Restores and CopiedOutputs.
	Readers       []Reader       `json:"readers,omitzero"`
	Restores      []Restore      `json:"restores,omitzero"`
	CopiedOutputs []CopiedOutput `json:"copied_outputs,omitzero"`
	// ConsumerGroups must have acknowledged the events of each origin up to its entry in GroupEnds.
	ConsumerGroups []ConsumerGroup         `json:"consumer_groups,omitzero"`
	GroupEnds      map[string]api.Position `json:"group_ends,omitzero"`
	// HTTPAddresses has the HOST:PORT of every node.
	HTTPAddresses []string `json:"http_addresses,omitzero"`
	// LacksFinalState is true until the sections that are read after the load are complete.
	LacksFinalState bool `json:"lacks_final_state,omitzero"`
}

// Realm names the nodes of a realm and the origins that it must mirror.
type Realm struct {
	Name    string   `json:"name"`
	Nodes   []string `json:"nodes"`
	Mirrors []string `json:"mirrors"`
}

// Link has the realm that dials and the realm that accepts.
type Link [2]string

// Fault is an injected fault.
type Fault struct {
	Description string        `json:"description"`
	Start       time.Duration `json:"start"`
	End         time.Duration `json:"end"`
	// RealmWithoutMajority may have lacked a reachable majority, between Start and End only.
	RealmWithoutMajority string `json:"realm_without_majority,omitzero"`
	// BlockedLink delivered nothing for the whole time from Start to End.
	BlockedLink Link `json:"blocked_link,omitzero"`
	// ImpairedLink delivered nothing in one direction.
	ImpairedLink Link `json:"impaired_link,omitzero"`
	// Realm and Node, if set, limit the nodes that may have failed. No node fails because of a BlockedLink or an ImpairedLink.
	Realm string `json:"realm,omitzero"`
	Node  string `json:"node,omitzero"`
	// FailsNoNode is true for a fault during which every node must keep serving, such as that of a worker or a clock.
	FailsNoNode bool `json:"fails_no_node,omitzero"`
	// FillsDisk is true if Node had no free space.
	FillsDisk bool `json:"fills_disk,omitzero"`
}

// A group is the unit of the linearizability check: the streams REALM/SCOPE/GROUP/INDEX.
// No append spans two groups.
const (
	GroupStreamCount = 3
	// GroupOperationCount is the count of operations after which a group is not used again.
	GroupOperationCount = 100
)

// Operation is one call and its answer. Exactly one of Append, Read, Replay, Listing, BuildQuery, WantID and ConfirmedPosition is set.
type Operation struct {
	ID uint64 `json:"id"`
	// Realm received the call from Client.
	Realm  string        `json:"realm"`
	Client string        `json:"client"`
	Call   time.Duration `json:"call"`
	Return time.Duration `json:"return"`
	// Group is REALM/SCOPE/GROUP for an Append or a Read.
	Group      string      `json:"group,omitzero"`
	Append     *Append     `json:"append,omitzero"`
	Read       *Read       `json:"read,omitzero"`
	Replay     *Replay     `json:"replay,omitzero"`
	Listing    *Listing    `json:"listing,omitzero"`
	BuildQuery *BuildQuery `json:"build_query,omitzero"`
	// IsRestricted is true if the user is limited to Manifest.GrantedPrefixes.
	IsRestricted bool `json:"is_restricted,omitzero"`
	// IsKurrentDB is true if the answer has no positions, seals or duplicate flag, as in that protocol.
	IsKurrentDB bool `json:"is_kurrentdb,omitzero"`
	// IsKafka is true if the answer has commit times in milliseconds, and no saves of consumers, as in that protocol.
	IsKafka bool `json:"is_kafka,omitzero"`
	// HasTextError is true if the client reports an error as text, without Stream and CurrentVersion.
	HasTextError bool `json:"has_text_error,omitzero"`
	// ConfirmedPosition is what Realm has committed of the log, by the status that the log's own realm answered.
	ConfirmedPosition api.Position `json:"confirmed_position,omitzero"`
	// WantID is the want that the call creates.
	WantID string     `json:"want_id,omitzero"`
	Error  *api.Error `json:"error,omitzero"`
	// IsAbandoned is true if the caller's own timeout or cancellation may have caused Error.
	IsAbandoned bool `json:"is_abandoned,omitzero"`
}

// Append is an atomic append.
type Append struct {
	Streams []StreamAppend `json:"streams"`
	// HasRetries is true if the client may have sent the request more than once.
	HasRetries bool               `json:"has_retries,omitzero"`
	Results    []api.AppendResult `json:"results,omitzero"`
}

// StreamAppend is an api.StreamAppend without payloads.
type StreamAppend struct {
	Stream          string      `json:"stream"`
	ExpectedVersion api.Version `json:"expected_version"`
	Events          []Content   `json:"events,omitzero"`
}

// Content has what the store compares to recognize a retry.
type Content struct {
	ID string `json:"id"`
	// Hash covers the type and the data.
	Hash uint32 `json:"hash"`
	Seal bool   `json:"seal,omitzero"`
}

// Read is one page of a stream. The answer not_found is recorded as LastVersion api.NoStream.
type Read struct {
	Stream   string      `json:"stream"`
	From     api.Version `json:"from"`
	Backward bool        `json:"backward,omitzero"`
	Limit    int         `json:"limit"`
	Stale    bool        `json:"stale,omitzero"`

	LastVersion api.Version `json:"last_version"`
	Sealed      bool        `json:"sealed,omitzero"`
	Spans       []Span      `json:"spans,omitzero"`
}

// Replay is one page of a replay, or consecutive events of a subscription.
type Replay struct {
	// Origin is empty for the merged order. Its filters require the logs of all origins in the history.
	Origin       string     `json:"origin,omitzero"`
	After        api.Cursor `json:"after"`
	StreamPrefix string     `json:"stream_prefix,omitzero"`
	Origins      []string   `json:"origins,omitzero"`
	Types        []string   `json:"types,omitzero"`
	Since        time.Time  `json:"since,omitzero"`
	Until        time.Time  `json:"until,omitzero"`
	Backward     bool       `json:"backward,omitzero"`
	Stale        bool       `json:"stale,omitzero"`
	Subscription bool       `json:"subscription,omitzero"`
	// FinalNode is set in the whole merged replay that each node gives after the load.
	FinalNode string `json:"final_node,omitzero"`

	Cursor api.Cursor `json:"cursor"`
	End    bool       `json:"end,omitzero"`
	// Spans has the events of a backward page in reverse.
	Spans []Span `json:"spans,omitzero"`
}

// Listing is one page of the streams of one origin.
type Listing struct {
	Prefix string `json:"prefix"`
	After  string `json:"after,omitzero"`
	Limit  int    `json:"limit"`
	Stale  bool   `json:"stale,omitzero"`
	api.StreamList
}

// BuildQuery is an answer of the build API about one want, run or partition.
type BuildQuery struct {
	// Stream has the events of the item. State is empty if the answer implies that it has none.
	Stream string `json:"stream"`
	State  string `json:"state,omitzero"`
	// RunID is the latest run of a partition.
	RunID string `json:"run_id,omitzero"`
}

// Span summarizes returned events that have one origin, consecutive positions and consecutive cursors.
type Span struct {
	Origin   string       `json:"origin"`
	Position api.Position `json:"position"`
	Cursor   api.Cursor   `json:"cursor,omitzero"`
	Count    uint64       `json:"count"`
	// Checksum is the sum of the events' fingerprints.
	Checksum uint64 `json:"checksum"`
}

// LogEvent is an event in the final log of a realm.
type LogEvent struct {
	Content
	Stream     string       `json:"stream"`
	Version    api.Version  `json:"version"`
	Position   api.Position `json:"position"`
	Type       string       `json:"type"`
	Time       time.Time    `json:"time"`
	EndsAppend bool         `json:"ends_append,omitzero"`
	// Fingerprint covers every field that both APIs return, except the cursor.
	Fingerprint uint64 `json:"fingerprint"`
	// KurrentFingerprint is the Fingerprint of the event as the KurrentDB protocol returns it.
	KurrentFingerprint uint64 `json:"kurrent_fingerprint"`
	// KafkaFingerprint is the same for the Kafka protocol.
	KafkaFingerprint uint64 `json:"kafka_fingerprint"`
	// SentSelection is nil if every realm reads the event as it is stored.
	SentSelection *SentSelection `json:"sent_selection,omitzero"`
	// OperationID is the operation that wrote the event; 0 for other writers.
	OperationID uint64 `json:"operation_id,omitzero"`
	// Run is the data of a RunScheduled event.
	Run ScheduledRun `json:"run,omitzero"`
	// PartitionRunID is the run that an event of a partition names.
	PartitionRunID string `json:"partition_run_id,omitzero"`
	// TaintedPartition is the partition that a TaintCreated event names.
	TaintedPartition string `json:"tainted_partition,omitzero"`
}

// SentSelection has the fingerprints of a selection of exports in the copy of its subscriber, Realm.
type SentSelection struct {
	Realm              string `json:"realm"`
	Fingerprint        uint64 `json:"fingerprint"`
	KurrentFingerprint uint64 `json:"kurrent_fingerprint"`
}

// ScheduledRun has the public fields of a RunScheduled event.
type ScheduledRun struct {
	Partition string         `json:"partition"`
	WantIDs   []string       `json:"want_ids"`
	Inputs    []api.Instance `json:"inputs,omitzero"`
}
