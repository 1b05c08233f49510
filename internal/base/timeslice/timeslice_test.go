package timeslice

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulateWork returns the share of the time spent on work, and the share of the yields that were made.
func simulateWork(yieldTime time.Duration) (workShare, yieldShare float64) {
	const sliceCount, sliceTime = 10_000, 200 * time.Microsecond
	var state backoff
	var now time.Duration
	for range sliceCount {
		if now += sliceTime; state.allowsYield(now) {
			state.recordYield(now, now+yieldTime)
			now, yieldShare = now+yieldTime, yieldShare+1.0/sliceCount
		}
	}
	return float64(sliceCount*sliceTime) / float64(now), yieldShare
}

func TestWorkYieldsToShortTasksButIsNotStarvedByLongOnes(t *testing.T) {
	_, yieldShare := simulateWork(100 * time.Microsecond)
	require.InDelta(t, 1, yieldShare, 0.001)
	workShare, _ := simulateWork(4 * time.Millisecond)
	require.Greater(t, workShare, 0.8)
}
