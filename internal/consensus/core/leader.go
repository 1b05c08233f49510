package core

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// A leader transfers its role after it has spent stallTimeout in consecutive
	// writes slower than slowSyncLatency, to a peer that is fasterPeerFactor times as fast.
	slowSyncLatency  = 100 * time.Millisecond
	stallTimeout     = 2 * time.Second
	fasterPeerFactor = 4
	// A disk that writes saturatedBytes within stallTimeout is not stalled. The same load would saturate a successor.
	saturatedBytes = 32 << 20
)

// leadership is the state of a leader. It is cleared at every change of role.
type leadership struct {
	// forwarded holds the encoded batches of followers that wait for the next entry.
	forwarded      [][]byte
	forwardedBytes int
	entryBuffer    []byte
	transferring   bool
	// nextEntryTime is the end of the Config.CommitInterval of the last entry.
	nextEntryTime time.Duration
	// lastCommit is the last time at which the commit index advanced or had nothing to wait for.
	lastCommit time.Duration
	// lastConnected is the last time at which no follower reached a voter that this node did not.
	lastConnected time.Duration
	// startedAt is the time of the election.
	startedAt time.Duration
	// stallDuration is the time spent in slow writes or backlogged since the last fast write.
	stallDuration time.Duration
	// stallWrittenBytes counts the entries whose write began in that time.
	stallWrittenBytes int64
	// changeIndex is the index of the last membership change proposed in this term.
	changeIndex uint64
}

func (c *Core) tickLeader() {
	c.raft.Tick()
	c.visitFollowers(func(follower *peer, progress tracker.Progress) {
		// An offer is small and idempotent, so it is repeated until the follower acknowledges an index.
		if progress.State == tracker.StateSnapshot {
			c.raft.ReportSnapshot(follower.id, raft.SnapshotFailure)
		}
	})
	c.drainRaft()
	if !c.isLeader() {
		return
	}
	c.leadership.transferring = c.leadership.transferring && c.raft.BasicStatus().LeadTransferee != raft.None
	c.raiseFormat()
	c.checkLeaderDisk()
	c.checkPartialPartition()
	c.checkForwarding()
	c.checkDelivery()
}

func (c *Core) visitFollowers(visit func(*peer, tracker.Progress)) {
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if follower := c.peers.findByID(id); follower != nil {
			visit(follower, progress)
		}
	})
}

func (c *Core) checkLeaderDisk() {
	l, backlogged := &c.leadership, c.isBacklogged() || c.applier.install != nil || c.isTaskStalled()
	latency := max(c.writer.latency.lastSample, c.writer.measureWriteAge())
	switch {
	case latency < slowSyncLatency && !backlogged, l.stallWrittenBytes >= saturatedBytes:
		l.stallDuration, l.stallWrittenBytes = 0, 0
	case c.writer.inFlight != nil || backlogged:
		l.stallDuration += heartbeatInterval
	}
	if l.stallDuration < stallTimeout && !c.writer.diskFull {
		return
	}
	c.startTransfer("the leader's disk or state machine is stalled", func(follower *peer, progress tracker.Progress) bool {
		hasFasterDisk := progress.Match > c.writer.durableIndex && follower.answer.SyncLatency*fasterPeerFactor < latency
		return hasFasterDisk || (backlogged || c.writer.diskFull) && progress.Match == c.log.lastIndex()
	})
}

// TransferLeadership starts to hand leadership to the most current healthy
// voter. It returns false if this node is not the leader or has no such peer.
func (c *Core) TransferLeadership() bool {
	return c.isLeader() && !c.stopped && c.startTransfer("requested", func(*peer, tracker.Progress) bool { return true })
}

func (c *Core) startTransfer(reason string, isEligible func(*peer, tracker.Progress) bool) bool {
	if c.leadership.transferring {
		return true
	}
	var target *peer
	var targetMatch uint64
	c.visitFollowers(func(follower *peer, progress tracker.Progress) {
		isActive := progress.State == tracker.StateReplicate && c.now-follower.lastMessage < electionTimeout/2
		if isActive && !progress.IsLearner && progress.Match > targetMatch && c.canLead(follower.name) && isEligible(follower, progress) {
			target, targetMatch = follower, progress.Match
		}
	})
	if target != nil {
		c.config.Logger.Info("transferring leadership", "to", target.name, "reason", reason)
		c.leadership.transferring, c.leadership.stallDuration = true, 0
		c.raft.TransferLeader(target.id)
	}
	return target != nil
}
