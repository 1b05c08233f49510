package api

import (
	"strings"
	"time"
)

// GroupStreamPrefix starts the NAME of the stream REALM/NAME that holds the state of a consumer group.
const GroupStreamPrefix = ConsumerStreamPrefix + "group/"

// Defaults and limits of a consumer group.
const (
	DefaultGroupShards = 64
	MaxGroupShards     = 128
	MaxGroupMembers    = 256
	MaxGroupNameBytes  = 128
	DefaultGroupLease  = 10 * time.Second
	MinGroupLease      = time.Second
	MaxGroupLease      = time.Hour
)

// ShardKey is what a consumer group divides among its shards.
type ShardKey string

const (
	// ShardByOrigin gives each origin realm to one shard. A member fetches only the blocks of its origins.
	ShardByOrigin ShardKey = "origin"
	// ShardByStream divides streams by a hash of their name. Every member fetches and decodes all selected events.
	ShardByStream ShardKey = "stream"
)

// GroupSettings are fixed by the first member of a group. Later members must give the same StreamPrefix,
// Origins and Types. Their Since is refused if it is over a minute earlier, and otherwise ignored. Each other field must be zero or the same.
type GroupSettings struct {
	// StreamPrefix, Origins, Types and Since are as in Filter.
	StreamPrefix string    `json:"stream_prefix,omitzero"`
	Origins      []string  `json:"origins,omitempty"`
	Types        []string  `json:"types,omitempty"`
	Since        time.Time `json:"since,omitzero"`
	// ReadPrefixes is set only in a group from format version 2, for its members of that version. A given value is ignored.
	ReadPrefixes []string `json:"read_prefixes,omitempty"`
	// ShardBy defaults to ShardByOrigin if the group selects at least 16 origins, and else to ShardByStream.
	ShardBy    ShardKey `json:"shard_by,omitzero"`
	ShardCount int      `json:"shard_count,omitzero"`
	// LeaseTimeout is how long a member that has stopped renewing its lease keeps shards with pending events.
	LeaseTimeout Duration `json:"lease_timeout,omitzero"`
}

// Filter returns the filter of the group's replay.
func (s *GroupSettings) Filter() Filter {
	return Filter{StreamPrefix: s.StreamPrefix, Origins: s.Origins, Types: s.Types, Since: s.Since}
}

// GroupStatus describes a consumer group.
type GroupStatus struct {
	Name     string        `json:"name"`
	Settings GroupSettings `json:"settings"`
	// Members ends with an entry without an ID if some shards have no owner.
	Members []GroupMemberStatus `json:"members"`
	// Rebalancing is true until each member has confirmed the last join and has its share of the shards.
	Rebalancing bool `json:"rebalancing"`
	GroupLag
}

// CountMembers omits the entry for the shards without an owner.
func (s *GroupStatus) CountMembers() (count int) {
	for _, member := range s.Members {
		if member.ID != "" {
			count++
		}
	}
	return count
}

// FindError returns the first Error of a member, or nil.
func (s *GroupStatus) FindError() *Error {
	for _, member := range s.Members {
		if member.Error != nil {
			return member.Error
		}
	}
	return nil
}

// GroupMemberStatus describes one member of a consumer group.
type GroupMemberStatus struct {
	ID     string `json:"id"`
	Shards []int  `json:"shards"`
	// Origins is set for ShardByOrigin.
	Origins []string `json:"origins,omitempty"`
	// RenewedAt is by the realm clock. An idle member does not renew its lease.
	RenewedAt time.Time `json:"renewed_at,omitzero"`
	// Error is what a read from the saved tokens gets, as after a restore that has lost processed events.
	Error *Error `json:"error,omitzero"`
	GroupLag
}

// GroupLag is zero if the saved tokens cover every selected event.
type GroupLag struct {
	// LagEvents counts all events of the selected origins from the first pending one on, so it is an upper bound.
	LagEvents uint64 `json:"lag_events"`
	// LagSeconds is the time since the first pending event was committed in its origin.
	LagSeconds float64 `json:"lag_seconds"`
}

// GroupResetTarget is where a consumer group continues after a reset.
type GroupResetTarget string

// Targets of a reset. ResetToSaved accepts a restore: it keeps the saved tokens, and moves each before the first lost event.
const (
	ResetToStart GroupResetTarget = "start"
	ResetToEnd   GroupResetTarget = "end"
	ResetToSaved GroupResetTarget = "saved"
)

// NewSavedTarget returns ResetToSaved with the realms whose lost events the caller has discarded.
// A refusal of a member names only one realm, so a reset that would pass the losses of several must name them all.
func NewSavedTarget(lostRealms ...string) GroupResetTarget {
	if len(lostRealms) == 0 {
		return ResetToSaved
	}
	return ResetToSaved + ":" + GroupResetTarget(strings.Join(lostRealms, ","))
}
