package core

import (
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/kolvana/realmlog/internal/consensus/wire"
)

type recoveryPhase int

const (
	phaseReading recoveryPhase = iota
	phasePersisting
	phaseRegistering
	phaseRegistered
)

// recovery makes Raft safe on a disk that may have gone back in time.
//
// Raft assumes that a node remembers its term, vote and acknowledged entries. No
// node can verify that alone, so every boot starts unconfirmed and takes these steps:
//
//  1. Read the boot epochs from a sufficient set (see isSufficient).
//  2. Persist a higher epoch, then register it durably at a sufficient set.
//  3. Fence: adopt the highest term of that set, with the vote cast for this
//     node. Only then create the RawNode.
//  4. Confirm: propose a barrier and apply it. The log then has every entry that
//     was committed with the help of an earlier boot.
//
// Every message carries all known epochs. A message from or to a superseded
// epoch is dropped, as is a vote that a candidate has not counted yet, and the
// leader forgets what that epoch acknowledged. So a promise of an earlier boot
// either took effect at a node that step 3 hears from, or never takes effect.
//
// A node with wire.Damage does not vote or campaign before step 4.
type recovery struct {
	phase recoveryPhase
	nonce uint64
	// epoch is 0 in phaseReading.
	epoch     uint64
	confirmed bool
	// isMember means that the newest known membership includes this node.
	isMember bool
	// answersSince is the monotonic time before which probes no longer count.
	answersSince time.Duration
	// lastMinority is the last time at which canObtainVote held for no majority of the voters.
	lastMinority time.Duration
	impaired     bool
}

func (c *Core) isConfirmed() bool { return c.recovery.confirmed && c.recovery.isMember }

func (c *Core) isDamaged() bool { return c.state.Damage != 0 || c.applier.machineLost }

func (c *Core) restartRecovery() {
	c.stopRaft()
	c.abandonInFlight("the node registers a new boot epoch")
	c.recovery = recovery{nonce: c.config.Random.Uint64(), isMember: c.recovery.isMember, lastMinority: c.now}
	c.forgetAnswers()
	c.nextProbe = c.now
}

// isSufficient reports whether a set of voters certainly includes an intact
// member of every earlier majority. The function findFlags returns the flags of
// a voter and whether it is in the set. The set must be one of:
//
//   - a majority of confirmed voters;
//   - all voters;
//   - after the grace period, all present voters, with a majority not known damaged.
func (c *Core) isSufficient(membership wire.Membership, findFlags func(name string) (wire.Flags, bool)) bool {
	isIncluded := func(name string) bool {
		_, included := findFlags(name)
		return included
	}
	isUndamaged := func(name string) bool {
		flags, included := findFlags(name)
		return included && !flags.Has(wire.FlagDamaged)
	}
	isConfirmed := func(name string) bool {
		flags, included := findFlags(name)
		return included && flags.Has(wire.FlagConfirmed)
	}
	isIncludedOrAbsent := func(name string) bool {
		voter := c.findPeer(name)
		return isIncluded(name) || voter != nil && c.now-voter.lastPresent >= max(c.config.GracePeriod, 2*probeInterval)
	}
	return membership.HasMajority(isConfirmed) || membership.HasAll(isIncluded) ||
		c.now-c.recovery.lastMinority >= c.config.GracePeriod && membership.HasMajority(isUndamaged) && membership.HasAll(isIncludedOrAbsent)
}

// hasSufficientAnswers reports whether a sufficient set has answered and stores at least epoch for this node.
func (c *Core) hasSufficientAnswers(epoch uint64) bool {
	return c.isSufficient(c.state.Membership, func(name string) (wire.Flags, bool) {
		voter := c.findPeer(name)
		switch {
		case voter == nil:
			return c.computeFlags(), name == c.config.Node
		case voter.answer == nil:
			return 0, false
		case voter.answerHeader.RealmID == uuid.Nil:
			return wire.FlagDamaged, true
		}
		// A voter that booted again after its answer may have lost the registration.
		return voter.answerHeader.Flags, voter.answer.RegisteredEpoch >= epoch && c.isCurrentEpoch(voter.id, voter.answerHeader)
	})
}

func (c *Core) advanceRecovery() {
	if !c.hasRealm() {
		c.joinRealm()
		return
	}
	c.updateImpairment()
	c.clearHarmlessCopy()
	switch r := &c.recovery; {
	case !r.isMember:
	case r.phase == phaseReading && c.hasSufficientAnswers(0):
		r.phase, r.epoch = phasePersisting, c.state.Epochs.Get(c.id)+1
		c.setEpoch(c.id, r.epoch)
	case r.phase == phasePersisting && c.writer.durableState.Epochs.Get(c.id) == r.epoch:
		r.phase = phaseRegistering
		c.probeMembers()
	case r.phase == phaseRegistering && c.hasSufficientAnswers(r.epoch):
		r.phase, c.lastServing = phaseRegistered, c.now
		c.fenceTerm()
		c.startRaft()
	}
}

func (c *Core) fenceTerm() {
	state := c.log.hardState
	for _, known := range c.peers {
		if known.answer != nil {
			state.Term = max(state.Term, known.answer.Term)
		}
	}
	state.Vote = c.id
	c.setHardState(state)
}

// updateImpairment decides whether peers should stop waiting for this node's
// vote, although it answers them. Without that, one node on a full disk or
// behind a partial partition would block every election that needs all present voters.
func (c *Core) updateImpairment() {
	r := &c.recovery
	inMinority := !c.state.Membership.HasMajority(c.canObtainVote)
	if inMinority {
		r.lastMinority = c.now
	}
	r.impaired = inMinority || c.now < c.election.abstainUntil || c.measureWriteAge() > c.config.GracePeriod ||
		c.raft == nil && c.now-r.lastMinority > 3*c.config.GracePeriod
}

// canObtainVote reports whether the node called name is reachable and able to vote. A peer that reaches
// no majority may be unregistered. Its wire.FlagImpaired is ignored: two nodes would keep each other impaired.
// This node's disk counts as it does for its peers, so the grace period restarts here if it impairs them.
func (c *Core) canObtainVote(name string) bool {
	voter := c.findPeer(name)
	if voter == nil {
		return name == c.config.Node && !c.isDamaged() && canPersistVote(c.computeFlags())
	}
	return c.isReachable(name) && !voter.flags.Has(wire.FlagDamaged) && canPersistVote(voter.flags) &&
		c.state.Membership.HasMajority(func(other string) bool { return !slices.Contains(voter.answer.Unreachable, other) })
}

// joinRealm lets a node without a realm adopt the one that a majority of its
// voters has, or the only one that any of them has once all have answered.
func (c *Core) joinRealm() {
	for _, source := range c.peers {
		if source.answer == nil || source.answer.Membership == nil {
			continue
		}
		realmID, membership := source.answerHeader.RealmID, *source.answer.Membership
		hasAnswered := func(name string, expected uuid.UUID) bool {
			voter := c.findPeer(name)
			return voter != nil && voter.answer != nil && voter.answerHeader.RealmID == expected
		}
		isInRealm := func(name string) bool { return hasAnswered(name, realmID) }
		isCompatible := func(name string) bool { return name == c.config.Node || isInRealm(name) || hasAnswered(name, uuid.Nil) }
		if _, isMember := membership.Find(c.config.Node); isMember && (membership.HasMajority(isInRealm) || membership.HasAll(isCompatible)) {
			c.config.Logger.Info("joining the realm without data; this node votes once it has caught up", "realm_id", realmID)
			c.state.Damage |= wire.DamageEmpty
			c.enterRealm(realmID, membership)
			return
		}
	}
}

func (c *Core) enterRealm(realmID uuid.UUID, membership wire.Membership) {
	c.state.RealmID, c.state.Prepared = realmID, nil
	c.recovery.lastMinority, c.lastServing = c.now, c.now
	c.learnMembership(membership)
	c.durableMembership = c.state.Membership
	c.forgetAnswers()
	c.probeMembers()
}

// observeHeader learns from any message of this realm.
func (c *Core) observeHeader(sender *peer, header wire.Header) {
	sender.flags, sender.refused = header.Flags, false
	if header.Version.After(sender.witnessed) {
		sender.witnessed = header.Version
	}
	for _, item := range header.Epochs {
		switch {
		case item.Epoch <= c.state.Epochs.Get(item.ID):
		case item.ID != c.id:
			c.supersedePeer(item)
		default:
			c.markRolledBack(sender)
			if c.recovery.phase != phaseReading {
				// An earlier boot began to register that epoch at a node that this boot did not read from.
				c.restartRecovery()
			}
			c.setEpoch(c.id, item.Epoch)
		}
	}
}

// supersedePeer stops relying on what earlier boots of a peer have said.
func (c *Core) supersedePeer(item wire.NodeEpoch) {
	// Messages that Raft created for the old epoch must not be stamped with the new one.
	c.drainRaft()
	c.setEpoch(item.ID, item.Epoch)
	restarted := c.findPeerByID(item.ID)
	switch {
	case restarted == nil:
	case c.raft == nil:
		c.sendProbe(restarted)
	case c.isLeader():
		c.resetProgress(restarted)
	default:
		c.suspectLeader(item.ID)
	}
}

func (c *Core) setEpoch(id, epoch uint64) {
	c.state.Epochs, c.status.members = c.state.Epochs.With(id, epoch), nil
	c.persistState()
}

func (c *Core) isCurrentEpoch(id uint64, header wire.Header) bool {
	return header.Epochs.Get(id) == c.state.Epochs.Get(id)
}

func (c *Core) hasCurrentEpochs(sender *peer, header wire.Header) bool {
	return c.isCurrentEpoch(sender.id, header) && c.isCurrentEpoch(c.id, header)
}

// markRolledBack records proof that this disk lost writes. A confirmed node has already replaced them.
func (c *Core) markRolledBack(witness *peer) {
	if c.recovery.confirmed || c.state.Damage&^wire.DamageCopy != 0 {
		return
	}
	c.config.Logger.Warn("a peer has seen a later state of this disk; this node votes once it has caught up", "peer", witness.name)
	c.state.Damage |= wire.DamageRollback
	c.persistState()
	if c.raft != nil {
		c.startRaft()
	}
}

// clearHarmlessCopy lets a realm resume after most of its directories were moved
// or restored together. While a majority is undamaged, catching up is the safer way.
func (c *Core) clearHarmlessCopy() {
	isUndamaged := func(name string) bool {
		voter := c.findPeer(name)
		return voter != nil && !voter.flags.Has(wire.FlagDamaged)
	}
	if c.state.Damage == wire.DamageCopy && c.state.Membership.HasAll(c.isReachable) && !c.state.Membership.HasMajority(isUndamaged) {
		c.config.Logger.Info("the data directory is a copy, but no member has seen a later state of it")
		c.state.Damage = 0
		c.persistState()
	}
}

func (c *Core) confirmBoot() {
	c.config.Logger.Info("caught up with the realm", "boot_epoch", c.recovery.epoch, "index", c.applier.appliedIndex)
	c.recovery.confirmed, c.state.Damage = true, 0
	c.persistState()
}
