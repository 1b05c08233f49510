package machine

const minEventTableSlots = 16

// eventTable finds an event of a batch by a hash that the index lookups have
// already computed. It uses linear probing. The zero value is ready to use.
type eventTable struct {
	slots []eventSlot
	count int
}

type eventSlot struct {
	hash uint32
	// number is the index of the event plus 1, or 0 in a free slot.
	number uint32
}

// findSlot returns the slot of the event with hash for whose index isMatch holds, or else a free slot.
func (t *eventTable) findSlot(hash uint32, isMatch func(index int) bool) *eventSlot {
	for probe := int(hash >> 1); ; probe++ {
		if slot := &t.slots[probe&(len(t.slots)-1)]; slot.number == 0 || slot.hash == hash && isMatch(int(slot.number)-1) {
			return slot
		}
	}
}

// findIndex returns the index of the event with hash for which isMatch holds, or -1.
func (t *eventTable) findIndex(hash uint64, isMatch func(index int) bool) int {
	if t.count == 0 {
		return -1
	}
	return int(t.findSlot(uint32(hash), isMatch).number) - 1
}

// putIndex adds index, replacing the one that findIndex would return.
func (t *eventTable) putIndex(hash uint64, index int, isMatch func(index int) bool) {
	if previous := t.slots; 4*t.count >= len(previous) {
		t.slots = make([]eventSlot, max(minEventTableSlots, 2*len(previous)))
		for _, moved := range previous {
			if moved.number != 0 {
				*t.findSlot(moved.hash, matchNothing) = moved
			}
		}
	}
	slot := t.findSlot(uint32(hash), isMatch)
	if slot.number == 0 {
		t.count++
	}
	*slot = eventSlot{hash: uint32(hash), number: uint32(index + 1)}
}

func matchNothing(int) bool { return false }

// reset empties the table. It halves a sparse one, because clearing takes time in proportion to the size.
func (t *eventTable) reset() {
	if len(t.slots) > max(minEventTableSlots, 256*t.count) {
		t.slots = t.slots[:len(t.slots)/2]
	}
	clear(t.slots)
	t.count = 0
}
