package transfer

import (
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bufferpool"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// Share is a fraction of the sealed blocks of a transfer, in units of 1/FullShare.
type Share uint8

// FullShare is all blocks.
const FullShare Share = 16

const (
	shareInterval = 500 * time.Millisecond
	// shareHoldTime passes before a share grows that was cut because of a fast link or a saturated node.
	shareHoldTime = 5 * time.Second
	// fastLinkBytesPerSecond is 100 Mbit/s. One core can pack too little of that rate to be worth its time.
	fastLinkBytesPerSecond = 12.5e6
	// The transfers of a node whose round trip is below lanRoundTrip share one link, so their rates add up.
	lanRoundTrip = 15 * time.Millisecond
)

// shareController decides how many blocks one end of a transfer can afford to have packed.
//
// Packing nearly halves the bytes of a block, but costs both ends about five times the CPU time. That
// is a gain exactly while they would otherwise wait for the link. So each end measures the link's rate
// and its own busy time, which includes waiting for the node's scheduler, and keeps a part of its time
// idle. The sender uses the lower of the two shares, and sends the other blocks as they are stored.
type shareController struct {
	share, maxShare Share
	heldUntil       time.Time

	intervalStart time.Time
	busyTime      time.Duration
	byteCount     int64
}

func newShareController(maxShare Share) shareController {
	return shareController{share: maxShare, maxShare: maxShare}
}

// recordWork records that handling byteCount bytes of the link took from start to end.
func (c *shareController) recordWork(start, end time.Time, byteCount int) {
	if c.intervalStart.IsZero() {
		c.intervalStart = start
	}
	c.busyTime += end.Sub(start)
	c.byteCount += int64(byteCount)
	elapsed := end.Sub(c.intervalStart)
	if elapsed < shareInterval {
		return
	}
	switch busyFraction := c.busyTime.Seconds() / elapsed.Seconds(); {
	case float64(c.byteCount) > fastLinkBytesPerSecond*elapsed.Seconds():
		c.share, c.heldUntil = 0, end.Add(shareHoldTime)
	case busyFraction > 0.95:
		c.share, c.heldUntil = c.share/4, end.Add(shareHoldTime)
	case busyFraction > 0.8:
		c.share = c.share * 7 / 8
	case end.Before(c.heldUntil):
	case busyFraction < 0.4:
		c.share += FullShare / 4
	case busyFraction < 0.7:
		c.share++
	}
	*c = shareController{share: min(c.share, c.maxShare), maxShare: c.maxShare, heldUntil: c.heldUntil, intervalStart: end}
}

// recordWork is shareController.recordWork. On a LAN it also counts what the node's other transfers have received meanwhile.
func (r *Receiver) recordWork(start, end time.Time, byteCount int) {
	if total := r.options.LANBytes; total != nil {
		if r.window.baseRoundTrip < lanRoundTrip {
			byteCount = int(total.Add(int64(byteCount)) - r.lastLANBytes)
		}
		r.lastLANBytes = total.Load()
	}
	r.packing.recordWork(start, end, byteCount)
}

// shouldPackNext reports whether to pack the next block.
func (s *Sender) shouldPackNext() bool {
	s.accumulatedShare = s.accumulatedShare%FullShare + min(s.packing.share, s.receiverShare)
	return s.accumulatedShare >= FullShare
}

// packBatch replaces the queued batch, which is the one block of header, by its packed form if that is smaller.
func (s *Sender) packBatch(kind byte, end api.Position, header eventlog.Header) error {
	scratch := bufferpool.Get(len(s.buffer))
	defer bufferpool.Put(scratch)
	return runStep(s.schedule, s.isBulk, func() (int, error) {
		message := appendBatchMessage((*scratch)[:0], kind, end)
		batch, isPacked, err := s.packer.Pack(message, header)
		if isPacked {
			s.setBatch(append(s.buffer[:0], batch...), len(message))
		}
		return 0, err
	})
}

// storePacked is storeBlocks for the whole of a packed batch.
func (r *Receiver) storePacked(packed []byte) (isSealed bool, err error) {
	r.batchBytes = 0
	scratch := bufferpool.Get(4 * len(packed))
	defer bufferpool.Put(scratch)
	isSealed = eventlog.IsPackedBlockSealed(packed)
	return isSealed, runStep(r.options.Schedule, isSealed, func() (int, error) {
		raw, err := r.unpacker.Unpack((*scratch)[:0], packed, r.options.ReadTail())
		if err == nil {
			_, err = r.parseRequestedBlock(raw)
		}
		if err == nil {
			err = r.sink.AppendBlock(raw, false)
		}
		return len(packed), err
	})
}

// storePackedFiltered is storePacked for a filtered batch, which follows no event.
func (r *Receiver) storePackedFiltered(packed []byte) error {
	r.batchBytes = 0
	return runStep(r.options.Schedule, true, func() (int, error) {
		raw, err := r.unpacker.Unpack(nil, packed, new(eventlog.Block))
		if err == nil {
			err = r.options.FilteredSink.AppendFiltered(raw)
		}
		return len(packed), err
	})
}
