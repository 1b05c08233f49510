package core

import (
	"slices"

	"github.com/google/uuid"

	"github.com/kolvana/realmlog/internal/consensus/wire"
)

// This file applies the decisions of recovery to Raft, the WAL and the peers.

func (c *Core) restartRecovery() {
	c.stopRaft()
	c.proposals.abandonInFlight("the node registers a new boot epoch")
	c.recovery.restart()
	c.peers.forgetAnswers(c.clock.monotonic)
	c.nextProbe = c.now
}

func (c *Core) advanceRecovery() {
	if !c.hasRealm() {
		c.joinRealm()
		return
	}
	c.detectSecondHistory()
	isAbstaining := c.now < c.election.abstainUntil || c.writer.measureWriteAge() > c.config.GracePeriod || c.hasOutlierDisk()
	c.recovery.updateImpairment(c.computeFlags(), isAbstaining)
	c.recovery.learnVoteFloor(c.log.lastEntry())
	hasAdvanced := c.recovery.advancePhase(c.computeFlags(), c.writer.durableState.Epochs.Get(c.id))
	if !hasAdvanced {
		return
	}
	switch c.recovery.phase {
	case phasePersisting:
		c.writer.version = c.writer.version.NextForRegistration()
		c.setEpoch(c.id, c.recovery.epoch)
	case phaseRegistering:
		c.probeMembers()
	case phaseRegistered:
		c.lastServing = c.now
		c.fenceTerm()
		c.startRaft()
	}
}

// A realm that resumes without some voters skips a random count of terms. After a rollback without a trace, those
// voters may have committed entries in the next terms, and Raft would take equal terms for equal entries.
const (
	minSkippedTerms = 100
	maxSkippedTerms = 10_000
)

func (c *Core) fenceTerm() {
	state := c.log.hardState
	for _, known := range c.peers.all {
		if known.answer != nil {
			state.Term = max(state.Term, known.answer.Term)
		}
	}
	hasLeader := slices.ContainsFunc(c.peers.all, func(known *peer) bool { return c.peers.isReachable(known.name) && known.answer.HasLeader })
	if voters := c.state.Membership; !hasLeader && !voters.HasMajority(c.isHealthy) && !voters.HasAll(c.peers.isReachable) {
		state.Term += minSkippedTerms + c.config.Random.Uint64N(maxSkippedTerms-minSkippedTerms)
	}
	state.Vote = c.id
	c.setHardState(state)
}

func (c *Core) joinRealm() {
	if realmID, membership, found := c.recovery.findRealmToJoin(); found && !c.config.AwaitsBootstrap {
		c.config.Logger.Info("joining the realm without data; this node votes once it has caught up", "realm_id", realmID)
		c.recovery.addDamage(wire.DamageEmpty)
		c.enterRealm(realmID, membership)
	}
}

func (c *Core) enterRealm(realmID uuid.UUID, membership wire.Membership) {
	c.state.RealmID, c.state.Prepared = realmID, nil
	c.lastServing = c.now
	c.recovery.restartGracePeriod()
	c.learnMembership(membership)
	c.durableMembership = c.state.Membership
	c.peers.forgetAnswers(c.clock.monotonic)
	c.probeMembers()
}

// observeHeader learns from any message of this realm.
func (c *Core) observeHeader(sender *peer, header wire.Header) {
	if header.Version.After(sender.witnessed) {
		sender.witnessed = header.Version
	}
	for _, item := range header.Epochs {
		switch {
		case item.Epoch <= c.state.Epochs.Get(item.ID):
		case item.ID != c.id:
			c.supersedePeer(item)
		default:
			// This is no proof of damage: the boot that announced the epoch may precede this disk's last confirmation.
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
	c.recovery.recordUnlistedNode(item.ID)
	c.setEpoch(item.ID, item.Epoch)
	restarted := c.peers.findByID(item.ID)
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
	c.writer.persistState()
}

// markRolledBack records proof that this disk lost writes. A confirmed node has already replaced them.
func (c *Core) markRolledBack(witness *peer) {
	if c.recovery.confirmed || c.state.Damage&^wire.SuffixDamage != 0 && !c.recovery.hasOnlyVoteFloor() {
		return
	}
	c.config.Logger.Warn("a peer has seen a later state of this disk; this node votes once it has caught up", "peer", witness.name)
	c.recovery.addDamage(wire.DamageRollback)
	c.writer.persistState()
	if c.raft != nil {
		c.startRaft()
	}
}

func (c *Core) confirmBoot() {
	c.config.Logger.Info("caught up with the realm", "boot_epoch", c.recovery.epoch, "index", c.applier.appliedIndex)
	c.recovery.confirm()
	c.writer.persistState()
}

// RequestWrite makes the node write a WAL record although nothing has changed.
func (c *Core) RequestWrite() { c.writer.persistState() }
