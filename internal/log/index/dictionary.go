package index

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/kolvana/realmlog/internal/base/timeslice"
)

// A flush yields after about 100 µs of work: a sort of so many names, or a pass over so many events.
const (
	yieldSortCount  = 1 << 10
	yieldEventCount = 1 << 15
)

// appendDoubling is append with a growth factor of 2, which leaves a fifth of the garbage for large slices.
func appendDoubling[T any](items []T, item T) []T {
	if len(items) == cap(items) {
		items = append(make([]T, 0, max(16, 2*len(items))), items...)
	}
	return append(items, item)
}

const (
	// maxProbeCount is far above the longest probe for random hashes.
	maxProbeCount = 400
	// mapEntryBytes is the memory of an entry of dictionary.idsByName, apart from its name.
	mapEntryBytes = 64
)

// nameID numbers the distinct names of a dictionary in order of first use, from 0.
type nameID uint32

// dictionary holds one name, a stream or a type, for each event of a memtable.
// Apart from table and idsByName it is append-only, so a copy is a snapshot. It usually has no
// pointers for the garbage collector to trace.
type dictionary struct {
	// table holds the high half of a name's hash, then its nameID plus 1.
	table hashTable
	// idsByName replaces table after a probe of more than maxProbeCount slots. The hash of
	// names is public, so a client can choose thousands that collide. That of a map is secret.
	idsByName map[string]nameID
	names     []byte
	nameEnds  []uint32
	// eventNames is indexed by the offset of an event in the memtable.
	eventNames []nameID
}

func (d *dictionary) lookupName(id nameID) []byte {
	if id == 0 {
		return d.names[:d.nameEnds[0]]
	}
	return d.names[d.nameEnds[id-1]:d.nameEnds[id]]
}

func (d *dictionary) findName(name string, hash uint64) (nameID, bool) {
	id, found, _ := d.probeName(name, hash)
	return id, found
}

// probeName also returns the count of slots that had other names.
func (d *dictionary) probeName(name string, hash uint64) (id nameID, found bool, probeCount int) {
	if d.idsByName != nil {
		id, found = d.idsByName[name]
		return id, found, 0
	}
	for shard, slot := d.table.locate(hash); shard.slots[slot] != 0; slot, probeCount = shard.nextSlot(slot), probeCount+1 {
		word := shard.slots[slot]
		if id := nameID(word) - 1; word>>32 == hash>>32 && string(d.lookupName(id)) == name {
			return id, true, probeCount
		}
	}
	return 0, false, probeCount
}

// addEvent records the name of the next event.
func (d *dictionary) addEvent(id nameID) { d.eventNames = appendDoubling(d.eventNames, id) }

// internName returns the ID of name, which it copies if it is new. The next event must then have it.
func (d *dictionary) internName(name string, hash uint64) nameID {
	id, found, probeCount := d.probeName(name, hash)
	if probeCount > maxProbeCount {
		d.idsByName = make(map[string]nameID, len(d.nameEnds))
		for earlier := range nameID(len(d.nameEnds)) {
			d.idsByName[string(d.lookupName(earlier))] = earlier
		}
	}
	if !found {
		id = nameID(len(d.nameEnds))
		if len(d.names)+len(name) > cap(d.names) {
			d.names = slices.Grow(d.names, len(d.names)+len(name))
		}
		d.names = append(d.names, name...)
		d.nameEnds = appendDoubling(d.nameEnds, uint32(len(d.names)))
		if d.idsByName != nil {
			d.idsByName[string(d.lookupName(id))] = id
		} else {
			d.table.insert(hash>>32<<32 | uint64(id+1))
		}
	}
	return id
}

// tryRepeatLastName is addEvent if name is that of the last event, and otherwise returns false.
func (d *dictionary) tryRepeatLastName(name string) bool {
	count := len(d.eventNames)
	if count == 0 || string(d.lookupName(d.eventNames[count-1])) != name {
		return false
	}
	d.addEvent(d.eventNames[count-1])
	return true
}

func (d *dictionary) countBytes() int {
	byteCount := 8*d.table.slotCount + cap(d.names) + 4*cap(d.nameEnds) + 4*cap(d.eventNames)
	if d.idsByName != nil {
		byteCount += mapEntryBytes*len(d.idsByName) + len(d.names)
	}
	return byteCount
}

// sortNames returns all IDs in the byte order of their names.
func (d *dictionary) sortNames() []nameID {
	words := make([]uint64, len(d.nameEnds))
	for id := range words {
		words[id] = uint64(id)
	}
	d.sortFromByte(words, 0)
	ids := make([]nameID, len(words))
	for rank, word := range words {
		ids[rank] = nameID(word)
	}
	return ids
}

// sortFromByte sorts words, whose low halves are IDs of names that are equal
// before offset. It packs the next four bytes of each name into the high half
// and sorts integers, which avoids a cache miss for each comparison.
func (d *dictionary) sortFromByte(words []uint64, offset int) {
	if len(words) < 8 || offset >= maxKeyBytes {
		slices.SortFunc(words, func(a, b uint64) int { return bytes.Compare(d.lookupName(nameID(a)), d.lookupName(nameID(b))) })
		return
	}
	for wordIndex, word := range words {
		var digits [4]byte
		if name := d.lookupName(nameID(word)); offset+4 <= len(name) {
			digits = [4]byte(name[offset:])
		} else if offset < len(name) {
			copy(digits[:], name[offset:])
		}
		words[wordIndex] = uint64(binary.BigEndian.Uint32(digits[:]))<<32 | uint64(nameID(word))
	}
	slices.Sort(words)
	if len(words) >= yieldSortCount {
		timeslice.Yield()
	}
	for len(words) > 0 {
		count := 1
		for count < len(words) && words[count]>>32 == words[0]>>32 {
			count++
		}
		d.sortFromByte(words[:count], offset+4)
		words = words[count:]
	}
}

// postingLists has, for each name of a dictionary in byte order, the ascending offsets of its events.
type postingLists struct {
	ids []nameID
	// The list of ids[rank] is offsets[starts[rank]:starts[rank+1]].
	starts, offsets []uint32
}

func (p *postingLists) selectOffsets(rank int) []uint32 {
	return p.offsets[p.starts[rank]:p.starts[rank+1]]
}

// buildPostingLists is a counting sort of the events by name.
func (d *dictionary) buildPostingLists() postingLists {
	lists := postingLists{ids: d.sortNames(), starts: make([]uint32, len(d.nameEnds)+1), offsets: make([]uint32, len(d.eventNames))}
	// cursors has first the event count of each name, and then the index of its next posting.
	cursors := make([]uint32, len(d.nameEnds))
	for _, id := range d.eventNames {
		cursors[id]++
	}
	start := uint32(0)
	for rank, id := range lists.ids {
		start, cursors[id] = start+cursors[id], start
		lists.starts[rank+1] = start
	}
	for offset, id := range d.eventNames {
		if offset%yieldEventCount == 0 {
			timeslice.Yield()
		}
		lists.offsets[cursors[id]] = uint32(offset)
		cursors[id]++
	}
	return lists
}
