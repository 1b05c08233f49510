package index

import (
	"slices"
	"sort"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/kolvana/realmlog/api"
)

// An ID entry is one word: the high 38 bits of the ID's hash, then the
// one-based offset of the event in its span. It is never 0.
const (
	idOffsetBits = 26
	idOffsetMask = 1<<idOffsetBits - 1
	// maxRunEvents also bounds the duration of a merge and the memory for its new filter.
	maxRunEvents = 3 << (idOffsetBits - 2)
)

func hashName(name string) uint64 { return xxh3.HashString(name) }

// HashID returns the hash of an event ID in the form of api.CanonicalEventID.
// It is part of the file format.
func HashID(stream, canonicalID string) uint64 {
	return xxh3.HashStringSeed(canonicalID, hashName(stream))
}

// appendIfMatch appends the position of entry, which belongs to a span that starts at first, if it has hash.
func appendIfMatch(positions []api.Position, entry, hash uint64, first api.Position) []api.Position {
	if entry&^idOffsetMask == hash {
		return append(positions, first+api.Position(entry&idOffsetMask)-1)
	}
	return positions
}

// idPageRange is the ID pages of a run that can hold one hash, from first up to but excluding end.
type idPageRange struct {
	run        *run
	first, end int
}

// locateID requires Index.mutex.
func (r *run) locateID(hash uint64) idPageRange {
	fences := r.fences.items
	end, _ := slices.BinarySearch(fences, hash)
	first := max(0, end-1)
	for end < len(fences) && fences[end]&^idOffsetMask == hash {
		end++
	}
	return idPageRange{run: r, first: first, end: end}
}

// idPagePool holds buffers for ID pages, which are read at random and therefore not cached.
var idPagePool = sync.Pool{New: func() any { return new([pageBytes]byte) }}

func (p idPageRange) appendMatches(positions []api.Position, hash uint64) ([]api.Position, error) {
	buffer := idPagePool.Get().(*[pageBytes]byte)
	defer idPagePool.Put(buffer)
	page := buffer[:]
	for pageIndex := p.first; pageIndex < p.end; pageIndex++ {
		if err := p.run.readPages(page, p.run.treePageCount+pageIndex); err != nil {
			return nil, p.run.wrapError(err)
		}
		count := min(wordsPerPage, p.run.countEvents()-pageIndex*wordsPerPage)
		wordIndex := sort.Search(count, func(wordIndex int) bool { return decodeWord(page, wordIndex) >= hash })
		for ; wordIndex < count && decodeWord(page, wordIndex) <= hash|idOffsetMask; wordIndex++ {
			positions = appendIfMatch(positions, decodeWord(page, wordIndex), hash, p.run.first)
		}
	}
	return positions, nil
}
