package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consensus/wire"
)

const (
	// maxPeerCount bounds the nodes that can make themselves known by sending a message.
	maxPeerCount = 128
	// nonMemberTimeout is the silence after which a node that is not a member is forgotten.
	nonMemberTimeout = time.Minute
)

// peer is what a node knows about another node.
type peer struct {
	name string
	id   uint64
	// member is its entry in a known membership; nil for a node that only sent messages.
	member          *wire.Member
	address         string
	reportedAddress string
	// foreign means that it has another realm ID.
	foreign bool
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
	// lastLogChange is when its answers last showed a new boot, a new last index or the end of a silence.
	lastLogChange time.Duration
	// deferredProbe is answered again once the state is durable.
	deferredProbe *wire.Probe
	// clockOffset is its wall clock minus the local monotonic clock, in microseconds.
	clockOffset    int64
	hasClockOffset bool

	replicationState
}

func (c *Core) findPeer(name string) *peer {
	for _, candidate := range c.peers {
		if candidate.name == name {
			return candidate
		}
	}
	return nil
}

func (c *Core) findPeerByID(id uint64) *peer {
	for _, candidate := range c.peers {
		if candidate.id == id {
			return candidate
		}
	}
	return nil
}

func (c *Core) addPeer(name string) *peer {
	added := &peer{name: name, id: wire.NodeID(name), witnessed: c.state.Witnessed[name], lastPresent: c.now, lastMessage: c.now}
	c.peers = append(c.peers, added)
	c.resolveAddress(added)
	return added
}

// admitPeer returns the sender called name, or nil if its messages must be dropped.
func (c *Core) admitPeer(name string) *peer {
	if known := c.findPeer(name); known != nil || name == c.config.Node || len(c.peers) >= maxPeerCount {
		return known
	}
	return c.addPeer(name)
}

// updatePeers recomputes which peers are members.
func (c *Core) updatePeers() {
	for _, known := range c.peers {
		known.member = nil
	}
	if !c.hasRealm() {
		c.addMembers(c.buildConfiguredMembership())
	}
	c.addMembers(c.log.membership)
	c.addMembers(c.state.Membership)
	_, c.recovery.isMember = c.state.Membership.Find(c.config.Node)
	c.status.members = nil
}

func (c *Core) addMembers(membership wire.Membership) {
	for index, member := range membership.Members {
		if member.Name == c.config.Node {
			continue
		}
		known := c.findPeer(member.Name)
		if known == nil {
			known = c.addPeer(member.Name)
		}
		known.member = &membership.Members[index]
		c.resolveAddress(known)
	}
}

func (c *Core) buildConfiguredMembership() (membership wire.Membership) {
	for _, member := range c.config.Members {
		member.Learner = false
		membership.Members = append(membership.Members, wire.Member{Member: member})
	}
	slices.SortFunc(membership.Members, func(a, b wire.Member) int { return cmp.Compare(a.Name, b.Name) })
	return membership
}

// findConfigured returns the zero Member if the configuration does not list name.
func (c *Core) findConfigured(name string) api.Member {
	for _, member := range c.config.Members {
		if member.Name == name {
			return member
		}
	}
	return api.Member{}
}

// resolveAddress prefers the configuration, so that an operator can readdress a
// realm. For an added member the configuration may describe its predecessor.
func (c *Core) resolveAddress(target *peer) {
	configured := c.findConfigured(target.name).PeerAddress
	switch {
	case target.member == nil:
		target.address = cmp.Or(configured, target.reportedAddress)
	case target.member.Added && configured != target.member.PeerAddress:
		target.address = cmp.Or(target.reportedAddress, target.member.PeerAddress)
	default:
		target.address = cmp.Or(configured, target.member.PeerAddress)
	}
	c.status.members = nil
}

// isReachable reports whether messages pass in both directions between this node and the one called name.
func (c *Core) isReachable(name string) bool {
	if target := c.findPeer(name); target != nil {
		return target.answer != nil && !target.refused && c.now-target.lastAnswer < contactTimeout
	}
	return name == c.config.Node
}

func (c *Core) listUnreachableVoters() []string {
	return slices.DeleteFunc(c.state.Membership.Voters(), c.isReachable)
}

// isHealthy reports whether the node called name is reachable, confirmed and able to append.
func (c *Core) isHealthy(name string) bool {
	flags := c.computeFlags()
	if target := c.findPeer(name); target != nil {
		flags = target.flags
	}
	return flags == wire.FlagConfirmed && c.isReachable(name)
}

func (c *Core) setForeign(sender *peer, foreign bool) {
	if foreign && !sender.foreign {
		c.config.Logger.Error("a peer has another realm ID and is ignored; empty the data directory of the node that does not belong to this realm", "peer", sender.name)
		sender.answer = nil
	}
	sender.foreign = foreign
}

func (c *Core) collectWitnessed() map[string]wire.DiskVersion {
	witnessed := make(map[string]wire.DiskVersion, len(c.peers))
	for _, known := range c.peers {
		witnessed[known.name] = known.witnessed
	}
	return witnessed
}

func (c *Core) computeFlags() (flags wire.Flags) {
	setFlag := func(flag wire.Flags, condition bool) {
		if condition {
			flags |= flag
		}
	}
	setFlag(wire.FlagConfirmed, c.isConfirmed())
	setFlag(wire.FlagDamaged, c.isDamaged() || !c.hasRealm())
	setFlag(wire.FlagImpaired, c.recovery.impaired || !c.hasRealm())
	setFlag(wire.FlagDiskFull, c.writer.diskFull)
	setFlag(wire.FlagBacklogged, c.isBacklogged())
	setFlag(wire.FlagDiskStalled, c.measureWriteAge() > campaignWriteCount*c.config.GracePeriod)
	return flags
}

func (c *Core) newHeader() wire.Header {
	header := wire.Header{RealmID: c.state.RealmID, Flags: c.computeFlags(), Version: c.writer.durableVersion, Epochs: c.state.Epochs}
	if c.recovery.phase == phasePersisting {
		// A peer that saw an epoch before it is durable would take a crash for a rollback.
		header.Epochs = header.Epochs.With(c.id, c.recovery.epoch-1)
	}
	return header
}

func (c *Core) sendMessage(receiver *peer, message wire.Message) {
	c.output.Messages = append(c.output.Messages, Envelope{To: receiver.name, Address: receiver.address, Message: message})
}

func (c *Core) sendControl(receiver *peer, control wire.Control) {
	c.sendMessage(receiver, wire.Message{Header: c.newHeader(), Control: &control})
}
