package core

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/memory"
	"github.com/kolvana/realmlog/internal/consensus/wire"
	"github.com/kolvana/realmlog/internal/format"
)

// MaxMemberCount bounds the voters and learners of a realm.
const MaxMemberCount = 32

func decodeMembershipChange(entry *raftpb.Entry) (*raftpb.ConfChange, wire.Membership, error) {
	change := &raftpb.ConfChange{}
	if err := proto.Unmarshal(entry.GetData(), change); err != nil {
		return nil, wire.Membership{}, err
	}
	membership, err := wire.DecodeMembership(change.GetContext())
	membership.Index, membership.Term = entry.GetIndex(), entry.GetTerm()
	return change, membership, err
}

// scanCommitted puts committed membership changes into effect, without waiting for the state machine.
func (c *Core) scanCommitted() {
	for l := &c.log; l.scannedIndex < l.hardState.Commit; l.scannedIndex++ {
		entry := l.entryAt(l.scannedIndex + 1)
		if entry.GetType() != raftpb.EntryConfChange {
			continue
		}
		change, membership, err := decodeMembershipChange(entry)
		if err != nil {
			c.failNode(fmt.Errorf("decode the membership change in Raft entry %d: %w", entry.GetIndex(), err))
			return
		}
		l.membership = membership
		if c.raft != nil {
			c.raft.ApplyConfChange(change)
		}
		// The commit index is written, so that a restart does not return to the previous membership.
		c.writer.persistState()
		c.learnMembership(membership)
	}
}

// learnMembership records a committed membership, from the log or from a peer.
func (c *Core) learnMembership(membership wire.Membership) {
	if membership.Index > c.state.Membership.Index {
		c.state.Membership, c.nextProbe = membership, c.now
		c.writer.persistState()
	}
	c.updatePeers()
	c.finishMembershipChanges()
}

// finishMembershipChanges reports the current membership, in answers and in
// Status.DurableMembers, once a majority of its voters has durably recorded its
// commit. The operator relies on it next, and after a power loss voters that do
// not know would wait for a majority of the previous membership.
func (c *Core) finishMembershipChanges() {
	current := c.state.Membership
	knowsCurrent := func(name string) bool {
		if voter := c.peers.find(name); voter != nil {
			return voter.answer != nil && voter.answer.DurableMembershipIndex >= current.Index
		}
		return name == c.config.Node && c.writer.durableState.Membership.Index >= current.Index
	}
	if c.isMembershipDurable() || !current.HasMajority(knowsCurrent) {
		return
	}
	c.durableMembership, c.status.members = current, nil
	c.finishRequests(func(pending *request) (bool, *api.Error) { return isChangeDone(current, pending.Request), nil })
}

func (c *Core) isMembershipDurable() bool {
	return c.durableMembership.Index == c.state.Membership.Index
}

// commitLearnedMembership lets a node without a leader act on a change that its
// log has and that a peer knows to be committed. Otherwise its election could
// need the vote of a removed node, which no longer takes part.
func (c *Core) commitLearnedMembership() {
	learned := c.state.Membership
	if c.raft == nil || c.leader != raft.None || learned.Index <= c.log.hardState.Commit || learned.Index > c.log.lastIndex() || c.log.termAt(learned.Index) != learned.Term {
		return
	}
	c.stopRaft()
	c.log.hardState.Commit = learned.Index
	c.scanCommitted()
	c.startRaft()
}

// ChangeMembership adds member as a learner, or promotes or removes the member
// with its name. The caller passes a ReadBarrier first, so that the checks see
// the current membership.
func (c *Core) ChangeMembership(operation wire.Operation, member api.Member) *Future {
	change := wire.Request{Operation: operation, Member: member}
	_, found := c.state.Membership.Find(member.Name)
	if !found && operation == wire.OperationRemove {
		// The retry of a committed removal waits like the first attempt.
		_, found = c.durableMembership.Find(member.Name)
	}
	switch refusal := c.checkAvailable(); {
	case refusal != nil:
		return newFuture().resolve(refusal)
	case !found && operation != wire.OperationAdd:
		return newFuture().resolve(newUnknownMemberError(member.Name))
	case isChangeDone(c.state.Membership, change) && c.isMembershipDurable():
		return newFuture().resolve(nil)
	}
	return c.startRequest(change)
}

func newUnknownMemberError(name string) *api.Error {
	return api.Errorf(api.CodeNotFound, "node %q is not a member of the realm; see `realmlog member list`", name)
}

func isChangeDone(membership wire.Membership, change wire.Request) bool {
	member, found := membership.Find(change.Member.Name)
	switch change.Operation {
	case wire.OperationAdd:
		member.Learner = change.Member.Learner
		return found && member.Member == change.Member
	case wire.OperationPromote:
		return found && !member.Learner
	case wire.OperationRemove:
		return !found
	default:
		return false
	}
}

// serveMembershipChange proposes change, refuses it, or ignores it so that the requester retries.
func (c *Core) serveMembershipChange(change wire.Request) *api.Error {
	current := c.log.membership
	if !c.canChangeMembership() || change.Term != c.term() || change.MembershipIndex != current.Index {
		return nil
	}
	changeType, members, refusal := c.planMembershipChange(change)
	if refusal != nil {
		return refusal
	}
	resulting := wire.Membership{Members: members}
	if change.Operation != wire.OperationAdd && !resulting.HasMajority(c.isHealthy) {
		return api.Errorf(api.CodeFailedPrecondition, "cannot %s node %q: no majority of the resulting voters is healthy", change.Operation, change.Member.Name)
	}
	// A realm that already lacks space must still be able to replace its nodes.
	if current.HasMajority(c.hasSpace) && !resulting.HasMajority(c.hasSpace) {
		return api.Errorf(api.CodeFailedPrecondition, "cannot %s node %q: no majority of the resulting voters has free disk space", change.Operation, change.Member.Name)
	}
	if change.Member.Name == c.config.Node {
		c.TransferLeadership() // The next leader removes this node without an election timeout.
		return nil
	}
	c.proposeMembership(changeType, change.Member.Name, members, current.Format)
	return nil
}

// canChangeMembership reports whether this node leads and no membership change can be in progress.
func (c *Core) canChangeMembership() bool {
	return c.isLeader() && c.log.hasCommitInTerm() && !c.leadership.transferring && c.leadership.changeIndex <= c.log.scannedIndex
}

// proposeMembership proposes a change of the node called name that results in members and version.
func (c *Core) proposeMembership(changeType raftpb.ConfChangeType, name string, members []wire.Member, version format.Version) {
	confChange := newConfChange(changeType, wire.NodeID(name))
	confChange.Context = wire.EncodeMembership(wire.Membership{Members: members, Format: version, TimeMicros: c.Now().UnixMicro()})
	if c.raft.ProposeConfChange(confChange) == nil {
		c.drainRaft()
		c.leadership.changeIndex = c.log.lastIndex()
	}
}

func (c *Core) planMembershipChange(change wire.Request) (raftpb.ConfChangeType, []wire.Member, *api.Error) {
	members, name := slices.Clone(c.log.membership.Members), change.Member.Name
	index := slices.IndexFunc(members, func(member wire.Member) bool { return wire.NodeID(member.Name) == wire.NodeID(name) })
	switch {
	case change.Operation == wire.OperationAdd && index >= 0:
		return 0, nil, api.Errorf(api.CodeFailedPrecondition, "node %q is already a member with another role or other addresses; remove it first", members[index].Name)
	case change.Operation == wire.OperationAdd && len(members) >= MaxMemberCount:
		return 0, nil, api.Errorf(api.CodeFailedPrecondition, "the realm has %d members, which is the limit", len(members))
	case change.Operation == wire.OperationAdd:
		change.Member.Learner = true
		return raftpb.ConfChangeAddLearnerNode, append(members, wire.Member{Member: change.Member, Added: true}), nil
	case index < 0:
		return 0, nil, newUnknownMemberError(name)
	case change.Operation == wire.OperationRemove:
		return raftpb.ConfChangeRemoveNode, slices.Delete(members, index, index+1), nil
	case change.Operation != wire.OperationPromote:
		return 0, nil, api.Errorf(api.CodeInvalidArgument, "unknown membership operation %.32q", change.Operation)
	case members[index].Storage:
		return 0, nil, api.Errorf(api.CodeFailedPrecondition, "node %q is a storage node, which never votes", name)
	case !c.isCaughtUp(name):
		return 0, nil, api.Errorf(api.CodeFailedPrecondition, "learner %q has not caught up", name)
	case !c.hasSpace(name) && c.log.membership.HasMajority(c.hasSpace):
		// It would count as a failed voter, and can raise the count of voters that need space.
		return 0, nil, api.Errorf(api.CodeFailedPrecondition, "learner %q has less free disk space than its reserve", name)
	}
	members[index].Learner = false
	return raftpb.ConfChangeAddNode, members, nil
}

func (c *Core) isCaughtUp(name string) (caughtUp bool) {
	c.visitFollowers(func(follower *peer, progress tracker.Progress) {
		// A disk version of the current epoch shows that the learner would not boot as damaged again.
		if follower.name == name && follower.witnessed.Epoch == c.state.Epochs.Get(follower.id) {
			caughtUp = progress.State == tracker.StateReplicate && c.log.countBytes(progress.Match, c.log.lastIndex()) < c.config.Memory[memory.UncommittedEntries]
		}
	})
	return caughtUp && c.isHealthy(name)
}

// updatePeers recomputes which peers are members.
func (c *Core) updatePeers() {
	c.peers.clearMembers()
	if !c.hasRealm() {
		c.peers.addMembers(c.buildConfiguredMembership())
	}
	c.peers.addMembers(c.log.membership)
	c.peers.addMembers(c.state.Membership)
	c.recovery.updateMembership()
}
