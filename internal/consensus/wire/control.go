package wire

import (
	"time"

	"github.com/google/uuid"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consensus/realmclock"
	"github.com/kolvana/realmlog/internal/format"
)

// Control is an infrequent message. One field is set.
type Control struct {
	Probe    *Probe    `json:"probe,omitempty"`
	Answer   *Answer   `json:"answer,omitempty"`
	Snapshot *Snapshot `json:"snapshot,omitempty"`
	Prepare  *Prepare  `json:"prepare,omitempty"`
	Request  *Request  `json:"request,omitempty"`
	Response *Response `json:"response,omitempty"`
}

// Probe asks for an Answer. The epochs in its Header register the sender's boot.
type Probe struct {
	// Nonce is random for each boot of the sender.
	Nonce uint64 `json:"nonce"`
	// SentAt is the sender's monotonic clock.
	SentAt     time.Duration `json:"sent_at"`
	WallMicros int64         `json:"wall_us"`
	// Address is the sender's peer address, for a receiver that does not know the sender.
	Address         string `json:"address"`
	MembershipIndex uint64 `json:"membership_index"`
}

// Answer describes a node to the sender of a Probe, the prober.
type Answer struct {
	ProbeNonce  uint64        `json:"probe_nonce"`
	ProbeSentAt time.Duration `json:"probe_sent_at"`
	Nonce       uint64        `json:"nonce"`
	WallMicros  int64         `json:"wall_us"`
	// Formats are the versions that the node supports.
	Formats format.Range `json:"formats,omitzero"`
	// Clock is the node's copy of the realm clock, if that is running.
	Clock *realmclock.Report `json:"clock,omitempty"`
	// RegisteredEpoch is the prober's epoch on this node's disk.
	RegisteredEpoch uint64 `json:"registered_epoch"`
	// Witnessed is the latest version that this node has seen of the prober's disk.
	Witnessed DiskVersion `json:"witnessed"`
	Term      uint64      `json:"term"`
	// LastIndex and LastTerm identify the last entry received, durable or not.
	LastIndex uint64 `json:"last_index"`
	LastTerm  uint64 `json:"last_term"`
	// HasLeader means that the node knows a leader of Term.
	HasLeader bool `json:"has_leader,omitempty"`
	// SuffixDamage is the node's Damage if all of it is within the constant SuffixDamage.
	SuffixDamage Damage `json:"suffix_damage,omitempty"`
	// HasOnlyVoteFloor means that the node has lost its log, although it votes and so does not set FlagDamaged.
	HasOnlyVoteFloor bool `json:"has_only_vote_floor,omitempty"`
	// IsAdopted means that an operator has declared the copied directories of the realm to be its latest.
	IsAdopted bool `json:"is_adopted,omitempty"`
	// AdoptedNonces has the Nonce of each boot that the adoption covers. Format version 3 sends none.
	AdoptedNonces []uint64 `json:"adopted_nonces,omitempty"`
	// IsTaskStalled asks the leader for an optional Snapshot.
	IsTaskStalled bool `json:"is_task_stalled,omitempty"`
	// IsBelowReserve means that the node refuses appends for lack of free space.
	IsBelowReserve bool `json:"is_below_reserve,omitempty"`
	// IsUnregistered means that the node cannot vote before it has registered its boot.
	IsUnregistered bool `json:"is_unregistered,omitempty"`
	// Forwarded describes the node's unresolved proposals, if it has sent any of them to the leader of Term.
	Forwarded Forwarded `json:"forwarded,omitzero"`
	// InstallIndex is the index of the snapshot that the node is installing.
	InstallIndex uint64        `json:"install_index,omitempty"`
	SyncLatency  time.Duration `json:"sync_latency"`
	// Unreachable has the names of the voters that the node does not reach.
	Unreachable []string `json:"unreachable,omitempty"`
	// DurableMembershipIndex is the index of the newest membership on the node's disk.
	DurableMembershipIndex uint64 `json:"durable_membership_index"`
	// Membership is present if it is newer than the prober's.
	Membership *Membership `json:"membership,omitempty"`
	// Prepared and ConfiguredNames are set by a node without a realm: the realm
	// ID of the Bootstrap on its disk, and the sorted names in its configuration.
	Prepared        uuid.UUID `json:"prepared,omitzero"`
	ConfiguredNames []string  `json:"configured_names,omitempty"`
}

// Forwarded lets a leader notice that the batches of a follower do not reach it.
type Forwarded struct {
	// Sequence is that of the last batch with commands.
	Sequence uint64 `json:"sequence"`
	// Bytes is the size of all unresolved proposals.
	Bytes int `json:"bytes"`
}

// Snapshot is the leader's offer of its checkpoint to a follower that is behind its log.
type Snapshot struct {
	// IsOptional marks the reply to Answer.IsTaskStalled.
	IsOptional bool `json:"is_optional,omitempty"`
	// BaseIndex is the index after which the leader has all entries; 0 if it does not say.
	BaseIndex uint64 `json:"base_index,omitempty"`

	Term       uint64     `json:"term"`
	Checkpoint Checkpoint `json:"checkpoint"`
}

// Bootstrap is the initial state of a realm.
type Bootstrap struct {
	RealmID    uuid.UUID  `json:"realm_id"`
	RequestID  uint64     `json:"request_id"`
	Checkpoint Checkpoint `json:"checkpoint"`
}

// Prepare asks an empty node to store Bootstrap. It is conditional on the
// receiver's boot nonce and on the bootstrap that it replaces.
type Prepare struct {
	Nonce     uint64    `json:"nonce"`
	Replaces  uuid.UUID `json:"replaces"`
	Bootstrap Bootstrap `json:"founding"`
}

// Operation is the kind of a Request.
type Operation string

// Operations. Their values are part of the peer protocol.
const (
	OperationBootstrap Operation = "found"
	OperationAdd       Operation = "add"
	OperationPromote   Operation = "promote"
	OperationRemove    Operation = "remove"
)

// Request asks the coordinator to bootstrap the realm, or the leader to change its membership.
type Request struct {
	ID        uint64    `json:"id"`
	Operation Operation `json:"operation"`
	// Manifest is the initial snapshot of OperationBootstrap.
	Manifest []byte     `json:"manifest,omitempty"`
	Member   api.Member `json:"member,omitzero"`
	// A membership change is conditional on Term and MembershipIndex.
	Term            uint64 `json:"term,omitempty"`
	MembershipIndex uint64 `json:"membership_index,omitempty"`
}

// Response ends the Request with the same ID and Term.
type Response struct {
	ID    uint64     `json:"id"`
	Term  uint64     `json:"term,omitempty"`
	Error *api.Error `json:"error,omitempty"`
}
