package transfer

import (
	"cmp"
	"time"
)

// Defaults of the window bounds in FetchOptions.
const (
	DefaultMinWindowBytes = 16 << 10
	DefaultMaxWindowBytes = 8 << 20
)

const (
	// initialWindowBytes just covers 2 Mbit/s at 600 ms, where each round of a ramp costs most.
	initialWindowBytes = 192 << 10
	// windowGain is the window in bandwidth-delay products. The excess over 1 is the standing queue.
	windowGain = 1.5
	// lossyWindowGain replaces windowGain for lossyRounds after a packet loss. Each retransmission
	// of a packet keeps all later bytes from the receiver for one more round trip.
	lossyWindowGain = 5
	lossyRounds     = 4
	// rampGrowth bounds the window's growth per received byte during a ramp.
	rampGrowth = 3
	// schedulingDelay is added to the round trip, so that a LAN window covers goroutine and disk delays.
	schedulingDelay = 10 * time.Millisecond
	// busyHostDelay replaces it while the receiver's cores are scarce. Its own delays then look like a queue on the link, and would keep the link idle.
	busyHostDelay = 150 * time.Millisecond
	// grantsPerWindow limits the count of credit messages.
	grantsPerWindow = 8
	// calibrationRounds is the longest interval between measurements of the idle round trip.
	calibrationRounds = 200
)

// window decides how much credit a receiver grants: enough to fill the link,
// but little more, because the excess waits in a modem's buffer in front of
// forwarded appends and keepalives.
//
// A round lasts from a grant until the first byte that needed it arrives, which
// is one round trip including queueing. The bytes received meanwhile give the
// delivery rate, and the window becomes windowGain x rate x base round trip,
// the base being the shortest round. A round in which the source ran out of
// events measures nothing and is discarded.
//
// A round without queueing shows that the link is not full, and starts a ramp:
// the window follows the arrival rate within the next burst.
//
// A longer path looks the same as a queue and would shrink the window forever.
// So when the estimate halves, and periodically, the receiver calibrates: it lets
// the link drain and takes the next round as the new base. That idles the link
// for one round trip.
//
// Any other round that begins with no byte in flight shows that the window was too small to cover the
// delays of the two hosts. It has no rate, so the window doubles, up to initialWindowBytes.
//
// While packets are being lost, rounds are long without a queue. The window is then
// larger and does not calibrate, and TCP's congestion control bounds the queue.
type window struct {
	minBytes, maxBytes, sizeBytes int64
	receivedBytes, grantedBytes   int64
	baseRoundTrip                 time.Duration
	// isHostBusy selects busyHostDelay.
	isHostBusy bool

	round, ramp measurement
	// roundEndBytes is the credit that was granted before the round began.
	roundEndBytes int64
	// isRoundDrained is true if the round began a calibration.
	isRoundDrained bool
	isDraining     bool
	// peakEstimate and roundCount are since the last calibration.
	peakEstimate int64
	roundCount   int
	// outOfOrderCount is the last argument of recordOutOfOrder.
	outOfOrderCount      uint32
	remainingLossyRounds int
}

// measurement is the start of an interval over which the delivery rate is measured.
type measurement struct {
	isActive   bool
	startTime  time.Time
	startBytes int64
}

func newWindow(minBytes, maxBytes int) window {
	w := window{maxBytes: int64(max(1, cmp.Or(maxBytes, DefaultMaxWindowBytes))), isDraining: true}
	w.minBytes = int64(max(1, cmp.Or(minBytes, DefaultMinWindowBytes)))
	w.setSize(initialWindowBytes)
	return w
}

func (w *window) setSize(byteCount int64) { w.sizeBytes = min(max(byteCount, w.minBytes), w.maxBytes) }

// estimateRoundTrip returns the duration of a round without a queue on the link.
func (w *window) estimateRoundTrip() time.Duration {
	if w.isHostBusy {
		return w.baseRoundTrip + busyHostDelay
	}
	return w.baseRoundTrip + schedulingDelay
}

// computeMinGrant returns the least credit that is worth a message. The part of the window that covers
// schedulingDelay is granted at once, because on a LAN each block would otherwise be a write of its own.
func (w *window) computeMinGrant() int64 {
	delayBytes := float64(w.sizeBytes) / windowGain * float64(schedulingDelay) / float64(w.baseRoundTrip+schedulingDelay)
	return max(w.sizeBytes/grantsPerWindow, min(int64(delayBytes), maxStoreBytes))
}

// grantCredit returns the new total credit, if a message is due.
func (w *window) grantCredit(now time.Time) (totalBytes int64, isDue bool) {
	totalBytes = w.receivedBytes + w.sizeBytes
	if totalBytes-w.grantedBytes <= w.computeMinGrant() || w.isDraining && w.receivedBytes < w.grantedBytes {
		return 0, false
	}
	if !w.round.isActive {
		w.round, w.roundEndBytes, w.isRoundDrained = measurement{true, now, w.receivedBytes}, w.grantedBytes, w.isDraining
	}
	w.grantedBytes, w.isDraining = totalBytes, false
	return totalBytes, true
}

func (w *window) recordArrival(now time.Time, byteCount int) {
	w.receivedBytes += int64(byteCount)
	if w.round.isActive && w.receivedBytes > w.roundEndBytes {
		w.finishRound(now)
	} else if w.ramp.isActive {
		estimate := w.estimateSize(w.ramp, now, w.receivedBytes)
		w.setSize(min(max(estimate, w.sizeBytes), w.sizeBytes+rampGrowth*int64(byteCount)))
	}
}

// recordOutOfOrder takes the connection's total count of packets that have arrived out of order.
func (w *window) recordOutOfOrder(packetCount uint32) {
	if packetCount != w.outOfOrderCount {
		w.outOfOrderCount, w.remainingLossyRounds, w.isDraining = packetCount, lossyRounds, false
	}
}

// recordIdleSource discards the running measurements, and leaves enough credit for a burst of live events.
func (w *window) recordIdleSource() {
	w.round.isActive, w.ramp.isActive, w.isDraining = false, false, false
	w.setSize(max(w.sizeBytes, initialWindowBytes))
	// The path may change unobserved, so a much lower first estimate causes a calibration.
	w.peakEstimate = w.sizeBytes
}

// recordPause discards the running measurements if the receiver's own pause from
// start to end is most of the round. The window would shrink to the paced rate,
// and the same bytes would arrive in many more packets.
func (w *window) recordPause(start, end time.Time) {
	if end.Sub(start) > w.estimateRoundTrip()/2 {
		w.round.isActive, w.ramp.isActive, w.isDraining = false, false, false
		w.setSize(max(w.sizeBytes, initialWindowBytes))
	}
}

func (w *window) estimateSize(start measurement, now time.Time, endBytes int64) int64 {
	rate := float64(endBytes-start.startBytes) / max(now.Sub(start.startTime), time.Microsecond).Seconds()
	return int64(min(windowGain*rate*w.estimateRoundTrip().Seconds(), float64(w.maxBytes)))
}

func (w *window) finishRound(now time.Time) {
	duration := now.Sub(w.round.startTime)
	if w.isRoundDrained {
		w.baseRoundTrip, w.peakEstimate, w.roundCount = duration, 0, 0
	}
	w.baseRoundTrip = min(w.baseRoundTrip, duration)
	estimate := w.estimateSize(w.round, now, w.roundEndBytes)
	hasQueue := duration > w.estimateRoundTrip()*9/8
	w.round.isActive, w.ramp = false, measurement{!hasQueue, now, w.receivedBytes}
	w.peakEstimate = max(w.peakEstimate, estimate)
	w.roundCount++
	switch {
	case w.remainingLossyRounds > 0:
		w.remainingLossyRounds--
		// The rate of a single round is erratic, because each retransmission releases a burst.
		w.setSize(max(int64(float64(estimate)*lossyWindowGain/windowGain), w.sizeBytes*7/8))
		// The base may include a retransmission, so it is measured again soon after the loss has ended.
		w.roundCount = calibrationRounds - 4*lossyRounds
	case !w.isRoundDrained && w.round.startBytes >= w.roundEndBytes:
		w.setSize(max(w.sizeBytes, min(2*w.sizeBytes, initialWindowBytes)))
	case hasQueue:
		w.setSize(estimate)
		w.isDraining = estimate < w.peakEstimate/2 || w.roundCount > calibrationRounds
	default:
		w.setSize(max(estimate, w.sizeBytes))
	}
}
