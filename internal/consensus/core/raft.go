package core

import (
	"fmt"
	"io"
	"log"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kolvana/realmlog/internal/base/memory"
	"github.com/kolvana/realmlog/internal/consensus/wire"
)

// raftLogger discards the library's log, which names nodes by hash. Its panics keep their text.
var raftLogger = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// startRaft creates a RawNode from the memory log, as a follower without a leader.
func (c *Core) startRaft() {
	c.stopRaft()
	node, err := raft.NewRawNode(&raft.Config{
		ID: c.id,
		// Only a leader is ticked, so ElectionTick is the period of its quorum check.
		ElectionTick:              int(3 * electionTimeout / (2 * heartbeatInterval)),
		HeartbeatTick:             1,
		Storage:                   &c.log,
		Applied:                   c.log.scannedIndex,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             2 * fullBatchBytes,
		MaxCommittedSizePerReady:  math.MaxUint64,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          uint64(c.config.Memory[memory.UncommittedEntries]),
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger,
	})
	if err != nil {
		c.failNode(fmt.Errorf("start Raft: %w", err))
		return
	}
	c.raft = node
	c.scheduleCampaign(raft.None)
}

func (c *Core) stopRaft() {
	c.drainRaft()
	c.raft = nil
	c.setRole(raft.StateFollower, raft.None)
}

func (c *Core) setRole(role raft.StateType, leader uint64) {
	previous := c.role
	c.role, c.leader = role, leader
	if role != previous {
		c.leadership = leadership{lastCommit: c.now, lastConnected: c.now, startedAt: c.now}
		c.restartElectionTimer(previous)
	}
}

// stepRaft ignores the error, which means that the sender is not a member.
func (c *Core) stepRaft(message *raftpb.Message) { _ = c.raft.Step(message) }

// drainRaft moves all pending output of Raft to the memory log, the writer and the outbox.
func (c *Core) drainRaft() {
	for c.raft != nil && c.raft.HasReady() {
		ready := c.raft.Ready()
		c.appendEntries(ready.Entries)
		if !raft.IsEmptyHardState(ready.HardState) {
			c.setHardState(wire.HardState{Term: ready.GetTerm(), Vote: ready.GetVote(), Commit: ready.GetCommit()})
		}
		if ready.SoftState != nil {
			c.setRole(ready.RaftState, ready.Lead)
		}
		c.scanCommitted()
		c.receiveReadStates(ready.ReadStates)
		for _, message := range ready.Messages {
			switch message.GetType() {
			case raftpb.MsgStorageAppend, raftpb.MsgStorageApply:
				for _, response := range message.GetResponses() {
					c.routeResponse(response)
				}
			default:
				c.sendRaft(message)
			}
		}
	}
}

// routeResponse handles a message that Raft requires to be delivered after its storage work.
//
// A storage response only tells Raft that raft.Storage has the entries, or that their
// membership changes are in effect, so it is delivered at once. Raft's safety depends
// on the votes and acknowledgements, also those to this node, which wait for the WAL.
func (c *Core) routeResponse(response *raftpb.Message) {
	held := wire.Message{Header: c.newHeader(), Raft: response}
	switch response.GetType() {
	case raftpb.MsgStorageAppendResp, raftpb.MsgStorageApplyResp:
		c.stepRaft(response)
	case raftpb.MsgPreVoteResp:
		// A PreVote promises nothing, so it need not wait for the disk.
		c.releaseResponse(held)
	default:
		if response.GetType() == raftpb.MsgVoteResp && !response.GetReject() {
			c.postponeCampaign()
		}
		c.holdUntilDurable(held)
	}
}

// releaseResponse delivers a vote or an acknowledgement whose state is durable.
func (c *Core) releaseResponse(response wire.Message) {
	switch {
	case c.raft == nil:
	case response.Raft.GetTo() != c.id:
		if receiver := c.peers.findByID(response.Raft.GetTo()); receiver != nil && !c.isRepeatedAcknowledgement(receiver, response.Raft) {
			response.Version = c.writer.durableVersion
			c.sendMessage(receiver, response)
		}
	case response.Raft.GetType() == raftpb.MsgAppResp:
		c.stepRaft(response.Raft)
	default:
		c.receiveVote(c.config.Node, response.Header, response.Raft)
	}
}

// isRepeatedAcknowledgement suppresses the reply to a message that only advanced the commit index.
func (c *Core) isRepeatedAcknowledgement(receiver *peer, message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgAppResp && !message.GetReject() &&
		receiver.lastAcknowledgement.isRepeated(message, c.now, heartbeatInterval/2)
}

func (c *Core) sendRaft(message *raftpb.Message) {
	switch receiver := c.peers.findByID(message.GetTo()); {
	case receiver == nil:
	case message.GetType() == raftpb.MsgSnap:
		c.offerSnapshot(receiver, message.GetTerm())
	case message.GetType() == raftpb.MsgApp:
		c.sendAppend(receiver, message)
	default:
		c.sendMessage(receiver, wire.Message{Header: c.newHeader(), Raft: message})
	}
}

func (c *Core) receiveRaft(sender *peer, header wire.Header, message *raftpb.Message) {
	message.From, message.To = &sender.id, &c.id
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		c.receiveVoteRequest(sender, message)
	case raftpb.MsgVoteResp, raftpb.MsgPreVoteResp:
		c.receiveVote(sender.name, header, message)
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		c.receiveFromLeader(message)
	case raftpb.MsgHeartbeatResp:
		sender.lastHeartbeatResponse = c.now
		c.stepRaft(message)
	case raftpb.MsgTimeoutNow:
		if c.canCampaign() {
			c.stepRaft(message)
		}
	case raftpb.MsgReadIndex:
		// A sole voter would answer before it has committed in its term. The sender retries.
		if c.isLeader() && c.log.hasCommitInTerm() {
			c.markWaiting(sender)
			c.stepRaft(message)
		}
	default:
		c.stepRaft(message)
	}
	c.drainRaft()
}

func (c *Core) receiveFromLeader(message *raftpb.Message) {
	if message.GetTerm() >= c.term() {
		c.recordLeaderContact()
		c.detectDivergence(message)
	}
	switch {
	case c.applier.hasDiverged:
		return
	case message.GetType() == raftpb.MsgApp && len(message.GetEntries()) > 0 && c.isBacklogged():
		return
	case message.GetType() == raftpb.MsgHeartbeat && message.GetCommit() > c.log.lastIndex():
		// The epoch filter excludes this within the fault bound. Raft would panic.
		message.Commit = nil
	}
	c.stepRaft(message)
}

// isBacklogged reports whether the log must stop growing until the disk or the state machine catches up.
func (c *Core) isBacklogged() bool {
	commit, maxBacklogBytes := c.log.hardState.Commit, c.config.Memory[memory.RaftBacklog]
	return c.writer.pendingBytes > maxBacklogBytes || c.log.countBytes(c.applier.appliedIndex, commit) > maxBacklogBytes ||
		c.log.countBytes(c.log.checkpoint.Index, commit) > c.computeMaxCommittedBytes()
}

// computeMaxCommittedBytes returns the bound of the committed entries in memory.
func (c *Core) computeMaxCommittedBytes() int64 {
	return memory.RaftCheckpointsPerLog*c.config.CheckpointBytes + c.config.Memory[memory.RaftBacklog]
}
