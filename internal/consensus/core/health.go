package core

import (
	"github.com/kolvana/realmlog/internal/consensus/wire"
)

// isHealthy reports whether the node called name is reachable, confirmed and able to append and apply.
func (c *Core) isHealthy(name string) bool {
	if target := c.peers.find(name); target != nil {
		return c.peers.isReachable(name) && target.flags == wire.FlagConfirmed && !target.answer.IsTaskStalled
	}
	return name == c.config.Node && c.computeFlags() == wire.FlagConfirmed && !c.isTaskStalled()
}

// hasSpace reports whether the node called name is not known to be below its disk reserve.
func (c *Core) hasSpace(name string) bool {
	if target := c.peers.find(name); target != nil {
		return target.answer == nil || !target.answer.IsBelowReserve
	}
	return !c.config.IsBelowReserve()
}

// canLead reports whether the node called name would keep leadership. A leader below its reserve gives it up while a majority has space.
func (c *Core) canLead(name string) bool {
	return c.isHealthy(name) && (c.hasSpace(name) || !c.state.Membership.HasMajority(c.hasSpace))
}

// hasOutlierDisk reports whether this node's writes outlast the grace period while those of a majority are much faster.
func (c *Core) hasOutlierDisk() bool {
	latency := c.writer.estimateSyncLatency()
	return latency > c.config.GracePeriod && c.state.Membership.HasMajority(func(name string) bool {
		voter := c.peers.find(name)
		return voter != nil && c.peers.isReachable(name) && voter.answer.SyncLatency*fasterPeerFactor < latency
	})
}
