// Package consumergroup implements consumer groups on any api.Store, for the Go client, the HTTP API and the commands.
//
// There is no coordinator. The state of a group is one stream, and every member changes it by
// reading it and appending a record with the version that it has read. That gives these invariants:
//
//  1. A shard has at most one owner. It moves only if its owner releases it, leaves or is evicted.
//  2. A member releases a shard only when all events that it has delivered are acknowledged and saved.
//  3. A token advances only by the progress of a read that started after the shard's Epoch, by its owner.
//  4. A member delivers events only under a lease, which each of its records renews. It is evicted only after that has expired.
//  5. A member's replay is strict, so no token passes a selected event that its user cannot read.
//  6. A member that has processed a lost event gets that range, or is refused if it does not state its progress.
//
// The log keeps every event, so an idle member lets its lease expire instead of renewing it, and keeps its
// shards. Another member suspects it only if one of those has a pending event, or at a join. A suspected member must renew.
package consumergroup

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
)

// state is a group after the record with version. Its times are those of the realm clock.
type state struct {
	version api.Version
	// settings is nil if the group does not exist. It is never modified.
	settings *api.GroupSettings
	members  map[string]lease
	// origins has the shard index of each origin, for api.ShardByOrigin. An entry never changes.
	origins map[string]int
	shards  []shard
	// passedLosses is in the order of the resets. It outlasts a deletion, as the results of an application do. Its elements are never modified.
	passedLosses []passedLoss
}

type lease struct {
	RenewedAt   time.Time `json:"renewed_at"`
	SuspectedAt time.Time `json:"suspected_at,omitzero"`
	// MustRejoin says that a reset has passed a loss since the join. The member is removed once it is drained.
	MustRejoin bool `json:"must_rejoin,omitzero"`
}

func (l lease) isSuspected() bool { return !l.SuspectedAt.IsZero() }

type shard struct {
	Owner string `json:"owner,omitzero"`
	// Successor is the member to which Owner must release the shard.
	Successor string `json:"successor,omitzero"`
	// Epoch is the version of the record that last changed Owner or reset Token.
	Epoch api.Version `json:"epoch"`
	Token api.Token   `json:"token,omitzero"`
}

func (s *state) clone() state {
	next := state{version: s.version, settings: s.settings, members: map[string]lease{}, origins: map[string]int{}, shards: slices.Clone(s.shards), passedLosses: s.passedLosses}
	maps.Copy(next.members, s.members)
	maps.Copy(next.origins, s.origins)
	return next
}

// replaceGroup starts a group without members or progress, and keeps passedLosses. A nil settings deletes the group.
func (s *state) replaceGroup(settings *api.GroupSettings) {
	*s = state{version: s.version, settings: settings, members: map[string]lease{}, origins: map[string]int{}, passedLosses: s.passedLosses}
	if settings != nil {
		s.shards = make([]shard, settings.ShardCount)
	}
}

func (s *state) isByOrigin() bool { return s.settings.ShardBy == api.ShardByOrigin }

func (s *state) leaseTimeout() time.Duration { return time.Duration(s.settings.LeaseTimeout) }

// renewalInterval separates the renewals of a member that has events in progress.
func (s *state) renewalInterval() time.Duration { return s.leaseTimeout() / 4 }

// pollInterval separates a member's reads of the state, and its saves.
func (s *state) pollInterval() time.Duration { return min(s.leaseTimeout()/8, time.Second) }

func (s *state) hasMember(id string) bool {
	_, isFound := s.members[id]
	return isFound
}

func (s *state) hasSuspects() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s.members)), lease.isSuspected)
}

// usedShards omits the shards that have no origin yet.
func (s *state) usedShards() []shard {
	if s.isByOrigin() {
		return s.shards[:min(len(s.origins), len(s.shards))]
	}
	return s.shards
}

// listShards returns the indexes of the shards of owners.
func (s *state) listShards(owners ...string) []int {
	indexes := []int{}
	for index, item := range s.usedShards() {
		if slices.Contains(owners, item.Owner) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// listOrigins returns the sorted origins of the shards with indexes.
func (s *state) listOrigins(indexes ...int) (origins []string) {
	for origin, index := range s.origins {
		if slices.Contains(indexes, index) {
			origins = append(origins, origin)
		}
	}
	slices.Sort(origins)
	return origins
}

// continuesShards reports whether member id has the shards that it had in earlier, unchanged, and may keep them.
func (s *state) continuesShards(earlier *state, id string) bool {
	indexes := s.listShards(id)
	return s.hasMember(id) && slices.Equal(indexes, earlier.listShards(id)) && slices.Equal(s.listOrigins(indexes...), earlier.listOrigins(indexes...)) &&
		!slices.ContainsFunc(indexes, func(index int) bool {
			return s.shards[index].Successor != "" || s.shards[index].Epoch > earlier.version
		})
}

// mayGainShards reports whether a release or an eviction is outstanding that can give a shard to member id.
func (s *state) mayGainShards(id string) bool {
	return s.hasSuspects() || slices.ContainsFunc(s.shards, func(item shard) bool { return item.Successor == id })
}

// assignOrigins deals new origins to the shards in round-robin order. A hash would leave the counts uneven.
func (s *state) assignOrigins(origins []string) {
	for _, origin := range origins {
		if _, isAssigned := s.origins[origin]; !isAssigned && s.isByOrigin() {
			s.origins[origin] = len(s.origins) % len(s.shards)
		}
	}
}

func (s *state) setOwner(index int, id string) {
	s.shards[index] = shard{Owner: id, Epoch: s.version + 1, Token: s.shards[index].Token}
}

// addMember suspects all others, so that members that died while idle are evicted together.
func (s *state) addMember(id string, now time.Time) {
	s.suspectMembers(slices.Collect(maps.Keys(s.members)), now)
	s.renewLease(id, now)
}

func (s *state) renewLease(id string, now time.Time) {
	s.members[id] = lease{RenewedAt: now, MustRejoin: s.members[id].MustRejoin}
}

func (s *state) suspectMembers(ids []string, now time.Time) {
	for _, id := range ids {
		if current := s.members[id]; !current.isSuspected() {
			current.SuspectedAt = now
			s.members[id] = current
		}
	}
}

// listInactive returns the unsuspected members, other than self, that have missed two renewals.
func (s *state) listInactive(self string, now realmTime) (ids []string) {
	for id, current := range s.members {
		if id != self && !current.isSuspected() && now.measureSince(current.RenewedAt) >= 2*s.renewalInterval() {
			ids = append(ids, id)
		}
	}
	return ids
}

func (s *state) evictExpired(now realmTime) {
	maps.DeleteFunc(s.members, func(_ string, current lease) bool {
		return current.isSuspected() && now.measureSince(current.SuspectedAt) >= s.leaseTimeout()/2 && now.measureSince(current.RenewedAt) >= s.leaseTimeout()
	})
}

// releaseShards gives the shards of member id that have a successor to that.
func (s *state) releaseShards(id string) {
	for index, item := range s.shards {
		if item.Owner == id && s.hasMember(item.Successor) {
			s.setOwner(index, item.Successor)
		}
	}
}

// rebalanceShards plans the fewest moves after which the members' shard counts differ by at most 1.
func (s *state) rebalanceShards() {
	ids, used := slices.Sorted(maps.Keys(s.members)), s.usedShards()
	targets, counts := make([]string, len(used)), map[string]int{}
	for index, item := range used {
		if s.hasMember(item.Successor) {
			targets[index] = item.Successor
		} else if s.hasMember(item.Owner) {
			targets[index] = item.Owner
		}
		counts[targets[index]]++
	}
	compareCounts := func(left, right string) int { return cmp.Compare(counts[left], counts[right]) }
	for len(ids) > 0 {
		source, target := slices.MaxFunc(ids, compareCounts), slices.MinFunc(ids, compareCounts)
		if counts[""] > 0 {
			source = ""
		} else if counts[source]-counts[target] <= 1 {
			break
		}
		targets[slices.Index(targets, source)] = target
		counts[source]--
		counts[target]++
	}
	for index, target := range targets {
		switch item := &used[index]; {
		case item.Owner == target:
			item.Successor = ""
		case s.hasMember(item.Owner):
			item.Successor = target
		default:
			s.setOwner(index, target)
		}
	}
}

// realmTime is a reading of the realm clock. Commit times cannot serve: they stand still after a step back.
type realmTime struct {
	time.Time
	// age is the time since the clock started or last stepped.
	age time.Duration
}

// measureSince returns a lower bound of the time since the clock showed earlier, also across a step.
func (t realmTime) measureSince(earlier time.Time) time.Duration {
	if elapsed := t.Sub(earlier); elapsed > -api.ClockTolerance {
		return min(elapsed, t.age)
	}
	return t.age
}
