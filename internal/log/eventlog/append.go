package eventlog

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
)

// transaction builds the next state of a log. Nothing is visible, and nothing
// is written, until all of its input has been accepted.
type transaction struct {
	next   state
	hasher *tailHasher
	// encoded has the new sealed blocks, and extents their offsets within it.
	encoded []byte
	extents []extent
	// lastSealed has the blocks to cache once they are written, because live readers still need them.
	lastSealed []*Block
}

var transactions pool[transaction]

func (t *transaction) release() {
	*t = transaction{encoded: t.encoded[:0], extents: t.extents[:0]}
	transactions.put(t)
}

// Append copies events to the end of the log, atomically for readers and
// without an fsync. Positions must continue from End. After an error, such as
// a full disk, the log is unchanged and the call can be repeated.
func (l *Log) Append(events []api.Event) error {
	if len(events) == 0 {
		return nil
	}
	if len(l.state.Load().pending) >= maxPendingBlocks {
		if err := l.storePending(); err != nil {
			return err
		}
	}
	return l.runTransaction(func(t *transaction) error {
		var view row
		for index := range events {
			if actual, expected := events[index].Position, t.next.tail.Last()+1; actual != expected {
				return fmt.Errorf("%w: event has position %d, expected %d", ErrOutOfRange, actual, expected)
			}
			if err := view.setEvent(&events[index]); err != nil {
				return err
			}
			t.appendRow(&view)
		}
		t.updateEnd()
		if !l.encodesInBackground {
			t.encodePending()
		}
		return nil
	})
}

// AppendBlock appends consecutive blocks or fragments from Export, with the guarantees of
// Append. A sealed block must follow the last sealed block; it replaces the tail
// and is stored verbatim. A fragment must follow End.
//
// The checksum and the link to the preceding hash are always checked. A sealed
// block is decompressed only with verifyChain, which checks that its events
// produce its end hash and begin with the tail.
func (l *Log) AppendBlock(raw []byte, verifyChain bool) error {
	return l.runTransaction(func(t *transaction) error {
		for {
			header, err := ParseHeader(raw)
			if err != nil {
				return err
			}
			if header.IsSealed {
				err = t.appendSealed(raw[:header.Length], header, verifyChain)
			} else {
				err = t.appendFragment(header)
			}
			raw = raw[header.Length:]
			if err != nil || len(raw) == 0 {
				return err
			}
		}
	})
}

func (l *Log) runTransaction(build func(*transaction) error) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if err := l.CheckWritable(); err != nil {
		return err
	}
	t := transactions.get()
	defer t.release()
	t.next, t.hasher, l.hasher = *l.state.Load(), l.hasher, nil
	copy(t.next.earlierEnds[1:], t.next.earlierEnds[:])
	t.next.earlierEnds[0] = t.next.end
	if err := build(t); err != nil {
		return err
	}
	if err := l.writeBlocks(t); err != nil {
		return err
	}
	l.hasher = t.hasher
	addedCount := len(t.next.pending) - len(l.state.Load().pending)
	l.publishState(new(t.next))
	if addedCount > 0 {
		l.scheduleEncoder(addedCount)
	}
	return nil
}

func (t *transaction) updateEnd() {
	if t.hasher == nil {
		t.hasher = new(tailHasher)
	}
	t.next.end = t.hasher.computeMark(&t.next.tail)
}

func (t *transaction) appendRow(view *row) {
	tail := &t.next.tail
	tail.appendRow(view)
	if !tail.isFullAt(tail.Len()) {
		return
	}
	t.updateEnd()
	sealed := *tail
	t.next.pending = append(t.next.pending, &sealed)
	t.startTail(t.next.end)
	// The next block is probably of similar size.
	tail.rows = make([]byte, 0, min(len(sealed.rows), blockRowBytes)*33/32)
	tail.rowEnds = make([]uint32, 0, sealed.Len())
}

// addEncoded replaces t.encoded with extended, which adds the block of header to it.
func (t *transaction) addEncoded(extended []byte, header Header) {
	t.extents = append(t.extents, extent{header.Range(), int64(len(t.encoded)), int64(len(extended) - len(t.encoded))})
	t.encoded = extended
}

func (t *transaction) startTail(previous event.Mark) {
	t.next.tail, t.next.end, t.hasher = Block{previous: previous, columns: AllColumns}, previous, nil
}

func (t *transaction) appendSealed(raw []byte, header Header, verifyChain bool) error {
	if err := checkChain(header.Previous, t.next.tail.previous); err != nil {
		return err
	}
	if header.End.Position <= t.next.end.Position {
		return fmt.Errorf("%w: block %v ends within the tail, which ends at %d", ErrChainMismatch, header.Range(), t.next.end.Position)
	}
	if verifyChain {
		if err := header.verifySealed(t.next.end); err != nil {
			return err
		}
	}
	t.encodePending()
	t.addEncoded(append(t.encoded, raw...), header)
	t.startTail(header.End)
	return nil
}

func (t *transaction) appendFragment(header Header) error {
	if err := checkChain(header.Previous, t.next.end); err != nil {
		return err
	}
	fragment := scratchBlocks.get()
	defer scratchBlocks.put(fragment)
	if err := header.decodeInto(fragment, AllColumns); err != nil {
		return err
	}
	var view row
	for index := range fragment.Len() {
		fragment.readRow(index, &view)
		t.appendRow(&view)
	}
	t.updateEnd()
	t.encodePending()
	return checkChain(header.End, t.next.end)
}

// writeBlocks writes the sealed blocks of t to the active segment in one call.
func (l *Log) writeBlocks(t *transaction) error {
	if len(t.extents) == 0 {
		return nil
	}
	next := &t.next
	fullSegment, fullIndex := Range{next.activeStart(), t.extents[0].First - 1}, next.activeIndex
	startsSegment := next.activeBytes >= LimitSegmentBytes(l.segmentBytes, l.segmentLimit)
	if startsSegment {
		next.segmentStarts, next.activeIndex, next.activeBytes = append(next.segmentStarts, t.extents[0].First), nil, 0
	}
	for _, block := range t.extents {
		toggleOffsetMask(t.encoded[block.offset:], next.activeBytes+block.offset)
		block.offset += next.activeBytes
		next.activeIndex = append(next.activeIndex, block)
	}
	file, err := l.openOrCreateFile(l.formatSegmentPath(next.activeStart()))
	if err != nil {
		return err
	}
	l.recordSizeBeforeWrite(next.activeStart(), file)
	if _, err := file.WriteAt(t.encoded, next.activeBytes); err != nil {
		return errors.Join(cmp.Or(l.undoWrite(file, next.activeBytes), err), file.Close())
	}
	if err := l.retainSegment(Range{next.activeStart(), t.extents[len(t.extents)-1].Last}, file); err != nil {
		return err
	}
	next.activeBytes += int64(len(t.encoded))
	for _, block := range t.lastSealed {
		l.cache.putBlock(next.generation, block)
	}
	if startsSegment {
		l.saveIndex(fullSegment, fullIndex)
		l.cache.putIndex(next.generation, fullSegment.First, fullIndex)
	}
	return nil
}
