package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kolvana/realmlog/internal/consensus/realmclock"
	"github.com/kolvana/realmlog/internal/consensus/wire"
)

const (
	// maxPeerCount bounds the nodes that can make themselves known by sending a message.
	maxPeerCount = 128
	// nonMemberTimeout is the idle time after which a node that is not a member is forgotten.
	nonMemberTimeout = time.Minute
)

// peer is what a node knows about another node.
type peer struct {
	name string
	id   uint64
	// member is its entry in a known membership; nil for a node that only sent messages.
	member *wire.Member
	// hasRealm means that its last message had a realm ID, and foreign that it was another one.
	hasRealm, foreign bool
	// hasQuorum means that it was confirmed and reached a majority of its realm at its last message.
	hasQuorum bool
	// refused means that it has refused a connection since its last message.
	refused     bool
	flags       wire.Flags
	witnessed   wire.DiskVersion
	lastMessage time.Duration

	// answer is its latest answer to a probe of this boot, which arrived at lastAnswer.
	answer       *wire.Answer
	answerHeader wire.Header
	lastAnswer   time.Duration
	// lastHeartbeatResponse shows a round trip on a flapping link, which the less frequent probes can miss.
	lastHeartbeatResponse time.Duration
	// lastPresent is the time of its last answer without wire.FlagImpaired.
	lastPresent time.Duration
	// A restart loop is a series of restartCount boots, none of which was confirmed or stayed registered for long.
	// It began at unregisteredSince, and lastUnregistered is its last answer with IsUnregistered or a new nonce.
	unregisteredSince, lastUnregistered time.Duration
	restartCount                        int
	// lastLogChange is when its answers last showed a new boot, a new last index or that it is reachable again.
	lastLogChange time.Duration
	// deferredProbe is answered again once the state is durable.
	deferredProbe *wire.Probe
	// clockOffset is its wall clock.
	clockOffset    realmclock.Offset
	hasClockOffset bool

	addressState
	replicationState
}

// peerTable tracks the address, membership and health of every known peer. It sends nothing.
type peerTable struct {
	*environment
	// state is the node's durable state, which the table only reads.
	state *wire.State
	// all is a slice, so that iteration is deterministic.
	all []*peer
	// generation increases whenever a member or an address may have changed.
	generation uint64
	// answersSince is the monotonic time before which probes no longer count.
	answersSince time.Duration
}

func (t *peerTable) find(name string) *peer {
	for _, candidate := range t.all {
		if candidate.name == name {
			return candidate
		}
	}
	return nil
}

func (t *peerTable) findByID(id uint64) *peer {
	for _, candidate := range t.all {
		if candidate.id == id {
			return candidate
		}
	}
	return nil
}

func (t *peerTable) add(name string) *peer {
	added := &peer{name: name, id: wire.NodeID(name), witnessed: t.state.Witnessed[name], lastPresent: t.now, lastMessage: t.now}
	t.all = append(t.all, added)
	t.resolveAddress(added)
	return added
}

// admit returns the sender called name, or nil if its messages must be dropped.
func (t *peerTable) admit(name string) *peer {
	if known := t.find(name); known != nil || name == t.config.Node || len(t.all) >= maxPeerCount {
		return known
	}
	return t.add(name)
}

func (t *peerTable) addMembers(membership wire.Membership) {
	for index, member := range membership.Members {
		if member.Name == t.config.Node {
			continue
		}
		known := t.find(member.Name)
		if known == nil {
			known = t.add(member.Name)
		}
		known.member = &membership.Members[index]
		t.resolveAddress(known)
	}
}

// isReachable reports whether messages pass in both directions between this node and the one called name.
func (t *peerTable) isReachable(name string) bool {
	if target := t.find(name); target != nil {
		return target.answer != nil && !target.refused && t.now-target.lastAnswer < contactTimeout
	}
	return name == t.config.Node
}

// isFromOtherProcess reports whether message is a probe from another process than the one that answers for sender: a new boot or a clone.
func (t *peerTable) isFromOtherProcess(sender *peer, message wire.Message) bool {
	return message.Control != nil && message.Control.Probe != nil && t.isReachable(sender.name) && message.Control.Probe.Nonce != sender.answer.Nonce
}

// isAbstention reports whether message is a rejected vote with wire.FlagDamaged, which an undamaged node also sends to abstain.
func isAbstention(message wire.Message) bool {
	isVote := message.Raft.GetType() == raftpb.MsgVoteResp || message.Raft.GetType() == raftpb.MsgPreVoteResp
	return isVote && message.Raft.GetReject() && message.Flags.Has(wire.FlagDamaged)
}

func (t *peerTable) listUnreachableVoters() []string {
	return slices.DeleteFunc(t.state.Membership.Voters(), t.isReachable)
}

func (t *peerTable) setForeign(sender *peer, foreign bool) {
	if foreign && !sender.foreign {
		t.config.Logger.Error("a peer has another realm ID and is ignored; empty the data directory of the node that does not belong to this realm", "peer", sender.name)
		sender.answer = nil
	}
	sender.foreign = foreign
}

func (t *peerTable) collectWitnessed() map[string]wire.DiskVersion {
	witnessed := make(map[string]wire.DiskVersion, len(t.all))
	for _, known := range t.all {
		witnessed[known.name] = known.witnessed
	}
	return witnessed
}

// reachesMissingVoter reports whether other reaches a voter that this node has not reached for a while.
func (t *peerTable) reachesMissingVoter(other *peer) bool {
	if !t.isReachable(other.name) || other.answerHeader.RealmID != t.state.RealmID {
		return false
	}
	return slices.ContainsFunc(t.all, func(missing *peer) bool {
		// The delay gives the peers time to notice a voter that is simply down.
		return t.now-max(missing.lastAnswer, missing.lastHeartbeatResponse) > 2*contactTimeout &&
			slices.Contains(t.state.Membership.Voters(), missing.name) && !slices.Contains(other.answer.Unreachable, missing.name)
	})
}

// forgetAnswers discards all answers, including those that are still in transit.
func (t *peerTable) forgetAnswers(monotonic time.Duration) {
	t.answersSince = monotonic
	for _, known := range t.all {
		known.answer = nil
	}
}

// recordAnswer stores answer, unless its probe precedes answersSince or that of the stored answer.
func (t *peerTable) recordAnswer(sender *peer, header wire.Header, answer *wire.Answer) (isRecorded bool) {
	if answer.ProbeSentAt < t.answersSince || sender.answer != nil && answer.ProbeSentAt < sender.answer.ProbeSentAt {
		return false
	}
	if !t.isReachable(sender.name) || answer.LastIndex != sender.answer.LastIndex || answer.Nonce != sender.answer.Nonce {
		sender.lastLogChange = t.now
	}
	t.trackRestartLoop(sender, answer)
	sender.answer, sender.answerHeader, sender.lastAnswer = answer, header, t.now
	sender.flags, sender.refused = header.Flags, false
	t.verifyAddress(sender)
	if !header.Flags.Has(wire.FlagImpaired) {
		sender.lastPresent = t.now
	}
	return true
}

// trackRestartLoop is called before answer replaces the last answer of sender.
func (t *peerTable) trackRestartLoop(sender *peer, answer *wire.Answer) {
	isNewBoot := sender.answer != nil && answer.Nonce != sender.answer.Nonce
	if sender.answer == nil || sender.answerHeader.Flags.Has(wire.FlagConfirmed) || t.now-sender.lastUnregistered > registrationGracePeriods*t.config.GracePeriod {
		sender.unregisteredSince, sender.restartCount = t.now, 0
	}
	if isNewBoot {
		sender.restartCount++
	}
	if isNewBoot || answer.IsUnregistered {
		sender.lastUnregistered = t.now
	}
}

func (t *peerTable) clearMembers() {
	for _, known := range t.all {
		known.member = nil
	}
	t.generation++
}

func (t *peerTable) removeIdleNonMembers() {
	t.all = slices.DeleteFunc(t.all, func(known *peer) bool {
		return known.member == nil && t.now-known.lastMessage > nonMemberTimeout
	})
}
