package simulation

import (
	"math/rand/v2"
	"slices"
	"time"
)

// SetClockOffsets gives the wall clocks of nodes the same error, as a shared time source does.
func SetClockOffsets(offset time.Duration, nodes ...*Node) {
	for _, node := range nodes {
		node.ClockOffset = offset
	}
}

// ClockFaults gives one node an error of its own, and all nodes a shared one.
type ClockFaults struct {
	scheduler *Scheduler
	nodes     []*Node
	wrongNode *Node
	// random draws the shared errors, so that they consume none of the scheduler's draws.
	random *rand.Rand
}

// NewClockFaults draws the node that has an error of its own.
func NewClockFaults(scheduler *Scheduler, nodes []*Node) *ClockFaults {
	return &ClockFaults{scheduler, slices.Clone(nodes), DrawItem(scheduler, nodes...), rand.New(rand.NewPCG(scheduler.EventCount(), 0))}
}

// Step replaces both errors. It needs three nodes. The shared error ends within
// maxSharedErrorDuration, and is never one that an outage could explain, so no commit time may show either.
func (c *ClockFaults) Step() {
	const (
		year                   = 365 * 24 * time.Hour
		maxSharedErrorDuration = 10 * time.Second
	)
	own := DrawItem(c.scheduler, -year, 0, year)
	sharedOffsets := []time.Duration{0, 0, -8 * time.Hour, 3 * year, -57 * year}
	setOffsets := func(shared time.Duration) {
		SetClockOffsets(shared, c.nodes...)
		c.wrongNode.ClockOffset += own
	}
	setOffsets(sharedOffsets[c.random.IntN(len(sharedOffsets))])
	c.scheduler.After(time.Duration(c.random.Int64N(int64(maxSharedErrorDuration))), func() { setOffsets(0) })
}
