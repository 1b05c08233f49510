package core

import (
	"errors"
	"time"

	"github.com/google/uuid"
	"go.etcd.io/raft/v3"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consensus/realmclock"
	"github.com/kolvana/realmlog/internal/consensus/wire"
)

// Core is the protocol state of one node in one boot.
type Core struct {
	environment
	nextTick time.Duration
	// timerDeadline is the monotonic time by which the last Flush asked for a step.
	timerDeadline time.Duration
	clock         clocks

	// state is written to the WAL; its slices, maps and pointers are replaced, never modified.
	state wire.State
	// durableMembership is the last one that a majority of its voters is known to have on disk. It starts as
	// the first one of this boot, which is on such a majority by the time that the node is confirmed.
	durableMembership wire.Membership
	log               memoryLog
	// raft is nil until this boot is registered.
	raft *raft.RawNode
	role raft.StateType
	// leader is the Raft ID of the current leader, or raft.None.
	leader    uint64
	nextProbe time.Duration

	peers      peerTable
	recovery   recovery
	election   election
	leadership leadership
	proposals  proposalQueue
	reads      reads
	writer     writer
	applier    applier
	requests   []*request
	bootstrap  *bootstrapAttempt
	status     statusCache

	// lastServing is the last time at which the node could serve, or made progress toward it.
	lastServing time.Duration
	stopped     bool
	output      Output
}

// Envelope is a message with its destination.
type Envelope struct {
	To      string
	Address string
	Message wire.Message
}

// Failure is a group of proposals on each of which the caller must call Fail(Err).
type Failure struct {
	Proposals []Proposal
	Err       error
}

// Output is the work that a step produced.
type Output struct {
	// Messages may be lost, delayed or reordered. The slice is valid until the next step.
	Messages []Envelope
	Failures []Failure
	// HasWrite and HasTask announce work for TakeWrite and TakeTask.
	HasWrite, HasTask bool
	// CancelInstall asks to end the running TaskInstall early.
	CancelInstall bool
	// StatusChanged reports a change of Status other than its indexes and latencies.
	StatusChanged bool
	// TimerDelay is the longest time until the next step.
	TimerDelay time.Duration
	// Err is fatal to the node.
	Err error
}

// New returns the Core of a node whose WAL folds to stored, and takes ownership
// of stored. The parameter machineLost means that the state machine could not
// be restored to stored.Checkpoint and is in its initial state.
func New(config Config, stored *wire.Record, machineLost bool) *Core {
	c := &Core{state: *stored.State, durableMembership: stored.State.Membership}
	c.environment = environment{config: config.withDefaults(), id: wire.NodeID(config.Node)}
	c.peers = peerTable{environment: &c.environment, state: &c.state}
	c.recovery = recovery{environment: &c.environment, peers: &c.peers, state: &c.state}
	c.proposals = proposalQueue{environment: &c.environment}
	if stored.Checkpoint != nil {
		c.log.reset(*stored.Checkpoint)
	}
	c.log.append(stored.Entries)
	c.log.hardState = stored.HardState
	c.writer = writer{
		environment: &c.environment,
		version:     stored.Version, durableVersion: stored.Version, durableState: stored.State,
		durableIndex: c.log.lastIndex(), writtenCommit: stored.HardState.Commit,
	}
	c.clock = clocks{realm: realmclock.New(c.config.ClockStepDelay), anchor: realmclock.Offset(c.log.findLastTime())}
	c.continueClock()
	c.startApplier(machineLost)
	c.restartRecovery()
	c.updatePeers()
	c.scanCommitted()
	return c
}

// Advance begins a step. The parameter monotonic is the time since New.
func (c *Core) Advance(monotonic time.Duration, wall time.Time) {
	c.now += min(monotonic-c.clock.monotonic, c.computeTickInterval()+heartbeatInterval)
	c.clock.monotonic, c.clock.wall = monotonic, wall
	if monotonic > c.timerDeadline {
		c.election.recordSchedulingDelay(monotonic - c.timerDeadline)
		c.timerDeadline = monotonic
	}
}

// Flush ends a step.
func (c *Core) Flush() Output {
	if c.stopped {
		output := Output{Failures: c.proposals.takeFailures(), TimerDelay: time.Hour}
		c.output = Output{}
		return output
	}
	c.drainRaft()
	if c.canServe() {
		c.lastServing = c.now
	}
	if c.now >= c.nextTick {
		c.tick()
	}
	c.runElectionTimer()
	c.sendProposals()
	c.sendReads()
	c.drainRaft()
	deadline := c.nextTick
	if c.leader != raft.None && !c.isLeader() {
		// Heartbeats run a follower's ticks, so its timer fires only if they stop.
		deadline = c.now + 3*c.computeTickInterval()/2
	}
	deadline = min(deadline, c.election.deadline, c.sendDeferredCommits(), c.findEntryDeadline())
	c.timerDeadline = c.clock.monotonic + deadline - c.now

	if c.output.Err == nil {
		c.assertInvariants()
	}
	output := c.output
	output.Failures = c.proposals.takeFailures()
	output.HasWrite, output.HasTask = c.writer.hasWork(), c.selectTask() != TaskNone
	output.StatusChanged, output.TimerDelay = c.refreshStatus(), deadline-c.now
	c.output = Output{Messages: output.Messages[:0]}
	return output
}

// computeTickInterval halves the heartbeat rate of an idle realm, whose CPU time is all wake-ups.
func (c *Core) computeTickInterval() time.Duration {
	if c.canServe() && c.writer.inFlight == nil && c.log.hardState.Commit == c.log.lastIndex() && c.now-c.writer.lastAppend > idleDelay {
		return 2 * heartbeatInterval
	}
	return heartbeatInterval
}

func (c *Core) tick() {
	c.nextTick = c.now + c.computeTickInterval()
	c.probePeers()
	c.advanceRecovery()
	c.advanceBootstrap(true)
	c.commitLearnedMembership()
	c.persistCommitIfIdle()
	if c.isLeader() {
		c.tickLeader()
	}
	c.resetPartitionBackoff()
	c.retryRequests()
	c.drainRaft()
	c.expireProposals()
	c.expireReads()
	c.compactLog()
	c.decayLatencies()
	c.election.schedulingDelay -= c.election.schedulingDelay / 32
}

// Receive handles a message from the node called from.
func (c *Core) Receive(from string, message wire.Message) {
	sender := c.peers.admit(from)
	if c.stopped || sender == nil {
		return
	}
	sender.lastMessage, sender.hasRealm = c.now, message.RealmID != uuid.Nil
	sender.hasQuorum = message.Flags.Has(wire.FlagConfirmed) && !message.Flags.Has(wire.FlagImpaired)
	if prepared := c.state.Prepared; prepared != nil && prepared.RealmID == message.RealmID {
		c.commitBootstrap()
	}
	sameRealm := c.hasRealm() && message.RealmID == c.state.RealmID
	c.peers.setForeign(sender, c.hasRealm() && !sameRealm && message.RealmID != uuid.Nil)
	if sender.foreign {
		c.answerForeignProbe(sender, message)
		return
	}
	if sameRealm {
		if !c.peers.isFromOtherProcess(sender, message) && !isAbstention(message) {
			sender.flags, sender.refused = message.Flags, false
		}
		c.observeHeader(sender, message.Header)
	}
	if message.Control != nil {
		c.receiveControl(sender, message.Header, message.Control)
	}
	if !sameRealm || !c.recovery.hasCurrentEpochs(sender, message.Header) {
		return
	}
	switch {
	case c.raft == nil:
		c.answerUnregistered(sender, message.Raft)
	case message.Raft != nil:
		c.receiveRaft(sender, message.Header, message.Raft)
	case message.Forward != nil:
		c.receiveForward(sender, message.Forward)
	case message.Control.Snapshot != nil:
		c.receiveSnapshot(sender, message.Control.Snapshot)
	}
}

// receiveControl handles the messages that need neither a realm nor a registered boot.
func (c *Core) receiveControl(sender *peer, header wire.Header, control *wire.Control) {
	switch {
	case control.Probe != nil:
		c.receiveProbe(sender, header, control.Probe)
	case control.Answer != nil:
		c.receiveAnswer(sender, header, control.Answer)
	case control.Prepare != nil:
		c.receivePrepare(control.Prepare)
	case control.Request != nil:
		c.serveRequest(sender.name, *control.Request)
	case control.Response != nil:
		c.receiveResponse(*control.Response)
	}
}

// ReportUnreachable tells the Core that the node called name refused a
// connection. It is a hint that shortens a failover, and harmless if wrong.
func (c *Core) ReportUnreachable(name string) {
	if unreachable := c.peers.find(name); unreachable != nil && c.raft != nil {
		if c.peers.isReachable(name) && c.role == raft.StateFollower {
			c.advanceCampaign(unreachable.id)
		}
		unreachable.refused = true
		c.raft.ReportUnreachable(unreachable.id)
		c.suspectLeader(unreachable.id)
	}
}

// Stop ends every pending request. The Core refuses all later ones.
func (c *Core) Stop() {
	c.stopped = true
	c.proposals.failWaiting(c.newUnavailableError())
	c.proposals.abandonInFlight("the node is shutting down")
	c.reads.failAll(c.newUnavailableError())
	c.finishRequests(func(*request) (bool, *api.Error) {
		return true, api.Errorf(api.CodeOutcomeUnknown, "node %s is shutting down", c.config.Node)
	})
}

func (c *Core) hasRealm() bool { return c.state.RealmID != uuid.Nil }

func (c *Core) isLeader() bool { return c.role == raft.StateLeader }

func (c *Core) term() uint64 { return c.log.hardState.Term }

func (c *Core) failNode(err error) { c.output.Err = errors.Join(c.output.Err, err) }
