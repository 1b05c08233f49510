package store

import (
	"slices"
	"time"
)

const passCostWindow = 8

// passCosts estimates the cost of a periodic task whose pause is a multiple of that cost. The duration of one pass
// is no estimate, because it includes any stall of the process or the disk. The zero value has no passes.
type passCosts struct{ durations []time.Duration }

// recordPass returns the shortest duration of the last passCostWindow passes, or 0 for the first pass.
func (c *passCosts) recordPass(duration time.Duration) (cost time.Duration) {
	c.durations = append(c.durations[max(0, len(c.durations)+1-passCostWindow):], duration)
	if len(c.durations) == 1 {
		return 0
	}
	return slices.Min(c.durations)
}
