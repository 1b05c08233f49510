package core

import (
	"slices"

	"github.com/kolvana/realmlog/internal/consensus/wire"
)

// probePeers sends the periodic probes, which carry recovery, clock samples and health.
func (c *Core) probePeers() {
	if c.now < c.nextProbe {
		return
	}
	c.peers = slices.DeleteFunc(c.peers, func(known *peer) bool {
		return known.member == nil && c.now-known.lastMessage > nonMemberTimeout
	})
	c.probeMembers()
}

func (c *Core) probeMembers() {
	c.nextProbe = c.now + probeInterval
	if c.recovery.isMember && c.raft == nil || c.founding.isActive() || !c.isMembershipDurable() {
		c.nextProbe = c.now + probeInterval/5
	}
	for _, known := range c.peers {
		if known.member != nil {
			c.sendProbe(known)
		}
	}
}

func (c *Core) sendProbe(receiver *peer) {
	c.sendControl(receiver, wire.Control{Probe: &wire.Probe{
		Nonce: c.recovery.nonce, SentAt: c.clock.monotonic, WallMicros: c.clock.wall.UnixMicro(),
		Address: c.findConfigured(c.config.Node).PeerAddress, MembershipIndex: c.state.Membership.Index,
	}})
}

// forgetAnswers discards all answers, including those that are still in transit.
func (c *Core) forgetAnswers() {
	c.recovery.answersSince = c.clock.monotonic
	for _, known := range c.peers {
		known.answer = nil
	}
}

func (c *Core) receiveProbe(sender *peer, header wire.Header, probe *wire.Probe) {
	if probe.Address != sender.reportedAddress {
		sender.reportedAddress = probe.Address
		c.resolveAddress(sender)
	}
	c.answerProbe(sender, probe)
	// The answer precedes this probe, so the exchange ends after one round.
	answerIsOutdated := sender.answer == nil || sender.answer.Nonce != probe.Nonce ||
		sender.answerHeader.RealmID != header.RealmID || c.hasClockStepped(sender, probe.WallMicros)
	if sender.member != nil && answerIsOutdated {
		c.sendProbe(sender)
	}
}

func (c *Core) answerProbe(prober *peer, probe *wire.Probe) {
	durable := c.writer.durableState
	answer := &wire.Answer{
		ProbeNonce: probe.Nonce, ProbeSentAt: probe.SentAt, Nonce: c.recovery.nonce, WallMicros: c.clock.wall.UnixMicro(),
		RegisteredEpoch: durable.Epochs.Get(prober.id), Witnessed: prober.witnessed, Term: c.term(),
		LastIndex: c.log.lastIndex(), LastTerm: c.log.termAt(c.log.lastIndex()), SyncLatency: c.estimateSyncLatency(),
		Unreachable: c.listUnreachableVoters(), DurableMembershipIndex: durable.Membership.Index,
	}
	if c.applier.install != nil {
		answer.InstallIndex = c.applier.install.Index
	}
	if c.state.Membership.Index > probe.MembershipIndex {
		answer.Membership = new(c.state.Membership)
	}
	if c.isEmpty() {
		answer.ConfiguredNames = c.buildConfiguredMembership().Voters()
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
	for _, prober := range c.peers {
		if prober.deferredProbe != nil {
			c.answerProbe(prober, prober.deferredProbe)
		}
	}
}

func (c *Core) receiveAnswer(sender *peer, header wire.Header, answer *wire.Answer) {
	if answer.ProbeNonce != c.recovery.nonce || answer.ProbeSentAt < c.recovery.answersSince ||
		sender.answer != nil && answer.ProbeSentAt < sender.answer.ProbeSentAt {
		return
	}
	if !c.isReachable(sender.name) || answer.LastIndex != sender.answer.LastIndex || answer.Nonce != sender.answer.Nonce {
		sender.lastLogChange = c.now
	}
	sender.answer, sender.answerHeader, sender.lastAnswer = answer, header, c.now
	sender.flags, sender.refused = header.Flags, false
	if !header.Flags.Has(wire.FlagImpaired) {
		sender.lastPresent = c.now
	}
	c.sampleClock(sender, answer)
	switch {
	case !c.hasRealm() && answer.Membership != nil:
		c.addMembers(*answer.Membership)
	case c.hasRealm() && header.RealmID == c.state.RealmID:
		if answer.Witnessed.After(c.writer.version) {
			c.markRolledBack(sender)
		}
		if answer.Membership != nil {
			c.learnMembership(*answer.Membership)
		}
		c.finishMembershipChanges()
	}
	c.advanceRecovery()
	c.advanceFounding(false)
}
