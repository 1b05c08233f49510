package simulation

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/consensus/wire"
)

// RaftDirectory is the consensus directory on every node's disk.
const RaftDirectory = "/data/raft"

// Realm is a group of nodes. Set its exported fields, then call AddNodes.
type Realm struct {
	Scheduler *Scheduler
	Network   *Network
	// Config is the template of Node.Config. Its field Realm is required.
	Config consensus.Config
	// NewMachine opens the state machine of a booting node, on node.FS.
	NewMachine func(node *Node) (consensus.StateMachine, error)
	// Intercept, if set, sees each message before the network. If it returns
	// true, the message arrives only when it calls deliver.
	Intercept func(from, to *Node, message wire.Message, deliver func()) bool
	// ChecksAddresses drops each message that is not sent to the peer address in its receiver's own configuration.
	ChecksAddresses bool
	// Nodes has every machine, member or not.
	Nodes []*Node

	leaderByTerm map[uint64]string
}

// AddNodes adds count stopped nodes with empty disks, whose configuration lists all nodes so far.
func (r *Realm) AddNodes(count int) []*Node {
	var members []api.Member
	for index := range len(r.Nodes) + count {
		name := fmt.Sprintf("%s-%d", r.Config.Realm, index+1)
		members = append(members, api.Member{Name: name, PeerAddress: name + ":1"})
	}
	isJoining := len(r.Nodes) > 0
	for _, member := range members[len(r.Nodes):] {
		config := r.Config
		config.Directory, config.Node, config.Members, config.Logger = RaftDirectory, member.Name, members, slog.New(slog.DiscardHandler)
		if r.Config.Logger != nil {
			config.Logger = r.Config.Logger.With("node", member.Name)
		}
		r.Nodes = append(r.Nodes, &Node{Name: member.Name, Config: config, FS: vfs.NewMemory(), SyncLatency: DefaultSyncLatency, realm: r, isJoining: isJoining})
	}
	return slices.Clone(r.Nodes[len(r.Nodes)-count:])
}

// FindNode returns the node called name.
func (r *Realm) FindNode(name string) *Node {
	return r.Nodes[slices.IndexFunc(r.Nodes, func(node *Node) bool { return node.Name == name })]
}

// ExcludeNodes returns a copy of nodes without excluded.
func ExcludeNodes(nodes []*Node, excluded ...*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *Node) bool { return slices.Contains(excluded, node) })
}

// FindLeader returns the confirmed leader with the highest term, or nil.
func (r *Realm) FindLeader() (leader *Node) {
	for _, node := range r.Nodes {
		if status := node.Status(); status.State == api.StateLeader && (leader == nil || status.Term > leader.Status().Term) {
			leader = node
		}
	}
	return leader
}

// Partition blocks both directions between each node of left and each node of right.
func (r *Realm) Partition(left, right []*Node) {
	for _, from := range left {
		for _, to := range right {
			r.Network.Block(from.Name, to.Name)
			r.Network.Block(to.Name, from.Name)
		}
	}
}

// WaitUntilServing runs until all of nodes can serve under the same leader. A timeout is a violation.
func (r *Realm) WaitUntilServing(timeout time.Duration, nodes []*Node) {
	r.Require(timeout, "all expected nodes serve", func() bool {
		return !slices.ContainsFunc(nodes, func(node *Node) bool {
			status := node.Status()
			return !status.Confirmed || status.Detail != "" || node.DataLost || r.FindNode(status.Leader) != r.FindLeader()
		})
	})
}

// Require runs until condition holds. A timeout is a violation that lists the state of every node.
func (r *Realm) Require(timeout time.Duration, description string, condition func() bool) {
	if r.Scheduler.RunUntil(timeout, condition) {
		return
	}
	var states strings.Builder
	for _, node := range r.Nodes {
		status := node.Status()
		fmt.Fprintf(&states, "\n%s: responsive=%t data_lost=%t state=%s leader=%s term=%d commit=%d applied=%d members=%d %s", node.Name, node.IsResponsive(),
			node.DataLost, status.State, status.Leader, status.Term, status.CommitIndex, status.AppliedIndex, len(status.Members), status.Detail)
	}
	r.Scheduler.Failf("not within %v: %s%s\nfaulty links: %v", timeout, description, &states, r.Network.maxBytes)
}

// IsResolved reports whether future has its outcome.
func IsResolved(future *core.Future) bool {
	select {
	case <-future.Done():
		return true
	default:
		return false
	}
}

func (r *Realm) sendMessage(from *Node, envelope core.Envelope) {
	if vote := envelope.Message.Raft; vote.GetType() == raftpb.MsgVote || vote.GetType() == raftpb.MsgVoteResp && !vote.GetReject() {
		// A vote waits for the disk, so damage that a peer reveals meanwhile does not count.
		if envelope.Message.Flags.Has(wire.FlagDamaged) || from.Status().Damaged && !from.process.wasUndamaged {
			r.Scheduler.Failf("damaged voter: node %s sent %v while known damaged", from.Name, vote.GetType())
		}
	}
	to, data := r.FindNode(envelope.To), wire.AppendMessage(nil, &envelope.Message)
	if r.ChecksAddresses && !slices.Contains(to.Config.Members, api.Member{Name: to.Name, PeerAddress: envelope.Address}) {
		return
	}
	deliver := func() {
		receiver := to.process
		if receiver == nil {
			return
		}
		if message, err := wire.DecodeMessage(data); to.CheckError(err) {
			receiver.run(func() { receiver.step(func() { receiver.core.Receive(from.Name, message) }) })
		}
	}
	if r.Intercept == nil || !r.Intercept(from, to, envelope.Message, deliver) {
		r.Network.Send(from.Name, to.Name, len(data), deliver)
	}
}

// checkStatus verifies that no term has two leaders, and that no intact node is taken for damaged.
func (r *Realm) checkStatus(node *Node) {
	status := node.Status()
	if status.Damaged && !node.DataLost && !node.isJoining {
		r.Scheduler.Failf("false damage flag: node %s is known damaged although it lost no data", node.Name)
	}
	node.process.wasUndamaged = node.process.wasUndamaged || status.Bootstrapped && (!status.Damaged || status.HasOnlyVoteFloor)
	if status.Leader == "" {
		return
	}
	if r.leaderByTerm == nil {
		r.leaderByTerm = map[uint64]string{}
	}
	if known := r.leaderByTerm[status.Term]; known != "" && known != status.Leader {
		r.Scheduler.Failf("one leader: term %d has the leaders %s and %s", status.Term, known, status.Leader)
	}
	r.leaderByTerm[status.Term] = status.Leader
}
