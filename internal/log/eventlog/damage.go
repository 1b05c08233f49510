package eventlog

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
)

// Damaged returns the sorted ranges of whole blocks that Open, a read or Scrub
// found unreadable and that have not been repaired.
func (l *Log) Damaged() []Range { return l.damage.listRanges() }

// recordDamage remembers positions as damaged if err is bincodec.ErrCorrupt, and returns err with context.
func (l *Log) recordDamage(positions Range, err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, bincodec.ErrCorrupt) {
		l.damage.add(positions)
	}
	return fmt.Errorf("event log %s, positions %v: %w", l.directory, positions, err)
}

// ConfirmDamage reads each range of Damaged that overlaps positions again, and
// returns the parts that are lost. The intact parts are removed from Damaged.
//
// A single EIO adds a block to Damaged. That justifies a repair, but a caller
// may truncate only at a confirmed range. A disk that fails as a whole confirms
// nothing and returns an error: see vfs.SalvageFile.
func (l *Log) ConfirmDamage(positions Range) ([]Range, error) {
	// This excludes truncations and repairs.
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	// Concurrent reads may add unconfirmed ranges to l.damage, so the result is a separate set.
	var confirmed rangeSet
	for _, suspected := range l.Damaged() {
		if !suspected.overlaps(positions) {
			continue
		}
		intactBlocks, err := l.findIntactBlocks(suspected)
		if err != nil {
			return nil, err
		}
		confirmed.add(suspected)
		for _, intact := range intactBlocks {
			confirmed.remove(intact)
			l.damage.remove(intact)
			l.changed.Broadcast()
		}
	}
	return confirmed.listRanges(), nil
}

// findIntactBlocks returns the blocks in suspected that are indexed and pass the checks of RepairBlock.
func (l *Log) findIntactBlocks(suspected Range) (intactBlocks []Range, _ error) {
	current := l.state.Load()
	for position := suspected.First; position <= min(suspected.Last, current.sealedEnd()); {
		segment := current.findSegment(position)
		blocks, scanErr := l.scanSegment(segment, vfs.SalvageFile)
		index, indexErr := l.loadIndex(current, segment)
		if err := errors.Join(scanErr, indexErr); err != nil {
			return nil, err
		}
		for _, block := range blocks {
			if header := block.header; header.Range().overlaps(suspected) && slices.Contains(index, block.toExtent()) &&
				header.verifySealed(header.Previous) == nil && !errors.Is(l.checkNeighbors(header), ErrChainMismatch) {
				intactBlocks = append(intactBlocks, header.Range())
			}
		}
		position = segment.Last + 1
	}
	return intactBlocks, nil
}
