package eventlog

import (
	"context"
	"errors"
	"fmt"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
)

// Scrub verifies the checksums of about maxBytes of stored blocks, starting with
// the one that holds position from (0 means 1). It returns the position for the
// next call, or 0 at the end of the log, where it also rewrites a damaged tail
// file. Damage is not an error: it is reported by Damaged.
func (l *Log) Scrub(from api.Position, maxBytes int) (next api.Position, err error) {
	for next = max(1, from); next <= l.SealedEnd(); {
		var byteCount int
		next, byteCount, err = l.scrubAdjacent(next, maxBytes)
		if err != nil {
			return from, err
		}
		maxBytes -= byteCount
		if maxBytes <= 0 && next <= l.SealedEnd() {
			return next, nil
		}
	}
	return 0, l.scrubTailFile()
}

func (l *Log) scrubAdjacent(from api.Position, maxBytes int) (next api.Position, byteCount int, err error) {
	const maxReadBytes = 256 << 10
	l.layoutMutex.RLock()
	defer l.layoutMutex.RUnlock()
	current := l.state.Load()
	if from > current.sealedEnd() {
		return from, 0, nil
	}
	if current.isAbsent(from) {
		return current.findSegment(from).Last + 1, 0, nil
	}
	l.dropCacheAtSegmentStart(current, from)
	extents, err := l.locateBlocks(current, from)
	next = from
	if err == nil {
		buffer := readBuffers.get()
		defer readBuffers.put(buffer)
		var last Header
		*buffer, last, err = l.readExtents(current, (*buffer)[:0], extents.selectAdjacent(current.sealedEnd(), min(maxBytes, maxReadBytes)))
		next, byteCount = max(from, last.End.Position+1), max(len(*buffer), int(extents[0].length))
	}
	if !errors.Is(err, bincodec.ErrCorrupt) {
		return next, byteCount, err
	}
	return l.skipDamage(next), byteCount, nil
}

// dropCacheAtSegmentStart makes a pass over the log read the disk, because the page cache would hide its damage until a reboot.
func (l *Log) dropCacheAtSegmentStart(current *state, position api.Position) {
	if current.findSegment(position).First == position {
		l.fs.DropCache(l.formatSegmentPath(position))
	}
}

// VerifyChain is a thorough Scrub of the whole log: it decompresses each sealed
// block, recomputes its chain hash and checks its link to the preceding block.
// Damage is not an error: it is reported by Damaged.
func (l *Log) VerifyChain(ctx context.Context) error {
	var previous event.Mark
	for position := api.Position(1); position <= l.SealedEnd() && ctx.Err() == nil; {
		switch end, err := l.verifyBlock(position, previous); {
		case err == nil:
			previous, position = end, end.Position+1
		case errors.Is(err, ErrNotLocal):
			position = end.Position + 1
		case errors.Is(err, bincodec.ErrCorrupt):
			position = l.skipDamage(position)
		default:
			return err
		}
	}
	return ctx.Err()
}

// verifyBlock verifies the block that starts at position, and its link to previous if they are adjacent.
func (l *Log) verifyBlock(position api.Position, previous event.Mark) (end event.Mark, err error) {
	l.layoutMutex.RLock()
	defer l.layoutMutex.RUnlock()
	current := l.state.Load()
	if position > current.sealedEnd() {
		return current.sealedMark(), nil
	}
	if current.isAbsent(position) {
		return event.Mark{Position: current.findSegment(position).Last}, ErrNotLocal
	}
	l.dropCacheAtSegmentStart(current, position)
	extents, err := l.locateBlocks(current, position)
	if err != nil {
		return end, err
	}
	err = l.useHeader(current, extents[0], func(header Header) error {
		end = header.End
		if previous.Position == header.Previous.Position && previous != header.Previous {
			return l.recordDamage(header.Range(), fmt.Errorf("%w: block follows %v, expected %v", bincodec.ErrCorrupt, header.Previous, previous))
		}
		return l.recordDamage(header.Range(), header.verifySealed(header.Previous))
	})
	return end, err
}

// skipDamage returns the first position at or after position that is not known to be damaged.
func (l *Log) skipDamage(position api.Position) api.Position {
	if damaged, found := l.damage.findOverlap(Range{position, position}); found {
		return damaged.Last + 1
	}
	return position
}

// scrubTailFile rewrites the tail file from memory if it has lost synced records.
func (l *Log) scrubTailFile() error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	l.fs.DropCache(l.formatTailPath())
	data, err := salvageAndReplace(l.fs, l.formatTailPath())
	if err != nil {
		// A replacement may have failed after its rename.
		l.isDirectoryDirty.Store(true)
	}
	if err != nil && !vfs.IsDataLoss(err) {
		return err
	}
	_, validBytes, err := decodeTailFile(data)
	if err != nil || int64(validBytes) >= l.synced.tailBytes {
		return err
	}
	l.synced.tailBytes, l.synced.isUncertain = 0, true
	return l.syncCurrentState()
}
