package core

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kolvana/realmlog/internal/format"
)

// formatVersion returns the newest format version that the realm is known to have committed.
func (c *Core) formatVersion() format.Version {
	return max(c.state.Membership.FormatVersion(), c.log.membership.FormatVersion())
}

// findCommonFormat returns the highest version that this node and all members are known to support. That is
// at least Formats.Min, because a process without it cannot connect.
func (c *Core) findCommonFormat() format.Version {
	common := c.config.Formats.Max
	for _, known := range c.peers.all {
		switch {
		case known.member == nil:
		case known.answer == nil || !c.peers.isReachable(known.member.Name):
			// An unreachable member may have been downgraded since its last answer.
			return c.config.Formats.Min
		default:
			common = min(common, known.answer.Formats.Highest())
		}
	}
	return common
}

// raiseFormat lets the leader propose the version that all members support. The proposal
// is a membership change, so no member can be added between this check and the commit.
func (c *Core) raiseFormat() {
	current, common := c.log.membership, c.findCommonFormat()
	if common > current.FormatVersion() && c.canChangeMembership() {
		c.config.Logger.Info("raising the format version of the realm, because every member supports it", "format_version", common)
		c.proposeMembership(raftpb.ConfChangeUpdateNode, c.config.Node, current.Members, common)
	}
}

// appendFormatEntry appends an Entry for the membership change stored if that raises the format version.
func (c *Core) appendFormatEntry(entries []Entry, stored *raftpb.Entry) []Entry {
	change, membership, _ := decodeMembershipChange(stored) // scanCommitted has decoded it before.
	if change.GetType() != raftpb.ConfChangeUpdateNode {
		return entries
	}
	return append(entries, Entry{
		Index: RaftIndex(stored.GetIndex()), Time: time.UnixMicro(membership.TimeMicros).UTC(), RealmID: c.formatRealmID(), Format: membership.Format,
	})
}
