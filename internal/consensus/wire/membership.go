// Package wire defines what consensus sends to peers and writes to the WAL.
//
// Whatever is on the path of a command has a binary encoding. Infrequent
// structures are embedded as JSON, so a later release can add fields to them.
// Decoded values alias their input, and no value is modified once it is shared.
package wire

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
)

// NodeID returns the Raft ID of the node name. It lies in [2^62, 2^63), away from the reserved IDs.
func NodeID(name string) uint64 { return xxh3.HashString(name)>>2 | 1<<62 }

// Member is a node of a realm.
type Member struct {
	api.Member
	// Added is false for an initial member.
	Added bool `json:"added,omitempty"`
}

// Membership is a committed set of members.
type Membership struct {
	// Index and Term identify the Raft entry that established it; 0 if no membership is known.
	Index   uint64   `json:"index"`
	Term    uint64   `json:"term"`
	Members []Member `json:"members"`
	// Format is the realm's format version, which all Members support. It may be 0 for format.V1.
	Format format.Version `json:"format,omitempty"`
	// TimeMicros is the realm clock when a leader proposed the change. It is 0 in format.V1.
	TimeMicros int64 `json:"time_us,omitempty"`
}

// FormatVersion returns the realm's format version.
func (m Membership) FormatVersion() format.Version { return max(m.Format, format.V1) }

// Find returns the member called name.
func (m Membership) Find(name string) (Member, bool) {
	for _, member := range m.Members {
		if member.Name == name {
			return member, true
		}
	}
	return Member{}, false
}

// HasID reports whether a member has the Raft ID id.
func (m Membership) HasID(id uint64) bool {
	return slices.ContainsFunc(m.Members, func(member Member) bool { return NodeID(member.Name) == id })
}

// Voters returns the names of the members that are not learners.
func (m Membership) Voters() []string {
	names := make([]string, 0, len(m.Members))
	for _, member := range m.Members {
		if !member.Learner {
			names = append(names, member.Name)
		}
	}
	return names
}

// HasMajority reports whether predicate holds for more than half of the voters.
func (m Membership) HasMajority(predicate func(name string) bool) bool {
	balance := 0
	for _, member := range m.Members {
		switch {
		case member.Learner:
		case predicate(member.Name):
			balance++
		default:
			balance--
		}
	}
	return balance > 0
}

// HasAll reports whether predicate holds for every voter.
func (m Membership) HasAll(predicate func(name string) bool) bool {
	return !slices.ContainsFunc(m.Members, func(member Member) bool { return !member.Learner && !predicate(member.Name) })
}

// NodeEpoch is the highest known boot epoch of one node.
type NodeEpoch struct {
	ID    uint64 `json:"id"`
	Epoch uint64 `json:"epoch"`
}

// Epochs is an immutable vector of boot epochs.
type Epochs []NodeEpoch

// Get returns the epoch of the node id, or 0.
func (e Epochs) Get(id uint64) uint64 {
	for _, item := range e {
		if item.ID == id {
			return item.Epoch
		}
	}
	return 0
}

// With returns a copy in which the node id has epoch.
func (e Epochs) With(id, epoch uint64) Epochs {
	others := slices.DeleteFunc(slices.Clone(e), func(item NodeEpoch) bool { return item.ID == id })
	return append(others, NodeEpoch{ID: id, Epoch: epoch})
}

// DiskVersion orders the states of one node's disk. It advances with every WAL write of a confirmed
// node and with every new boot epoch, so a peer that has seen a later one proves a rollback.
type DiskVersion struct {
	// Epoch is the last boot epoch in which the node was confirmed.
	Epoch uint64 `json:"epoch"`
	// Counter advances by confirmedWriteStep for a write, and by 1 for a registration.
	Counter uint64 `json:"write_count"`
}

// confirmedWriteStep is large, so that the registrations of a rolled-back node do not reach the version of a lost write.
const confirmedWriteStep = 1 << 10

// NextForWrite returns the version after a write of a node that is confirmed in epoch.
func (v DiskVersion) NextForWrite(epoch uint64) DiskVersion {
	return DiskVersion{Epoch: epoch, Counter: v.Counter + confirmedWriteStep}
}

// NextForRegistration returns the version after the write of a new boot epoch.
func (v DiskVersion) NextForRegistration() DiskVersion {
	return DiskVersion{Epoch: v.Epoch, Counter: v.Counter + 1}
}

// After reports whether v is later than other.
func (v DiskVersion) After(other DiskVersion) bool {
	return v.Epoch > other.Epoch || v.Epoch == other.Epoch && v.Counter > other.Counter
}
