package index

// idReader yields ID entries with block indexes in ascending order.
type idReader interface {
	// readEntries returns a batch that is valid until the next call. It is empty after the last entry.
	readEntries() ([]uint64, error)
}

// visitEntries calls visit for each batch of reader, until either fails.
func visitEntries(reader idReader, visit func([]uint64) error) error {
	for {
		entries, err := reader.readEntries()
		if err != nil || len(entries) == 0 {
			return err
		}
		if err := visit(entries); err != nil {
			return err
		}
	}
}

// sliceIDReader yields entries that are in memory.
type sliceIDReader []uint64

func (r *sliceIDReader) readEntries() ([]uint64, error) {
	batch := (*r)[:min(len(*r), maxPageEntries)]
	*r = (*r)[len(batch):]
	return batch, nil
}

func (m *memtable) newIDReader(blockEnds []uint64) idReader {
	blockByOffset := make([]uint32, 1, 1+m.countEvents())
	for blockIndex, end := range blockEnds {
		for len(blockByOffset) <= int(end+1-uint64(m.first)) {
			blockByOffset = append(blockByOffset, uint32(blockIndex))
		}
	}
	entries := sliceIDReader(m.ids.sortWords())
	for entryIndex, entry := range entries {
		entries[entryIndex] = entry&^idOffsetMask | uint64(blockByOffset[entry&idOffsetMask])
	}
	return &entries
}

// runIDReader yields the entries of a run by page, with blockShift added to their block indexes.
type runIDReader struct {
	pages      pageScanner
	blockShift uint64
	pageIndex  int
	buffer     [maxPageEntries]uint64
}

func (r *runIDReader) readEntries() ([]uint64, error) {
	source := r.pages.run
	if r.pageIndex == source.idPageCount {
		return nil, nil
	}
	page, err := r.pages.readPage(source.findSection(idSection) + r.pageIndex)
	if err != nil {
		return nil, source.wrapError(err)
	}
	r.pageIndex++
	return source.computeIDLayout().decodePage(&r.buffer, (*[pageBytes]byte)(page), r.blockShift), nil
}

// newIDReader returns a binary tree of mergers.
func (inputs mergeInputs) newIDReader([]uint64) idReader {
	var readers []idReader
	blockShift := 0
	for _, input := range inputs {
		readers = append(readers, &runIDReader{pages: pageScanner{run: input}, blockShift: uint64(blockShift)})
		blockShift += input.blockCount
	}
	for len(readers) > 1 {
		readers = append(readers[2:], &idMerger{inputs: [2]idReader(readers)})
	}
	return readers[0]
}

// idMerger yields the entries of two readers.
type idMerger struct {
	inputs [2]idReader
	// pending has the rest of the last batch of each input.
	pending [2][]uint64
	buffer  [2 * maxPageEntries]uint64
}

func (m *idMerger) readEntries() (entries []uint64, err error) {
	for side, input := range m.inputs {
		if len(m.pending[side]) == 0 {
			m.pending[side], err = input.readEntries()
			if err != nil {
				return nil, err
			}
		}
	}
	for side := range m.pending {
		if len(m.pending[1-side]) == 0 {
			entries, m.pending[side] = m.pending[side], nil
			return entries, nil
		}
	}
	return m.mergePending(), nil
}

// mergePending merges until a batch is empty or the buffer is full. The order of
// hashes is unpredictable, so it does not branch on it.
func (m *idMerger) mergePending() []uint64 {
	left, right := m.pending[0], m.pending[1]
	var leftIndex, rightIndex, count uint
	for ; leftIndex < uint(len(left)) && rightIndex < uint(len(right)) && count < uint(len(m.buffer)); count++ {
		leftEntry, rightEntry := left[leftIndex], right[rightIndex]
		var leftStep uint
		if leftEntry <= rightEntry {
			leftStep = 1
		}
		m.buffer[count] = min(leftEntry, rightEntry)
		leftIndex, rightIndex = leftIndex+leftStep, rightIndex+1-leftStep
	}
	m.pending = [2][]uint64{left[leftIndex:], right[rightIndex:]}
	return m.buffer[:count]
}
