package core

import (
	"github.com/kolvana/realmlog/internal/consensus/wire"
)

// A node whose damage is within wire.SuffixDamage has a valid log that may lack entries which it
// has acknowledged. Raft needs it to refuse every candidate without them, so it is damaged until
// it has a vote floor: a log end that is at least the lost one. It then votes only for candidates
// at or above the floor, itself included, and abstains otherwise. So one peer that has the
// entries restores them, and only a majority that never had them discards them. See
// "Protocol-Aware Recovery for Consensus-Based Storage" (Alagappan et al., FAST 2018).
//
// The floor comes from the WAL's wire.Summary if that has survived, or else from learnVoteFloor.
//
// A node whose WAL was corrupt before its last record has lost its whole log, but keeps that
// summary as its floor. That floor is never lowered, and the node answers no read until it has caught up.

// findSuffixDamage returns the node's damage, or 0 if it has any for which a vote floor does not suffice.
func (r *recovery) findSuffixDamage() wire.Damage {
	if r.state.Damage&^wire.SuffixDamage != 0 || r.machineLost {
		return 0
	}
	return r.state.Damage
}

func (r *recovery) isDamaged() bool {
	if r.findSuffixDamage() != 0 {
		return r.voteFloor == nil
	}
	return r.state.Damage != 0 && !r.hasOnlyVoteFloor() || r.machineLost
}

// hasOnlyVoteFloor reports whether the node has lost its log, but knows where that ended.
func (r *recovery) hasOnlyVoteFloor() bool {
	return r.state.Damage == wire.DamageCorrupt && r.state.VoteFloor != nil
}

// hasLostData is also true for a node that may vote, but must not answer stale reads.
func (r *recovery) hasLostData() bool { return r.isDamaged() || r.hasOnlyVoteFloor() }

// canVoteFor reports whether a log that ends with last has every entry that this node may have lost.
func (r *recovery) canVoteFor(last wire.EntryID) bool {
	floor := r.voteFloor
	return !r.isDamaged() && (floor == nil || !floor.After(last))
}

// learnVoteFloor lets a realm resume although no majority is intact, as after a chown of all
// directories. The floor becomes the most up-to-date log of the reachable voters. That is done if:
//
//   - all voters are reachable: one of them still has each committed entry, unless the realm awaits an adoption; or
//   - a majority has reported the same damage for the grace period. Within the fault bound it has
//     then a common and harmless cause. A copy is excluded, because restoring all nodes is not harmless.
//
// While a majority is intact, catching up is the safer way.
func (r *recovery) learnVoteFloor(localLast wire.EntryID) {
	damage, voters := r.findSuffixDamage(), r.state.Membership
	if damage == 0 {
		return
	}
	isIntact := func(name string) bool {
		voter := r.peers.find(name)
		return voter != nil && r.peers.isReachable(name) && voter.answer.SuffixDamage == 0 &&
			!voter.answer.HasOnlyVoteFloor && !voter.answerHeader.Flags.Has(wire.FlagDamaged)
	}
	hasSameDamage := func(name string) bool {
		voter := r.peers.find(name)
		return r.peers.isReachable(name) && (voter == nil || voter.answer.SuffixDamage&damage == damage)
	}
	if damage&wire.DamageCopy != 0 || !voters.HasMajority(hasSameDamage) {
		r.lastUncommonDamage = r.now
	}
	if damage&wire.DamageCopy != 0 && r.awaitsAdoption() {
		return
	}
	if voters.HasMajority(isIntact) || r.awaitsLaterMembership() || !voters.HasAll(r.peers.isReachable) && r.now-r.lastUncommonDamage < r.config.GracePeriod {
		return
	}
	if floor := r.findLatestLog(localLast); r.voteFloor == nil || *r.voteFloor != floor {
		r.config.Logger.Warn("no majority of the realm is known to be intact; this node accepts the latest log of the reachable voters",
			"term", floor.Term, "index", floor.Index, "unreachable_voters", r.peers.listUnreachableVoters())
		r.voteFloor = &floor
	}
}

// findLatestLog returns the end of the most up-to-date log of the reachable voters that can become leader.
func (r *recovery) findLatestLog(localLast wire.EntryID) wire.EntryID {
	latest := localLast
	for _, name := range r.state.Membership.Voters() {
		voter := r.peers.find(name)
		if voter == nil || !r.peers.isReachable(name) || voter.answerHeader.Flags.Has(wire.FlagDamaged) && voter.answer.SuffixDamage == 0 {
			continue
		}
		if last := (wire.EntryID{Term: voter.answer.LastTerm, Index: voter.answer.LastIndex}); last.After(latest) {
			latest = last
		}
	}
	return latest
}
