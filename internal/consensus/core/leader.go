package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kolvana/realmlog/internal/consensus/wire"
)

const (
	// A leader transfers its role after it has spent stallTimeout in consecutive
	// writes slower than slowSyncLatency, to a peer that is fasterPeerFactor times as fast.
	slowSyncLatency  = 100 * time.Millisecond
	stallTimeout     = 2 * time.Second
	fasterPeerFactor = 4
	// deliveryTimeout is how long a leader tries to deliver an entry to a majority.
	deliveryTimeout = 3 * time.Second
	// minDeliveryBytesPerSecond extends deliveryTimeout for a large entry.
	minDeliveryBytesPerSecond = 512 << 10
	// abstentionPeriod is how long a leader that could not deliver leaves elections to others.
	abstentionPeriod = 15 * time.Second
)

// leadership is the state of a leader. It is cleared at every change of role.
type leadership struct {
	// forwarded holds the encoded batches of followers that wait for the next entry.
	forwarded      [][]byte
	forwardedBytes int
	transferring   bool
	// lastCommit is the last time at which the commit index advanced or had nothing to wait for.
	lastCommit time.Duration
	// stallDuration is the time spent in slow writes or backlogged since the last fast write.
	stallDuration time.Duration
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
	c.checkLeaderDisk()
	c.checkDelivery()
}

func (c *Core) visitFollowers(visit func(*peer, tracker.Progress)) {
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if follower := c.findPeerByID(id); follower != nil {
			visit(follower, progress)
		}
	})
}

func (c *Core) checkLeaderDisk() {
	l, backlogged := &c.leadership, c.isBacklogged() || c.applier.install != nil
	latency := max(c.writer.latency.lastSample, c.measureWriteAge())
	switch {
	case latency < slowSyncLatency && !backlogged:
		l.stallDuration = 0
	case c.writer.inFlight != nil || backlogged:
		l.stallDuration += c.config.HeartbeatInterval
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
		isActive := progress.State == tracker.StateReplicate && c.now-follower.lastMessage < c.config.ElectionTimeout/2
		if isActive && !progress.IsLearner && progress.Match > targetMatch && c.isHealthy(follower.name) && isEligible(follower, progress) {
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

// checkDelivery ends the term of a leader whose heartbeats reach a majority but
// whose entries do not. Followers report what they have received, so slow disks
// count only if another leader could use voters that this one cannot reach.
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
	hasAlternative := c.isPartiallyPartitioned()
	isReceiving := func(name string) bool {
		follower := c.findPeer(name)
		if follower == nil || !c.isReachable(name) {
			return name == c.config.Node
		}
		answer := follower.answer
		if answer.InstallIndex != 0 || follower.flags.Has(wire.FlagBacklogged) || answer.SyncLatency > probeInterval/2 {
			return !hasAlternative
		}
		return answer.LastTerm == c.term() && answer.LastIndex >= needed || c.now-follower.lastLogChange < deliveryTimeout
	}
	if c.log.membership.HasMajority(c.isReachable) && !c.log.membership.HasMajority(isReceiving) {
		c.config.Logger.Warn("stepping down: a majority answers heartbeats but does not take entries; check the network and its MTU", "index", needed)
		c.election.abstainUntil = c.now + abstentionPeriod
		c.startRaft()
	}
}

// isPartiallyPartitioned reports whether a peer reaches a voter that this node has not reached for a while.
func (c *Core) isPartiallyPartitioned() bool {
	for _, name := range c.listUnreachableVoters() {
		isBridge := func(other *peer) bool {
			return c.isReachable(other.name) && other.answerHeader.RealmID == c.state.RealmID && !slices.Contains(other.answer.Unreachable, name)
		}
		// The delay gives the peers time to notice a voter that is simply down.
		if c.now-c.findPeer(name).lastAnswer > 2*contactTimeout && slices.ContainsFunc(c.peers, isBridge) {
			return true
		}
	}
	return false
}
