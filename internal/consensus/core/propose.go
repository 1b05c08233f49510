package core

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/memory"
	"github.com/kolvana/realmlog/internal/consensus/wire"
	"github.com/kolvana/realmlog/internal/event"
)

// Propose admits or refuses each proposal. If it returns false, the step has
// produced no output and Flush may be skipped.
func (c *Core) Propose(proposals ...Proposal) (needsFlush bool) {
	if refusal := c.checkWritable(); refusal != nil {
		c.proposals.fail(slices.Clone(proposals), refusal)
		return true
	}
	c.proposals.admit(proposals)
	if c.isLeader() {
		return c.proposals.hasFailures() || c.canAppendEntry()
	}
	return c.proposals.hasFailures() || c.proposals.canForward()
}

// CheckAdmission returns the refusal for overload that a proposal with priority would get now, or nil. The caller must not modify it.
func (c *Core) CheckAdmission(priority event.Priority) *api.Error {
	return c.proposals.checkAdmission(priority)
}

// checkWritable returns the refusal that a proposal gets now, or nil.
func (c *Core) checkWritable() *api.Error {
	if c.writer.diskFull {
		return api.Errorf(api.CodeDiskFull, "the disk of node %s is full; free space on it", c.config.Node)
	}
	if leader := c.peers.findByID(c.leader); leader != nil && leader.flags.Has(wire.FlagDiskFull) {
		return api.Errorf(api.CodeDiskFull, "the disk of the leader %s is full; free space on it", leader.name)
	}
	isFull := func(known *peer) bool { return known != nil && known.flags.Has(wire.FlagDiskFull) }
	if slices.ContainsFunc(c.peers.all, isFull) && !c.state.Membership.HasMajority(func(name string) bool { return !isFull(c.peers.find(name)) }) {
		return api.Errorf(api.CodeDiskFull, "no majority of the realm's nodes has disk space; free space on them")
	}
	if c.isApplyStalled() {
		return c.newUnavailableError()
	}
	return c.checkAvailable()
}

func (c *Core) describeProposer() proposer {
	return proposer{
		nonce: c.recovery.nonce, term: c.term(), isConfirmed: c.recovery.confirmed,
		canSendCommands: c.canServe() && !c.awaitsLinkedClock() && (c.isLeader() || c.hasForwardCapacity()),
		canSendBarrier:  c.applier.install == nil && c.log.lastIndex() > 0,
	}
}

// hasForwardCapacity keeps the batches of a follower to its part of the leader's queue, which drops any excess.
func (c *Core) hasForwardCapacity() bool {
	const usualFollowerCount = 4
	p := &c.proposals
	return len(p.waiting) == 0 || p.admittedBytes == p.waitingBytes ||
		int64(p.admittedBytes-p.waitingBytes+p.waiting[0].byteCount) <= c.config.Memory[memory.ForwardedBatches]/usualFollowerCount
}

func (c *Core) hasBatch() bool { return c.proposals.hasBatch(c.describeProposer()) }

func (c *Core) sendProposals() {
	if c.isLeader() {
		c.appendGroups()
		return
	}
	for c.leader != raft.None && c.hasBatch() && c.proposals.canForward() {
		leader := c.peers.findByID(c.leader)
		if leader == nil {
			return
		}
		c.sendMessage(leader, wire.Message{Header: c.newHeader(), Forward: &wire.Forward{Term: c.term(), Batch: c.proposals.appendBatch(nil, c.describeProposer())}})
	}
}

// claimProposals returns Entry.Proposals for a committed payload.
func (c *Core) claimProposals(payload wire.Payload) []Proposal {
	if c.isLeader() {
		c.status.leaderLatencies.Record(c.Now().Sub(payload.Time))
	}
	claimed, hasOwnBatch := c.proposals.claim(payload, c.recovery.nonce)
	if hasOwnBatch {
		c.applier.confirmsNonce = c.recovery.nonce
	}
	return claimed
}

func (c *Core) expireProposals() {
	if c.proposals.isEmpty() {
		return
	}
	if refusal := c.checkWritable(); refusal != nil {
		c.proposals.failWaiting(refusal)
	}
	if c.checkAvailable() != nil {
		c.proposals.abandonInFlight(c.describeUnavailability())
	}
	c.proposals.expire()
}
