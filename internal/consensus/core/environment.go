package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consensus/wire"
)

// environment is the configuration and the time, which all components of a Core read. Only Advance modifies it.
type environment struct {
	config Config
	id     uint64
	// now is the time on which every timeout runs. It advances with the monotonic
	// clock, but by little more than one tick per step, so a node that was
	// paused or descheduled does not take that time for a timeout of its peers.
	now time.Duration
}

// drawDuration returns a random duration in [0, limit].
func (e *environment) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(e.config.Random.Int64N(int64(limit) + 1))
}

func (e *environment) buildConfiguredMembership() (membership wire.Membership) {
	for _, member := range e.config.Members {
		member.Learner = member.Storage
		membership.Members = append(membership.Members, wire.Member{Member: member})
	}
	slices.SortFunc(membership.Members, func(a, b wire.Member) int { return cmp.Compare(a.Name, b.Name) })
	return membership
}

// findConfigured returns the zero Member if the configuration does not list name.
func (e *environment) findConfigured(name string) api.Member {
	for _, member := range e.config.Members {
		if member.Name == name {
			return member
		}
	}
	return api.Member{}
}

// listConfiguredRoles returns the sorted names of the configured members, with a suffix on those of storage nodes.
func (e *environment) listConfiguredRoles() (names []string) {
	for _, member := range e.buildConfiguredMembership().Members {
		if member.Storage {
			member.Name += " (storage)"
		}
		names = append(names, member.Name)
	}
	return names
}
