package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// linkModel connects the dialing end, index 0, to the accepting end without delay.
type linkModel struct {
	ends    [2]*Liveness
	traffic [2][ConnectionCount]Traffic
	// dropped says whether what each end sends is lost.
	dropped           [2]bool
	elapsed           time.Duration
	pingCount         int
	suspectAt, failAt [2]time.Duration
}

func newLinkModel() *linkModel {
	return &linkModel{ends: [2]*Liveness{NewLiveness(startTime, true), NewLiveness(startTime, false)}}
}

func (m *linkModel) sendBytes(end, connection int, count uint64) (delivered bool) {
	m.traffic[end][connection].Sent += count
	delivered = !m.dropped[end] && m.failAt[end] == 0
	if delivered {
		m.traffic[1-end][connection].Received += count
	}
	return delivered
}

func (m *linkModel) advanceTime(duration time.Duration) {
	for range duration / LivenessInterval {
		m.elapsed += LivenessInterval
		for end, liveness := range m.ends {
			result := liveness.Step(startTime.Add(m.elapsed), m.traffic[end], time.Millisecond)
			if result.Suspect && m.suspectAt[end] == 0 {
				m.suspectAt[end] = m.elapsed
			}
			if result.Failed && m.failAt[end] == 0 {
				m.failAt[end] = m.elapsed
			}
			for connection, ping := range result.Ping {
				if ping && m.sendBytes(end, connection, pingBytes) {
					m.pingCount++
					m.sendBytes(1-end, connection, pingBytes)
				}
			}
		}
	}
}

func TestIdleLinkStaysUpOnUnderTenMegabytesADay(t *testing.T) {
	const packetHeaderBytes, tlsRecordBytes = 52, 22
	model := newLinkModel()
	model.advanceTime(24 * time.Hour)
	require.Zero(t, model.failAt)
	require.Zero(t, model.suspectAt)
	// A ping, its answer and the acknowledgement of the answer.
	byteCount := model.pingCount * (3*packetHeaderBytes + 2*(tlsRecordBytes+pingBytes))
	t.Logf("%d pings, %d bytes", model.pingCount, byteCount)
	require.Less(t, byteCount, 10_000_000)
}

func TestSilentFailureInAnyDirectionIsKnownAtBothEndsWithinFifteenSeconds(t *testing.T) {
	for _, dropped := range [][2]bool{{true, true}, {true, false}, {false, true}} {
		for start := time.Duration(0); start < 20*time.Second; start += LivenessInterval {
			model := newLinkModel()
			model.advanceTime(start)
			model.dropped = dropped
			model.advanceTime(15 * time.Second)
			require.NotContains(t, model.failAt, time.Duration(0), "dropped %v at %v", dropped, start)
			require.Greater(t, model.suspectAt[0], start)
			if dropped[1] {
				require.LessOrEqual(t, model.suspectAt[0]-start, 4500*time.Millisecond, "an end that hears nothing must redial sooner")
			}
		}
	}
}

func TestSlowUploadThatDelaysEveryPingIsNotSuspected(t *testing.T) {
	model := newLinkModel()
	model.dropped[0] = true
	for range 400 {
		for connection := range ConnectionCount {
			model.traffic[0][connection].Sent += 1000
			model.traffic[1][connection].Received += 1000
		}
		model.advanceTime(LivenessInterval)
	}
	require.Zero(t, model.suspectAt)
	require.Zero(t, model.failAt)
}

func TestDataSentJustAfterTheLastAnswerIsProbed(t *testing.T) {
	model := newLinkModel()
	model.sendBytes(1, ControlConnection, pingBytes)
	model.dropped = [2]bool{true, true}
	model.sendBytes(0, BulkConnection, 300)
	model.advanceTime(2 * time.Second)
	require.NotZero(t, model.suspectAt[0])
}

// measureControlTimeout returns when the accepting end fails a link that delivers only bulkBytes per step, on its bulk connection.
func measureControlTimeout(bulkBytes uint64) (elapsed time.Duration) {
	liveness, traffic := NewLiveness(startTime, false), [ConnectionCount]Traffic{}
	for ; !liveness.Step(startTime.Add(elapsed), traffic, 0).Failed; elapsed += LivenessInterval {
		traffic[BulkConnection].Received += bulkBytes
	}
	return elapsed
}

func TestControlConnectionMayWaitBehindABoundedQueueOfBulkData(t *testing.T) {
	require.Greater(t, measureControlTimeout(2000), 30*time.Second, "192 KiB take 25 s at 64 kbit/s")
	require.LessOrEqual(t, measureControlTimeout(2000), 2*time.Minute+LivenessInterval)
	require.Equal(t, controlTimeout+LivenessInterval, measureControlTimeout(100), "so few bytes are no queue")
	require.Equal(t, controlTimeout+LivenessInterval, measureControlTimeout(100_000), "the queue has long drained")
}
