package core

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kolvana/realmlog/internal/consensus/wire"
)

func (c *Core) offerSnapshot(follower *peer, term uint64) {
	c.sendControl(follower, wire.Control{Snapshot: &wire.Snapshot{Term: term, Checkpoint: c.log.checkpoint, BaseIndex: c.log.baseIndex}})
	// The answer names the snapshot being installed, after which compactLog keeps the entries.
	follower.offeredIndex = c.log.checkpoint.Index
	c.sendProbe(follower)
}

// receiveSnapshot handles the leader's offer of its checkpoint.
//
// The state machine installs the snapshot before Raft learns of it. Meanwhile the
// node keeps its old log and can vote and acknowledge, which the election of the
// nodes that it fetches from may depend on. A later offer does not interrupt the
// install: each round has less to fetch, until the leader's log covers the rest.
func (c *Core) receiveSnapshot(leader *peer, snapshot *wire.Snapshot) {
	if snapshot.IsOptional {
		c.replaceStalledTask(snapshot)
		return
	}
	a, offered := &c.applier, &snapshot.Checkpoint
	c.matchCommitted(leader.id, snapshot.Term, offered)
	if a.hasDiverged || snapshot.Term != c.term() || offered.Index <= c.log.hardState.Commit {
		return
	}
	switch {
	case a.install != nil && (offered.Index >= a.install.Index || offered.Manifest == nil):
	case a.install == nil && snapshot.BaseIndex > 0 && c.log.hardState.Commit >= snapshot.BaseIndex:
		// The acknowledgement of the last install may still wait for the disk. Another install would delay it again.
		commit := c.log.hardState.Commit
		c.matchCommitted(leader.id, snapshot.Term, &wire.Checkpoint{Index: commit, Term: c.log.termAt(commit)})
	case offered.Manifest == nil:
		c.finishInstall(*offered)
	default:
		// An offer below the running install comes from a new leader, whose peers may not have applied the higher one.
		c.config.Logger.Info("installing a snapshot", "index", offered.Index, "applied_index", a.appliedIndex)
		a.install, c.output.CancelInstall = offered, a.running == TaskInstall
	}
}

// matchCommitted acknowledges and commits the last entry of checkpoint if the log has it.
func (c *Core) matchCommitted(leader, term uint64, checkpoint *wire.Checkpoint) {
	c.receiveFromLeader(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: &leader, To: &c.id, Term: &term,
		Index: &checkpoint.Index, LogTerm: &checkpoint.Term, Commit: &checkpoint.Index,
	})
	c.drainRaft()
}

// AbortInstall tells the Core that the running TaskInstall has ended without success. Another one follows.
func (c *Core) AbortInstall() { c.applier.running = TaskNone }

func (c *Core) finishInstall(installed wire.Checkpoint) {
	a := &c.applier
	a.install, c.recovery.machineLost, a.appliedIndex = nil, false, installed.Index
	c.proposals.abandonInFlight("a snapshot replaced the entries")
	c.proposals.lastSentTerm = 0 // The snapshot may also have replaced the barrier of this boot.
	c.drainRaft()
	leader, wasRunning := c.leader, c.raft != nil
	if installed.Index > c.log.hardState.Commit {
		c.stopRaft()
		c.skipToCheckpoint(installed)
	}
	c.persistCheckpoint(installed)
	if installed.Manifest != nil {
		a.checkpointPhase, a.checkpoint = checkpointWriting, installed
	}
	if wasRunning && c.raft == nil {
		c.startRaft()
		if leader != raft.None && leader != c.id {
			c.matchCommitted(leader, c.term(), &installed)
		}
	}
}

// skipToCheckpoint commits up to checkpoint. Later entries stay if they follow it, since they may have been acknowledged.
func (c *Core) skipToCheckpoint(checkpoint wire.Checkpoint) {
	if c.log.termAt(checkpoint.Index) == checkpoint.Term {
		c.log.hardState.Commit = checkpoint.Index
		c.scanCommitted()
		return
	}
	c.keepOverwritten(c.log.hardState.Commit + 1)
	c.log.reset(checkpoint)
	c.writer.pending, c.writer.pendingBytes = wire.Record{ResetsLog: true, Dropped: c.writer.pending.Dropped}, 0
	c.learnMembership(checkpoint.Membership)
}
