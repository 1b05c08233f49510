package linkproxy

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestShaperTransmitsAtItsRateBehindABoundedQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var upload shaper
		upload.setConditions(Settings{UploadMbitPerSecond: 8, RTTMilliseconds: 600, QueueMilliseconds: 100}.selectConditions(DirectionUpload))
		start := time.Now()
		for range 1000 {
			require.NoError(t, upload.waitUntil(t.Context(), upload.scheduleSegment(1000).admission, 0))
		}
		require.InDelta(t, 0.9, time.Since(start).Seconds(), 0.001, "the sender may be one queue ahead of the transmitter")
		require.NoError(t, upload.waitForTransit(t.Context()))
		require.InDelta(t, 1.3, time.Since(start).Seconds(), 0.001, "another connection waits for the queue and the delay")
	})
}

func TestHealedBlackholeKeepsTheSpacingOfQueuedSegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var upload shaper
		upload.setConditions(conditions{bytesPerSecond: 1000})
		arrival := upload.scheduleSegment(1000).arrival
		upload.setConditions(conditions{bytesPerSecond: 1000, isBlackholed: true})
		time.AfterFunc(time.Minute, func() { upload.setConditions(conditions{bytesPerSecond: 1000}) })
		start := time.Now()
		require.NoError(t, upload.waitUntil(t.Context(), arrival, 1000))
		require.Equal(t, time.Minute+time.Second, time.Since(start))
	})
}

func TestJitterStaysWithinItsBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var upload shaper
		upload.setConditions(Settings{RTTMilliseconds: 100, JitterMilliseconds: 40}.selectConditions(DirectionUpload))
		distinctDelays := map[linkTime]bool{}
		for range 1000 {
			arrival := upload.scheduleSegment(1).arrival
			require.InDelta(t, 0.060, time.Duration(arrival).Seconds(), 0.0101)
			distinctDelays[arrival] = true
		}
		require.Greater(t, len(distinctDelays), 100)
	})
}
