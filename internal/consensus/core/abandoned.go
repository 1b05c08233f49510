package core

import (
	"slices"

	"github.com/kolvana/realmlog/internal/consensus/wire"
)

// isAbandoned reports whether this node has joined a realm of which it and every other member have no entry. That happens
// if the disks are emptied while some nodes run. No leader can exist, and the node has acknowledged nothing.
func (c *Core) isAbandoned() bool {
	return c.state.Damage == wire.DamageEmpty && c.log.lastIndex() == 0 && c.applier.install == nil &&
		!slices.ContainsFunc(c.peers.all, func(known *peer) bool {
			if known.member == nil {
				return known.hasRealm && c.now-known.lastMessage < contactTimeout
			}
			return known.foreign || known.answer == nil || known.answer.LastIndex > 0 || !c.peers.isReachable(known.name)
		})
}
