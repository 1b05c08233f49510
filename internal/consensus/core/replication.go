package core

import (
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kolvana/realmlog/internal/base/memory"
	"github.com/kolvana/realmlog/internal/consensus/wire"
)

const (
	// commitNoticeDelay is how long a new commit index waits for an entry to carry
	// it to a follower that has no request of its own in progress.
	commitNoticeDelay = 4 * time.Millisecond
	// placeholderID is a Raft ID that wire.NodeID never returns.
	placeholderID = 1
)

// replicationState is the part of a peer that removes redundant Raft messages and duplicate batches.
type replicationState struct {
	lastAppend, lastAcknowledgement sentMessage
	// deferredCommit is an append without entries that is due at deferredUntil.
	deferredCommit wire.Message
	deferredUntil  time.Duration
	// waitingUntil is the time up to which the peer is presumed to wait for commits.
	waitingUntil time.Duration
	// offeredIndex is the index of the last snapshot offered to the peer.
	offeredIndex uint64
	// lastBatch is the last batch accepted from the peer.
	lastBatch wire.Batch
	// lastCommandBatch is the last batch with commands that has arrived from the peer, accepted or not.
	lastCommandBatch wire.Batch
	// lastForwardProgress is the last time at which such a batch arrived, or none was known to be missing.
	lastForwardProgress time.Duration
}

type sentMessage struct {
	term, index uint64
	sentAt      time.Duration
}

// isRepeated reports whether message has the term and index of one sent within interval, or else records it.
func (s *sentMessage) isRepeated(message *raftpb.Message, now, interval time.Duration) bool {
	if s.term == message.GetTerm() && s.index == message.GetIndex() && now-s.sentAt < interval {
		return true
	}
	*s = sentMessage{term: message.GetTerm(), index: message.GetIndex(), sentAt: now}
	return false
}

func (c *Core) markWaiting(follower *peer) { follower.waitingUntil = c.now + retryInterval }

func (c *Core) sendAppend(follower *peer, message *raftpb.Message) {
	stamped := wire.Message{Header: c.newHeader(), Raft: message}
	switch {
	case len(message.GetEntries()) == 0:
		if follower.deferredCommit.Raft == nil {
			follower.deferredUntil = c.now + commitNoticeDelay + c.config.CommitInterval
		}
		follower.deferredCommit = stamped
	case follower.lastAppend.isRepeated(message, c.now, heartbeatInterval/2):
		// Raft repeats a probe after every heartbeat response, and reads cause thousands of those per second.
	default:
		follower.deferredCommit.Raft = nil
		c.sendMessage(follower, stamped)
	}
}

// sendDeferredCommits sends those that are due and returns the time at which the next one is.
func (c *Core) sendDeferredCommits() time.Duration {
	deadline := time.Duration(math.MaxInt64)
	for _, follower := range c.peers.all {
		switch {
		case follower.deferredCommit.Raft == nil:
		case c.now >= follower.deferredUntil || c.now < follower.waitingUntil:
			c.sendMessage(follower, follower.deferredCommit)
			follower.deferredCommit.Raft = nil
		default:
			deadline = min(deadline, follower.deferredUntil)
		}
	}
	return deadline
}

// resetProgress makes the leader forget what a restarted follower has acknowledged.
//
// Raft never lowers Progress.Match, so the follower is removed from the local
// configuration and added again. A placeholder voter that acknowledges nothing
// keeps the quorum from shrinking in between. No entry is written.
func (c *Core) resetProgress(follower *peer) {
	member, found := c.log.membership.Find(follower.name)
	if !found {
		return
	}
	addType := raftpb.ConfChangeAddNode
	if member.Learner {
		addType = raftpb.ConfChangeAddLearnerNode
	}
	follower.lastAppend = sentMessage{}
	c.raft.ApplyConfChange(newConfChange(raftpb.ConfChangeAddNode, placeholderID))
	c.raft.ApplyConfChange(newConfChange(raftpb.ConfChangeRemoveNode, follower.id))
	c.raft.ApplyConfChange(newConfChange(addType, follower.id))
	c.raft.ApplyConfChange(newConfChange(raftpb.ConfChangeRemoveNode, placeholderID))
	c.drainRaft()
}

func newConfChange(changeType raftpb.ConfChangeType, id uint64) *raftpb.ConfChange {
	return &raftpb.ConfChange{Type: &changeType, NodeId: &id}
}

// receiveForward queues a follower's batch. It accepts each at most once and
// in order; the follower detects a dropped one when a later one commits.
func (c *Core) receiveForward(follower *peer, forward *wire.Forward) {
	l := &c.leadership
	if !c.isLeader() || forward.Term != c.term() {
		return
	}
	batch, err := wire.DecodeBatch(forward.Batch)
	if err != nil || batch.Proposer == follower.lastBatch.Proposer && batch.Sequence <= follower.lastBatch.Sequence {
		return
	}
	if batch.CommandCount > 0 {
		follower.lastCommandBatch, follower.lastForwardProgress = batch, c.now
	}
	if int64(l.forwardedBytes) > c.config.Memory[memory.ForwardedBatches] {
		return
	}
	if batch.CommandCount > 0 && c.awaitsLinkedClock() {
		return
	}
	follower.lastBatch = batch
	c.markWaiting(follower)
	l.forwarded, l.forwardedBytes = append(l.forwarded, forward.Batch), l.forwardedBytes+len(forward.Batch)
}

// canAppendEntry is the group commit rule: an entry holds whatever arrived while
// the previous one was being committed, and only a large one does not wait.
func (c *Core) canAppendEntry() bool {
	isLarge := c.proposals.waitingBytes+c.leadership.forwardedBytes >= pipelinedBytes
	uncommittedBytes := c.log.countBytes(c.log.hardState.Commit, c.log.lastIndex())
	isDue := uncommittedBytes == 0 && c.now >= c.leadership.nextEntryTime
	return (isDue || isLarge && uncommittedBytes < c.config.Memory[memory.UncommittedEntries]) && !c.leadership.transferring && !c.isBacklogged()
}

// findEntryDeadline returns the time at which the commit interval ends, if a batch waits for that.
func (c *Core) findEntryDeadline() time.Duration {
	if l := &c.leadership; l.nextEntryTime > c.now && (len(l.forwarded) > 0 || c.hasBatch()) {
		return l.nextEntryTime
	}
	return math.MaxInt64
}

// appendGroups turns the leader's own and the forwarded batches into entries.
func (c *Core) appendGroups() {
	l := &c.leadership
	for c.isLeader() && (len(l.forwarded) > 0 || c.hasBatch()) && c.canAppendEntry() {
		data := wire.AppendPayloadHeader(l.entryBuffer[:0], c.formatVersion(), c.Now())
		for len(l.forwarded) > 0 && len(data) < 2*fullBatchBytes {
			data = append(data, l.forwarded[0]...)
			l.forwardedBytes -= len(l.forwarded[0])
			l.forwarded[0], l.forwarded = nil, l.forwarded[1:]
		}
		for limit := len(data) + fullBatchBytes; c.hasBatch() && len(data) < limit; {
			data = c.proposals.appendBatch(data, c.describeProposer())
		}
		// Raft copies data. If it drops the entry, a barrier resolves the batches like lost ones.
		_ = c.raft.Propose(wire.SealPayload(data))
		l.nextEntryTime = c.now + c.config.CommitInterval
		if cap(data) <= 8*fullBatchBytes {
			l.entryBuffer = data
		}
		c.drainRaft()
	}
}
