package core

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/histogram"
	"github.com/kolvana/realmlog/internal/consensus/wire"
)

// statusCache holds the parts of Status that allocate, and detects changes.
type statusCache struct {
	summary statusSummary
	// members is nil when it, durableMembers and epochs must be rebuilt.
	members, durableMembers []api.Member
	epochs                  map[string]uint64
	// peerGeneration is the peerTable.generation of the last rebuild.
	peerGeneration uint64
	// generation counts the rebuilds.
	generation      uint64
	realmID         string
	electionCount   uint64
	leaderTerm      uint64
	leaderLatencies histogram.Latencies
}

type statusSummary struct {
	state                    api.NodeState
	detail                   string
	leader, term, generation uint64
}

// Status returns the node's view at the end of the last step.
func (c *Core) Status() Status {
	c.rebuildMembers()
	status := Status{
		State: c.computeNodeState(), Leader: c.findLeaderName(), Term: c.term(),
		RealmID: c.formatRealmID(), Bootstrapped: c.hasRealm(), Confirmed: c.recovery.isConfirmed(), Damaged: c.recovery.hasLostData(),
		Detail: c.describeUnavailability(), Members: c.status.members, DurableMembers: c.status.durableMembers, Epochs: c.status.epochs,
		CommitIndex: RaftIndex(c.log.hardState.Commit), AppliedIndex: RaftIndex(c.applier.appliedIndex),
		HasOnlyVoteFloor: c.recovery.hasOnlyVoteFloor(), IsDiskFull: c.writer.diskFull, IsApplyStalled: c.isApplyStalled(),
		MeanSyncLatency: c.writer.latency.undecayedValue,
		SyncLatency:     max(c.writer.latency.value, c.writer.measureWriteAge()), CommitLatency: c.proposals.latency.value,
		LeaderCommitLatencies: c.status.leaderLatencies,
		ElectionCount:         c.status.electionCount, LogBytes: c.log.countBytes(c.log.baseIndex, c.log.lastIndex()),
	}
	if c.hasRealm() {
		status.FormatVersion = c.formatVersion()
	}
	status.IsBootstrapping, status.AwaitsFirstLeader = c.isBootstrapping(), c.awaitsFirstLeader()
	status.AwaitsAdoption = c.hasRealm() && c.recovery.awaitsAdoption() && !c.recovery.needsRestore()
	status.LastEntryTerm = c.log.lastEntry().Term
	status.IsAbandoned, status.IsStalled = c.isAbandoned(), c.isStalledFollower()
	if c.recovery.phase == phaseRegistered {
		status.BootEpoch = c.recovery.epoch
	}
	return status
}

// refreshStatus reports whether the status has changed since its last call.
func (c *Core) refreshStatus() bool {
	s := &c.status
	c.rebuildMembers()
	if c.leader != raft.None && c.term() != s.leaderTerm {
		c.config.Logger.Info("the realm has a leader", "leader", c.findLeaderName(), "term", c.term())
		s.leaderTerm, s.electionCount = c.term(), s.electionCount+1
	}
	previous := s.summary
	s.summary = statusSummary{state: c.computeNodeState(), detail: c.describeUnavailability(), leader: c.leader, term: c.term(), generation: s.generation}
	return s.summary != previous
}

func (c *Core) rebuildMembers() {
	s := &c.status
	if s.members != nil && s.peerGeneration == c.peers.generation {
		return
	}
	s.peerGeneration = c.peers.generation
	membership, durable := c.state.Membership, c.durableMembership
	if !c.hasRealm() {
		membership = c.buildConfiguredMembership()
		durable = membership
	}
	s.members, s.durableMembers = c.resolveMembers(membership), c.resolveMembers(durable)
	s.epochs, s.generation = map[string]uint64{}, s.generation+1
	for _, member := range s.members {
		s.epochs[member.Name] = c.state.Epochs.Get(wire.NodeID(member.Name))
	}
}

// resolveMembers returns the members with their current addresses. The result is not nil.
func (c *Core) resolveMembers(membership wire.Membership) []api.Member {
	members := make([]api.Member, 0, len(membership.Members))
	for _, stored := range membership.Members {
		member := stored.Member
		configured, known := c.findConfigured(member.Name), c.peers.find(member.Name)
		hasMoved := known != nil && known.verifiedAddress != known.primaryAddress
		if !stored.Added || member.Name == c.config.Node || hasMoved && known.verifiedAddress == configured.PeerAddress {
			member.PeerAddress = cmp.Or(configured.PeerAddress, member.PeerAddress)
			member.GRPCAddress = cmp.Or(configured.GRPCAddress, member.GRPCAddress)
			member.HTTPAddress = cmp.Or(configured.HTTPAddress, member.HTTPAddress)
		} else if hasMoved {
			member.PeerAddress = known.verifiedAddress
		}
		members = append(members, member)
	}
	return members
}

func (c *Core) formatRealmID() string {
	if c.status.realmID == "" && c.hasRealm() {
		c.status.realmID = c.state.RealmID.String()
	}
	return c.status.realmID
}

func (c *Core) findLeaderName() string {
	if c.leader == c.id {
		return c.config.Node
	}
	if leader := c.peers.findByID(c.leader); leader != nil {
		return leader.name
	}
	return ""
}

func (c *Core) computeNodeState() api.NodeState {
	switch {
	case !c.recovery.isConfirmed() || c.applier.install != nil || c.stopped:
		return api.StateRecovering
	case c.role == raft.StateLeader:
		return api.StateLeader
	case c.role == raft.StateFollower:
		return api.StateFollower
	}
	return api.StateCandidate
}

func (c *Core) canServe() bool {
	return c.recovery.isConfirmed() && c.leader != raft.None && c.applier.install == nil
}

// isStalledFollower reports whether the realm commits without this node. Its
// leader soon stops sending to it, so its clients should use another node.
func (c *Core) isStalledFollower() bool {
	return c.writer.measureWriteAge() > stallTimeout && !c.isLeader() && !c.writer.diskFull && c.log.hardState.Commit > c.writer.durableIndex
}

// isApplyStalled excludes the installation of a snapshot, which may take any time.
func (c *Core) isApplyStalled() bool { return c.isTaskStalled() && c.applier.install == nil }

// checkAvailable returns nil if the node can serve, or is within leaderWaitTimeout of having been able to.
func (c *Core) checkAvailable() *api.Error {
	mayServeSoon := (c.hasRealm() || c.state.Prepared != nil) && c.now-c.lastServing < leaderWaitTimeout
	if !c.stopped && !c.isStalledFollower() && !c.peers.isOutnumbered() && (c.canServe() || mayServeSoon) {
		return nil
	}
	return c.newUnavailableError()
}

func (c *Core) newUnavailableError() *api.Error {
	return &api.Error{Code: api.CodeUnavailable, Message: "node " + c.config.Node + ": " + c.describeUnavailability()}
}

// describeUnavailability returns Status.Detail. It does not allocate.
func (c *Core) describeUnavailability() string {
	switch {
	case c.stopped:
		return "the node is shutting down"
	case c.writer.diskFull:
		return "the WAL disk is full; free space on it"
	case c.isStalledFollower():
		return "the WAL disk is stalled"
	case c.isApplyStalled():
		return "the state machine is stalled; it may wait for disk space or for a repair"
	case c.hasRealm() && c.peers.isOutnumbered():
		return "more nodes with another realm ID list this node as a member than its realm has voters; stop them, or empty this node's data directory"
	case c.canServe():
		return ""
	case !c.hasRealm():
		return c.describeMissingRealm()
	case !c.recovery.isMember:
		return "the node was removed from the realm"
	case c.isAbandoned():
		return "no member has any data of the realm"
	case c.applier.install != nil:
		return "the node is fetching a snapshot from its peers"
	case c.raft == nil && slices.ContainsFunc(c.peers.all, func(known *peer) bool { return known.foreign }):
		return "peers have another realm ID; empty the data directory of the node that does not belong to the realm"
	case c.raft == nil && c.recovery.awaitsSilentNewNodes():
		return "the data directory may be an old copy, and `members` lists a node that it does not know as a voter; start that node, or delete it from `members`"
	case c.recovery.needsRestore():
		return lostMajorityDetail
	case c.recovery.awaitsAdoption():
		return adoptionDetail
	case c.raft == nil:
		return "the node waits for enough intact peers to register its boot"
	case c.recovery.hasLostData():
		return "the data directory is empty, damaged or an old copy; the node waits to catch up from an intact majority"
	case c.leader == raft.None:
		return "no leader is reachable"
	}
	return "the node is catching up with its leader"
}

func (c *Core) describeMissingRealm() string {
	for _, known := range c.peers.all {
		if known.answer == nil || known.answer.Membership == nil {
			continue
		}
		if _, isMember := known.answer.Membership.Find(c.config.Node); isMember {
			return "the node has no data and waits for a majority of its peers"
		}
		return "the node is not a member of the realm; run `realmlog member add`"
	}
	if !c.isEmpty() {
		return "the WAL was damaged; the node waits for a majority of its peers"
	}
	return "the realm is not founded, or no peer is reachable; run `realmlog init` once for a new realm, or `realmlog restore` for one that has lost its data"
}
