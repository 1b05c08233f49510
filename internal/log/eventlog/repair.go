package eventlog

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
)

// RepairBlock replaces a damaged block by a replica's copy, which may be
// compressed differently. It ignores a block that is not known to be damaged.
//
// The copy must link to every intact neighbor, and to at least one. Only the
// last block of a longer range proves that the replica has the same history, so
// the caller must first compare MarkAt of the range's last position with the
// replica's. The repair of a range is durable once its last block is repaired,
// and an incomplete one after Sync.
func (l *Log) RepairBlock(raw []byte) error {
	header, err := parseSingleHeader(raw)
	if err != nil {
		return err
	}
	if err := header.verifySealed(header.Previous); err != nil {
		return err
	}
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	if err := l.CheckWritable(); err != nil {
		return err
	}
	positions := header.Range()
	damaged, isDamaged := l.damage.findOverlap(positions)
	if !isDamaged {
		return nil
	}
	if err := l.checkNeighbors(header); err != nil {
		return err
	}
	if l.state.Load().findSegment(positions.First).First != l.repaired.First {
		if err := l.syncRepairedSegment(); err != nil {
			return err
		}
	}
	segment, err := l.replaceBlock(slices.Clone(raw), positions)
	if err != nil {
		return err
	}
	if positions.Last >= min(damaged.Last, segment.Last) {
		if err := l.syncRepairedSegment(); err != nil {
			return err
		}
	}
	l.damage.remove(positions)
	l.changed.Broadcast()
	return nil
}

// syncRepairedSegment makes all repaired blocks durable.
func (l *Log) syncRepairedSegment() error {
	if l.repaired.file == nil {
		return nil
	}
	if err := errors.Join(l.syncSegment(l.repaired.Range), l.syncDirectory()); err != nil {
		return err
	}
	l.repaired.releaseFile()
	return nil
}

// writeRepairedBlock writes raw at offset of segment, which becomes l.repaired.
func (l *Log) writeRepairedBlock(segment Range, raw []byte, offset int64) error {
	if err := l.replaceIfUnreadable(segment, offset, len(raw)); err != nil {
		return err
	}
	file, err := l.openOrCreateFile(l.formatSegmentPath(segment.First))
	if err != nil {
		return err
	}
	l.repaired.Range = segment
	if err := l.recordFailure(l.repaired.replaceFile(file)); err != nil {
		return err
	}
	_, err = file.WriteAt(raw, offset)
	return err
}

func (l *Log) checkNeighbors(header Header) error {
	isLinked := false
	for _, mark := range []event.Mark{header.Previous, header.End} {
		local, err := l.MarkAt(mark.Position)
		if errors.Is(err, bincodec.ErrCorrupt) {
			continue
		}
		if err != nil {
			return err
		}
		if err := checkChain(mark, local); err != nil {
			return err
		}
		isLinked = true
	}
	if !isLinked {
		return fmt.Errorf("%w: both neighbors of block %v are damaged; repair a range in order", bincodec.ErrCorrupt, header.Range())
	}
	return nil
}

// replaceBlock writes raw, which it modifies, to its segment and updates the segment's index.
func (l *Log) replaceBlock(raw []byte, positions Range) (segment Range, err error) {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.layoutMutex.Lock()
	defer l.layoutMutex.Unlock()
	next := *l.state.Load()
	segment = next.findSegment(positions.First)
	if positions.Last > segment.Last {
		return segment, fmt.Errorf("%w: block %v exceeds segment %v", ErrChainMismatch, positions, segment)
	}
	index, err := l.loadIndex(&next, segment)
	if err != nil {
		return segment, err
	}
	// Offsets may change. The next load of the index that misses the cache rebuilds the file.
	if err := l.fs.Remove(l.formatIndexPath(segment)); err != nil {
		return segment, err
	}
	l.isDirectoryDirty.Store(true)
	index, offset := index.allocateExtent(positions, int64(len(raw)))
	toggleOffsetMask(raw, offset)
	if err := l.writeRepairedBlock(segment, raw, offset); err != nil {
		return segment, err
	}
	if segment.First == next.activeStart() {
		next.activeIndex, next.activeBytes = index, max(next.activeBytes, index.findEndOffset())
		l.state.Store(&next)
	} else {
		l.cache.putIndex(next.generation, segment.First, index)
	}
	return segment, nil
}

// allocateExtent returns a copy of s in which positions is a block of length
// bytes: directly after its predecessor if it fits there, else after all blocks.
func (s segmentIndex) allocateExtent(positions Range, length int64) (_ segmentIndex, offset int64) {
	others := slices.DeleteFunc(slices.Clone(s), func(block extent) bool { return block.overlaps(positions) })
	insertionIndex := others.search(positions.First)
	if insertionIndex > 0 {
		offset = others[insertionIndex-1].endOffset()
	}
	if slices.ContainsFunc(others, func(block extent) bool { return block.offset < offset+length && offset < block.endOffset() }) {
		offset = others.findEndOffset()
	}
	return slices.Insert(others, insertionIndex, extent{positions, offset, length}), offset
}
