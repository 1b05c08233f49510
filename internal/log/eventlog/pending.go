package eventlog

import (
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
)

const (
	// maxPendingBlocks is the count of pending blocks from which Append stores them itself.
	maxPendingBlocks = 16
	// encoderGroupBlocks blocks share one goroutine start, one write and the loading of the encoder's tables into the CPU cache.
	encoderGroupBlocks = 6
	// encoderDelay is the time without a new block after which a smaller group is stored.
	encoderDelay = 10 * time.Millisecond
)

// findMemoryBlock returns the pending block or the tail that holds position,
// which must be above sealedEnd. Beyond the end of the log it returns the tail.
func (s *state) findMemoryBlock(position api.Position) *Block {
	for _, block := range s.pending {
		if position <= block.Last() {
			return block
		}
	}
	return &s.tail
}

// sealedMark returns the mark of the last event that is in a segment.
func (s *state) sealedMark() event.Mark { return s.findMemoryBlock(0).previous }

// encodePending moves the pending blocks of t.next to t.encoded.
func (t *transaction) encodePending() {
	for _, block := range t.next.pending {
		header := Header{Previous: block.previous, End: t.next.findMemoryBlock(block.Last() + 1).previous, IsSealed: true}
		t.addEncoded(encodeBlock(t.encoded, block, header), header)
	}
	if count := len(t.next.pending); count > 0 {
		t.lastSealed, t.next.pending = t.next.pending[count-1:], nil
	}
}

// scheduleEncoder makes sure that a goroutine will store the pending blocks, of which addedCount are
// new. If it fails they stay pending, and a later Append or Sync reports the error. It requires writeMutex.
func (l *Log) scheduleEncoder(addedCount int) {
	store := func() { _ = l.storePending() }
	l.ungroupedBlockCount += addedCount
	switch {
	case l.ungroupedBlockCount >= encoderGroupBlocks:
		l.ungroupedBlockCount = 0
		go store()
	case l.encoderTimer == nil:
		l.encoderTimer = time.AfterFunc(encoderDelay, store)
	default:
		l.encoderTimer.Reset(encoderDelay)
	}
}

// storePending writes the blocks that are pending now. It encodes them without blocking the writer.
func (l *Log) storePending() error {
	l.encodeMutex.Lock()
	defer l.encodeMutex.Unlock()
	before := l.state.Load()
	if len(before.pending) == 0 {
		return nil
	}
	t := transactions.get()
	defer t.release()
	t.next = *before
	t.encodePending()
	t.lastSealed = before.pending[max(0, len(before.pending)-maxPendingBlocks):]

	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	t.next = *l.state.Load()
	// AppendBlock may have stored the same blocks meanwhile.
	if err := l.CheckWritable(); err != nil || !slices.Contains(t.next.pending, before.pending[0]) {
		return err
	}
	t.next.pending = slices.Clone(t.next.pending[len(before.pending):])
	if err := l.writeBlocks(t); err != nil {
		return err
	}
	l.state.Store(new(t.next))
	return nil
}

// storeCurrentState returns a state without pending blocks that has all events appended before the call.
func (l *Log) storeCurrentState() (*state, error) {
	for end := l.End(); ; {
		current := l.state.Load()
		if len(current.pending) == 0 {
			return current, nil
		}
		if mark := current.sealedMark(); mark.Position >= end {
			stored := *current
			stored.pending, stored.tail, stored.end = nil, Block{previous: mark, columns: AllColumns}, mark
			return &stored, nil
		}
		if err := l.storePending(); err != nil {
			return nil, err
		}
	}
}
