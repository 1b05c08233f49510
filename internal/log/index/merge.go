package index

import (
	"bytes"
	"math"

	"github.com/kolvana/realmlog/api"
)

const (
	// mergeGrowthFactor is the least ratio of a merge's output to its largest
	// input. It bounds how often an event is rewritten.
	mergeGrowthFactor = 4
	maxMergeInputs    = 16
	// maxUnfilteredRunEvents bounds a merge of runs without a resident ID filter. Each
	// of them costs every lookup a page read, which outweighs a longer rebuild after damage.
	maxUnfilteredRunEvents = 16 * maxRunEvents
)

// mergeInputs are adjacent runs in position order.
type mergeInputs []*run

// mergeSize sums up the inputs of a merge.
type mergeSize struct {
	eventCount, largestEvents, streamCount, blockCount int
	fileBytes                                          uint64
	// needsEventLimit is true if an input has no IDs or has a resident ID filter.
	needsEventLimit bool
}

// tryAdd adds input and reports whether one run can still hold all inputs.
func (s *mergeSize) tryAdd(input *run, freeBytes uint64) bool {
	s.eventCount, s.largestEvents = s.eventCount+input.countEvents(), max(s.largestEvents, input.countEvents())
	s.streamCount, s.blockCount = s.streamCount+input.streamCount, s.blockCount+input.blockCount
	s.fileBytes += uint64(input.countPages()) * pageBytes
	s.needsEventLimit = s.needsEventLimit || !input.hasIDs() || input.idFilter.isResident()
	if s.eventCount <= maxRunEvents {
		return true
	}
	// The output can have gigabytes, and must not fill the disk.
	return !s.needsEventLimit && s.eventCount <= maxUnfilteredRunEvents &&
		max(s.streamCount, s.blockCount) <= maxRunEvents && s.fileBytes <= freeBytes/2
}

// selectMergeInputs returns the oldest and then longest sequence of runs up to
// limit that is worth merging, or nil. It requires Index.mutex.
func selectMergeInputs(spans []span, limit api.Position, freeBytes uint64) mergeInputs {
	var inputs mergeInputs
	for start := range spans {
		inputs = inputs[:0]
		size, bestCount := mergeSize{}, 0
		for _, candidate := range spans[start:min(start+maxMergeInputs, len(spans))] {
			input, isRun := candidate.(*run)
			if !isRun || input.last > limit || !size.tryAdd(input, freeBytes) {
				break
			}
			inputs = append(inputs, input)
			if size.eventCount >= mergeGrowthFactor*size.largestEvents {
				bestCount = len(inputs)
			}
		}
		if bestCount > 0 {
			return inputs[:bestCount]
		}
	}
	return nil
}

// planMerge is selectMergeInputs for x. It reads the free disk space only if that matters.
func (x *Index) planMerge(limit api.Position) mergeInputs {
	selectInputs := func(freeBytes uint64) mergeInputs {
		x.mutex.Lock()
		defer x.mutex.Unlock()
		spans := x.spans
		// A run is deleted with its last block, so one that starts in a deleted prefix must not grow.
		for prefixEnd, isAbsent := x.findExtentEnd(1); isAbsent && len(spans) > 0 && spans[0].bounds().first <= prefixEnd; {
			spans = spans[1:]
		}
		return selectMergeInputs(spans, limit, freeBytes)
	}
	inputs := selectInputs(math.MaxUint64)
	if inputs == nil || inputs[len(inputs)-1].last-inputs[0].first < maxRunEvents {
		return inputs
	}
	freeBytes, err := x.fs.FreeBytes(x.directory)
	if err != nil {
		return selectInputs(0)
	}
	return selectInputs(freeBytes)
}

func (inputs mergeInputs) countMaxStreams() int {
	total := 0
	for _, input := range inputs {
		total += input.streamCount
	}
	return total
}

// writeChunks concatenates the posting lists of each key without decoding their deltas.
func (inputs mergeInputs) writeChunks(writer *runWriter) error {
	cursors := make([]*treeCursor, len(inputs))
	for inputIndex, input := range inputs {
		cursor := input.newCursor()
		cursor.readPage = (&pageScanner{run: input}).readPage
		cursor.next()
		cursors[inputIndex] = cursor
	}
	var key []byte
	for writer.pages.err == nil {
		var smallest []byte
		for inputIndex, cursor := range cursors {
			for ; cursor.isAtKey(key); cursor.next() {
				writer.addChunk(key, &cursor.chunk)
			}
			if cursor.err != nil {
				return inputs[inputIndex].wrapError(cursor.err)
			}
			if cursor.valid && (smallest == nil || bytes.Compare(cursor.entry.key, smallest) < 0) {
				smallest = cursor.entry.key
			}
		}
		if smallest == nil {
			break
		}
		key = append(key[:0], smallest...)
	}
	return writer.pages.err
}
