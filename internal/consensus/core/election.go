package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kolvana/realmlog/internal/consensus/wire"
)

// campaignWriteCount is the count of consecutive writes that a campaign waits for.
const campaignWriteCount = 3

// election replaces Raft's election timer, which cannot be seeded, and withholds
// votes from Raft until their senders form a sufficient set.
//
// At the deadline a follower first forgets its leader, which lets it grant
// PreVotes. The voters then campaign one after another in membership order, so a
// split vote is rare although the timeout itself is not randomized.
type election struct {
	deadline time.Duration
	// voteDeadline is the time until which the candidate that has this node's vote may wait for
	// slower disks. Until then the node grants no other PreVote, which would end that term.
	voteDeadline time.Duration
	// schedulingDelay is a decaying maximum of how late this node's own timer
	// fired. On an overloaded host the leader is as late, so it extends the timeout.
	schedulingDelay time.Duration
	// suspectedTerm is the last term whose leader this node has forgotten.
	suspectedTerm uint64
	// skippedIDs are the voters for whose campaign this node does not wait.
	skippedIDs []uint64
	// failureCount is the count of campaigns since a leader was last known.
	failureCount int
	// abstainUntil is the time before which this node does not campaign.
	abstainUntil time.Duration
	// partitionTransferCount is the count of transfers by checkPartialPartition since this node last reached all voters.
	partitionTransferCount int
	// votes are the grants and abstentions of the current campaign phase.
	votes []vote
}

type vote struct {
	voter   string
	header  wire.Header
	message *raftpb.Message
}

func (c *Core) canCampaign() bool {
	member, found := c.log.membership.Find(c.config.Node)
	return found && !member.Learner && !c.isObsoleteSoleVoter() && c.recovery.canVoteFor(c.log.lastEntry()) && c.now >= c.election.abstainUntil
}

// recordSchedulingDelay lets one late timer at most double the estimate, so that
// a single pause of the process is not taken for an overloaded host.
func (e *election) recordSchedulingDelay(delay time.Duration) {
	limit := min(max(2*e.schedulingDelay, heartbeatInterval/2), electionTimeout)
	e.schedulingDelay = max(e.schedulingDelay, min(delay, limit))
}

// recordLeaderContact restarts the election timeout. Scheduling delays within half a heartbeat interval are normal.
func (c *Core) recordLeaderContact() {
	extension := c.computeTickInterval() - heartbeatInterval + 4*max(0, c.election.schedulingDelay-heartbeatInterval/2)
	c.election.deadline, c.election.voteDeadline = c.now+electionTimeout+extension, 0
}

func (c *Core) runElectionTimer() {
	e := &c.election
	if c.now < e.deadline {
		return
	}
	e.deadline = c.now + electionTimeout
	switch {
	case c.raft == nil || c.isLeader():
	case c.leader != raft.None:
		c.suspectLeader(c.leader)
	case !c.canCampaign() || c.writer.measureWriteAge() > heartbeatInterval:
		// On a stalled disk the node's own vote would not become durable.
		e.deadline = c.now + heartbeatInterval + c.drawDuration(heartbeatInterval)
	default:
		e.failureCount++
		retryDelay := min(time.Duration(e.failureCount)*heartbeatInterval, electionTimeout)
		e.deadline, e.votes = c.now+retryDelay+c.drawDuration(retryDelay), nil
		_ = c.raft.Campaign() // It returns nil also when it declines.
		c.drainRaft()
	}
}

// suspectLeader starts an election if suspect is the leader of this follower.
func (c *Core) suspectLeader(suspect uint64) {
	if c.leader == suspect {
		_ = c.raft.ForgetLeader() // It cannot fail with ReadOnlySafe.
		c.drainRaft()
		c.election.suspectedTerm = c.term()
		c.scheduleCampaign(suspect)
	}
}

// scheduleCampaign sets the deadline by this node's rank among the voters other than suspect.
func (c *Core) scheduleCampaign(suspect uint64) {
	e := &c.election
	e.skippedIDs, e.failureCount = []uint64{suspect}, 0
	e.deadline = c.now + c.drawCampaignDelay()
}

// advanceCampaign stops waiting for the campaign of the voter skippedID. It applies only
// to the first round after the loss of a leader, before any candidate has raised the term.
func (c *Core) advanceCampaign(skippedID uint64) {
	e := &c.election
	isFirstRound := c.leader == raft.None && e.suspectedTerm == c.term() && e.failureCount <= 1
	if isFirstRound && !slices.Contains(e.skippedIDs, skippedID) {
		e.skippedIDs = append(e.skippedIDs, skippedID)
		e.deadline = min(e.deadline, c.now+c.drawCampaignDelay())
	}
}

func (c *Core) drawCampaignDelay() time.Duration {
	rank := 0
	for _, name := range c.log.membership.Voters() {
		if name == c.config.Node {
			break
		}
		if !slices.Contains(c.election.skippedIDs, wire.NodeID(name)) && c.peers.isReachable(name) {
			rank++
		}
	}
	if slices.ContainsFunc(c.peers.all, c.peers.reachesMissingVoter) || c.isTaskStalled() || c.config.IsBelowReserve() {
		// The nodes that reach both sides of a partial partition, and would keep leadership, campaign first.
		rank += len(c.log.membership.Members)
	}
	// Even the first candidate waits, so that the others have forgotten the leader too.
	slot := electionTimeout / 25
	return slot/3 + time.Duration(rank)*slot + c.drawDuration(slot/4)
}

// postponeCampaign gives a candidate the time that the voters' disks need.
func (c *Core) postponeCampaign() {
	latencies := []time.Duration{c.writer.estimateSyncLatency()}
	maxPresentLatency := latencies[0]
	for _, name := range c.log.membership.Voters() {
		if voter := c.peers.find(name); voter != nil && c.peers.isReachable(name) && canPersistVote(voter.flags) {
			latencies = append(latencies, voter.answer.SyncLatency)
			if !c.recovery.isAbsent(name) {
				maxPresentLatency = max(maxPresentLatency, voter.answer.SyncLatency)
			}
		}
	}
	slices.Sort(latencies)
	// After each failure the campaign waits for one more voter, as it may need all of them.
	latency := latencies[min(len(c.log.membership.Members)/2+max(0, c.election.failureCount-1), len(latencies)-1)]
	if !c.log.membership.HasMajority(c.isHealthy) {
		// Without a confirmed majority, a sufficient set includes the slowest voter that is not absent.
		latency = max(latency, maxPresentLatency)
	}
	c.election.voteDeadline = c.now + campaignWriteCount*min(latency, c.config.GracePeriod)
	c.election.deadline = c.election.voteDeadline + electionTimeout/2 + c.drawDuration(electionTimeout/2)
}

func canPersistVote(flags wire.Flags) bool {
	return !flags.Has(wire.FlagDiskFull) && !flags.Has(wire.FlagDiskStalled)
}

// awaitsOtherCandidate reports whether this node has voted for a node other than candidate, which may still win.
func (c *Core) awaitsOtherCandidate(candidate *peer) bool {
	chosen := c.peers.findByID(c.log.hardState.Vote)
	return c.now < c.election.voteDeadline && chosen != nil && chosen != candidate &&
		c.peers.isReachable(chosen.name) && !chosen.flags.Has(wire.FlagImpaired)
}

func (c *Core) restartElectionTimer(previous raft.StateType) {
	c.election.votes = nil
	if previous == raft.StateLeader {
		c.election.deadline, c.election.failureCount = c.now+electionTimeout, 0
	}
}

// receiveVoteRequest makes a node abstain if the candidate may lack entries that it has lost. The rejection carries wire.FlagDamaged.
func (c *Core) receiveVoteRequest(candidate *peer, request *raftpb.Message) {
	if request.GetType() == raftpb.MsgPreVote && (c.awaitsOtherCandidate(candidate) || !canPersistVote(c.computeFlags())) {
		return
	}
	candidateLast := wire.EntryID{Term: request.GetLogTerm(), Index: request.GetIndex()}
	if request.GetType() == raftpb.MsgPreVote && candidate.restartCount > 1 && c.recovery.isInRestartLoop(candidate) && c.canCampaign() && !candidateLast.After(c.log.lastEntry()) {
		// Each of its boots would campaign first, and end before a slow peer has voted.
		return
	}
	if request.GetType() == raftpb.MsgPreVote && request.GetIndex() < c.log.lastIndex() && request.GetLogTerm() <= c.log.termAt(c.log.lastIndex()) {
		// The candidate's log is behind, so it cannot win. It may have ignored an earlier PreVote of this node, while it still had a leader.
		c.advanceCampaign(candidate.id)
	}
	if c.recovery.canVoteFor(candidateLast) {
		c.stepRaft(request)
		return
	}
	c.sendAbstention(candidate, request)
}

// answerUnregistered lets a candidate that would get this node's vote proceed without it. Otherwise a
// node that restarts more often than it can register would block every election that needs all present voters.
func (c *Core) answerUnregistered(candidate *peer, request *raftpb.Message) {
	isVoteRequest := request.GetType() == raftpb.MsgVote || request.GetType() == raftpb.MsgPreVote
	if isVoteRequest && request.GetTerm() > c.term() && !c.log.lastEntry().After(wire.EntryID{Term: request.GetLogTerm(), Index: request.GetIndex()}) {
		c.sendAbstention(candidate, request)
	}
}

func (c *Core) sendAbstention(candidate *peer, request *raftpb.Message) {
	responseType := raftpb.MsgVoteResp
	if request.GetType() == raftpb.MsgPreVote {
		responseType = raftpb.MsgPreVoteResp
	}
	abstention := wire.Message{Header: c.newHeader(), Raft: &raftpb.Message{Type: &responseType, Term: request.Term, Reject: new(true)}}
	abstention.Flags |= wire.FlagDamaged
	c.sendMessage(candidate, abstention)
}

func (c *Core) receiveVote(voter string, header wire.Header, response *raftpb.Message) {
	if response.GetReject() && !header.Flags.Has(wire.FlagDamaged) {
		c.stepRaft(response)
		return
	}
	isCurrentVote := c.role == raft.StateCandidate && response.GetType() == raftpb.MsgVoteResp && response.GetTerm() == c.term()
	isCurrentPreVote := c.role == raft.StatePreCandidate && response.GetType() == raftpb.MsgPreVoteResp && response.GetTerm() == c.term()+1
	if !isCurrentVote && !isCurrentPreVote {
		return
	}
	e := &c.election
	e.votes = slices.DeleteFunc(e.votes, func(earlier vote) bool {
		return earlier.voter == voter || !c.recovery.isCurrentEpoch(wire.NodeID(earlier.voter), earlier.header)
	})
	e.votes = append(e.votes, vote{voter: voter, header: header, message: response})
	if !c.hasWonVotes() {
		return
	}
	for _, counted := range e.votes {
		if !counted.header.Flags.Has(wire.FlagDamaged) {
			c.stepRaft(counted.message)
		}
	}
	e.votes = nil
}

func (c *Core) hasWonVotes() bool {
	findFlags := func(name string) (wire.Flags, bool) {
		for _, received := range c.election.votes {
			if received.voter == name {
				return received.header.Flags, true
			}
		}
		return 0, false
	}
	hasGranted := func(name string) bool {
		flags, found := findFlags(name)
		return found && !flags.Has(wire.FlagDamaged)
	}
	return hasGranted(c.config.Node) && c.log.membership.HasMajority(hasGranted) && c.recovery.isSufficient(c.log.membership, findFlags)
}
