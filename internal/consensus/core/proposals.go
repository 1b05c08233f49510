package core

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/consensus/wire"
	"github.com/kolvana/realmlog/internal/event"
)

// proposalQueue tracks this node's proposals from admission until they are applied.
//
// A batch is sent once, with the boot nonce and a rising sequence number, to the
// leader of one term, which appends a node's batches in order and at most once.
// So when the node applies an entry of a later term, or a later batch of its
// own, an earlier batch that it has not seen can never commit. It then goes back
// to the queue, and a leader change is invisible to the proposer. When nothing
// follows a batch, a barrier (an empty batch) forces that decision.
type proposalQueue struct {
	*environment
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
	// lastCommandSequence and lastCommandTerm are those of the last batch that was no barrier.
	lastCommandSequence, lastCommandTerm uint64
	// lastBatchCount is the capacity to allocate for the next batch.
	lastBatchCount int
	latency        movingAverage
	// failures becomes Output.Failures.
	failures []Failure
}

type batch struct {
	proposals []Proposal
	byteCount int
	// overtakingBytes is the part of byteCount that control commands have added ahead of later batches.
	overtakingBytes   int
	arrivedAt, sentAt time.Duration
	sequence, term    uint64
}

// proposer is the state of the node that decides which batches it may send.
type proposer struct {
	nonce, term                                  uint64
	isConfirmed, canSendCommands, canSendBarrier bool
}

func (p *proposalQueue) isEmpty() bool { return p.admittedCount == 0 }

// admit enqueues or refuses each proposal.
func (p *proposalQueue) admit(proposals []Proposal) {
	p.resetIfIdle()
	var refused []Proposal
	for _, proposal := range proposals {
		size, priority := len(proposal.Command()), readPriority(proposal)
		switch {
		case p.checkAdmission(priority) != nil:
			refused = append(refused, proposal)
		case size > MaxCommandBytes:
			err := api.Errorf(api.CodeTooLarge, "the command has %d bytes; the limit is %d", size, MaxCommandBytes)
			p.fail([]Proposal{proposal}, err)
		default:
			p.enqueue(proposal, size, priority)
		}
	}
	if len(refused) > 0 {
		p.fail(refused, new(*errOverloaded))
	}
}

// selectBatch returns the last waiting batch or a new one, or for a small control command the first.
func (p *proposalQueue) selectBatch(size int, priority event.Priority) *batch {
	count := len(p.waiting)
	if priority == event.PriorityControl && count > 0 && p.waiting[0].overtakingBytes+size <= fullBatchBytes/2 {
		p.waiting[0].overtakingBytes += size
		return p.waiting[0]
	}
	if count == 0 || p.waiting[count-1].byteCount >= fullBatchBytes || p.now-p.waiting[count-1].arrivedAt > retryInterval {
		p.waiting = append(p.waiting, &batch{arrivedAt: p.now, proposals: make([]Proposal, 0, p.lastBatchCount)})
	}
	return p.waiting[len(p.waiting)-1]
}

func (p *proposalQueue) enqueue(proposal Proposal, size int, priority event.Priority) {
	size += binary.MaxVarintLen32
	selected := p.selectBatch(size, priority)
	selected.proposals, selected.byteCount = append(selected.proposals, proposal), selected.byteCount+size
	p.waitingBytes, p.admittedBytes, p.admittedCount = p.waitingBytes+size, p.admittedBytes+size, p.admittedCount+1
}

// hasBatch reports whether appendBatch has proposals or a barrier to send.
func (p *proposalQueue) hasBatch(sender proposer) bool {
	needsBarrier := (len(p.inFlight) > 0 || !sender.isConfirmed) && sender.canSendBarrier
	return len(p.waiting) > 0 && sender.canSendCommands && !p.isStalled() || needsBarrier && (p.lastSentTerm != sender.term || p.now-p.lastSentAt >= retryInterval)
}

// appendBatch encodes the next batch and marks it as in flight.
func (p *proposalQueue) appendBatch(buffer []byte, sender proposer) []byte {
	p.lastSequence, p.lastSentTerm, p.lastSentAt = p.lastSequence+1, sender.term, p.now
	header := wire.Batch{Proposer: sender.nonce, Sequence: p.lastSequence}
	p.dropAbandoned()
	if len(p.waiting) == 0 || !sender.canSendCommands {
		return wire.AppendBatchHeader(buffer, header)
	}
	next := p.waiting[0]
	next.sequence, next.term, next.sentAt = p.lastSequence, sender.term, p.now
	p.waiting, p.waitingBytes = slices.Delete(p.waiting, 0, 1), p.waitingBytes-next.byteCount
	p.lastCommandSequence, p.lastCommandTerm = next.sequence, next.term
	p.inFlight, p.lastBatchCount = append(p.inFlight, next), len(next.proposals)

	header.CommandCount = len(next.proposals)
	buffer = wire.AppendBatchHeader(slices.Grow(buffer, next.byteCount+3*binary.MaxVarintLen64), header)
	for _, proposal := range next.proposals {
		buffer = bincodec.AppendBytes(buffer, proposal.Command())
	}
	return buffer
}

// canForward spaces a follower's batches by a fraction of the commit latency, so
// that they are few but rarely miss the leader's next entry. It needs no timer:
// the batch in flight causes a step.
func (p *proposalQueue) canForward() bool {
	interval := p.latency.value / 4
	if len(p.inFlight) >= maxPartialBatchCount {
		// They may all be lost, which only a later batch reveals.
		interval = retryInterval
	}
	return len(p.inFlight) == 0 || p.waitingBytes >= fullBatchBytes || p.now-p.lastSentAt >= interval
}

// claim removes the batches that the boot nonce has in a committed payload, and returns them as Entry.Proposals.
func (p *proposalQueue) claim(payload wire.Payload, nonce uint64) (claimed []Proposal, hasOwnBatch bool) {
	offset := 0
	for _, committed := range payload.Batches {
		offset += committed.CommandCount
		if committed.Proposer != nonce {
			continue
		}
		hasOwnBatch = true
		p.requeueLost(func(sent *batch) bool { return sent.sequence < committed.Sequence })
		if len(p.inFlight) == 0 || p.inFlight[0].sequence != committed.Sequence {
			continue
		}
		own := p.inFlight[0]
		p.inFlight = slices.Delete(p.inFlight, 0, 1)
		p.release(own)
		p.recordCommit(own)
		p.latency.add(p.now-own.sentAt, p.now)
		if len(own.proposals) == len(payload.Commands) {
			claimed = own.proposals
			continue
		}
		if claimed == nil {
			claimed = make([]Proposal, len(payload.Commands))
		}
		copy(claimed[offset-committed.CommandCount:], own.proposals)
	}
	return claimed, hasOwnBatch
}

// requeueLost moves the leading in-flight batches for which isLost holds back to the queue.
func (p *proposalQueue) requeueLost(isLost func(*batch) bool) {
	for position := 0; len(p.inFlight) > 0 && isLost(p.inFlight[0]); {
		lost := p.inFlight[0]
		p.inFlight = slices.Delete(p.inFlight, 0, 1)
		if p.now-lost.arrivedAt >= queueTimeout {
			p.failBatch(lost, api.Errorf(api.CodeUnavailable, "no leader accepted the append within %v", queueTimeout))
			continue
		}
		p.waiting, p.waitingBytes = slices.Insert(p.waiting, position, lost), p.waitingBytes+lost.byteCount
		position++
	}
}

func (p *proposalQueue) release(resolved *batch) {
	p.admittedCount, p.admittedBytes = p.admittedCount-len(resolved.proposals), p.admittedBytes-resolved.byteCount
}

func (p *proposalQueue) failBatch(failed *batch, err *api.Error) {
	p.release(failed)
	p.fail(failed.proposals, err)
}

func (p *proposalQueue) failOldestWaiting(refusal *api.Error) {
	p.waitingBytes -= p.waiting[0].byteCount
	p.failBatch(p.waiting[0], refusal)
	p.waiting = slices.Delete(p.waiting, 0, 1)
}

func (p *proposalQueue) failWaiting(refusal *api.Error) {
	for len(p.waiting) > 0 {
		p.failOldestWaiting(refusal)
	}
}

func (p *proposalQueue) abandonOldestInFlight(reason string) {
	p.failBatch(p.inFlight[0], api.Errorf(api.CodeOutcomeUnknown, "node %s does not know whether the append committed: %s; retry with the same event IDs", p.config.Node, reason))
	p.inFlight = slices.Delete(p.inFlight, 0, 1)
}

func (p *proposalQueue) abandonInFlight(reason string) {
	for len(p.inFlight) > 0 {
		p.abandonOldestInFlight(reason)
	}
}

// expire fails the batches that have exceeded queueTimeout or requestTimeout.
func (p *proposalQueue) expire() {
	for len(p.waiting) > 0 && p.now-p.waiting[0].arrivedAt >= queueTimeout {
		p.failOldestWaiting(api.Errorf(api.CodeUnavailable, "the realm did not commit earlier appends within %v", queueTimeout))
	}
	for len(p.inFlight) > 0 && p.now-p.inFlight[0].sentAt >= requestTimeout {
		p.abandonOldestInFlight("it was not applied within " + requestTimeout.String())
	}
}

func (p *proposalQueue) fail(proposals []Proposal, err *api.Error) {
	p.failures = append(p.failures, Failure{Proposals: proposals, Err: err})
}

func (p *proposalQueue) hasFailures() bool { return len(p.failures) > 0 }

func (p *proposalQueue) takeFailures() []Failure {
	failures := p.failures
	p.failures = nil
	return failures
}
