package index

import "github.com/kolvana/realmlog/api"

// The block table of a run has the last position of each block of the log in its
// extent. Confirming an ID decodes a whole block anyway, so an ID entry names only
// the block. Any partition of the extent would be correct; this one is the fastest.

// unlocatedBlockEvents is the length that stands in for a block that the log cannot locate.
const unlocatedBlockEvents = 512

// listBlockEnds does not fail, so that a flush never waits for the repair of a block.
func (m *memtable) listBlockEnds(source Source) ([]uint64, error) {
	var ends []uint64
	for first, last := m.first, m.bounds().last; first <= last; {
		end, err := source.FindBlockEnd(first)
		if err != nil {
			end = first + unlocatedBlockEvents - 1
		}
		ends, first = append(ends, uint64(min(end, last))), end+1
	}
	return ends, nil
}

func (inputs mergeInputs) listBlockEnds(Source) ([]uint64, error) {
	var ends []uint64
	for _, input := range inputs {
		ends = append(ends, make([]uint64, input.blockCount)...)
		if err := input.readSection(blockSection, ends[len(ends)-input.blockCount:]); err != nil {
			return nil, input.wrapError(err)
		}
	}
	return ends, nil
}

// readBlockEnd returns the position before the run for blockIndex -1.
func (r *run) readBlockEnd(blockIndex int) (api.Position, error) {
	if blockIndex < 0 {
		return r.first - 1, nil
	}
	if blockIndex >= r.blockCount {
		return 0, errMalformedPage
	}
	page, err := r.readCachedPage(r.findSection(blockSection) + blockIndex/wordsPerPage)
	if err != nil {
		return 0, err
	}
	return api.Position(decodeWord(page, blockIndex%wordsPerPage)), nil
}

func (r *run) readBlockRange(blockIndex int) (IDRange, error) {
	previous, err := r.readBlockEnd(blockIndex - 1)
	if err != nil {
		return IDRange{}, err
	}
	last, err := r.readBlockEnd(blockIndex)
	if err == nil && (previous < r.first-1 || previous >= last || last > r.last) {
		err = errMalformedPage
	}
	return IDRange{First: previous + 1, Last: last}, err
}
