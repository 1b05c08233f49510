package core

import (
	"go.etcd.io/raft/v3"

	"github.com/kolvana/realmlog/internal/consensus/wire"
)

// probePeers sends the periodic probes, which carry recovery, clock samples and health.
func (c *Core) probePeers() {
	if c.now < c.nextProbe {
		return
	}
	c.peers.removeIdleNonMembers()
	c.peers.rotateAddresses()
	c.updateClock() // An idle realm of one node has no other occasion to notice a step.
	c.probeMembers()
}

func (c *Core) probeMembers() {
	c.nextProbe = c.now + probeInterval
	if c.recovery.isMember && c.raft == nil || c.bootstrap.isActive() || !c.isMembershipDurable() {
		c.nextProbe = c.now + probeInterval/5
	}
	for _, known := range c.peers.all {
		if known.member != nil {
			c.sendProbe(known)
		}
	}
	if !c.recovery.confirmed {
		c.probeConfiguredNonMembers()
	}
}

func (c *Core) sendProbe(receiver *peer) {
	c.sendControl(receiver, wire.Control{Probe: &wire.Probe{
		Nonce: c.recovery.nonce, SentAt: c.clock.monotonic, WallMicros: c.clock.wall.UnixMicro(),
		Address: c.findConfigured(c.config.Node).PeerAddress, MembershipIndex: c.state.Membership.Index,
	}})
}

func (c *Core) receiveProbe(sender *peer, header wire.Header, probe *wire.Probe) {
	c.peers.recordReportedAddress(sender, probe.Address)
	if c.hasRealm() && header.RealmID == c.state.RealmID {
		c.recordAnnouncedMembership(probe.MembershipIndex)
	}
	c.answerProbe(sender, probe)
	// The answer precedes this probe, so the exchange ends after one round.
	answerIsOutdated := sender.answer == nil || sender.answer.Nonce != probe.Nonce ||
		sender.answerHeader.RealmID != header.RealmID || c.hasClockStepped(sender, probe.WallMicros)
	if sender.member != nil && answerIsOutdated || sender.member == nil && probe.MembershipIndex > c.state.Membership.Index {
		c.sendProbe(sender)
	}
}

func (c *Core) answerProbe(prober *peer, probe *wire.Probe) {
	durable := c.writer.durableState
	answer := &wire.Answer{
		ProbeNonce: probe.Nonce, ProbeSentAt: probe.SentAt, Nonce: c.recovery.nonce, WallMicros: c.clock.wall.UnixMicro(),
		RegisteredEpoch: durable.Epochs.Get(prober.id), Witnessed: prober.witnessed, Term: c.term(),
		LastIndex: c.log.lastIndex(), LastTerm: c.log.termAt(c.log.lastIndex()), SyncLatency: c.writer.estimateSyncLatency(),
		Unreachable: c.peers.listUnreachableVoters(), DurableMembershipIndex: durable.Membership.Index, SuffixDamage: c.recovery.findSuffixDamage(),
		HasLeader: c.leader != raft.None, Formats: c.config.Formats, IsTaskStalled: c.isTaskStalled(),
		IsBelowReserve: c.config.IsBelowReserve(), IsUnregistered: c.recovery.phase != phaseRegistered, HasOnlyVoteFloor: c.recovery.hasOnlyVoteFloor(),
	}
	answer.Clock = c.BuildClockReport()
	answer.IsAdopted, answer.AdoptedNonces = c.recovery.isAdopted, c.recovery.adoptedNonces
	if p := &c.proposals; !p.isEmpty() && p.lastCommandTerm == c.term() && prober.id == c.leader {
		answer.Forwarded = wire.Forwarded{Sequence: p.lastCommandSequence, Bytes: p.admittedBytes}
	}
	if c.applier.install != nil {
		answer.InstallIndex = c.applier.install.Index
	}
	if c.state.Membership.Index > probe.MembershipIndex {
		answer.Membership = new(c.state.Membership)
	}
	if c.isEmpty() {
		answer.ConfiguredNames = c.listConfiguredRoles()
		if durable.Prepared != nil {
			answer.Prepared = durable.Prepared.RealmID
		}
	}
	prober.deferredProbe = nil
	if !c.writer.isStateDurable() {
		prober.deferredProbe = probe
	}
	c.sendControl(prober, wire.Control{Answer: answer})
}

// answerForeignProbe shows a node of another realm this realm's ID, and nothing that it could act on.
func (c *Core) answerForeignProbe(sender *peer, message wire.Message) {
	if message.Control != nil && message.Control.Probe != nil {
		c.sendControl(sender, wire.Control{})
	}
}

func (c *Core) answerDeferredProbes() {
	for _, prober := range c.peers.all {
		if prober.deferredProbe != nil {
			c.answerProbe(prober, prober.deferredProbe)
		}
	}
}

func (c *Core) receiveAnswer(sender *peer, header wire.Header, answer *wire.Answer) {
	if answer.ProbeNonce != c.recovery.nonce {
		return
	}
	isRecorded := c.peers.recordAnswer(sender, header, answer)
	if !isRecorded {
		return
	}
	c.sampleClock(sender, answer)
	switch {
	case !c.hasRealm() && answer.Membership != nil:
		c.peers.addMembers(*answer.Membership)
	case c.hasRealm() && header.RealmID == c.state.RealmID:
		c.offerSnapshotIfStalled(sender)
		c.recovery.learnAdoption(answer)
		if answer.Witnessed.After(c.writer.version) {
			c.markRolledBack(sender)
		}
		if answer.Membership != nil {
			c.learnMembership(*answer.Membership)
		}
		c.finishMembershipChanges()
	}
	c.advanceRecovery()
	c.advanceBootstrap(false)
}
