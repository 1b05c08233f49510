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
)

// mergeInputs are adjacent runs in position order.
type mergeInputs []*run

// selectMergeInputs returns the oldest and then longest sequence of runs up to
// limit that is worth merging, or nil.
func selectMergeInputs(spans []span, limit api.Position) mergeInputs {
	var inputs mergeInputs
	for start := range spans {
		inputs = inputs[:0]
		totalEvents, largestEvents, bestCount := 0, 0, 0
		for _, candidate := range spans[start:min(start+maxMergeInputs, len(spans))] {
			input, isRun := candidate.(*run)
			if !isRun || input.last > limit || totalEvents+input.countEvents() > maxRunEvents {
				break
			}
			inputs = append(inputs, input)
			totalEvents, largestEvents = totalEvents+input.countEvents(), max(largestEvents, input.countEvents())
			if totalEvents >= mergeGrowthFactor*largestEvents {
				bestCount = len(inputs)
			}
		}
		if bestCount > 0 {
			return inputs[:bestCount]
		}
	}
	return nil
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

// endOfIDs is greater than every ID entry, because maxRunEvents is less than idOffsetMask.
const endOfIDs = math.MaxUint64

// idScanner reads the ID entries of a run in order and adds offsetShift to each.
type idScanner struct {
	pages               pageScanner
	offsetShift         uint64
	page                []byte
	wordIndex, nextPage int
	remainingCount      int
	err                 error
}

// next returns endOfIDs after the last entry or a failure.
func (s *idScanner) next() uint64 {
	if s.remainingCount == 0 {
		return endOfIDs
	}
	if s.page == nil || s.wordIndex == wordsPerPage {
		if s.page, s.err = s.pages.readPage(s.nextPage); s.err != nil {
			return endOfIDs
		}
		s.wordIndex, s.nextPage = 0, s.nextPage+1
	}
	s.wordIndex, s.remainingCount = s.wordIndex+1, s.remainingCount-1
	return decodeWord(s.page, s.wordIndex-1) + s.offsetShift
}

func (inputs mergeInputs) writeIDs(writer *runWriter) error {
	scanners, entries := make([]idScanner, len(inputs)), make([]uint64, len(inputs))
	for inputIndex, input := range inputs {
		scanners[inputIndex] = idScanner{
			pages: pageScanner{run: input}, offsetShift: uint64(input.first - inputs[0].first),
			nextPage: input.treePageCount, remainingCount: input.countEvents(),
		}
		entries[inputIndex] = scanners[inputIndex].next()
	}
	for writer.pages.err == nil {
		inputIndex := findSmallest(entries)
		if entries[inputIndex] == endOfIDs {
			break
		}
		writer.addID(entries[inputIndex])
		entries[inputIndex] = scanners[inputIndex].next()
	}
	for inputIndex, input := range inputs {
		if err := scanners[inputIndex].err; err != nil {
			return input.wrapError(err)
		}
	}
	return writer.pages.err
}

// findSmallest returns the index of the smallest word. Inlined, its result feeds
// a load, and the compiler then emits unpredictable branches instead of conditional moves.
//
//go:noinline
func findSmallest(words []uint64) int {
	smallest, result := words[0], 0
	for wordIndex, word := range words {
		if word < smallest {
			smallest, result = word, wordIndex
		}
	}
	return result
}
