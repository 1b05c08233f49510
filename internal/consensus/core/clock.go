package core

import (
	"slices"
	"time"

	"github.com/kolvana/realmlog/internal/consensus/wire"
)

// maxClockError is the longest round trip of a usable clock sample, and the
// smallest difference from a sample that counts as a step.
const maxClockError = 500 * time.Millisecond

// realmClock is the median of the members' wall clocks.
//
// A peer's clock is kept as an offset from the local monotonic clock, so a step
// of the local wall clock moves one value only. The sample of a silent peer stays
// in use. With an even count, each of the two middle values is a
// median; the one nearest to the previous reading is chosen, so a wrong clock
// does not win even against a single other.
type realmClock struct {
	monotonic time.Duration
	wall      time.Time
	// anchorOffset is the offset of the previous reading that had a peer's sample.
	// At boot, when monotonic is 0, it is the last time in the log.
	anchorOffset int64
}

func (c *Core) computeClockOffset(wallMicros int64) int64 {
	return wallMicros - c.clock.monotonic.Microseconds()
}

func (c *Core) sampleClock(sender *peer, answer *wire.Answer) {
	if !sender.hasClockOffset || c.clock.monotonic-answer.ProbeSentAt <= maxClockError {
		sender.clockOffset, sender.hasClockOffset = c.computeClockOffset(answer.WallMicros), true
		c.Now() // Keeps the anchor current on a node that does not otherwise read the clock.
	}
}

func (c *Core) hasClockStepped(sender *peer, wallMicros int64) bool {
	difference := c.computeClockOffset(wallMicros) - sender.clockOffset
	return max(difference, -difference) > maxClockError.Microseconds()
}

// Now returns the realm clock at the time of the last Advance.
func (c *Core) Now() time.Time {
	offsets := append(make([]int64, 0, 8), c.computeClockOffset(c.clock.wall.UnixMicro()))
	for _, known := range c.peers {
		if known.hasClockOffset && known.member != nil {
			offsets = append(offsets, known.clockOffset)
		}
	}
	slices.Sort(offsets)
	offset, upper := offsets[(len(offsets)-1)/2], offsets[len(offsets)/2]
	if anchor := c.clock.anchorOffset; upper-anchor < anchor-offset {
		offset = upper
	}
	if len(offsets) > 1 {
		c.clock.anchorOffset = offset
	}
	return time.UnixMicro(offset + c.clock.monotonic.Microseconds()).UTC()
}
