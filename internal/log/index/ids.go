package index

import (
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/kolvana/realmlog/api"
)

// An ID entry is one word: the high 38 bits of the ID's hash, then the location of
// the event. In a memtable, that is its one-based offset, so the entry is never 0.
// In a run, it is the index of its block in the run's block table.
const (
	idHashBits   = 38
	idOffsetBits = 64 - idHashBits
	idOffsetMask = 1<<idOffsetBits - 1
	// maxRunEvents bounds a memtable and a run with an ID filter, and the blocks and the streams of any run.
	maxRunEvents = 3 << (idOffsetBits - 2)
)

func hashName(name string) uint64 { return xxh3.HashString(name) }

// HashID returns a hash of an event ID in the form of api.CanonicalEventID that is the same on every node.
// It is part of the format of checkpoints. A client can choose collisions, so an index uses IDKey.HashID.
func HashID(stream, canonicalID string) uint64 {
	return xxh3.HashStringSeed(canonicalID, hashName(stream))
}

// IDRange is an inclusive range of positions, usually within one block of the
// log, in which an event may have a given ID.
type IDRange struct{ First, Last api.Position }

// appendIfMatch appends the position of entry, which belongs to a memtable that starts at first, if it has hash.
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

func (p idPageRange) appendMatches(ranges []IDRange, hash uint64) ([]IDRange, error) {
	page := idPagePool.Get().(*[pageBytes]byte)
	defer idPagePool.Put(page)
	var blockIndexes []int
	for pageIndex := p.first; pageIndex < p.end; pageIndex++ {
		if err := p.run.readPages(page[:], p.run.findSection(idSection)+pageIndex); err != nil {
			return nil, p.run.wrapError(err)
		}
		blockIndexes = p.run.computeIDLayout().appendBlockIndexes(blockIndexes, page, hash)
	}
	for _, blockIndex := range slices.Compact(blockIndexes) {
		block, err := p.run.readBlockRange(blockIndex)
		if err != nil {
			return nil, p.run.wrapError(err)
		}
		ranges = append(ranges, block)
	}
	return ranges, nil
}
