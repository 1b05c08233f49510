package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The link is a queue in virtual time.
func TestChunkWindowFillsALinkWithAShortQueue(t *testing.T) {
	const roundTrip, duration = 600 * time.Millisecond, 5 * time.Minute
	for _, mbitPerSecond := range []float64{0.5, 2, 50} {
		type piece struct{ sentAt, acknowledgedAt time.Duration }
		var window chunkWindow
		var inFlight []piece
		var now, idleAt, busyTime, maxQueueDelay time.Duration
		pieceTime := time.Duration(chunkPieceBytes / (mbitPerSecond * bytesPerMbit) * float64(time.Second))
		for now < duration {
			for window.tryAcquire() {
				maxQueueDelay = max(maxQueueDelay, idleAt-now)
				idleAt, busyTime = max(idleAt, now)+pieceTime, busyTime+pieceTime
				inFlight = append(inFlight, piece{now, idleAt + roundTrip})
			}
			now = inFlight[0].acknowledgedAt
			window.release(now-inFlight[0].sentAt, roundTrip)
			inFlight = inFlight[1:]
		}
		t.Log(mbitPerSecond, maxQueueDelay, float64(busyTime)/float64(duration))
		require.Less(t, maxQueueDelay, 500*time.Millisecond, "%v Mbit/s", mbitPerSecond)
		require.Greater(t, busyTime, duration*2/3, "%v Mbit/s", mbitPerSecond)
	}
}
