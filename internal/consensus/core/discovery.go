package core

import (
	"slices"

	"github.com/kolvana/realmlog/api"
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

// hasSilentNewNode reports whether a configured node has not answered that may have become a voter
// since this disk was written: a learner, or one that it has never known as a member.
func (r *recovery) hasSilentNewNode() bool {
	return slices.ContainsFunc(r.config.Members, func(configured api.Member) bool {
		member, isMember := r.state.Membership.Find(configured.Name)
		known := r.peers.find(configured.Name)
		hasAnswered := known != nil && (known.answer != nil || known.foreign)
		isUnknown := !isMember && r.state.Epochs.Get(wire.NodeID(configured.Name)) == 0
		return configured.Name != r.config.Node && !hasAnswered && (isUnknown || member.Learner && !member.Storage)
	})
}

// awaitsLaterMembership reports whether a node outside the stored membership may still report a later one.
// A copy waits for the grace period, in which such a node would probe it, and for every new node in its
// configuration. Any other disk waits for those nodes only during the grace period.
func (r *recovery) awaitsLaterMembership() bool {
	isConfirmed := func(name string) bool {
		voter := r.peers.find(name)
		return voter != nil && voter.answer != nil && voter.answerHeader.Flags.Has(wire.FlagConfirmed)
	}
	switch isInGracePeriod := r.now < r.config.GracePeriod; {
	case r.state.Membership.HasMajority(isConfirmed):
		return false
	case r.mayBeCopy():
		return isInGracePeriod || r.hasSilentNewNode()
	default:
		return isInGracePeriod && r.hasSilentNewNode()
	}
}

// isObsoleteSoleVoter reports whether this node is the sole voter in its log, but has learned of a later membership.
// Only it could have committed that, so its log lacks entries that it once had, and it must not campaign.
func (c *Core) isObsoleteSoleVoter() bool {
	return c.state.Membership.Index > c.log.membership.Index && c.log.membership.HasAll(func(name string) bool { return name == c.config.Node })
}

// detectSecondHistory ends an obsolete sole voter that has served, or has committed another entry at the index of the later membership.
func (c *Core) detectSecondHistory() {
	if c.isObsoleteSoleVoter() && (c.recovery.wasConfirmed || c.state.Membership.Index <= c.log.scannedIndex) {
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

// awaitsFirstMessages reports whether a running realm that lists this empty node may not have reached it yet. The configured
// nodes must all be empty to bootstrap, so such a realm has a majority only if they are few.
func (c *Core) awaitsFirstMessages() bool {
	const maxMinorityCount, firstMessageTimeout = 2, 3 * probeInterval / 2
	return c.config.AcceptsPeers && len(c.config.Members) <= maxMinorityCount && c.now < firstMessageTimeout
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
