package memory

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var burst atomic.Pointer[[2 * maxIdleAllocatedBytes]byte]

func TestMemoryIsReleasedOnlyAfterABurstHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var releaseCount atomic.Int64
		go ReleaseWhenIdle(t.Context(), func() { releaseCount.Add(1) })
		for range 3 {
			burst.Store(new([2 * maxIdleAllocatedBytes]byte))
			time.Sleep(idleCheckInterval)
			synctest.Wait()
		}
		require.Zero(t, releaseCount.Load())
		time.Sleep(time.Hour)
		require.EqualValues(t, releasesPerBurst, releaseCount.Load())
	})
}
