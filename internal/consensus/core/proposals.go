package core

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/codec"
	"github.com/kolvana/realmlog/internal/consensus/wire"
	"github.com/kolvana/realmlog/internal/histogram"
)

// proposals tracks this node's proposals from admission until they are applied.
//
// A batch is sent once, with the boot nonce and a rising sequence number, to the
// leader of one term, which appends a node's batches in order and at most once.
// So when the node applies an entry of a later term, or a later batch of its
// own, an earlier batch that it has not seen can never commit. It then goes back
// to the queue, and a leader change is invisible to the proposer. When nothing
// follows a batch, a barrier (an empty batch) forces that decision.
type proposals struct {
	// waiting batches can never commit unless they are sent, so they may be refused.
	waiting      []*batch
	waitingBytes int
	// inFlight batches may commit. They are ordered by sequence.
	inFlight                     []*batch
	admittedCount, admittedBytes int
	admission                    admission

	lastSequence uint64
	lastSentTerm uint64
	lastSentAt   time.Duration
	// lastBatchCount is the capacity to allocate for the next batch.
	lastBatchCount  int
	buffer          []byte
	latency         movingAverage
	leaderLatencies histogram.Latencies
}

type batch struct {
	proposals         []Proposal
	byteCount         int
	arrivedAt, sentAt time.Duration
	sequence, term    uint64
}

// Propose admits or refuses each proposal. If it returns false, the step has
// produced no output and Flush may be skipped.
func (c *Core) Propose(proposals ...Proposal) (needsFlush bool) {
	p, refusal := &c.proposals, c.checkWritable()
	p.resetIfIdle(c.now)
	for index, proposal := range proposals {
		size := len(proposal.Command())
		if refusal == nil {
			refusal = c.CheckAdmission()
		}
		switch {
		case refusal != nil:
			c.output.Failures = append(c.output.Failures, Failure{Proposals: slices.Clone(proposals[index:]), Err: new(*refusal)})
			return true
		case size > MaxCommandBytes:
			err := api.Errorf(api.CodeTooLarge, "the command has %d bytes; the limit is %d", size, MaxCommandBytes)
			c.output.Failures = append(c.output.Failures, Failure{Proposals: []Proposal{proposal}, Err: err})
		default:
			c.enqueueProposal(proposal, size)
		}
	}
	if c.isLeader() {
		return len(c.output.Failures) > 0 || c.canAppendEntry()
	}
	return len(c.output.Failures) > 0 || c.canForward()
}

// checkWritable returns the refusal that a proposal gets now, or nil.
func (c *Core) checkWritable() *api.Error {
	if c.writer.diskFull {
		return api.Errorf(api.CodeDiskFull, "the disk of node %s is full; free space on it", c.config.Node)
	}
	if leader := c.findPeerByID(c.leader); leader != nil && leader.flags.Has(wire.FlagDiskFull) {
		return api.Errorf(api.CodeDiskFull, "the disk of the leader %s is full; free space on it", leader.name)
	}
	isFull := func(known *peer) bool { return known != nil && known.flags.Has(wire.FlagDiskFull) }
	if slices.ContainsFunc(c.peers, isFull) && !c.state.Membership.HasMajority(func(name string) bool { return !isFull(c.findPeer(name)) }) {
		return api.Errorf(api.CodeDiskFull, "no majority of the realm's nodes has disk space; free space on them")
	}
	return c.checkAvailable()
}

func (c *Core) enqueueProposal(proposal Proposal, size int) {
	p := &c.proposals
	if count := len(p.waiting); count == 0 || p.waiting[count-1].byteCount >= fullBatchBytes || c.now-p.waiting[count-1].arrivedAt > retryInterval {
		p.waiting = append(p.waiting, &batch{arrivedAt: c.now, proposals: make([]Proposal, 0, p.lastBatchCount)})
	}
	last := p.waiting[len(p.waiting)-1]
	size += binary.MaxVarintLen32
	last.proposals, last.byteCount = append(last.proposals, proposal), last.byteCount+size
	p.waitingBytes, p.admittedBytes, p.admittedCount = p.waitingBytes+size, p.admittedBytes+size, p.admittedCount+1
}

// hasBatch reports whether appendBatch has proposals or a barrier to send.
func (c *Core) hasBatch() bool {
	p := &c.proposals
	needsBarrier := (len(p.inFlight) > 0 || !c.recovery.confirmed) && c.applier.install == nil && c.log.lastIndex() > 0
	return len(p.waiting) > 0 && c.canServe() || needsBarrier && (p.lastSentTerm != c.term() || c.now-p.lastSentAt >= retryInterval)
}

// appendBatch encodes the next batch and marks it as in flight.
func (c *Core) appendBatch(buffer []byte) []byte {
	p := &c.proposals
	p.lastSequence, p.lastSentTerm, p.lastSentAt = p.lastSequence+1, c.term(), c.now
	header := wire.Batch{Proposer: c.recovery.nonce, Sequence: p.lastSequence}
	if len(p.waiting) == 0 || !c.canServe() {
		return wire.AppendBatchHeader(buffer, header)
	}
	next := p.waiting[0]
	next.sequence, next.term, next.sentAt = p.lastSequence, c.term(), c.now
	p.waiting, p.waitingBytes = slices.Delete(p.waiting, 0, 1), p.waitingBytes-next.byteCount
	p.inFlight, p.lastBatchCount = append(p.inFlight, next), len(next.proposals)

	header.CommandCount = len(next.proposals)
	buffer = wire.AppendBatchHeader(slices.Grow(buffer, next.byteCount+3*binary.MaxVarintLen64), header)
	for _, proposal := range next.proposals {
		buffer = codec.AppendBytes(buffer, proposal.Command())
	}
	return buffer
}

// canForward spaces a follower's batches by a fraction of the commit latency, so
// that they are few but rarely miss the leader's next entry. It needs no timer:
// the batch in flight causes a step.
func (c *Core) canForward() bool {
	p := &c.proposals
	return len(p.inFlight) == 0 || p.waitingBytes >= fullBatchBytes ||
		len(p.inFlight) < maxPartialBatchCount && c.now-p.lastSentAt >= p.latency.value/4
}

func (c *Core) sendProposals() {
	if c.isLeader() {
		c.appendGroups()
		return
	}
	for c.leader != raft.None && c.hasBatch() && c.canForward() {
		leader := c.findPeerByID(c.leader)
		if leader == nil {
			return
		}
		c.sendMessage(leader, wire.Message{Header: c.newHeader(), Forward: &wire.Forward{Term: c.term(), Batch: c.appendBatch(nil)}})
	}
}

// claimProposals returns Entry.Proposals for a committed payload.
func (c *Core) claimProposals(payload wire.Payload) (claimed []Proposal) {
	p, offset := &c.proposals, 0
	if c.isLeader() {
		p.leaderLatencies.Record(c.Now().Sub(payload.Time))
	}
	for _, committed := range payload.Batches {
		offset += committed.CommandCount
		if committed.Proposer != c.recovery.nonce {
			continue
		}
		c.applier.confirmsNonce = committed.Proposer
		c.requeueLost(func(sent *batch) bool { return sent.sequence < committed.Sequence })
		if len(p.inFlight) == 0 || p.inFlight[0].sequence != committed.Sequence {
			continue
		}
		own := p.inFlight[0]
		p.inFlight = slices.Delete(p.inFlight, 0, 1)
		p.release(own)
		p.recordCommit(own, c.now)
		p.latency.add(c.now-own.sentAt, c.now)
		if len(own.proposals) == len(payload.Commands) {
			claimed = own.proposals
			continue
		}
		if claimed == nil {
			claimed = make([]Proposal, len(payload.Commands))
		}
		copy(claimed[offset-committed.CommandCount:], own.proposals)
	}
	return claimed
}

// requeueLost moves the leading in-flight batches for which isLost holds back to the queue.
func (c *Core) requeueLost(isLost func(*batch) bool) {
	p := &c.proposals
	for position := 0; len(p.inFlight) > 0 && isLost(p.inFlight[0]); {
		lost := p.inFlight[0]
		p.inFlight = slices.Delete(p.inFlight, 0, 1)
		if c.now-lost.arrivedAt >= queueTimeout {
			c.failBatch(lost, api.Errorf(api.CodeUnavailable, "no leader accepted the append within %v", queueTimeout))
			continue
		}
		p.waiting, p.waitingBytes = slices.Insert(p.waiting, position, lost), p.waitingBytes+lost.byteCount
		position++
	}
}

func (p *proposals) release(resolved *batch) {
	p.admittedCount, p.admittedBytes = p.admittedCount-len(resolved.proposals), p.admittedBytes-resolved.byteCount
}

func (c *Core) failBatch(failed *batch, err *api.Error) {
	c.proposals.release(failed)
	c.output.Failures = append(c.output.Failures, Failure{Proposals: failed.proposals, Err: err})
}

func (c *Core) failOldestWaiting(refusal *api.Error) {
	p := &c.proposals
	p.waitingBytes -= p.waiting[0].byteCount
	c.failBatch(p.waiting[0], refusal)
	p.waiting = slices.Delete(p.waiting, 0, 1)
}

func (c *Core) failWaiting(refusal *api.Error) {
	for len(c.proposals.waiting) > 0 {
		c.failOldestWaiting(refusal)
	}
}

func (c *Core) abandonOldestInFlight(reason string) {
	p := &c.proposals
	c.failBatch(p.inFlight[0], api.Errorf(api.CodeOutcomeUnknown, "node %s does not know whether the append committed: %s; retry with the same event IDs", c.config.Node, reason))
	p.inFlight = slices.Delete(p.inFlight, 0, 1)
}

func (c *Core) abandonInFlight(reason string) {
	for len(c.proposals.inFlight) > 0 {
		c.abandonOldestInFlight(reason)
	}
}

func (c *Core) expireProposals() {
	p := &c.proposals
	if p.admittedCount == 0 {
		return
	}
	if refusal := c.checkWritable(); refusal != nil {
		c.failWaiting(refusal)
	}
	if c.checkAvailable() != nil {
		c.abandonInFlight(c.describeUnavailability())
	}
	for len(p.waiting) > 0 && c.now-p.waiting[0].arrivedAt >= queueTimeout {
		c.failOldestWaiting(api.Errorf(api.CodeUnavailable, "the realm did not commit earlier appends within %v", queueTimeout))
	}
	for len(p.inFlight) > 0 && c.now-p.inFlight[0].sentAt >= requestTimeout {
		c.abandonOldestInFlight("it was not applied within " + requestTimeout.String())
	}
}
