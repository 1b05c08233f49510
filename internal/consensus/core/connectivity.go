package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/tracker"

	"github.com/kolvana/realmlog/internal/consensus/wire"
)

const (
	// deliveryTimeout is how long a leader tries to deliver an entry to a majority.
	deliveryTimeout = 3 * time.Second
	// minDeliveryBytesPerSecond extends deliveryTimeout for a large entry.
	minDeliveryBytesPerSecond = 512 << 10
	// abstentionPeriod is how long a leader that could not deliver leaves elections to others.
	abstentionPeriod = 15 * time.Second
	// stalledSyncLatency is the latency from which a disk may be the cause of a late commit.
	stalledSyncLatency = probeInterval / 2
	// partialPartitionTimeout is how long a leader keeps its role while only a follower reaches
	// some voter. It doubles with each such transfer, at most maxTimeoutDoublingCount times.
	partialPartitionTimeout = 10 * time.Second
	maxTimeoutDoublingCount = 8
)

// checkDelivery ends the term of a leader whose heartbeats reach a majority but
// whose entries do not. Stalled disks are a reason only if another leader could
// use a voter that this one does not reach or cannot deliver to.
func (c *Core) checkDelivery() {
	commit := c.log.hardState.Commit
	if commit == c.log.lastIndex() {
		c.leadership.lastCommit = c.now
		return
	}
	// Only an entry of this term can advance the commit index.
	needed := commit + 1
	for c.log.termAt(needed) != c.term() {
		needed++
	}
	transferTime := time.Duration(c.log.countBytes(commit, needed)/minDeliveryBytesPerSecond) * time.Second
	if c.now-c.leadership.lastCommit < deliveryTimeout+transferTime {
		return
	}
	undelivered := c.listUndeliveredVoters(needed)
	hasAlternative := len(undelivered) > 0 || slices.ContainsFunc(c.peers.all, c.peers.reachesMissingVoter)
	isReceiving := func(name string) bool {
		return c.peers.isReachable(name) && !slices.Contains(undelivered, name) && (!hasAlternative || !c.isStalled(name))
	}
	if c.log.membership.HasMajority(c.peers.isReachable) && !c.log.membership.HasMajority(isReceiving) {
		c.config.Logger.Warn("stepping down: a majority answers heartbeats but does not take entries; check the network and its MTU", "index", needed)
		c.election.abstainUntil = c.now + abstentionPeriod
		c.startRaft()
	}
}

// listUndeliveredVoters returns the reachable voters that are not stalled, have not acknowledged index and receive no entries.
func (c *Core) listUndeliveredVoters(index uint64) (names []string) {
	c.visitFollowers(func(follower *peer, progress tracker.Progress) {
		isWaiting := !progress.IsLearner && progress.Match < index && c.now-follower.lastLogChange >= deliveryTimeout
		if isWaiting && c.peers.isReachable(follower.name) && !c.isStalled(follower.name) {
			names = append(names, follower.name)
		}
	})
	return names
}

// checkForwarding transfers leadership if the batches of so many voters do not arrive that the others are no majority.
// Such a leader may have no entry to deliver, so checkDelivery does not notice it.
func (c *Core) checkForwarding() {
	var failingNames []string
	for _, follower := range c.peers.all {
		if !c.isBatchMissing(follower) {
			follower.lastForwardProgress = c.now
			continue
		}
		transferTime := time.Duration(follower.answer.Forwarded.Bytes/minDeliveryBytesPerSecond) * time.Second
		if c.now-max(follower.lastForwardProgress, c.leadership.startedAt) >= deliveryTimeout+transferTime {
			failingNames = append(failingNames, follower.name)
		}
	}
	isForwarding := func(name string) bool { return c.peers.isReachable(name) && !slices.Contains(failingNames, name) }
	if len(failingNames) == 0 || c.leadership.transferring || c.log.membership.HasMajority(isForwarding) {
		return
	}
	isEligible := func(_ *peer, progress tracker.Progress) bool { return progress.Match == c.log.lastIndex() }
	if c.startTransfer("the appends of the followers do not arrive; check the network and its MTU", isEligible) {
		c.election.abstainUntil = c.now + abstentionPeriod
	}
}

// isBatchMissing reports whether follower is a voter that has sent a batch with commands after the last one that has arrived.
func (c *Core) isBatchMissing(follower *peer) bool {
	if follower.member == nil || follower.member.Learner || !c.peers.isReachable(follower.name) {
		return false
	}
	answer, received := follower.answer, follower.lastCommandBatch
	return answer.Term == c.term() && answer.Forwarded.Sequence > 0 && (received.Proposer != answer.Nonce || received.Sequence < answer.Forwarded.Sequence)
}

// isStalled reports whether the disk or the state machine of the reachable node called name delays its acknowledgements.
func (c *Core) isStalled(name string) bool {
	if known := c.peers.find(name); known != nil {
		return known.answer.InstallIndex != 0 || known.flags.Has(wire.FlagBacklogged) || known.answer.SyncLatency > stalledSyncLatency
	}
	return c.writer.estimateSyncLatency() > stalledSyncLatency
}

// checkPartialPartition transfers leadership to a follower that reaches a voter which
// this node does not, and no fewer voters in total. Although entries commit without that
// voter, it cannot confirm its boot, serve the last copy of a mirror or report free disk space.
func (c *Core) checkPartialPartition() {
	l, e := &c.leadership, &c.election
	if !slices.ContainsFunc(c.peers.all, c.peers.reachesMissingVoter) {
		l.lastConnected = c.now
	}
	if l.transferring || c.now-l.lastConnected < partialPartitionTimeout<<e.partitionTransferCount {
		return
	}
	for maxUnreachableCount := range len(c.peers.listUnreachableVoters()) + 1 {
		if c.startTransfer("a follower reaches a voter that the leader does not", func(follower *peer, _ tracker.Progress) bool {
			return c.peers.reachesMissingVoter(follower) && len(follower.answer.Unreachable) <= maxUnreachableCount && !c.isStalled(follower.name)
		}) {
			l.lastConnected, e.partitionTransferCount = c.now, min(e.partitionTransferCount+1, maxTimeoutDoublingCount)
			return
		}
	}
}

// resetPartitionBackoff restores partialPartitionTimeout once this node reaches all voters.
func (c *Core) resetPartitionBackoff() {
	if c.election.partitionTransferCount > 0 && c.state.Membership.HasAll(c.peers.isReachable) {
		c.election.partitionTransferCount = 0
	}
}
