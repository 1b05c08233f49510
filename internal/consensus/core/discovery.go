package core

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kolvana/realmlog/internal/consensus/wire"
)

// The membership on a disk may be obsolete, and so may the configured one. A quorum of an obsolete
// membership proves nothing, so a node also consults the nodes outside it: it probes every configured
// node until it is confirmed, and every sender that has a later membership.

// probeConfiguredNonMembers probes the configured nodes that no known membership lists.
func (c *Core) probeConfiguredNonMembers() {
	for _, configured := range c.config.Members {
		if known := c.peers.admit(configured.Name); known != nil && known.member == nil {
			c.sendProbe(known)
		}
	}
}

// mayBeCopy reports whether the directory may be a copy of any age.
func (r *recovery) mayBeCopy() bool {
	return r.findSuffixDamage()&(wire.DamageCopy|wire.DamageTouched) != 0
}

// recordUnlistedNode is called before a boot epoch of the peer id is stored.
func (r *recovery) recordUnlistedNode(id uint64) {
	if r.state.Epochs.Get(id) == 0 && !r.state.Membership.HasID(id) {
		r.state.UnlistedIDs = append(slices.Clip(r.state.UnlistedIDs), id)
	}
}

// countSilentNewNodes returns how many configured nodes have not answered that may have become
// voters since this disk was written: learners, and those that it has never known as members.
func (r *recovery) countSilentNewNodes() (count int) {
	for _, configured := range r.config.Members {
		member, isMember := r.state.Membership.Find(configured.Name)
		known, id := r.peers.find(configured.Name), wire.NodeID(configured.Name)
		hasAnswered := known != nil && (known.answer != nil || known.foreign)
		isUnknown := !isMember && (r.state.Epochs.Get(id) == 0 || slices.Contains(r.state.UnlistedIDs, id))
		if configured.Name != r.config.Node && !hasAnswered && (isUnknown || member.Learner && !member.Storage) {
			count++
		}
	}
	return count
}

// awaitsSilentNewNodes reports whether a possible copy must hear from the nodes of countSilentNewNodes. A single one could
// have become a voter only if a majority had lost data, which exceeds the fault bound. So it counts as an absent
// voter, for which learnVoteFloor does not wait either if a majority, with it counted, has only touched files.
func (r *recovery) awaitsSilentNewNodes() bool {
	if !r.mayBeCopy() || r.isAdopted {
		return false
	}
	silentCount, touchedCount, voters := r.countSilentNewNodes(), 0, r.state.Membership.Voters()
	for _, name := range voters {
		damage := r.findSuffixDamage()
		if voter := r.peers.find(name); voter != nil && voter.answer != nil {
			damage = voter.answer.SuffixDamage
		}
		if r.peers.isReachable(name) && damage == wire.DamageTouched {
			touchedCount++
		}
	}
	return silentCount > 1 || silentCount == 1 && 2*touchedCount <= len(voters)+1
}

// awaitsLaterMembership reports whether a node outside the stored membership may still report a later one.
// A copy waits for the grace period, in which such a node would probe it, for a membership that a probe has announced,
// and for the new nodes in its configuration. Any other disk waits for those nodes only during the grace period.
func (r *recovery) awaitsLaterMembership() bool {
	isConfirmed := func(name string) bool {
		voter := r.peers.find(name)
		return voter != nil && voter.answer != nil && voter.answerHeader.Flags.Has(wire.FlagConfirmed)
	}
	switch voters, isInGracePeriod := r.state.Membership.Voters(), r.now < r.config.GracePeriod; {
	case r.state.Membership.HasMajority(isConfirmed) || r.isContinued():
		return false
	case r.mayBeCopy():
		return isInGracePeriod || r.announcedMembershipIndex > r.state.Membership.Index || r.awaitsSilentNewNodes()
	case r.awaitsFirstMessages(len(voters)) && !slices.ContainsFunc(voters, isConfirmed):
		// The whole block device may have been rolled back, which leaves no local trace.
		return true
	default:
		return isInGracePeriod && r.countSilentNewNodes() > 0
	}
}

// recordAnnouncedMembership notes the index of the membership of a prober in this realm. The membership
// itself needs a round trip, which a link that passes only the prober's messages never completes.
func (c *Core) recordAnnouncedMembership(index uint64) {
	awaitsCommit := index > c.log.scannedIndex && index <= c.log.lastIndex() && c.log.entryAt(index).GetType() == raftpb.EntryConfChange
	if !awaitsCommit {
		c.recovery.announcedMembershipIndex = max(c.recovery.announcedMembershipIndex, index)
	}
}

func (r *recovery) findLatestMembershipIndex() uint64 {
	return max(r.state.Membership.Index, r.announcedMembershipIndex)
}

// isObsoleteSoleVoter reports whether this node is the sole voter in its log, but has learned of a later membership.
// Only it could have committed that, so its log lacks entries that it once had, and it must not campaign.
func (c *Core) isObsoleteSoleVoter() bool {
	return c.recovery.findLatestMembershipIndex() > c.log.membership.Index && c.log.membership.HasAll(func(name string) bool { return name == c.config.Node })
}

// detectSecondHistory ends an obsolete sole voter that has served, or has committed another entry at the index of the later membership.
func (c *Core) detectSecondHistory() {
	if c.isObsoleteSoleVoter() && (c.recovery.wasConfirmed || c.recovery.findLatestMembershipIndex() <= c.log.scannedIndex) {
		c.applier.hasDiverged = true
		c.reportDivergence()
	}
}

// findUnconfiguredRealmNode returns an unconfigured node that has a realm and is sending messages to this one, or nil.
func (t *peerTable) findUnconfiguredRealmNode() *peer {
	for _, known := range t.all {
		if known.hasRealm && t.now-known.lastMessage < contactTimeout && t.findConfigured(known.name).Name == "" {
			return known
		}
	}
	return nil
}

// awaitsFirstMessages reports whether a running realm that lists this node may not have reached it yet, while nodeCount
// empty or old nodes could start a second history. Such a realm has a majority without them only if they are few.
func (e *environment) awaitsFirstMessages(nodeCount int) bool {
	const maxMinorityCount, firstMessageTimeout = 2, 3 * probeInterval / 2
	return e.config.AcceptsPeers && nodeCount <= maxMinorityCount && e.now < firstMessageTimeout
}

// isOutnumbered reports whether the non-members that have a quorum under another realm ID exceed the
// voters. This node was then bootstrapped again while it was a member of a larger realm, which still runs.
func (t *peerTable) isOutnumbered() bool {
	foreignCount := 0
	for _, known := range t.all {
		if known.foreign && known.hasQuorum && known.member == nil && t.now-known.lastMessage < contactTimeout {
			foreignCount++
		}
	}
	return foreignCount > 0 && foreignCount > len(t.state.Membership.Voters())
}
