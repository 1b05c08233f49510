package linkcodec

const (
	minTableSlots = 256
	maxProbeCount = 4
	// probeStride lets a run of consecutive keys, which share cache lines, pass another run.
	probeStride = 67
)

// table is a hash table that evicts a key if its slots are taken. A lost or confused key only costs bits.
type table[T any] struct {
	slots     []slot[T]
	usedCount int
}

type slot[T any] struct {
	// key is odd, or 0 in an empty slot.
	key   uint32
	value T
}

// findOrAdd returns the value of key, which is zero if it was absent. A later call may give that memory to another key.
func (t *table[T]) findOrAdd(key uint32) (_ *T, wasPresent bool) {
	mask := uint32(len(t.slots) - 1)
	key |= 1
	selected := &t.slots[key>>1&mask]
	for probe := range uint32(maxProbeCount) {
		candidate := &t.slots[(key>>1+probe*probeStride)&mask]
		if candidate.key == key {
			return &candidate.value, true
		}
		if candidate.key == 0 {
			selected = candidate
			t.usedCount++
			break
		}
	}
	*selected = slot[T]{key: key}
	return &selected.value, false
}

// growIfCrowded also initializes the zero value.
func (t *table[T]) growIfCrowded(maxSlotCount int) {
	if 2*t.usedCount >= len(t.slots) && len(t.slots) < maxSlotCount {
		t.grow()
	}
}

func (t *table[T]) grow() {
	old := t.slots
	*t = table[T]{slots: make([]slot[T], max(2*len(old), minTableSlots))}
	for index := range old {
		if old[index].key != 0 {
			added, _ := t.findOrAdd(old[index].key)
			*added = old[index].value
		}
	}
}

func mixHash(number uint64) uint32 {
	const oddMultiplier = 0x9e3779b97f4a7c15
	number *= oddMultiplier
	return uint32((number ^ number>>32) * oddMultiplier >> 32)
}
