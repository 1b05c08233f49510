package transfer

import "time"

// Share is a fraction of the sealed blocks of a transfer, in units of 1/FullShare.
type Share uint8

// FullShare is all blocks.
const FullShare Share = 16

const (
	shareInterval = 500 * time.Millisecond
	// saturatedInterval replaces shareInterval while an end has no idle time, and so keeps its link from being full.
	saturatedInterval = 125 * time.Millisecond
	// These pass before a share grows that was cut because of a fast link, or of a saturated node.
	fastLinkHoldTime, saturatedHoldTime = 5 * time.Second, time.Second
	// fastLinkBytesPerSecond is 100 Mbit/s. Packing at that rate takes more cores than the time that it saves is worth.
	fastLinkBytesPerSecond = 12.5e6
	// The transfers of a node whose round trip is below lanRoundTrip share one link, so their rates add up.
	lanRoundTrip = 15 * time.Millisecond
)

// saturatedQuarters has the part of a share that remains after each of consecutive saturated intervals. One stall costs little.
var saturatedQuarters = [...]Share{3, 3, 2}

// rateMeter measures a rate over consecutive intervals of at least shareInterval.
type rateMeter struct {
	start time.Time
	count int64
	// perSecond is that of the last complete interval.
	perSecond float64
}

// add reports whether it has completed an interval.
func (m *rateMeter) add(start, end time.Time, count int64) (isComplete bool) {
	if m.start.IsZero() {
		m.start = start
	}
	m.count += count
	elapsed := end.Sub(m.start)
	if elapsed >= shareInterval {
		*m = rateMeter{start: end, perSecond: float64(m.count) / elapsed.Seconds()}
	}
	return elapsed >= shareInterval
}

// shareController decides how many blocks one end of a transfer can afford to have packed.
//
// Packing halves the bytes of a block, but costs both ends about five times the CPU time. That is a gain
// exactly while they would otherwise wait for the link. So each end measures the link's rate and the time
// for which it holds up the link, which includes waiting for the node's scheduler, and keeps a part of its
// time idle. The sender uses the lower of the two shares, and sends the other blocks as they are stored.
type shareController struct {
	share, maxShare Share
	heldUntil       time.Time
	bytes           rateMeter

	intervalStart time.Time
	busyTime      time.Duration
	// saturatedCount counts the consecutive intervals without idle time.
	saturatedCount int
}

func newShareController(maxShare Share) shareController {
	return shareController{share: maxShare, maxShare: maxShare}
}

// recordWork records that handling byteCount bytes of the link took from start to end.
func (c *shareController) recordWork(start, end time.Time, byteCount int) {
	if c.bytes.add(start, end, int64(byteCount)) && c.bytes.perSecond > fastLinkBytesPerSecond {
		c.share, c.heldUntil = 0, end.Add(fastLinkHoldTime)
	}
	if c.intervalStart.IsZero() {
		c.intervalStart = start
	}
	c.busyTime += end.Sub(start)
	elapsed := end.Sub(c.intervalStart)
	busyFraction := c.busyTime.Seconds() / max(elapsed, saturatedInterval).Seconds()
	switch {
	case elapsed >= saturatedInterval && busyFraction > 0.95:
		c.saturatedCount = min(c.saturatedCount+1, len(saturatedQuarters))
		c.share = c.share * saturatedQuarters[c.saturatedCount-1] / 4
		if c.saturatedCount == len(saturatedQuarters) && c.heldUntil.Before(end.Add(saturatedHoldTime)) {
			c.heldUntil = end.Add(saturatedHoldTime)
		}
	case elapsed >= shareInterval:
		c.saturatedCount = 0
		c.adjustShare(end, busyFraction)
	default:
		return
	}
	c.intervalStart, c.busyTime = end, 0
}

func (c *shareController) adjustShare(now time.Time, busyFraction float64) {
	switch {
	case busyFraction > 0.8:
		c.share = c.share * 7 / 8
	case now.Before(c.heldUntil):
	case busyFraction < 0.4:
		c.share += FullShare / 4
	case busyFraction < 0.7:
		c.share++
	}
	c.share = min(c.share, c.maxShare)
}
